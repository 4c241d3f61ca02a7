"""Which rows train, on a running node and after a restart."""

from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.data.buffer import MAX_BUFFERED_ROWS, MAX_SCENE_ROWS, SampleBuffer
from sheafmesh.data.frames import compute_statistics
from sheafmesh.data.loading import MAX_LOADED_ROWS, load_training_samples
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import find_labelled_rows
from tests.data.support import build_config
from tests.support import BEAM_COUNT

CONFIG = replace(build_config((2,)), tasks=("beam", "blockage"))


def build_samples(readings, beams):
    return SampleBatch({"sensor": readings}, {"beam": np.eye(BEAM_COUNT, dtype=np.float32)[beams]})


def create_drives(row_count, seed=0):
    """Return passes of 80 rows along a road of 50 m."""
    fractions = np.arange(row_count) % 80 / 80
    positions = fractions[:, None] * [50, 5] + np.random.default_rng(seed).normal(0, 0.3, (row_count, 2))
    return build_samples(positions, (fractions * BEAM_COUNT).astype(int))


def create_store(batches):
    store = MemoryStore()
    for index, batch in enumerate(batches):
        store.add_samples([f"{index}-{row}" for row in range(len(batch))], batch)
    return store


@pytest.fixture(params=["running", "restarted"])
def fill_buffer(request):
    def fill_buffer(*batches, config=CONFIG):
        buffer = SampleBuffer(config)
        for batch in batches if request.param == "running" else [load_training_samples(config, create_store(batches))]:
            buffer.add_samples(batch)
            buffer.get_rows()
        return buffer

    return fill_buffer


def count_retained_rows(buffer, batch):
    return np.isin(batch.inputs["sensor"][:, 0], buffer.samples.inputs["sensor"][:, 0]).sum()


@pytest.mark.parametrize(("noise_m", "beam_count"), [(0.0, 1), (0.1, 1), (1.0, 2)])
def test_parked_vehicle_displaces_no_drive(fill_buffer, noise_m, beam_count):
    rng, drives = np.random.default_rng(0), create_drives(800)
    parked = [
        build_samples(rng.normal((25, 2.5), noise_m, (5000, 2)), rng.integers(beam_count, size=5000)) for _ in range(5)
    ]

    buffer = fill_buffer(drives, *parked)

    assert count_retained_rows(buffer, drives) >= 795
    assert len(buffer.samples) <= len(drives) + 1.2 * MAX_SCENE_ROWS
    assert buffer.count_distinct_samples("sensor") <= 1.1 * len(drives)


def test_vehicles_that_park_side_by_side_displace_no_drive(fill_buffer):
    parked = np.random.default_rng(0).normal([23.5, 2.5] + np.arange(9000)[:, None] % 2 * [3, 0], 0.5)
    positions = np.concatenate([(drives := create_drives(640)).inputs["sensor"], parked])
    powers = np.exp(-np.square(np.arange(32) - 0.64 * positions[:, :1]) / 12).astype(np.float32)

    buffer = fill_buffer(SampleBatch({"sensor": positions}, {"beam": powers}), config=replace(CONFIG, beam_count=32))

    assert count_retained_rows(buffer, drives) == len(drives)


def test_heavy_tailed_noise_of_a_parked_vehicle_is_part_of_its_scene(fill_buffer):
    parked = build_samples(np.random.default_rng(0).standard_t(2, (6000, 2)) + np.array([25, 2.5]), [2] * 6000)

    assert len(fill_buffer(create_drives(800), parked).samples) <= 800 + 1.2 * MAX_SCENE_ROWS


@pytest.mark.parametrize(("row_count", "expected_count"), [(60, 60), (200, 600)])
def test_many_copies_of_short_readings_train_only_a_few_times(fill_buffer, row_count, expected_count):
    copies = create_drives(row_count).select_rows(np.tile(np.arange(row_count), 6000 // row_count))

    assert len(fill_buffer(copies).samples) == expected_count


def test_road_beside_a_fixed_terminal_is_no_outlier():
    terminal = np.random.default_rng(0).normal(-100, 0.3, (700, 2))
    positions = np.concatenate([create_drives(600).inputs["sensor"], terminal]) * 1e-5 + [33.4, -111.9]

    assert compute_statistics(positions, (0,)).value_count[0] == 1300


def test_parked_camera_displaces_no_drive(fill_buffer):
    rng, columns = np.random.default_rng(0), np.append(np.arange(600) % 50, np.full(9000, 20))
    frames = np.exp(-np.square(np.arange(50) - columns[:, None]) / 20) + rng.normal(0, 0.03, (len(columns), 50))
    batch = build_samples(frames, columns * BEAM_COUNT // 50)

    buffer = fill_buffer(batch, config=build_config((50,)))

    assert count_retained_rows(buffer, batch.select_rows(slice(600))) == 600


def test_route_beside_distant_rows_is_no_scene(fill_buffer):
    rng, drives = np.random.default_rng(0), create_drives(2000)
    distant = build_samples(rng.uniform(1000, 7000, (300, 2)), rng.integers(BEAM_COUNT, size=300))

    assert len(np.unique(fill_buffer(drives, distant).get_rows().scenes)) == 2300


@pytest.mark.parametrize(("period_m", "shadow_m"), [(67, 8), (5, 0.5)])
def test_straight_road_is_no_scene(fill_buffer, period_m, shadow_m):
    rng, is_side_road = np.random.default_rng(0), np.arange(4000) < 512
    along, across = rng.uniform(-100, 100, 4000), rng.normal(0, 2, 4000)
    positions = np.where(is_side_road, [across + 110, along], [along, across]).T
    beams = np.where(is_side_road, along > 0, along % period_m < shadow_m).astype(int)

    assert len(fill_buffer(build_samples(positions, beams)).samples) == 4000


def test_separated_classes_are_no_scenes(fill_buffer):
    rng = np.random.default_rng(0)
    classes = rng.integers(BEAM_COUNT, size=2000)
    buffer = fill_buffer(build_samples(rng.normal(classes[:, None], 0.02, (2000, 2)), classes))

    assert len(np.unique(buffer.get_rows().scenes)) == 2000


def test_busy_task_displaces_no_row_of_another_task(fill_buffer):
    annotated = SampleBatch(create_drives(1000).inputs, {"blockage": np.ones((1000, 8), np.float32)})

    buffer = fill_buffer(annotated, create_drives(9000, 1), newest := create_drives(9000, 2))

    assert find_labelled_rows(buffer.samples.labels["blockage"]).sum() == 1000
    assert len(buffer.samples) == MAX_BUFFERED_ROWS
    recent_count = (MAX_BUFFERED_ROWS - 1000) // 2
    np.testing.assert_array_equal(
        buffer.samples.inputs["sensor"][-recent_count:], newest.inputs["sensor"][-recent_count:]
    )


def test_fixed_route_keeps_its_label_frequencies(fill_buffer):
    stops, beams = np.tile(np.arange(30.0), 200), (np.random.default_rng(0).random(6000) < 0.03).astype(int)

    buffer = fill_buffer(build_samples(stops[:, None] * [1, 2], beams))

    assert buffer.samples.labels["beam"][:, 1].mean() == pytest.approx(beams.mean())


def test_late_second_label_keeps_its_frequency(fill_buffer):
    buffer = fill_buffer(build_samples(np.ones((3300, 2)), [0] * 3300), build_samples(np.ones((300, 2)), [1] * 300))

    assert buffer.samples.labels["beam"][:, 1].mean() == pytest.approx(300 / 3600, abs=1 / MAX_SCENE_ROWS)


def test_unusable_rows_displace_nothing(fill_buffer):
    unusable = build_samples(np.full((MAX_LOADED_ROWS + 1, 2), 3.4e38), [0] * (MAX_LOADED_ROWS + 1))
    unusable.inputs["sensor"][:, 1] = np.arange(len(unusable))

    assert len(fill_buffer(create_drives(100), unusable).samples) == 100


def test_shuffled_copies_of_measured_samples_train_once(fill_buffer):
    rng = np.random.default_rng(0)
    samples = SampleBatch({"sensor": rng.random((60, 2))}, {"beam": rng.random((60, 16), np.float32)})
    config = replace(CONFIG, beam_count=16)

    buffer = fill_buffer(samples, samples.select_rows(rng.integers(60, size=6000)), config=config)

    np.testing.assert_array_equal(buffer.samples.inputs["sensor"], samples.inputs["sensor"])


def test_load_decodes_a_bounded_part_of_a_store_of_repeats():
    stops = np.random.default_rng(0).integers(30, size=8 * MAX_LOADED_ROWS)
    store = create_store([build_samples(stops[:, None] * [1.0, 2.0], stops % BEAM_COUNT)])

    with mock.patch.object(store, "load_stored_samples", wraps=store.load_stored_samples) as load:
        batch = load_training_samples(CONFIG, store)

    assert len(np.unique(batch.inputs["sensor"], axis=0)) == 30
    assert sum(len(call.args[0]) for call in load.call_args_list) < 4 * MAX_LOADED_ROWS


@pytest.mark.parametrize("distant_count", [100, 400])
def test_distant_coordinates_are_outliers_of_a_quantised_route(distant_count):
    route = (create_drives(1000).inputs["sensor"] * 1e-5 + [33.4, -111.9]).round(6)
    distant = route[-1] + 0.05 + np.random.default_rng(0).normal(0, 1e-4, (distant_count, 2))

    statistics = compute_statistics(np.concatenate([route, distant]), (0,))

    np.testing.assert_allclose(statistics.variance, route.var(axis=0), rtol=0.01)


@pytest.mark.parametrize("noise_m", [0, 0.1])
def test_repeats_that_train_have_uniform_keys(fill_buffer, noise_m):
    parked = build_samples(np.random.default_rng(0).normal((25, 2.5), noise_m, (7000, 2)), [2] * 7000)

    keys = fill_buffer(create_drives(240), parked).get_rows().keys[240:]

    np.testing.assert_allclose(np.quantile(keys / 2.0**64, [0.25, 0.5, 0.75]), [0.25, 0.5, 0.75], atol=0.1)


@pytest.mark.parametrize("state_count", [1, 20])
def test_frequent_wide_readings_among_distinct_ones_are_no_copies(fill_buffer, state_count):
    rng = np.random.default_rng(0)
    distinct = build_samples(
        rng.normal(size=(1000 + state_count, 32)), rng.integers(BEAM_COUNT, size=1000 + state_count)
    )
    rows = rng.permutation(np.append(np.arange(1000), np.repeat(1000 + np.arange(state_count), 100)))

    assert len(fill_buffer(distinct.select_rows(rows), config=build_config((32,))).samples) == len(rows)


@pytest.mark.parametrize("object_fraction", [0.02, 0.2])
@pytest.mark.parametrize("run_length", [1, 20])
def test_small_objects_are_no_repeats_of_the_empty_scene(fill_buffer, object_fraction, run_length):
    rng = np.random.default_rng(0)
    probabilities = [0.94 - object_fraction, object_fraction, 0.03, 0.03]
    classes = rng.choice(4, 6000 // run_length, p=probabilities).repeat(run_length)
    scans = rng.normal(20, 0.1, (6000, 64))
    for row in np.flatnonzero(classes):
        start, width = rng.integers(50), [0, 1, 6, 12][classes[row]]
        scans[row, start : start + width] -= 1.5 if width == 1 else rng.uniform(6, 12)

    buffer = fill_buffer(build_samples(scans, classes), config=build_config((64,)))

    assert buffer.samples.labels["beam"][:, 1].sum() > 0.9 * np.count_nonzero(classes == 1)
