"""Readings of variable length without padding.

A ragged array is a one-dimensional object array with one (length, ...) array per row. A missing reading has length 0.
Encoders take the dense form, which is padded with NaN along axis 1.
"""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import Readings

MAX_PADDING_RATIO = 4  # Of the padded size of a group of rows to their real size.
CHUNK_VALUE_COUNT = 2**18  # Bounds the temporary arrays of a pass over many readings.


def is_ragged(readings: Readings) -> bool:
    """Return whether `readings` is a ragged array."""
    return readings.dtype.kind == "O"


def build_ragged(rows: Sequence[Readings]) -> Readings:
    """Return the ragged array of `rows`, which are not copied."""
    return np.fromiter(rows, object, len(rows))


def get_lengths(readings: Readings) -> NDArray[np.intp]:
    """Return the length of each row. That of a dense row includes its padding."""
    if is_ragged(readings):
        return np.fromiter(map(len, readings), np.intp, len(readings))
    return np.full(len(readings), readings.shape[1], np.intp)


def split_readings(readings: Readings) -> Readings:
    """Return the ragged form of `readings`. Dense rows are copied without their trailing NaN."""
    if is_ragged(readings):
        return readings
    has_value = np.asarray(~np.isnan(readings).all(axis=tuple(range(2, readings.ndim))))
    lengths = np.logical_or.accumulate(has_value[:, ::-1], axis=1).sum(axis=1)
    return build_ragged([row[:length].copy() for row, length in zip(readings, lengths, strict=True)])


def remove_padding(readings: Readings) -> Readings:
    """Return dense or ragged `readings` without trailing NaN along axis 1. They stay dense if they have none."""
    if is_ragged(readings):
        return build_ragged([split_readings(row[None])[0] if _is_padded(row[None]) else row for row in readings])
    return split_readings(readings) if _is_padded(readings) else readings


def _is_padded(readings: Readings) -> bool:
    return readings.dtype.kind == "f" and bool(np.isnan(readings[:, -1:]).any())


def pad_readings(readings: Readings) -> Readings:
    """Return the dense form of one or more rows, with a length of at least 1."""
    if not is_ragged(readings):
        return readings
    shape = (len(readings), max(get_lengths(readings).max(), 1), *readings[0].shape[1:])
    padded = np.full(shape, np.nan, np.result_type(np.float16, *{row.dtype for row in readings}))
    for target, row in zip(padded, readings, strict=True):
        target[: len(row)] = row
    return padded


def group_by_length(lengths: NDArray[np.intp]) -> list[NDArray[np.intp]]:
    """Partition the indices of `lengths` into ascending groups whose padding is within `MAX_PADDING_RATIO`."""
    order, groups = np.argsort(lengths, kind="stable"), []
    while len(order):
        ordered = np.maximum(lengths[order], 1)
        is_within_ratio = ordered * np.arange(1, len(order) + 1) <= MAX_PADDING_RATIO * ordered.cumsum()
        row_count = np.flatnonzero(is_within_ratio)[-1] + 1
        groups.append(np.sort(order[:row_count]))
        order = order[row_count:]
    return groups


def iterate_dense_groups(inputs: Mapping[str, Readings]) -> Iterator[tuple[NDArray[np.intp], dict[str, Readings]]]:
    """Yield the indices of each group of rows with similar lengths, and each sensor's dense readings for them."""
    lengths = [get_lengths(rows) if is_ragged(rows) else np.zeros(len(rows), np.intp) for rows in inputs.values()]
    total_lengths = np.sum(lengths, axis=0)
    for group in group_by_length(total_lengths):
        chunk_count = len(group) * total_lengths[group].max() // CHUNK_VALUE_COUNT + 1
        for indices in np.array_split(group, min(chunk_count, len(group))):
            yield indices, {sensor: pad_readings(readings[indices]) for sensor, readings in inputs.items()}
