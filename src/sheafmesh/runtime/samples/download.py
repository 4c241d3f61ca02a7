"""Reads the samples of a running node over HTTP, for `export.write_export`."""

import io
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from tempfile import TemporaryFile

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.data.readings import matches_input_shape
from sheafmesh.runtime.samples.archives import read_npz, unpack_arrays
from sheafmesh.runtime.samples.batches import convert_samples
from sheafmesh.runtime.samples.class_order import apply_class_order, build_class_list, read_class_lists
from sheafmesh.runtime.samples.export import SamplePass
from sheafmesh.storage.fingerprints import get_class_names
from sheafmesh.storage.ragged import is_ragged
from sheafmesh.storage.sample_encoding import StoredSample, decode_sample, encode_samples
from sheafmesh.storage.types import ClassList, SampleBatch
from sheafmesh.tasks import get_tasks


@contextmanager
def open_downloaded_samples(
    config: NodeConfig, pages: Iterable[bytes]
) -> Iterator[tuple[SamplePass, dict[str, list[ClassList]]]]:
    """Yield a function that reads the samples of the exported `pages`, and the classes of their labels' sizes.

    An anonymous file holds the samples meanwhile.
    """
    sizes: dict[str, int] = {}
    class_lists = {task: [build_class_list(names)] for task, names in get_class_names(config).items() if names}

    def read_samples() -> Iterator[tuple[str, StoredSample]]:
        file.seek(0)
        for sample_id, size_bytes in sizes.items():
            yield sample_id, decode_sample(file.read(size_bytes))

    with TemporaryFile() as file:
        for page in map(io.BytesIO, pages):
            for task, item in read_class_lists(page).items():
                if task in class_lists and all(len(item.keys) != len(known.keys) for known in class_lists[task]):
                    class_lists[task].append(item)
            sample_ids, batch = _decode_page(config, page)
            for sample_id, value in zip(sample_ids, encode_samples(batch), strict=True):
                if sample_id not in sizes:  # It may have been evicted and stored again between two pages.
                    sizes[sample_id] = file.write(value)
        yield read_samples, class_lists


def _decode_page(config: NodeConfig, page: io.BytesIO) -> tuple[list[str], SampleBatch]:
    """Arrays of an earlier `input_shape` or label size stay as they are, since `config` cannot validate them."""
    arrays = unpack_arrays(read_npz(page))
    inputs, labels, row_count = {}, {}, len(arrays["id"])
    for sensor in filter(arrays.__contains__, config.sensors):
        shapes = (
            {row.shape for row in arrays[sensor] if row.size}
            if is_ragged(arrays[sensor])
            else {arrays[sensor].shape[1:]}
        )
        if not all(matches_input_shape(shape, config.get_input_shape(sensor)) for shape in shapes - {()}):
            inputs[sensor], arrays[sensor] = arrays[sensor], np.full(row_count, np.nan)
    for name, task in get_tasks(config).items():
        if name in arrays and arrays[name].shape[1:] != (task.label_size,):
            labels[name], arrays[name] = arrays[name], np.full((row_count, task.label_size), np.nan)
    batch = convert_samples(config, apply_class_order(page, arrays, get_class_names(config)))
    return arrays["id"].tolist(), SampleBatch({**batch.inputs, **inputs}, {**batch.labels, **labels})
