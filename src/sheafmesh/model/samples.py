"""A node's training samples in memory."""

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.model.predictor import find_finite_rows, find_usable_readings
from sheafmesh.storage.types import FloatArray, SampleBatch

MAX_BUFFERED_ROWS = 8_192


class SampleBuffer:
    """The newest `MAX_BUFFERED_ROWS` usable samples, oldest first, with NaN rows for missing readings and labels.

    `samples` is replaced and never written to. `dropped_row_count` older samples came before it.
    """

    def __init__(self, config: NodeConfig) -> None:
        self.dropped_row_count = 0
        self.samples = SampleBatch(
            {name: np.empty((0, *config.fleet.encoders[name].input_shape), np.float32) for name in config.sensors},
            {task: np.empty((0, config.get_output_size(task)), np.float32) for task in config.tasks},
        )

    def add_samples(self, batch: SampleBatch) -> None:
        """Append the rows of `batch` that have a reading and a label. Raise `ValueError` for a wrong shape."""
        old, row_count = self.samples, len(batch)
        inputs = {name: _fill_column(name, batch.inputs.get(name), old.inputs[name], row_count) for name in old.inputs}
        labels = {name: _fill_column(name, batch.labels.get(name), old.labels[name], row_count) for name in old.labels}
        has_reading = np.any([find_usable_readings(values) for values in inputs.values()], axis=0)
        has_label = np.any([find_finite_rows(values) for values in labels.values()], axis=0)
        new = SampleBatch(inputs, labels).select_rows(np.flatnonzero(has_reading & has_label)[-MAX_BUFFERED_ROWS:])
        start = max(len(old) + len(new) - MAX_BUFFERED_ROWS, 0)
        self.dropped_row_count += start
        self.samples = SampleBatch(
            {name: np.concatenate([old.inputs[name][start:], new.inputs[name]]) for name in inputs},
            {name: np.concatenate([old.labels[name][start:], new.labels[name]]) for name in labels},
        )


def draw_rows(samples: SampleBatch, max_row_count: int, rng: np.random.Generator) -> SampleBatch:
    """Return `samples`, or `max_row_count` of them drawn without replacement."""
    if len(samples) <= max_row_count:
        return samples
    return samples.select_rows(rng.choice(len(samples), max_row_count, replace=False))


def _fill_column(name: str, values: FloatArray | None, buffered: FloatArray, row_count: int) -> FloatArray:
    expected_shape = (row_count, *buffered.shape[1:])
    if values is None:
        return np.full(expected_shape, np.nan, np.float32)
    if values.shape != expected_shape:
        raise ValueError(f"samples of {name!r} must have shape {expected_shape}, got {values.shape}")
    return values.astype(np.float32, copy=False)
