"""A sample as the value of a database row. Equal samples give equal bytes, whatever their dtype and padding."""

import math
from collections.abc import Collection, Container, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np

from sheafmesh.storage.dtypes import FLOAT32_INDEX, STORED_DTYPES, find_dtype_indices, narrow_readings
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.ragged import build_ragged, is_ragged, pad_readings
from sheafmesh.storage.types import FloatArray, Readings, SampleBatch


class StoredArray(NamedTuple):
    """One sample's reading or label in row-major order. Format version 1 has no `dtype_index`."""

    shape: tuple[int, ...]
    data: bytes
    dtype_index: int = FLOAT32_INDEX

    @property
    def dtype(self) -> np.dtype[Any]:
        return STORED_DTYPES[self.dtype_index]

    def decode_values(self) -> Readings:
        """Return a read-only view of the values."""
        return np.frombuffer(self.data, STORED_DTYPES[self.dtype_index]).reshape(self.shape)


class ClassLabel(msgspec.Struct, frozen=True):
    """The classes of a label, sorted by id, and in `data` the float32 probability of each, which is not 0."""

    ids: tuple[str, ...]
    data: bytes

    @property
    def shape(self) -> tuple[int, ...]:
        return (len(self.ids),)

    @property
    def dtype(self) -> np.dtype[Any]:
        return STORED_DTYPES[FLOAT32_INDEX]

    def decode_values(self) -> Readings:
        """Return a read-only view of the probabilities, in the order of `ids`."""
        return np.frombuffer(self.data, self.dtype)


StoredLabel = StoredArray | ClassLabel


class StoredSample(NamedTuple):
    """One sample, without its missing readings and labels, and without padding."""

    inputs: dict[str, StoredArray]
    labels: dict[str, StoredLabel]

    def select_arrays(self, names: Sequence[str]) -> "StoredSample":
        """Return the sample with only the arrays in `names`, in that order."""
        inputs = {name: self.inputs[name] for name in names if name in self.inputs}
        return StoredSample(inputs, {name: self.labels[name] for name in names if name in self.labels})

    def merge_arrays(self, other: "StoredSample") -> "StoredSample":
        """Return the sample with the arrays of `other`, which replace those of the same name."""
        inputs, labels = self.inputs | other.inputs, self.labels | other.labels
        return StoredSample(dict(sorted(inputs.items())), dict(sorted(labels.items())))


decode_sample = msgspec.msgpack.Decoder(StoredSample).decode


def encode_samples(batch: SampleBatch, label_rows: Mapping[str, Iterator[StoredLabel | None]] = {}) -> Iterator[bytes]:
    """Yield the value of each row. A reading keeps its NaN, so one of variable length must have no padding.

    `label_rows` has, by task, the labels that are not stored as the vectors of `batch`.
    """
    inputs = {name: _encode_readings(batch.inputs[name]) for name in sorted(batch.inputs)}
    labels = {name: label_rows.get(name) or encode_labels(batch.labels[name]) for name in sorted(batch.labels)}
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
    for row, index, has_gap in zip(readings, find_dtype_indices(readings).tolist(), has_nan.tolist(), strict=True):
        if not row.size or (has_gap and np.isnan(row).all()):
            yield None
        else:
            values = np.where(np.isnan(row), np.nan, row) if has_gap else row  # Equal rows need equal bits.
            yield StoredArray(row.shape, values.astype(STORED_DTYPES[index], copy=False).tobytes(), index)


def round_sample(value: bytes) -> bytes:
    """Return the sample in float32, as format version 1 encodes it."""
    return msgspec.msgpack.encode(
        [
            {name: (array.shape, array.decode_values().astype("<f4").tobytes()) for name, array in arrays.items()}
            for arrays in decode_sample(value)
        ]
    )


class StackedSize:
    """The size of samples as arrays, in which one wide row widens all rows. The padding of readings is left out."""

    def __init__(self) -> None:
        self._row_count = 0
        self._row_bytes: dict[str, int] = {}
        self._readings: dict[str, tuple[int, np.dtype[Any]]] = {}

    def add_sample(self, sample_id: str, sample: StoredSample) -> int:
        """Count `sample`, and return the bytes of all samples so far."""
        self._row_count += 1
        sizes = {name: len(array.data) for name, array in sample.labels.items()} | {"id": np.str_(sample_id).nbytes}
        self._row_bytes |= {name: max(size, self._row_bytes.get(name, 0)) for name, size in sizes.items()}
        for name, array in sample.inputs.items():
            values = array.decode_values()
            value_count, dtype = self._readings.get(name, (0, values.dtype))
            self._readings[name] = value_count + values.size, np.promote_types(dtype, values.dtype)
        size_bytes = self._row_count * sum(self._row_bytes.values())
        for name, (value_count, dtype) in self._readings.items():
            is_even = name in sample.inputs and value_count == self._row_count * math.prod(sample.inputs[name].shape)
            size_bytes += value_count * (dtype if is_even else np.promote_types(dtype, np.float16)).itemsize
        return size_bytes


def stack_samples(samples: Sequence[StoredSample], padded_sensors: Container[str] = ()) -> SampleBatch:
    """Return a batch without the names that no sample has. Uneven readings are ragged, except in `padded_sensors`."""
    inputs = _stack_columns([row.inputs for row in samples], is_label=False)
    labels = _stack_columns([row.labels for row in samples], is_label=True)
    for sensor, rows in inputs.items():
        if sensor in padded_sensors or not is_ragged(rows):
            inputs[sensor] = narrow_readings(pad_readings(rows))
    return SampleBatch(inputs, {task: pad_readings(rows) for task, rows in labels.items()})


def verify_shapes(name: str, shapes: Collection[tuple[int, ...]], is_label: bool) -> None:
    """Raise `StorageError` unless the distinct `shapes` fit into one array. A padded label would read as no label."""
    first, last = min(shapes), max(shapes)
    if len({shape[1:] for shape in shapes}) > 1:
        raise StorageError(f"{name} has shapes from {first} to {last}; select the samples of one")
    if is_label and first != last:
        raise StorageError(f"{name} has labels of {first[0]} to {last[0]} values; select the samples of one size")


def _stack_columns(samples: Sequence[Mapping[str, StoredLabel]], is_label: bool) -> dict[str, Readings]:
    columns = {}
    for name in sorted({name for arrays in samples for name in arrays}):
        shapes = sorted({arrays[name].shape for arrays in samples if name in arrays})
        verify_shapes(name, shapes, is_label)
        missing_row = np.empty((0, *shapes[0][1:]), np.uint8)
        rows = [arrays[name].decode_values() if name in arrays else missing_row for arrays in samples]
        columns[name] = np.array(rows) if len({row.shape for row in rows}) == 1 else build_ragged(rows)
    return columns
