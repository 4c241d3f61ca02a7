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
    from sheafmesh.runtime.samples.files.matlab_values import UnreadableValue  # Imports SciPy and h5py.

    fields = _read_fields(path, specification)
    variables, groups = dict(fields), specification.group_headings([heading for heading, _ in fields])
    class_keys = {keys[0] for name, keys in groups.items() if specification.types[name].classes and len(keys) == 1}
    if class_keys:
        fields = _read_fields(path, specification, keeps_logicals=True)
        variables |= {key: _format_logicals(value) for key, value in fields if key in class_keys}
    for key in (key for keys in groups.values() for key in keys if isinstance(variables[key], UnreadableValue)):
        raise InputError(variables[key].message.format(key))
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
        # A flattened reading may be in either order, so it is left for validation to refuse.
        has_several_axes = len(_squeeze_shape(shapes[name])) > 1
        arrays[name] = columns[0] if has_several_axes else specification.join_columns(name, keys, columns)
    return arrays


def _read_fields(path: Path, specification: ArraySpecification, keeps_logicals: bool = False) -> list[tuple[str, Any]]:
    """Return the heading and the value of each variable or field."""
    from sheafmesh.runtime.samples.files.matlab_values import read_variables

    path.open("rb").close()  # Raises the usual errors for a path that cannot be read.
    try:
        fields = list(_iterate_fields(read_variables(path, keeps_logicals)))
    except Exception as error:  # SciPy and h5py have no common exception type.
        raise InputError(f"not a MATLAB file: {error!s:.200}") from error
    return [(_choose_heading(keys, specification), value) for keys, value in fields]


def _format_logicals(value: Any) -> Any:
    """Beside an empty cell, a logical would become a number, which is a class index."""
    if not isinstance(value, list):
        return value
    return [str(cell) if np.ndim(cell) == 0 and np.asarray(cell).dtype == bool else cell for cell in value]


def _iterate_fields(struct: Mapping[str, Any], keys: tuple[str, ...] = ()) -> Iterator[tuple[tuple[str, ...], Any]]:
    for key, value in struct.items():
        if isinstance(value, dict):
            yield from _iterate_fields(value, (*keys, key))
        else:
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
