"""Converts the arrays that users supply to readings, as `data/readings.py` describes them."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from sheafmesh.config import VARIABLE_LENGTH, InputError
from sheafmesh.data.readings import matches_input_shape
from sheafmesh.storage.types import Readings

COMPLEX_PART_COUNT = 2
_FLOAT32_MAX = float(np.finfo(np.float32).max)


def convert_to_array(name: str, values: ArrayLike) -> NDArray[Any]:
    """Return `values` as one array. Rows of different lengths are padded with NaN, and None is a missing row."""
    try:
        array = np.asarray(values)
    except ValueError:
        return stack_rows(name, list(values))  # type: ignore[arg-type]
    return stack_rows(name, array.tolist()) if array.dtype == object and array.ndim else array


def stack_rows(name: str, rows: Sequence[Any]) -> NDArray[Any]:
    """Stack rows that may be None or differ in the length of their first axis."""
    if all(isinstance(row, str | None) for row in rows) and any(rows):
        return np.array([row or "" for row in rows])
    arrays: dict[int, NDArray[Any]] = {}
    for index, row in enumerate(rows):
        if row is not None and (array := convert_to_array(f"{name}: row {index}", row)).size:
            first = next(iter(arrays.values()), array)
            if array.dtype.kind not in "biufc" or (array.ndim, array.shape[1:]) != (first.ndim, first.shape[1:]):
                raise InputError(f"{name}: row {index}: got {row!r:.60}, expected numbers of shape {first.shape}")
            arrays[index] = array
    shape = max((array.shape for array in arrays.values()), default=())
    is_complete = len(arrays) == len(rows) and all(array.shape == shape for array in arrays.values())
    if rows and is_complete:
        return np.stack(list(arrays.values()))
    dtype = np.result_type(np.float16, *{array.dtype for array in arrays.values()})
    stacked = np.full((len(rows), *shape), np.nan, dtype)
    for index, array in arrays.items():
        stacked[index : index + 1][(slice(None), *map(slice, array.shape))] = array
    return stacked


def split_complex_values(array: NDArray[Any], axis: int = -1) -> NDArray[Any]:
    """Return complex values as their real and imaginary parts along a new `axis`, and other values as they are."""
    return np.stack([array.real, array.imag], axis) if array.dtype.kind == "c" else array


def convert_readings(name: str, array: NDArray[Any], input_shape: tuple[int, ...]) -> Readings:
    """Return readings of shape (rows, *input_shape), or raise an `InputError` that names the cause."""
    if array.dtype.kind == "c":
        if COMPLEX_PART_COUNT not in (input_shape[0], input_shape[-1]) or array.ndim != len(input_shape):
            raise InputError(
                f"{name}: complex readings of shape {array.shape[1:]} need input_shape = "
                f"{[*array.shape[1:], COMPLEX_PART_COUNT]} for their real and imaginary parts, not {list(input_shape)}"
            )
        is_last = matches_input_shape((*array.shape[1:], COMPLEX_PART_COUNT), input_shape)
        array = split_complex_values(array, -1 if is_last else 1)
    if array.ndim == 1 and input_shape == (1,):
        array = array[:, None]
    if not matches_input_shape(array.shape[1:], input_shape) or 0 in array.shape[1:]:
        advice = ""
        if array.ndim == len(input_shape) + 1 > 2:
            advice = f"; [adapters.{name}] in node.toml converts another resolution or order of axes"
        raise InputError(f"{name}: shape {array.shape}, expected {(len(array), *input_shape)}{advice}")
    if array.dtype.kind not in "biuf":
        raise InputError(f"{name}: expected numbers, got {array.dtype} values such as {array.flat[:1].tolist()!s:.80}")
    if array.dtype.kind != "f" or not array.size:
        return array.astype(np.uint8) if array.dtype.kind == "b" else array
    if not max(-float(array.min()), float(array.max())) <= _FLOAT32_MAX:  # Also true if there is a NaN.
        _check_range(name, array)
        array = _mark_missing_values(array, 2 if input_shape[0] == VARIABLE_LENGTH else 1)
    return array


def _check_range(name: str, array: NDArray[Any]) -> None:
    is_too_large = np.abs(array) > np.float64(_FLOAT32_MAX)
    if is_too_large.any():
        index = tuple(np.argwhere(is_too_large)[0])
        raise InputError(f"{name}: row {index[0]}: {array[index]} is outside the float32 range; NaN marks missing data")


def _mark_missing_values(array: NDArray[Any], kept_axis_count: int) -> NDArray[Any]:
    """Fill each row with NaN if it has one, or each point if the length is variable."""
    has_nan = np.isnan(array).any(axis=tuple(range(kept_axis_count, array.ndim)), keepdims=True)
    return np.where(has_nan, np.nan, array)
