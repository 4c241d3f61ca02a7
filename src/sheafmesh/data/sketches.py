"""Short summaries of readings: random projections (count sketches), and digests."""

import hashlib
import math
from collections.abc import Iterable
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.ragged import CHUNK_VALUE_COUNT, is_ragged, iterate_dense_groups
from sheafmesh.storage.types import Readings

DIGEST_SKETCH_SIZE = 32
SIMILARITY_SKETCH_SIZE = 128
MAX_CELL_COUNT = 512
_CACHED_SIZE_COUNT = 8  # The sensors and the labels of a node.
_LABEL_DEVIATION = 0.5  # That of a flag that is set in half of the rows.


def compute_sketches(readings: Readings, size: int = DIGEST_SKETCH_SIZE) -> NDArray[np.float64]:
    """Return (rows, size) projections, in which NaN counts as 0. They depend on neither dtype nor padding."""
    sketches = np.empty((len(readings), size))
    if is_ragged(readings):
        for indices, group in iterate_dense_groups({"": readings}):
            sketches[indices] = compute_sketches(group[""], size)
        return sketches
    value_count = math.prod(readings.shape[1:])
    weights, chunk_row_count = _draw_weights(value_count), max(CHUNK_VALUE_COUNT // max(value_count, size), 1)
    products = np.zeros((min(chunk_row_count, len(readings)), -(-value_count // size) * size))
    for start in range(0, len(readings), chunk_row_count):
        chunk = readings[start : start + chunk_row_count]
        chunk_products = products[: len(chunk)]
        np.multiply(chunk.reshape(len(chunk), value_count), weights, out=chunk_products[:, :value_count])
        if readings.dtype.kind == "f":
            np.copyto(chunk_products, 0, where=~np.isfinite(chunk_products))
        sketches[start : start + len(chunk)] = chunk_products.reshape(len(chunk), -1, size).sum(axis=1)
    return sketches


def standardize_labels(labels: Readings) -> Readings:
    """Return one task's `labels` without their unit, and with 0 for a missing value.

    Flags and relative powers, which lie between 0 and a maximum of 1, have no unit.
    """
    known_values = labels[~np.isnan(labels)]
    if known_values.min(initial=0) == 0 and known_values.max(initial=0) == 1:
        return np.nan_to_num(labels)
    centred = np.ma.masked_invalid(labels.astype(np.float64)).anom(axis=0)
    return np.asarray((centred * _LABEL_DEVIATION / centred.std(axis=0)).filled(0))


def compute_label_sketches(labels: Iterable[Readings]) -> NDArray[np.float64]:
    """Return sketches of the `labels` of all tasks, which do not depend on any task's unit."""
    return compute_sketches(np.concatenate(list(map(standardize_labels, labels)), axis=1))


def compute_similarity_sketches(readings: Readings) -> NDArray[np.float64]:
    """Return up to `SIMILARITY_SKETCH_SIZE` values per row, in the readings' units, that are close for close readings.

    Those of a ragged array are quantiles of each column, since the order and the count of a scene's points vary.
    """
    if is_ragged(readings):
        return np.stack([_compute_quantiles(row) for row in readings])
    gains = _compute_gains(math.prod(readings.shape[1:]))
    return np.asarray(compute_sketches(_fill_from_rows(readings), len(gains)) / gains)


def compute_similarity_weights(value_count: int) -> NDArray[np.float64]:
    """Return the factor of each value of a complete reading. Value i adds to column i modulo the sketch's size."""
    return np.asarray(_draw_weights(value_count) / np.resize(_compute_gains(value_count), value_count))


def _fill_from_rows(readings: Readings) -> Readings:
    """Replace each NaN with the mean of its column in that reading, or of the reading. A 0 may be far from both.

    Unlike `imputation.py`, this gives a reading the same sketch whatever other samples the node has.
    """
    if readings.dtype.kind != "f" or not np.isnan(readings).any():
        return readings
    values = readings.astype(np.result_type(readings, np.float32))
    for axes in ((1,), tuple(range(1, readings.ndim))):
        is_present = ~np.isnan(values)
        with np.errstate(invalid="ignore", over="ignore"):
            means = values.sum(axes, where=is_present, keepdims=True) / is_present.sum(axes, keepdims=True)
        np.copyto(values, means, where=~is_present)
    return values


def compute_cell_shape(readings: Readings) -> list[int]:
    """Return the axes of a row of `pool_readings`, for readings of fixed shape."""
    shape = list(readings.shape[1:])
    while math.prod(shape) > MAX_CELL_COUNT:
        shape[shape.index(max(shape))] = (max(shape) + 1) // 2
    return shape


def pool_readings(readings: Readings, rows: NDArray[np.intp]) -> NDArray[np.float64]:
    """Return up to `MAX_CELL_COUNT` sums of adjacent values for each of `rows`. Ragged readings give their sketches.

    A cell keeps most of a small object's energy. A sketch keeps the same fraction of it as of the noise.
    """
    if is_ragged(readings):
        return compute_similarity_sketches(readings[rows])
    shape = compute_cell_shape(readings)
    starts = [np.arange(count) * size // count for count, size in zip(shape, readings.shape[1:], strict=True)]
    cells = np.empty((len(rows), math.prod(shape)))
    for index, row in enumerate(rows):
        values = _fill_from_rows(readings[row][None])[0]
        values = np.where(np.isfinite(values), values, np.float64(0))
        for axis, axis_starts in enumerate(starts):
            values = np.add.reduceat(values, axis_starts, axis)
        cells[index] = values.ravel()
    return cells


def compute_row_digests(arrays: Iterable[Readings]) -> NDArray[np.uint64]:
    """Return a digest of each row of the float `arrays` together."""
    rows = np.concatenate([array.reshape(len(array), math.prod(array.shape[1:])) for array in arrays], axis=1)
    rows = np.where(np.isnan(rows), np.nan, rows + 0.0)  # One bit pattern each for NaN and for zero.
    return np.frombuffer(b"".join(hashlib.blake2b(row.tobytes(), digest_size=8).digest() for row in rows), "<u8")


@lru_cache(_CACHED_SIZE_COUNT)  # Drawing them costs more than one request's sketch.
def _draw_weights(value_count: int) -> NDArray[np.float64]:
    return np.random.default_rng(0).standard_normal(value_count)


@lru_cache(_CACHED_SIZE_COUNT)
def _compute_gains(value_count: int) -> NDArray[np.float64]:
    """Return the factor by which each value of a similarity sketch scales white noise."""
    variances = np.bincount(np.arange(value_count) % SIMILARITY_SKETCH_SIZE, np.square(_draw_weights(value_count)))
    return np.asarray(variances**0.5)


def _compute_quantiles(reading: Readings) -> NDArray[np.float64]:
    columns = reading.reshape(len(reading), math.prod(reading.shape[1:]))
    columns = columns[:, :: -(-columns.shape[1] // SIMILARITY_SKETCH_SIZE)]
    ordered = np.sort(columns[~np.isnan(columns).any(axis=1)], axis=0).astype(np.float64)
    count = SIMILARITY_SKETCH_SIZE // columns.shape[1]
    if not len(ordered):
        return np.zeros(count * columns.shape[1])
    return ordered[(2 * np.arange(count) + 1) * len(ordered) // (2 * count)].ravel()
