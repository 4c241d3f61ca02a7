"""A file that holds disk space for the writes that a start needs, since a node answers only after its first commit."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

RESERVE_FILENAME = "node.reserve"
RESERVE_BYTES = 2**19
_ALLOCATION_BYTES = 2**13


def allocate_reserve(directory: Path) -> None:
    """Allocate as much of `RESERVE_BYTES` as the disk has room for."""
    path = directory / RESERVE_FILENAME
    with suppress(OSError):
        path.touch(mode=0o600)
        with path.open("r+b") as reserve:
            for offset in range(0, RESERVE_BYTES, _ALLOCATION_BYTES):
                os.posix_fallocate(reserve.fileno(), offset, _ALLOCATION_BYTES)


@contextmanager
def release_reserve(directory: Path) -> Iterator[None]:
    """Free the reserved space for the duration of the block."""
    with suppress(OSError):
        os.truncate(directory / RESERVE_FILENAME, 0)
    try:
        yield
    finally:
        allocate_reserve(directory)
