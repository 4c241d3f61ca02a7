"""Beyond its limit, a buffer keeps the newest rows and an even sample of the older ones."""

import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import Settings, StorageSettings
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.loading import load_training_samples
from sheafmesh.data.retention import HISTORY_SPAN_RATIO, RECENT_FRACTION, compute_recent_fraction
from sheafmesh.model.embeddings import select_head_rows
from sheafmesh.model.fitting import load_sensor_rows
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.tasks import get_tasks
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


def select_beam_rows(samples):
    row_count, sensors = len(samples), load_sensor_rows(build_config((2,)), samples)
    tasks = get_tasks(build_config((2,)))
    return select_head_rows(tasks, sensors, samples.labels, np.zeros(row_count, np.intp), np.arange(row_count))["beam"]


@pytest.mark.parametrize(("is_shuffled", "expected_recent_count"), [(False, 2048), (True, 3584)])
def test_head_takes_a_short_history_of_independent_rows(is_shuffled, expected_recent_count):
    order = np.random.default_rng(0).permutation(8000) if is_shuffled else np.arange(8000)

    rows = select_beam_rows(create_drives(8000).select_rows(order))

    assert len(rows) == 4096
    assert rows[0] < 100
    assert rows[-expected_recent_count] == 8000 - expected_recent_count
    assert rows[-expected_recent_count - 50] < 8000 - expected_recent_count - 50


@pytest.mark.parametrize("later_beams", [[0], [0, 1]])
def test_head_keeps_the_classes_that_the_newest_rows_lack(later_beams):
    rng = np.random.default_rng(0)
    beams = np.append(rng.integers(4, size=3000), rng.choice(later_beams, 5000))

    rows = select_beam_rows(build_samples(rng.normal(beams[:, None], size=(8000, 2)), beams))

    assert np.bincount(beams[rows], minlength=4).min() > 50


@pytest.mark.parametrize("user_count", [2, 3, 16])
def test_interleaved_users_count_as_correlated(user_count):
    starts = np.random.default_rng(0).random(user_count) / user_count + np.arange(user_count) / user_count
    labels = (starts + np.linspace(0, 0.3, 8000 // user_count)[:, None]).reshape(-1, 1)

    assert compute_recent_fraction(np.eye(64, dtype=np.float32)[(labels[:, 0] % 1 * 64).astype(int)]) == RECENT_FRACTION


def test_noisy_plateau_counts_as_correlated():
    labels = np.random.default_rng(0).normal(0, np.repeat([30, 0.3], 4000)).astype(np.float32)

    assert compute_recent_fraction(labels[:, None]) == RECENT_FRACTION


@pytest.mark.parametrize("is_restarted", [False, True])
def test_other_labels_outlast_a_run_that_is_longer_than_the_history(is_restarted):
    samples = create_drives(400 + (HISTORY_SPAN_RATIO + 8) * ROW_LIMIT)
    samples.labels["beam"][400:] = samples.labels["beam"][0]

    store, buffer = stream_samples(samples)
    if is_restarted:
        (buffer := SampleBuffer(CONFIG)).add_samples(load_training_samples(CONFIG, store))

    assert buffer.samples.labels["beam"].sum(axis=0).min() >= ROW_LIMIT / 20
