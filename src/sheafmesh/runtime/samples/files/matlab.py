"""Sample arrays from a MATLAB file of any version."""

from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import VARIABLE_LENGTH, InputError
from sheafmesh.runtime.samples.arrays import convert_to_array
from sheafmesh.runtime.samples.files.columns import ArraySpecification, ColumnKind


def read_matlab_arrays(path: Path, specification: ArraySpecification) -> dict[str, NDArray[Any]]:
    """Return the node's arrays that the file has as variables or as fields of structs. A cell holds one row."""
    import pymatreader
    import scipy.sparse

    path.open("rb").close()  # Raises the usual errors for a path that cannot be read.
    try:
        fields = list(_iterate_fields(pymatreader.read_mat(str(path))))
    except Exception as error:  # SciPy, h5py and pymatreader have no common exception type.
        raise InputError(f"not a MATLAB file: {error!s:.200}") from error
    headings = [_choose_heading(keys, specification) for keys, _ in fields]
    variables = {heading: value for heading, (_, value) in zip(headings, fields, strict=True)}
    groups = specification.group_headings(headings)
    if sparse_keys := [key for keys in groups.values() for key in keys if scipy.sparse.issparse(variables[key])]:
        raise InputError(f"{sparse_keys[0]} is a sparse matrix; save full({sparse_keys[0]})")
    shapes = {name: specification.types[name].row_shape if len(keys) == 1 else () for name, keys in groups.items()}
    # The library removes the axes of size 1, so a file with one sample has no axis of rows.
    is_one_sample = any(
        _get_shape(variables[keys[0]]) in ((), _squeeze_shape(shapes[name]) if is_reading else ())
        for name, keys in groups.items()
        for is_reading in [specification.types[name].kind is ColumnKind.READING]
    )
    arrays = {}
    for name, keys in groups.items():
        values = [[variables[key]] if is_one_sample else variables[key] for key in keys]
        columns = [_convert_variable(key, value, shapes[name]) for key, value in zip(keys, values, strict=True)]
        arrays[name] = specification.join_columns(name, columns)
    return arrays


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


def _convert_variable(key: str, value: Any, row_shape: tuple[int, ...]) -> NDArray[Any]:
    """Restore the axes of size 1."""
    if isinstance(value, list) and row_shape[:1] == (VARIABLE_LENGTH,):
        value = [np.asarray(row)[None] if _get_shape(row) == row_shape[1:] else row for row in value]
    array = convert_to_array(key, value)
    if len(row_shape) > 1 and array.dtype != object and array.shape[1:] == _squeeze_shape(row_shape):
        return array.reshape(len(array), *row_shape)
    return array
