"""Converts between the store's samples and the records of `correction_file.py`, inside one transaction.

A record applies to a sample that has one of its keys and its readings. A row without an id gets other keys in another
store, so its readings suffice if they are unique in both. A record without such a sample becomes a history with
`is_imported`, which the inserters find by key or by readings, like that of any other removed sample.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping
from functools import cached_property
from itertools import islice

from msgspec.structs import replace

from sheafmesh.storage import schema
from sheafmesh.storage.correction_file import Correction
from sheafmesh.storage.fingerprints import Fingerprint, hash_bytes, hash_values
from sheafmesh.storage.label_codec import LabelCodec
from sheafmesh.storage.reference_rows import list_reference_readings, save_reference_readings
from sheafmesh.storage.sample_encoding import decode_sample
from sheafmesh.storage.sample_history import SampleHistory, hash_timestamp
from sheafmesh.storage.sample_ids import NO_SOURCE, is_digest_id
from sheafmesh.storage.sample_writer import SampleWriter

# Bounds the cost of a record. A sample whose readings recur more often has `is_ambiguous`, whatever its labels.
MAX_EQUAL_SAMPLE_COUNT = 32


class CorrectionWriter(SampleWriter):
    """Applying a record twice has the effect of applying it once."""

    def iterate_corrections(self, first_sequence: int, last_sequence: int, codec: LabelCodec) -> Iterator[Correction]:
        """Yield a record for each sample in the range that is deleted, or is stored and has been corrected."""
        histories = [
            history
            for history in self._histories.iterate_originals(first_sequence - 1, last_sequence)
            if history.is_deleted or (history.id_hash is None and (history.corrections or history.is_restored))
        ]
        name_hashes = self._histories.find_name_hashes({item.source_id for item in histories} - {0}, first_sequence)
        references = {
            source_id: list_reference_readings(self._histories, source_id, source[1])
            for source_id, name_hash in name_hashes.items()
            if (source := self._histories.load_source(name_hash))
        }
        uncorrected_copies: dict[int, bool] = {}
        for history in histories:
            name_hash = name_hashes.get(history.source_id)
            equal = self._list_equal_samples(history.inputs)
            if equal != [history.sequence]:
                history.has_recurring_readings = True
                history.is_ambiguous = history.is_ambiguous or self._is_ambiguous(history)
                history.equal_source_ids = sorted({*history.equal_source_ids, *self._list_equal_sources(history)})
                if (content := hash_values(history.inputs, history.labels)) not in uncorrected_copies:
                    uncorrected_copies[content] = self._has_uncorrected_copy(history)
                history.has_uncorrected_copy |= uncorrected_copies[content]
            is_unique = equal == [history.sequence] and not history.is_ambiguous and self._has_derived_key(history)
            if history.id_hash is not None:
                yield Correction(
                    history.id_hash, history, name_hash, is_unique, {}, {}, references.pop(history.source_id, [])
                )
            elif not self._is_pending(history):  # Its removal writes its record.
                sample_id, value = schema.load_sample_row(self._connection, history.sequence)
                inputs, labels = codec.decode_sample(value)
                removed_sensors = [name for name, item in history.inputs.items() if item and name not in inputs]
                id_hash, readings = hash_bytes(sample_id.encode()), references.pop(history.source_id, [])
                yield Correction(id_hash, history, name_hash, is_unique, labels, {}, readings, removed_sensors)

    def save_lineages(self, records: Iterable[SampleHistory]) -> None:
        """Give the histories the lineage and the version that `write_corrections` has assigned to their `records`."""
        for record in records:
            history = self._histories.load_history(record.sequence)
            history.copy_lineage(record)
            self._histories.save_history(history)

    def map_id_hashes(self) -> dict[int, int]:
        """Return the sequences of the rows of `samples`, by the hashes of their ids and by `hash_timestamp`."""
        return {
            id_hash: sequence
            for sequence, sample_id in self._execute("SELECT rowid, id FROM samples")
            for id_hash in (hash_bytes(sample_id.encode()), hash_timestamp(sample_id))
            if id_hash is not None
        }

    def apply_corrections(
        self,
        corrections: Iterable[Correction],
        sequences: Mapping[int, int],
        codec: LabelCodec,
        incomparable_tasks: Collection[str],
        file_versions: Mapping[int, int],
        imports_absent: bool,
    ) -> None:
        """Repeat in an old copy of the store what it lacks. `sequences` is the result of `map_id_hashes`.

        The records hash the labels of `incomparable_tasks` with other class keys than the store. Without
        `imports_absent`, the records of samples that the store lacks are left to `import_absent_samples`.
        `file_versions` are the `lineage_versions` of the records' file.
        """
        manifest = self._manifest
        unsaved = manifest.correction_version, list(manifest.unsaved_corrections)
        is_indexed = False
        for item in corrections:
            if item.has_unique_readings and imports_absent and not is_indexed:  # An export's rows may lack the index.
                self.extend_reading_index(manifest.last_sequence)
                is_indexed = True
            manifest.has_rounded_readings |= item.history.is_rounded
            history = self._find_sample(item, sequences, incomparable_tasks)
            if history and not history.eviction_index and not self._is_superseded(item.history, history):
                self._correct_sample(history, item, codec, _is_later(history, item.history, file_versions))
            if imports_absent:
                self._import_if_absent(history, item)
        manifest.correction_version, manifest.unsaved_corrections = unsaved

    def import_absent_samples(
        self, corrections: Iterable[Correction], sequences: Mapping[int, int], incomparable_tasks: Collection[str]
    ) -> None:
        """Complete an `apply_corrections` without `imports_absent`."""
        for item in corrections:
            self._import_if_absent(self._find_sample(item, sequences, incomparable_tasks), item)

    def _import_if_absent(self, history: SampleHistory | None, correction: Correction) -> None:
        if history is None or (history.eviction_index and correction.history.is_deleted):
            self._import_history(correction)
        source_id, readings = correction.history.source_id, correction.reference_readings
        save_reference_readings(self._histories, source_id, readings, self._manifest.last_sequence)

    def correct_added_sample(self, history: SampleHistory, correction: Correction, codec: LabelCodec) -> bool:
        """Give a sample that had `is_missing` the labels of its record, and return whether any has changed.

        A label that replaces the one of the sample's earlier row is the user's own correction, and stays.
        """
        tasks = [
            task
            for task in {*correction.history.corrections, *correction.labels}
            if not history.list_labels(task)
            or not any(label.size for label in correction.history.labels.get(task, ()))
            or correction.history.has_label(task, history.list_labels(task)[-1])
        ]
        return self._replace_labels(history, correction, tasks, codec, is_withdrawal=False)

    def _is_pending(self, history: SampleHistory) -> bool:
        return bool(self._execute("SELECT 1 FROM pending_deletions WHERE rowid = ?", (history.sequence,)).fetchone())

    def _has_derived_key(self, history: SampleHistory) -> bool:
        """Return whether the sample's row had no id, so that it has a source's key or a digest."""
        if history.source_id or history.id_hash is not None:
            return bool(history.source_id) or history.had_digest_id
        return is_digest_id(schema.load_sample_row(self._connection, history.sequence)[0])

    def _list_equal_samples(self, inputs: dict[str, int]) -> list[int]:
        """Return the sequences of up to two indexed samples whose readings have the hashes `inputs`."""
        if not any(inputs.values()):
            return []
        row = Fingerprint(inputs, {})
        return list(islice(self._histories.find_equal_samples(row, self._manifest.sensor_sets, None), 2))

    def _list_equal_sources(self, history: SampleHistory) -> list[int]:
        """Return up to `MAX_EQUAL_SAMPLE_COUNT` other sources that have the readings of `history`."""
        row, source_ids = Fingerprint(history.inputs, {}), [NO_SOURCE]
        while len(source_ids) <= MAX_EQUAL_SAMPLE_COUNT and source_ids[-1] < 2**63 - 1:
            sequences = self._histories.find_equal_samples(
                row, self._manifest.sensor_sets, history.source_id, source_ids[-1] + 1
            )
            if (sequence := next(sequences, None)) is None:
                break
            source_ids.append(self._histories.load_history(sequence).source_id)
        return source_ids[1:]

    def _is_ambiguous(self, history: SampleHistory) -> bool:
        """Return whether another sample has the readings of `history`, and either its labels or another source."""
        row = _build_fingerprint(history)
        sequences = self._histories.find_equal_samples(row, self._manifest.sensor_sets, None)
        others = (self._histories.load_history(item) for item in sequences if item != history.sequence)
        return any(
            count == MAX_EQUAL_SAMPLE_COUNT or other.source_id != history.source_id or not other.list_changed_tasks(row)
            for count, other in enumerate(others)
        )

    def _has_uncorrected_copy(self, history: SampleHistory) -> bool:
        """Return whether a sample has the readings and the labels that `history` arrived with, and has kept them."""
        if not history.source_id or history.sequence > self._manifest.indexed_sequence:  # The index may lack a copy.
            return True
        row = _build_fingerprint(history)
        others = map(
            self._histories.load_history, self._histories.find_equal_samples(row, self._manifest.sensor_sets, None)
        )
        return any(
            not (other.is_deleted or other.corrections or other.list_changed_tasks(row) or self._is_pending(other))
            for other in others
        )

    def _find_sample(
        self, correction: Correction, sequences: Mapping[int, int], incomparable_tasks: Collection[str]
    ) -> SampleHistory | None:
        """Return the history of the record's sample: preferably a stored one, and last an evicted one."""
        histories, id_hashes = [], correction.list_id_hashes()
        for id_hash in [*id_hashes, *filter(None, [correction.history.timestamp_hash])]:
            stored = [self._histories.load_history(sequences[id_hash])] if id_hash in sequences else []
            for history in stored + self._histories.find_by_id_hash(id_hash):
                while history.original_sequence and self._histories.has_history(history.original_sequence):
                    history = self._histories.load_history(history.original_sequence)
                if not history.is_alias and _is_same_sample(history, correction.history, incomparable_tasks):
                    histories.append(history)
        if not histories and correction.has_unique_readings:
            return self._find_by_readings(correction.history, incomparable_tasks)
        return min(histories, key=lambda item: (item.id_hash is not None, bool(item.eviction_index)), default=None)

    def _find_by_readings(self, record: SampleHistory, incomparable_tasks: Collection[str]) -> SampleHistory | None:
        """Return the only sample with the record's readings, if its row had no id and had the record's labels."""
        equal = list(map(self._histories.load_history, self._list_equal_samples(record.inputs)))
        if not equal and record.is_rounded:
            equal = list(map(self._histories.load_history, self._rounded_rows.get(_hash_readings(record.inputs), ())))
        elif not equal and self._manifest.has_rounded_readings:
            rounded = map(self._histories.load_history, self._list_equal_samples(record.rounded_inputs))
            equal = [history for history in rounded if history.is_rounded]
        if len(equal) != 1 or not self._has_derived_key(history := equal[0]):
            return None
        is_same = _is_same_sample(history, record, incomparable_tasks)
        return history if is_same and _has_same_labels(history, record, incomparable_tasks) else None

    @cached_property
    def _rounded_rows(self) -> dict[int, list[int]]:
        """The sequences of the sources' rows, by the hash of their readings in float32, which have no full index."""
        sequences: dict[int, list[int]] = {}
        for history in self._histories.iterate_originals(0, self._manifest.last_sequence):
            if history.rounded_inputs:
                sequences.setdefault(_hash_readings(history.rounded_inputs), []).append(history.sequence)
        return sequences

    def _is_superseded(self, record: SampleHistory, history: SampleHistory) -> bool:
        """Return whether `history` continues the corrections of `record`, if the store's lineages cannot show that."""
        versions = self._manifest.lineage_versions.values()
        may_be_forgotten = len(versions) >= schema.MAX_LINEAGE_COUNT and record.correction_version <= min(versions)
        if not (record.has_assigned_lineage or may_be_forgotten) or history.get_record_id() != record.get_record_id():
            return False
        if not all(_has_corrections(history, record, task) for task in record.corrections):
            return False
        state = history.is_restored, history.is_deleted or self._is_pending(history)
        if record.is_deleted and not any(state):  # Only a restoration can follow a deletion.
            return False
        return history.corrections != record.corrections or state > (record.is_restored, record.is_deleted)

    def _correct_sample(
        self, history: SampleHistory, correction: Correction, codec: LabelCodec, is_later: bool
    ) -> None:
        """The sample keeps a deletion that no restoration has followed, and its own corrections if it `is_later`."""
        record = correction.history
        own_tasks = [task for task in history.corrections if is_later and not _has_corrections(record, history, task)]
        if is_later and history.lineage and not (own_tasks or history.is_restored):  # It has a label of the record's.
            own_tasks = list(history.corrections)
        is_deleted = history.is_deleted or self._is_pending(history)
        history.record_id = record.get_record_id()
        history.add_id_hashes(correction.list_id_hashes())
        if is_deleted and not record.is_deleted and (is_later or not record.is_restored):
            self._histories.save_history(history)
            return
        if history.id_hash is not None or is_deleted:
            history.is_missing = not record.is_deleted
            self._manifest.has_absent_corrections |= history.is_missing
            _merge_labels(history, record, record.corrections)
        elif record.is_deleted:
            self._execute("INSERT INTO pending_deletions (rowid) VALUES (?)", (history.sequence,))
            value = schema.load_sample_row(self._connection, history.sequence)[1]
            self._count_sample(history, len(value), sign=-1)
            self._manifest.count_withdrawals(1, history.sequence)
            self._manifest.attribute_withdrawals(1, decode_sample(value).inputs)
        else:
            history.is_restored |= record.is_restored
            self._remove_readings(history, correction.removed_sensors)
            tasks = [*correction.labels, *filter(record.list_labels, {*history.labels, *history.corrections})]
            tasks = [task for task in tasks if task not in own_tasks]
            self._replace_labels(history, correction, tasks, codec, is_withdrawal=True)
            history = self._histories.load_history(history.sequence)
            for task in set(tasks) - correction.labels.keys() - record.corrections.keys():
                history.corrections.pop(task, None)  # It was restored without that label, which a row may add again.
        if own_tasks and history.id_hash is None and not record.is_deleted:
            history.lineage = 0  # No store has both corrections, so their record gets a new version.
        else:
            history.copy_lineage(record)
        self._histories.save_history(history)

    def _remove_readings(self, history: SampleHistory, sensors: Collection[str]) -> None:
        sample_id, value = schema.load_sample_row(self._connection, history.sequence)
        sample = decode_sample(value)
        if (inputs := {name: item for name, item in sample.inputs.items() if name not in sensors}) != sample.inputs:
            self._replace_row(history.sequence, sample_id, value, sample._replace(inputs=inputs))
            self._manifest.count_withdrawals(1, history.sequence)
            self._manifest.attribute_withdrawals(1, sample.inputs)

    def _replace_labels(
        self,
        history: SampleHistory,
        correction: Correction,
        tasks: Iterable[str],
        codec: LabelCodec,
        is_withdrawal: bool,
    ) -> bool:
        labels = {task: correction.labels.get(task) for task in tasks}
        _merge_labels(history, correction.history, labels.keys() & correction.history.corrections.keys())
        self._histories.save_history(history)
        sample_id = schema.load_sample_row(self._connection, history.sequence)[0]
        return self.relabel_sample(sample_id, labels, codec, is_withdrawal)

    def _import_history(self, correction: Correction) -> None:
        """Remember a sample that the store lacks, with its other keys and the name of its source."""
        manifest, record = self._manifest, correction.history
        history = replace(
            record,
            sequence=manifest.last_sequence + 1,
            id_hash=correction.id_hash,
            paired_source_id=NO_SOURCE,
            record_id=record.get_record_id(),
            is_imported=True,
            is_missing=not record.is_deleted,
        )
        alias = replace(history, is_missing=False)
        self._mark_alias(alias, history.sequence)
        for item in (history, *(replace(alias, id_hash=id_hash) for id_hash in correction.list_id_hashes()[1:])):
            manifest.last_sequence += 1
            self._histories.save_history(replace(item, sequence=manifest.last_sequence))
        manifest.has_absent_corrections = True
        manifest.unhashed_deletion_count += history.is_deleted and not history.inputs
        if correction.name_hash is not None:
            self._histories.save_source(correction.name_hash, history.source_id, 0, manifest.last_sequence)


def _has_corrections(history: SampleHistory, other: SampleHistory, task: str) -> bool:
    """Return whether the relabellings of `task` in `history` begin with those in `other`."""
    return history.corrections.get(task, [])[: len(other.corrections[task])] == other.corrections[task]


def _is_later(history: SampleHistory, record: SampleHistory, file_versions: Mapping[int, int]) -> bool:
    """Return whether the store has corrected the sample after `record`, whose file lacks that correction.

    Release 0.5.0 records no time. It differs from a record of the same stored sample only after a return to it.
    """
    if not history.lineage:
        is_same_sample = history.get_record_id() == record.get_record_id()
        return is_same_sample and not (history.has_unknown_labels or record.is_restored)
    is_unknown = history.correction_version > file_versions.get(history.lineage, 0)
    return is_unknown and history.correction_unix_microseconds > record.correction_unix_microseconds


def _merge_labels(history: SampleHistory, record: SampleHistory, tasks: Iterable[str]) -> None:
    for task in tasks:
        history.corrections[task] = list(record.corrections[task])
        own_hashes = history.labels.setdefault(task, [])
        own_hashes += [item for item in record.labels.get(task, ()) if item not in own_hashes]


def _is_same_sample(history: SampleHistory, record: SampleHistory, incomparable_tasks: Collection[str]) -> bool:
    """A key can name other content after an eviction, a restoration or a wipe. A source's row includes its labels."""
    if history.is_rounded == record.is_rounded and not history.matches_readings(_build_fingerprint(record)):
        return False
    if not any(record.inputs.values()) and any(map(history.inputs.get, record.inputs)):  # No sample loses a hash.
        return False
    return not history.source_id or _has_same_labels(history, record, incomparable_tasks)


def _has_same_labels(history: SampleHistory, record: SampleHistory, incomparable_tasks: Collection[str]) -> bool:
    return all(
        any(record.has_label(task, label) for label in history.list_labels(task))
        for task in history.list_changed_tasks(_build_fingerprint(record))
        if task not in incomparable_tasks
    )


def _build_fingerprint(history: SampleHistory) -> Fingerprint:
    """Return the hashes of the sample's latest row."""
    return Fingerprint(history.inputs, {task: items[-1] for task, items in history.labels.items() if items})


def _hash_readings(inputs: Mapping[str, int]) -> int:
    """Return one hash for the readings that are not missing."""
    return hash_values(sorted(item for item in inputs.items() if item[1]))
