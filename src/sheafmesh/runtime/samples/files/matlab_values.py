"""The variables of a MATLAB file, in the same form for every version.

A struct is a dictionary, and several cells or structs are a list. An array keeps its shape, except in such a list,
where it has no axis of size 1.
"""

import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import h5py
import numpy as np
import scipy.io
import scipy.sparse
from numpy.typing import NDArray


class UnreadableValue(NamedTuple):
    """A value that cannot hold samples. `message` has a placeholder for its name."""

    message: str


_SPARSE = UnreadableValue("{0} is a sparse matrix; save full({0})")
_OBJECT = UnreadableValue("{0} is a string array or another object; save numbers, or text from cellstr({0})")
_MATRIX = UnreadableValue("{0} is in a matrix of cells or structs; reshape that to one column, in recorded order")


def read_variables(path: Path, keeps_logicals: bool = False) -> Any:
    """Return the variables by name. Before version 7.3, SciPy keeps either logical types or imaginary parts."""
    if h5py.is_hdf5(path):
        with h5py.File(path) as file:
            if not file.userblock_size:
                raise ValueError("it is HDF5 without MATLAB's header, so its axis order is unknown; save it as .npz")
            return _convert_hdf5_value(file)
    with warnings.catch_warnings(action="ignore", category=np.exceptions.ComplexWarning):
        variables = scipy.io.loadmat(path, mat_dtype=keeps_logicals)
    return {name: _convert_scipy_value(value) for name, value in variables.items() if not name.startswith("__")}


def _convert_scipy_value(value: Any) -> Any:
    if scipy.sparse.issparse(value):
        return _SPARSE
    if type(value) is not np.ndarray:
        return _OBJECT
    if value.dtype.names:
        return {name: _convert_scipy_value(value[name]) for name in value.dtype.names}
    if value.dtype.kind in "OU":
        return _convert_cells(value, str if value.dtype.kind == "U" else _convert_scipy_value)
    return value


def _convert_hdf5_value(item: Any) -> Any:
    if "MATLAB_sparse" in item.attrs:
        return _SPARSE
    if isinstance(item, h5py.Group):
        return {key: _convert_hdf5_value(value) for key, value in item.items() if not key.startswith("#")}
    if item.attrs.get("MATLAB_object_decode"):
        return _OBJECT
    if "MATLAB_empty" in item.attrs:
        return np.empty(0)
    array, class_name = item[()].T, item.attrs.get("MATLAB_class")
    if array.dtype == object:
        return _convert_cells(array, lambda reference: _convert_hdf5_value(item.file[reference]))
    if class_name == b"char":
        return _convert_cells(np.array(["".join(map(chr, row.flat)) for row in np.atleast_2d(array)]), str)
    if array.dtype.names:
        array = array["real"] + np.complex64(1j) * array["imag"]
    return array.astype(bool) if class_name == b"logical" else array


def _convert_cells(cells: NDArray[Any], convert_cell: Callable[[Any], Any]) -> Any:
    if not cells.size:
        return np.empty(0)
    values = list(map(convert_cell, cells.flat))
    if len(values) == 1:
        return values[0]
    values = [np.squeeze(value) if isinstance(value, np.ndarray) else value for value in values]
    if cells.squeeze().ndim > 1:
        are_numbers = all(isinstance(value, np.ndarray) and not value.ndim for value in values)
        return np.reshape(values, cells.squeeze().shape) if are_numbers else _MATRIX
    return values
