"""A copy in another precision or under other ids returns no deleted row, and a new recording is not taken for one."""

import numpy as np
import pytest

from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import AmbiguousSampleError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import Commit, SampleBatch, SampleSelection
from tests.runtime.support import build_config
from tests.storage.test_corrections import add_rows, correct_samples, load_beams, wipe_store

POSITIONS = np.random.default_rng(0).uniform(-1, 1, (200, 2))
# The precision of the original, and that of its copy.
CONVERSIONS = {
    "15 digits": (np.float64, np.vectorize(lambda value: float(f"{value:.15g}") + 1e-15)),
    "float32": (np.float64, np.float32),
    "float32 as text": (np.float32, np.vectorize(lambda value: float(str(np.float32(value))))),
}


def build_file(positions, **other_inputs):
    return SampleBatch({"position": positions, **other_inputs}, {"beam": np.ones((len(positions), 4), np.float32)})


def delete_rows(store, rows):
    store.delete_samples(SampleSelection(ids=np.array(store.load_sample_ids())[rows].tolist()))


@pytest.mark.parametrize(("dtype", "convert_values"), CONVERSIONS.values(), ids=CONVERSIONS)
@pytest.mark.parametrize("rows", [np.r_[:200], np.r_[27:40, 45:190]], ids=["whole", "edited"])
@pytest.mark.parametrize("deleted_rows", [np.r_[:200], np.r_[150]], ids=["all deleted", "one deleted"])
def test_copy_in_another_precision_is_refused(dtype, convert_values, rows, deleted_rows):
    store, original = MemoryStore(), build_file(POSITIONS.astype(dtype))
    store.add_samples(Source("drive"), original)
    delete_rows(store, deleted_rows)
    copy, sample_count = build_file(convert_values(POSITIONS[rows])), len(POSITIONS) - len(deleted_rows)

    for source in (Source("copy"), Source("copy", equal_rows="skip")):
        for send_rows in (store.check_rows, store.add_samples):
            with pytest.raises(AmbiguousSampleError, match="another precision"):
                send_rows(source, copy)

    assert store.add_samples(Source("exact", equal_rows="skip"), original).sample_count == sample_count
    for source in (Source("new", equal_rows="store"), Source("new")):
        assert store.add_samples(source, copy).sample_count == sample_count + len(rows)


@pytest.mark.parametrize(
    "convert_values",
    [np.vectorize(lambda value: float(f"{value:.3g}")), lambda values: np.float32(values.round(1)), np.float16],
    ids=["3 digits", "1 decimal in float32", "float16"],
)
@pytest.mark.parametrize("is_original_first", [True, False])
@pytest.mark.parametrize("deleted_rows", [np.r_[:190], np.r_[150]], ids=["most deleted", "one deleted"])
def test_coarsely_rounded_copy_is_refused(convert_values, is_original_first, deleted_rows):
    store, files = MemoryStore(), [build_file(POSITIONS), build_file(convert_values(POSITIONS))]
    first, second = files if is_original_first else files[::-1]
    store.add_samples(Source("drive"), first)
    delete_rows(store, deleted_rows)

    for send_rows in (store.check_rows, store.add_samples):
        with pytest.raises(AmbiguousSampleError, match="another precision"):
            send_rows(Source("copy"), second)

    for source in (Source("new", equal_rows="store"), Source("new")):
        assert store.add_samples(source, second).sample_count == 400 - len(deleted_rows)


@pytest.mark.parametrize("is_parked", [False, True])
def test_recording_with_fewer_digits_is_new_if_it_is_parked_or_has_other_labels(is_parked):
    store, positions = MemoryStore(), 0.52 + 1e-4 * POSITIONS if is_parked else POSITIONS
    store.add_samples(Source("monday"), batch := build_file(positions))
    delete_rows(store, [3])
    labels = batch.labels if is_parked else {"beam": 2 * batch.labels["beam"]}

    assert len(store.add_samples(Source("tuesday"), SampleBatch({"position": positions.round(2)}, labels)).added) == 200


@pytest.mark.parametrize("corrections", [([7], []), ([], [7])], ids=["deletion", "relabelling"])
def test_copy_in_another_precision_is_refused_after_a_wipe(tmp_path, corrections):
    add_rows(config := build_config(tmp_path), Source("drive"), batch=build_file(POSITIONS))
    correct_samples(config, *corrections)
    wipe_store(config)

    with pytest.raises(AmbiguousSampleError, match=r"row 7: .* another precision"):
        add_rows(config, Source("copy"), batch=build_file(np.float32(POSITIONS)))


def test_repeated_route_is_new_although_float32_cannot_tell_its_rows_apart():
    store, rng = MemoryStore(), np.random.default_rng(0)
    for day in range(10):
        route = np.r_[np.zeros(100), rng.uniform(0, 8e-6, 300).cumsum()]  # A stop, and then steps of up to 0.9 m.
        positions = np.c_[52.52 + route, np.full(400, 13.4)] + rng.normal(0, 1e-8, (400, 2))
        assert len(store.add_samples(Source(f"day {day}"), build_file(positions)).added) == 400
        delete_rows(store, np.r_[-400:0:3])


def test_overlapping_traces_of_a_parked_vehicle_are_new():
    store, rng = MemoryStore(), np.random.default_rng(0)
    for day in range(3):
        positions = np.array([33.42, -111.93]) + rng.normal(0, 1e-6, (207, 2))
        traces = np.stack([positions[index : index + 8] for index in range(200)])
        assert len(store.add_samples(Source(f"day {day}"), build_file(traces)).added) == 200
        delete_rows(store, slice(None))


def test_recurring_positions_with_other_integer_readings_are_new():
    store, rng = MemoryStore(), np.random.default_rng(0)
    for day in range(2):
        batch = build_file(POSITIONS, camera=rng.integers(256, size=(200, 16), dtype=np.uint8))
        assert len(store.add_samples(Source(f"day {day}"), batch).added) == 200
        delete_rows(store, slice(None))


@pytest.mark.parametrize("edited_row_count", [0, 1])
@pytest.mark.parametrize("deleted_rows", [range(3), range(20)], ids=["some deleted", "all deleted"])
def test_export_returns_no_row_that_was_deleted_under_another_path(tmp_path, edited_row_count, deleted_rows):
    add_rows(config := build_config(tmp_path), Source("drive"), batch=(export := build_file(POSITIONS[:20])))
    exported_ids = list(load_beams(config))
    wipe_store(config)
    add_rows(config, Source("moved"), batch=build_file(POSITIONS[:20] + np.c_[np.r_[:20] >= 20 - edited_row_count]))
    sample_count = len(correct_samples(config, deleted_rows))

    with pytest.raises(AmbiguousSampleError, match="--columns id= with --equal-rows=skip"):
        add_rows(config, exported_ids, batch=export)

    with DiskStore(config) as store, pytest.raises(AmbiguousSampleError):
        store.write_commit(Commit(1, {}, ()))  # A running node appends small batches on a faster path.
        store.add_samples(exported_ids, export)

    receipt = add_rows(config, Source("export", equal_rows="skip"), batch=export)
    assert receipt["sample_count"] == sample_count + edited_row_count
    assert add_rows(config, exported_ids, batch=export, restore_deleted=True)["added_count"] == 20


@pytest.mark.parametrize("states", [[0, 1, 0, 0, 0, 0, 0, 2], [0] * 8], ids=["mostly constant", "constant"])
def test_export_of_a_discrete_sensor_is_stored_beside_a_corrected_file(states):
    store, other_store = MemoryStore(), MemoryStore()
    store.add_samples(Source("monday"), build_file(np.c_[states]))
    delete_rows(store, [1, 2])
    other_store.add_samples(Source("tuesday"), build_file(np.c_[[*states[:5], *states[:4:-1]]]))

    assert store.add_samples(*other_store.export_samples(SampleSelection())).sample_count == 14
