"""The database format: tables, migrations and checksums."""

import sqlite3
import zlib
from collections.abc import Iterator
from contextlib import contextmanager

import msgspec

from sheafmesh.storage.errors import CorruptStorageError, StorageError, StorageFullError, select_error_type
from sheafmesh.storage.types import ClassList, SampleLayout

DATABASE_FILENAME = "node.sqlite"
FORMAT_VERSION = 4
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
    # Every column that a lookup uses is also in an index, which `PRAGMA integrity_check` compares with its table.
    3: (
        "CREATE TABLE histories (sequence INTEGER PRIMARY KEY, id_hash INTEGER, eviction_index INTEGER, "
        "checksum INTEGER NOT NULL, value BLOB NOT NULL)",
        "CREATE INDEX histories_by_id ON histories (id_hash) WHERE id_hash IS NOT NULL",
        "CREATE INDEX histories_by_age ON histories (eviction_index) WHERE eviction_index IS NOT NULL",
        "CREATE TABLE reading_hashes (sequence INTEGER, reading_hash INTEGER, layout_hash INTEGER NOT NULL, "
        "PRIMARY KEY (sequence, reading_hash)) WITHOUT ROWID",
        "CREATE INDEX reading_hashes_by_hash ON reading_hashes (reading_hash, layout_hash)",
        "CREATE INDEX tombstones_by_content ON tombstones (content_hash)",
        "PRAGMA user_version = 4",
    ),
}
# By the version that they start from, the views with which a read-only connection queries it as the next one.
READ_ONLY_VIEWS = {
    1: "CREATE TEMP VIEW samples AS SELECT rowid AS rowid, *, 0.0 AS arrival_time FROM main.samples",
    2: "CREATE TEMP VIEW pending_deletions AS SELECT 0 AS rowid WHERE 0",
}
# The condition that a row of `samples` is not deleted.
IS_STORED = "rowid NOT IN (SELECT rowid FROM pending_deletions)"
_ARRIVAL_MODULUS = 2**31 - 1
# The count, the bytes and the sum of `compute_arrival_checksum` of the selected samples.
SELECT_TOTALS = f"""
SELECT count(*), coalesce(sum(length(value)), 0),
       coalesce(sum((rowid + CAST(abs(arrival_time) * 1e6 AS INTEGER)) % {_ARRIVAL_MODULUS}), 0) FROM samples
"""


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
    sample_layouts: list[SampleLayout] = []  # With `legacy_label_sizes`, of the samples of versions 1 to 3.
    legacy_label_sizes: dict[str, int] = {}
    other_legacy_label_sizes: list[dict[str, int]] = []  # Of samples from before a change of a task.
    legacy_id_formats: tuple[str, ...] = ()  # As in `legacy_ids.py`.
    legacy_array_names: tuple[str, ...] = ()  # Those that a row needs to reproduce the hash in a tombstone.
    needs_vacuum: bool = False  # An earlier release has removed samples without `secure_delete`.
    withdrawn_sample_count: int = 0  # Of all deletions and relabellings so far. All reactions to them follow from it.
    erased_sample_count: int = 0  # Of the withdrawn samples, those of which the database's files hold no old copy.
    # Whether saved models may hold sketches of withdrawn samples. None if version 3 recorded that in a file.
    has_stale_sketches: bool | None = None
    # The first round whose model was fitted after the latest withdrawal, or None until that is committed.
    first_refitted_round: int | None = 0
    # The same for the samples up to `pin_sequence`, which are those that a pinned model can have been fitted on.
    pin_refitted_round: int | None = 0
    pin_sequence: int | None = None
    fitted_withdrawn_count: int = 0  # The withdrawals that the latest fitted model reflects.
    class_lists: dict[str, list[ClassList]] = {}  # For each task, those of its stored labels, one for each size.
    pending_permutations: dict[str, list[int]] = {}  # Of the labels of the samples after `permuted_sequence`.
    permuted_sequence: int = 0
    last_sequence: int = 0
    arrival_checksum_sum: int = 0

    @property
    def needs_erasure(self) -> bool:
        """Whether the data directory may hold copies of withdrawn samples."""
        return self.erased_sample_count < self.withdrawn_sample_count or self.has_stale_sketches is not False

    def add_totals(self, sample_count: int, sample_bytes: int, arrival_checksum_sum: int) -> None:
        """Add the values of `SELECT_TOTALS`, which are negative for removed samples."""
        self.sample_count += sample_count
        self.sample_bytes += sample_bytes
        self.arrival_checksum_sum += arrival_checksum_sum

    def count_withdrawals(self, sample_count: int, min_sequence: int) -> None:
        """Record that `sample_count` samples from `min_sequence` on were deleted, or lost or changed a label."""
        if sample_count:
            self.withdrawn_sample_count += sample_count
            self.has_stale_sketches, self.first_refitted_round = True, None
            if self.pin_sequence is None or min_sequence <= self.pin_sequence:
                self.pin_refitted_round = None


def compute_arrival_checksum(sequence: int, arrival_time: float) -> int:
    """Return the checksum of a sample's rowid and time of arrival, which SQLite can also compute."""
    return (sequence + int(abs(arrival_time) * 1e6)) % _ARRIVAL_MODULUS


def compute_checksum(key: str, value: bytes) -> int:
    """Return the CRC-32 of a row's key and value."""
    return zlib.crc32(value, zlib.crc32(key.encode()))


def verify_row(table: str, key: object, checksum: object, value: object) -> bytes:
    """Return `value` if it matches `checksum`. A damaged row may hold any SQLite type in any column."""
    if not isinstance(value, bytes) or compute_checksum(str(key), value) != checksum:
        raise CorruptStorageError(f"checksum mismatch in table {table}, row {key!r}")
    return value


def load_sample_row(connection: sqlite3.Connection, sequence: int) -> tuple[str, bytes]:
    """Return the id and the verified value of a sample that must have a row."""
    row = connection.execute("SELECT id, checksum, value FROM samples WHERE rowid = ?", (int(sequence),)).fetchone()
    value = verify_row("samples", *(row or (sequence, None, None)))
    return row[0], value


def has_tombstones(connection: sqlite3.Connection) -> bool:
    """Return whether format version 2 or 3 has removed or relabelled a sample."""
    return connection.execute("SELECT 1 FROM tombstones LIMIT 1").fetchone() is not None


@contextmanager
def translate_errors(location: str) -> Iterator[None]:
    """Raise SQLite and file system failures as `StorageError`, with `location` in the message."""
    try:
        yield
    except (CorruptStorageError, UnicodeDecodeError) as error:
        raise CorruptStorageError(f"{location} is corrupt: {error}") from error
    except sqlite3.Error as error:
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)
        if code in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE):
            raise StorageFullError(f"{location}: {error}") from error
        # The statements are constant, so SQLITE_ERROR means a damaged schema.
        if code & 0xFF in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR):
            raise CorruptStorageError(f"{location} is corrupt: {error}") from error
        raise StorageError(f"{location}: {error}") from error
    except OSError as error:
        raise select_error_type(error)(f"{location}: {error}") from error
