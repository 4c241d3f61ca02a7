"""Reads the samples of a running node over HTTP, for `export.write_export`."""

import io
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from tempfile import TemporaryFile

from sheafmesh.config import NodeConfig
from sheafmesh.runtime.samples.archives import read_npz, unpack_arrays
from sheafmesh.runtime.samples.batches import convert_samples
from sheafmesh.runtime.samples.class_order import apply_class_order
from sheafmesh.runtime.samples.export import SamplePass
from sheafmesh.storage.fingerprints import get_class_names
from sheafmesh.storage.sample_encoding import StoredSample, decode_sample, encode_samples


@contextmanager
def open_downloaded_samples(config: NodeConfig, pages: Iterable[bytes]) -> Iterator[SamplePass]:
    """Yield a function that reads the samples of the exported `pages`, which an anonymous file holds meanwhile."""
    sizes: dict[str, int] = {}

    def read_samples() -> Iterator[tuple[str, StoredSample]]:
        file.seek(0)
        for sample_id, size_bytes in sizes.items():
            yield sample_id, decode_sample(file.read(size_bytes))

    with TemporaryFile() as file:
        for page in map(io.BytesIO, pages):
            arrays = apply_class_order(page, unpack_arrays(read_npz(page)), get_class_names(config))
            values = encode_samples(convert_samples(config, arrays))
            for sample_id, value in zip(arrays["id"].tolist(), values, strict=True):
                if sample_id not in sizes:  # It may have been evicted and stored again between two pages.
                    sizes[sample_id] = file.write(value)
        yield read_samples
