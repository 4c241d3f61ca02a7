"""A file that holds disk space for the writes that a start needs, since a node answers only after its first commit."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

RESERVE_FILENAME = "node.reserve"
RESERVE_BYTES = 2**19
_ALLOCATION_BYTES = 2**13


class Reserve:
    """`size_bytes` is at least `RESERVE_BYTES`, and grows with the commits. The file's size carries it over a start."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / RESERVE_FILENAME
        self.size_bytes = max(self._path.stat().st_size if self._path.exists() else 0, RESERVE_BYTES)

    def cover_commit(self, commit_bytes: int) -> None:
        """Make room for such a commit: the log holds its new and its erased pages, and the database may grow."""
        size_bytes = RESERVE_BYTES * (1 + round(4 * commit_bytes / RESERVE_BYTES))
        if size_bytes > self.size_bytes:
            self.size_bytes = size_bytes
            self.allocate_space()

    def allocate_space(self) -> None:
        """Allocate as much of `size_bytes` as the disk has room for."""
        with suppress(OSError):
            self._path.touch(mode=0o600)
            with self._path.open("r+b") as reserve:
                for offset in range(0, self.size_bytes, _ALLOCATION_BYTES):
                    os.posix_fallocate(reserve.fileno(), offset, _ALLOCATION_BYTES)

    @contextmanager
    def release_space(self) -> Iterator[None]:
        """Free the reserved space for the duration of the block."""
        with suppress(OSError):
            os.truncate(self._path, 0)
        try:
            yield
        finally:
            self.allocate_space()
