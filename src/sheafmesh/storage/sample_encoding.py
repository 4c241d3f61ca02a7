"""A sample as the value of a database row. Equal samples give equal bytes, whatever their dtype and padding."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from sheafmesh.storage.dtypes import FLOAT32_INDEX, STORED_DTYPES, find_dtype_indices, narrow_readings
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.ragged import build_ragged, is_ragged
from sheafmesh.storage.types import FloatArray, Readings, SampleBatch


class StoredArray(NamedTuple):
    """One sample's reading or label in row-major order. Format version 1 has no `dtype_index`."""

    shape: tuple[int, ...]
    data: bytes
    dtype_index: int = FLOAT32_INDEX

    def decode_values(self) -> Readings:
        """Return a read-only view of the values."""
        return np.frombuffer(self.data, STORED_DTYPES[self.dtype_index]).reshape(self.shape)


class StoredSample(NamedTuple):
    """One sample, without its missing readings and labels, and without padding."""

    inputs: dict[str, StoredArray]
    labels: dict[str, StoredArray]


decode_sample = msgspec.msgpack.Decoder(StoredSample).decode


def encode_samples(batch: SampleBatch) -> Iterator[bytes]:
    """Yield the value of each row."""
    inputs = {name: _encode_readings(batch.inputs[name]) for name in sorted(batch.inputs)}
    labels = {name: encode_labels(batch.labels[name]) for name in sorted(batch.labels)}
    for _ in range(len(batch)):
        yield msgspec.msgpack.encode(
            [{name: row for name, rows in columns.items() if (row := next(rows))} for columns in (inputs, labels)]
        )


def encode_labels(labels: FloatArray) -> Iterator[StoredArray | None]:
    """Yield each row of `labels`, or None if it has no value."""
    is_nan = np.isnan(labels)
    values = np.where(is_nan, np.nan, labels).astype("<f4", copy=False)
    for row, is_missing in zip(values, np.asarray(is_nan.all(axis=1)).tolist(), strict=True):
        yield None if is_missing else StoredArray(row.shape, row.tobytes())


def _encode_readings(readings: Readings) -> Iterator[StoredArray | None]:
    if is_ragged(readings):
        yield from (next(_encode_readings(row[None])) for row in readings)
        return
    has_nan = np.zeros(len(readings), np.bool_)
    if readings.dtype.kind == "f":
        has_nan = np.isnan(readings.min(axis=tuple(range(1, readings.ndim)), initial=0))
    for row, index, is_padded in zip(readings, find_dtype_indices(readings).tolist(), has_nan.tolist(), strict=True):
        if not row.size:
            yield None
        elif is_padded:
            yield _encode_padded_reading(row)
        else:
            yield StoredArray(row.shape, row.astype(STORED_DTYPES[index], copy=False).tobytes(), index)


def _encode_padded_reading(reading: Readings) -> StoredArray | None:
    """Remove the trailing NaN along axis 0. A reading with no value, or with an incomplete point, is missing."""
    is_nan = np.isnan(reading).reshape(len(reading), -1)
    is_present = ~is_nan.all(axis=1)
    if not is_present.any() or is_nan[is_present].any():
        return None
    values = reading[: np.flatnonzero(is_present)[-1] + 1]
    index = int(find_dtype_indices(values[None])[0])
    return StoredArray(values.shape, values.astype(STORED_DTYPES[index]).tobytes(), index)


def round_sample(value: bytes) -> bytes:
    """Return the sample in float32, as format version 1 encodes it."""
    return msgspec.msgpack.encode(
        [
            {name: (array.shape, array.decode_values().astype("<f4").tobytes()) for name, array in arrays.items()}
            for arrays in decode_sample(value)
        ]
    )


def stack_samples(samples: Sequence[StoredSample], is_padded: bool = True) -> SampleBatch:
    """Return a batch. A name that no sample has is absent. Uneven readings are padded with NaN, or else ragged."""

    def collect_columns(rows: Sequence[Mapping[str, StoredArray]]) -> Iterable[tuple[str, list[StoredArray | None]]]:
        for name in sorted({name for row in rows for name in row}):
            yield name, [row.get(name) for row in rows]

    def stack_readings(name: str, arrays: Sequence[StoredArray | None]) -> Readings:
        if is_padded or len({array and array.shape for array in arrays}) == 1:
            return narrow_readings(_stack_arrays(name, arrays))
        missing_row = np.empty((0, *_list_shapes(name, arrays)[0][1:]), np.uint8)
        return build_ragged([array.decode_values() if array else missing_row for array in arrays])

    return SampleBatch(
        {name: stack_readings(name, arrays) for name, arrays in collect_columns([row.inputs for row in samples])},
        {name: _stack_arrays(name, arrays) for name, arrays in collect_columns([row.labels for row in samples])},
    )


def _list_shapes(name: str, arrays: Sequence[StoredArray | None]) -> list[tuple[int, ...]]:
    """Return the distinct shapes in ascending order, or raise if they differ beyond their first axis."""
    shapes = sorted({array.shape for array in arrays if array})
    if len({shape[1:] for shape in shapes}) > 1:
        raise StorageError(f"the samples of {name} have shapes from {shapes[0]} to {shapes[-1]}; select those of one")
    return shapes


def _stack_arrays(name: str, arrays: Sequence[StoredArray | None]) -> Readings:
    formats = {(array.shape, array.dtype_index) for array in arrays if array}
    shapes = _list_shapes(name, arrays)
    dtype = np.result_type(*{STORED_DTYPES[index] for _, index in formats})
    if len(formats) == 1 and all(arrays):
        data = bytearray().join(array.data for array in arrays if array)
        return np.frombuffer(data, dtype).reshape(len(arrays), *shapes[0])
    stacked = np.empty((len(arrays), *shapes[-1]), dtype)
    if len(shapes) > 1 or not all(arrays):
        stacked = np.full(stacked.shape, math.nan, np.result_type(dtype, np.float16))
    for row, array in zip(stacked, arrays, strict=True):
        if array:
            row[: array.shape[0]] = array.decode_values()
    return stacked
