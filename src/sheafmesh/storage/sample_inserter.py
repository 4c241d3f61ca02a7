"""Decides whether each row of a batch is a new sample, or one that is or was stored, and stores what is new in it."""

import sqlite3
from collections.abc import Sequence
from enum import Enum, auto

import msgspec

from sheafmesh.storage import schema
from sheafmesh.storage.class_changes import compute_permutation, permute_labels, resize_label
from sheafmesh.storage.content_matching import ContentMatcher
from sheafmesh.storage.errors import SampleConflictError
from sheafmesh.storage.file_matching import SENT_ROW, UNIQUE_ROW, FileMatch
from sheafmesh.storage.fingerprints import Fingerprint, Layout
from sheafmesh.storage.legacy_classes import ClassMatcher
from sheafmesh.storage.legacy_samples import TombstoneConverter
from sheafmesh.storage.sample_encoding import StoredArray, StoredSample, decode_sample, encode_samples
from sheafmesh.storage.sample_history import Origin, SampleHistory, select_layout_hash
from sheafmesh.storage.sample_ids import compute_digest, derive_alternative_id, list_decimal_spellings
from sheafmesh.storage.sample_writer import SampleWriter
from sheafmesh.storage.types import SampleBatch


class Outcome(Enum):
    """What became of a sample that was sent to the store."""

    ADDED = auto()
    RESTORED = auto()  # At the position that it had before its deletion.
    EXTENDED = auto()
    DUPLICATE = auto()
    EVICTED_BEFORE = auto()
    DELETED_BEFORE = auto()


class SampleInserter(SampleWriter):
    """Inserts the rows of one batch, which has `layout`. `file_match` is that of a file without ids."""

    def __init__(
        self,
        connection: sqlite3.Connection,
        manifest: schema.Manifest,
        layout: Layout,
        arrival_time: float,
        file_match: FileMatch | None,
    ) -> None:
        super().__init__(connection, manifest)
        self._layout = layout
        self._arrival_time = arrival_time
        self._matcher = ContentMatcher(self._histories, layout, file_match.recording if file_match else None)
        self._file_match = file_match
        self._last_origin: Origin | None = None
        self._first_orders = {
            task: permutation
            for task, (*_, classes) in manifest.class_lists.items()
            if (permutation := compute_permutation(classes.keys, classes.first_keys))
        }
        first_keys = {task: manifest.class_lists[task][-1].first_keys for task in self._first_orders}
        first_layout = Layout(layout.sensors, layout.label_sizes, {**layout.class_names, **first_keys})
        self._converter = TombstoneConverter(connection, manifest, first_layout, arrival_time)
        self._legacy_sequences: dict[int, int] = {}  # By row index.

    def match_legacy_classes(self, sample_ids: Sequence[str], batch: SampleBatch) -> None:
        """Find the samples that an earlier release stored with unknown classes. It must precede `insert_sample`."""
        matcher = ClassMatcher(self._histories, self._manifest, self._layout, self._converter)
        self._legacy_sequences = matcher.match_rows(zip(sample_ids, encode_samples(batch), strict=True))

    def insert_sample(
        self, row_index: int, sample_id: str, value: bytes, restores_deleted: bool, earlier_value: bytes | None
    ) -> Outcome:
        """Add a sample unless it is or was stored. Raise `SampleConflictError` if `sample_id` names another one.

        `earlier_value` is the row with the batch's `earlier_labels`.
        """
        sample, layout_hash = decode_sample(value), select_layout_hash(sample_id, value, self._layout)
        rows = {
            flag: self._layout.compute_fingerprint(sample, flag) for flag in {False, self._manifest.has_rounded_ids}
        }
        sample_id, first_value = self._convert_tombstones(sample_id, value, layout_hash)
        histories = self._histories.find_all(sample_id)
        if row_index in self._legacy_sequences and not histories:
            histories = [self._histories.load_history(self._legacy_sequences[row_index])]
        elif self._file_match and layout_hash == self._layout.hash:
            sample_id, histories = self._apply_match(self._file_match, row_index, sample_id, rows, histories)
            if not histories and self._file_match.matches[row_index] == SENT_ROW:
                return Outcome.DUPLICATE
        elif not histories and layout_hash == self._layout.hash:
            histories = list(filter(None, [self._matcher.find_history(sample_id, rows)]))
        elif layout_hash is None and not any(
            history.matches_readings(rows[history.is_rounded]) for history in histories
        ):
            candidates = self._converter.find_by_earlier_id(sample_id, first_value)
            for spelling in list_decimal_spellings(sample_id, max_zero_count=1):
                candidates += self._histories.find_all(spelling)
            histories[:0] = [history for history in candidates if history.matches_row(rows[history.is_rounded])]
        if earlier_value and not any(history.matches_row(rows[history.is_rounded]) for history in histories):
            earlier_id, _ = self._convert_tombstones(sample_id, earlier_value, layout_hash)
            histories = self._find_misread_samples(earlier_id, decode_sample(earlier_value), rows) or histories
        is_id_taken = False
        for history in histories:
            self._remove_if_pending(history)
            row = rows[history.is_rounded]
            if history.id_hash is None:
                if outcome := self._extend_sample(history, sample, row):
                    return outcome
                is_id_taken = True
            elif history.matches_row(row):
                if restores_deleted and not history.eviction_index and not is_id_taken:
                    return self._restore_sample(history, sample_id, value, row)
                self._remember_row(history, row)
                return Outcome.EVICTED_BEFORE if history.eviction_index else Outcome.DELETED_BEFORE
        if is_id_taken:
            raise SampleConflictError(row_index, sample_id)
        for history in histories:
            if not history.eviction_index and history.matches_readings(rows[history.is_rounded]):
                history.arrival_time = self._arrival_time  # Of the corrected content.
                return self._restore_sample(history, sample_id, value, rows[history.is_rounded])
        self._manifest.last_sequence += 1
        history = SampleHistory(self._manifest.last_sequence, self._arrival_time, layout_hash)
        history.add_row(rows[False])
        if self._file_match and layout_hash == self._layout.hash:
            self._append_to_recording(history, self._file_match, self._file_match.rows[row_index])
        self._insert_row(history, sample_id, value)
        return Outcome.ADDED

    def _append_to_recording(self, history: SampleHistory, file: FileMatch, row: int) -> None:
        """Set the origin of a new sample. An unused position precedes a file's first row, which continues no run."""
        last = self._last_origin or self._histories.load_recording_end(file.recording)
        position = last.position + 1 + (row == 0 and last.position >= 0)
        segment_start = last.segment_start if row else position
        history.origin = Origin(file.recording, position, file.file_hash, file.content_hash, row, segment_start)
        self._last_origin = history.origin
        self._histories.save_recording_end(file.recording, history.sequence)

    def _convert_tombstones(self, sample_id: str, value: bytes, layout_hash: int | None) -> tuple[str, bytes]:
        """Convert those of a row. Return its id and its value, both for the first order of each task's classes."""
        if self._first_orders:
            value = msgspec.msgpack.encode(permute_labels(decode_sample(value), self._first_orders))
        if layout_hash == self._layout.hash:
            sample_id = f"{compute_digest(value)}-{sample_id.partition('-')[2]}"
        for converted in self._converter.convert_tombstones(sample_id, value):
            self._matcher.update_history(converted)
        return sample_id, value

    def _find_misread_samples(
        self, sample_id: str, earlier_sample: StoredSample, rows: dict[bool, Fingerprint]
    ) -> list[SampleHistory]:
        """Return the samples that arrived as `earlier_sample`, and record that the row's labels are theirs too."""
        if earlier_sample.labels.keys() != {task for task, label in rows[False].labels.items() if label.size}:
            return []
        histories = [
            history
            for history in self._histories.find_all(sample_id)
            if history.matches_row(self._layout.compute_fingerprint(earlier_sample, history.is_rounded))
        ]
        for history in histories:
            self._remember_row(history, rows[history.is_rounded])
        return histories

    def _apply_match(
        self,
        file: FileMatch,
        row_index: int,
        sample_id: str,
        rows: dict[bool, Fingerprint],
        owners: list[SampleHistory],
    ) -> tuple[str, list[SampleHistory]]:
        """Return the id and the samples of a row. `owners` are those that have or had `sample_id`."""
        match = file.matches[row_index]
        if match > 0 and self._histories.has_history(match):
            history = self._histories.load_history(match)
            # `match_legacy_classes` may have found since that its class is another.
            if not history.is_legacy or not history.list_changed_tasks(rows[history.is_rounded]):
                return sample_id, [history]
        if owners and match == UNIQUE_ROW:
            return sample_id, owners

        def is_unmatched_repeat(history: SampleHistory) -> bool:
            """Return whether the sample is the row's, although `match_file` could not know that."""
            is_new = history.sequence > file.last_sequence
            if history.origin is None:
                return is_new or history.is_corrected()
            is_other_recording = bool(owners) and history.origin.recording != file.recording
            return history.origin.file_hash == file.file_hash or (is_new and not is_other_recording)

        candidates = owners or filter(None, [self._matcher.find_history(sample_id, rows)])
        if (histories := list(filter(is_unmatched_repeat, candidates))) or not owners:
            return sample_id, histories
        alternative_id = derive_alternative_id(sample_id, file.file_hash)
        return alternative_id, self._histories.find_all(alternative_id)

    def _extend_sample(self, history: SampleHistory, sample: StoredSample, row: Fingerprint) -> Outcome | None:
        """Add the arrays of `sample` that the stored one never had. Return None if it is another sample."""
        sample_id, stored_value = schema.load_sample_row(self._connection, history.sequence)
        stored = decode_sample(stored_value)
        if not history.matches_readings(row) or not stored.labels.keys().isdisjoint(history.list_changed_tasks(row)):
            return None
        inputs = {name: array for name, array in sample.inputs.items() if name not in stored.inputs}
        other_labels = {task: label for task, label in sample.labels.items() if label != stored.labels.get(task)}
        labels = {
            task: label for task, label in other_labels.items() if not history.is_replaced(task, row.labels[task])
        }
        self._remember_row(history, row)
        resized_labels = self._resize_stored_labels(stored, sample)
        if not inputs and not labels and not resized_labels:
            return Outcome.DELETED_BEFORE if other_labels else Outcome.DUPLICATE
        for task in labels.keys() & history.corrections.keys():
            history.corrections[task].append(row.labels[task])
            self._histories.save_history(history)
        self._replace_row(
            history.sequence,
            sample_id,
            stored_value,
            stored.merge_arrays(StoredSample(inputs, resized_labels | labels)),
        )
        return Outcome.EXTENDED

    def _resize_stored_labels(self, stored: StoredSample, sample: StoredSample) -> dict[str, StoredArray]:
        """Return those from before a change of the number of classes in the new size, which a file may not repeat."""
        labels = {}
        for task in stored.labels.keys() & self._layout.class_names.keys():
            label, size = stored.labels[task], self._layout.label_sizes.get(task)
            # Without names, only a row that repeats its label shows that the indices have kept their meaning.
            if size and label.shape != (size,) and (task in self._manifest.class_lists or task in sample.labels):
                labels[task] = resize_label(label, size, self._manifest.class_lists.get(task, []))
        return {task: label for task, label in labels.items() if label}

    def _restore_sample(self, history: SampleHistory, sample_id: str, value: bytes, row: Fingerprint) -> Outcome:
        """Store a deleted sample with the content of its row, whose labels replace all others that it had."""
        for task in {*history.list_changed_tasks(row), *(history.corrections.keys() & row.labels.keys())}:
            history.corrections.setdefault(task, []).append(row.labels[task])
        self._remember_row(history, row)
        self._insert_row(history, history.derived_id or sample_id, value)
        return Outcome.RESTORED

    def _remember_row(self, history: SampleHistory, row: Fingerprint) -> None:
        if history.add_row(row):
            self._histories.save_history(history)
            self._matcher.update_history(history)
