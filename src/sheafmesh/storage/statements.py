"""Statements that change several rows. None needs SQLite's statement journal, which may be a temporary file."""

import sqlite3
from collections.abc import Sequence

MAX_ROW_COUNT = 64  # Each count of rows is a statement of its own in the connection's cache.


def format_placeholders(count: int) -> str:
    """Return a parenthesised list of `count` parameters."""
    return f"({','.join('?' * count)})"


def insert_rows(connection: sqlite3.Connection, target: str, rows: Sequence[Sequence[object]]) -> None:
    """Insert 1 to `MAX_ROW_COUNT` rows into `target`, a table with any column names. An error needs a rollback."""
    values = ",".join([format_placeholders(len(rows[0]))] * len(rows))
    connection.execute(f"INSERT OR FAIL INTO {target} VALUES {values}", [value for row in rows for value in row])


def delete_rows(connection: sqlite3.Connection, table: str, rowids: Sequence[int]) -> None:
    """Delete up to `MAX_ROW_COUNT` rows."""
    connection.execute(f"DELETE FROM {table} WHERE rowid IN {format_placeholders(len(rowids))}", rowids)
