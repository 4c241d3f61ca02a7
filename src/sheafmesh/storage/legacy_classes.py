"""Finds the samples of a batch whose labels format versions 1 to 3 stored for an unknown list of classes.

Those versions kept only the latest list. An inserted or removed class shifts the others, so each row is looked up with
every index that its class can have had. The index that finds most samples is that of the class, and of no other.
A label that was corrected to a neighbouring class looks the same, so in doubt a sample keeps its index as a class too.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import product
from typing import NamedTuple

import msgspec
import numpy as np

from sheafmesh.storage.fingerprints import LabelHash, Layout, hash_label, hash_values
from sheafmesh.storage.legacy_samples import TombstoneConverter
from sheafmesh.storage.sample_encoding import StoredArray, StoredSample, decode_sample
from sheafmesh.storage.sample_history import HistoryTable, SampleHistory
from sheafmesh.storage.schema import Manifest


class _Shift(NamedTuple):
    """The class of `class_index` had `earlier_index` in the labels of `earlier_size` values."""

    task: str
    earlier_size: int
    class_index: int
    earlier_index: int


class _Candidate(NamedTuple):
    """A sample with a row's readings and id. `labels` has the row's label and the sample's, for each task's shift."""

    row_index: int
    sequence: int
    is_stored: bool
    labels: dict[_Shift, tuple[LabelHash, LabelHash]]
    is_repeat: bool  # The sample has been sent with the row's labels before.


class ClassMatcher:
    """Matches the rows of one batch, which has `layout`."""

    def __init__(self, table: HistoryTable, manifest: Manifest, layout: Layout, converter: TombstoneConverter) -> None:
        self._table = table
        self._layout = layout
        self._converter = converter
        self._unknown_sizes: dict[str, set[int]] = {}  # By task.
        for sizes in (manifest.legacy_label_sizes, *manifest.other_legacy_label_sizes):
            for task in sorted(sizes.keys() & layout.label_sizes.keys() & manifest.class_lists.keys()):
                if all(len(item.keys) != sizes[task] for item in manifest.class_lists[task]):
                    self._unknown_sizes.setdefault(task, set()).add(sizes[task])

    def match_rows(self, rows: Iterable[tuple[str, bytes]]) -> dict[int, int]:
        """Return the sequence of each row's sample, and record its classes. `rows` has the ids and the values."""
        if not self._unknown_sizes:
            return {}
        candidates = [item for index, row in enumerate(rows) for item in self._find_candidates(index, *row)]
        candidates = list(self._exclude_known_samples(candidates))
        counts = Counter(shift for item in candidates for shift in item.labels)
        stored_shifts = {shift for item in candidates if item.is_stored for shift in item.labels}
        shifts, sequences = _select_shifts(counts), {}
        class_counts = Counter(shift.task for shift in shifts)
        # Deleted rows of a single class are more likely corrected than shifted.
        shifts = {
            shift
            for shift in shifts
            if shift in stored_shifts or class_counts[shift.task] > 1 or shift.class_index == shift.earlier_index
        }
        # Corrections to one new class explain one shift, but not two.
        shifted_counts = Counter(item.task for item in shifts & stored_shifts if item.class_index != item.earlier_index)
        for item in candidates:
            if shifts.issuperset(item.labels):
                history, sequences[item.row_index] = self._table.load_history(item.sequence), item.sequence
                for shift, labels in item.labels.items():
                    unshifted = shift._replace(class_index=shift.earlier_index)
                    _record_class(history, shift.task, *labels)
                    is_in_doubt = shifted_counts[shift.task] < 2 or unshifted in stored_shifts or not item.is_stored
                    if shift != unshifted and is_in_doubt:
                        history.labels[shift.task].append(labels[1])
                self._table.save_history(history)
        return sequences

    def _exclude_known_samples(self, candidates: list[_Candidate]) -> Iterator[_Candidate]:
        """Omit repeats, and deleted samples whose label has changed while most stored ones repeat that label."""
        counts = Counter(shift for item in candidates if item.is_stored or not item.is_repeat for shift in item.labels)
        shifts = _select_shifts(counts)
        repeated_labels = {
            shift._replace(class_index=shift.earlier_index): labels
            for item in candidates
            for shift, labels in item.labels.items()
            if item.is_repeat and item.is_stored and shift in shifts and shift.class_index != shift.earlier_index
        }
        for item in candidates:
            if item.is_repeat:
                continue
            is_corrected = False
            for shift in () if item.is_stored else item.labels.keys() & repeated_labels.keys():
                history = self._table.load_history(item.sequence)
                if repeated_labels[shift][0] in history.labels[shift.task]:
                    _record_class(history, shift.task, *repeated_labels[shift])
                    self._table.save_history(history)
                    is_corrected = True
            if not is_corrected:
                yield item

    def _find_candidates(self, row_index: int, sample_id: str, value: bytes) -> Iterator[_Candidate]:
        """Yield the samples that the row may be."""
        sample = decode_sample(value)
        tasks = sorted(self._unknown_sizes.keys() & sample.labels.keys())
        choices = [_list_earlier_labels(task, sample.labels[task], self._unknown_sizes[task]) for task in tasks]
        for choice in product(*choices) if tasks else ():
            earlier_sample = sample.merge_arrays(StoredSample({}, {shift.task: label for shift, label in choice}))
            for history in self._converter.find_legacy_samples(sample_id, msgspec.msgpack.encode(earlier_sample)):
                row = self._layout.compute_fingerprint(sample, history.is_rounded)
                labels = {shift: (row.labels[shift.task], hash_label(label, ())) for shift, label in choice}
                is_unknown, is_repeat = (
                    all(predicate(history, shift.task, *labels[shift]) for shift in labels)
                    for predicate in (_is_candidate, _is_repeat)
                )
                if history.matches_readings(row) and (is_unknown or is_repeat):
                    yield _Candidate(row_index, history.sequence, history.id_hash is None, labels, not is_unknown)


def _is_repeat(history: SampleHistory, task: str, label: LabelHash, earlier_label: LabelHash) -> bool:
    """Return whether the sample has arrived with both labels."""
    labels = history.labels.get(task, ())
    return label in labels and any(item[:2] == earlier_label[:2] for item in labels)


def _is_candidate(history: SampleHistory, task: str, label: LabelHash, earlier_label: LabelHash) -> bool:
    """Return whether the sample has `earlier_label`, whose class is unknown, or is in doubt and may be `label`'s."""
    class_hashes = [item.class_hash for item in history.list_labels(task) if item[:2] == earlier_label[:2]]
    sent_label = next((item for item in history.labels.get(task, ()) if item.size == label.size), None)
    return sent_label != label and label.class_hash in class_hashes if sent_label else bool(class_hashes)


def _record_class(history: SampleHistory, task: str, label: LabelHash, earlier_label: LabelHash) -> None:
    """Give `earlier_label` the class of `label`, and take that from others of its size, which only have its index."""
    for labels in (history.labels.get(task, []), history.corrections.get(task, [])):
        for index, item in enumerate(labels):
            if item[:2] == earlier_label[:2]:
                labels[index] = item._replace(class_hash=label.class_hash)
            elif item.size == earlier_label.size and item.class_hash == label.class_hash:
                labels[index] = item._replace(class_hash=hash_values(item.value_hash))


def _list_earlier_labels(task: str, label: StoredArray, sizes: Iterable[int]) -> Iterator[tuple[_Shift, StoredArray]]:
    """Yield `label` in each of `sizes` with its nonzero values shifted together, or with all of its zeros removed."""
    values = label.decode_values()
    indices, index = np.flatnonzero(values), int(values.argmax())
    for size in sorted(sizes) if len(indices) else ():
        offsets = range(min(size - len(values), 0), max(size - len(values), 0) + 1)
        for moved in [np.arange(size)] if len(indices) == size else [indices + offset for offset in offsets]:
            if moved[0] >= 0 and moved[-1] < size:
                earlier_values = np.zeros(size, "<f4")
                earlier_values[moved] = values[indices]
                yield (
                    _Shift(task, size, index, int(earlier_values.argmax())),
                    StoredArray((size,), earlier_values.tobytes()),
                )


def _select_shifts(counts: Counter[_Shift]) -> set[_Shift]:
    """Return the most frequent shifts, and among equals the shortest, that pair classes and indices one to one."""
    shifts, taken_indices, taken_earlier_indices = set(), set(), set()
    for shift in sorted(counts, key=lambda item: (-counts[item], abs(item.class_index - item.earlier_index))):
        index, earlier_index = (shift[:2], shift.class_index), (shift[:2], shift.earlier_index)
        if index not in taken_indices and earlier_index not in taken_earlier_indices:
            shifts.add(shift)
            taken_indices.add(index)
            taken_earlier_indices.add(earlier_index)
    return shifts
