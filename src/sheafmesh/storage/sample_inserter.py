"""Stores what is new in a batch: whole samples, or the arrays that stored ones lack.

A deleted key stays deleted unless the batch restores it, and no row changes the label of a corrected task.

New rows are written with a few statements for many of them. Python releases the GIL for each statement, and beside a
training job then waits for it (journal/node-limits.md).
"""

import sqlite3
from collections.abc import Iterator, Sequence
from enum import Enum, auto

import msgspec

from sheafmesh.config import StorageSettings
from sheafmesh.storage import schema
from sheafmesh.storage.earlier_keys import EarlierKeys
from sheafmesh.storage.fingerprints import ReadingHashes, hash_id, hash_values
from sheafmesh.storage.row_lookup import RowLookup, is_label_outdated
from sheafmesh.storage.rows import Row
from sheafmesh.storage.sample_encoding import StoredSample
from sheafmesh.storage.sample_history import SampleHistory
from sheafmesh.storage.sample_ids import is_integer_id
from sheafmesh.storage.sample_writer import (
    SampleWriter,
    create_history,
    replace_labels,
    resize_beam_index,
    select_changed_labels,
)
from sheafmesh.storage.source_names import replace_source_id


class Outcome(Enum):
    """What became of a sample that was sent to the store."""

    ADDED = auto()
    RESTORED = auto()  # At the position that it had before its deletion.
    EXTENDED = auto()
    DUPLICATE = auto()
    SKIPPED = auto()  # The user has declared it a copy.
    EVICTED_BEFORE = auto()
    DELETED_BEFORE = auto()  # Or its label was replaced.


class SampleInserter(SampleWriter):
    """Inserts the rows of `lookup`. `inserted_sequences` are those of the added and the restored samples, in order.

    With `has_corrected_rows`, an added sample has other labels than its row.
    """

    def __init__(
        self, connection: sqlite3.Connection, manifest: schema.Manifest, lookup: RowLookup, arrival_time: float
    ) -> None:
        super().__init__(connection, manifest, lookup.codec)
        self._lookup, self._arrival_time = lookup, arrival_time
        self._earlier_keys = EarlierKeys(connection, lookup)
        self.inserted_sequences: list[int] = []
        self.evicted_count = 0
        self.has_corrected_rows = False

    def insert_rows(self, settings: StorageSettings, evicts_added: bool) -> Iterator[list[Outcome]]:
        """Insert all rows within the limit of `settings`, and yield the outcomes of a few at a time."""

        def enforce_limit() -> None:
            self.evicted_count += self.enforce_limit(settings, 1 if evicts_added else len(self.inserted_sequences))

        self._lookup.check_source()
        if self._lookup.replaced_name is not None:
            replace_source_id(self._connection, self._lookup.replaced_name, self._lookup.source_id)
        for rows in self._lookup.iterate_steps():
            if self._lookup.are_rows_new(rows):
                self._lookup.check_copies(rows)
                self._append_rows(rows, settings, evicts_added)
                enforce_limit()
                yield [Outcome.ADDED] * len(rows)
                continue
            repeated_ids, evicted_count = self._lookup.find_repeated_ids(rows), self.evicted_count
            self._lookup.check_copies([row for row in rows if row.sample_id not in repeated_ids])
            for row in rows:
                is_repeated = row.sample_id in repeated_ids and self.evicted_count == evicted_count
                outcome = Outcome.DUPLICATE if is_repeated else self._insert_row(row)
                if outcome in (Outcome.ADDED, Outcome.RESTORED, Outcome.EXTENDED):
                    enforce_limit()
                yield [outcome]
        if self._lookup.source_id:
            self.extend_reading_index(self._manifest.last_sequence)

    def _append_rows(self, rows: Sequence[Row], settings: StorageSettings, evicts_added: bool) -> None:
        samples = [(self._create_history(row), row.sample_id, row.value) for row in rows]
        for history, _, value in samples:
            self._count_sample(history, len(value), sign=1)
            self.inserted_sequences.append(history.sequence)
        if not evicts_added:  # The new rows take the evicted ones' pages, which would otherwise be zeroed first.
            self.evicted_count += self.enforce_limit(settings, len(self.inserted_sequences))
        self._write_rows(samples)

    def _insert_row(self, row: Row) -> Outcome:
        if not self._lookup.source_id:
            row = row._replace(sample_id=self._histories.resolve_id(row.sample_id, self._manifest.id_formats))
        if history := self._lookup.find_history(row):
            return self._insert_known_row(history, row)
        is_skipped = self._lookup.is_skipped(row)
        if is_skipped:
            history = self._earlier_keys.find_for_source_row(row)
        elif self._manifest.has_unknown_ids and is_integer_id(row.sample_id):
            history = self._earlier_keys.find_for_ignored_id(row)
        if history:
            self._add_key(history, row)
            return self._insert_known_row(history, row)
        if is_skipped:  # The alias spares a later version of the file the option.
            self._lookup.check_surplus_row(row, self._lookup.source_id)
            self._add_alias(hash_id(row.sample_id), self._create_history(row), original_sequence=None)
            return Outcome.SKIPPED
        self._add_sample(self._create_history(row), row.sample_id, row.value)
        return Outcome.ADDED

    def _insert_known_row(self, history: SampleHistory, row: Row) -> Outcome:
        self._remove_if_pending(history)
        if history.is_alias:
            return Outcome.SKIPPED
        if history.is_deleted and self._lookup.restores_deleted:
            return self._restore_sample(history, row)
        if history.missing_content:
            return self._recover_sample(history, row)
        if history.matches_readings(readings := row.get_readings(history)):
            self._remember_readings(history, readings)
        if history.id_hash is None:
            return self._extend_sample(history, row.sample)
        return Outcome.EVICTED_BEFORE if history.eviction_index else Outcome.DELETED_BEFORE

    def _create_history(self, row: Row) -> SampleHistory:
        history = create_history(self._manifest, row, self._arrival_time)
        history.file_id = self._lookup.get_file_id(row)
        return history

    def _add_sample(self, history: SampleHistory, sample_id: str, value: bytes) -> None:
        self._count_sample(history, len(value), sign=1)
        self._write_rows([(history, sample_id, value)])
        self.inserted_sequences.append(history.sequence)

    def _add_key(self, history: SampleHistory, row: Row) -> None:
        """Make the key of `row` an alias of a sample from before 0.5.0, also in that sample's record."""
        history.has_unknown_id = False
        history.add_id_hashes([hash_id(row.sample_id)])
        self._histories.save_history(history)
        self._add_alias(hash_id(row.sample_id), self._create_history(row), history.sequence)
        if history.deletion_version or history.label_versions:
            self._manifest.mark_unsaved(history.sequence, history.sequence)

    def _extend_sample(self, history: SampleHistory, sample: StoredSample) -> Outcome:
        """Add the arrays of `sample` that the stored one lacks."""
        sample_id, stored_value = schema.load_sample_row(self._connection, history.sequence)
        stored = self._codec.decode_sample(stored_value)
        inputs = {sensor: array for sensor, array in sample.inputs.items() if sensor not in stored.inputs}
        other_labels = select_changed_labels(stored, sample.labels, self._codec)
        labels = {
            task: label
            for task, label in sample.labels.items()
            if task in other_labels and task not in history.label_versions
            if task not in stored.labels or is_label_outdated(stored.labels[task], label)
        }
        if "beam" in history.label_versions.keys() & other_labels.keys() & stored.labels.keys():
            beam = resize_beam_index(stored.labels["beam"], sample.labels["beam"].shape[0])
            if beam and beam != stored.labels["beam"]:  # The corrected index follows a change of `beam_count`.
                labels["beam"] = beam
        if not inputs and not labels:
            return Outcome.DELETED_BEFORE if other_labels else Outcome.DUPLICATE
        # The record of a restored sample removes from a backup the arrays that it lacks.
        if history.restoration_version or labels.keys() & history.label_versions.keys():
            history.label_versions = dict.fromkeys(labels, history.restoration_version) | history.label_versions
            self._histories.save_history(history)
            self._manifest.mark_unsaved(history.sequence, history.sequence)
        self._replace_row(history.sequence, sample_id, stored_value, stored.merge_arrays(StoredSample(inputs, labels)))
        return Outcome.EXTENDED

    def _restore_sample(self, history: SampleHistory, row: Row) -> Outcome:
        """Store a deleted sample with the content of its row."""
        readings = row.get_readings(history)
        if history.matches_readings(readings):
            self._remember_readings(history, readings)
            self._keep_other_key(history, row)
        else:  # The deleted readings keep a history and their record, since a backup may have them.
            sequence = self._append_history(history)
            self._manifest.mark_unsaved(sequence, sequence)
            history.record_id = hash_values(history.get_record_id(), readings)
            self._replace_readings(history, readings)
        history.is_imported = False
        relabelled = [task for task, version in history.label_versions.items() if version > history.restoration_version]
        history.restoration_version = self._manifest.create_correction_version()
        history.label_versions = dict.fromkeys(relabelled, self._manifest.create_correction_version())
        history.label_versions |= dict.fromkeys(row.sample.labels, history.restoration_version)
        self._manifest.mark_unsaved(history.sequence, history.sequence)
        self._add_sample(history, row.sample_id, row.value)
        return Outcome.RESTORED

    def _recover_sample(self, missing: SampleHistory, row: Row) -> Outcome:
        """Add `row` as the newest sample, with the corrections of `missing`, which becomes its alias."""
        assert missing.missing_content and missing.id_hash is not None
        history = self._create_history(row)
        history.deletion_version, history.restoration_version = missing.deletion_version, missing.restoration_version
        history.record_id, history.label_versions = missing.get_record_id(), missing.label_versions
        history.rounded_inputs, history.is_anchor = missing.rounded_inputs, missing.is_anchor
        history.add_id_hashes({missing.id_hash, *missing.other_id_hashes} - {hash_id(row.sample_id)})
        labels = {task: missing.missing_content.labels.get(task) for task in missing.label_versions}
        sample = replace_labels(row.sample, labels)
        self.has_corrected_rows |= sample != row.sample
        self._add_sample(history, row.sample_id, msgspec.msgpack.encode(sample))
        self._index.remove_sample(missing)
        self._add_alias(missing.id_hash, missing, history.sequence)
        return Outcome.ADDED

    def _keep_other_key(self, history: SampleHistory, row: Row) -> None:
        """A sample that returns through an alias gets that id, since only a hash remains of its own."""
        if history.id_hash is not None and history.id_hash != hash_id(row.sample_id):
            history.add_id_hashes([history.id_hash])
            self._add_alias(history.id_hash, self._create_history(row), history.sequence)

    def _remember_readings(self, history: SampleHistory, readings: ReadingHashes) -> None:
        """Add the hashes of further sensors, by which a copy of the row is recognised too."""
        if not readings.keys() <= history.inputs.keys():
            self._replace_readings(history, history.inputs | readings)

    def _replace_readings(self, history: SampleHistory, readings: ReadingHashes) -> None:
        is_indexed = history.sequence <= self._manifest.indexed_sequence
        if is_indexed:
            self._index.remove_sample(history)
        if history.is_deleted and not history.inputs and self._manifest.unhashed_deletion_count:
            self._manifest.unhashed_deletion_count -= 1
        if not history.matches_readings(readings):
            history.rounded_inputs, history.is_anchor = {}, False
        history.inputs = readings
        self._histories.save_history(history)
        if is_indexed:
            self._index.add_samples([history])
