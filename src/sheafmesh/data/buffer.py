"""A node's training samples in memory."""

import hashlib
import math

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import VARIABLE_LENGTH, NodeConfig
from sheafmesh.data.column import Column
from sheafmesh.data.duplicates import Digests, estimate_cluster_count, find_informative_rows, separate_equal_digests
from sheafmesh.data.readings import find_usable_readings, matches_readings
from sheafmesh.data.sketches import (
    DIGEST_SKETCH_SIZE,
    compute_row_digests,
    compute_similarity_sketches,
    compute_sketches,
)
from sheafmesh.storage.ragged import is_ragged, split_readings
from sheafmesh.storage.types import FloatArray, Readings, SampleBatch
from sheafmesh.tasks import find_labelled_rows, get_tasks

MAX_BUFFERED_ROWS = 8_192
FINGERPRINT_DIGEST_COUNT = 4
# The distinct readings are counted again once this fraction of the rows is new.
RECOUNT_FRACTION = 1 / 16


class _SensorIndex:
    """A sensor's similarity sketches, which are NaN for a missing reading, and the digests of its readings."""

    def __init__(self) -> None:
        self.sketches, self.digests = Column((0,), np.float64), Column((), np.uint64)
        self.distinct_count = self.uncounted_row_count = 0

    def find_present_rows(self) -> NDArray[np.bool_]:
        return np.asarray(~np.isnan(self.sketches.values[:, :1]).all(axis=1))


class SampleBuffer:
    """The newest trainable samples that fit in `MAX_BUFFERED_ROWS` and `storage.buffer_limit_bytes`.

    `samples` is oldest first, has an array for each sensor and task, and is replaced but never written to. Readings of
    variable length are ragged. `dropped_row_count` older samples came before it, so `dropped_row_count + index`
    identifies a row permanently. `withdrawn_row_count` is the latest replacement's `withdrawn_count`.
    `row_digests` has a pseudo-random value for each row that depends only on readings, so a restart keeps it.
    """

    def __init__(self, config: NodeConfig) -> None:
        self._config, self._tasks = config, get_tasks(config)
        self.dropped_row_count = self.withdrawn_row_count = 0
        self._columns = {name: Column((task.label_size,)) for name, task in self._tasks.items()}
        for sensor, shape in zip(config.sensors, map(config.get_input_shape, config.sensors), strict=True):
            is_variable = shape[0] == VARIABLE_LENGTH
            self._columns[sensor] = Column((), np.object_) if is_variable else Column(shape)
        self._indexes = {sensor: _SensorIndex() for sensor in config.sensors}
        self._sample_digests, self._reading_digests = Column((), np.uint64), Column((), np.uint64)
        self._publish_samples()

    def add_samples(self, batch: SampleBatch) -> None:
        """Append the trainable rows of `batch`. Raise `ValueError` for a wrong shape."""
        config, is_replacement, row_count = self._config, batch.is_replacement, len(batch)
        is_complete = batch.inputs.keys() >= set(config.sensors)
        inputs = {sensor: self._get_readings(sensor, batch) for sensor in config.sensors}
        labels = {task: self._get_labels(task, batch) for task in config.tasks}
        sketches = {sensor: np.full((row_count, DIGEST_SKETCH_SIZE), np.nan) for sensor in config.sensors}
        for sensor in inputs.keys() & batch.inputs.keys():
            is_usable = find_usable_readings(inputs[sensor])[:, None]
            np.copyto(sketches[sensor], compute_sketches(inputs[sensor]), where=is_usable)
        reading_digests = compute_row_digests(sketches.values())
        sample_digests = reading_digests ^ compute_row_digests(labels.values())
        if is_replacement:
            self.withdrawn_row_count = batch.withdrawn_count
            self._drop_rows(len(self.samples))
        has_reading = np.any([~np.isnan(values[:, 0]) for values in sketches.values()], axis=0)
        rows = np.flatnonzero(has_reading & np.any(list(map(find_labelled_rows, labels.values())), axis=0))
        batch = SampleBatch(inputs, labels)
        rows = rows[self._find_informative_rows(reading_digests[rows], sample_digests[rows])]
        if len(rows):
            rows = self._evict_rows(batch, rows)
            self._sample_digests.append_rows(sample_digests[rows])
            self._reading_digests.append_rows(reading_digests[rows])
            batch = batch if len(rows) == row_count and is_complete else batch.select_rows(rows)
            self._append_rows(batch, {sensor: values[rows] for sensor, values in sketches.items()})
        if len(rows) or is_replacement:
            self._publish_samples()

    def count_distinct_samples(self, sensor: str) -> int:
        """Return the number of labelled readings of `sensor`, in which all repeats of a scene count once."""
        index = self._indexes[sensor]
        is_present = index.find_present_rows()
        if index.uncounted_row_count > RECOUNT_FRACTION * is_present.sum():
            labels = np.concatenate(list(self.samples.labels.values()), axis=1)[is_present]
            index.distinct_count = estimate_cluster_count(index.sketches.values[is_present], compute_sketches(labels))
            index.uncounted_row_count = 0
        return index.distinct_count

    def compute_fingerprint(self, sensor: str) -> int:
        """Return a 16-bit value that is equal on nodes with the same readings of `sensor`, or 0 without readings."""
        index = self._indexes[sensor]
        digests = np.unique(index.digests.values[index.find_present_rows()])[:FINGERPRINT_DIGEST_COUNT]
        return max(int.from_bytes(hashlib.blake2b(digests.tobytes(), digest_size=2).digest()), 1) if len(digests) else 0

    def _get_readings(self, sensor: str, batch: SampleBatch) -> Readings:
        shape, readings = self._config.get_input_shape(sensor), batch.inputs.get(sensor)
        if readings is None:
            readings = np.broadcast_to(np.float16("nan"), (len(batch), *map(abs, shape)))
        if len(readings) != len(batch) or not matches_readings(readings, shape):
            raise ValueError(f"samples of {sensor!r} must have shape {(len(batch), *shape)}, got {readings.shape}")
        return split_readings(readings) if shape[0] == VARIABLE_LENGTH else readings

    def _get_labels(self, name: str, batch: SampleBatch) -> FloatArray:
        """A label from which the task computes no target counts as missing."""
        shape = (len(batch), self._tasks[name].label_size)
        labels = np.array(batch.labels[name] if name in batch.labels else np.full(shape, np.nan), np.float32)
        if labels.shape != shape:
            raise ValueError(f"samples of {name!r} must have shape {shape}, got {labels.shape}")
        if len(rows := np.flatnonzero(find_labelled_rows(labels))):
            labels[rows[~find_labelled_rows(self._tasks[name].compute_targets(labels[rows]))]] = np.nan
        return labels

    def _find_informative_rows(self, reading_digests: Digests, sample_digests: Digests) -> NDArray[np.bool_]:
        buffered_count = len(self._reading_digests.values)
        return find_informative_rows(
            np.concatenate([self._reading_digests.values, reading_digests]),
            np.concatenate([self._sample_digests.values, sample_digests]),
        )[buffered_count:]

    def _evict_rows(self, batch: SampleBatch, rows: NDArray[np.intp]) -> NDArray[np.intp]:
        """Drop the oldest rows, and return the newest of `rows`, so that together they are within the limits."""
        buffered_count = len(self._sample_digests.values)
        row_bytes = np.zeros(buffered_count + len(rows), np.intp)
        for name, values in {**batch.inputs, **batch.labels}.items():
            if is_ragged(values):
                row_bytes += [row.nbytes for row in (*self._columns[name].values, *values[rows])]
            else:
                row_bytes += self._columns[name].get_dtype(values).itemsize * math.prod(values.shape[1:])
        fitting_count = row_bytes[::-1].cumsum().searchsorted(self._config.settings.storage.buffer_limit_bytes, "right")
        row_count = min(max(int(fitting_count), 1), MAX_BUFFERED_ROWS)
        self._drop_rows(min(max(len(row_bytes) - row_count, 0), buffered_count))
        return rows[-row_count:]

    def _append_rows(self, batch: SampleBatch, sketches: dict[str, Readings]) -> None:
        for name, values in {**batch.inputs, **batch.labels}.items():
            self._columns[name].append_rows(values)
        for sensor, index in self._indexes.items():
            is_missing = np.isnan(sketches[sensor][:, :1])
            index.sketches.append_rows(np.where(is_missing, np.nan, compute_similarity_sketches(batch.inputs[sensor])))
            index.digests.append_rows(compute_row_digests([sketches[sensor]]))
            index.uncounted_row_count += int(np.count_nonzero(~is_missing))

    def _drop_rows(self, row_count: int) -> None:
        self.dropped_row_count += row_count
        for index in self._indexes.values():
            index.uncounted_row_count += int(index.find_present_rows()[:row_count].sum())
            index.sketches.drop_rows(row_count)
            index.digests.drop_rows(row_count)
        for column in (*self._columns.values(), self._sample_digests, self._reading_digests):
            column.drop_rows(row_count)

    def _publish_samples(self) -> None:
        self.row_digests = separate_equal_digests(self._reading_digests.values)
        self.samples = SampleBatch(
            {sensor: self._columns[sensor].values for sensor in self._config.sensors},
            {task: self._columns[task].values for task in self._config.tasks},
        )
