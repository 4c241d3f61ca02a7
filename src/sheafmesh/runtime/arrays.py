"""Checks on the arrays of predictions and of samples."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError
from sheafmesh.storage.types import FloatArray


def convert_to_float32(name: str, array: NDArray[Any]) -> FloatArray:
    """Return a float32 copy, or raise `InputError` for a value that is not a number or is infinite."""
    if array.dtype.kind not in "biuf":
        raise InputError(f"{name}: expected numbers, got values of type {array.dtype}")
    with np.errstate(over="ignore", invalid="ignore"):
        converted = array.astype(np.float32, order="C")
    is_infinite = np.isinf(converted)
    if is_infinite.any():
        index = tuple(np.argwhere(is_infinite)[0])
        raise InputError(f"{name}: row {index[0]}: {array[index]} is outside the float32 range; NaN marks missing data")
    return converted


def find_missing_rows(arrays: Mapping[str, FloatArray]) -> NDArray[np.bool_]:
    """Return, for each row, whether every one of the non-empty `arrays` has a NaN in it."""
    masks = [np.isnan(array.reshape(len(array), -1)).any(axis=1) for array in arrays.values()]
    return np.asarray(np.logical_and.reduce(masks))
