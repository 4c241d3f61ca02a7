"""A file that holds disk space for the writes that a start needs, since a node answers only after a commit.

Another program takes whatever is free. So the space is released only after a write has failed, and in small steps.
"""

import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from sheafmesh.storage.errors import StorageFullError
from sheafmesh.storage.files import create_missing_file
from sheafmesh.storage.schema import DATABASE_FILENAME

RESERVE_FILENAME = "node.reserve"
RESERVE_BYTES = 2**19
STEP_BYTES = 2**13

ResultT = TypeVar("ResultT")


class Reserve:
    """`size_bytes` is at least `RESERVE_BYTES`, and grows with the commits. The file's size carries it over a start."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / RESERVE_FILENAME
        self.size_bytes = max(self.get_allocated_bytes(), RESERVE_BYTES)
        self.allocate_space(start_offset=0)  # A copy of the file may be sparse.

    def get_allocated_bytes(self) -> int:
        """Return the size of the file."""
        return self._path.stat().st_size if self._path.exists() else 0

    def cover_commit(self, commit_bytes: int) -> bool:
        """Make room for such a commit: the log holds its new and its erased pages, and the database may grow.

        A serving node's commits may not use the reserve, so its growth leaves them as much. Later calls complete it.
        Return whether it is complete.
        """
        needed_bytes = RESERVE_BYTES * round(4 * commit_bytes / RESERVE_BYTES)
        if self.size_bytes < RESERVE_BYTES + needed_bytes:
            with suppress(OSError):
                spare_bytes = self.get_allocated_bytes() + shutil.disk_usage(self._path.parent).free - needed_bytes
                target_bytes = min(RESERVE_BYTES + needed_bytes, spare_bytes // RESERVE_BYTES * RESERVE_BYTES)
                self.size_bytes = max(self.size_bytes, target_bytes)
        self.allocate_space()
        return self.get_allocated_bytes() >= RESERVE_BYTES + needed_bytes

    def allocate_space(self, start_offset: int | None = None) -> None:
        """Allocate as much of `size_bytes` as the disk has room for, by default from the end of the file."""
        with suppress(OSError):
            offsets = range(self.get_allocated_bytes() if start_offset is None else start_offset, self.size_bytes)
            if offsets:
                create_missing_file(self._path, self._path.with_name(DATABASE_FILENAME))
                with self._path.open("r+b") as reserve:
                    for offset in offsets[::STEP_BYTES]:
                        os.posix_fallocate(reserve.fileno(), offset, STEP_BYTES)

    def retry_write(self, write: Callable[[], ResultT], step_bytes: int = STEP_BYTES, kept_bytes: int = 0) -> ResultT:
        """Call `write` until it does not raise `StorageFullError`. Each retry releases more, except `kept_bytes`."""
        while True:
            try:
                return write()
            except StorageFullError:
                if not self._release_space(step_bytes, kept_bytes):
                    raise
                step_bytes *= 2

    def _release_space(self, size_bytes: int, kept_bytes: int) -> bool:
        with suppress(OSError):
            if (allocated_bytes := self.get_allocated_bytes()) > kept_bytes:
                os.truncate(self._path, max(allocated_bytes - size_bytes, kept_bytes))
                return True
        return False
