"""New rows that replace an edge of a log without ids are stored, and a changed copy of that edge is not."""

import numpy as np
import pytest

from sheafmesh.storage.errors import AmbiguousSampleError
from sheafmesh.storage.memory import MemoryStore
from tests.storage.test_ambiguous_rows import build_file, count_added, delete_rows, list_requests, seeds

directions = pytest.mark.parametrize("step", [1, -1], ids=["oldest first", "newest first"])


def create_store(seed, step=1):
    """Return a store with the first 400 of 700 states, and those states."""
    store, states = MemoryStore(), np.random.default_rng(seed).integers(8, size=700)
    count_added(store, build_file(position=states[:400][::step]))
    return store, states


@seeds
@directions
@pytest.mark.parametrize(("cut_count", "new_count"), [(20, 100), (100, 40), (100, 300)])
def test_rows_that_follow_a_cut_are_stored_once(seed, step, cut_count, new_count):
    store, states = create_store(seed, step)
    file = build_file(position=states[np.r_[: 400 - cut_count, 400 : 400 + new_count]][::step])
    assert new_count - 3 <= count_added(store, file) <= new_count  # Rows next to the cut may equal the removed ones.
    assert count_added(store, file) == 0


@seeds
@directions
def test_thinned_and_grown_end_of_a_deleted_log_adds_its_new_rows(seed, step):
    store, states = create_store(seed, step)
    delete_rows(store)
    assert 97 <= count_added(store, build_file(position=states[np.r_[:300, 300:400:2, 400:500]][::step])) <= 100


@seeds
@directions
@pytest.mark.parametrize(
    ("change_end", "expected_count"),
    [
        (lambda end, _: end[::-1], 0),
        (lambda end, _: np.sort(end[::2]), 0),
        (lambda end, new: np.sort(np.r_[end, new]), 30),
        (lambda end, new: np.insert(end, np.arange(0, 90, 3), new), 30),
        (lambda end, new: np.r_[end[:92], new, end[92:]], 30),
    ],
    ids=["reversed", "thinned and sorted", "grown and sorted", "interleaved", "inserted block"],
)
def test_changed_end_of_a_deleted_log_stays_deleted(seed, step, change_end, expected_count):
    store, states = create_store(seed, step)
    delete_rows(store)
    file = build_file(position=np.r_[states[:300], change_end(states[300:400], states[400:430])][::step])
    assert count_added(store, file) == expected_count


@pytest.mark.parametrize("rows", [np.r_[400:460], np.random.default_rng(0).permutation(np.r_[300:400])[:60]])
def test_end_that_may_be_a_shuffled_subset_of_deleted_rows_is_refused(rows):
    store, states = create_store(0)
    delete_rows(store, slice(390, None))
    file = build_file(position=states[np.r_[:300, rows]])
    with pytest.raises(AmbiguousSampleError, match="give them ids"):
        count_added(store, file)
    assert count_added(store, file, restores_deleted=True) >= 57


def test_interrupted_ingest_of_a_replaced_end_is_completed_by_the_grown_file():
    store, states = create_store(0)
    file = build_file(position=states[np.r_[:300, 400:550]])
    for request in list_requests(store, file.select_rows(slice(400)))[:-7]:
        store.add_samples(**request)
    count_added(store, file)
    assert 547 <= store.manifest.sample_count <= 550


def test_rows_of_a_slow_sensor_that_follow_a_removed_block_are_not_stored_again():
    counts = []
    for seed in range(20):
        store, states = MemoryStore(), np.cumsum(np.random.default_rng(seed).random(450) < 0.08) % 4
        count_added(store, build_file(position=states[:400]))
        counts.append(count_added(store, build_file(position=states[np.r_[:320, 340:450]])))
    assert max(counts) <= 50


scattered_samples = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a log's samples are scattered")


@pytest.mark.parametrize(
    ("seed", "second_growth_count"),
    [(0, 0), pytest.param(1, 0, marks=scattered_samples), (2, 0), (0, 10), (1, 10), (2, 10)],
)
def test_file_that_joins_two_growing_logs_adds_only_their_new_rows(seed, second_growth_count):
    store, rng = MemoryStore(), np.random.default_rng(seed)
    states = np.cumsum(rng.random(1000) < 0.1) % 4 if second_growth_count else rng.integers(4, size=1000)
    versions = [np.r_[: 370 + 50 * index, 900 : 930 + second_growth_count * index] for index in range(3)]
    assert sum(count_added(store, build_file(position=states[rows])) for rows in versions) == len(versions[-1])


@scattered_samples
def test_file_that_joins_two_logs_of_held_readings_restores_no_row():
    store, rng, counts = MemoryStore(), np.random.default_rng(7), []
    log = build_file(position=np.cumsum(rng.random(3000) < 0.3))
    for index in range(6):
        counts.append(count_added(store, log.select_rows(np.r_[: 300 + 30 * index, 2000 : 2050 + 10 * index])))
        delete_rows(store)
    assert counts == [350, *[40] * 5]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the recording no longer has the order of the file")
def test_rows_that_follow_a_second_cut_are_stored():
    store, states = create_store(0)
    count_added(store, build_file(position=states[np.r_[:300, 400:600]]))
    assert count_added(store, build_file(position=states[np.r_[:300, 400:500, 600:700]])) >= 97
