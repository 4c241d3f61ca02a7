"""Verified reads of a node's database."""

import math
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, nullcontext
from dataclasses import replace
from functools import cache
from pathlib import Path
from typing import Self

import msgspec

from sheafmesh.config import NodeConfig, Peer
from sheafmesh.config.classes import list_class_ids
from sheafmesh.storage import schema
from sheafmesh.storage.errors import CorruptStorageError, SelectionSizeError, StorageError, UnknownSampleError
from sheafmesh.storage.files import ensure_temporary_directory
from sheafmesh.storage.fingerprints import hash_readings
from sheafmesh.storage.label_codec import LabelCodec, collect_unlisted_ids
from sheafmesh.storage.logged_rows import create_tail_views, detach_value_log, replay_tail
from sheafmesh.storage.ragged import pad_readings
from sheafmesh.storage.reading_index import ReadingIndex
from sheafmesh.storage.sample_encoding import (
    ClassLabel,
    StackedSize,
    StoredSample,
    decode_sample,
    encode_samples,
    stack_samples,
)
from sheafmesh.storage.sample_history import HistoryTable
from sheafmesh.storage.sources import SampleKeys, Source
from sheafmesh.storage.types import AppliedUpdate, Checkpoint, SampleBatch, SampleSelection, SampleSummary
from sheafmesh.storage.unlocked_reads import WriteDetector
from sheafmesh.storage.value_log import Addition, ValueLog
from sheafmesh.storage.watermark import read_watermark

BUSY_TIMEOUT_SECONDS = 2.0
PAGE_CACHE_KIB = 256
ALL_SAMPLES = SampleSelection()
NO_LIMIT = -1
_INDEX_ERROR_CODES = (sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_READONLY, sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR)

# Encloses each read, and raises if its result is invalid.
ReadGuard = Callable[[], AbstractContextManager[object]]


def connect_database(uri: str, first_statement: str = "") -> schema.StoreConnection:
    """Open a connection with explicit transactions, which one thread at a time may use."""
    connection = sqlite3.connect(
        uri,
        uri=True,
        timeout=BUSY_TIMEOUT_SECONDS,
        isolation_level=None,
        check_same_thread=False,
        factory=schema.StoreConnection,
    )
    try:
        connection.executescript(f"{first_statement}; PRAGMA cache_size = -{PAGE_CACHE_KIB}")
    except sqlite3.Error:
        connection.close()
        raise
    return connection


def attach_value_log(connection: schema.StoreConnection, database_path: Path) -> schema.StoreConnection:
    """Return `connection`, which can then read the values in the value log of `database_path`."""
    connection.value_log = ValueLog(database_path)
    return connection


def connect_without_writes(path: Path) -> schema.StoreConnection:
    """Open a database that no process writes, with the index of its log in memory instead of in a file."""
    if Path(f"{path}-wal").exists():
        connection = connect_database(f"{path.as_uri()}?mode=ro&vfs=unix-none", "PRAGMA locking_mode = EXCLUSIVE")
    else:
        connection = connect_database(f"{path.as_uri()}?immutable=1")
    return attach_value_log(connection, path)


class StoreReader:
    """Read access to a store. Each method sees one consistent, durable state and verifies what it returns."""

    def __init__(self, connection: schema.StoreConnection, location: str, read_guard: ReadGuard = nullcontext) -> None:
        self._label_codec = LabelCodec()
        self._read_guard = read_guard
        self._connection = connection
        self._location = location

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the database."""
        self._connection.close()

    def load_manifest(self) -> schema.Manifest:
        """Return the durable round and the sample totals, without reading records or samples."""
        with self._begin_transaction() as manifest:
            return manifest

    def check_manifest(self, watermark: int, config: NodeConfig | None) -> None:
        """Raise if the database has lost transactions, or belongs to another node than that of `config`."""
        with self._begin_transaction() as manifest:
            if value_log := self._connection.value_log:
                stored = read_manifest(self._connection)
                value_log.check_tail(stored.value_log_extent, stored.transaction_count, stored.value_log_bytes)
            if manifest.transaction_count < watermark:
                raise CorruptStorageError(f"it holds {manifest.transaction_count} of {watermark} durable transactions")
        if config is not None and manifest.owner not in ("", owner := describe_owner(config)):
            raise StorageError(f"{self._location} belongs to node {manifest.owner}, not to node {owner}")

    def copy_database(self, path: Path) -> None:
        """Write the store, as of one transaction, to the one empty file `path`. The node can commit meanwhile."""
        with self._begin_transaction(), closing(connect_database(path.resolve().as_uri())) as copy:
            try:
                self._connection.backup(copy)
                manifest, value_log = read_manifest(self._connection), self._connection.value_log
                if value_log and manifest.value_log_bytes:
                    attach_value_log(copy, value_log.database_path).executescript("PRAGMA journal_mode = OFF; BEGIN")
                    detach_value_log(copy, manifest, self._read_tail(manifest))
                    write_manifest(copy, manifest)
                    copy.commit()
            except sqlite3.OperationalError as error:  # The fault may be that of either disk.
                raise StorageError(f"cannot copy {self._location} to {path}: {error}") from error

    def check_contents(self) -> None:
        """Raise `CorruptStorageError` unless all pages are intact, and all records and samples match a checksum."""
        self.load_checkpoint()
        with self._begin_transaction():
            self._check_structure(reads_values=True)
            self._check_totals()
            self._check_sample_count()
            for _, *row in self._select_samples("id, checksum, value", ALL_SAMPLES):
                schema.verify_sample(self._connection, *row)

    def set_classes(self, config: NodeConfig) -> None:
        """Read and write the labels of classification tasks as vectors of the classes of `config`."""
        self._label_codec = LabelCodec(list_class_ids(config.fleet.tasks), self.load_manifest().migrated_class_ids)

    def load_checkpoint(self) -> Checkpoint | None:
        """Return the state after the latest commit, or None before the first."""
        with self._begin_transaction() as manifest:
            rows = self._connection.execute("SELECT key, checksum, value FROM records ORDER BY key").fetchall()
            records = {row[0]: schema.verify_row("records", *row) for row in rows}
            if sum(row[1] for row in rows) != manifest.record_checksum_sum:
                raise CorruptStorageError("table records does not match the manifest")
        return None if manifest.round is None else Checkpoint(manifest.round, records)

    def load_partial_checkpoint(self, is_omitted: Callable[[str], bool]) -> Checkpoint | None:
        """Return `load_checkpoint` without the keys for which `is_omitted` holds, whose values are not read."""
        with self._begin_transaction() as manifest:
            keys = [key for (key,) in self._connection.execute("SELECT key FROM records") if not is_omitted(key)]
            query = "SELECT key, checksum, value FROM records WHERE key = ?"
            rows = [row for key in keys for row in self._connection.execute(query, (key,))]
            records = {row[0]: schema.verify_row("records", *row) for row in rows}
        return None if manifest.round is None else Checkpoint(manifest.round, records)

    def load_applied_updates(self, after_commit_index: int = 0) -> dict[int, tuple[AppliedUpdate, ...]]:
        """Return the retained commits' applied updates, in order, by commit index (1, 2, ... for this database)."""
        with self._begin_transaction():
            rows = self._connection.execute(
                "SELECT commit_index, checksum, value FROM applied_updates WHERE commit_index > ? ORDER BY 1",
                (after_commit_index,),
            )
            decoder = msgspec.msgpack.Decoder(tuple[AppliedUpdate, ...])
            return {row[0]: decoder.decode(schema.verify_row("applied_updates", *row)) for row in rows}

    def load_sample_ids(self, selection: SampleSelection = ALL_SAMPLES) -> list[str]:
        """Return the ids of the selected samples, oldest first."""
        with self._begin_transaction():
            return [sample_id for _, sample_id in self._select_samples("id", selection)]

    def locate_sample(self, sample_id: str) -> tuple[int, float]:
        """Return the sample's sequence and time of arrival, or raise `UnknownSampleError`."""
        with self._begin_transaction():
            sequence = self._find_rowid(sample_id)
        return sequence, self.load_arrival_time(sequence)

    def load_arrival_time(self, sequence: int) -> float:
        """Return the time of arrival of the stored sample `sequence`."""
        with self._begin_transaction():
            query = "SELECT arrival_time FROM samples WHERE rowid = ?"
            return float(self._connection.execute(query, (sequence,)).fetchone()[0])

    def find_sequence_after(self, unix_time: float) -> int:
        """Return the sequence that follows the last stored sample that arrived before `unix_time`, or 0 without one."""
        with self._begin_transaction():
            query = f"SELECT max(rowid) + 1 FROM samples WHERE arrival_time < ? AND {schema.IS_STORED}"
            return self._connection.execute(query, (unix_time,)).fetchone()[0] or 0

    def find_last_sequence(self, sample_ids: Sequence[str]) -> int | None:
        """Return the largest sequence of those of `sample_ids` that are stored."""
        with self._begin_transaction():
            query = f"SELECT max(rowid) FROM samples WHERE id IN ({','.join('?' * len(sample_ids))})"
            sequence: int | None = self._connection.execute(query, sample_ids).fetchone()[0]
            return sequence

    def find_last_in_runs(self, runs: Sequence[tuple[str, int, int]], after_sequence: int) -> int | None:
        """Return the largest sequence after `after_sequence` whose id is a run's prefix and a number in its range."""
        if not runs:
            return None
        is_in_run = " OR ".join(["(prefix = ? AND number BETWEEN ? AND ?)"] * len(runs))
        query = f"""
        SELECT max(sequence) FROM (
            SELECT sequence, prefix, CAST(substr(id, length(prefix) + 1) AS INTEGER) AS number FROM (
                SELECT rowid AS sequence, id, rtrim(id, '0123456789') AS prefix FROM samples WHERE rowid > ?
            ) WHERE prefix != id
        ) WHERE {is_in_run}
        """
        with self._begin_transaction():
            parameters = (after_sequence, *(value for run in runs for value in run))
            sequence: int | None = self._connection.execute(query, parameters).fetchone()[0]
            return sequence

    def list_previous_ids(self, sequence: int, max_count: int) -> list[str]:
        """Return the ids of the last `max_count` stored samples before `sequence`, oldest first."""
        with self._begin_transaction():
            query = f"SELECT id FROM samples WHERE rowid < ? AND {schema.IS_STORED} ORDER BY rowid DESC LIMIT ?"
            return [row[0] for row in self._connection.execute(query, (sequence, max_count))][::-1]

    def list_anchor_ids(self, sequence: int, count: int) -> list[str]:
        """Return ids of samples before `sequence`, oldest first, that end the parts that may return after a wipe.

        They are the last `count` ids, the last of the `count` newest prefixes (such as files) and largest batches, and
        one at each power of 2 as a distance, and at each of 4 * `count` equal distances.
        """
        last_row = f"SELECT max(rowid), id FROM samples WHERE rowid < ? AND {schema.IS_STORED}"
        queries = (
            f"SELECT rowid, id FROM samples WHERE rowid < ? AND {schema.IS_STORED} ORDER BY rowid DESC LIMIT ?",
            f"{last_row} GROUP BY rtrim(id, '0123456789') HAVING count(*) > 4 ORDER BY 1 DESC LIMIT ?",
            f"{last_row} GROUP BY arrival_time ORDER BY count(*) DESC, 1 DESC LIMIT ?",
        )
        with self._begin_transaction():
            rows = {row for query in queries for row in self._connection.execute(query, (sequence, count))}
            span = sequence - (self._connection.execute("SELECT min(rowid) FROM samples").fetchone()[0] or sequence)
            distances = {2**exponent for exponent in range(sequence.bit_length())}
            distances.update(range(0, span, max(math.ceil(span / (4 * count)), 1)))
            for distance in distances:
                rows.update(self._connection.execute(queries[0], (sequence - distance, 1)))
        return [sample_id for _, sample_id in sorted(rows)]

    def count_known_rows(self, keys: SampleKeys, batch: SampleBatch) -> int:
        """Count the rows that have the id of a stored sample, or without ids the readings of one that was stored."""
        if not isinstance(keys, Source):
            return sum(map(set(self.load_sample_ids()).__contains__, keys))
        row_count = 0
        with (
            self._begin_transaction() as manifest,
            closing(connect_database("", schema.CREATE_SAMPLE_TABLES)) as scratch,
        ):
            indexes = ReadingIndex(self._connection, manifest.sensor_sets), ReadingIndex(scratch, manifest.sensor_sets)
            scratch.execute("BEGIN")
            histories = HistoryTable(self._connection)
            indexes[1].add_samples(histories.iterate_originals(manifest.indexed_sequence, manifest.last_sequence))
            for sample in map(decode_sample, encode_samples(batch)):
                rows = (hash_readings(sample, is_rounded) for is_rounded in {False, manifest.has_rounded_readings})
                matches = (index.find_equal_samples(readings) for readings in rows for index in indexes)
                row_count += any(map(any, matches))
        return row_count

    def load_samples(self) -> SampleBatch:
        """Return all stored samples, oldest first and padded. A sensor or task that no sample has is absent."""
        _, batch = self.export_samples(ALL_SAMPLES)
        return SampleBatch({sensor: pad_readings(rows) for sensor, rows in batch.inputs.items()}, batch.labels)

    def export_samples(
        self,
        selection: SampleSelection,
        offset: int = 0,
        limit: int = NO_LIMIT,
        max_bytes: float = math.inf,
        array_names: Sequence[str] | None = None,
    ) -> tuple[list[str], SampleBatch]:
        """Return the ids and the unpadded `array_names` of a page of the selection. Its first may have any size."""
        sample_ids: list[str] = []
        samples, size = [], StackedSize()
        with self._begin_transaction():
            self._check_sample_count()
            for _, sample_id, checksum, value in self._select_samples("id, checksum, value", selection, offset, limit):
                sample = self._decode_row(sample_id, checksum, value)
                samples.append(sample if array_names is None else sample.select_arrays(array_names))
                if size.add_sample(sample_id, samples[-1]) > max_bytes and sample_ids:
                    raise SelectionSizeError(len(sample_ids))
                sample_ids.append(sample_id)
        codec = self._label_codec.add_unlisted_ids(collect_unlisted_ids(samples))
        batch = stack_samples([codec.widen_labels(sample) for sample in samples])
        return sample_ids, replace(batch, class_ids=codec.list_column_ids())

    @contextmanager
    def open_samples(
        self, selection: SampleSelection, array_names: Sequence[str]
    ) -> Iterator[Callable[[], Iterator[tuple[str, StoredSample]]]]:
        """Yield a function that reads the selected ids and samples, all from one transaction."""

        def read_samples() -> Iterator[tuple[str, StoredSample]]:
            query = f"SELECT rowid, id, checksum, value FROM samples WHERE {condition} ORDER BY rowid"
            for _, *row in self._connection.execute(query, parameters):
                yield row[0], self._decode_row(*row).select_arrays(array_names)

        output_error = None
        with self._begin_transaction():
            self._check_sample_count()
            condition, parameters = self._build_condition(selection)
            try:
                yield read_samples
            except OSError as error:  # The transaction would report it as a fault of the database.
                output_error = error
        if output_error:
            raise output_error

    def list_samples(self, selection: SampleSelection, offset: int = 0, limit: int = NO_LIMIT) -> list[SampleSummary]:
        """Describe a page of the selected samples."""
        summaries = []
        with self._begin_transaction():
            rows = self._select_samples("arrival_time, id, checksum, value", selection, offset, limit)
            for sequence, arrival_time, sample_id, checksum, value in rows:
                sample = self._decode_row(sample_id, checksum, value)
                vectors, unlisted_labels = {}, {}
                for task, label in sample.labels.items():
                    if isinstance(label, ClassLabel):
                        unlisted_labels[task] = dict(zip(label.ids, label.decode_values().tolist(), strict=True))
                    else:
                        vectors[task] = label.decode_values()
                sensors = tuple(sample.inputs)
                summaries.append(SampleSummary(sample_id, arrival_time, sensors, vectors, sequence, unlisted_labels))
        return summaries

    def list_labelled_sequences(self, task: str) -> list[int]:
        """Return the sequences of the samples with a label or a reading named `task`, oldest first."""
        with self._begin_transaction():
            self._check_sample_count()
            query = f"SELECT rowid, array_names FROM samples WHERE {schema.IS_STORED} ORDER BY rowid"
            decode_names = cache(schema.decode_array_names)

            def has_task(sequence: int, names: bytes | None) -> bool:
                if names is None:  # A migration has left the row in place.
                    return any(
                        task in item for item in decode_sample(schema.load_sample_row(self._connection, sequence)[1])
                    )
                return task in decode_names(names)

            return [row[0] for row in self._connection.execute(query) if has_task(*row)]

    def load_stored_samples(self, sequences: Iterable[int]) -> list[StoredSample]:
        """Return the samples of `sequences`, which must be stored, in that order, after `LabelCodec.expand_labels`."""
        codec = self._label_codec
        with self._begin_transaction():
            values = [schema.load_sample_row(self._connection, sequence)[1] for sequence in sequences]
        return [codec.expand_labels(codec.decode_sample(value)) for value in values]

    def load_peers(self, configured_peers: tuple[Peer, ...]) -> tuple[Peer, ...]:
        """Return the peers of the last `save_peers`, unless the configured peers have changed since that call."""
        override = self.load_manifest().peer_override
        if override is None:
            return configured_peers
        replaced_peers, peers = msgspec.msgpack.decode(override, type=tuple[tuple[Peer, ...], tuple[Peer, ...]])
        return peers if replaced_peers == configured_peers else configured_peers

    def _decode_row(self, sample_id: str, checksum: int, column: object) -> StoredSample:
        sample = self._label_codec.decode_sample(schema.verify_sample(self._connection, sample_id, checksum, column))
        return self._label_codec.expand_labels(sample)

    def _select_samples(
        self, columns: str, selection: SampleSelection, offset: int = 0, limit: int = NO_LIMIT
    ) -> sqlite3.Cursor:
        """Return the rowid and `columns` of the selected samples, oldest first. A view needs the rowid."""
        condition, parameters = self._build_condition(selection)
        query = f"SELECT rowid, {columns} FROM samples WHERE {condition} ORDER BY rowid LIMIT ? OFFSET ?"
        return self._connection.execute(query, (*parameters, limit, offset))

    def _build_condition(self, selection: SampleSelection) -> tuple[str, list[float]]:
        """Return a WHERE clause and its parameters. Raise `UnknownSampleError` for an id that is not stored."""
        if selection.since is not None or selection.until is not None:
            self._check_totals()
        bounds = {"arrival_time >= ?": selection.since, "arrival_time < ?": selection.until}
        bounds["rowid > ?"] = selection.after_sequence
        parameters = {clause: bound for clause, bound in bounds.items() if bound is not None}
        clauses = [schema.IS_STORED, *parameters]
        if selection.ids is not None:
            clauses.append(f"rowid IN ({','.join(str(self._find_rowid(key)) for key in selection.ids)})")
        return " AND ".join(clauses), list(parameters.values())

    def _find_rowid(self, sample_id: str) -> int:
        query = f"SELECT rowid FROM samples WHERE id = ? AND {schema.IS_STORED}"
        stored_id = HistoryTable(self._connection).resolve_id(sample_id)
        if (row := self._connection.execute(query, (stored_id,)).fetchone()) is None:
            raise UnknownSampleError(sample_id)
        return int(row[0])

    def _check_sample_count(self) -> None:
        manifest = read_manifest(self._connection)
        row_count = self._connection.execute("SELECT count(*) FROM main.samples").fetchone()[0]
        row_count -= self._connection.execute("SELECT count(*) FROM pending_deletions").fetchone()[0]
        if row_count != manifest.sample_count:
            raise CorruptStorageError(f"table samples has {row_count} rows, expected {manifest.sample_count}")

    def _check_structure(self, reads_values: bool) -> None:
        """Verify the B-trees and the indexes. Unless it `reads_values`, it skips the overflow pages of the samples."""
        execute = self._connection.execute
        tables = [
            row[0] for row in execute("SELECT name FROM sqlite_master WHERE type = 'table' AND name != 'samples'")
        ]
        # The check of sqlite_master includes the free list. SQLite before 3.33 checks every table for any argument.
        is_partial = not reads_values and sqlite3.sqlite_version_info >= (3, 33)
        for argument in ("sqlite_master", *tables) if is_partial else (1,):
            if (problem := execute(f"PRAGMA integrity_check({argument})").fetchone()[0]) != "ok":
                raise CorruptStorageError(" ".join(problem.split()))
        query = (
            "SELECT rowid FROM samples AS a NOT INDEXED WHERE rowid IS NOT (SELECT rowid FROM samples WHERE id = a.id)"
        )
        if is_partial and (row := execute(f"{query} LIMIT 1").fetchone()):
            raise CorruptStorageError(f"row {row[0]} of table samples is missing from the index of ids")

    def _check_totals(self) -> None:
        """Verify the times of arrival and `pending_deletions`, which have no checksums of their own."""
        manifest = read_manifest(self._connection)
        totals = self._connection.execute(f"{schema.SELECT_TOTALS} WHERE {schema.IS_STORED}").fetchone()
        if totals != (manifest.sample_count, manifest.sample_bytes, manifest.arrival_checksum_sum):
            raise CorruptStorageError("table samples does not match the manifest")

    @contextmanager
    def _begin_transaction(self, mode: str = "DEFERRED") -> Iterator[schema.Manifest]:
        """Yield the manifest inside a transaction that includes the value log's tail.

        An IMMEDIATE one stays open unless its block commits or raises, and the next call resumes it. A rollback loses
        nothing, since such a transaction holds only the tail.
        """
        connection, stays_open = self._connection, False
        with self._read_guard(), schema.translate_errors(self._location), self._lock_values():
            try:
                if is_resumed := connection.in_transaction:
                    with nullcontext() if mode == "IMMEDIATE" else _keep_changes_in_memory(connection):
                        yield read_manifest(connection)
                else:
                    if connection.value_log and connection.value_log.has_file():
                        connection.execute("PRAGMA temp_store = MEMORY")  # For the views, also on a full disk.
                    connection.execute(f"BEGIN {mode}")
                    manifest = read_manifest(connection)
                    if tail := self._read_tail(manifest):
                        self._include_tail(manifest, tail, may_write=mode == "IMMEDIATE")
                    yield manifest
                stays_open = is_resumed or mode == "IMMEDIATE"
            finally:
                if not stays_open:
                    connection.rollback()

    def _lock_values(self) -> AbstractContextManager[object]:
        return self._connection.value_log.lock_values() if self._connection.value_log else nullcontext()

    def _read_tail(self, manifest: schema.Manifest) -> list[Addition]:
        value_log = self._connection.value_log
        return value_log.read_tail(manifest.value_log_extent, manifest.transaction_count) if value_log else []

    def _include_tail(self, manifest: schema.Manifest, tail: Sequence[Addition], may_write: bool) -> None:
        if may_write:
            replay_tail(self._connection, manifest, tail)
            write_manifest(self._connection, manifest)
        else:
            create_tail_views(self._connection, manifest, tail)


@contextmanager
def _keep_changes_in_memory(connection: sqlite3.Connection) -> Iterator[None]:
    """A read would otherwise displace an open transaction's pages to the disk, which may be full."""
    connection.execute(f"PRAGMA cache_spill = {2**30}")
    try:
        yield
    finally:
        connection.execute("PRAGMA cache_spill = 1")  # The size of the cache is then the limit.


def read_manifest(connection: sqlite3.Connection) -> schema.Manifest:
    """Return the verified manifest."""
    row = connection.execute("SELECT checksum, value FROM manifest").fetchone() or (None, None)
    return msgspec.msgpack.decode(schema.verify_row("manifest", "", *row), type=schema.Manifest)


def write_manifest(connection: sqlite3.Connection, manifest: schema.Manifest) -> None:
    """Replace the manifest."""
    value = msgspec.msgpack.encode(manifest)
    query = "REPLACE INTO manifest (rowid, checksum, value) VALUES (1, ?, ?)"
    connection.execute(query, (schema.compute_checksum("", value), value))


def refuse_migration(connection: sqlite3.Connection, manifest: schema.Manifest) -> None:
    """The `Migration` of a caller that expects the current format."""
    raise StorageError(f"the database of node {manifest.owner} needs a migration to format {schema.FORMAT_VERSION}")


def describe_owner(config: NodeConfig) -> str:
    """Return the `owner` in the manifest of the node's database."""
    return f"{config.id} of fleet {config.fleet.authority_key}"


def read_format_version(connection: sqlite3.Connection, location: str) -> int:
    """Return the store's format version, or raise if this release cannot read it."""
    if connection.execute("PRAGMA application_id").fetchone()[0] != schema.APPLICATION_ID:
        raise CorruptStorageError("the file is empty or is not a sheafmesh database")
    version: int = connection.execute("PRAGMA user_version").fetchone()[0]
    if not 1 <= version <= schema.FORMAT_VERSION:
        raise StorageError(f"{location} has format version {version}; this release reads 1 to {schema.FORMAT_VERSION}")
    return version


def open_reader(
    data_directory: Path | str, config: NodeConfig | None = None, migrate: schema.Migration = refuse_migration
) -> StoreReader:
    """Open a store read-only. Its node may be running, paused or stopped, and the directory need not be writable.

    Raise `StorageError` if it has lost transactions, or belongs to another node than that of `config`. A database of
    another format stays unchanged: `migrate` converts a temporary copy.
    """
    path = Path(data_directory).resolve() / schema.DATABASE_FILENAME
    if not path.exists():
        raise StorageError(f"{path} does not exist")
    with ExitStack() as cleanup:
        with schema.translate_errors(str(path)):
            ensure_temporary_directory(path.parent)
            watermark = read_watermark(path.parent)
        connection, read_guard = connect_reader(path)
        cleanup.callback(connection.close)
        with read_guard(), schema.translate_errors(str(path)):
            if read_format_version(connection, str(path)) != schema.FORMAT_VERSION:
                with closing(connection) as original, _explain_copy_errors(path):
                    original.backup(connection := cleanup.enter_context(closing(connect_database(""))))
                    connection.execute("BEGIN")
                    migrate(connection, manifest := read_manifest(connection))
                    write_manifest(connection, manifest)
                    connection.commit()
                read_guard = nullcontext
        reader = StoreReader(connection, str(path), read_guard)
        reader.check_manifest(watermark, config)
        if config is not None:
            reader.set_classes(config)
        cleanup.pop_all()
    return reader


@contextmanager
def _explain_copy_errors(path: Path) -> Iterator[None]:
    """A reader writes only its temporary copy, so a refused write is no fault of the database at `path`."""
    try:
        yield
    except sqlite3.OperationalError as error:
        if error.sqlite_errorcode not in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE):
            raise
        raise StorageError(
            f"{path} has an earlier format, and is read through a temporary copy; set TMPDIR to a directory with room "
            f"for it, or start the node once, which migrates it: {error}"
        ) from error


def connect_reader(path: Path) -> tuple[schema.StoreConnection, ReadGuard]:
    """SQLite's locks are in the index of the log, which cannot be created without write access or free space."""
    with schema.translate_errors(str(path)):
        try:
            connection = connect_database(f"{path.as_uri()}?mode=ro", "PRAGMA user_version")
            return attach_value_log(connection, path), nullcontext
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode & 0xFF not in _INDEX_ERROR_CODES:
                raise
        detector = WriteDetector(path)
    with detector.guard_read(), schema.translate_errors(str(path)):
        return connect_without_writes(path), detector.guard_read
