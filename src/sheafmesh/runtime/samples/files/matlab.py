"""Sample arrays from a MATLAB file of any version."""

from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import VARIABLE_LENGTH, InputError
from sheafmesh.runtime.samples.arrays import convert_to_array
from sheafmesh.runtime.samples.files.columns import ArraySpecification


def read_matlab_arrays(path: Path, specification: ArraySpecification) -> dict[str, NDArray[Any]]:
    """Return the node's arrays that the file has as variables or as fields of a struct. A cell holds one row."""
    import pymatreader

    path.open("rb").close()  # Raises the usual errors for a path that cannot be read.
    try:
        variables = _flatten_structs(pymatreader.read_mat(str(path)))
    except Exception as error:  # SciPy, h5py and pymatreader have no common exception type.
        raise InputError(f"not a MATLAB file: {error!s:.200}") from error
    arrays = {}
    for name, keys in specification.group_headings(list(variables)).items():
        shape = specification.row_shapes[name] if len(keys) == 1 else ()
        array = specification.join_columns(name, [_convert_variable(key, variables[key], shape) for key in keys])
        is_whole_number = name == "id" and array.dtype.kind == "f" and (array == array.round()).all()
        arrays[name] = array.astype(np.int64) if is_whole_number else array
    return arrays


def _flatten_structs(variables: dict[str, Any]) -> dict[str, Any]:
    flat = {key: value for key, value in variables.items() if not key.startswith("__")}
    for key, struct in list(flat.items()):
        if isinstance(struct, dict):
            del flat[key]
            flat |= {(f"{key}.{name}" if name in flat else name): value for name, value in struct.items()}
    return flat


def _convert_variable(key: str, value: Any, row_shape: tuple[int, ...]) -> NDArray[Any]:
    """Restore the axes of size 1, which the library removes."""
    if isinstance(value, list) and len(row_shape) > 1 and row_shape[0] == VARIABLE_LENGTH:
        value = [np.asarray(row)[None] if np.shape(row) == row_shape[1:] else row for row in value]
    array = np.atleast_1d(convert_to_array(key, value))
    if len(row_shape) > 1 and array.shape[1:] == tuple(size for size in row_shape if size != 1):
        return array.reshape(len(array), *row_shape)
    return array
