"""Durable writes.

Invariants: each method is one transaction, durable before it returns; one that raises has changed nothing; the
stored round never decreases; a stored sample is removed only under `evict_oldest`, which counts it.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import msgspec

from sheafmesh.config import Peer, StorageSettings
from sheafmesh.storage import schema
from sheafmesh.storage.errors import SampleConflictError, StorageError, StorageFullError
from sheafmesh.storage.reader import StoreReader
from sheafmesh.storage.types import Commit, SampleBatch

RETAINED_COMMIT_COUNT = 1024


class SampleReceipt(NamedTuple):
    """The outcome of `add_samples`. `added` holds the rows that were not stored before, for the trainer."""

    added: SampleBatch
    duplicate_count: int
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
        self, sample_ids: Sequence[str], batch: SampleBatch, settings: StorageSettings | None = None
    ) -> SampleReceipt:
        """Store all rows of `batch` or none. An id that is already stored with equal content is a duplicate."""
        if len(sample_ids) != len(batch):
            raise ValueError(f"got {len(sample_ids)} sample ids for {len(batch)} rows")
        with self._begin_write() as manifest:
            added_indices = [
                row_index
                for row_index, sample_id in enumerate(sample_ids)
                if self._insert_sample(manifest, row_index, sample_id, schema.encode_sample(batch, row_index))
            ]
            evicted_count = self._enforce_limit(manifest, settings or StorageSettings(), len(added_indices))
        added = batch.select_rows(added_indices)
        return SampleReceipt(added, len(batch) - len(added_indices), evicted_count, manifest.sample_count)

    def save_peers(self, configured_peers: tuple[Peer, ...], peers: tuple[Peer, ...]) -> None:
        """Store `peers` as the replacement of `configured_peers`."""
        with self._begin_write() as manifest:
            manifest.peer_override = msgspec.msgpack.encode((configured_peers, peers))

    def _create_tables(self) -> None:
        self._connection.executescript(schema.CREATE_TABLES)
        self._write_manifest(schema.Manifest(owner=""))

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

    def _insert_sample(self, manifest: schema.Manifest, row_index: int, sample_id: str, value: bytes) -> bool:
        """Return whether the sample is new."""
        stored_row = self._connection.execute("SELECT value FROM samples WHERE id = ?", (sample_id,)).fetchone()
        if stored_row is not None:
            if stored_row[0] != value:
                raise SampleConflictError(f"row {row_index}: id {sample_id!r} already names a different sample")
            return False
        self._connection.execute(
            "INSERT INTO samples (id, checksum, value) VALUES (?, ?, ?)",
            (sample_id, schema.compute_checksum(sample_id, value), value),
        )
        manifest.sample_count += 1
        manifest.sample_bytes += len(value)
        return True

    def _enforce_limit(self, manifest: schema.Manifest, settings: StorageSettings, added_count: int) -> int:
        """Evict samples or raise, as `settings` says, and return the number evicted."""
        evicted_count = 0
        while added_count and manifest.sample_bytes > settings.sample_limit_bytes:
            if settings.sample_overflow == "refuse" or manifest.sample_count == added_count:
                raise StorageFullError(
                    f"the samples would take {manifest.sample_bytes} bytes, above storage.sample_limit_bytes = "
                    f"{settings.sample_limit_bytes} (storage.sample_overflow = {settings.sample_overflow!r})"
                )
            sequence, size_bytes = self._connection.execute(
                "SELECT sequence, length(value) FROM samples ORDER BY sequence LIMIT 1"
            ).fetchone()
            self._connection.execute("DELETE FROM samples WHERE sequence = ?", (sequence,))
            manifest.sample_count -= 1
            manifest.sample_bytes -= size_bytes
            evicted_count += 1
        manifest.evicted_sample_count += evicted_count
        return evicted_count
