"""Erases the copies of rows that SQLite leaves in a database file despite `secure_delete`.

When SQLite rebuilds a B-tree page, the unallocated region between its cell pointers and its cells keeps the previous
content. No reader interprets that region (sqlite.org/fileformat2.html, section 1.6), so a write to it needs no
transaction, and an interrupted one does no harm. journal/sample-deletion.md has the alternatives.
"""

import os
import sqlite3
import struct

_PAGE_HEADER = struct.Struct(">B2xHHx")  # The page's type, its cell count and the offset of its first cell.
_PAGE_NUMBER = struct.Struct(">I")
_LEAF_FLAG = 0x08


def scrub_table(connection: sqlite3.Connection, descriptor: int, table: str) -> None:
    """Zero the unallocated regions of `table` and its indexes in the database file `descriptor`.

    The write-ahead log must be empty, and `connection` the only writer.
    """
    page_bytes = connection.execute("PRAGMA page_size").fetchone()[0]
    numbers = [row[0] for row in connection.execute("SELECT rootpage FROM sqlite_master WHERE tbl_name = ?", (table,))]
    for number in numbers:  # It grows by each interior page's children.
        offset = (number - 1) * page_bytes
        page = os.pread(descriptor, page_bytes, offset)
        page_type, cell_count, stop = _PAGE_HEADER.unpack_from(page)
        start = _PAGE_HEADER.size
        if not page_type & _LEAF_FLAG:
            cell_offsets = struct.unpack_from(f">{cell_count}H", page, start + _PAGE_NUMBER.size)
            numbers += [_PAGE_NUMBER.unpack_from(page, index)[0] for index in (*cell_offsets, start)]
            start += _PAGE_NUMBER.size
        start += 2 * cell_count
        if page[start:stop].strip(b"\0"):
            os.pwrite(descriptor, bytes(stop - start), offset + start)
    os.fsync(descriptor)
    connection.execute("PRAGMA shrink_memory")  # A cached page would write its copies back.
