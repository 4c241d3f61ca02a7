"""Reads the samples of a running node over HTTP, for `export.write_export`."""

import io
from collections.abc import Container, Iterable, Iterator
from contextlib import contextmanager
from tempfile import TemporaryFile

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.config.classes import list_class_ids
from sheafmesh.data.readings import matches_input_shape
from sheafmesh.runtime.samples.archives import read_npz, unpack_arrays
from sheafmesh.runtime.samples.batches import convert_samples
from sheafmesh.runtime.samples.export import SamplePass
from sheafmesh.runtime.samples.exported_classes import read_column_ids
from sheafmesh.storage.label_codec import LabelCodec
from sheafmesh.storage.ragged import is_ragged
from sheafmesh.storage.sample_encoding import StoredSample
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import get_tasks


@contextmanager
def open_downloaded_samples(config: NodeConfig, pages: Iterable[bytes]) -> Iterator[SamplePass]:
    """Yield a function that reads the samples of the exported `pages`. An anonymous file holds them meanwhile."""
    sizes: dict[str, int] = {}
    class_ids = list_class_ids(config.fleet.tasks)
    codec = LabelCodec(class_ids)

    def read_samples() -> Iterator[tuple[str, StoredSample]]:
        file.seek(0)
        for sample_id, size_bytes in sizes.items():
            yield sample_id, codec.expand_labels(codec.decode_sample(file.read(size_bytes)))

    with TemporaryFile() as file:
        for page in map(io.BytesIO, pages):
            column_ids = read_column_ids(page, class_ids)
            page_codec = LabelCodec({task: tuple((item,) for item in ids) for task, ids in column_ids.items()})
            sample_ids, batch = _decode_page(config, page, column_ids.keys())
            for sample_id, value in zip(sample_ids, page_codec.encode_samples(batch), strict=True):
                if sample_id not in sizes:  # It may have been evicted and stored again between two pages.
                    sizes[sample_id] = file.write(value)
        yield read_samples


def _decode_page(config: NodeConfig, page: io.BytesIO, class_tasks: Container[str]) -> tuple[list[str], SampleBatch]:
    """Labels of `class_tasks` and arrays of an earlier shape stay as they are: `config` cannot validate them."""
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
        if name in arrays and (name in class_tasks or arrays[name].shape[1:] != (task.label_size,)):
            labels[name], arrays[name] = arrays[name], np.full((row_count, task.label_size), np.nan)
    batch = convert_samples(config, arrays)
    return arrays["id"].tolist(), SampleBatch({**batch.inputs, **inputs}, {**batch.labels, **labels})
