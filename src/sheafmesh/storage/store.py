"""Durable writes.

Invariants: each method is one transaction, durable before it returns; one that raises has changed nothing; the
stored round never decreases; a stored sample is removed only on request, or under `evict_oldest`, which counts it.

The exception is a deletion. Its first transaction records all its samples, so that it ends even after a crash, and
each further one removes some of them, so that commits can run in between.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import msgspec

from sheafmesh.config import Peer, StorageSettings
from sheafmesh.storage import schema
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.reader import StoreReader
from sheafmesh.storage.sample_encoding import decode_sample, encode_labels, encode_samples
from sheafmesh.storage.sample_ids import derive_previous_ids
from sheafmesh.storage.sample_writer import Outcome, SampleWriter
from sheafmesh.storage.types import Commit, FloatArray, SampleBatch, SampleLayout, SampleSelection

RETAINED_COMMIT_COUNT = 1024


class SampleReceipt(NamedTuple):
    """The outcome of `add_samples`. `added` holds the rows that were not stored before, for the trainer."""

    added: SampleBatch
    extended_count: int
    duplicate_count: int
    previously_evicted_count: int
    previously_deleted_count: int
    evicted_count: int
    sample_count: int


class Store(StoreReader):
    """A node's database. `DiskStore` and `MemoryStore` construct it."""

    def write_commit(self, commit: Commit) -> None:
        """Store a round's number, records and applied updates."""
        with self._begin_write() as manifest:
            if manifest.round is not None and commit.round < manifest.round:
                raise StorageError(f"commit round {commit.round} is below the durable round {manifest.round}")
            manifest.round = commit.round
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
        sample_ids: Sequence[str],
        batch: SampleBatch,
        settings: StorageSettings | None = None,
        arrival_time: float = 0.0,
        restores_deleted: bool = False,
        previous_ids: Sequence[Sequence[str]] | None = None,
    ) -> SampleReceipt:
        """Store all rows of `batch` or none. Rows that are stored, or were evicted or deleted, are skipped.

        A stored sample gains the arrays that it lacks. If `batch` is a part of a file, `previous_ids` is that part of
        the file's `derive_previous_ids`.
        """
        if len(sample_ids) != len(batch):
            raise ValueError(f"got {len(sample_ids)} sample ids for {len(batch)} rows")
        settings = settings or StorageSettings()
        with self._begin_write() as manifest:
            writer = SampleWriter(self._connection, manifest)
            if previous_ids is None:
                previous_ids = derive_previous_ids(sample_ids, batch, manifest.sample_layouts)
            outcomes, added_rows, evicted_count = [], [], 0
            rows = zip(zip(sample_ids, *previous_ids, strict=True), encode_samples(batch), strict=True)
            for row_index, (row_ids, value) in enumerate(rows):
                outcomes.append(writer.insert_sample(row_index, row_ids, value, arrival_time, restores_deleted))
                if outcomes[-1] is Outcome.ADDED:
                    added_rows.append(row_index)
                if outcomes[-1] in (Outcome.ADDED, Outcome.EXTENDED):
                    evicted_count += writer.enforce_limit(settings, len(added_rows))
            if (layout := SampleLayout(batch.array_names)) not in manifest.sample_layouts:
                manifest.sample_layouts.append(layout)
        return SampleReceipt(
            added=batch if len(added_rows) == len(batch) else batch.select_rows(added_rows),
            extended_count=outcomes.count(Outcome.EXTENDED),
            duplicate_count=outcomes.count(Outcome.DUPLICATE),
            previously_evicted_count=outcomes.count(Outcome.EVICTED_BEFORE),
            previously_deleted_count=outcomes.count(Outcome.DELETED_BEFORE),
            evicted_count=evicted_count,
            sample_count=manifest.sample_count,
        )

    def delete_samples(self, selection: SampleSelection) -> int:
        """Delete the selected samples, and return their number."""
        deleted_count = self.begin_deletion(selection)
        while self.continue_deletion():
            pass
        return deleted_count

    def begin_deletion(self, selection: SampleSelection) -> int:
        """Record that the selected samples are to be deleted, remove the first of them, and return their number."""
        with self._begin_write() as manifest:
            condition, parameters = self._build_condition(selection)
            query = f"REPLACE INTO pending_deletions (rowid) SELECT rowid FROM samples WHERE {condition}"
            deleted_count = self._connection.execute(query, parameters).rowcount
            SampleWriter(self._connection, manifest).remove_pending_samples()
        return deleted_count

    def continue_deletion(self) -> bool:
        """Remove some of the samples that are to be deleted, and return False if there were none."""
        with self._begin_transaction():
            if self._connection.execute("SELECT 1 FROM pending_deletions LIMIT 1").fetchone() is None:
                return False
        with self._begin_write() as manifest:
            SampleWriter(self._connection, manifest).remove_pending_samples()
        return True

    def relabel_samples(self, sample_ids: Sequence[str], labels: Mapping[str, FloatArray]) -> int:
        """Replace the labels of the tasks in `labels`, and return the number of samples that changed."""
        with self._begin_write() as manifest:
            writer = SampleWriter(self._connection, manifest)
            rows = zip(sample_ids, zip(*map(encode_labels, labels.values()), strict=True), strict=True)
            return sum(writer.relabel_sample(key, dict(zip(labels, arrays, strict=True))) for key, arrays in rows)

    def save_peers(self, configured_peers: tuple[Peer, ...], peers: tuple[Peer, ...]) -> None:
        """Store `peers` as the replacement of `configured_peers`."""
        with self._begin_write() as manifest:
            manifest.peer_override = msgspec.msgpack.encode((configured_peers, peers))

    def _create_tables(self) -> None:
        self._connection.executescript(schema.CREATE_TABLES)
        self._write_manifest(schema.Manifest(owner=""))
        self._migrate_tables(1)

    def _migrate_tables(self, format_version: int, configured_names: Sequence[str] = ()) -> None:
        """Bring a database to `FORMAT_VERSION`, in one transaction. `configured_names` are the sensors and tasks."""
        with self._begin_transaction("IMMEDIATE") as manifest:
            for version in range(format_version, schema.FORMAT_VERSION):
                for statement in schema.MIGRATIONS[version]:
                    self._connection.execute(statement)
            manifest.has_rounded_ids |= format_version == 1 and manifest.sample_count > 0
            has_tombstones = self._connection.execute("SELECT 1 FROM tombstones LIMIT 1").fetchone() is not None
            manifest.needs_vacuum = has_tombstones or manifest.evicted_sample_count > 0
            # Removed samples no longer show their layout, which is most likely the configured one.
            name_sets = {frozenset(configured_names)} if has_tombstones else set()
            for row in self._connection.execute("SELECT id, checksum, value FROM samples"):
                inputs, labels = decode_sample(schema.verify_row("samples", *row))
                name_sets.add(frozenset(inputs | labels))
            manifest.sample_layouts = sorted(
                SampleLayout(tuple(sorted(names)), is_rounded)
                for names in name_sets
                for is_rounded in {False, manifest.has_rounded_ids}
            )
            self._write_manifest(manifest)

    def _write_manifest(self, manifest: schema.Manifest) -> None:
        value = msgspec.msgpack.encode(manifest)
        self._connection.execute(
            "REPLACE INTO manifest (rowid, checksum, value) VALUES (1, ?, ?)",
            (schema.compute_checksum("", value), value),
        )

    @contextmanager
    def _begin_write(self) -> Iterator[schema.Manifest]:
        """Yield the manifest, and commit it together with the block's changes."""
        with self._begin_transaction("IMMEDIATE") as manifest:
            yield manifest
            manifest.transaction_count += 1
            self._write_manifest(manifest)

    def _write_record(self, key: str, value: bytes | None) -> int:
        """Write or delete a record, and return the change of the checksum sum."""
        previous_row = self._connection.execute("SELECT checksum FROM records WHERE key = ?", (key,)).fetchone()
        previous_checksum: int = previous_row[0] if previous_row else 0
        if value is None:
            self._connection.execute("DELETE FROM records WHERE key = ?", (key,))
            return -previous_checksum
        checksum = schema.compute_checksum(key, value)
        self._connection.execute(
            "INSERT INTO records VALUES (?, ?, ?) "
            "ON CONFLICT (key) DO UPDATE SET checksum = excluded.checksum, value = excluded.value",
            (key, checksum, value),
        )
        return checksum - previous_checksum
