"""The file that holds the database's transaction count after its last durable transaction.

SQLite treats a missing, truncated or damaged write-ahead log as an interrupted transaction, and silently opens an
older state. The watermark is synced after a transaction and before its result is reported, so a database below it has
lost data. After a small addition to the value log it is not synced, which would double that addition's bytes.
A power cut can then leave it too low, so `ValueLog.check_tail` looks for damage too.
"""

import os
import struct
from pathlib import Path

from sheafmesh.storage.files import PRIVATE_MODE

WATERMARK_FILENAME = "node.watermark"
# The count and its negation: a torn write fails the comparison and is ignored.
_WATERMARK = struct.Struct("<qq")


def read_watermark(directory: Path) -> int:
    """Return the watermark of the data directory, or 0 if it has none."""
    path = directory / WATERMARK_FILENAME
    data = path.read_bytes() if path.exists() else b""
    count, negated_count = _WATERMARK.unpack_from(data.ljust(_WATERMARK.size, b"\0"))
    return count if count > 0 and count == -negated_count else 0


def write_watermark(directory: Path, transaction_count: int, syncs_file: bool = True) -> None:
    """Overwrite the watermark in place, which needs no free space."""
    descriptor = os.open(directory / WATERMARK_FILENAME, os.O_WRONLY | os.O_CREAT, PRIVATE_MODE)
    try:
        os.pwrite(descriptor, _WATERMARK.pack(transaction_count, -transaction_count), 0)
        if syncs_file:
            os.fdatasync(descriptor)
    finally:
        os.close(descriptor)
