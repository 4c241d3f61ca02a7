"""Durable writes.

Invariants: each method is one transaction, durable before it returns; one that raises has changed nothing; the
stored round never decreases; a stored sample is removed only on request, or under `evict_oldest`, which counts it.

A deletion takes effect in its first transaction. Further ones remove its rows, so that commits can run in between.
"""

import secrets
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np

from sheafmesh.config import Peer, StorageSettings
from sheafmesh.storage import schema
from sheafmesh.storage.errors import CorruptStorageError, StorageError
from sheafmesh.storage.reader import StoreReader, write_manifest
from sheafmesh.storage.reserve import ResultT
from sheafmesh.storage.row_lookup import RowLookup
from sheafmesh.storage.sample_encoding import StoredLabel
from sheafmesh.storage.sample_history import HistoryTable
from sheafmesh.storage.sample_ids import format_source_id
from sheafmesh.storage.sample_inserter import Outcome, SampleInserter
from sheafmesh.storage.sample_writer import SampleWriter, replace_labels, select_corrected_labels
from sheafmesh.storage.sources import SampleKeys, Source
from sheafmesh.storage.types import NO_LABEL_IDS, Commit, FloatArray, LabelIds, SampleBatch, SampleSelection

RETAINED_COMMIT_COUNT = 1024
INDEX_STEP_ROW_COUNT = 8192
_SELECT_EQUAL_RECORD = "SELECT 1 FROM records WHERE rowid = ? AND value = ?"


class SampleReceipt(NamedTuple):
    """The outcome of `add_samples`. `added` holds the rows that were not stored before, for the trainer.

    `extended_sequences` are the stored samples that have gained arrays. With `needs_reload`, samples have returned or
    differ from their rows, so the trainer must load all of them.
    """

    added: SampleBatch
    evicted_count: int
    sample_count: int
    extended_count: int = 0
    duplicate_count: int = 0
    skipped_count: int = 0
    previously_evicted_count: int = 0
    previously_deleted_count: int = 0
    needs_reload: bool = False
    extended_sequences: Sequence[int] = ()
    outcomes: Sequence[Outcome] = ()  # Of each row.


class Store(StoreReader):
    """A node's database. `DiskStore` and `MemoryStore` construct it.

    `manifest` is that of the last durable transaction. It is replaced, never modified, so any thread may read it.
    """

    manifest: schema.Manifest

    def __init__(self, connection: schema.StoreConnection, location: str) -> None:
        super().__init__(connection, location)
        self._is_stopping = False

    def abort_additions(self) -> None:
        """Make the `add_samples` in progress, and every later one, raise. Any thread may call this."""
        self._is_stopping = True

    def write_commit(self, commit: Commit, withdrawn_count: int | None = None, pins_model: bool = False) -> None:
        """Store a round's number, records and applied updates.

        `withdrawn_count` is the manifest's `withdrawn_sample_count` for the samples that its model was fitted on.
        """
        with self._begin_write() as manifest:
            if manifest.round is not None and commit.round < manifest.round:
                raise StorageError(f"commit round {commit.round} is below the durable round {manifest.round}")
            manifest.round = commit.round
            if manifest.first_refitted_round is None and withdrawn_count == manifest.withdrawn_sample_count:
                manifest.first_refitted_round = commit.round
            manifest.fitted_withdrawn_count = max(manifest.fitted_withdrawn_count, withdrawn_count or 0)
            if pins_model:
                manifest.pin_refitted_round, manifest.pin_sequence = (
                    manifest.first_refitted_round,
                    manifest.last_sequence,
                )
            manifest.commit_count += 1
            for key, value in commit.records.items():
                manifest.record_checksum_sum += self._write_record(key, value)
            updates = msgspec.msgpack.encode(commit.applied_updates)
            self._connection.execute(
                "INSERT INTO applied_updates VALUES (?, ?, ?)",
                (manifest.commit_count, schema.compute_checksum(str(manifest.commit_count), updates), updates),
            )
            self._connection.execute(
                "DELETE FROM applied_updates WHERE commit_index <= ?", (manifest.commit_count - RETAINED_COMMIT_COUNT,)
            )

    def add_samples(
        self,
        keys: SampleKeys,
        batch: SampleBatch,
        settings: StorageSettings | None = None,
        arrival_time: float = 0.0,
        restores_deleted: bool = False,
        evicts_added: bool = False,
    ) -> SampleReceipt:
        """Store all rows of `batch` or none. Rows that are stored, or were evicted or deleted, are skipped.

        A stored sample gains the arrays that it lacks. A batch whose new rows alone exceed the limit is refused, unless
        `evicts_added` lets `evict_oldest` remove its first rows too.
        """
        if isinstance(keys, Source) and not len(batch):
            keys = []
        if not isinstance(keys, Source) and len(keys) != len(batch):
            raise ValueError(f"got {len(keys)} sample ids for {len(batch)} rows")
        self._prepare_lookup(keys)
        settings = settings or StorageSettings()
        if not (isinstance(keys, Source) or evicts_added) and (
            receipt := self._append_samples(keys, batch, settings, arrival_time)
        ):
            return receipt
        with self._begin_write() as manifest:
            lookup = RowLookup(self._connection, manifest, self._label_codec, keys, batch, restores_deleted)
            inserter = SampleInserter(self._connection, manifest, lookup, arrival_time)
            initial_state_id, outcomes = manifest.state_id, list[Outcome]()
            for step_outcomes in inserter.insert_rows(settings, evicts_added):
                self._verify_running()
                outcomes += step_outcomes
            if evicted_count := inserter.evicted_count:
                inserter.expire_histories(arrival_time, max_count=2 * (len(batch) + evicted_count))
        with suppress(StorageError):  # The samples are stored, and the next erasure continues this.
            while manifest.state_id != initial_state_id and self.save_corrections():
                pass
        added_rows = [row for row, outcome in enumerate(outcomes) if outcome in (Outcome.ADDED, Outcome.RESTORED)]
        added = batch if len(added_rows) == len(batch) else batch.select_rows(added_rows)
        sequences = np.array(inserter.inserted_sequences, np.int64)
        first_stored_sequence = inserter.min_sequence + 1 if evicted_count else 0
        return SampleReceipt(
            added=replace(added, sequences=sequences, first_stored_sequence=first_stored_sequence),
            skipped_count=outcomes.count(Outcome.SKIPPED),
            extended_count=outcomes.count(Outcome.EXTENDED),
            duplicate_count=outcomes.count(Outcome.DUPLICATE),
            previously_evicted_count=outcomes.count(Outcome.EVICTED_BEFORE),
            previously_deleted_count=outcomes.count(Outcome.DELETED_BEFORE),
            evicted_count=evicted_count,
            sample_count=manifest.sample_count,
            needs_reload=inserter.has_corrected_rows or Outcome.RESTORED in outcomes,
            extended_sequences=inserter.replaced_sequences,
            outcomes=outcomes,
        )

    def _append_samples(
        self, sample_ids: Sequence[str], batch: SampleBatch, settings: StorageSettings, arrival_time: float
    ) -> SampleReceipt | None:
        """Store the batch as an addition to a value log, or return None and change no sample."""
        return None

    def _verify_running(self) -> None:
        if self._is_stopping:
            raise StorageError("the node is stopping")

    def _prepare_lookup(self, keys: SampleKeys) -> None:
        """Finish the writes on which a `RowLookup` of `keys` depends."""
        while isinstance(keys, Source) and self.extend_reading_index():
            pass

    def save_corrections(self) -> bool:
        """Copy some corrections out of the database. Return False if none is left."""
        return False

    def measure_samples(self, sequences: Sequence[int]) -> int:
        """Return the bytes of the stored samples of `sequences`."""
        with self._begin_transaction():
            query = f"SELECT {schema.VALUE_BYTES} FROM samples WHERE rowid = ?"
            return sum(row[0] for sequence in sequences for row in self._connection.execute(query, (sequence,)))

    def extend_reading_index(self) -> bool:
        """Index more of the samples with ids for `check_rows`, in one short transaction. Return False if all are."""
        if is_incomplete := self.manifest.indexed_sequence < self.manifest.last_sequence:
            with self._begin_write() as manifest:
                last_sequence = manifest.indexed_sequence + INDEX_STEP_ROW_COUNT
                SampleWriter(self._connection, manifest, self._label_codec).extend_reading_index(last_sequence)
        return is_incomplete

    def check_rows(self, source: Source, batch: SampleBatch, restores_deleted: bool = False) -> Source:
        """Raise if `add_samples` would refuse a row, so that a file can be stored in parts. Return a named source."""
        self._prepare_lookup(source)
        with self._begin_transaction() as manifest:
            lookup = RowLookup(self._connection, manifest, self._label_codec, source, batch, restores_deleted)
            lookup.check_rows()
        return replace(source, name=source.name or format_source_id(lookup.source_id))

    def delete_samples(self, selection: SampleSelection) -> int:
        """Delete the selected samples, and return their number."""
        deleted_count = self.begin_deletion(selection)
        while self.continue_deletion():
            pass
        return deleted_count

    def begin_deletion(self, selection: SampleSelection) -> int:
        """Delete the selected samples, and return their number. An id may be that of a sample deleted before."""
        with self._begin_write() as manifest:
            if selection.ids is not None:
                selection = replace(selection, ids=[key for key in selection.ids if not self._is_deleted(key)])
            condition, parameters = self._build_condition(selection)
            totals = self._connection.execute(f"{schema.SELECT_TOTALS} WHERE {condition}", parameters).fetchone()
            query = f"SELECT array_names, count(*) FROM samples WHERE {condition} GROUP BY array_names"
            for names, count in self._connection.execute(query, parameters).fetchall():
                with suppress(CorruptStorageError):  # A migrated or damaged row counts for every sensor.
                    manifest.attribute_withdrawals(count, schema.decode_array_names(names))
            query = f"INSERT INTO pending_deletions (rowid) SELECT rowid FROM samples WHERE {condition}"
            deleted_count = self._connection.execute(query, parameters).rowcount
            manifest.add_totals(*(-total for total in totals))
            (min_sequence,) = self._connection.execute("SELECT min(rowid) FROM pending_deletions").fetchone()
            manifest.count_withdrawals(deleted_count, min_sequence)
            if deleted_count:
                manifest.deletion_version = manifest.create_correction_version()
        return deleted_count

    def continue_deletion(self, step_fraction: float = 1.0) -> bool:
        """Remove rows of deleted samples, up to `step_fraction` of a step's limits. Return False if there were none."""
        with self._begin_transaction():
            if self._connection.execute("SELECT 1 FROM pending_deletions LIMIT 1").fetchone() is None:
                return False
        with self._begin_write() as manifest:
            SampleWriter(self._connection, manifest, self._label_codec).remove_pending_samples(step_fraction)
        return True

    def measure_relabelling(
        self, sample_ids: Sequence[str], labels: Mapping[str, FloatArray], label_ids: LabelIds = NO_LABEL_IDS
    ) -> int:
        """Return the bytes that `relabel_samples` would add to the samples, or raise its `UnknownSampleError`."""
        added_bytes = 0
        with self._begin_transaction():
            resolved_ids = map(HistoryTable(self._connection).resolve_id, sample_ids)
            for sample_id, row in zip(resolved_ids, self._iterate_label_rows(labels, label_ids), strict=True):
                value = schema.load_sample_row(self._connection, self._find_rowid(sample_id))[1]
                sample = self._label_codec.decode_sample(value)
                changed_labels = select_corrected_labels(sample, row, self._label_codec)
                added_bytes += len(msgspec.msgpack.encode(replace_labels(sample, changed_labels))) - len(value)
        return added_bytes

    def relabel_samples(
        self,
        sample_ids: Sequence[str],
        labels: Mapping[str, FloatArray],
        settings: StorageSettings | None = None,
        label_ids: LabelIds = NO_LABEL_IDS,
    ) -> int:
        """Replace the labels of the tasks in `labels`, and return the number of samples that changed."""
        with self._begin_write() as manifest:
            writer, initial_bytes = SampleWriter(self._connection, manifest, self._label_codec), manifest.sample_bytes
            changed_count = sum(
                writer.relabel_sample(sample_id, row)
                for sample_id, row in zip(sample_ids, self._iterate_label_rows(labels, label_ids), strict=True)
            )
            if manifest.sample_bytes > initial_bytes:
                writer.enforce_limit(settings or StorageSettings(), min_sample_count=1)
        return changed_count

    def save_peers(self, configured_peers: tuple[Peer, ...], peers: tuple[Peer, ...]) -> None:
        """Store `peers` as the replacement of `configured_peers`."""
        with self._begin_write() as manifest:
            manifest.peer_override = msgspec.msgpack.encode((configured_peers, peers))

    def _iterate_label_rows(
        self, labels: Mapping[str, FloatArray], label_ids: LabelIds
    ) -> Iterator[dict[str, StoredLabel | None]]:
        columns = [self._label_codec.encode_labels(task, rows, label_ids) for task, rows in labels.items()]
        return (dict(zip(labels, row, strict=True)) for row in zip(*columns, strict=True))

    def _write_step(self, write: Callable[[float], ResultT], step_fraction: float) -> ResultT:
        """Call `write`, which is one transaction, with a fraction of a step's limits of at most `step_fraction`."""
        return write(step_fraction)

    def _is_deleted(self, sample_id: str) -> bool:
        sample_id = HistoryTable(self._connection).resolve_id(sample_id)
        row = self._connection.execute(f"SELECT {schema.IS_STORED} FROM samples WHERE id = ?", (sample_id,)).fetchone()
        if row is not None:
            return not row[0]
        return any(history.is_deleted for history in HistoryTable(self._connection).find_all(sample_id))

    def _create_tables(self) -> None:
        self._connection.executescript(schema.CREATE_TABLES)
        self.manifest = schema.Manifest(owner="", transaction_count=1, has_stale_sketches=False)
        write_manifest(self._connection, self.manifest)

    @contextmanager
    def _begin_write(self) -> Iterator[schema.Manifest]:
        """Yield the manifest, and commit it together with the block's changes."""
        with self._begin_transaction("IMMEDIATE") as manifest:
            yield manifest
            manifest.transaction_count += 1
            if extent := manifest.value_log_extent:
                manifest.value_log_extent = msgspec.structs.replace(extent, salt=2**63 | secrets.randbits(63))
            write_manifest(self._connection, manifest)
            self._commit_write(manifest)

    def _commit_write(self, manifest: schema.Manifest) -> None:
        self._connection.commit()
        self.manifest = manifest

    def _write_record(self, key: str, value: bytes | None) -> int:
        """Write or delete a record, and return the change of the checksum sum."""
        execute, checksum = self._connection.execute, 0 if value is None else schema.compute_record_checksum(key, value)
        query = "SELECT rowid, checksum, length(value) FROM records WHERE key = ?"
        rowid, previous_checksum, previous_size = execute(query, (key,)).fetchone() or (None, 0, 0)
        if value is None:
            execute("DELETE FROM records WHERE rowid = ?", (rowid,))
        elif rowid is None:
            execute("INSERT INTO records VALUES (?, ?, ?)", (key, checksum, value))
        elif checksum != previous_checksum or not execute(_SELECT_EQUAL_RECORD, (rowid, value)).fetchone():
            # SQLite overwrites only the changed pages of a row that keeps its size. For any other, it would write new
            # pages and then zero the old ones.
            has_same_size = previous_size == len(value) and previous_checksum >= schema.CHECKSUM_PADDING
            if previous_size > schema.PAGE_BYTES and not has_same_size:
                execute("UPDATE records SET value = x'' WHERE rowid = ?", (rowid,))
            execute("UPDATE records SET checksum = ?, value = ? WHERE rowid = ?", (checksum, value, rowid))
        return checksum - int(previous_checksum)
