"""The operations on SQLite's write-ahead log for which it has no statement (sqlite.org/walformat.html)."""

import os
import struct
from pathlib import Path
from typing import NamedTuple

from sheafmesh.storage.schema import PAGE_BYTES

INDEX_BYTES = 2**15  # For up to 4,062 frames.
_HEADER_BYTES = 32
_FRAME_BYTES = 24 + PAGE_BYTES
_INDEX_HEADER = struct.Struct("=16xI12x8s")
_ERASURE_BLOCK_BYTES = 2**14


class LogHeader(NamedTuple):
    """The number of committed frames, and a `salt` that changes whenever the log restarts at its first frame."""

    frame_count: int
    salt: bytes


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

    def read_header(self) -> LogHeader:
        """Return the header of the log's index. Only the database's one writer may call this."""
        return LogHeader(*_INDEX_HEADER.unpack(os.pread(self._index_descriptor, _INDEX_HEADER.size, 0)))

    def discard_uncommitted_frames(self) -> None:
        """Remove the frames of a transaction whose commit failed, which SQLite's recovery would otherwise apply."""
        os.ftruncate(self.descriptor, self._get_committed_bytes())

    def erase_unused_frames(self) -> None:
        """Durably zero all that follows the committed frames. Neither a reader nor a recovery uses that part."""
        for offset in range(self._get_committed_bytes(), self.get_size(), _ERASURE_BLOCK_BYTES):
            if (block := os.pread(self.descriptor, _ERASURE_BLOCK_BYTES, offset)).strip(b"\0"):
                with open(self.descriptor, "r+b", closefd=False) as file:  # Unlike `pwrite`, it writes all or raises.
                    file.seek(offset)
                    file.write(bytes(len(block)))
        os.fsync(self.descriptor)

    def _get_committed_bytes(self) -> int:
        frame_count = self.read_header().frame_count
        return _HEADER_BYTES + frame_count * _FRAME_BYTES if frame_count else 0
