"""Beyond its limit, a buffer keeps the newest rows and an even sample of the older ones."""

import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import Settings, StorageSettings
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.loading import load_training_samples
from sheafmesh.data.retention import HISTORY_SPAN_RATIO
from sheafmesh.model.embeddings import select_head_rows
from sheafmesh.model.fitting import load_sensor_rows
from sheafmesh.storage.memory import MemoryStore
from tests.data.support import build_batch, build_config
from tests.data.test_retention import build_samples, create_drives

ROW_LIMIT = 200
ROW_BYTES = create_drives(1).count_bytes()
CONFIG = replace(
    build_config((2,)), settings=Settings(storage=StorageSettings(buffer_limit_bytes=ROW_LIMIT * ROW_BYTES))
)


def stream_samples(samples, settings=None):
    """Return a store and a running node's buffer, after `samples` have arrived 50 at a time."""
    store, buffer = MemoryStore(), SampleBuffer(CONFIG)
    for start in range(0, len(samples), 50):
        batch = samples.select_rows(slice(start, start + 50))
        buffer.add_samples(store.add_samples([str(start + row) for row in range(len(batch))], batch, settings).added)
        buffer.get_rows()
    return store, buffer


def get_ages(buffer):
    sequences = buffer.get_rows().sequences
    return sequences[-1] - sequences


def test_rows_of_the_day_outlast_a_night_of_many_times_the_limit():
    ages = get_ages(stream_samples(create_drives(4000))[1])

    assert len(ages) == ROW_LIMIT
    assert set(range(ROW_LIMIT // 2)) <= set(ages)
    assert (ages >= 2000).sum() > ROW_LIMIT / 8
    assert np.abs(np.diff(ages)).max() < 200


def test_restart_loads_the_rows_that_the_running_node_had():
    store, buffer = stream_samples(create_drives(4000))

    (restarted := SampleBuffer(CONFIG)).add_samples(load_training_samples(CONFIG, store))

    assert np.isin(restarted.get_rows().sequences, buffer.get_rows().sequences).mean() > 0.97


def test_history_ends():
    assert get_ages(stream_samples(create_drives(9000))[1]).max() <= HISTORY_SPAN_RATIO * ROW_LIMIT


def test_history_has_no_row_that_the_store_has_evicted():
    settings = StorageSettings(sample_limit_bytes=1000 * ROW_BYTES, sample_overflow="evict_oldest")

    store, buffer = stream_samples(create_drives(4000), settings)

    assert ROW_LIMIT < get_ages(buffer).max() < store.load_manifest().sample_count


def test_rows_that_arrive_between_two_rounds_are_copied_only_if_they_are_kept():
    config = replace(build_config((3, 64, 64)), settings=Settings(storage=StorageSettings(buffer_limit_bytes=2**21)))
    images, buffer = np.random.default_rng(0).integers(0, 256, (1000, 3, 64, 64), np.uint8), SampleBuffer(config)

    tracemalloc.start()
    for start in range(0, len(images), 10):
        buffer.add_samples(build_batch(images[start : start + 10]))
    rows, (_, peak_bytes) = buffer.get_rows(), tracemalloc.get_traced_memory()
    tracemalloc.stop()

    np.testing.assert_array_equal(rows.samples.inputs["sensor"], images[rows.sequences])
    assert peak_bytes < images.nbytes


@pytest.mark.parametrize("is_shuffled", [False, True])
def test_head_takes_a_history_only_of_correlated_rows(is_shuffled):
    config, drives = build_config((2,)), create_drives(8000)
    order = np.random.default_rng(0).permutation(8000) if is_shuffled else np.arange(8000)
    samples = build_samples(drives.inputs["sensor"][order], drives.labels["beam"][order].argmax(axis=1))

    rows = select_head_rows(load_sensor_rows(config, samples), samples.labels, np.zeros(8000, np.intp), np.arange(8000))

    assert len(rows["beam"]) == 4096
    assert rows["beam"][0] == 8000 - 4096 if is_shuffled else rows["beam"][0] < 100
