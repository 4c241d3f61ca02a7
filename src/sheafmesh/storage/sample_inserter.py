"""Stores what is new in rows whose keys are known: a whole sample, or the arrays that a stored one lacks.

A deleted key stays deleted, whatever the row's content, unless the batch restores it. No row replaces a label.
A history with `is_imported` applies only to its own content, since the key may be another recording's after a wipe.
"""

import sqlite3
from collections.abc import Iterator, Sequence
from enum import Enum, auto
from typing import NamedTuple

import numpy as np

from sheafmesh.storage import schema
from sheafmesh.storage.errors import AmbiguousSampleError, SampleConflictError
from sheafmesh.storage.exported_copies import find_exported_copy
from sheafmesh.storage.fingerprints import (
    MISSING_LABEL,
    NO_CLASSES,
    Fingerprint,
    Layout,
    hash_bytes,
    hash_rounded_readings,
    hash_values,
)
from sheafmesh.storage.label_codec import LabelCodec
from sheafmesh.storage.rounded_copies import RowHashes, find_rounded_copy
from sheafmesh.storage.row_digests import find_digested_samples, is_digest_of
from sheafmesh.storage.sample_encoding import StoredLabel, StoredSample, decode_sample, encode_samples
from sheafmesh.storage.sample_history import SampleHistory, hash_timestamp
from sheafmesh.storage.sample_ids import is_digest_id, parse_source_id
from sheafmesh.storage.sample_writer import SampleWriter, resize_beam_index, select_changed_labels
from sheafmesh.storage.types import SampleBatch

_OTHER_RECORDING_REMEDY = (
    ", which is stored or deleted; if the file is an export of another recording, ignore its ids with --columns id="
)


class Outcome(Enum):
    """What became of a sample that was sent to the store."""

    ADDED = auto()
    RESTORED = auto()  # At the position that it had before its deletion.
    EXTENDED = auto()
    DUPLICATE = auto()
    SKIPPED = auto()  # Its key is new, and `equal_rows` declares it a copy.
    EVICTED_BEFORE = auto()
    DELETED_BEFORE = auto()


class Row(NamedTuple):
    """The row at index `number` of a batch. `fingerprints` are by the `is_rounded` of the history to compare with."""

    number: int
    value: bytes
    sample: StoredSample
    fingerprints: dict[bool, Fingerprint]

    def get_fingerprint(self, history: SampleHistory) -> Fingerprint:
        """Return the hashes to compare with `history`.

        Releases before 0.5.0 discarded a partial sweep. It counts as missing for a sample that was then relabelled.
        """
        fingerprint = self.fingerprints[history.is_rounded]
        discarded = {
            task: MISSING_LABEL
            for task in history.corrections.keys() & self.sample.labels.keys()
            if fingerprint.labels[task].class_hash != NO_CLASSES
            if not any(label.size for label in history.labels.get(task, ()))
            if fingerprint.labels[task] not in history.corrections[task]
            if np.isnan(self.sample.labels[task].decode_values()).any()
        }
        return fingerprint._replace(labels=fingerprint.labels | discarded) if discarded else fingerprint

    def get_reading_hashes(self) -> tuple[int, ...]:
        """Return a key that the rows of a batch share if their readings are equal."""
        return tuple(self.fingerprints[False].inputs.values())

    def compute_hashes(self) -> RowHashes:
        """Return what `find_rounded_copy` compares."""
        return RowHashes(self.fingerprints[False].inputs, hash_rounded_readings(self.sample))

    def is_repeat_of(self, history: SampleHistory) -> bool:
        """Return whether the sample has had the row's content, in the arrays that both have."""
        fingerprint = self.get_fingerprint(history)
        return history.matches_readings(fingerprint) and not history.list_changed_tasks(fingerprint)

    def is_unrelated_to(self, history: SampleHistory) -> bool:
        """Return whether `history` is imported, and its hashes do not show that it is the row's sample."""
        if not history.is_imported:
            return False
        if self.sample.inputs or any(history.inputs.values()):
            return not history.shares_reading(self.get_fingerprint(history))
        return not self.is_repeat_of(history)


class SampleInserter(SampleWriter):
    """Inserts the rows of `batch`. `inserted_sequences` are those of the added and the restored samples, in order.

    `recovered_sequences` are the added samples that had a history with `is_missing`.
    """

    def __init__(
        self,
        connection: sqlite3.Connection,
        manifest: schema.Manifest,
        batch: SampleBatch,
        codec: LabelCodec,
        arrival_time: float = 0.0,
        restores_deleted: bool = False,
    ) -> None:
        super().__init__(connection, manifest)
        self._batch = batch
        self._layout = Layout(batch.inputs, {task: rows.shape[1] for task, rows in batch.labels.items()})
        self._codec = codec
        self._arrival_time = arrival_time
        self._restores_deleted = restores_deleted
        # By a row's content, the equal samples that no row with that content has visited yet.
        self._unpaired_samples: dict[int, Iterator[int]] = {}
        self._checked_readings: set[tuple[int, ...]] = set()
        self.inserted_sequences: list[int] = []
        self.recovered_sequences: list[int] = []

    def iterate_rows(self) -> Iterator[Row]:
        """Yield the rows of the batch."""
        flags = sorted({False, self._manifest.has_rounded_readings})
        for index, value in enumerate(self._codec.encode_samples(self._batch)):
            sample = decode_sample(value)
            yield Row(index, value, sample, {flag: self._layout.compute_fingerprint(sample, flag) for flag in flags})

    def insert_samples(self, sample_ids: Sequence[str], has_given_ids: bool) -> Iterator[Outcome]:
        """Insert each row under its id. Raise `SampleConflictError` if a stored sample has it with other content."""
        has_digest_form = any(map(is_digest_id, sample_ids))
        self._manifest.has_rounded_readings |= has_digest_form
        has_derived_ids = (
            has_digest_form and not has_given_ids and any(map(is_digest_of, sample_ids, encode_samples(self._batch)))
        )
        if has_derived_ids:
            self.extend_reading_index(self._manifest.last_sequence)
            self._check_rounded_digests(sample_ids)
        if has_exported_ids := any(map(parse_source_id, sample_ids)):
            self._check_exported_copies(sample_ids)
        for sample_id, row in zip(map(self._histories.resolve_timestamp, sample_ids), self.iterate_rows(), strict=True):
            histories = self._histories.find_all(sample_id) or [
                history
                for spelling in self._histories.list_known_spellings(sample_id, self._manifest.id_formats)
                for history in filter(row.is_repeat_of, self._histories.find_all(spelling))
            ]
            if not is_digest_id(sample_id):  # A digest identifies the content, also of a history without hashes.
                histories = [history for history in histories if not row.is_unrelated_to(history)]
            self._check_exported_id(sample_id, row, histories)
            histories = histories or self._pair_with_unknown_id(sample_id, row)
            if not histories and has_derived_ids and is_digest_id(sample_id):
                self._check_digest_id(sample_id, row)
            yield self._insert_known_key(sample_id, row, histories) if histories else self._add_sample(sample_id, row)
        if has_exported_ids:  # The record of a source's row says whether its readings recur.
            self.extend_reading_index(self._manifest.last_sequence)

    def _check_exported_id(self, sample_id: str, row: Row, histories: Sequence[SampleHistory]) -> None:
        """Refuse a source's id with other readings. The export may be edited, or hold another recording of its path."""
        if not histories or not parse_source_id(sample_id) or histories[0].eviction_index:
            return
        self._remove_if_pending(histories[0])
        if histories[0].is_deleted and self._restores_deleted:
            return
        if not any(history.matches_readings(row.get_fingerprint(history)) for history in histories):
            raise SampleConflictError(row.number, sample_id, _OTHER_RECORDING_REMEDY)

    def _check_exported_copies(self, sample_ids: Sequence[str]) -> None:
        """Refuse an export's rows that the store has from their file under another name."""
        rows = (row.fingerprints[False] for row in self.iterate_rows())
        if (row_index := find_exported_copy(self._histories, self._manifest.sensor_sets, sample_ids, rows)) is not None:
            raise AmbiguousSampleError(
                row_index,
                f"id {sample_ids[row_index]!r} is new, but another source has this row and an earlier one at the same "
                "indices; ingest the export with --columns id=, and --equal-rows skip if they are copies, or "
                "--equal-rows store with --source NAME if they are new measurements",
            )

    def _check_rounded_digests(self, sample_ids: Sequence[str]) -> None:
        """Refuse new digest ids for a source's rows in float32, which a client of 0.1.0 sends."""
        new_rows = [
            row.compute_hashes() if is_digest_id(sample_id) and not self._histories.find_all(sample_id) else None
            for sample_id, row in zip(sample_ids, self.iterate_rows(), strict=True)
        ]
        if (row_index := find_rounded_copy(self._histories, new_rows, self._batch.inputs)) is not None:
            raise AmbiguousSampleError(
                row_index,
                "it and the adjacent rows are known samples in float32, as a client of 0.1.0 sends them; "
                "upgrade the client, or give other ids to new measurements",
            )

    def _check_digest_id(self, sample_id: str, row: Row) -> None:
        """Refuse a new id that digests its row, if a sample with the row's readings could not have had that digest.

        A client before 0.5.0 derives such ids, so they change with the node's tasks, and differ from a source's.
        """
        if not row.sample.inputs or (key := row.get_reading_hashes()) in self._checked_readings:
            return
        self._checked_readings.add(key)
        batch_names = set(self._batch.array_names)
        for history in map(self._histories.load_history, self._find_equal_samples(row, None)):
            self._remove_if_pending(history)
            names = history.inputs.keys() | history.labels.keys()
            present_names = {*filter(history.inputs.get, names), *filter(history.list_labels, names)}
            has_same_arrays = names >= {*row.sample.inputs, *row.sample.labels} and present_names <= batch_names
            if history.source_id or history.is_deleted or not has_same_arrays:
                raise AmbiguousSampleError(
                    row.number,
                    f"id {sample_id!r} is a digest of the row, as a client before 0.5.0 derives it, and another stored "
                    "or deleted sample has its readings; upgrade the client, or give other ids to new measurements",
                )

    def _find_equal_samples(self, row: Row, excluded_source_id: int | None) -> Iterator[int]:
        for fingerprint in row.fingerprints.values():
            yield from self._histories.find_equal_samples(fingerprint, self._manifest.sensor_sets, excluded_source_id)

    def _pair_with_unknown_id(self, sample_id: str, row: Row) -> list[SampleHistory]:
        """Return a new alias of the first equal sample that has `has_unknown_id`, if there is one."""
        if self._manifest.has_unknown_ids and sample_id.removeprefix("-").isdecimal():
            sequences = find_digested_samples(self._histories, self._manifest, row.sample, self._codec)
            for sequence in self._unpaired_samples.setdefault(hash_bytes(row.value), sequences):
                if (history := self._histories.load_history(sequence)).has_unknown_id and row.is_repeat_of(history):
                    history.has_unknown_id = False
                    self._histories.save_history(history)
                    return [self._add_alias(sample_id, row, history)]
        return []

    def _add_alias(self, sample_id: str, row: Row, original: SampleHistory | None) -> SampleHistory:
        alias = self._create_history(sample_id)
        alias.add_row(row.fingerprints[False])
        alias.id_hash = hash_bytes(sample_id.encode())
        self._mark_alias(alias, original.sequence if original else None)
        self._histories.save_history(alias)
        return alias

    def _insert_known_key(self, sample_id: str, row: Row, histories: Sequence[SampleHistory]) -> Outcome:
        """`histories` are the samples that have had the key, the current one first."""
        self._remove_if_pending(histories[0])
        if histories[0].id_hash is not None:
            for history in histories:
                if history.is_missing and history.matches_readings(row.get_fingerprint(history)):
                    return self._recover_sample(history, sample_id, row)
        if not (histories := [history for history in histories if not history.is_missing]):
            return self._add_sample(sample_id, row)
        history = histories[0]
        fingerprint, is_repeat = row.get_fingerprint(history), row.is_repeat_of(history)
        if history.id_hash is None:
            if outcome := self._extend_sample(history, row.sample, fingerprint):
                return outcome
            if (earlier := next(filter(row.is_repeat_of, histories[1:]), None)) is None:
                raise SampleConflictError(row.number, sample_id)
            return Outcome.EVICTED_BEFORE if earlier.eviction_index else Outcome.DELETED_BEFORE
        if not history.eviction_index and self._restores_deleted:
            return self._restore_sample(history, sample_id, row.value, row.fingerprints[history.is_rounded])
        if is_repeat:
            self._remember_row(history, fingerprint)
        if not history.eviction_index:
            return Outcome.DELETED_BEFORE
        if history.is_alias and is_repeat:
            return self._follow_alias(history, sample_id, row)
        # The id of an evicted sample is free for other content.
        return Outcome.EVICTED_BEFORE if any(map(row.is_repeat_of, histories)) else self._add_sample(sample_id, row)

    def _follow_alias(self, alias: SampleHistory, sample_id: str, row: Row) -> Outcome:
        """Apply `row` to the sample of which it is a copy."""
        if alias.original_sequence is None or not self._histories.has_history(alias.original_sequence):
            return Outcome.DUPLICATE
        original = self._histories.load_history(alias.original_sequence)
        self._remove_if_pending(original)
        if not row.is_repeat_of(original) and not (self._restores_deleted and original.is_deleted):
            return Outcome.DUPLICATE
        id_hash = original.id_hash
        if id_hash is not None and self._restores_deleted:
            original.add_id_hashes([id_hash])
        outcome = self._insert_known_key(sample_id, row, [original])
        if outcome == Outcome.RESTORED:  # Only a hash remained of its id, so the sample and the alias swap theirs.
            alias.id_hash, alias.eviction_index = id_hash, self._manifest.evicted_sample_count + 1
            self._histories.save_history(alias)
        return outcome

    def _create_history(self, sample_id: str) -> SampleHistory:
        self._manifest.last_sequence += 1
        return SampleHistory(self._manifest.last_sequence, self._arrival_time, parse_source_id(sample_id))

    def _create_row_history(self, sample_id: str, row: Row) -> SampleHistory:
        history = self._create_history(sample_id)
        # A client of 0.1.0 rounds to float32, and a later client sends the same file in its own precision.
        history.is_rounded = is_digest_id(sample_id) and all(item.dtype != "<f8" for item in row.sample.inputs.values())
        history.timestamp_hash = hash_timestamp(sample_id)
        history.add_row(row.fingerprints[history.is_rounded])
        if history.source_id:
            history.rounded_inputs = hash_rounded_readings(row.sample)
        return history

    def _add_sample(self, sample_id: str, row: Row) -> Outcome:
        history = self._create_row_history(sample_id, row)
        self._insert_row(history, sample_id, row.value)
        self.inserted_sequences.append(history.sequence)
        return Outcome.ADDED

    def _recover_sample(self, missing: SampleHistory, sample_id: str, row: Row) -> Outcome:
        """Add `row` as the sample of a history with `is_missing`, which becomes its alias."""
        self._remove_if_pending(missing)
        assert missing.id_hash is not None
        outcome = self._add_sample(sample_id, row)
        history = self._histories.load_history(self.inserted_sequences[-1])
        history.record_id, history.is_restored = missing.get_record_id(), True
        history.is_ambiguous, history.has_recurring_readings = missing.is_ambiguous, missing.has_recurring_readings
        history.has_uncorrected_copy = missing.has_uncorrected_copy
        history.equal_source_ids, history.paired_source_id = missing.equal_source_ids, missing.paired_source_id
        history.add_id_hashes([missing.id_hash, *missing.other_id_hashes])
        self._record_correction(history)
        self._histories.unindex_readings(missing, missing.inputs)
        missing.is_missing = False
        self._mark_alias(missing, history.sequence)
        self._histories.save_history(missing)
        self.recovered_sequences.append(history.sequence)
        return outcome

    def _extend_sample(self, history: SampleHistory, sample: StoredSample, row: Fingerprint) -> Outcome | None:
        """Add the arrays of `sample` that the stored one never had. Return None if it is another sample."""
        sample_id, stored_value = schema.load_sample_row(self._connection, history.sequence)
        stored = self._codec.decode_sample(stored_value)
        changed_tasks = select_changed_labels(stored, sample.labels, self._codec).keys() & history.list_changed_tasks(
            row
        )
        if not history.matches_readings(row) or not stored.labels.keys().isdisjoint(changed_tasks):
            return None
        sensors = {name for name, reading_hash in history.inputs.items() if reading_hash}
        if not history.source_id and sensors and sample.inputs and sensors.isdisjoint(sample.inputs):
            return None  # One equal label does not show that an id is not reused. All labels of a source do.
        inputs = {name: array for name, array in sample.inputs.items() if name not in stored.inputs}
        other_labels = select_changed_labels(stored, sample.labels, self._codec)
        labels = {
            task: label
            for task, label in sample.labels.items()
            if task in other_labels and row.labels[task].size and not history.is_replaced(task, row.labels[task])
        }
        self._remember_row(history, row)
        old_beam, new_beam = stored.labels.get("beam"), sample.labels.get("beam")
        is_resized = old_beam and new_beam and old_beam.shape != new_beam.shape
        resized = resize_beam_index(stored.labels["beam"], sample.labels["beam"].shape[0]) if is_resized else None
        resized_labels: dict[str, StoredLabel] = {"beam": resized} if resized else {}
        if not inputs and not labels and not resized_labels:
            return Outcome.DELETED_BEFORE if other_labels else Outcome.DUPLICATE
        for task in labels.keys() & history.corrections.keys():
            history.corrections[task].append(row.labels[task])
            self._record_correction(history)
        if history.is_restored:  # Its record removes the arrays that it lacked.
            self._record_correction(history)
        self._replace_row(
            history.sequence,
            sample_id,
            stored_value,
            stored.merge_arrays(StoredSample(inputs, resized_labels | labels)),
        )
        return Outcome.EXTENDED

    def _restore_sample(self, history: SampleHistory, sample_id: str, value: bytes, row: Fingerprint) -> Outcome:
        """Store a deleted sample with the content of its row, whose labels replace all others that it had."""
        if not history.matches_readings(row):  # The record of the deleted readings stays.
            history.record_id = hash_values(history.get_record_id(), row.inputs)
        for task in {*history.list_changed_tasks(row), *(history.corrections.keys() & row.labels.keys())}:
            history.corrections.setdefault(task, []).append(row.labels[task])
        self._remember_row(history, row)
        history.is_restored, history.is_imported = True, False
        self._insert_row(history, sample_id, value)
        self._record_correction(history)
        self.inserted_sequences.append(history.sequence)
        return Outcome.RESTORED

    def _remember_row(self, history: SampleHistory, row: Fingerprint) -> None:
        old_inputs = dict(history.inputs)
        if not history.add_row(row):
            return
        self._histories.save_history(history)
        if history.inputs != old_inputs and not history.is_alias:
            if history.sequence <= self._manifest.indexed_sequence:
                self._histories.unindex_readings(history, old_inputs)
                self._histories.index_readings(history, self._manifest.sensor_sets)
            self._manifest.unhashed_deletion_count -= not old_inputs and not history.eviction_index
