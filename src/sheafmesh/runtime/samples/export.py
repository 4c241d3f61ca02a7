"""Writes an export of any size in the format of `batches.encode_export`, with one pass over the samples per array."""

import math
import zipfile
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import repeat
from typing import IO, Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.config.classes import list_class_ids
from sheafmesh.runtime.samples.archives import LENGTHS_SUFFIX, MAX_PADDING_BYTES, VALUES_SUFFIX
from sheafmesh.runtime.samples.exported_classes import encode_class_comment
from sheafmesh.runtime.samples.normalized_powers import mark_normalized_labels
from sheafmesh.storage.label_codec import LabelCodec
from sheafmesh.storage.sample_encoding import ClassLabel, StoredSample, verify_shapes
from sheafmesh.tasks import get_tasks

# Each call yields the same ids and samples.
SamplePass = Callable[[], Iterable[tuple[str, StoredSample]]]
# An array's name, dtype and shape, and its values in consecutive parts.
_Member = tuple[str, DTypeLike, tuple[int, ...], Iterable[Any]]
_WRITE_BUFFER_BYTES = 2**20


@dataclass
class _Column:
    is_label: bool
    shape_counts: Counter[tuple[int, ...]] = field(default_factory=Counter)
    dtypes: set[np.dtype[Any]] = field(default_factory=set)


def write_export(file: IO[bytes], config: NodeConfig, read_samples: SamplePass) -> int:
    """Write the samples as an `.npz` archive, and return their number. Raise `InputError` if there are none.

    The samples are results of `LabelCodec.expand_labels`. Each unlisted class id gets a column after the task's own.
    """
    return _write_samples(file, config, read_samples, LabelCodec(list_class_ids(config.fleet.tasks)))


def _write_samples(file: IO[bytes], config: NodeConfig, read_samples: SamplePass, codec: LabelCodec) -> int:
    columns, row_count, id_length = dict[str, _Column](), 0, 1
    unlisted_ids: dict[str, set[str]] = {}
    for sample_id, sample in read_samples():
        row_count, id_length = row_count + 1, max(id_length, len(sample_id))
        for name, array in (sample.inputs | sample.labels).items():
            column = columns.get(name) or columns.setdefault(name, _Column(name in sample.labels))
            column.shape_counts[array.shape] += 1
            column.dtypes.add(array.dtype)
            if isinstance(array, ClassLabel):
                unlisted_ids.setdefault(name, set()).update(array.ids)
    if not row_count:
        raise InputError("no stored sample is selected")
    if unlisted_ids:
        wider_codec = codec.add_unlisted_ids(unlisted_ids)

        def read_widened_samples() -> Iterator[tuple[str, StoredSample]]:
            return ((sample_id, wider_codec.widen_labels(sample)) for sample_id, sample in read_samples())

        return _write_samples(file, config, read_widened_samples, wider_codec)
    members: list[_Member] = [("id", f"<U{id_length}", (row_count,), (key for key, _ in read_samples()))]
    for name, column in sorted(columns.items(), key=lambda item: (item[1].is_label, item[0])):
        verify_shapes(name, column.shape_counts, column.is_label)
        members += _list_members(name, column, row_count, read_samples)
    label_sizes = {name: min(column.shape_counts)[0] for name, column in columns.items() if column.is_label}
    if len(label_sizes) == len(columns):
        members.append((config.sensors[0], np.float32, (row_count,), repeat(np.nan, row_count)))
    if not label_sizes:
        name, task = next(iter(get_tasks(config).items()))
        size = label_sizes[name] = task.label_size
        members.append((name, np.float32, (row_count, size), repeat(np.full(size, np.nan), row_count)))
    marked = mark_normalized_labels(config, dict.fromkeys(label_sizes, np.empty(0, np.float32)), only_decibels=True)
    members += [(name, np.bool_, (row_count,), repeat(True, row_count)) for name in marked if name not in label_sizes]
    with zipfile.ZipFile(file, "w") as archive:
        archive.comment = encode_class_comment(codec.list_column_ids())
        for member in members:
            _write_member(archive, *member)
    return row_count


def _list_members(name: str, column: _Column, row_count: int, read_samples: SamplePass) -> list[_Member]:
    max_length, *point_shape = max(column.shape_counts)

    def read_rows(min_length: int = 0) -> Iterator[NDArray[Any]]:
        for _, sample in read_samples():
            array = (sample.labels if column.is_label else sample.inputs).get(name)
            yield (row := array.decode_values() if array else np.empty(0))
            if len(row) < min_length:
                yield np.full((min_length - len(row), *point_shape), np.nan)

    dtype = np.result_type(*column.dtypes)
    total_length = sum(shape[0] * count for shape, count in column.shape_counts.items())
    padding_bytes = (row_count * max_length - total_length) * math.prod(point_shape) * dtype.itemsize
    if padding_bytes > MAX_PADDING_BYTES and not column.is_label:
        return [
            (name + VALUES_SUFFIX, dtype, (total_length, *point_shape), read_rows()),
            (name + LENGTHS_SUFFIX, np.intp, (row_count,), map(len, read_rows())),
        ]
    dtype = np.result_type(np.float16, *column.dtypes) if padding_bytes else dtype
    return [(name, dtype, (row_count, max_length, *point_shape), read_rows(max_length))]


def _write_member(
    archive: zipfile.ZipFile, name: str, dtype: DTypeLike, shape: tuple[int, ...], parts: Iterable[Any]
) -> None:
    with archive.open(f"{name}.npy", "w", force_zip64=True) as member:
        header = {"descr": np.dtype(dtype).str, "fortran_order": False, "shape": shape}
        np.lib.format.write_array_header_1_0(member, header)
        buffer = bytearray()
        for part in parts:
            buffer += np.asarray(part, dtype).tobytes()
            if len(buffer) >= _WRITE_BUFFER_BYTES:
                member.write(buffer)
                buffer.clear()
        member.write(buffer)
