"""Finds the sample of a row with a derived id, if it arrived with other sensors, tasks or label sizes.

This decides row by row, where `file_matching.py` cannot: for a part of an unknown file, such as an export, for samples
that arrived meanwhile, and for those that earlier releases removed.

A row matches the samples that equal it in every array that both batches had. Its id says that it is the n-th of the
equal rows in its file, so it is the n-th of those samples. A matched sample gains the row's other arrays, and then
no longer matches rows that differ in them. That pairs rows and samples one to one, however a file is split.

If each of the two batches has an array that the other lacks, they may be different recordings with a constant reading.
The row then matches only through a reading that no other sample has.
"""

from bisect import bisect_left, insort
from functools import cache
from itertools import islice
from typing import NamedTuple

from sheafmesh.storage.fingerprints import Fingerprint, Layout
from sheafmesh.storage.history_lookups import plan_lookups
from sheafmesh.storage.sample_history import HistoryQuery, HistoryTable, SampleHistory


class Comparison(NamedTuple):
    """How a group of samples is compared with the rows of a batch."""

    sensors: tuple[str, ...]
    tasks: tuple[str, ...]
    resized_tasks: tuple[str, ...]
    is_rounded: bool
    has_reading: bool
    is_nested: bool

    @property
    def array_count(self) -> int:
        """The number of compared arrays."""
        return len(self.sensors + self.tasks + self.resized_tasks)

    def can_match(self, row: Fingerprint) -> bool:
        """Return whether `row` has a compared reading, or it or the samples have no reading at all."""
        return any(map(row.inputs.get, self.sensors)) or not (self.has_reading and any(row.inputs.values()))

    def build_key(self, row: Fingerprint) -> tuple[int, ...]:
        """Return the compared hashes of `row`."""
        return (
            *(row.inputs[name] for name in self.sensors),
            *(row.labels[name].value_hash for name in self.tasks),
            *(row.labels[name].class_hash for name in self.resized_tasks),
        )


def compare_history(history: SampleHistory, layout: Layout) -> tuple[Comparison, Fingerprint]:
    """Return how a sample is compared with rows of `layout`, and the hashes with which it arrived."""
    sizes = layout.label_sizes
    labels = {
        task: next((label for label in history.labels[task] if label.size in (0, size)), history.labels[task][0])
        for task, size in sizes.items()
        if task in history.labels
    }
    resized_tasks = tuple(task for task, label in labels.items() if label.size not in (0, sizes[task]))
    comparison = Comparison(
        tuple(name for name in layout.sensors if name in history.inputs),
        tuple(task for task in labels if task not in resized_tasks),
        resized_tasks,
        history.is_rounded,
        any(history.inputs.values()),
        history.is_nested(layout),
    )
    return comparison, Fingerprint(history.inputs, labels)


class ContentMatcher:
    """Matches the rows of one batch of `recording`. It loads each sample that may equal one of them once."""

    def __init__(self, table: HistoryTable, layout: Layout, recording: int | None) -> None:
        self._recording = recording
        self._table = table
        self._layout = layout
        self._count_samples = cache(table.count_samples)
        self._finished_lookups: set[tuple[int, tuple[str, ...]]] = set()
        self._groups: dict[Comparison, dict[tuple[int, ...], list[int]]] = {}
        self._group_by_sequence: dict[int, list[int]] = {}
        # By digest: the last occurrence that was looked up, and the number of unknown ids up to it.
        self._unknown_counts: dict[str, tuple[int, int]] = {}

    def find_history(self, sample_id: str, rows: dict[bool, Fingerprint]) -> SampleHistory | None:
        """Return the sample of a row whose derived id is unknown. `rows` has its fingerprints by `is_rounded`."""
        for row in rows.values():
            self._load_candidates(row)
        groups = []
        for comparison in sorted(self._groups, key=lambda item: (-len(item.sensors + item.tasks), item)):
            row = rows[comparison.is_rounded]
            if not comparison.is_nested and not any(self._is_unique(row.inputs[name]) for name in comparison.sensors):
                continue
            if comparison.can_match(row):
                groups.append(self._groups[comparison].get(comparison.build_key(row), []))
        if not any(groups):
            return None
        index = self._count_unknown_predecessors(sample_id, sum(map(len, groups)))
        for sequences in groups:
            if index < len(sequences):
                return self._table.load_history(sequences[index])
            index -= len(sequences)
        return None

    def update_history(self, history: SampleHistory) -> None:
        """Match later rows against the current state of `history`."""
        if history.layout_hash in (None, self._layout.hash):
            return
        self._exclude_sample(history.sequence)
        comparison, fingerprint = compare_history(history, self._layout)
        if history.origin and history.origin.recording == self._recording:
            comparison = comparison._replace(is_nested=True)
        key = comparison.build_key(fingerprint)
        group = self._group_by_sequence[history.sequence] = self._groups.setdefault(comparison, {}).setdefault(key, [])
        insort(group, history.sequence)

    def _is_unique(self, index_key: int) -> bool:
        """Return whether exactly one sample of another layout has `index_key`."""
        return len(list(islice(self._table.find_sequences(HistoryQuery([index_key], self._layout.hash)), 2))) == 1

    def _load_candidates(self, row: Fingerprint) -> None:
        for sensors, keys in plan_lookups([row], lambda keys: list(map(self._count_samples, keys))).items():
            for key in keys:
                if self._count_samples(key) and (key, sensors) not in self._finished_lookups:
                    self._finished_lookups.add((key, sensors))
                    for sequence in self._table.find_sequences(HistoryQuery([key], self._layout.hash, sensors)):
                        if sequence not in self._group_by_sequence:
                            self.update_history(self._table.load_history(sequence))

    def _count_unknown_predecessors(self, sample_id: str, max_count: int) -> int:
        """Count the equal rows before `sample_id` whose ids are unknown. The others' samples are taken."""
        digest, _, number = sample_id.partition("-")
        occurrence, count = self._unknown_counts.get(digest, (0, 0))
        if occurrence >= int(number):
            occurrence = count = 0
        while occurrence + 1 < int(number) and count < max_count:
            occurrence += 1
            histories = self._table.find_all(f"{digest}-{occurrence}")
            count += not histories
            for history in histories:
                self._exclude_sample(history.sequence)
        self._unknown_counts[digest] = occurrence, count
        return count

    def _exclude_sample(self, sequence: int) -> None:
        if group := self._group_by_sequence.get(sequence):
            del group[bisect_left(group, sequence)]
        self._group_by_sequence[sequence] = []
