"""Converts between the store's samples and the records of `correction_file.py`, inside one transaction."""

from collections.abc import Iterable, Iterator, Mapping

import numpy as np
from msgspec.structs import replace

from sheafmesh.storage import schema
from sheafmesh.storage.correction_file import Correction
from sheafmesh.storage.fingerprints import ClassNames, Fingerprint, hash_bytes
from sheafmesh.storage.sample_encoding import StoredArray, decode_sample
from sheafmesh.storage.sample_history import SampleHistory
from sheafmesh.storage.sample_writer import SampleWriter


class CorrectionWriter(SampleWriter):
    """Applying a record twice has the effect of applying it once."""

    def iterate_corrections(self, first_sequence: int, last_sequence: int) -> Iterator[Correction]:
        """Yield a record for each sample in the range that is deleted, or is stored and has been corrected."""
        for history in self._histories.iterate_originals(first_sequence - 1, last_sequence):
            if history.id_hash is not None and history.is_deleted:
                yield Correction(history.id_hash, history)
            elif history.id_hash is None and (history.corrections or history.is_restored):
                sample_id, value = schema.load_sample_row(self._connection, history.sequence)
                labels = decode_sample(value).labels
                class_names = {
                    task: item.names
                    for task, label in labels.items()
                    for item in self._manifest.class_lists.get(task, ())
                    if label.shape == (len(item.names),)
                }
                yield Correction(hash_bytes(sample_id.encode()), history, labels, class_names)

    def map_id_hashes(self, after_sequence: int = 0) -> dict[int, int]:
        """Return the sequences of the rows of `samples` after `after_sequence`, by the hashes of their ids."""
        rows = self._execute("SELECT rowid, id FROM samples WHERE rowid > ?", (after_sequence,))
        return {hash_bytes(sample_id.encode()): sequence for sequence, sample_id in rows}

    def apply_corrections(
        self, corrections: Iterable[Correction], sequences: Mapping[int, int], class_names: ClassNames
    ) -> None:
        """Repeat in an old copy of the store what it lacks. `sequences` is the result of `map_id_hashes`."""
        manifest = self._manifest
        unsaved = manifest.correction_version, list(manifest.unsaved_corrections)
        for item in corrections:
            manifest.has_rounded_readings |= item.history.is_rounded
            if (sequence := sequences.get(item.id_hash)) is None:
                self._remember_absent_key(item)
            elif not self._execute("SELECT 1 FROM pending_deletions WHERE rowid = ?", (sequence,)).fetchone():
                self._correct_sample(self._histories.load_history(sequence), item, class_names)
        manifest.correction_version, manifest.unsaved_corrections = unsaved

    def correct_added_sample(self, sequence: int, correction: Correction, class_names: ClassNames) -> bool:
        """Give a sample that has just arrived the labels that replaced its own before a restore. Return if any did."""
        history = self._histories.load_history(sequence)
        if correction.history.is_deleted or not _has_same_readings(history, correction.history):
            return False
        tasks = [
            task
            for task in correction.history.corrections
            if not history.list_labels(task) or correction.history.has_label(task, history.list_labels(task)[-1])
        ]
        return self._replace_labels(history, correction, tasks, class_names, is_withdrawal=False)

    def _correct_sample(self, history: SampleHistory, correction: Correction, class_names: ClassNames) -> None:
        if not correction.history.is_deleted and _has_same_readings(history, correction.history):
            tasks = {*history.labels, *history.corrections, *correction.labels}
            self._replace_labels(history, correction, tasks, class_names, is_withdrawal=True)
            return
        self._execute("INSERT INTO pending_deletions (rowid) VALUES (?)", (history.sequence,))
        value = schema.load_sample_row(self._connection, history.sequence)[1]
        self._count_sample(history, len(value), sign=-1)
        self._manifest.count_withdrawals(1, history.sequence)
        self._manifest.attribute_withdrawals(1, decode_sample(value).inputs)

    def _replace_labels(
        self,
        history: SampleHistory,
        correction: Correction,
        tasks: Iterable[str],
        class_names: ClassNames,
        is_withdrawal: bool,
    ) -> bool:
        labels = {task: self._convert_label(correction, task) for task in tasks}
        for task in labels.keys() & correction.history.corrections.keys():
            history.corrections[task] = list(correction.history.corrections[task])
            own_hashes = history.labels.setdefault(task, [])
            own_hashes += [item for item in correction.history.labels.get(task, ()) if item not in own_hashes]
        self._histories.save_history(history)
        sample_id = schema.load_sample_row(self._connection, history.sequence)[0]
        return self.relabel_sample(sample_id, labels, class_names, is_withdrawal)

    def _convert_label(self, correction: Correction, task: str) -> StoredArray | None:
        """Return the record's label in the present order of the classes, or None if its meaning is unknown."""
        label, old_names = correction.labels.get(task), correction.class_names.get(task)
        if label is None or not old_names or not self._manifest.class_lists.get(task):
            return label
        names = self._manifest.class_lists[task][-1].names
        values = {name: value for name, value in zip(old_names, label.decode_values(), strict=True) if value}
        if values.keys() <= set(names):
            return StoredArray((len(names),), np.array([values.get(name, 0) for name in names], "<f4").tobytes())
        is_renaming = len(names) == len(old_names) and all(
            old == new or (old not in names and new not in old_names) for old, new in zip(old_names, names, strict=True)
        )
        return label if is_renaming else None

    def _remember_absent_key(self, correction: Correction) -> None:
        if not correction.history.is_deleted:
            self._manifest.has_absent_corrections = True
            return
        query = "SELECT eviction_index FROM histories WHERE id_hash = ? ORDER BY rowid DESC LIMIT 1"
        if self._execute(query, (correction.id_hash,)).fetchone() != (None,):
            self._manifest.last_sequence += 1
            self._manifest.unhashed_deletion_count += not correction.history.inputs
            self._histories.save_history(replace(correction.history, sequence=self._manifest.last_sequence))


def _has_same_readings(history: SampleHistory, other: SampleHistory) -> bool:
    """An id can name other content after an eviction or a restoration."""
    return history.matches_readings(
        Fingerprint(other.inputs, {task: items[-1] for task, items in other.labels.items() if items})
    )
