import numpy as np
import pytest

from sheafmesh.config import StorageSettings
from sheafmesh.data.loading import load_training_samples
from sheafmesh.runtime.samples.batches import convert_samples, get_batch_arrays
from sheafmesh.storage import sample_writer
from sheafmesh.storage.errors import SampleConflictError, SelectionSizeError, UnknownSampleError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.data.support import build_batch, build_config
from tests.support import create_samples


def store_readings(*arrays):
    store = MemoryStore()
    for readings in arrays:
        batch = build_batch(readings)
        store.add_samples(Source(), batch)
    return store


@pytest.fixture
def store():
    """Samples 0-0 to 0-3 arrived at time 10, and 1-0 to 1-3 at time 20."""
    store = MemoryStore()
    store.add_samples(*create_samples(4), arrival_time=10)
    store.add_samples(*create_samples(4, seed=1), arrival_time=20)
    return store


@pytest.mark.parametrize(
    "readings",
    [
        np.array([[0, 1], [255, 3]], np.uint8),
        np.array([[0, 1], [-128, 3]], np.int8),
        np.array([[0, 1], [-1, 300]], np.int16),
        np.array([[0, 1], [65535, 3]], np.uint16),
        np.array([[0, 1], [0.1, 3]], np.float32),
        np.array([[0, 1], [33.4197001, 3]]),
    ],
    ids=lambda readings: readings.dtype.name,
)
def test_readings_keep_their_dtype_and_values(readings):
    readings = np.tile(readings, 500)
    store = store_readings(readings, readings.astype(np.float64))

    np.testing.assert_array_equal(store.load_samples().inputs["sensor"], readings, strict=True)
    assert store.load_manifest().sample_bytes < readings.nbytes + 120


def test_padding_is_not_stored():
    clouds = np.full((3, 1000, 3), np.nan, np.float32)
    clouds[0, :2], clouds[1, :5] = 0.5, 0.25
    config = build_config((-1, 3))
    batches = [convert_samples(config, get_batch_arrays(build_batch(rows))) for rows in (clouds, clouds[:, :7])]
    store = store_readings(*(batch.inputs["sensor"] for batch in batches))

    np.testing.assert_array_equal(store.load_samples().inputs["sensor"], clouds[:, :5])
    assert store.load_manifest().sample_bytes < 300


def test_partly_missing_labels_are_stored():
    store, (sample_ids, batch) = MemoryStore(), create_samples(2)
    batch.labels["blockage"][0, 3:] = np.nan
    store.add_samples(sample_ids, batch)
    np.testing.assert_array_equal(store.load_samples().labels["blockage"], batch.labels["blockage"])


def test_evicted_samples_never_replace_newer_ones(store, monkeypatch):
    monkeypatch.setattr(sample_writer, "MAX_EVICTION_TOMBSTONES", 4)
    settings = StorageSettings(sample_limit_bytes=store.load_manifest().sample_bytes, sample_overflow="evict_oldest")
    store.add_samples(*create_samples(4, seed=2), settings)
    receipt = store.add_samples(*create_samples(4), settings)

    assert (len(receipt.added), receipt.previously_evicted_count, receipt.evicted_count) == (0, 4, 0)
    assert len(store.add_samples(["0-0"], create_samples(1, seed=3)[1], settings).added) == 1
    assert store._connection.execute("SELECT count(*) FROM histories WHERE eviction_index").fetchone() == (4,)


@pytest.mark.parametrize(
    ("fields", "expected_count"),
    [({}, 8), ({"since": 20}, 4), ({"until": 10}, 0), ({"ids": ["1-1", "0-2", "1-1"]}, 2), ({"ids": []}, 0)],
)
def test_deletion_removes_the_selected_samples(store, fields, expected_count):
    selected_ids = store.load_sample_ids(SampleSelection(**fields))
    assert store.delete_samples(SampleSelection(**fields)) == len(selected_ids) == expected_count
    assert len(store.load_samples()) == 8 - expected_count
    assert not set(selected_ids) & set(store.load_sample_ids())


def test_deleted_samples_return_only_on_request(store):
    store.delete_samples(SampleSelection(until=15))
    sample_ids, batch = create_samples(4)
    assert store.add_samples(sample_ids, batch).previously_deleted_count == 4
    batch.labels["beam"][0] = 0.5
    assert store.add_samples(sample_ids, batch).previously_deleted_count == 4
    assert len(store.add_samples(sample_ids, batch, restores_deleted=True).added) == 4


def test_relabelling_survives_a_repeated_ingest(store):
    (sample_ids, batch), beams = create_samples(4), np.full((2, 4), 0.5, np.float32)
    beams[1] = np.nan
    assert [store.relabel_samples(sample_ids[:2], {"beam": beams}) for _ in range(2)] == [2, 0]
    receipt = store.add_samples(sample_ids, batch)

    assert (receipt.previously_deleted_count, receipt.duplicate_count) == (2, 2)
    np.testing.assert_array_equal(store.load_samples().labels["beam"][:2], beams)
    np.testing.assert_array_equal(store.load_samples().labels["blockage"][:4], batch.labels["blockage"])
    with pytest.raises(SampleConflictError):
        store.add_samples(sample_ids, SampleBatch(batch.inputs, {"beam": 1 - batch.labels["beam"]}))
    store.delete_samples(SampleSelection())
    assert store.load_manifest().sample_bytes == 0


def test_unknown_id_changes_nothing(store):
    manifest = store.load_manifest()
    with pytest.raises(UnknownSampleError, match="'absent'"):
        store.delete_samples(SampleSelection(ids=["0-0", "absent"]))
    with pytest.raises(UnknownSampleError, match="'absent'"):
        store.relabel_samples(["0-0", "absent"], {"beam": np.ones((2, 4), np.float32)})
    assert store.load_manifest() == manifest
    np.testing.assert_array_equal(store.load_samples().labels["beam"][:4], create_samples(4)[1].labels["beam"])


def test_samples_of_an_earlier_input_shape_are_kept_and_reported(caplog):
    store = store_readings(np.eye(2), np.eye(3))
    for size in (3, 2):
        np.testing.assert_array_equal(
            load_training_samples(build_config((size,)), store).inputs["sensor"], np.eye(size)
        )
    assert "2 stored samples have sensor of shape (2,), not (3,)" in caplog.text


def test_export_is_limited_by_the_real_size_of_its_samples():
    store = store_readings(np.full((3, 10), 0.1), np.full((1, 10_000), 0.1))
    assert len(store.export_samples(SampleSelection(), limit=3, max_bytes=1000)[0]) == 3
    assert len(store.export_samples(SampleSelection(), offset=3, max_bytes=1000)[0]) == 1
    with pytest.raises(SelectionSizeError, match="limit=2"):
        store.export_samples(SampleSelection(), offset=1, max_bytes=1000)


@pytest.mark.parametrize("request_row_count", [3, 100])
def test_forgotten_rows_of_a_repeated_file_expire_none_of_its_other_rows(store, monkeypatch, request_row_count):
    def ingest_file(unix_time):
        parts = [slice(start, start + request_row_count) for start in range(0, 100, request_row_count)]
        arguments = settings, unix_time, False, True
        return sum(len(store.add_samples(ids[part], batch.select_rows(part), *arguments).added) for part in parts)

    monkeypatch.setattr(sample_writer, "MAX_EVICTION_TOMBSTONES", 80)
    settings = StorageSettings(sample_limit_bytes=store.load_manifest().sample_bytes, sample_overflow="evict_oldest")
    ids, batch = create_samples(100, seed=2)
    assert ingest_file(1e9) == 100
    for hour in (1, 2):
        store.add_samples(*create_samples(4, seed=2 + hour), settings, 1e9 + 3600 * hour)
    assert 0 < ingest_file(1e9 + 3600 * 3) <= 20
