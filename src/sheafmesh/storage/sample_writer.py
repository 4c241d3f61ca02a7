"""Changes to the stored samples, inside one transaction of the store.

A sample in `pending_deletions` is deleted: the manifest does not count it, and no read returns it. Only its row remains
to be removed. A removed sample keeps its history, so that sending it again does not bring it back.
"""

import math
import sqlite3
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import closing

import msgspec
import numpy as np
from msgspec.structs import replace

from sheafmesh.config import StorageSettings
from sheafmesh.storage import schema
from sheafmesh.storage.errors import CorruptStorageError, StorageFullError, UnknownSampleError
from sheafmesh.storage.fingerprints import hash_id, hash_rounded_readings
from sheafmesh.storage.label_codec import LabelCodec
from sheafmesh.storage.reading_index import ReadingIndex
from sheafmesh.storage.rows import Row
from sheafmesh.storage.sample_encoding import StoredArray, StoredLabel, StoredSample, decode_sample
from sheafmesh.storage.sample_history import HistoryTable, SampleHistory, decode_history_row
from sheafmesh.storage.sample_ids import is_digest_id, list_timestamp_spellings, parse_source_id
from sheafmesh.storage.statements import MAX_ROW_COUNT, delete_rows, insert_rows
from sheafmesh.storage.value_log import SIZE_MASK

# Only the histories of the newest evicted samples are kept. Those of deleted samples are kept for ever.
MAX_EVICTION_TOMBSTONES = 2**20
EXPIRY_DELAY_SECONDS = 3600.0
# One transaction of a deletion ends at either limit, after about 0.1 s.
DELETION_STEP_ROW_COUNT = 4096
DELETION_STEP_BYTES = 4 * 2**20
_SELECT_OLDEST_SAMPLES = """
SELECT samples.rowid, id, samples.checksum, samples.value, histories.checksum, histories.value
FROM samples LEFT JOIN histories ON histories.rowid = samples.rowid
WHERE samples.rowid >= ? AND samples.rowid NOT IN (SELECT rowid FROM pending_deletions) ORDER BY samples.rowid LIMIT ?
"""


def create_history(manifest: schema.Manifest, row: Row, arrival_time: float) -> SampleHistory:
    """Return the history of a new sample, which takes the next sequence of `manifest`."""
    manifest.last_sequence += 1
    history = SampleHistory(manifest.last_sequence, arrival_time, parse_source_id(row.sample_id))
    # An export of a store of 0.1.0 has its digest ids, and the readings of its files in float32.
    if is_digest_id(row.sample_id) and all(array.dtype != "<f8" for array in row.sample.inputs.values()):
        history.is_rounded = manifest.has_rounded_readings = True
    history.inputs = row.get_readings(history)
    return history


def encode_sample_row(
    history: SampleHistory, sample_id: str, value: bytes, reference: int | None = None
) -> tuple[object, ...]:
    """Return `SAMPLE_COLUMNS`, with any `reference` to the value log in place of `value`."""
    names, checksum = schema.encode_array_names(decode_sample(value)), schema.compute_checksum(sample_id, value)
    return history.sequence, sample_id, history.arrival_time, names, checksum, reference or value


def replace_labels(sample: StoredSample, labels: Mapping[str, StoredLabel | None]) -> StoredSample:
    """Return `sample` with `labels`, where None removes a task's label."""
    return sample._replace(labels={name: array for name, array in sorted({**sample.labels, **labels}.items()) if array})


def select_changed_labels(
    sample: StoredSample, labels: Mapping[str, StoredLabel | None], codec: LabelCodec
) -> dict[str, StoredLabel | None]:
    """Return those of `labels` that `sample` does not train with."""
    return {
        task: label
        for task, label in labels.items()
        if not codec.are_labels_equal(task, label, sample.labels.get(task))
    }


def select_corrected_labels(
    sample: StoredSample, labels: Mapping[str, StoredLabel | None], codec: LabelCodec
) -> dict[str, StoredLabel | None]:
    """Return `select_changed_labels`, and the labels that name another part of the sample's merged class."""
    parts = {task: label for task, label in labels.items() if codec.is_part_label(task, label)}
    other_parts = {task: label for task, label in parts.items() if label != sample.labels.get(task)}
    return select_changed_labels(sample, labels, codec) | other_parts


def resize_beam_index(label: StoredLabel, size: int) -> StoredArray | None:
    """Return a label that is one beam's index for `size` beams, or None for any other label."""
    if not isinstance(label, StoredArray):
        return None
    values = label.decode_values()
    if np.count_nonzero(values) != 1 or values[size:].any():
        return None
    return StoredArray((size,), np.pad(values, (0, size))[:size].tobytes())


def _is_kept(task: str, old: StoredLabel, new: StoredLabel | None) -> bool:
    """Return whether `new` has all that `old` has taught."""
    is_resized = task == "beam" and new is not None and resize_beam_index(old, new.shape[0]) == new
    return old == new or is_resized or _is_completed(old, new)


def _is_completed(old: StoredLabel, new: StoredLabel | None) -> bool:
    """Return whether `new` differs from `old` only where that is NaN, as for a missing horizon."""
    if not (isinstance(old, StoredArray) and isinstance(new, StoredArray)) or new.shape != old.shape:
        return False
    old_values = old.decode_values()
    return bool(np.all(np.isnan(old_values) | (old_values == new.decode_values())))


class SampleWriter:
    """Keeps the totals in `manifest` equal to the tables."""

    def __init__(self, connection: sqlite3.Connection, manifest: schema.Manifest, codec: LabelCodec) -> None:
        self._connection = connection
        self._execute = connection.execute
        self._manifest, self._codec = manifest, codec
        self._histories, self._index = HistoryTable(connection), ReadingIndex(connection, manifest.sensor_sets)
        self.min_sequence = 0  # No stored sample is older.
        self.replaced_sequences: list[int] = []
        self._corrected_counts = Counter[int]()  # By source.

    def remove_pending_samples(self, step_fraction: float) -> None:
        """Remove the oldest rows of `pending_deletions`, up to `step_fraction` of the limits of one transaction."""
        query, removed_bytes = "SELECT rowid FROM pending_deletions ORDER BY rowid LIMIT ?", 0
        for (sequence,) in self._execute(query, (math.ceil(step_fraction * DELETION_STEP_ROW_COUNT),)).fetchall():
            removed_bytes += self._remove_if_pending(self._histories.load_history(sequence))
            if removed_bytes > step_fraction * DELETION_STEP_BYTES:
                break

    def extend_reading_index(self, last_sequence: int) -> None:
        """Let `find_equal_samples` find the samples up to `last_sequence`."""
        manifest = self._manifest
        self._index.add_samples(self._histories.iterate_originals(manifest.indexed_sequence, last_sequence))
        manifest.indexed_sequence = min(last_sequence, manifest.last_sequence)

    def relabel_sample(self, sample_id: str, labels: Mapping[str, StoredLabel | None]) -> bool:
        """Replace the labels of the tasks in `labels`, where None removes one, and return whether any changed."""
        sample_id = self._histories.resolve_id(sample_id)
        history = self._histories.find_stored(sample_id)
        if history is None or self._remove_if_pending(history):
            raise UnknownSampleError(sample_id)
        old_value = schema.load_sample_row(self._connection, history.sequence)[1]
        sample = self._codec.decode_sample(old_value)
        if not (labels := select_corrected_labels(sample, labels, self._codec)):
            return False
        self._add_spellings(history, sample_id)
        self._add_rounded_inputs(history, old_value)
        history.label_versions |= dict.fromkeys(labels, self._manifest.create_correction_version())
        self._histories.save_history(history)
        self._manifest.mark_unsaved(history.sequence, history.sequence)
        corrected = replace_labels(sample, labels)
        self._replace_row(history.sequence, sample_id, old_value, corrected)
        self._count_replacement(history.sequence, sample, corrected)
        return True

    def enforce_limit(self, settings: StorageSettings, min_sample_count: int) -> int:
        """Evict samples down to `min_sample_count` or raise, as `settings` says, and return the number evicted."""
        manifest, evicted_count = self._manifest, 0
        while manifest.sample_bytes > settings.sample_limit_bytes:
            if settings.sample_overflow == "refuse" or manifest.sample_count <= min_sample_count:
                raise StorageFullError(
                    f"the samples would take at least {manifest.sample_bytes} bytes, above "
                    f"storage.sample_limit_bytes = {settings.sample_limit_bytes} "
                    f"(storage.sample_overflow = {settings.sample_overflow!r})"
                )
            excess_bytes = manifest.sample_bytes - settings.sample_limit_bytes
            row_count = math.ceil(
                min(excess_bytes, DELETION_STEP_BYTES) * manifest.sample_count / manifest.sample_bytes
            )
            row_count = min(row_count, manifest.sample_count - min_sample_count, MAX_ROW_COUNT)
            evicted_count += self._evict_samples(row_count, settings.sample_limit_bytes)
        return evicted_count

    def _evict_samples(self, max_count: int, limit_bytes: int) -> int:
        """Evict the oldest samples until `max_count` or `limit_bytes` is reached, and return their number."""
        manifest, histories = self._manifest, list[SampleHistory]()
        with closing(self._execute(_SELECT_OLDEST_SAMPLES, (self.min_sequence, max_count))) as cursor:
            for sequence, sample_id, checksum, value, *history_columns in cursor:
                history = decode_history_row(sequence, *history_columns)
                if isinstance(value, int):  # A read would release the GIL. A start has verified the ids and the sizes.
                    size_bytes = value & SIZE_MASK
                else:
                    size_bytes = len(schema.verify_row("samples", sample_id, checksum, value))
                self._count_sample(history, size_bytes, sign=-1)
                manifest.evicted_sample_count += 1
                history.mark_removed(sample_id, manifest.evicted_sample_count)
                histories.append(history)
                if manifest.sample_bytes <= limit_bytes:
                    break
        if not histories:
            raise CorruptStorageError(f"table samples lacks rows of the manifest's {manifest.sample_count}")
        delete_rows(self._connection, "samples", [history.sequence for history in histories])
        self._histories.save_histories(histories)
        self.min_sequence = histories[-1].sequence
        return len(histories)

    def expire_histories(self, unix_time: float, max_count: int) -> None:
        """Forget up to `max_count` samples that were not among the newest evicted ones `EXPIRY_DELAY_SECONDS` ago.

        A repeated file begins with its forgotten rows. Without the delay, storing those would expire the rows that
        follow them, and so on to the end of the file. A `unix_time` of 0 is unknown, and gives no delay.
        """
        manifest = self._manifest
        checkpoint_time, checkpoint_count = manifest.eviction_checkpoint
        if not unix_time or abs(unix_time - checkpoint_time) >= EXPIRY_DELAY_SECONDS:
            manifest.settled_eviction_count = checkpoint_count if unix_time else manifest.evicted_sample_count
            manifest.eviction_checkpoint = float(unix_time), manifest.evicted_sample_count
        if (last_eviction_index := manifest.settled_eviction_count - MAX_EVICTION_TOMBSTONES) > 0:
            for history in self._histories.delete_evicted(last_eviction_index, max_count):
                if history.sequence <= manifest.indexed_sequence and not history.is_alias:
                    self._index.remove_sample(history)

    def _count_replacement(self, sequence: int, old: StoredSample, new: StoredSample) -> None:
        """Count a withdrawal if `new` lacks a reading or a label's value of `old`."""
        has_labels = all(_is_kept(task, label, new.labels.get(task)) for task, label in old.labels.items())
        if not (has_labels and old.inputs.keys() <= new.inputs.keys()):
            self._manifest.count_withdrawals(1, sequence)
            self._manifest.attribute_withdrawals(1, old.inputs)

    def _write_rows(self, samples: Sequence[tuple[SampleHistory, str, bytes]]) -> None:
        """Insert up to `MAX_ROW_COUNT` samples, by their histories, ids and values. The caller counts them."""
        rows = []
        for history, sample_id, value in samples:
            rows.append(encode_sample_row(history, sample_id, value))
            history.id_hash = None
            self.min_sequence = min(self.min_sequence, history.sequence)
        insert_rows(self._connection, schema.SAMPLE_COLUMNS, rows)
        self._histories.save_histories([history for history, _, _ in samples])

    def _replace_row(self, sequence: int, sample_id: str, old_value: bytes, sample: StoredSample) -> None:
        value = msgspec.msgpack.encode(sample)
        self._execute(
            "UPDATE samples SET array_names = ?, checksum = ?, value = ? WHERE rowid = ?",
            (schema.encode_array_names(sample), schema.compute_checksum(sample_id, value), value, sequence),
        )
        self._manifest.sample_bytes += len(value) - len(old_value)
        self.replaced_sequences.append(sequence)

    def _append_history(self, history: SampleHistory) -> int:
        """Save a copy of a removed sample's `history` under a new sequence, and return that."""
        self._manifest.last_sequence += 1
        sequence = self._manifest.last_sequence
        self._histories.save_history(replace(history, sequence=sequence, record_id=history.get_record_id()))
        return sequence

    def _add_alias(self, id_hash: int, history: SampleHistory, original_sequence: int | None) -> None:
        """Save an alias with the sequence and the readings of `history`. It expires like the next eviction."""
        alias = SampleHistory(history.sequence, history.arrival_time, history.source_id, history.inputs, id_hash)
        alias.is_alias, alias.original_sequence, alias.is_rounded = True, original_sequence, history.is_rounded
        alias.eviction_index = self._manifest.evicted_sample_count + 1
        self._histories.save_history(alias)

    def _add_spellings(self, history: SampleHistory, sample_id: str) -> None:
        """A backup may have a timestamp in another unit. An earlier release may have stored two samples for those."""
        if (spellings := list_timestamp_spellings(sample_id)) and not self._histories.has_any_id(spellings):
            history.add_id_hashes(map(hash_id, spellings))

    def _add_rounded_inputs(self, history: SampleHistory, value: bytes) -> None:
        """Let `copy_check.py` recognise a corrected sample, whose stored form is `value`."""
        if not (history.source_id and history.inputs) or history.rounded_inputs:
            return
        history.rounded_inputs = hash_rounded_readings(decode_sample(value), history.inputs)
        self._index.update_anchors(history, self._corrected_counts, self._manifest)

    def _assign_deletion_version(self, history: SampleHistory) -> None:
        """Give a pending deletion its version, unless a record of the corrections file has done so."""
        if history.deletion_version <= history.restoration_version:
            history.deletion_version = self._manifest.deletion_version

    def _remove_if_pending(self, history: SampleHistory) -> int:
        """Remove the row of a deleted sample, and return its size. Return 0 for any other sample."""
        is_pending = self._execute("DELETE FROM pending_deletions WHERE rowid = ?", (history.sequence,)).rowcount
        if not is_pending:
            return 0
        self._assign_deletion_version(history)
        self._manifest.mark_unsaved(history.sequence, history.sequence)
        sample_id, value = schema.load_sample_row(self._connection, history.sequence)
        self._execute("DELETE FROM samples WHERE rowid = ?", (history.sequence,))
        history.mark_removed(sample_id, None)
        self._add_spellings(history, sample_id)
        self._add_rounded_inputs(history, value)
        self._histories.save_history(history)
        return len(value)

    def _count_sample(self, history: SampleHistory, size_bytes: int, sign: int) -> None:
        checksum = schema.compute_arrival_checksum(history.sequence, history.arrival_time)
        self._manifest.add_totals(sign, sign * size_bytes, sign * checksum)
