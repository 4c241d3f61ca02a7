"""Reads the arrays of sample files: NumPy, MATLAB, CSV and Parquet."""

from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError, check_unique, prefix_input_errors
from sheafmesh.runtime.samples.archives import read_npz, unpack_arrays
from sheafmesh.runtime.samples.exported_classes import apply_class_order
from sheafmesh.runtime.samples.files.columns import ArraySpecification, log_ignored_headings
from sheafmesh.runtime.samples.files.csv_file import read_csv_arrays
from sheafmesh.runtime.samples.files.matlab import read_matlab_arrays
from sheafmesh.runtime.samples.files.parquet import read_parquet_arrays
from sheafmesh.runtime.samples.merged_classes import CLASS_ID_SUFFIX
from sheafmesh.runtime.samples.normalized_powers import NORMALIZED_SUFFIX

__all__ = ["ArraySpecification", "read_array_files"]

Arrays = dict[str, NDArray[Any]]

# A file with any other suffix is an .npz archive.
_READERS = {
    **dict.fromkeys((".csv", ".tsv", ".txt"), read_csv_arrays),
    **dict.fromkeys((".parquet", ".pq"), read_parquet_arrays),
    ".mat": read_matlab_arrays,
}
_WORKBOOK_SUFFIXES = (".xlsx", ".xls", ".ods")


def read_array_files(paths: Sequence[Path], specification: ArraySpecification) -> Iterator[tuple[str, Arrays]]:
    """Yield the name and the arrays of each file, and of all `.npy` files together, which their stems name."""
    for path in paths:
        if path.suffix.lower() in _WORKBOOK_SUFFIXES:
            raise InputError(f"{path}: a workbook cannot be read; save the sheet as CSV in UTF-8")
    array_paths = [path for path in paths if path.suffix.lower() == ".npy"]
    check_unique(".npy files", (path.stem for path in array_paths))
    readers = {
        str(path): partial(_READERS.get(path.suffix.lower(), _read_npz_arrays), path, specification)
        for path in paths
        if path not in array_paths
    }
    if array_paths:
        readers[", ".join(map(str, array_paths))] = partial(_read_npy_arrays, array_paths, specification)
    for name, read_arrays in readers.items():
        with prefix_input_errors(name):
            arrays = read_arrays()
        yield name, arrays


def _read_npz_arrays(path: Path, specification: ArraySpecification) -> Arrays:
    with path.open("rb") as file:
        arrays = apply_class_order(file, unpack_arrays(read_npz(file)), specification.class_ids)
    return _rename_arrays(arrays, specification)


def _read_npy_arrays(paths: Sequence[Path], specification: ArraySpecification) -> Arrays:
    arrays = {}
    for path in paths:
        with path.open("rb") as file:
            try:
                arrays[path.stem] = np.lib.format.read_array(file, allow_pickle=False)
            except Exception as error:  # NumPy's header parser has no single exception type.
                raise InputError(f"{path.name} is not an .npy file of numbers or strings: {error!s:.200}") from error
    return _rename_arrays(arrays, specification)


def _rename_arrays(arrays: Mapping[str, NDArray[Any]], specification: ArraySpecification) -> Arrays:
    """Without `--columns`, every array must have one of the fleet's names, which validation checks."""
    markers = {name: array for name, array in arrays.items() if name.endswith((NORMALIZED_SUFFIX, CLASS_ID_SUFFIX))}
    arrays = {name: array for name, array in arrays.items() if name not in markers}
    if specification.columns:
        arrays = specification.join_arrays(arrays)
    else:
        log_ignored_headings([name for name in arrays if name in specification.other_names])
        arrays = {name: array for name, array in arrays.items() if name not in specification.other_names}
    for marker_name, marker in markers.items():
        sources = {name: specification.columns.get(name, [name]) for name in arrays}
        marked_name, separator, suffix = marker_name.rpartition(":")
        for name in (name for name in sources if list(sources[name]) == [marked_name]):
            arrays[name + separator + suffix] = marker
    return arrays
