"""Sample arrays from a Parquet file."""

from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError
from sheafmesh.runtime.samples.arrays import convert_to_array, unpack_rows
from sheafmesh.runtime.samples.files.columns import ArraySpecification, ColumnKind, ColumnType
from sheafmesh.runtime.samples.files.headings import Suffix, order_suffixes
from sheafmesh.storage.ragged import build_ragged, is_ragged


def read_parquet_arrays(path: Path, specification: ArraySpecification) -> dict[str, NDArray[Any]]:
    """Return the node's arrays that the table has. A column or a struct's field holds scalars or nested lists."""
    import pyarrow.parquet

    with path.open("rb") as file:
        try:
            parquet_file = pyarrow.parquet.ParquetFile(file)
            fields = [part for field in parquet_file.schema_arrow for part in field.flatten()]
            ranges = _read_index_ranges(parquet_file)
            groups = specification.group_headings([*(field.name for field in fields), *ranges])
            headings = {heading for group in groups.values() for heading in group}
            table = parquet_file.read(list(headings - ranges.keys())).flatten()
            for heading in headings & ranges.keys():
                table = table.append_column(heading, pyarrow.array(ranges[heading]))
        except (pyarrow.ArrowException, OSError) as error:
            raise InputError(f"not a Parquet file: {error!s:.200}") from error
    arrays = {}
    for name, group in groups.items():
        columns = [_convert_column(key, table[key].combine_chunks(), specification.types[name]) for key in group]
        arrays[name] = specification.join_columns(name, group, columns)
    return arrays


def _read_index_ranges(parquet_file: Any) -> dict[str, range]:
    """pandas keeps an index of evenly spaced integers in the metadata, and ignores one of another length."""
    schema = parquet_file.schema_arrow
    indices = [index for index in (schema.pandas_metadata or {}).get("index_columns", ()) if isinstance(index, dict)]
    ranges = {index["name"]: range(index["start"], index["stop"], index["step"]) for index in indices}
    return {
        name: values
        for name, values in ranges.items()
        if isinstance(name, str) and name not in schema.names and len(values) == parquet_file.metadata.num_rows
    }


def _convert_column(heading: str, column: Any, column_type: ColumnType) -> NDArray[Any]:
    import pyarrow

    if isinstance(column.type, pyarrow.FixedShapeTensorType):
        return _convert_tensors(_convert_values(heading, column.storage), column.type.shape, column.type.permutation)
    if pyarrow.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    # NumPy would turn booleans with nulls into class indices, and round large decimal ids.
    is_class_name = pyarrow.types.is_boolean(column.type) and column_type.classes
    is_text_id = pyarrow.types.is_decimal(column.type) or pyarrow.types.is_timestamp(column.type)
    if is_class_name or (is_text_id and column_type.kind is ColumnKind.ID):
        column = column.cast(pyarrow.string())
    return _convert_values(heading, getattr(column, "storage", column))


def _convert_tensors(rows: NDArray[Any], shape: list[int], permutation: list[int] | None) -> NDArray[Any]:
    """Flat rows are stored in the physical `shape`. Logical axis i is physical axis `permutation[i]`."""
    axes = permutation or list(range(len(shape)))
    if rows.ndim == 2:
        return rows.reshape(len(rows), *shape).transpose(0, *(axis + 1 for axis in axes))
    if not is_ragged(rows):
        return rows
    missing_row = np.empty(shape, np.uint8).transpose(axes)[:0]
    return build_ragged([row.reshape(shape).transpose(axes) if len(row) else missing_row for row in rows])


def _convert_values(heading: str, column: Any) -> NDArray[Any]:
    """Convert scalars or nested lists, without a Python object for each inner list."""
    import pyarrow

    if pyarrow.types.is_struct(column.type):  # The points of a cloud.
        names = [field.name for field in column.type]
        if (order := order_suffixes([Suffix(name.casefold()) for name in names], (len(names),), ())) is None:
            raise InputError(f"{heading}: the order of the fields {names!s:.80} is unknown; save each point as a list")
        return np.stack([_convert_values(heading, column.flatten()[index]) for index in order], axis=-1)
    if not hasattr(column.type, "value_field"):
        return convert_to_array(heading, column.to_numpy(zero_copy_only=False))
    lengths = column.value_lengths().fill_null(0).to_numpy()
    values = _convert_values(heading, column.flatten())
    if is_ragged(values):
        raise InputError(f"{heading}: its inner lists differ in length: {sorted(set(map(len, values)))!s:.80}")
    if not lengths.any():
        return np.full(len(lengths), np.nan)
    if (lengths == lengths[0]).all():
        return values.reshape(len(lengths), lengths[0], *values.shape[1:])
    return unpack_rows(values, lengths)
