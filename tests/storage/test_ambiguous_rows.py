"""Rows without ids repeat samples only if their file is a version of an earlier one, however often rows recur."""

from contextlib import suppress

import numpy as np
import pytest

from sheafmesh.config import StorageSettings
from sheafmesh.storage.errors import AmbiguousSampleError
from sheafmesh.storage.file_matching import match_file
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.sample_ids import derive_sample_ids
from sheafmesh.storage.types import SampleBatch, SampleSelection

seeds = pytest.mark.parametrize("seed", range(3))


def build_file(beams=None, **inputs):
    inputs = {name: np.c_[values] for name, values in inputs.items()}
    beams = np.zeros(len(inputs["position"]), int) if beams is None else beams
    return SampleBatch(inputs, {"beam": np.eye(8, dtype="f4")[beams]})


def list_requests(store, batch, request_row_count=7, restores_deleted=False):
    sample_ids = derive_sample_ids(batch)
    match = match_file(sample_ids, batch, store.find_histories, restores_deleted)
    return [
        {
            "sample_ids": sample_ids[rows],
            "batch": batch.select_rows(rows),
            "restores_deleted": restores_deleted,
            "file_match": match and match.select_rows(rows),
        }
        for rows in (slice(start, start + request_row_count) for start in range(0, len(batch), request_row_count))
    ]


def count_added(store, batch, **options):
    return sum(len(store.add_samples(**request).added) for request in list_requests(store, batch, **options))


def delete_rows(store, rows=slice(None)):
    store.delete_samples(SampleSelection(ids=store.load_sample_ids()[rows]))


def create_states(rng, kind, row_count=400):
    if kind == "independent":
        return build_file(position=rng.integers(4, size=row_count))
    if kind == "persistent":
        return build_file(position=np.cumsum(rng.random(row_count) < 0.05) % 4)
    if kind == "rare events":
        return build_file(position=(rng.random(row_count) < 0.05).astype(int))
    return build_file((rng.random(row_count) < 0.1).astype(int), position=np.arange(row_count) // 20 % 4)


@seeds
@pytest.mark.parametrize("kind", ["independent", "persistent", "rare events", "fixed schedule"])
def test_daily_files_of_a_discrete_sensor_are_each_stored_once(seed, kind):
    store, rng = MemoryStore(), np.random.default_rng(seed)
    days = [create_states(rng, kind) for _ in range(4)]
    assert [count_added(store, day) for day in days[:2]] == [400, 400]
    delete_rows(store, slice(300, 500))
    assert [count_added(store, day) for day in days[::-1]] == [400, 400, 0, 0]
    assert count_added(store, days[1], restores_deleted=True) == 100
    np.testing.assert_array_equal(store.load_samples().inputs["position"][300:700], days[1].inputs["position"])


@seeds
@pytest.mark.parametrize("kind", ["independent", "persistent", "rare events", "fixed schedule"])
def test_two_growing_files_add_only_their_new_rows(seed, kind):
    store, rng = MemoryStore(), np.random.default_rng(seed)
    files = [create_states(rng, kind) for _ in range(2)]
    counts = [count_added(store, file.select_rows(slice(stop))) for stop in (100, 101, 400, 50) for file in files]
    assert counts == [100, 100, 1, 1, 299, 299, 0, 0]


@seeds
@pytest.mark.parametrize(
    ("rows", "expected_count"),
    [
        (np.r_[150:250], 0),
        (np.r_[200:400], 100),
        (np.r_[:100, 130:300], 0),
        (np.r_[150:300, :150], 0),
        (np.r_[:100, 300:310, 100:300], 10),
        (np.r_[300:400, :300], 100),
    ],
    ids=["trimmed", "overlapping", "rows removed", "halves swapped", "rows inserted", "rows prepended"],
)
def test_version_of_a_discrete_file_adds_only_its_new_rows(seed, rows, expected_count):
    store, file = MemoryStore(), create_states(np.random.default_rng(seed), "independent")
    count_added(store, file.select_rows(slice(300)))
    delete_rows(store, slice(None, None, 3))
    assert [count_added(store, file.select_rows(rows)) for _ in range(2)] == [expected_count, 0]


@seeds
def test_corrected_labels_of_a_discrete_file_restore_no_other_row(seed):
    store, states = MemoryStore(), np.random.default_rng(seed).integers(4, size=300)
    count_added(store, build_file(position=states))
    delete_rows(store)
    assert count_added(store, build_file((np.arange(300) % 10 == 0).astype(int), position=states)) == 30


@pytest.mark.parametrize(
    ("state_count", "select_rows"), [(4, np.argsort), (2, lambda _: np.flatnonzero(np.arange(300) % 3))]
)
def test_sorted_or_filtered_discrete_file_with_deleted_rows_is_refused(state_count, select_rows):
    store, states = MemoryStore(), np.random.default_rng(0).integers(state_count, size=300)
    count_added(store, build_file(position=states))
    store.begin_deletion(SampleSelection())
    with pytest.raises(AmbiguousSampleError, match="give them ids"):
        count_added(store, build_file(position=states[select_rows(states)]))
    assert store.manifest.sample_count == 0


def test_filtered_discrete_file_that_chance_does_not_explain_is_skipped():
    store, states = MemoryStore(), np.random.default_rng(0).integers(4, size=300)
    count_added(store, build_file(position=states))
    store.begin_deletion(SampleSelection())
    assert count_added(store, build_file(position=states[np.arange(300) % 5 > 0])) == 0


@seeds
def test_shuffled_or_resampled_drive_with_a_stop_restores_no_row(seed):
    store, rng = MemoryStore(), np.random.default_rng(seed)
    file = build_file(position=np.r_[rng.random(50), np.zeros(200)])
    count_added(store, file)
    delete_rows(store)
    assert [count_added(store, file.select_rows(rng.permutation(250)[:count])) for count in (250, 100, 1)] == [0] * 3


@pytest.mark.parametrize("is_same_file", [False, True])
def test_concurrent_ingests_store_each_file_once(is_same_file):
    store = MemoryStore()
    files = [create_states(np.random.default_rng(seed), "independent") for seed in (1, is_same_file * 1)]
    for requests in zip(*[list_requests(store, file) for file in files], strict=True):
        for request in requests * 2:
            store.add_samples(**request)
    assert store.manifest.sample_count == (400 if is_same_file else 800)


def test_evicted_rows_of_a_discrete_file_are_skipped_and_later_ones_are_not():
    store, rng = MemoryStore(), np.random.default_rng(0)
    settings = StorageSettings(sample_limit_bytes=10_000, sample_overflow="evict_oldest")
    days = [create_states(rng, "independent", 100) for _ in range(4)]
    counts = [len(store.add_samples(derive_sample_ids(day), day, settings).added) for day in days * 2]
    assert store.manifest.evicted_sample_count > 200
    assert counts == [100] * 4 + [0] * 4


def test_samples_from_an_export_match_only_their_own_files():
    source, store, rng = MemoryStore(), MemoryStore(), np.random.default_rng(0)
    days = [create_states(rng, "independent") for _ in range(3)]
    for day in days[:2]:
        count_added(source, day)
    store.add_samples(*source.export_samples(SampleSelection()))
    assert [count_added(store, day) for day in days] == [0, 0, 400]


@pytest.mark.parametrize("first_sensors", [(), ("camera",)])
@pytest.mark.parametrize(("is_repeat", "file_row_count"), [(True, 300), (False, 300), (False, 2)])
def test_labels_tell_a_repeat_from_a_new_recording_at_a_constant_position(first_sensors, is_repeat, file_row_count):
    store, rng = MemoryStore(), np.random.default_rng(0)
    beams, position = rng.integers(8, size=(2, 300)), np.ones(300)
    count_added(store, build_file(beams[1], position=position, **dict.fromkeys(first_sensors, rng.random(300))))
    delete_rows(store)
    rows = build_file(beams[int(is_repeat)], position=position, radar=rng.random(300))
    for start in [*range(0, 300, file_row_count)] * 2:
        count_added(store, rows.select_rows(slice(start, start + file_row_count)))
    assert store.manifest.sample_count == (0 if is_repeat else 300)


def test_new_recording_with_another_sensor_and_one_recurring_position_is_stored():
    store = MemoryStore()
    count_added(store, build_file(position=[1, 2], radar=[4, 5]))
    delete_rows(store)
    assert count_added(store, build_file(position=[1, 3], camera=[6, 7])) == 2


def test_file_with_a_replaced_sensor_and_only_constant_common_arrays_is_refused():
    store = MemoryStore()
    count_added(store, build_file(position=[1, 1], radar=[4, 5]))
    delete_rows(store)
    with pytest.raises(AmbiguousSampleError):
        count_added(store, build_file(position=[1, 1], camera=[6, 7]))


@pytest.mark.parametrize(("fix_count", "is_deleted"), [(4, True), (100, True), (100, False)])
def test_subset_of_a_drive_whose_readings_are_held_adds_nothing(fix_count, is_deleted):
    store, rng = MemoryStore(), np.random.default_rng(0)
    file = build_file(position=rng.random(fix_count).repeat(5))
    count_added(store, file)
    delete_rows(store, slice(None if is_deleted else 0))
    for rows in (slice(None, None, 2), rng.permutation(len(file))[: 3 * fix_count]):
        assert count_added(store, file.select_rows(rows)) == 0


def test_few_deleted_rows_among_many_without_a_fix_are_skipped():
    store, rng = MemoryStore(), np.random.default_rng(0)
    file = build_file(rng.integers(8, size=600), position=rng.random(600) * (np.arange(600) % 3 > 0))
    count_added(store, file.select_rows(slice(300)))
    delete_rows(store)
    assert count_added(store, file.select_rows(np.r_[7, 100, 300:600])) == 300


def test_growing_log_of_a_slow_sensor_is_stored_once_after_a_deletion_in_another():
    store = MemoryStore()
    count_added(store, build_file(position=np.repeat([0, 1] * 2, [70, 45, 110, 75])))
    delete_rows(store, slice(20, 25))
    log = build_file(position=np.repeat([0, 1] * 4, [31, 52, 24, 66, 43, 181, 119, 84]))
    assert sum(count_added(store, log.select_rows(slice(stop))) for stop in range(100, 700, 100)) == 600


def test_second_day_of_a_slow_sensor_with_many_states_is_stored():
    store, rng = MemoryStore(), np.random.default_rng(0)
    days = [rng.integers(30, size=600).repeat(rng.geometric(0.1, 600))[:600] for _ in range(2)]
    assert [count_added(store, build_file(position=states)) for states in days] == [600, 600]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a random subset of discrete rows is like a new recording"
)
def test_random_subset_of_a_deleted_discrete_file_stays_deleted():
    store, rng = MemoryStore(), np.random.default_rng(0)
    count_added(store, file := create_states(rng, "independent"))
    delete_rows(store)
    assert count_added(store, file.select_rows(rng.permutation(400)[:100])) == 0


SLOW_LOG = build_file(position=np.repeat([0, 1] * 6, [31, 22, 14, 16, 43, 81, 99, 77, 92, 68, 47, 110]))


def test_rolling_log_of_a_slow_sensor_adds_only_its_new_rows():
    store = MemoryStore()
    count_added(store, SLOW_LOG.select_rows(slice(600)))
    delete_rows(store, slice(300, 350))
    assert [count_added(store, SLOW_LOG.select_rows(slice(100, 700))) for _ in range(2)] == [100, 0]


def test_later_day_of_a_slow_sensor_is_stored_after_a_deletion():
    store = MemoryStore()
    count_added(store, build_file(position=np.repeat([0, 1] * 2, [300, 250, 200, 250])))
    delete_rows(store, slice(1))
    assert count_added(store, SLOW_LOG) == 700


@seeds
def test_grown_file_is_recognised_although_other_files_had_some_of_its_rows(seed):
    store, days = MemoryStore(), np.random.default_rng(seed).integers(40, size=(3, 60))
    counts = [count_added(store, build_file(position=states)) for states in (*days[:, :30], days[2])]
    assert sum(counts[2:]) <= 60


def count_added_by_repeats(seed):
    """Ingest five short files with deletions in between, and return what a repeat of all adds."""
    rng, store, files = np.random.default_rng(seed), MemoryStore(), []
    state_count = rng.choice([2, 5, 40])
    for _ in range(5):
        run_count = rng.choice([1, 3, 10, 60])
        states = rng.integers(state_count, size=run_count).repeat(rng.integers(1, 4, run_count))
        file = build_file(
            position=states, **({"radar": rng.integers(2, size=len(states))} if rng.random() < 0.25 else {})
        )
        with suppress(AmbiguousSampleError):
            count_added(store, file)
            files.append(file)
            if rng.random() < 0.4:
                delete_rows(store, slice(rng.integers(5), None, rng.integers(1, 6)))
    return sum(count_added(store, file) for file in files)


@pytest.mark.parametrize("seed", [12, 30, 149, 219, 285, 301, 325, 233])
def test_repeat_of_short_files_that_matched_by_chance_adds_nothing(seed):
    assert count_added_by_repeats(seed) == 0


def test_file_is_no_version_of_a_constant_one_whose_state_it_often_has():
    store = MemoryStore()
    count_added(store, build_file(position=np.zeros(100)))
    assert count_added(store, SLOW_LOG) == 700


def test_thinned_and_grown_file_with_an_added_sensor_adds_only_its_new_rows():
    store, values = MemoryStore(), np.random.default_rng(0).random(300)
    count_added(store, build_file(position=values[:120]))
    delete_rows(store, slice(20))
    assert count_added(store, build_file(position=values[::2], radar=values[::2])) == 90


@pytest.mark.parametrize("has_idle_file", [False, True])
def test_rolling_log_of_a_mostly_idle_sensor_keeps_its_idle_rows(has_idle_file):
    store, rng = MemoryStore(), np.random.default_rng(0)
    if has_idle_file:
        count_added(store, build_file(position=np.zeros(200)))
    log = build_file(position=rng.random(600) * (rng.random(600) < 0.3))
    assert [count_added(store, log.select_rows(slice(start, start + 400))) for start in (0, 100, 200)] == [
        400,
        100,
        100,
    ]


def test_growing_logs_of_a_fixed_route_store_no_row_twice():
    store, rng = MemoryStore(), np.random.default_rng(28)
    for _ in range(8):
        stops = np.repeat(np.arange(300) % 40, rng.integers(1, 6, 300))
        assert sum(count_added(store, build_file(position=stops[:size])) for size in (100, 200, 300)) <= 300
