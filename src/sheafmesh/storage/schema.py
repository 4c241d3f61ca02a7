"""The database format: tables and checksums."""

import errno
import os
import secrets
import sqlite3
import tempfile
import time
import zlib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

import msgspec

from sheafmesh.storage.errors import CorruptStorageError, StorageError, StorageFullError, select_error_type
from sheafmesh.storage.sample_encoding import StoredSample
from sheafmesh.storage.value_log import SIZE_MASK, Extent, ValueLog

DATABASE_FILENAME = "node.sqlite"
FORMAT_VERSION = 6
APPLICATION_ID = 0x53484D31
# Each transaction rewrites a few partly changed pages; this size writes 15% less than 4096 (journal/storage.md).
PAGE_BYTES = 2048
CHECKSUM_PADDING = 2**32
MAX_CORRECTION_RANGE_COUNT = 64

# The ids of sources that do not follow from their names (`source_names.py`). The corrections file has a copy.
CREATE_SOURCE_NAMES = (
    "CREATE TABLE IF NOT EXISTS source_names (name_hash INTEGER PRIMARY KEY, source_id INTEGER NOT NULL)"
)
# Queries say `rowid`, which `sequence` names, because a damaged schema could silently make the two differ.
# The large column of a table is its last, so that a query of the others reads no overflow pages.
# An integer in `samples.value` refers to the value log.
CREATE_SAMPLE_TABLES = f"""
CREATE TABLE samples (sequence INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, arrival_time REAL NOT NULL,
                      array_names BLOB NOT NULL, checksum INTEGER NOT NULL, value BLOB NOT NULL);
CREATE TABLE pending_deletions (sequence INTEGER PRIMARY KEY);
CREATE TABLE histories (sequence INTEGER PRIMARY KEY, id_hash INTEGER, eviction_index INTEGER,
                        checksum INTEGER NOT NULL, value BLOB NOT NULL);
CREATE INDEX histories_by_id ON histories (id_hash) WHERE id_hash IS NOT NULL;
CREATE INDEX histories_by_age ON histories (eviction_index) WHERE eviction_index IS NOT NULL;
CREATE TABLE readings (key INTEGER, source_id INTEGER, sequence INTEGER,
                       PRIMARY KEY (key, source_id, sequence)) WITHOUT ROWID;
{CREATE_SOURCE_NAMES};
"""
CREATE_TABLES = f"""
PRAGMA page_size = {PAGE_BYTES};
PRAGMA application_id = {APPLICATION_ID};
PRAGMA user_version = {FORMAT_VERSION};
CREATE TABLE manifest (checksum INTEGER NOT NULL, value BLOB NOT NULL);
CREATE TABLE records (key TEXT PRIMARY KEY, checksum INTEGER NOT NULL, value BLOB NOT NULL);
CREATE TABLE applied_updates (commit_index INTEGER PRIMARY KEY, checksum INTEGER NOT NULL, value BLOB NOT NULL);
{CREATE_SAMPLE_TABLES}
"""
SAMPLE_COLUMNS = "samples (rowid, id, arrival_time, array_names, checksum, value)"
INSERT_SAMPLE = f"INSERT INTO {SAMPLE_COLUMNS} VALUES (?, ?, ?, ?, ?, ?)"
# The condition that a row of `samples` is not deleted.
IS_STORED = "rowid NOT IN (SELECT rowid FROM pending_deletions)"
VALUE_BYTES = f"CASE typeof(value) WHEN 'integer' THEN value & {SIZE_MASK} ELSE length(value) END"
_ARRIVAL_MODULUS = 2**31 - 1
# The count, the bytes and the sum of `compute_arrival_checksum` of the selected samples.
SELECT_TOTALS = f"""
SELECT count(*), coalesce(sum({VALUE_BYTES}), 0),
       coalesce(sum((rowid + CAST(abs(arrival_time) * 1e6 AS INTEGER)) % {_ARRIVAL_MODULUS}), 0) FROM main.samples
"""


class StoreConnection(sqlite3.Connection):
    """A connection with the `value_log` of its database, if that is a file."""

    value_log: ValueLog | None = None

    def close(self) -> None:
        super().close()
        if self.value_log is not None:
            self.value_log.close()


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
    sensor_sets: list[tuple[str, ...]] = []  # Each combination of readings that a sample has had.
    has_rounded_readings: bool = False  # Some histories have `is_rounded`.
    has_anchors: bool = False  # Some histories have `is_anchor`.
    has_unknown_ids: bool = False  # Some histories have `has_unknown_id`.
    id_formats: tuple[str, ...] = ()  # Format strings that give other spellings under which ids are stored.
    # For `row_digests.py`: the deleted samples without reading hashes, and the arrays that their ids may digest.
    unhashed_deletion_count: int = 0
    digest_layouts: list[tuple[str, ...]] = []
    digest_label_sizes: dict[str, list[int]] = {}
    needs_vacuum: bool = False  # Free pages may hold samples that were removed without `secure_delete`.
    withdrawn_sample_count: int = 0  # Of all deletions and relabellings so far. All reactions to them follow from it.
    erased_sample_count: int = 0  # Of the withdrawn samples, those of which the database's files hold no old copy.
    # Whether saved models may hold sketches of withdrawn samples. It is None only before a migration.
    has_stale_sketches: bool | None = None
    # The first round whose model was fitted after the latest withdrawal, or None until that is committed.
    first_refitted_round: int | None = 0
    # The same for the samples up to `pin_sequence`, which are those that a pinned model can have been fitted on.
    pin_refitted_round: int | None = 0
    pin_sequence: int | None = None
    fitted_withdrawn_count: int = 0  # The withdrawals that the latest fitted model reflects.
    migrated_class_ids: dict[str, dict[int, tuple[str, ...]]] = {}  # For `label_codec.py`.
    last_sequence: int = 0
    # The table `readings` covers the samples up to here. Its keys are random, so each one costs a page of writes.
    # Only rows without ids need it, so only they extend it.
    indexed_sequence: int = 0
    arrival_checksum_sum: int = 0
    # The greatest version of a correction, and that of the latest deletion, which the pending ones have.
    correction_version: int = 0
    deletion_version: int = 0
    # For `correction_file.py`: the ranges of sequences that the file may lack, a random id of the store's corrections,
    # and that of the corrections which the file had when the store last wrote or merged it.
    unsaved_corrections: list[tuple[int, int]] = []
    state_id: int = 0
    saved_state_id: int = 0
    has_postponed_records: bool = False  # A full disk had no room for the histories of samples that the store lacks.
    has_missing_samples: bool = False  # Some histories have had `missing_content`.
    # For `expire_histories`: a time with its `evicted_sample_count`, and the count of the checkpoint before it.
    eviction_checkpoint: tuple[float, int] = (0.0, 0)
    settled_eviction_count: int = 0
    # The part of `withdrawn_sample_count` whose arrays are known, and how many of those had each array.
    attributed_withdrawal_count: int = 0
    withdrawn_array_counts: dict[str, int] = {}
    # What continues the result of `count_lifetime_withdrawals` over a wipe or a restore.
    withdrawal_offsets: dict[str, int] = {}
    value_log_extent: Extent | None = None
    value_log_bytes: int = 0

    @property
    def needs_erasure(self) -> bool:
        """Whether the data directory may hold copies of withdrawn samples."""
        return self.erased_sample_count < self.withdrawn_sample_count or self.has_stale_sketches is not False

    @property
    def sample_totals(self) -> tuple[int, ...]:
        """Values of which one differs after any change of the samples."""
        return self.last_sequence, self.sample_bytes, self.withdrawn_sample_count, self.correction_version

    def add_totals(self, sample_count: int, sample_bytes: int, arrival_checksum_sum: int) -> None:
        """Add the values of `SELECT_TOTALS`, which are negative for removed samples."""
        self.sample_count += sample_count
        self.sample_bytes += sample_bytes
        self.arrival_checksum_sum += arrival_checksum_sum

    def has_records_of(self, file_state_id: int) -> bool:
        """Return whether the store is known to have all records of a corrections file."""
        return file_state_id in (0, self.state_id, self.saved_state_id)

    def create_correction_version(self) -> int:
        """Return a version above all that the store knows. The clock orders those of stores that lack each other's."""
        self.correction_version = max(self.correction_version + 1, time.time_ns() // 1000)
        return self.correction_version

    def mark_unsaved(self, first_sequence: int, last_sequence: int) -> None:
        """Schedule the records of the corrected samples in this range for the corrections file."""
        self.state_id = 2**62 + secrets.randbits(62)  # Above any count of release 0.5.1.
        ranges = self.unsaved_corrections
        if ranges and ranges[-1][0] <= first_sequence <= ranges[-1][1] + 1:
            ranges[-1] = ranges[-1][0], max(ranges[-1][1], last_sequence)
        elif len(ranges) < MAX_CORRECTION_RANGE_COUNT:
            ranges.append((first_sequence, last_sequence))
        else:
            firsts, lasts = zip(*ranges, (first_sequence, last_sequence), strict=True)
            ranges[:] = [(min(firsts), max(lasts))]

    def count_withdrawals(self, sample_count: int, min_sequence: int) -> None:
        """Record that `sample_count` samples from `min_sequence` on were deleted, or lost or changed a label."""
        if sample_count:
            self.withdrawn_sample_count += sample_count
            self.has_stale_sketches, self.first_refitted_round = True, None
            if self.pin_sequence is None or min_sequence <= self.pin_sequence:
                self.pin_refitted_round = None

    def attribute_withdrawals(self, sample_count: int, array_names: Iterable[str]) -> None:
        """Record that `sample_count` of the withdrawn samples had no readings besides `array_names`."""
        self.attributed_withdrawal_count += sample_count
        for name in array_names:
            self.withdrawn_array_counts[name] = self.withdrawn_array_counts.get(name, 0) + sample_count

    def count_lifetime_withdrawals(self) -> Counter[str]:
        """Return the withdrawals of this store and its predecessors, by array. Those of unknown arrays have key ""."""
        counts = Counter({"": self.withdrawn_sample_count - self.attributed_withdrawal_count})
        counts.update(self.withdrawn_array_counts)
        counts.update(self.withdrawal_offsets)
        return counts

    def continue_withdrawals(self, counts: Mapping[str, int]) -> None:
        """Make `counts` the result of `count_lifetime_withdrawals`."""
        offsets = Counter(self.withdrawal_offsets)
        offsets.update(counts)
        offsets.subtract(self.count_lifetime_withdrawals())
        self.withdrawal_offsets = dict(offsets)

    def count_unrelated_withdrawals(self, sensor: str) -> int:
        """Return `withdrawn_sample_count`, less the lifetime withdrawals that may have had a reading of `sensor`."""
        counts = self.count_lifetime_withdrawals()
        return self.withdrawn_sample_count - counts[""] - counts[sensor]


# Converts a database of another format version, inside a transaction that then stores the manifest.
Migration = Callable[[sqlite3.Connection, Manifest], None]


def encode_array_names(sample: StoredSample) -> bytes:
    """Return the column `array_names`: the sample's sensors and tasks, and a checksum of them."""
    names = msgspec.msgpack.encode([*sample.inputs, *sample.labels])
    return names + compute_checksum("", names).to_bytes(4)


def decode_array_names(column: object) -> list[str]:
    """Return the verified names in a result of `encode_array_names`."""
    if not isinstance(column, bytes) or compute_checksum("", column[:-4]).to_bytes(4) != column[-4:]:
        raise CorruptStorageError("checksum mismatch in table samples, column array_names")
    return msgspec.msgpack.decode(column[:-4], type=list[str])


def compute_arrival_checksum(sequence: int, arrival_time: float) -> int:
    """Return the checksum of a sample's rowid and time of arrival, which SQLite can also compute."""
    return (sequence + int(abs(arrival_time) * 1e6)) % _ARRIVAL_MODULUS


def compute_checksum(key: str, value: bytes) -> int:
    """Return the CRC-32 of a row's key and value."""
    return zlib.crc32(value, zlib.crc32(key.encode()))


def compute_record_checksum(key: str, value: bytes) -> int:
    """Return the checksum of a row of `records`. That of a large one always takes six bytes in SQLite."""
    return compute_checksum(key, value) + CHECKSUM_PADDING * (len(value) > PAGE_BYTES)


def verify_row(table: str, key: object, checksum: object, value: object) -> bytes:
    """Return `value` if it matches `checksum`. A damaged row may hold any SQLite type in any column."""
    crc = compute_checksum(str(key), value) if isinstance(value, bytes) else 0
    if not isinstance(value, bytes) or checksum not in (crc, crc + CHECKSUM_PADDING):
        raise CorruptStorageError(f"checksum mismatch in table {table}, row {key!r}")
    return value


def resolve_value(connection: sqlite3.Connection, column: object) -> object:
    """Return the unverified value for which the column `samples.value` stands."""
    value_log: ValueLog | None = getattr(connection, "value_log", None)
    return value_log.read_value(column) if value_log and isinstance(column, int) else column


def verify_sample(connection: sqlite3.Connection, sample_id: object, checksum: object, column: object) -> bytes:
    """Return the verified value of a row of `samples`."""
    return verify_row("samples", sample_id, checksum, resolve_value(connection, column))


def load_sample_row(connection: sqlite3.Connection, sequence: int) -> tuple[str, bytes]:
    """Return the id and the verified value of a sample that must have a row."""
    row = connection.execute("SELECT id, checksum, value FROM samples WHERE rowid = ?", (int(sequence),)).fetchone()
    value = verify_sample(connection, *(row or (sequence, None, None)))
    return row[0], value


def is_deletion_pending(connection: sqlite3.Connection, sequence: int) -> bool:
    """Return whether the sample is deleted, but still has its row."""
    return connection.execute("SELECT 1 FROM pending_deletions WHERE rowid = ?", (sequence,)).fetchone() is not None


def _has_write_errors(database_path: str) -> bool:
    """Return whether a write beside the database gets EIO. SQLite has one code for every failure to grow its index."""
    try:
        with tempfile.TemporaryFile(dir=Path(database_path).parent) as file:
            os.pwrite(file.fileno(), b"\0", 0)
    except OSError as error:
        return error.errno == errno.EIO
    return False


@contextmanager
def translate_errors(location: str) -> Iterator[None]:
    """Raise SQLite and file system failures as `StorageError`, with `location` in the message."""
    try:
        yield
    except (CorruptStorageError, UnicodeDecodeError) as error:
        raise CorruptStorageError(f"{location} is corrupt: {error}") from error
    except sqlite3.Error as error:
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)
        if code == sqlite3.SQLITE_FULL or (code == sqlite3.SQLITE_IOERR_SHMSIZE and not _has_write_errors(location)):
            raise StorageFullError(f"{location}: {error}") from error
        # The statements are constant, so SQLITE_ERROR means a damaged schema.
        if code & 0xFF in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR):
            raise CorruptStorageError(f"{location} is corrupt: {error}") from error
        raise StorageError(f"{location}: {error}") from error
    except OSError as error:
        raise select_error_type(error)(f"{location}: {error}") from error
