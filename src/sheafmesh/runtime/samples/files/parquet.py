"""Sample arrays from a Parquet file."""

from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from sheafmesh.config import InputError
from sheafmesh.runtime.samples.arrays import convert_to_array
from sheafmesh.runtime.samples.files.columns import ArraySpecification


def read_parquet_arrays(path: Path, specification: ArraySpecification) -> dict[str, NDArray[Any]]:
    """Return the node's arrays that the table has. A column holds scalars, or lists nested as its array's rows."""
    import pyarrow.parquet

    with path.open("rb") as file:
        try:
            parquet_file = pyarrow.parquet.ParquetFile(file)
            groups = specification.group_headings(parquet_file.schema_arrow.names)
            table = parquet_file.read(list({heading for group in groups.values() for heading in group}))
        except (pyarrow.ArrowException, OSError) as error:
            raise InputError(f"not a Parquet file: {error!s:.200}") from error
    return {
        name: specification.join_columns(name, [_convert_column(key, table[key].combine_chunks()) for key in group])
        for name, group in groups.items()
    }


def _convert_column(name: str, column: Any) -> NDArray[Any]:
    """Nested lists of equal lengths are reshaped, without a Python object for each."""
    column = getattr(column, "storage", column)  # An extension type, such as a tensor, wraps a list.
    values, shape = column, [len(column)]
    while hasattr(values, "value_lengths"):
        lengths = values.value_lengths().unique()
        if values.null_count or len(lengths) != 1:
            return convert_to_array(name, column.to_numpy(zero_copy_only=False))
        values = values.flatten()
        shape.append(lengths[0].as_py())
    array = convert_to_array(name, values.to_numpy(zero_copy_only=False))
    return array.reshape(*shape, *array.shape[1:])
