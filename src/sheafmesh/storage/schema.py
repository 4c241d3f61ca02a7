"""The database format: tables, migrations and checksums."""

import sqlite3
import zlib
from collections.abc import Iterator
from contextlib import contextmanager

import msgspec

from sheafmesh.storage.errors import CorruptStorageError, StorageError, StorageFullError
from sheafmesh.storage.types import SampleLayout

DATABASE_FILENAME = "node.sqlite"
FORMAT_VERSION = 3
APPLICATION_ID = 0x53484D31
# Each transaction rewrites a few partly changed pages; this size writes 15% less than 4096 (journal/storage.md).
PAGE_BYTES = 2048

# A new database is created in version 1 and migrated, so that new and upgraded ones have the same tables.
# Queries say `rowid`, which `sequence` names, because a damaged schema could silently make the two differ.
# Checksums precede the large columns, so that summing them reads no overflow pages.
CREATE_TABLES = f"""
PRAGMA page_size = {PAGE_BYTES};
PRAGMA application_id = {APPLICATION_ID};
PRAGMA user_version = 1;
CREATE TABLE manifest (checksum INTEGER NOT NULL, value BLOB NOT NULL);
CREATE TABLE records (key TEXT PRIMARY KEY, checksum INTEGER NOT NULL, value BLOB NOT NULL);
CREATE TABLE applied_updates (commit_index INTEGER PRIMARY KEY, checksum INTEGER NOT NULL, value BLOB NOT NULL);
CREATE TABLE samples (sequence INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, checksum INTEGER NOT NULL,
                      value BLOB NOT NULL);
"""
# By the version that they start from. All run in one transaction and rewrite no row: older samples remain valid.
MIGRATIONS = {
    1: (
        "ALTER TABLE samples ADD COLUMN arrival_time REAL NOT NULL DEFAULT 0",
        "CREATE TABLE tombstones (id_hash INTEGER, content_hash INTEGER, eviction_index INTEGER, "
        "PRIMARY KEY (id_hash, content_hash)) WITHOUT ROWID",
        "CREATE INDEX tombstones_by_age ON tombstones (eviction_index) WHERE eviction_index IS NOT NULL",
    ),
    2: ("CREATE TABLE pending_deletions (sequence INTEGER PRIMARY KEY)", "PRAGMA user_version = 3"),
}
# Lets a read-only connection query version 1 as version 2.
VIEW_AS_VERSION_2 = "CREATE TEMP VIEW samples AS SELECT rowid AS rowid, *, 0.0 AS arrival_time FROM main.samples"


class Manifest(msgspec.Struct):
    """The single row that every transaction rewrites. Its totals expose missing and outdated rows."""

    owner: str
    transaction_count: int = 0
    commit_count: int = 0
    round: int | None = None
    record_checksum_sum: int = 0
    sample_count: int = 0
    sample_bytes: int = 0
    evicted_sample_count: int = 0
    peer_override: bytes | None = None
    has_rounded_ids: bool = False  # Version 1 stored samples here, and derived ids from their float32 values.
    sample_layouts: list[SampleLayout] = []
    needs_vacuum: bool = False  # An earlier release has removed samples without `secure_delete`.
    withdrawn_sample_count: int = 0  # Of all deletions and relabellings so far. All reactions to them follow from it.
    erased_sample_count: int = 0  # Of the withdrawn samples, those of which the database's files hold no old copy.


def compute_checksum(key: str, value: bytes) -> int:
    """Return the CRC-32 of a row's key and value."""
    return zlib.crc32(value, zlib.crc32(key.encode()))


def verify_row(table: str, key: object, checksum: object, value: object) -> bytes:
    """Return `value` if it matches `checksum`. A damaged row may hold any SQLite type in any column."""
    if not isinstance(value, bytes) or compute_checksum(str(key), value) != checksum:
        raise CorruptStorageError(f"checksum mismatch in table {table}, row {key!r}")
    return value


@contextmanager
def translate_errors(location: str) -> Iterator[None]:
    """Raise SQLite and file system failures as `StorageError`, with `location` in the message."""
    try:
        yield
    except (CorruptStorageError, UnicodeDecodeError) as error:
        raise CorruptStorageError(f"{location} is corrupt: {error}") from error
    except sqlite3.Error as error:
        primary_code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF
        if primary_code == sqlite3.SQLITE_FULL:
            raise StorageFullError(f"{location}: {error}") from error
        # The statements are constant, so SQLITE_ERROR means a damaged schema.
        if primary_code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR):
            raise CorruptStorageError(f"{location} is corrupt: {error}") from error
        raise StorageError(f"{location}: {error}") from error
    except OSError as error:
        raise StorageError(f"{location}: {error}") from error
