"""A file without ids is recognised by its own samples, as a selection of a recording, or across several recordings."""

from contextlib import suppress

import numpy as np
import pytest

from sheafmesh.storage.errors import AmbiguousSampleError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.types import SampleBatch
from tests.storage.test_ambiguous_rows import SLOW_LOG, build_file, count_added, delete_rows, seeds


def create_route(rng):
    return build_file(position=np.repeat(np.arange(300) % 40, rng.integers(1, 6, 300))[:300])


@seeds
@pytest.mark.parametrize("is_deleted", [False, True])
def test_rolling_logs_of_a_fixed_route_are_stored_whole(seed, is_deleted):
    store, rng = MemoryStore(), np.random.default_rng(seed)
    for log in (create_route(rng) for _ in range(3)):
        assert sum(count_added(store, log.select_rows(slice(row, row + 150))) for row in (0, 50, 100, 150)) == 300
        delete_rows(store, slice(None if is_deleted else 0))


@pytest.mark.parametrize("class_count", [8, 9])
def test_grown_file_finds_its_samples_among_rows_that_were_skipped(class_count):
    store, rng = MemoryStore(), np.random.default_rng(0)
    count_added(store, build_file(position=np.arange(30).repeat(3)))
    delete_rows(store)
    log = build_file(position=rng.integers(30, size=200))
    first_count = count_added(store, log.select_rows(slice(100)))
    assert 0 < first_count < 50
    grown_log = SampleBatch(log.inputs, {"beam": np.eye(class_count, dtype="f4")[[0] * 200]})
    skipped_count = np.minimum(np.bincount(log.inputs["position"][:, 0]), 3).sum()
    assert first_count + count_added(store, grown_log) == 200 - skipped_count


def test_file_that_added_nothing_adds_nothing_after_the_other_has_grown():
    store, rng = MemoryStore(), np.random.default_rng(0)
    log = np.r_[np.arange(8), rng.integers(8, size=300)]
    counts = [count_added(store, build_file(position=states)) for states in (log[:8], log[7::-1], log, log[7::-1])]
    assert counts == [8, 0, 300, 0]


@seeds
@pytest.mark.parametrize(
    "select_rows",
    [
        lambda _: slice(1, None, 3),
        lambda beams: np.flatnonzero(beams < 3),
        lambda beams: np.flatnonzero(beams[::-1] < 3),
    ],
    ids=["every third", "some labels", "random rows in order"],
)
def test_selection_of_a_deleted_discrete_file_stays_deleted(seed, select_rows):
    store, rng = MemoryStore(), np.random.default_rng(seed)
    beams = rng.integers(8, size=(2, 400))
    files = [build_file(labels, position=rng.integers(4, size=400)) for labels in beams]
    count_added(store, files[0])
    delete_rows(store)
    deleted, new = (file.select_rows(select_rows(labels)) for file, labels in zip(files, beams, strict=True))
    assert [count_added(store, deleted), count_added(store, new)] == [0, len(new)]


@pytest.mark.parametrize("bounds", [(0, 300, 600), (0, 100, 350, 600)])
@pytest.mark.parametrize(("start", "stop"), [(20, 400), (60, 550), (110, 600), (60, 700)])
def test_rolling_log_that_spans_earlier_files_adds_only_its_new_rows(bounds, start, stop):
    store = MemoryStore()
    for rows in map(slice, bounds, bounds[1:]):
        count_added(store, SLOW_LOG.select_rows(rows))
    delete_rows(store, slice(280, 320))
    assert count_added(store, SLOW_LOG.select_rows(slice(start, stop))) == max(stop - 600, 0)
    assert count_added(store, SLOW_LOG) == 700 - max(stop, 600)


def test_idle_day_is_not_the_idle_end_and_start_of_two_others():
    store = MemoryStore()
    days = [np.repeat([0, 1, 0], lengths) for lengths in ([20, 30, 250], [240, 40, 20], [300, 0, 0])]
    assert [count_added(store, build_file(position=states)) for states in days] == [300] * 3


WINDOWS = [np.r_[start : start + 300] for start in (0, 100, 200)]


def create_idle_log(seed, is_discrete=False):
    rng = np.random.default_rng(seed)
    return build_file(position=(1 if is_discrete else rng.random(500)) * (rng.random(500) < 0.3))


@seeds
@pytest.mark.parametrize(
    ("versions", "is_discrete"),
    [
        ([np.r_[280:300], *WINDOWS], False),
        ([np.r_[:300], np.r_[:290:2, 290:300, 300:500:2]], False),
        *(([np.r_[:400], np.r_[:150, 250:500]], flag) for flag in (False, True)),
        *(([rows[::-1] for rows in WINDOWS], flag) for flag in (False, True)),
    ],
    ids=["excerpt first", "thinned", "cut", "cut, discrete", "newest first", "newest first, discrete"],
)
def test_new_idle_rows_are_not_taken_for_samples_that_the_file_has_lost(seed, versions, is_discrete):
    store, log = MemoryStore(), create_idle_log(seed, is_discrete)
    assert sum(count_added(store, log.select_rows(rows)) for rows in versions) == len(set().union(*versions))


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("has_one_stop", [False, True])
def test_deleted_log_whose_idle_rows_are_sorted_to_one_end_stays_deleted(sign, has_one_stop):
    store = MemoryStore()
    log = build_file(position=np.r_[1:100, np.zeros(50), 100:200]) if has_one_stop else create_idle_log(0)
    count_added(store, log)
    delete_rows(store)
    assert (
        count_added(store, log.select_rows(np.argsort(sign * (log.inputs["position"][:, 0] > 0), kind="stable"))) == 0
    )


@seeds
def test_thinned_merge_of_deleted_idle_logs_stays_deleted(seed):
    store, log = MemoryStore(), create_idle_log(seed)
    for start in range(0, 500, 100):
        count_added(store, log.select_rows(slice(start, start + 100)))
    delete_rows(store)
    assert [count_added(store, file.select_rows(slice(None, None, 3))) for file in (log, create_idle_log(9))] == [
        0,
        167,
    ]


def test_grown_file_whose_samples_are_known_takes_no_run_of_an_earlier_lap():
    store, rng = MemoryStore(), np.random.default_rng(620)
    for sizes in ([300], [300], [29, 34, 53, 77, 183, 218, 300]):
        log, _ = create_route(rng), rng.random(300)
        assert sum(count_added(store, log.select_rows(slice(size))) for size in sizes) == 300


@seeds
def test_rolling_log_with_an_edited_label_adds_its_later_rows(seed):
    store, states = MemoryStore(), np.random.default_rng(seed).integers(4, size=700)
    count_added(store, build_file(position=states[:300]))
    log = build_file((np.arange(700) == 250).astype(int), position=states)
    assert [count_added(store, log.select_rows(slice(row, row + 300))) for row in (100, 200, 300, 400)] == [
        101,
        *[100] * 3,
    ]


def test_merged_log_adds_only_the_day_that_was_missed():
    store, log = MemoryStore(), build_file(position=np.random.default_rng(0).integers(8, size=500))
    for start in (0, 100, 300, 400):
        count_added(store, log.select_rows(slice(start, start + 100)))
    delete_rows(store, slice(200, 300))
    assert count_added(store, log) == 100


@pytest.mark.parametrize("is_discrete", [False, True])
def test_rows_that_replace_the_end_of_a_log_are_new(is_discrete):
    store, rng = MemoryStore(), np.random.default_rng(0)
    values = rng.integers(8, size=500) if is_discrete else rng.random(500) * (rng.random(500) < 0.3)
    values[[300, 400]] = 1, 2
    counts = [count_added(store, build_file(position=values[rows])) for rows in (np.r_[:400], np.r_[:300, 400:500])]
    assert counts == [400, 100]


@pytest.mark.parametrize("rows", [np.r_[:100:2, 100:400], np.r_[:300, 300:400:2]], ids=["start", "end"])
def test_deleted_log_with_a_thinned_edge_stays_deleted(rows):
    store, log = MemoryStore(), build_file(position=np.random.default_rng(0).integers(8, size=400))
    count_added(store, log)
    delete_rows(store)
    assert count_added(store, log.select_rows(rows)) == 0


@pytest.mark.parametrize("point_count", [40, 120])
@pytest.mark.parametrize(("first_row", "edited_row"), [(0, 250), (0, 240), (15, 290)])
def test_log_of_exact_laps_adds_only_its_edited_and_later_rows(point_count, first_row, edited_row):
    store, points = MemoryStore(), np.arange(450) % point_count
    count_added(store, build_file(position=points[:400]))
    delete_rows(store, slice(300, None))
    log = build_file((np.arange(450) == edited_row).astype(int), position=points)
    assert [count_added(store, log.select_rows(slice(first_row, stop))) for stop in (400, 450)] == [1, 50]


@pytest.mark.parametrize("hold_count", [1, 5])
@pytest.mark.parametrize("stride", [2, 5])
def test_log_whose_thinned_copy_was_deleted_is_refused(hold_count, stride):
    store, rng = MemoryStore(), np.random.default_rng(0)
    log, other_log = (build_file(position=rng.integers(8, size=400).repeat(hold_count)) for _ in range(2))
    count_added(store, log.select_rows(slice(None, None, stride)))
    delete_rows(store)
    with pytest.raises(AmbiguousSampleError):
        count_added(store, log)
    assert count_added(store, other_log) == len(other_log)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sample belongs to only one recording")
def test_log_adds_only_the_rows_that_its_thinned_copy_lacked():
    store, log = MemoryStore(), build_file(position=np.random.default_rng(0).integers(8, size=400))
    versions = slice(None, None, 2), slice(None), slice(100, 300)
    assert [count_added(store, log.select_rows(rows)) for rows in versions] == [200, 200, 0]


def test_repeated_file_is_no_correction_of_another_whose_unlabelled_rows_were_deleted():
    store, file = MemoryStore(), build_file([3, 6, 4], position=np.ones(3))
    count_added(store, build_file([3, 2], position=np.ones(2), camera=[np.nan] * 2))
    count_added(store, file)
    count_added(store, SampleBatch(build_file(position=[1.0], radar=[np.nan], camera=[2.0]).inputs, {}))
    delete_rows(store, slice(1, None, 3))
    assert count_added(store, file) == 0


def create_store_of_laps():
    """Return a store with 400 of 450 rows of exact laps, the first 50 deleted, and those rows."""
    store, log = MemoryStore(), build_file(position=np.arange(450) % 20)
    count_added(store, log.select_rows(slice(400)))
    delete_rows(store, slice(50))
    return store, log


def test_log_of_exact_laps_is_recognised_after_another_version_has_added_rows():
    store, log = create_store_of_laps()
    count_added(store, log.select_rows(np.r_[:100:2, 100:400]))
    assert count_added(store, log) == 50


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the later laps equal the first ones")
def test_log_of_exact_laps_with_a_thinned_start_adds_nothing():
    store, log = create_store_of_laps()
    assert count_added(store, log.select_rows(np.r_[:100:2, 100:400])) == 0


@pytest.mark.parametrize("point_count", [20, 40, 120])
@pytest.mark.parametrize("edited_row", [5, 100, 250, 380])
def test_edited_log_of_exact_laps_adds_each_later_row_once(point_count, edited_row):
    store, points = MemoryStore(), np.arange(600) % point_count
    count_added(store, build_file(position=points[:400]))
    delete_rows(store, slice(50))
    log = build_file((np.arange(600) == edited_row).astype(int), position=points)
    assert [count_added(store, log.select_rows(slice(stop))) for stop in (400, 450, 500, 600)] == [1, 50, 50, 100]


def test_edited_log_of_a_slow_sensor_adds_each_later_row_once():
    store, states = MemoryStore(), np.cumsum(np.random.default_rng(3).random(500) < 0.05) % 4
    count_added(store, build_file(position=states[:300]))
    delete_rows(store, slice(50))
    log = build_file((np.arange(500) == 120).astype(int), position=states)
    assert [count_added(store, log.select_rows(slice(stop))) for stop in range(300, 501, 50)] == [1, *[50] * 4]


def test_rolling_log_of_a_route_with_varying_labels_continues_its_last_lap():
    store = MemoryStore()
    log = build_file((np.random.default_rng(3).random(800) < 0.03).astype(int), position=np.arange(800) % 40)
    assert [count_added(store, log.select_rows(rows)) for rows in (slice(400), slice(370, 770))] == [400, 370]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the next window equals the previous one")
def test_rolling_log_of_exact_laps_adds_its_new_rows():
    store, log = create_store_of_laps()
    assert count_added(store, log.select_rows(slice(40, 440))) == 40


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a whole file is matched as a selection")
def test_filtered_log_that_grows_restores_no_deleted_row():
    for seed in range(8):
        store, rng = MemoryStore(), np.random.default_rng(seed)
        log = build_file(position=np.cumsum(rng.integers(-1, 2, 540)) % 30)
        kept_rows = np.flatnonzero(rng.random(500) >= 0.05)
        count_added(store, log.select_rows(slice(500)))
        delete_rows(store)
        with suppress(AmbiguousSampleError):
            count_added(store, log.select_rows(kept_rows))
            assert count_added(store, log.select_rows(np.r_[kept_rows, 500:540])) <= 40
