"""A node's training samples in memory."""

import hashlib
import math
from bisect import bisect_right
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import VARIABLE_LENGTH, NodeConfig
from sheafmesh.data import retention
from sheafmesh.data.clusters import SceneClusters, estimate_scene_count, find_scene_clusters
from sheafmesh.data.column import Column
from sheafmesh.data.declared_changes import LocatedChange, select_changes
from sheafmesh.data.duplicates import Digests, find_copied_rows, rank_rows
from sheafmesh.data.held_out import HeldOutState, Sequences
from sheafmesh.data.identity_cache import IdentityCache
from sheafmesh.data.imputation import Imputation, ImputationTracker, select_comparable_rows
from sheafmesh.data.reading_sets import ReadingSet
from sheafmesh.data.scenes import Indices, find_first_rows, find_scenes
from sheafmesh.data.sketches import compute_label_sketches, compute_row_digests
from sheafmesh.data.unit_conversion import UnitConversion, convert_readings, plan_conversion
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import find_labelled_rows, get_tasks

MAX_BUFFERED_ROWS = 8_192
MAX_SCENE_ROWS = 256
FINGERPRINT_DIGEST_COUNT = 4
# The distinct readings are counted again once this fraction of the rows is new, or has been removed.
RECOUNT_FRACTION = 1 / 16


class BufferedRows(NamedTuple):
    """All rows of the buffer, oldest first, with those that do not train. `keys` are as in `TrainingRows`."""

    samples: SampleBatch
    keys: Digests
    is_copy: NDArray[np.bool_]


class TrainingRows(NamedTuple):
    """The rows that train, oldest first. No array is ever written to.

    `samples` has an array for each sensor and task, and ragged readings of variable length.
    `keys` identify the rows. They are pseudo-random and follow from the readings, so a restart or an edit keeps them.
    `scenes` is the index of the first row of each row's scene, and `repeat_ranks` are for `retention.select_rows`.
    `added_row_count` rows have been added so far, `replaced_row_count` of them before the latest replacement.
    `evicted_row_count` have been evicted since. `copy_counts` has the number of each row's copies that do not train.
    `sequences` are those of the store. No encoder may train on a row that `is_held_out`.
    The readings of `samples` are after the `unit_conversions` of their sensors, and all else is as stored.
    """

    samples: SampleBatch
    keys: Digests
    scenes: Indices
    repeat_ranks: Indices
    sketches: list[NDArray[np.float64]]  # Each sensor's similarity sketches, which are NaN for a missing reading.
    added_row_count: int
    replaced_row_count: int
    evicted_row_count: int
    copy_counts: Indices
    withdrawn_row_count: int
    sequences: Sequences
    is_held_out: NDArray[np.bool_]
    buffered: BufferedRows
    imputations: Mapping[str, Imputation] = {}  # Those that have filled the gaps in `samples`.
    imputation_tags: Mapping[str, Digests] = {}  # From `Imputation.fill_readings`.
    site_changes: Sequence[LocatedChange] = ()
    unit_conversions: Mapping[str, UnitConversion] = {}

    def remove_readings(self) -> "TrainingRows":
        """Return the rows for a holder that outlives them, and would keep an earlier copy of the buffer in memory."""
        buffered = self.buffered._replace(samples=SampleBatch({}, self.buffered.samples.labels))
        return self._replace(samples=SampleBatch({}, self.samples.labels), sketches=[], buffered=buffered)

    def get_unit_factors(self) -> dict[LocatedChange, float]:
        """Return the factor of each declared change of unit. While they are equal, so is a row's converted reading."""
        return {change: factor for item in self.unit_conversions.values() for change, factor in item.factors.items()}


class _SensorIndex:
    """A sensor's similarity sketches, which are NaN for a missing reading, and the digests of its readings."""

    def __init__(self) -> None:
        self.sketches, self.digests = Column((0,), np.float64), Column((), np.uint64)
        self.distinct_count = self.uncounted_row_count = self.removed_row_count = 0
        self.clusters, self.clustered_keys = SceneClusters(), np.zeros(0, np.uint64)
        self.reading_set: ReadingSet | None = None

    def find_present_rows(self) -> NDArray[np.bool_]:
        return np.asarray(~np.isnan(self.sketches.values[:, :1]).all(axis=1))

    def compute_fingerprint(self) -> int:
        digests = np.unique(self.digests.values[self.find_present_rows()])[:FINGERPRINT_DIGEST_COUNT]
        return max(int.from_bytes(hashlib.blake2b(digests.tobytes(), digest_size=2).digest()), 1) if len(digests) else 0


class SampleBuffer:
    """Holds the trainable samples that `retention.py` selects for `MAX_BUFFERED_ROWS` and `storage.buffer_limit_bytes`.

    Of each scene, `MAX_SCENE_ROWS` with its label frequencies train. `withdrawn_row_count` is the latest replacement's
    `withdrawn_count`. `held_out` follows `get_rows`, and must be as durable as the encoders that train on those.
    `max_row_count` lowers `MAX_BUFFERED_ROWS`.
    """

    def __init__(
        self, config: NodeConfig, held_out: HeldOutState | None = None, max_row_count: float = math.inf
    ) -> None:
        self._config, self.held_out, self._max_row_count = config, held_out or HeldOutState(), max_row_count
        self._sequences, self._next_sequence, self._first_stored_sequence = Column((), np.int64), 0, 0
        self.added_row_count = self.withdrawn_row_count = self._replaced_row_count = 0
        self._unrelated_withdrawal_counts: Mapping[str, int] = {}
        self._columns = {name: Column((task.label_size,)) for name, task in get_tasks(config).items()}
        for sensor, shape in zip(config.sensors, map(config.get_input_shape, config.sensors), strict=True):
            is_variable = shape[0] == VARIABLE_LENGTH
            self._columns[sensor] = Column((), np.object_) if is_variable else Column(shape)
        self._indexes = {sensor: _SensorIndex() for sensor in config.sensors}
        self._reading_digests, self._label_digests = Column((), np.uint64), Column((), np.uint64)
        self._occurrences = Column((), np.uint64)  # Numbers the rows that have equal readings.
        self._rows: TrainingRows | None = None
        self._first_pending_sequence = 0  # No result of `get_rows` has had a later row.
        self._fingerprints, self._imputations = IdentityCache(), ImputationTracker()
        self._site_changes: Sequence[LocatedChange] = ()
        self._conversion_factors: list[object] = []  # Those under which `_imputations` were fitted.
        self._scenes = np.zeros(0, np.intp)  # Of all buffered rows, while `_rows` is set.

    @property
    def samples(self) -> SampleBatch:
        """The samples of `get_rows`."""
        return self.get_rows().samples

    def get_rows(self) -> TrainingRows:
        """Return the rows that train. It is the same object until samples are added."""
        if self._rows is None:
            self._evict_rows()
            self._rows, self._first_pending_sequence = self._select_training_rows(), self._next_sequence
        return self._rows

    def add_samples(self, batch: SampleBatch) -> None:
        """Append the trainable rows of `batch`. Raise `ValueError` for a wrong shape.

        A batch without `sequences` continues the numbering, which a replacement starts at 0. A row with an earlier
        sequence is a sample that has gained arrays, and replaces its previous row.
        """
        rows, samples = retention.select_trainable_samples(self._config, batch)
        first_sequence = 0 if batch.is_replacement else self._next_sequence
        sequences = first_sequence + np.arange(len(batch)) if batch.sequences is None else batch.sequences
        self._next_sequence = int(sequences.max(initial=first_sequence - 1)) + 1
        if batch.first_stored_sequence > self._first_stored_sequence:
            self._first_stored_sequence, self._rows = batch.first_stored_sequence, None
        if batch.is_replacement:
            self._first_stored_sequence = 0
            self.withdrawn_row_count, self._rows = batch.withdrawn_count, None
            self._unrelated_withdrawal_counts = batch.unrelated_withdrawal_counts
            self._replaced_row_count = self.added_row_count
            self._imputations.clear_fits()
            self._keep_rows(np.zeros(0, np.intp))
        for start in range(0, len(samples), 2 * MAX_BUFFERED_ROWS):
            if len(self._sequences.values) >= 2 * MAX_BUFFERED_ROWS:
                self._evict_rows()
            chunk = slice(start, start + 2 * MAX_BUFFERED_ROWS)
            self._append_rows(samples.select_rows(chunk))
            self._sequences.append_rows(sequences[rows[chunk]])

    def set_site_changes(self, changes: Sequence[LocatedChange]) -> None:
        """Replace the declared changes."""
        if changes != self._site_changes:
            self._site_changes, self._rows = changes, None

    def count_withdrawn_samples(self, sensor: str) -> int:
        """Return the withdrawn samples that may have had a reading of `sensor`, with those from before a wipe."""
        return self.withdrawn_row_count - self._unrelated_withdrawal_counts.get(sensor, 0)

    def count_distinct_samples(self, sensor: str) -> int:
        """Return the number of labelled readings of `sensor`, in which all repeats of a scene count once."""
        self.get_rows()
        index = self._indexes[sensor]
        rows = np.flatnonzero(index.find_present_rows())
        if max(index.uncounted_row_count, index.removed_row_count) > RECOUNT_FRACTION * len(rows):
            sketches, source = index.sketches.values[rows], (self._columns[sensor].values, rows)
            keys = (self._compute_keys() ^ self._label_digests.values)[rows]
            common_count = len(np.intersect1d(keys, index.clustered_keys))
            changed_counts = len(keys) - common_count, len(index.clustered_keys) - common_count
            # A replacement may have changed few rows. Found scenes never outlast it, since they may rest on those.
            has_scenes = len(index.clusters.means) or index.clusters.max_count < np.inf
            if has_scenes or max(changed_counts) > RECOUNT_FRACTION * len(rows):
                index.clusters = find_scene_clusters(sketches, self._compute_label_sketches()[rows], source)
                index.clustered_keys, changed_counts = keys, (0, 0)
            count = estimate_scene_count(sketches, index.clusters)
            if len(comparable := select_comparable_rows(*source)) < len(rows):
                sketches, labels = index.sketches.values[comparable], self._compute_label_sketches()[comparable]
                clusters = find_scene_clusters(sketches, labels, (source[0], comparable))
                count = min(count, estimate_scene_count(sketches, clusters))
            index.distinct_count = min(count, len(np.unique(self._scenes[comparable])))
            index.uncounted_row_count, index.removed_row_count = changed_counts
        return index.distinct_count

    def get_reading_digests(self, sensor: str) -> tuple[Digests, NDArray[np.bool_]]:
        """Return the digest of each buffered row's reading of `sensor`, and whether the row has one."""
        self.get_rows()
        return self._indexes[sensor].digests.values, self._indexes[sensor].find_present_rows()

    def get_scene_clusters(self, sensor: str) -> SceneClusters:
        """Return the scenes behind `count_distinct_samples`."""
        self.count_distinct_samples(sensor)
        return self._indexes[sensor].clusters

    def get_reading_set(self, sensor: str) -> ReadingSet:
        """Return the readings of `sensor` in `get_rows`. It is the same object until samples are added."""
        rows, index = self.get_rows(), self._indexes[sensor]
        sketches = rows.sketches[list(self._indexes).index(sensor)]
        if index.reading_set is None or index.reading_set.sketches is not sketches:
            distinct_count = self.count_distinct_samples(sensor)
            index.reading_set = ReadingSet(sketches, distinct_count, rows.repeat_ranks, *self._list_label_keys(index))
        return index.reading_set

    def compute_fingerprint(self, sensor: str) -> int:
        """Return a 16-bit value that is equal on nodes with the same readings of `sensor`, or 0 without readings."""
        return self._fingerprints.get_result(sensor, [self.get_rows().keys], self._indexes[sensor].compute_fingerprint)

    def _append_rows(self, batch: SampleBatch) -> None:
        summary, buffered_count = retention.summarize_readings(batch.inputs), len(self._reading_digests.values)
        self._reading_digests.append_rows(summary.row_digests)
        self._number_occurrences()
        self._label_digests.append_rows(compute_row_digests(batch.labels.values()))
        for name, values in {**batch.inputs, **batch.labels}.items():
            self._columns[name].append_rows(values)
        for sensor, index in self._indexes.items():
            index.sketches.append_rows(summary.sketches[sensor])
            index.digests.append_rows(summary.digests[sensor])
            index.uncounted_row_count += int(index.find_present_rows()[buffered_count:].sum())
        self.added_row_count, self._rows = self.added_row_count + len(batch), None

    def _number_occurrences(self) -> None:
        """Extend `_occurrences` to all rows of `_reading_digests`."""
        digests, numbered_count = self._reading_digests.values, len(self._occurrences.values)
        first_rows, counts = find_first_rows(digests), np.zeros(len(digests), np.uint64)
        np.maximum.at(counts, first_rows[:numbered_count], self._occurrences.values + 1)
        ranks = rank_rows(digests[numbered_count:], np.arange(len(digests) - numbered_count)).astype(np.uint64)
        self._occurrences.append_rows(counts[first_rows[numbered_count:]] + ranks)

    def _list_columns(self) -> list[Column]:
        columns = [self._reading_digests, self._label_digests, self._occurrences, self._sequences]
        columns += [column for index in self._indexes.values() for column in (index.sketches, index.digests)]
        return [*columns, *self._columns.values()]

    def _keep_rows(self, rows: Indices) -> None:
        for index in self._indexes.values():
            index.removed_row_count += int(np.delete(index.find_present_rows(), rows).sum())
        for column in self._list_columns():
            column.keep_rows(rows)

    def _merge_extended_rows(self) -> None:
        """Keep the latest row of each sequence, in their order. If one has trained, that counts as a replacement."""
        sequences = self._sequences.values
        if (is_ordered := sequences[1:] > np.maximum.accumulate(sequences)[:-1]).all():
            return
        first_sequence = sequences[1:][~is_ordered].min()
        rows = len(sequences) - 1 - np.unique(sequences[::-1], return_index=True)[1]
        for column in self._list_columns():
            column.reorder_rows(rows)
        self._occurrences.keep_rows(np.flatnonzero(sequences[rows] < first_sequence))
        self._number_occurrences()
        self.added_row_count -= len(sequences) - len(rows)
        if first_sequence < self._first_pending_sequence:
            self._replaced_row_count = self.added_row_count
            self.added_row_count += len(rows)

    def _list_labels(self) -> list[FloatArray]:
        return [self._columns[task].values for task in self._config.tasks]

    def _compute_label_sketches(self) -> NDArray[np.float64]:
        return compute_label_sketches(self._list_labels())

    def _list_task_rows(self) -> list[Indices]:
        return [np.flatnonzero(find_labelled_rows(labels)) for labels in self._list_labels()]

    def _evict_rows(self) -> None:
        """Keep the rows of the largest limit for each task under which all fit, and at least one row for each."""
        self._merge_extended_rows()
        # Neither a restart nor a deletion would find a row that the store has evicted.
        if not (is_stored := self._sequences.values >= self._first_stored_sequence).all():
            self._keep_rows(np.flatnonzero(is_stored))
        sketches = [index.sketches.values for index in self._indexes.values()]
        scenes = find_scenes(self._reading_digests.values, sketches, self._compute_label_sketches())
        masks, sequences = [index.find_present_rows() for index in self._indexes.values()], self._sequences.values
        groups = []  # Each has rows, their ranks, their label runs, its fraction of the limit and its recent fraction.
        for name, task in get_tasks(self._config).items():
            values = self._columns[name].values
            recent_fraction, is_labelled = retention.compute_recent_fraction(values), task.find_labelled_outputs(values)
            for rows in retention.list_output_rows(is_labelled):
                groups.append(
                    (rows, rank_rows(scenes[rows]), retention.number_label_runs(values[rows]), 1.0, recent_fraction)
                )
            for rows in retention.list_sensor_rows(is_labelled, masks):
                runs = retention.number_label_runs(values[rows])
                groups.append((rows, rank_rows(scenes[rows]), runs, retention.MIN_SENSOR_FRACTION, 1.0))
        row_bytes = np.sum([column.compute_row_bytes() for column in self._columns.values()], axis=0)

        def select_rows(limit: int) -> Indices:
            is_kept = np.zeros(len(scenes), np.bool_)
            for rows, ranks, runs, fraction, recent in groups:
                kept_rows = retention.select_rows(ranks, runs, sequences[rows], int(fraction * limit), recent)
                is_kept[rows[kept_rows]] = True
            return np.flatnonzero(is_kept)

        def exceeds_capacity(rows: Indices) -> bool:
            limit_bytes = self._config.settings.storage.buffer_limit_bytes
            return len(rows) > min(MAX_BUFFERED_ROWS, self._max_row_count) or int(row_bytes[rows].sum()) > limit_bytes

        if exceeds_capacity(kept := np.arange(len(scenes))):
            limits = range(2, MAX_BUFFERED_ROWS + 1)
            kept = select_rows(1 + bisect_right(limits, False, key=lambda limit: exceeds_capacity(select_rows(limit))))
            self._keep_rows(kept)
        self._scenes = scenes[kept]

    def _plan_unit_conversions(self, rows: Indices) -> dict[str, UnitConversion]:
        conversions = {}
        for sensor, index in self._indexes.items():
            if changes := select_changes(self._site_changes, "unit", sensor):
                sequences, labels = self._sequences.values[rows], [values[rows] for values in self._list_labels()]
                conversions[sensor] = plan_conversion(changes, sequences, index.sketches.values[rows], labels)
        return conversions

    def _compute_keys(self) -> Digests:
        return self._reading_digests.values + self._occurrences.values * retention.GOLDEN_INCREMENT

    def _list_label_keys(self, index: "_SensorIndex") -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
        """Return `label_keys` and `scene_keys` of a `ReadingSet`."""
        rows = np.flatnonzero(index.find_present_rows())
        digests = (self._reading_digests.values ^ self._label_digests.values)[rows] * retention.GOLDEN_INCREMENT
        keys, scenes = (digests >> np.uint64(32)).astype(np.uint32), self._scenes[rows]
        if len(rows) and len(index.clusters.means):
            clusters = index.clusters.assign_rows(index.sketches.values[rows])
            scenes = np.where(clusters < 0, scenes, -1 - clusters)
        return keys, np.sort(keys[np.unique(scenes, return_index=True)[1]])

    def _select_training_rows(self) -> TrainingRows:
        keys = self._compute_keys()
        groups = self._scenes
        for rows in self._list_task_rows():  # A scene's rows of one task must not displace those of another.
            groups = 2 * find_first_rows(groups)
            groups[rows] += 1
        samples = SampleBatch(
            {sensor: self._columns[sensor].values for sensor in self._config.sensors},
            {task: self._columns[task].values for task in self._config.tasks},
        )
        sketches = [index.sketches.values for index in self._indexes.values()]
        is_copy = find_copied_rows(self._reading_digests.values, self._label_digests.values, samples, sketches)
        ranks = retention.rank_proportionally(2 * groups + is_copy, self._label_digests.values, keys)
        kept = np.flatnonzero((ranks < MAX_SCENE_ROWS) & ~is_copy)
        buffered = BufferedRows(samples, keys, is_copy)
        if len(kept) < len(ranks):
            inputs = {sensor: self._columns[sensor].select_rows(kept) for sensor in samples.inputs}
            samples = SampleBatch(inputs, {task: labels[kept] for task, labels in samples.labels.items()})
        scenes = find_first_rows(self._scenes[kept])
        counts = self.added_row_count, self._replaced_row_count
        sketches = sketches if len(kept) == len(ranks) else [values[kept] for values in sketches]
        conversions = self._plan_unit_conversions(kept)
        for sensor, conversion in conversions.items():
            readings = convert_readings(samples.inputs[sensor], conversion.row_factors)
            samples = SampleBatch({**samples.inputs, sensor: readings}, samples.labels)
        if (factors := [item.factors for item in conversions.values()]) != self._conversion_factors:
            self._conversion_factors = list(factors)
            self._imputations.clear_fits()
        samples, imputations, tags = self._fill_gaps(samples, sketches)
        copy_counts = np.bincount(find_first_rows(self._reading_digests.values)[is_copy], minlength=len(keys))[kept]
        sequences, evicted_row_count = self._sequences.values[kept], counts[0] - counts[1] - len(keys)
        self.held_out = self.held_out.update_rows(sequences, keys[kept], evicted_row_count)
        return TrainingRows(
            samples,
            keys[kept],
            scenes,
            ranks[kept],
            sketches,
            *counts,
            evicted_row_count,
            copy_counts,
            self.withdrawn_row_count,
            sequences,
            self.held_out.find_rows(sequences),
            buffered,
            imputations=imputations,
            imputation_tags=tags,
            site_changes=self._site_changes,
            unit_conversions=conversions,
        )

    def _fill_gaps(
        self, samples: SampleBatch, sketches: list[NDArray[np.float64]]
    ) -> tuple[SampleBatch, dict[str, Imputation], dict[str, Digests]]:
        inputs, imputations, tags = dict(samples.inputs), {}, {}
        for (sensor, readings), sensor_sketches in zip(samples.inputs.items(), sketches, strict=True):
            is_present = np.asarray(~np.isnan(sensor_sketches[:, :1]).all(axis=1))
            if imputation := self._imputations.get_imputation(sensor, readings, is_present, self.added_row_count):
                imputations[sensor], (inputs[sensor], tags[sensor]) = imputation, imputation.fill_readings(readings)
        return SampleBatch(inputs, samples.labels), imputations, tags
