"""Sample arrays from a MATLAB file of any version."""

from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import VARIABLE_LENGTH, InputError
from sheafmesh.data.readings import matches_input_shape
from sheafmesh.runtime.samples.arrays import convert_to_array
from sheafmesh.runtime.samples.files.columns import ArraySpecification, ColumnKind


def read_matlab_arrays(path: Path, specification: ArraySpecification) -> dict[str, NDArray[Any]]:
    """Return the node's arrays that the file has as variables or as fields of structs. A cell holds one row."""
    import scipy.sparse

    path.open("rb").close()  # Raises the usual errors for a path that cannot be read.
    try:
        fields = list(_iterate_fields(_read_variables(path)))
    except Exception as error:  # SciPy, h5py and pymatreader have no common exception type.
        raise InputError(f"not a MATLAB file: {error!s:.200}") from error
    headings = [_choose_heading(keys, specification) for keys, _ in fields]
    variables = {heading: value for heading, (_, value) in zip(headings, fields, strict=True)}
    groups = specification.group_headings(headings)
    if sparse_keys := [key for keys in groups.values() for key in keys if scipy.sparse.issparse(variables[key])]:
        raise InputError(f"{sparse_keys[0]} is a sparse matrix; save full({sparse_keys[0]})")
    if object_keys := [key for keys in groups.values() for key in keys if variables[key] is None]:
        raise InputError(f"{object_keys[0]} is a string array or another object; save numbers, or text from cellstr")
    shapes = {name: specification.types[name].row_shape if len(keys) == 1 else () for name, keys in groups.items()}
    # The axes of size 1 are removed, so a file with one sample has no axis of rows.
    reading_names = [name for name in groups if specification.types[name].kind is ColumnKind.READING]
    found_shapes = {name: _get_shape(variables[keys[0]]) for name, keys in groups.items()}
    is_one_sample = () in found_shapes.values() or any(
        (shape := found_shapes[name]) and matches_input_shape(shape, _squeeze_shape(shapes[name]))
        for name in reading_names
    )
    arrays = {}
    for name, keys in groups.items():
        values = [[variables[key]] if is_one_sample else variables[key] for key in keys]
        columns = [_convert_variable(key, value, shapes[name]) for key, value in zip(keys, values, strict=True)]
        arrays[name] = specification.join_columns(name, columns)
    return arrays


def _read_variables(path: Path) -> Any:
    """pymatreader misreads two types of version 7.3: a single empty cell, and complex integers."""
    import h5py
    import pymatreader

    if not h5py.is_hdf5(path):
        return pymatreader.read_mat(str(path))
    with h5py.File(path) as file:
        return _read_hdf5_value(file)


def _read_hdf5_value(item: Any) -> Any:
    """Return a struct as a dictionary, several cells as a list, and None for an object of a class."""
    import h5py
    import scipy.sparse

    if "MATLAB_sparse" in item.attrs:
        return scipy.sparse.csc_array((1, 1))
    if isinstance(item, h5py.Group):
        return {key: _read_hdf5_value(value) for key, value in item.items() if not key.startswith("#")}
    if "MATLAB_object_decode" in item.attrs:
        return None
    if "MATLAB_empty" in item.attrs:
        return np.empty(0)
    array = item[()].T
    if array.dtype == object:
        values = [_read_hdf5_value(item.file[reference]) for reference in array.T.flat]
    elif item.attrs.get("MATLAB_class") == b"char":
        values = ["".join(map(chr, row.flat)) for row in np.atleast_2d(array)]
    else:
        return np.squeeze(array["real"] + np.complex64(1j) * array["imag"] if array.dtype.names else array)
    return values[0] if len(values) == 1 else values


def _iterate_fields(struct: Mapping[str, Any], keys: tuple[str, ...] = ()) -> Iterator[tuple[tuple[str, ...], Any]]:
    for key, value in struct.items():
        if isinstance(value, dict):
            yield from _iterate_fields(value, (*keys, key))
        elif not key.startswith("__"):
            yield (*keys, key), value


def _choose_heading(keys: tuple[str, ...], specification: ArraySpecification) -> str:
    """Return the longest known end of a field's path, such as `position.x` of `run.position.x`, or its last key."""
    return next(filter(specification.is_known_heading, (".".join(keys[i:]) for i in range(len(keys)))), keys[-1])


def _get_shape(value: Any) -> tuple[int, ...] | None:
    return None if isinstance(value, list) else np.shape(value)


def _squeeze_shape(shape: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(size for size in shape if size != 1)


def _is_one_point(row: Any, row_shape: tuple[int, ...]) -> bool:
    shape = _get_shape(row)
    return shape is not None and shape == (row_shape[1:-1] if np.iscomplexobj(row) else row_shape[1:])


def _convert_variable(key: str, value: Any, row_shape: tuple[int, ...]) -> NDArray[Any]:
    """Restore the axes of size 1."""
    if isinstance(value, list) and row_shape[:1] == (VARIABLE_LENGTH,):
        value = [np.asarray(row)[None] if _is_one_point(row, row_shape) else row for row in value]
    array = convert_to_array(key, value)
    if array.dtype.kind == "U":  # The rows of a character matrix are padded.
        return np.strings.rstrip(array, " ")
    if len(row_shape) > 1 and array.dtype != object and array.shape[1:] == _squeeze_shape(row_shape):
        return array.reshape(len(array), *row_shape)
    return array
