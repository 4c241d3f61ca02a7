"""A node reads its own export again, and an unedited one changes nothing."""

import io
import tracemalloc
import zipfile

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.runtime.samples import batches
from sheafmesh.runtime.samples.archives import read_npz, write_npz
from sheafmesh.runtime.samples.download import open_downloaded_samples
from sheafmesh.runtime.samples.export import write_export
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.ragged import build_ragged
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.storage.test_repeated_ingest import build_class_config
from tests.storage.test_sample_identity import FULL_BATCH, GIVEN_IDS, select_arrays
from tests.support import CONFIG


def test_labels_of_two_sizes_are_not_padded():
    store = MemoryStore()
    store.add_samples(GIVEN_IDS, FULL_BATCH)
    store.add_samples(["new"], SampleBatch(FULL_BATCH.select_rows([0]).inputs, {"beam": np.ones((1, 8), np.float32)}))
    with pytest.raises(StorageError, match="beam has labels of 4 to 8 values"):
        store.export_samples(SampleSelection())


@pytest.mark.parametrize("names", [FULL_BATCH.array_names, ("position", "blockage"), ("radar", "beam")])
def test_export_fits_a_node_that_lost_a_sensor_and_a_task(names):
    config, store = replace(CONFIG, sensors=("position",), tasks=("beam",)), MemoryStore()
    store.add_samples(GIVEN_IDS, select_arrays(*names))
    body = batches.encode_export(config, *store.export_samples(SampleSelection(), array_names=("position", "beam")))

    assert store.add_samples(*batches.decode_samples(config, body)).duplicate_count == len(GIVEN_IDS)
    assert store.relabel_samples(*batches.decode_labels(config, body)[:2]) == 0


def test_arrays_may_have_the_names_of_numpy_parameters():
    write_npz(buffer := io.BytesIO(), {"file": np.arange(2), "allow_pickle": np.arange(2)})
    assert list(read_npz(buffer)) == ["file", "allow_pickle"]


def stream_export(store, file):
    with store.open_samples(SampleSelection(), FULL_BATCH.array_names) as read_samples:
        return write_export(file, CONFIG, read_samples)


def create_clouds(lengths, scale):
    clouds = build_ragged([scale * np.arange(3.0 * length).reshape(-1, 3) % 200 for length in lengths])
    return SampleBatch({"radar": clouds}, {"beam": np.where(np.c_[lengths] == 2, np.nan, np.ones(4, np.float32))})


@pytest.mark.parametrize(
    "batch",
    [FULL_BATCH, create_clouds([0, 0], 1), select_arrays("radar")]
    + [create_clouds(lengths, scale) for lengths in ([3, 3], [2, 0, 5], [2, 0, 200_000]) for scale in (1, 0.1)],
)
def test_streamed_export_has_the_arrays_of_one_in_memory(batch):
    store = MemoryStore()
    store.add_samples([f"é{10**index}" for index in range(len(batch))], batch)
    expected = read_npz(io.BytesIO(batches.encode_export(CONFIG, *store.export_samples(SampleSelection()))))

    row_count = stream_export(store, buffer := io.BytesIO())

    assert row_count == len(batch)
    np.testing.assert_equal(actual := read_npz(buffer), expected)
    assert [array.dtype for array in actual.values()] == [array.dtype for array in expected.values()]


def test_memory_of_a_streamed_export_does_not_grow_with_the_samples(tmp_path):
    store, readings = MemoryStore(), np.random.default_rng(0).random((400, 8000))
    store.add_samples(list(map(str, range(400))), SampleBatch({"radar": readings}, {"beam": np.ones((400, 4), "f4")}))
    tracemalloc.start()
    with (tmp_path / "export.npz").open("wb") as file:
        stream_export(store, file)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < readings.nbytes / 8
    np.testing.assert_array_equal(np.load(tmp_path / "export.npz")["radar"], readings)


@pytest.mark.parametrize("selected_ids", [["beam"], ["tram"], ["shape"], ["tram", "bus"]])
def test_downloaded_export_of_earlier_sizes_equals_the_local_one(tmp_path, selected_ids):
    def build_classes(*names):
        config = build_class_config(tmp_path, list(names))
        return replace(
            config, tasks=("kind", "beam"), fleet=replace(config.fleet, tasks=CONFIG.fleet.tasks | config.fleet.tasks)
        )

    def add_sample(store, sample_id, width=2, **label):
        store.add_samples([sample_id], SampleBatch({"position": np.ones((1, width))}, label))

    with DiskStore(build_classes("car", "tram", "bus")) as store:
        add_sample(store, "tram", kind=np.float32([[0, 1, 0]]))
        add_sample(store, "beam", beam=np.eye(7, dtype=np.float32)[3:4])
    with DiskStore(config := build_classes("bus", "car")) as store:
        add_sample(store, "bus", kind=np.float32([[1, 0]]))
        add_sample(store, "shape", 5, kind=np.float32([[1, 0]]))
        files = io.BytesIO(), io.BytesIO()
        with store.open_samples(SampleSelection(ids=selected_ids), ("position", "kind", "beam")) as read_samples:
            write_export(files[0], config, read_samples)
        pages = [
            batches.encode_export(config, *store.export_samples(SampleSelection(ids=[key]))) for key in selected_ids
        ]
    with open_downloaded_samples(config, pages) as read_samples:
        write_export(files[1], config, read_samples)

    np.testing.assert_equal(*map(read_npz, files))
    assert len({zipfile.ZipFile(file).comment for file in files}) == 1
