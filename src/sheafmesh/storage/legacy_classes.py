"""Finds the samples of a batch whose labels format versions 1 to 3 stored for an unknown list of classes.

Those versions kept only the latest list. An inserted or removed class shifts the others, so each row is looked up with
every index that its class can have had. The index that finds most samples is that of the class, and of no other.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from sheafmesh.storage.fingerprints import LabelHash, Layout, hash_label, hash_values
from sheafmesh.storage.legacy_samples import TombstoneConverter
from sheafmesh.storage.sample_encoding import StoredArray, StoredSample, decode_sample
from sheafmesh.storage.sample_history import HistoryTable
from sheafmesh.storage.schema import Manifest


class _Shift(NamedTuple):
    """The class of `class_index` had `earlier_index` in the labels of `earlier_size` values."""

    earlier_size: int
    class_index: int
    earlier_index: int


class _Candidate(NamedTuple):
    """A row has `label`, and a sample with its readings and its id has `earlier_label`."""

    row_index: int
    sequence: int
    shift: _Shift
    label: LabelHash
    earlier_label: LabelHash


class ClassMatcher:
    """Matches the rows of one batch, which has `layout`."""

    def __init__(self, table: HistoryTable, manifest: Manifest, layout: Layout, converter: TombstoneConverter) -> None:
        self._table = table
        self._layout = layout
        self._converter = converter
        self.unknown_sizes: dict[str, set[int]] = {}  # By task.
        for sizes in (manifest.legacy_label_sizes, *manifest.other_legacy_label_sizes):
            for task in sorted(sizes.keys() & layout.label_sizes.keys() & manifest.class_lists.keys()):
                if all(len(item.keys) != sizes[task] for item in manifest.class_lists[task]):
                    self.unknown_sizes.setdefault(task, set()).add(sizes[task])

    def match_rows(self, task: str, rows: Iterable[tuple[str, bytes]]) -> dict[int, int]:
        """Return the sequence of each row's sample, and record its class. `rows` has the ids and the values."""
        candidates = [item for index, row in enumerate(rows) for item in self._find_candidates(task, index, *row)]
        shifts, sequences = _select_shifts(Counter(item.shift for item in candidates)), {}
        for item in (item for item in candidates if item.shift in shifts):
            history = self._table.load_history(item.sequence)
            for labels in (history.labels.get(task, []), history.corrections.get(task, [])):
                for index, label in enumerate(labels):
                    if label[:2] == item.earlier_label[:2]:
                        labels[index] = label._replace(class_hash=item.label.class_hash)
                        sequences[item.row_index] = item.sequence
                    elif label.class_hash == item.label.class_hash:  # Only its index is that of the row's class.
                        labels[index] = label._replace(class_hash=hash_values(label.value_hash))
            self._table.save_history(history)
        return sequences

    def _find_candidates(self, task: str, row_index: int, sample_id: str, value: bytes) -> Iterator[_Candidate]:
        """Yield the samples that the row may be, unless they have already been sent with today's classes."""
        sample = decode_sample(value)
        if not (label := sample.labels.get(task)):
            return
        for shift, earlier_label in _list_earlier_labels(label, self.unknown_sizes[task]):
            earlier_value = msgspec.msgpack.encode(sample.merge_arrays(StoredSample({}, {task: earlier_label})))
            earlier_hash = hash_label(earlier_label, ())
            for history in self._converter.find_legacy_samples(sample_id, earlier_value):
                row, labels = self._layout.compute_fingerprint(sample, history.is_rounded), history.list_labels(task)
                is_unmatched = all(item.size != label.shape[0] for item in labels)
                if is_unmatched and history.matches_readings(row) and earlier_hash[:2] in (item[:2] for item in labels):
                    yield _Candidate(row_index, history.sequence, shift, row.labels[task], earlier_hash)


def _list_earlier_labels(label: StoredArray, sizes: Iterable[int]) -> Iterator[tuple[_Shift, StoredArray]]:
    """Yield `label` in each of `sizes` with its nonzero values shifted together, or with all of its zeros removed."""
    values = label.decode_values()
    indices, index = np.flatnonzero(values), int(values.argmax())
    for size in sorted(sizes) if len(indices) else ():
        offsets = range(min(size - len(values), 0), max(size - len(values), 0) + 1)
        for moved in [np.arange(size)] if len(indices) == size else [indices + offset for offset in offsets]:
            if moved[0] >= 0 and moved[-1] < size:
                earlier_values = np.zeros(size, "<f4")
                earlier_values[moved] = values[indices]
                yield _Shift(size, index, int(earlier_values.argmax())), StoredArray((size,), earlier_values.tobytes())


def _select_shifts(counts: Counter[_Shift]) -> set[_Shift]:
    """Return the most frequent shifts, and among equals the shortest, that pair classes and indices one to one."""
    shifts, taken_indices, taken_earlier_indices = set(), set(), set()
    for shift in sorted(counts, key=lambda item: (-counts[item], abs(item.class_index - item.earlier_index))):
        index, earlier_index = (shift.earlier_size, shift.class_index), (shift.earlier_size, shift.earlier_index)
        if index not in taken_indices and earlier_index not in taken_earlier_indices:
            shifts.add(shift)
            taken_indices.add(index)
            taken_earlier_indices.add(earlier_index)
    return shifts
