"""Sample arrays from a MATLAB file of any version."""

from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import VARIABLE_LENGTH, InputError
from sheafmesh.data.readings import matches_input_shape
from sheafmesh.runtime.samples.arrays import COMPLEX_PART_COUNT, convert_to_array
from sheafmesh.runtime.samples.files.columns import ArraySpecification, ColumnKind, ColumnType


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
    types = {name: _get_variable_type(specification.types[name], len(keys)) for name, keys in groups.items()}
    is_one_sample = _count_samples({keys[0]: (variables[keys[0]], types[name]) for name, keys in groups.items()}) == 1
    arrays = {}
    for name, keys in groups.items():
        shape = types[name].row_shape
        columns = [_convert_variable(key, variables[key], shape, is_one_sample) for key in keys]
        # A flattened reading may be in either order, so it is left for validation to refuse.
        has_several_axes = len(keys) == 1 and len(_squeeze_shape(shape)) > 1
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


def _get_variable_type(array_type: ColumnType, variable_count: int) -> ColumnType:
    """Return the type of each variable of an array. Several are the slices of its last axis, or its single values."""
    if variable_count == 1:
        return array_type
    shape = array_type.row_shape
    return array_type._replace(row_shape=shape[:-1] if shape[-1:] == (variable_count,) else ())


def _count_samples(variables: Mapping[str, tuple[Any, ColumnType]]) -> int | None:
    """Return the number of samples that fits the shapes of all `variables`, or None if there is none."""
    candidates = list(filter(None, (_list_sample_counts(*item) for item in variables.values())))
    counts = sorted(set.intersection(*candidates)) if candidates else []
    if len(counts) > 1:
        shapes = ", ".join(f"{key} {np.shape(value)}" for key, (value, _) in variables.items())
        raise InputError(
            f"the shapes of {shapes:.200} fit both {counts[0]} and {counts[-1]} samples; add a variable id with one "
            "value for each sample"
        )
    return counts[0] if counts else None


def _list_sample_counts(value: Any, column_type: ColumnType) -> set[int]:
    """Return each number of samples for which `value` has the shape of `column_type`."""
    if isinstance(value, list):
        return {len(value)}
    if isinstance(value, str):
        return {1}
    if not value.size:
        return set()
    row_shapes, counts = [_get_real_shape(value, column_type.row_shape)], set()
    if column_type.kind is not ColumnKind.READING:
        row_shapes.append(())  # An index, or an id.
    for row_shape in row_shapes:
        if _match_shape(value.shape[1:], row_shape) is not None:
            counts.add(len(value))
        if not _squeeze_shape(row_shape) and value.squeeze().ndim == 1:  # A vector may have either orientation.
            counts.add(value.size)
        if _match_shape(value.shape, row_shape) is not None or (len(row_shape) == 1 and _is_vector(value, row_shape)):
            counts.add(1)
    return counts


def _is_vector(value: NDArray[Any], row_shape: tuple[int, ...]) -> bool:
    return value.squeeze().ndim <= 1 and matches_input_shape((value.size,), row_shape)


def _get_real_shape(value: Any, row_shape: tuple[int, ...]) -> tuple[int, ...]:
    """Return `row_shape` without the axis of the real and imaginary parts, if `value` is complex."""
    if not np.iscomplexobj(value):
        return row_shape
    return row_shape[:-1] if row_shape[-1:] == (COMPLEX_PART_COUNT,) else row_shape[1:]


def _match_shape(shape: tuple[int, ...], row_shape: tuple[int, ...]) -> tuple[int, ...] | None:
    """Return `shape` with the axes of `row_shape` if it matches. MATLAB adds or omits last axes of size 1."""
    if _squeeze_shape(shape[len(row_shape) :]):
        return None
    padded = (*shape, *[1] * len(row_shape))[: len(row_shape)]
    return padded if not row_shape or matches_input_shape(padded, row_shape) else None


def _squeeze_shape(shape: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(size for size in shape if size != 1)


def _is_one_point(row: Any, row_shape: tuple[int, ...]) -> bool:
    return not isinstance(row, list) and np.shape(row) == _get_real_shape(row, row_shape)[1:]


def _convert_variable(key: str, value: Any, row_shape: tuple[int, ...], is_one_sample: bool) -> NDArray[Any]:
    """Return the rows of a variable. Axes of size 1 may be surplus or absent."""
    if isinstance(value, np.ndarray):
        shape = _match_shape(value.shape[1:], _get_real_shape(value, row_shape))
        if shape and value.size and is_one_sample == (len(value) == 1):
            return value.reshape(len(value), *shape)
        value = np.squeeze(value)
    value = [value] if is_one_sample else value
    if isinstance(value, list) and row_shape[:1] == (VARIABLE_LENGTH,):
        value = [np.asarray(row)[None] if _is_one_point(row, row_shape) else row for row in value]
    array = convert_to_array(key, value)
    if array.dtype.kind == "U":  # The rows of a character matrix are padded.
        return np.strings.rstrip(array, " ")
    if len(row_shape) > 1 and array.dtype != object and array.shape[1:] == _squeeze_shape(row_shape):
        return array.reshape(len(array), *row_shape)
    return array
