"""The file that holds the database's transaction count after its last durable transaction.

SQLite treats a missing, truncated or damaged write-ahead log as an interrupted transaction, and silently opens an
older state. The watermark is synced after a transaction and before its result is reported, so a database below it has
lost data. The same holds for the value log, where a damaged last addition looks like an interrupted one.
"""

import errno
import mmap
import os
import struct
from pathlib import Path

from sheafmesh.storage.files import PRIVATE_MODE

WATERMARK_FILENAME = "node.watermark"
# The count and its negation: a torn write fails the comparison and is ignored.
_WATERMARK = struct.Struct("<qq")
_SECTOR_BYTES = 512


def read_watermark(directory: Path) -> int:
    """Return the watermark of the data directory, or 0 if it has none."""
    path = directory / WATERMARK_FILENAME
    data = path.read_bytes() if path.exists() else b""
    count, negated_count = _WATERMARK.unpack_from(data.ljust(_WATERMARK.size, b"\0"))
    return count if count > 0 and count == -negated_count else 0


def write_watermark(directory: Path, transaction_count: int) -> None:
    """Overwrite the watermark in place, which needs no free space, and sync it.

    Direct I/O writes one sector. The page cache would write 4 kB, which is as much as a label's own addition.
    """
    with mmap.mmap(-1, _SECTOR_BYTES) as sector:  # Direct I/O needs an aligned buffer.
        sector.write(_WATERMARK.pack(transaction_count, -transaction_count))
        try:
            _write_sector(directory, sector, os.O_DIRECT)
        except OSError as error:
            if error.errno != errno.EINVAL:  # The file system has no direct I/O, or the device has larger sectors.
                raise
            _write_sector(directory, sector, 0)


def _write_sector(directory: Path, sector: mmap.mmap, flags: int) -> None:
    descriptor = os.open(directory / WATERMARK_FILENAME, os.O_WRONLY | os.O_CREAT | flags, PRIVATE_MODE)
    try:
        os.pwrite(descriptor, sector, 0)
        os.fdatasync(descriptor)
    finally:
        os.close(descriptor)
