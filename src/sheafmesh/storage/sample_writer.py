"""Changes to the stored samples, inside one transaction of the store.

A sample that is evicted, deleted or relabelled leaves a tombstone with hashes of its id and content, so that sending it
again does not bring it back. The same id with other content is a new sample. A row that has more or fewer sensors or
tasks than a known sample, and equals it otherwise, is that sample.
"""

import hashlib
import sqlite3
import zlib
from collections.abc import Iterator, Mapping, Sequence
from enum import Enum, auto

import msgspec
import numpy as np

from sheafmesh.config import StorageSettings
from sheafmesh.storage import schema
from sheafmesh.storage.errors import SampleConflictError, StorageFullError, UnknownSampleError
from sheafmesh.storage.sample_encoding import StoredArray, StoredSample, decode_sample, round_sample

# Tombstones of evicted samples take 40 bytes each, and only the newest are kept. All others are kept for ever.
MAX_EVICTION_TOMBSTONES = 2**20
# One transaction of a deletion ends at either limit, after about 0.1 s.
DELETION_STEP_ROW_COUNT = 4096
DELETION_STEP_BYTES = 4 * 2**20
# Marks the hash of a part of a removed sample. It matches only a row without further arrays, which may be corrected.
_PART_PREFIX = b"part"


class Outcome(Enum):
    """What became of a sample that was sent to the store."""

    ADDED = auto()
    EXTENDED = auto()
    DUPLICATE = auto()
    EVICTED_BEFORE = auto()
    DELETED_BEFORE = auto()


class SampleWriter:
    """Keeps the totals in `manifest` equal to the tables."""

    def __init__(self, connection: sqlite3.Connection, manifest: schema.Manifest) -> None:
        self._execute = connection.execute
        self._manifest = manifest
        self._has_tombstones = self._execute("SELECT 1 FROM tombstones LIMIT 1").fetchone() is not None

    def insert_sample(
        self, row_index: int, sample_ids: Sequence[str], value: bytes, arrival_time: float, restores_deleted: bool
    ) -> Outcome:
        """Add a sample as `sample_ids[0]`, unless it is or was stored under one of `sample_ids`.

        Raise `SampleConflictError` if `sample_ids[0]` names another sample.
        """
        is_id_taken = False
        for sample_id in sample_ids:
            stored_value, is_rounded = self._load_value(sample_id)
            if stored_value == value:
                return Outcome.DUPLICATE
            outcome, known_names = self._find_tombstone(sample_id, value)
            if stored_value is None:
                if outcome and not (restores_deleted and outcome is Outcome.DELETED_BEFORE):
                    return outcome
                continue
            stored, sample = decode_sample(stored_value), decode_sample(value)
            if _has_equal_arrays(stored, sample, is_rounded):
                is_relabelled = bool(known_names - stored.labels.keys() - stored.inputs.keys())
            elif outcome and not restores_deleted:
                is_relabelled = True
            else:
                is_id_taken |= sample_id == sample_ids[0]
                continue
            if self._extend_sample(sample_id, stored_value, sample, known_names):
                return Outcome.EXTENDED
            return outcome if outcome and is_relabelled else Outcome.DUPLICATE
        if is_id_taken:
            raise SampleConflictError(row_index, sample_ids[0])
        self._execute(
            "INSERT INTO samples (id, checksum, value, arrival_time) VALUES (?, ?, ?, ?)",
            (sample_ids[0], schema.compute_checksum(sample_ids[0], value), value, arrival_time),
        )
        self._manifest.sample_count += 1
        self._manifest.sample_bytes += len(value)
        return Outcome.ADDED

    def remove_pending_samples(self) -> None:
        """Delete the oldest samples of `pending_deletions`, up to the limits of one transaction."""
        query = "SELECT rowid FROM pending_deletions ORDER BY rowid LIMIT ?"
        final_bytes = self._manifest.sample_bytes - DELETION_STEP_BYTES
        for (rowid,) in self._execute(query, (DELETION_STEP_ROW_COUNT,)).fetchall():
            self._remove_sample(rowid, is_evicted=False)
            if self._manifest.sample_bytes < final_bytes:
                break

    def relabel_sample(self, sample_id: str, labels: Mapping[str, StoredArray | None]) -> bool:
        """Replace the labels of the tasks in `labels`, where None removes one, and return whether any changed."""
        old_value, is_rounded = self._load_value(sample_id)
        if old_value is None:
            raise UnknownSampleError(sample_id)
        sample = decode_sample(old_value)
        new_labels = {name: array for name, array in sorted({**sample.labels, **labels}.items()) if array}
        if new_labels == sample.labels:
            return False
        self._replace_sample(sample_id, old_value, sample._replace(labels=new_labels))
        self._add_tombstone(sample_id, old_value, is_rounded, None)
        self._manifest.withdrawn_sample_count += 1
        return True

    def enforce_limit(self, settings: StorageSettings, added_count: int) -> int:
        """Evict samples or raise, as `settings` says, and return the number evicted."""
        manifest, evicted_count = self._manifest, 0
        while manifest.sample_bytes > settings.sample_limit_bytes:
            if settings.sample_overflow == "refuse" or manifest.sample_count == added_count:
                raise StorageFullError(
                    f"the samples would take at least {manifest.sample_bytes} bytes, above "
                    f"storage.sample_limit_bytes = {settings.sample_limit_bytes} "
                    f"(storage.sample_overflow = {settings.sample_overflow!r})"
                )
            self._remove_sample(self._execute("SELECT min(rowid) FROM samples").fetchone()[0], is_evicted=True)
            evicted_count += 1
        if evicted_count:
            last_forgotten_index = manifest.evicted_sample_count - MAX_EVICTION_TOMBSTONES
            self._execute("DELETE FROM tombstones WHERE eviction_index <= ?", (last_forgotten_index,))
        return evicted_count

    def _load_value(self, sample_id: str) -> tuple[bytes | None, bool]:
        """Return the stored value, and whether format version 1 rounded it."""
        row = self._execute("SELECT checksum, value, arrival_time FROM samples WHERE id = ?", (sample_id,)).fetchone()
        if row is None:
            return None, False
        return schema.verify_row("samples", sample_id, *row[:2]), self._manifest.has_rounded_ids and not row[2]

    def _remove_sample(self, rowid: int, is_evicted: bool) -> None:
        query = "SELECT id, checksum, value, arrival_time FROM samples WHERE rowid = ?"
        sample_id, checksum, value, arrival_time = self._execute(query, (rowid,)).fetchone()
        manifest, value = self._manifest, schema.verify_row("samples", sample_id, checksum, value)
        self._execute("DELETE FROM samples WHERE rowid = ?", (rowid,))
        is_deleted = self._execute("DELETE FROM pending_deletions WHERE rowid = ?", (rowid,)).rowcount
        manifest.sample_count -= 1
        manifest.sample_bytes -= len(value)
        manifest.evicted_sample_count += is_evicted
        manifest.withdrawn_sample_count += is_deleted
        eviction_index = None if is_deleted else manifest.evicted_sample_count
        self._add_tombstone(sample_id, value, manifest.has_rounded_ids and not arrival_time, eviction_index)

    def _extend_sample(self, sample_id: str, stored_value: bytes, sample: StoredSample, known_names: set[str]) -> bool:
        """Add the arrays of `sample` that the stored one never had, and return whether there were any."""
        stored = decode_sample(stored_value)
        inputs, labels = (
            dict(sorted(({name: new[name] for name in new.keys() - known_names} | old).items()))
            for old, new in zip(stored, sample, strict=True)
        )
        if is_extended := (inputs, labels) != stored:
            self._replace_sample(sample_id, stored_value, StoredSample(inputs, labels))
        return is_extended

    def _replace_sample(self, sample_id: str, old_value: bytes, sample: StoredSample) -> None:
        value = msgspec.msgpack.encode(sample)
        self._execute(
            "UPDATE samples SET checksum = ?, value = ? WHERE id = ?",
            (schema.compute_checksum(sample_id, value), value, sample_id),
        )
        self._manifest.sample_bytes += len(value) - len(old_value)

    def _add_tombstone(self, sample_id: str, value: bytes, is_rounded: bool, eviction_index: int | None) -> None:
        id_hash, hashes = _hash_bytes(sample_id.encode()), {(_hash_rounded_value if is_rounded else _hash_bytes)(value)}
        if len(self._manifest.sample_layouts) > 1:
            hashes |= {_hash_bytes(_PART_PREFIX + part) for part in self._list_parts(value)}
        for content_hash in hashes:
            self._execute("REPLACE INTO tombstones VALUES (?, ?, ?)", (id_hash, content_hash, eviction_index))
        self._has_tombstones = True

    def _find_tombstone(self, sample_id: str, value: bytes) -> tuple[Outcome | None, set[str]]:
        """Return why this sample was removed or replaced, if it was, and the names of the arrays that matched."""
        query = "SELECT content_hash, eviction_index FROM tombstones WHERE id_hash = ?"
        if self._has_tombstones and (tombstones := dict(self._execute(query, (_hash_bytes(sample_id.encode()),)))):
            for content_hash, part in self._iterate_content_hashes(value):
                if content_hash in tombstones:
                    outcome = Outcome.EVICTED_BEFORE if tombstones[content_hash] else Outcome.DELETED_BEFORE
                    return outcome, {name for arrays in decode_sample(part) for name in arrays}
        return None, set()

    def _iterate_content_hashes(self, value: bytes) -> Iterator[tuple[int, bytes]]:
        """Yield each hash that the tombstone of this sample may have, with the part of `value` behind it."""
        yield _hash_bytes(value), value
        yield _hash_bytes(_PART_PREFIX + value), value
        yield _hash_rounded_value(value), value
        for part in self._list_parts(value):
            yield _hash_bytes(part), part
            yield _hash_rounded_value(part), part

    def _list_parts(self, value: bytes) -> list[bytes]:
        """Return the sample in each of the store's layouts that lacks some of its arrays, the largest first."""
        sample = decode_sample(value)
        parts = {
            msgspec.msgpack.encode([{name: arrays[name] for name in names if name in arrays} for arrays in sample])
            for names, _ in self._manifest.sample_layouts
        }
        return sorted(parts - {value}, key=lambda part: (len(part), part), reverse=True)


def _has_equal_arrays(stored: StoredSample, sample: StoredSample, is_rounded: bool) -> bool:
    """Return whether the samples have a sensor in common, and are equal in all arrays that both have."""
    old, new = stored.inputs | stored.labels, sample.inputs | sample.labels
    return not stored.inputs.keys().isdisjoint(sample.inputs) and all(
        old[name] == new[name]
        or (is_rounded and np.array_equal(old[name].decode_values(), new[name].decode_values().astype("f4"), True))
        for name in old.keys() & new.keys()
    )


def _hash_bytes(data: bytes) -> int:
    return int.from_bytes(hashlib.blake2b(data, digest_size=8).digest(), signed=True)


def _hash_rounded_value(value: bytes) -> int:
    """Return the content hash of format version 2, and of the samples that version 1 stored."""
    return zlib.crc32(round_sample(value))
