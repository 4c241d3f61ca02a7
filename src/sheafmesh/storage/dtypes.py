"""The dtypes in which readings are stored: for each reading, the first that holds its values exactly."""

import math

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.ragged import CHUNK_VALUE_COUNT
from sheafmesh.storage.types import Readings

# The index of a dtype is part of the database format.
STORED_DTYPES = tuple(map(np.dtype, ("u1", "i1", "<i2", "<u2", "<f4", "<f8")))
FLOAT32_INDEX = STORED_DTYPES.index(np.dtype("<f4"))
# Most readings fail a narrow dtype within their first values, so those are tried first.
_PREFIX_VALUE_COUNT = 8


def find_dtype_indices(readings: Readings) -> NDArray[np.intp]:
    """Return the index in `STORED_DTYPES` for each row. It depends on the row's values, not on the array's dtype."""
    indices = np.full(len(readings), len(STORED_DTYPES) - 1)
    rows = np.arange(len(readings))
    for index in range(FLOAT32_INDEX if _has_only_fractional_rows(readings) else 0, len(STORED_DTYPES) - 1):
        is_exact = _find_exact_rows(readings, rows, STORED_DTYPES[index])
        indices[rows[is_exact]] = index
        rows = rows[~is_exact]
    return indices


def narrow_readings(readings: Readings) -> Readings:
    """Return `readings`, contiguous, in the first of `STORED_DTYPES` that holds all values exactly."""
    rows = np.arange(len(readings))
    is_fractional = readings.dtype != np.float16 and _has_only_fractional_rows(readings[:1])
    for dtype in STORED_DTYPES[FLOAT32_INDEX if is_fractional else 0 : -1]:
        if _find_exact_rows(readings, rows[:1], dtype).all() and _find_exact_rows(readings, rows, dtype).all():
            return np.ascontiguousarray(readings, dtype)
        if readings.dtype == np.float16 and dtype.itemsize == 2:
            return np.ascontiguousarray(readings)
    return np.ascontiguousarray(readings, np.float64)


def _has_only_fractional_rows(readings: Readings) -> bool:
    """Return True only if no integer dtype holds any row. It takes an eighth of the time of testing each."""
    if readings.dtype.kind != "f" or not readings.size:
        return False
    prefixes = readings.reshape(len(readings), -1)[:, :_PREFIX_VALUE_COUNT]
    return bool((prefixes != np.floor(prefixes)).any(axis=1).all())


def _find_exact_rows(readings: Readings, rows: NDArray[np.intp], dtype: np.dtype[np.generic]) -> NDArray[np.bool_]:
    if np.can_cast(readings.dtype, dtype):
        return np.ones(len(rows), np.bool_)
    values = readings.reshape(len(readings), math.prod(readings.shape[1:]))

    def compare_values(chunk: Readings) -> NDArray[np.bool_]:
        with np.errstate(invalid="ignore", over="ignore"):
            is_equal = chunk.astype(dtype) == chunk
        return np.asarray((is_equal | np.isnan(chunk) if dtype.kind == "f" else is_equal).all(axis=1))

    is_exact = compare_values(values[rows, :_PREFIX_VALUE_COUNT])
    candidates = np.flatnonzero(is_exact)
    chunk_row_count = max(CHUNK_VALUE_COUNT // max(values.shape[1], 1), 1)
    for start in range(0, len(candidates), chunk_row_count):
        chunk = candidates[start : start + chunk_row_count]
        is_exact[chunk] = compare_values(values[rows[chunk]])
    return is_exact
