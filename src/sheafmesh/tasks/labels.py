"""Conversions of label arrays that several tasks share. Each raises a `ValueError` that names the row and the value."""

from collections.abc import Sequence
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray

MISSING_INDEX = -1
# In lower case. A task's class names take precedence over both.
MISSING_WORDS = frozenset(("", "-", "na", "n/a", "#n/a", "nan", "none", "null"))
BOOLEAN_WORDS = {"true": True, "yes": True, "false": False, "no": False}


class RowError(ValueError):
    """An invalid value in the row `row_index` of an array."""

    def __init__(self, row_index: int, reason: str) -> None:
        super().__init__(row_index, reason)
        self.row_index, self.reason = row_index, reason

    def __str__(self) -> str:
        return f"row {self.row_index}: {self.reason}"


def check_horizons(horizons_seconds: Sequence[float]) -> None:
    """Raise `ValueError` unless the horizons are ascending, finite and at least 0."""
    is_ascending = all(first < second for first, second in pairwise((*horizons_seconds, np.inf)))
    if not is_ascending or min(horizons_seconds, default=0) < 0:
        raise ValueError(f"horizons_seconds = {list(horizons_seconds)}: expected ascending finite values of at least 0")


def parse_number(text: str) -> float | None:
    """Return the value of a number, of one of `BOOLEAN_WORDS` or of one of `MISSING_WORDS`, and otherwise None."""
    text = text.strip().casefold()
    if text in MISSING_WORDS or text in BOOLEAN_WORDS:
        return float(BOOLEAN_WORDS.get(text, "nan"))
    try:
        return None if "_" in text else float(text)
    except ValueError:
        return None


def convert_to_matrix(array: NDArray[Any], column_count: int, *, allow_infinite: bool = False) -> NDArray[np.float64]:
    """Return a (rows, column_count) copy of numbers within the float32 range. One column may also be (rows,)."""
    if array.dtype.kind == "U":
        numbers = [parse_number(text) for text in array.ravel().tolist()]
        check_values(array, np.reshape([number is None for number in numbers], array.shape), "a number")
        array = np.array(numbers, np.float64).reshape(array.shape)
    if array.dtype.kind not in "biuf":
        raise ValueError(f"expected numbers, got {array.dtype} values such as {array.flat[:1].tolist()!s:.80}")
    if array.ndim == 1 and np.isnan(array).all():  # A column without values does not show its row shape.
        return np.full((len(array), column_count), np.nan)
    if array.shape[1:] != (column_count,) and (array.ndim, column_count) != (1, 1):
        raise ValueError(f"shape {array.shape}, expected {(len(array), column_count)}")
    values = array.astype(np.float64).reshape(len(array), column_count)
    if not allow_infinite:
        is_too_large = np.abs(values) > np.finfo(np.float32).max
        check_values(values, is_too_large, "a value in the float32 range; NaN marks missing data")
    return values


def check_values(values: NDArray[Any], is_invalid: NDArray[np.bool_], expected: str) -> None:
    """Raise `RowError` for the first element of `values` at which `is_invalid` is true."""
    if is_invalid.any():
        index = tuple(np.argwhere(is_invalid)[0])
        value = values[index].item()
        text = f"{value:g}" if isinstance(value, float) else f"{value!r:.80}"
        raise RowError(int(index[0]), f"got {text}, expected {expected}")


def convert_indices(array: NDArray[Any], class_count: int, noun: str) -> FloatArray:
    """Return one-hot (rows, class_count) labels for a column of indices. -1 and NaN give a row of NaN."""
    if array.shape[1:] not in ((), (1,)):
        raise ValueError(f"shape {array.shape}, expected ({len(array)},) or ({len(array)}, {class_count})")
    indices = convert_to_matrix(array, 1)
    is_missing = np.isnan(indices) | (indices == MISSING_INDEX)
    is_selected = indices == np.arange(class_count)
    is_invalid = ~is_missing & ~is_selected.any(axis=1, keepdims=True)
    check_values(indices, is_invalid, f"a {noun} index from 0 to {class_count - 1}, or -1 for no label")
    return np.where(is_missing, np.float32("nan"), is_selected.astype(np.float32))
