"""The representation of readings and labels in memory.

Readings are a real array with one row per sample. A value means the same in every dtype, so arrays keep the dtype in
which they arrived. NaN marks a missing value, and a row without any other is a missing reading; an integer array with
either becomes the smallest float dtype that holds its values exactly. Readings of variable length are ragged
(`storage/ragged.py`), or padded with NaN along axis 1.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import VARIABLE_LENGTH, NodeConfig
from sheafmesh.storage.ragged import is_ragged, iterate_dense_groups
from sheafmesh.storage.types import FloatArray, Readings, SampleBatch

# A larger value could overflow float32 in an encoder, and then spoil the gradient of every row of its batch.
MAX_READING_MAGNITUDE = 1e12
EXAMPLE_LENGTH = 8
MIN_IMAGE_SIDE = 24
MAX_IMAGE_CHANNELS = 4


def has_variable_length(config: NodeConfig, sensor: str) -> bool:
    """Return whether the node's readings of `sensor` differ in length."""
    return config.get_input_shape(sensor)[0] == VARIABLE_LENGTH


def is_image_shape(shape: Sequence[int]) -> bool:
    """Return whether `shape` is a height and a width, with or without a channel axis before or after them."""
    if len(shape) == 3 and 0 < min(shape[0], shape[-1]) <= MAX_IMAGE_CHANNELS:
        shape = shape[1:] if shape[0] <= shape[-1] else shape[:-1]
    return len(shape) == 2 and min(shape) >= MIN_IMAGE_SIDE


def matches_input_shape(row_shape: Sequence[int], input_shape: Sequence[int]) -> bool:
    """Return whether `row_shape` is `input_shape`, with any size in place of `VARIABLE_LENGTH`."""
    return len(row_shape) == len(input_shape) and all(
        expected in (size, VARIABLE_LENGTH) for size, expected in zip(row_shape, input_shape, strict=True)
    )


def matches_readings(readings: Readings, input_shape: Sequence[int]) -> bool:
    """Return whether each row of the dense or ragged `readings` has `input_shape`."""
    shapes = {row.shape for row in readings} if is_ragged(readings) else {readings.shape[1:]}
    return all(matches_input_shape(shape, input_shape) for shape in shapes)


def create_example_readings(input_shape: Sequence[int], row_count: int, length: int = EXAMPLE_LENGTH) -> FloatArray:
    """Return zeros of shape (row_count, *input_shape), with `length` for a variable length."""
    row_shape = [length if size == VARIABLE_LENGTH else size for size in input_shape]
    return np.zeros((row_count, *row_shape), np.float32)


def describe_example_length(input_shape: Sequence[int], length: int) -> str:
    """Return the end of the message for user code that has failed on example readings of `length`."""
    hint = f"; if it needs readings longer than {length}, declare example_length"
    return hint if input_shape[0] == VARIABLE_LENGTH else ""


def find_usable_readings(readings: Readings, is_variable_length: bool = False) -> NDArray[np.bool_]:
    """Return whether an encoder can take each row: it lacks no value, and has none beyond `MAX_READING_MAGNITUDE`."""
    if is_ragged(readings):
        is_usable = np.zeros(len(readings), np.bool_)
        for indices, group in iterate_dense_groups({"": readings}):
            is_usable[indices] = find_usable_readings(group[""], is_variable_length=True)
        return is_usable
    if readings.dtype.kind != "f" and readings.dtype.itemsize <= 4:
        return np.ones(len(readings), np.bool_)
    if not readings.size:
        return np.zeros(len(readings), np.bool_)
    axes = tuple(range(1, readings.ndim))
    # fmin and fmax skip NaN, unless the row has nothing else.
    minimum, maximum = (np.fmin, np.fmax) if is_variable_length else (np.minimum, np.maximum)
    limit = np.float64(MAX_READING_MAGNITUDE)
    return np.asarray((minimum.reduce(readings, axes) >= -limit) & (maximum.reduce(readings, axes) <= limit))


def find_present_readings(readings: Readings) -> NDArray[np.bool_]:
    """Return whether each row is usable once its missing values are filled (`imputation.py`)."""
    return find_usable_readings(readings, is_variable_length=True)


def are_readings_complete(inputs: Mapping[str, Readings]) -> bool:
    """Return True only if every reading is usable. A fast sufficient condition: padding with NaN also gives False."""
    for readings in inputs.values():
        values = readings if readings.dtype.char in "fd" else readings.astype(np.float32)
        if not np.vdot(values, values) <= MAX_READING_MAGNITUDE**2:
            return False
    return True


def find_usable_rows(config: NodeConfig, batch: SampleBatch, sensor: str) -> NDArray[np.bool_]:
    """Return whether each sample of `batch` has a usable reading of `sensor`."""
    if sensor not in batch.inputs:
        return np.zeros(len(batch), np.bool_)
    return find_usable_readings(batch.inputs[sensor], has_variable_length(config, sensor))


def select_example_readings(batch: SampleBatch, row_count: int = 8) -> dict[str, Readings]:
    """Return copies of the usable readings among the last `row_count` samples, for the sensors of fixed shape."""
    recent = {sensor: rows[-row_count:] for sensor, rows in batch.inputs.items() if not is_ragged(rows)}
    return {sensor: usable for sensor, rows in recent.items() if len(usable := rows[find_usable_readings(rows)])}


def find_rows_with_readings(inputs: Mapping[str, Readings]) -> NDArray[np.bool_]:
    """Return whether each row has a present reading in any of the non-empty `inputs`."""
    return np.asarray(np.logical_or.reduce(list(map(find_present_readings, inputs.values()))))


def find_trainable_rows(config: NodeConfig, batch: SampleBatch) -> NDArray[np.bool_]:
    """Return whether each sample has a usable reading and at least one label value."""
    has_label = np.zeros(len(batch), np.bool_)
    for labels in batch.labels.values():
        has_label |= np.isfinite(labels).any(axis=tuple(range(1, labels.ndim)))
    inputs = {sensor: values for sensor, values in batch.inputs.items() if sensor in config.fleet.encoders}
    return has_label & find_rows_with_readings(inputs) if inputs else has_label
