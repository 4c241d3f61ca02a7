"""Converts between the store's samples and the records of `correction_file.py`, inside one transaction.

A record applies to the sample that has its key, unless their readings differ: after a wipe or an eviction, the key may
have named another sample. The same row has another key if its file had another path, so a record also applies to the
only sample with its readings, at its row index of another source. Any other record becomes a deleted or a missing
history.

Of a sample's deletion, its restoration and each task's label, the greater version wins. So applying a record twice, or
applying an outdated one, changes nothing, and the order of the records does not matter.
"""

import sqlite3
from collections.abc import Iterable, Iterator, Mapping
from itertools import islice

from msgspec.structs import replace

from sheafmesh.storage import schema
from sheafmesh.storage.fingerprints import hash_id
from sheafmesh.storage.label_codec import LabelCodec
from sheafmesh.storage.sample_encoding import decode_sample
from sheafmesh.storage.sample_history import CorrectedContent, SampleHistory
from sheafmesh.storage.sample_ids import format_row_id, parse_row_index
from sheafmesh.storage.sample_writer import SampleWriter, replace_labels

# Shorter readings, such as a discrete sensor's, are equal in different recordings by chance.
MIN_IDENTIFYING_READING_BYTES = 8


class CorrectionWriter(SampleWriter):
    """A record is the history that its sample gets in a store that lacks it.

    `copy_ids` are the stored samples that have the readings of a source's deleted row, under another key.
    """

    def __init__(self, connection: sqlite3.Connection, manifest: schema.Manifest, codec: LabelCodec) -> None:
        super().__init__(connection, manifest, codec)
        self.copy_ids: list[str] = []

    def iterate_records(self, first_sequence: int, last_sequence: int) -> Iterator[SampleHistory]:
        """Yield a record for each sample in the range that is deleted, or is corrected and not evicted."""
        for history in self._histories.iterate_originals(first_sequence - 1, last_sequence):
            if history.id_hash is not None:
                if not history.eviction_index:
                    yield self._mark_unique_readings(history)
                continue
            is_corrected = history.label_versions or history.restoration_version
            # The removal of a pending deletion writes its record.
            if is_corrected and not schema.is_deletion_pending(self._connection, history.sequence):
                sample_id, value = schema.load_sample_row(self._connection, history.sequence)
                sample = self._codec.decode_sample(value)
                labels = {task: label for task, label in sample.labels.items() if task in history.label_versions}
                content = CorrectedContent(labels, list(sample.inputs))
                history.mark_removed(sample_id, None)
                yield self._mark_unique_readings(replace(history, missing_content=content))

    def map_id_hashes(self) -> dict[int, int]:
        """Return the sequences of the rows of `samples`, by the hashes of their ids."""
        return {hash_id(sample_id): sequence for sequence, sample_id in self._execute("SELECT rowid, id FROM samples")}

    def apply_records(self, records: Iterable[SampleHistory], sequences: Mapping[int, int], adds_absent: bool) -> bool:
        """Repeat in the store what it lacks, and return whether it lacked any.

        `sequences` is the result of `map_id_hashes`. Without `adds_absent`, only the store's own samples change.
        """
        manifest, is_changed = self._manifest, False
        for record in records:
            versions = record.deletion_version, record.restoration_version, *record.label_versions.values()
            manifest.correction_version = max(manifest.correction_version, *versions)
            if history := self._find_sample(record, sequences) or self._find_copy(record):
                is_changed |= self._merge_record(history, record)
                continue
            is_changed = True
            if adds_absent:
                self._add_absent_sample(record)
        return is_changed

    def _mark_unique_readings(self, record: SampleHistory) -> SampleHistory:
        """An imported record keeps what the store that had its whole source has found."""
        if record.source_id and record.inputs and not record.is_imported:
            record.has_unique_readings = self._list_equal_samples(record) in ([], [record.sequence])
        return record

    def _list_equal_samples(self, record: SampleHistory) -> list[int]:
        """Return the sequences of up to two samples with the readings of `record`."""
        return list(islice(self._index.find_equal_samples(record.inputs), 2))

    def _find_copy(self, record: SampleHistory) -> SampleHistory | None:
        """Return the stored sample that is the record's row under another source. It also takes the record's key."""
        if not record.has_unique_readings or len(sequences := self._list_equal_samples(record)) != 1:
            return None
        history = self._histories.load_history(sequences[0])
        if history.id_hash is not None or not history.source_id:
            return None
        sample_id, value = schema.load_sample_row(self._connection, history.sequence)
        id_hash = hash_id(format_row_id(record.source_id, parse_row_index(sample_id)))
        readings = decode_sample(value).select_arrays(list(record.inputs)).inputs.values()
        if id_hash not in (record.id_hash, *record.other_id_hashes):
            return None
        if sum(len(array.data) for array in readings) < MIN_IDENTIFYING_READING_BYTES:
            return None
        history.add_id_hashes([id_hash])
        return history

    def _find_sample(self, record: SampleHistory, sequences: Mapping[int, int]) -> SampleHistory | None:
        """Return the history of the record's sample: preferably a stored one, and last an evicted one."""
        assert record.id_hash is not None
        candidates = []
        for id_hash in (record.id_hash, *record.other_id_hashes):
            if id_hash in sequences and self._histories.has_history(sequences[id_hash]):
                candidates.append(self._histories.load_history(sequences[id_hash]))
            candidates += map(self._histories.follow_aliases, self._histories.find_removed(id_hash))
        matches = [history for history in candidates if _is_same_sample(history, record)]
        return min(
            matches, key=lambda history: (history.id_hash is not None, bool(history.eviction_index)), default=None
        )

    def _merge_record(self, history: SampleHistory, record: SampleHistory) -> bool:
        """Apply the corrections of `record` that are later than the sample's own, and return whether any is."""
        is_pending = schema.is_deletion_pending(self._connection, history.sequence)
        if is_pending:
            self._assign_deletion_version(history)
            self._add_rounded_inputs(history, schema.load_sample_row(self._connection, history.sequence)[1])
            self._histories.save_history(history)
        is_restored = record.restoration_version > history.restoration_version
        label_versions = {
            task: version
            for task, version in record.label_versions.items()
            if version > max(history.label_versions.get(task, 0), history.restoration_version)
        }
        is_changed = bool(is_restored or label_versions or record.deletion_version > history.deletion_version)
        if not is_changed and history.get_record_id() == record.get_record_id():
            return False
        history.record_id = record.get_record_id()
        history.deletion_version = max(history.deletion_version, record.deletion_version)
        history.restoration_version = max(history.restoration_version, record.restoration_version)
        history.label_versions = {
            task: version
            for task, version in (history.label_versions | label_versions).items()
            if version >= history.restoration_version
        }
        history.add_id_hashes(record.other_id_hashes)
        if history.deletion_version > history.restoration_version:
            history.eviction_index = history.missing_content = None
            if history.id_hash is None and not is_pending:
                self._delete_sample(history)
        elif record.missing_content and not history.eviction_index:
            if is_pending:
                self._remove_if_pending(history)
            self._apply_content(history, record.missing_content, label_versions, is_restored)
        self._histories.save_history(history)
        return is_changed

    def _delete_sample(self, history: SampleHistory) -> None:
        self._execute("INSERT INTO pending_deletions (rowid) VALUES (?)", (history.sequence,))
        value = schema.load_sample_row(self._connection, history.sequence)[1]
        self._add_rounded_inputs(history, value)  # A copy may be ingested before the row's removal.
        self._count_sample(history, len(value), sign=-1)
        self._manifest.count_withdrawals(1, history.sequence)
        self._manifest.attribute_withdrawals(1, decode_sample(value).inputs)

    def _apply_content(
        self, history: SampleHistory, content: CorrectedContent, tasks: Iterable[str], is_restored: bool
    ) -> None:
        """Take the labels of `tasks`. A sample that `is_restored` also loses the arrays that `content` lacks."""
        labels = {task: content.labels.get(task) for task in tasks}
        if history.id_hash is not None:
            own_labels = history.missing_content.labels if history.missing_content else {}
            merged_labels = {
                task: label for task, label in (own_labels | labels).items() if label and task in history.label_versions
            }
            history.missing_content = CorrectedContent(merged_labels, content.sensors)
            self._manifest.has_missing_samples = True
            return
        sample_id, value = schema.load_sample_row(self._connection, history.sequence)
        self._add_rounded_inputs(history, value)
        sample = stored = self._codec.decode_sample(value)
        if is_restored:
            sample = stored.select_arrays([*content.sensors, *history.label_versions])
        if (sample := replace_labels(sample, labels)) != stored:
            self._replace_row(history.sequence, sample_id, value, sample)
            self._count_replacement(history.sequence, stored, sample)

    def _add_absent_sample(self, record: SampleHistory) -> None:
        manifest = self._manifest
        sequence = self._append_history(replace(record, is_imported=True))
        for id_hash in set(record.other_id_hashes) - {record.id_hash}:
            manifest.last_sequence += 1
            self._add_alias(id_hash, replace(record, sequence=manifest.last_sequence), sequence)
        manifest.has_rounded_readings |= record.is_rounded
        manifest.has_anchors |= record.is_anchor
        manifest.has_missing_samples |= record.missing_content is not None
        manifest.unhashed_deletion_count += record.is_deleted and not (record.inputs or record.arrival_time)
        if record.is_deleted and record.source_id and record.inputs:
            query = f"SELECT id FROM samples WHERE rowid = ? AND {schema.IS_STORED}"
            for equal_sequence in islice(self._index.find_equal_samples(record.inputs, record.source_id), 1):
                self.copy_ids += [sample_id for (sample_id,) in self._execute(query, (equal_sequence,))]


def _is_same_sample(history: SampleHistory, record: SampleHistory) -> bool:
    """Return whether the readings allow that a sample with a key of `record` is its sample."""
    if history.is_alias:
        return False
    if not record.inputs:  # No sample loses its hashes, but the deletions of 0.2.0 and 0.3.0 left none, and no time.
        return not record.arrival_time or not history.inputs
    return history.is_rounded != record.is_rounded or history.matches_readings(record.inputs)
