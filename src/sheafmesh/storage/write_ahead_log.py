"""The operations on SQLite's write-ahead log for which it has no statement (sqlite.org/walformat.html)."""

import os
import struct
from pathlib import Path

from sheafmesh.storage.schema import PAGE_BYTES

INDEX_BYTES = 2**15  # For up to 4,062 frames.
_HEADER_BYTES = 32
_FRAME_BYTES = 24 + PAGE_BYTES
_INDEX_HEADER = struct.Struct("=16xI")  # mxFrame, the number of committed frames.


class WriteAheadLog:
    """The log of an open database. Close it after the connection, since that releases the locks on the index file."""

    def __init__(self, database_path: Path) -> None:
        self.descriptor = os.open(f"{database_path}-wal", os.O_RDWR)
        self._index_descriptor = os.open(f"{database_path}-shm", os.O_RDONLY)

    def close(self) -> None:
        """Close the log and its index."""
        os.close(self.descriptor)
        os.close(self._index_descriptor)

    def get_size(self) -> int:
        """Return the size of the log in bytes, including the space that later transactions reuse."""
        return os.fstat(self.descriptor).st_size

    def discard_uncommitted_frames(self) -> None:
        """Remove the frames of a transaction whose commit failed, which SQLite's recovery would otherwise apply."""
        (frame_count,) = _INDEX_HEADER.unpack(os.pread(self._index_descriptor, _INDEX_HEADER.size, 0))
        os.ftruncate(self.descriptor, _HEADER_BYTES + frame_count * _FRAME_BYTES if frame_count else 0)
