"""Converts the arrays that users supply to readings, as `data/readings.py` and `storage/ragged.py` describe them."""

import math
from collections.abc import Sequence
from decimal import Decimal
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from sheafmesh.config import VARIABLE_LENGTH, InputError
from sheafmesh.data.readings import matches_input_shape
from sheafmesh.storage.ragged import build_ragged, get_lengths, is_ragged, pad_readings
from sheafmesh.storage.types import Readings

COMPLEX_PART_COUNT = 2
_FLOAT32_MAX = float(np.finfo(np.float32).max)

MAX_DIMENSION_COUNT = 64  # NumPy's limit.


def convert_to_array(name: str, values: ArrayLike) -> NDArray[Any]:
    """Return `values` as one array, which is ragged if rows of numbers differ in length. None is a missing row.

    A masked value is missing too.
    """
    if np.ma.is_masked(values):
        masked: Any = np.ma.asarray(values)
        if masked.dtype.kind in "biufc":
            return np.where(masked.mask, np.nan, masked.data)
        values = masked.tolist()
    elif _has_masked_item(values):
        return stack_rows(name, list(values))  # type: ignore[arg-type]
    try:
        array = np.asarray(values)
    except ValueError:
        return stack_rows(name, list(values))  # type: ignore[arg-type]
    if array.dtype.kind == "T":  # Strings of variable width.
        return convert_to_array(name, array.tolist())
    return stack_rows(name, array.tolist()) if array.dtype == object and array.ndim else array


def _has_masked_item(values: object) -> bool:
    if not isinstance(values, list | tuple):
        return bool(np.ma.is_masked(values))
    return not set(map(type, values)) <= {float, int, str} and any(map(_has_masked_item, values))


def _convert_integer_ids(values: Any) -> Any:
    """Return integers and strings as strings, since NumPy would round an integer that does not fit 64 bits."""
    items = values.tolist() if isinstance(values, np.ndarray) else list(values)
    if isinstance(items, list) and all(type(item) in (int, str) or isinstance(item, np.integer) for item in items):
        return list(map(str, items))
    return values


def convert_column(name: str, values: Any) -> NDArray[Any]:
    """Like `convert_to_array`, for a column of samples. Booleans with missing rows keep their type."""
    is_large_range = isinstance(values, range) and max(abs(values.start), abs(values.stop)) >= 2**63
    if name == "id" and (is_large_range or isinstance(values, list | tuple | np.ndarray)):
        values = _convert_integer_ids(values)
    array = convert_to_array(name, values)
    is_plain_array = type(values) is np.ndarray and values.dtype != object
    if is_plain_array or array.dtype.kind not in "if" or array.shape not in ((array.size,), (array.size, 1)):
        return array
    cells = np.array(values.tolist() if isinstance(values, np.ndarray) else values, object).ravel()
    is_boolean = np.array([isinstance(cell, bool | np.bool_) for cell in cells], np.bool_)
    others = array.ravel()[~is_boolean]
    if is_boolean.any() and (np.isnan(others) | (others == -1)).all():
        return unpack_rows(array.ravel()[is_boolean] == 1, is_boolean.astype(np.intp))
    return array


def is_missing_value(value: object) -> bool:
    """Return whether `value` stands for a whole missing row."""
    return value is None or value is np.ma.masked or (isinstance(value, float) and math.isnan(value))


def stack_rows(name: str, rows: Sequence[Any]) -> NDArray[Any]:
    """Stack rows that may be None, empty, or differ in the length of their first axis."""
    arrays: dict[int, NDArray[Any]] = {}
    for index, row in enumerate(rows):
        if is_missing_value(row):
            continue
        array = convert_to_array(f"{name}: row {index}", float(row) if isinstance(row, Decimal) else row)
        if not array.size:
            continue
        if array.ndim >= MAX_DIMENSION_COUNT:
            raise InputError(f"{name}: row {index}: expected lists nested fewer than {MAX_DIMENSION_COUNT} levels deep")
        first = next(iter(arrays.values()), array)
        is_text = first.dtype.kind == "U" and not first.ndim
        has_valid_type = array.dtype.kind in ("U" if is_text else "biufc")
        if not has_valid_type or (array.ndim, array.shape[1:]) != (first.ndim, first.shape[1:]):
            expected = "text" if is_text else f"numbers in equal-sized lists, of shape {first.shape}"
            raise InputError(f"{name}: row {index}: got {row!r:.60}, expected {expected}")
        arrays[index] = array
    if not arrays:
        return np.full(len(rows), np.nan)
    if len(arrays) == len(rows) and len({array.shape for array in arrays.values()}) == 1:
        return np.stack(list(arrays.values()))
    if first.ndim:
        missing_row = first[:0]
        return build_ragged([arrays.get(index, missing_row) for index in range(len(rows))])
    return np.array([arrays.get(index, "" if is_text else np.nan) for index in range(len(rows))])


def pad_missing_rows(name: str, array: NDArray[Any]) -> NDArray[Any]:
    """Return rows of one shape as a dense array, in which an empty row is NaN."""
    if not is_ragged(array):
        return array
    lengths = get_lengths(array)
    longest_index = lengths.argmax()
    if len(short_indices := np.flatnonzero((lengths > 0) & (lengths < lengths[longest_index]))):
        raise InputError(
            f"{name}: row {short_indices[0]}: shape {array[short_indices[0]].shape}, "
            f"but another row has shape {array[longest_index].shape}"
        )
    return pad_readings(array)


def pack_rows(array: Readings) -> Readings:
    """Return the rows of a ragged array, concatenated."""
    return np.concatenate([row for row in array if len(row)] or [array[0]])


def unpack_rows(values: Readings, lengths: NDArray[np.integer[Any]]) -> Readings:
    """Return the ragged array whose rows are consecutive views of `values`."""
    return build_ragged(np.split(values, lengths.cumsum())[:-1])


def split_complex_values(array: NDArray[Any], axis: int = -1) -> NDArray[Any]:
    """Return complex values as their real and imaginary parts along a new `axis`, and other values as they are."""
    return np.stack([array.real, array.imag], axis) if array.dtype.kind == "c" else array


def convert_readings(name: str, array: NDArray[Any], input_shape: tuple[int, ...]) -> Readings:
    """Return readings of shape (rows, *input_shape), or raise an `InputError` that names the cause.

    Ragged readings of variable length stay ragged. An empty reading is missing.
    """
    is_variable = input_shape[0] == VARIABLE_LENGTH
    if is_variable and is_ragged(array):
        return build_ragged([_convert_rows(name, row[None], input_shape, index)[0] for index, row in enumerate(array)])
    is_absent = is_ragged(array) and not any(row.size for row in array)
    array = np.empty((len(array), 0)) if is_absent else pad_missing_rows(name, array)
    is_empty = array.shape[1:] == (0,) or (0 in array.shape[1:2] and matches_input_shape(array.shape[1:], input_shape))
    if is_empty or (array.ndim == 1 and array.dtype.kind == "f" and np.isnan(array).all()):
        return np.full((len(array), *map(abs, input_shape)), np.nan, np.float16)
    return _convert_rows(name, array, input_shape)


def _convert_rows(name: str, array: NDArray[Any], input_shape: tuple[int, ...], first_row_index: int = 0) -> Readings:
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
    if not matches_input_shape(array.shape[1:], input_shape):
        advice = ""
        if array.ndim == len(input_shape) + 1 > 2:
            advice = f"; [adapters.{name}] in node.toml converts another resolution or order of axes"
        raise InputError(f"{name}: shape {array.shape}, expected {(len(array), *input_shape)}{advice}")
    if array.dtype.kind not in "biuf":
        raise InputError(f"{name}: expected numbers, got {array.dtype} values such as {array.flat[:1].tolist()!s:.80}")
    if array.dtype.kind != "f" or not array.size:
        return array.astype(np.uint8) if array.dtype.kind == "b" else array
    if not max(-float(array.min()), float(array.max())) <= _FLOAT32_MAX:  # Also true if there is a NaN.
        if (is_too_large := np.abs(array) > np.float64(_FLOAT32_MAX)).any():
            index = tuple(np.argwhere(is_too_large)[0])
            raise InputError(
                f"{name}: row {first_row_index + index[0]}: {array[index]} is outside the float32 range; "
                "NaN marks missing data"
            )
        array = _mark_missing_points(array) if input_shape[0] == VARIABLE_LENGTH else array
    return array


def _mark_missing_points(array: NDArray[Any]) -> NDArray[Any]:
    """Fill each point that has a NaN with NaN."""
    has_nan = np.isnan(array).any(axis=tuple(range(2, array.ndim)), keepdims=True)
    return np.where(has_nan, np.nan, array)
