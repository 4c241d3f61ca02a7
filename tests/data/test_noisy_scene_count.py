import numpy as np
import pytest

from sheafmesh.data import noise_floor
from sheafmesh.data.clusters import estimate_scene_count, find_scene_clusters
from sheafmesh.data.repeated_frames import count_repeated_scenes
from sheafmesh.data.sketches import compute_similarity_sketches, compute_sketches
from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.privacy import PARAMETERS, compute_update_budget
from tests.data.test_duplicates import count_distinct_samples
from tests.model.support import build_config, create_trainer, render_samples


def test_noisy_frames_of_forty_static_scenes_earn_no_unlimited_privacy_budget():
    generator = np.random.default_rng(0)
    scenes = generator.integers(40, size=1200)
    frames = generator.standard_normal((40, 256))[scenes] + 2**0.5 * generator.standard_normal((1200, 256))

    assert count_distinct_samples(frames, scenes) < PARAMETERS.unlimited_sample_count


@pytest.mark.parametrize("has_random_labels", [False, True])
@pytest.mark.parametrize(
    ("scene_count", "value_count", "noise", "gain_range"),
    [(25, 256, 1.5, 0), (100, 256, 1, 0), (40, 16, 0.4, 0), (5, 256, 0.3, 0.2), (30, 1024, 0.7, 0.2)],
)
def test_count_of_noisy_scenes_is_near_their_number(scene_count, value_count, noise, gain_range, has_random_labels):
    rng = np.random.default_rng(1)
    scenes, gains = rng.integers(scene_count, size=1500), rng.uniform(1 - gain_range, 1 + gain_range, (1500, 1))
    frames = gains * rng.standard_normal((scene_count, value_count))[scenes] + rng.normal(0, noise, (1500, value_count))
    beams = rng.integers(32, size=1500) if has_random_labels else scenes

    assert 0.9 * scene_count <= count_distinct_samples(frames, beams, (value_count,)) <= 1.5 * scene_count


def test_frames_beyond_the_clustered_rows_join_their_scenes():
    rng = np.random.default_rng(2)
    scenes = rng.integers(50, size=5000)
    frames = rng.standard_normal((50, 256))[scenes] + rng.standard_normal((5000, 256))

    assert count_distinct_samples(frames, scenes) <= 55


@pytest.mark.parametrize("row_count", [30, 150, 600])
@pytest.mark.parametrize("sensor", ["camera", "lidar", "radar", "position"])
def test_independent_samples_keep_their_count(sensor, row_count):
    config = build_config((sensor,), ("blockage",))
    buffer = create_trainer(config, render_samples(config, row_count)).buffer

    assert buffer.count_distinct_samples(sensor) >= 0.93 * row_count


@pytest.mark.parametrize(("sensor", "noise"), [("radar", 1.0), ("camera", 1.0), ("lidar", 1.0)])
@pytest.mark.parametrize("scene_count", [20, 40, 100])
def test_overlapping_scenes_whose_sweeps_repeat_count_once(sensor, noise, scene_count):
    config = build_config((sensor,), ("beam",))
    frames = render_samples(config, scene_count).select_rows(np.arange(500) % scene_count)
    frames.inputs[sensor][:] = np.random.default_rng(0).normal(frames.inputs[sensor], noise)

    assert create_trainer(config, frames).buffer.count_distinct_samples(sensor) <= scene_count


@pytest.mark.parametrize("is_white", [False, True])
@pytest.mark.parametrize("sensor", ["camera", "lidar", "radar", "position"])
def test_independent_samples_with_one_sweep_for_each_beam_keep_their_count(sensor, is_white):
    config = build_config((sensor,), ("beam",))
    samples = render_samples(config, 300)
    readings, powers = samples.inputs[sensor], samples.labels["beam"]
    if is_white:
        readings[:] = np.random.default_rng(0).normal(size=readings.shape)
    beams = (readings.reshape(300, -1)[:, :12] if is_white else powers).argmax(axis=1, keepdims=True)
    powers[:] = np.exp(-np.square(np.arange(32) - beams) / 8)

    assert create_trainer(config, samples).buffer.count_distinct_samples(sensor) >= 0.93 * 300


def test_noisy_positions_of_a_route_with_one_sweep_for_each_beam_are_no_scenes():
    rng = np.random.default_rng(0)
    distances = rng.uniform(0, 32, (500, 1))
    positions, powers = rng.normal(distances * (3, 1), 3), np.exp(-np.square(np.arange(32) - distances // 1) / 8)

    assert estimate_scene_count(positions, find_scene_clusters(positions, powers)) > 300


@pytest.mark.parametrize("sensor", ["radar", "camera", "lidar"])
@pytest.mark.parametrize("label_kind", ["index", "flags", "partial sweep", "fading sweep", "number"])
def test_overlapping_scenes_count_once_with_any_kind_of_label(sensor, label_kind):
    config, rng = build_config((sensor,)), np.random.default_rng(0)
    frames = render_samples(config, 20).select_rows(np.arange(500) % 20)
    readings, powers = rng.normal(frames.inputs[sensor], 1.2), frames.labels["beam"]
    labels = {
        "index": np.eye(32)[powers.argmax(axis=1)],
        "flags": frames.labels["blockage"],
        "partial sweep": np.where(rng.random(powers.shape) < 0.25, powers, np.nan),
        "fading sweep": powers * 10 ** rng.normal(0, 0.2, powers.shape),
        "number": rng.normal(powers.argmax(axis=1, keepdims=True), 1),
    }[label_kind]
    sketches = compute_similarity_sketches(readings)
    clusters = find_scene_clusters(sketches, compute_sketches(labels), (readings, np.arange(500)))

    assert estimate_scene_count(sketches, clusters) <= 30


@pytest.mark.parametrize("value_count", [12, 64])
def test_weakly_correlated_features_that_determine_their_labels_keep_their_count(value_count):
    rng = np.random.default_rng(0)
    features = rng.normal(rng.normal(0, 0.3, (500, 1)), 1, (500, value_count))
    classes = (features @ rng.normal(size=value_count) > 0).astype(int)

    assert count_distinct_samples(features, classes, (value_count,)) == 500


@pytest.mark.parametrize(
    ("scene_count", "row_count", "noise"),
    [
        (5, 60, 1.2),
        (5, 60, 2.0),
        (10, 150, 1.2),
        (10, 150, 2.0),
        (40, 500, 0.8),
        (20, 60, 0.2),
        (20, 40, 0.4),
    ],
)
def test_few_noisy_frames_of_each_scene_count_once(scene_count, row_count, noise):
    frames = render_samples(build_config(("radar",)), scene_count).select_rows(np.arange(row_count) % scene_count)
    readings = np.random.default_rng(0).normal(frames.inputs["radar"], noise)

    assert count_distinct_samples(readings, frames.labels["beam"].argmax(axis=1), readings.shape[1:]) <= scene_count


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("value_count", "part_sizes"),
    [(32, (2000, 1000)), (64, (2000, 1000)), (64, (1500, 1500)), (32, (1000, 1000, 1000))],
)
def test_independent_samples_keep_their_count_after_an_input_shift(value_count, part_sizes, seed):
    rng, parts = np.random.default_rng(seed), np.repeat(np.arange(len(part_sizes)), part_sizes)
    latent, rows = rng.normal(size=(3000, value_count)), np.arange(3000)
    latent[rows, -1 - parts] += 4 * (parts > 0)
    beams = (np.arctan2(latent[rows, 2 * parts], latent[rows, 2 * parts + 1]) / np.pi + 1) * 4
    readings = latent @ np.linalg.qr(rng.normal(size=(value_count, value_count)))[0]

    sketches = compute_similarity_sketches(readings)
    clusters = find_scene_clusters(sketches, compute_sketches(np.eye(8)[beams.astype(int)]), (readings, rows))

    assert estimate_scene_count(sketches, clusters) > 2500


@pytest.mark.parametrize("sensor", ["radar", "camera"])
@pytest.mark.parametrize(("scene_count", "row_count"), [(20, 25), (20, 60), (20, 100), (200, 400)])
def test_scenes_with_two_to_five_frames_count_about_once(sensor, scene_count, row_count):
    frames = render_samples(build_config((sensor,)), scene_count).select_rows(np.arange(row_count) % scene_count)
    readings = np.random.default_rng(0).normal(frames.inputs[sensor], 0.35)
    count = count_distinct_samples(readings, frames.labels["beam"].argmax(axis=1), readings.shape[1:])

    assert count <= 1.15 * scene_count


@pytest.mark.parametrize("kind", ["low rank", "sparse", "heavy tails"])
def test_independent_features_that_correlate_by_chance_have_no_repeats(kind):
    rng = np.random.default_rng(0)
    features = {
        "low rank": rng.normal(rng.normal(size=(300, 10)) @ rng.normal(size=(10, 64)), 0.1),
        "sparse": 1.0 * (rng.random((300, 64)) < 0.05),
        "heavy tails": rng.standard_t(2, (300, 64)),
    }[kind]

    assert count_repeated_scenes(features) == np.inf


def count_position_scenes(readings, labels):
    sketches = compute_similarity_sketches(readings)
    clusters = find_scene_clusters(sketches, compute_sketches(labels), (readings, np.arange(len(readings))))
    return estimate_scene_count(sketches, clusters)


def test_noisy_static_positions_count_once():
    frames = render_samples(build_config(("position",)), 20).select_rows(np.arange(500) % 20)
    readings = np.random.default_rng(0).normal(frames.inputs["position"], 0.6)

    assert count_distinct_samples(readings, frames.labels["beam"].argmax(axis=1), readings.shape[1:]) <= 40


@pytest.mark.parametrize("label_kind", ["index", "flags", "fading sweep"])
@pytest.mark.parametrize("row_count", [60, 500, 3000])
@pytest.mark.parametrize(("scene_count", "noise"), [(5, 0.4), (5, 1.0), (10, 0.2), (10, 0.6), (20, 0.2), (20, 0.6)])
def test_few_overlapping_positions_count_about_once(scene_count, noise, row_count, label_kind):
    frames = render_samples(build_config(("position",)), scene_count).select_rows(np.arange(row_count) % scene_count)
    rng, powers = np.random.default_rng(0), frames.labels["beam"]
    labels = {
        "index": np.eye(32)[powers.argmax(axis=1)],
        "flags": frames.labels["blockage"],
        "fading sweep": powers * 10 ** rng.normal(0, 0.2, powers.shape),
    }[label_kind]

    assert count_position_scenes(rng.normal(frames.inputs["position"], noise), labels) <= scene_count + 5


def test_overlapping_scenes_of_short_readings_count_once_in_any_units():
    rng, scenes = np.random.default_rng(0), np.arange(500) % 6
    readings = rng.normal(rng.choice([-1, 1], (6, 20))[scenes], 1.5) * 10 ** rng.uniform(-2, 2, 20)

    assert count_position_scenes(readings, np.eye(6)[scenes]) <= 12


@pytest.mark.parametrize("row_count", [64, 120, 500])
@pytest.mark.parametrize("value_count", [6, 12, 24])
@pytest.mark.parametrize("kind", ["white", "units", "correlated"])
def test_independent_short_readings_that_determine_their_labels_keep_their_count(kind, value_count, row_count):
    rng = np.random.default_rng(0)
    features = rng.normal(size=(row_count, value_count))
    mixing = {
        "white": np.eye(value_count),
        "units": np.diag(10 ** rng.uniform(-1, 1, value_count)),
        "correlated": rng.normal(size=(value_count, value_count)),
    }[kind]

    assert count_position_scenes(features @ mixing, np.eye(4)[features[:, :4].argmax(axis=1)]) >= 0.9 * row_count


def test_two_short_scenes_that_differ_by_less_than_their_noise_count_once():
    rng, scenes = np.random.default_rng(0), np.arange(500) % 2
    readings = rng.normal(1 + 0.5 * np.eye(12)[scenes], 1.2)

    assert count_position_scenes(readings, np.eye(2)[scenes]) <= 20


@pytest.mark.parametrize(("noise", "has_budget"), [(0.002, True), (0.1, False), (0.2, False)])
def test_road_has_a_budget_only_if_its_noise_could_not_hide_a_few_static_users(noise, has_budget):
    rng = np.random.default_rng(0)
    offsets = rng.uniform(-1, 1, (2000, 1))
    readings = rng.normal(np.tanh(offsets * rng.normal(size=16)), noise)
    powers = np.exp(-np.square((16 + 12 * offsets - np.arange(32)) / 2.5))

    assert (count_position_scenes(readings, powers) > noise_floor.PARAMETERS.max_scene_count) == has_budget


@pytest.mark.parametrize("scene_count", [2, 5, 10])
@pytest.mark.parametrize("kind", ["exact flags", "unequal noise"])
def test_static_positions_count_once_if_their_noise_differs_between_values(kind, scene_count):
    frames = render_samples(build_config(("position",)), scene_count).select_rows(np.arange(300) % scene_count)
    rng = np.random.default_rng(0)
    deviations = {"exact flags": [0, 0.6, 0.6, 0.6], "unequal noise": rng.uniform(0.3, 0.9, (3, 4))}[kind]

    assert count_position_scenes(rng.normal(frames.inputs["position"], deviations), frames.labels["beam"]) <= 20


@pytest.mark.parametrize("seed", range(4))
def test_independent_positions_with_only_flags_as_labels_keep_their_count(seed):
    samples = render_samples(build_config(("position",), ("blockage",)), 1000).select_rows(slice(seed, None, 4))

    assert count_position_scenes(samples.inputs["position"], samples.labels["blockage"]) >= 0.93 * 250


@pytest.mark.parametrize(
    ("sensor", "scene_count", "frame_count", "has_budget"),
    [("position", 63, 1, False), ("position", 64, 1, True), ("position", 40, 5, False), ("radar", 40, 1, True)],
)
def test_short_readings_earn_a_budget_only_from_64_rows_of_over_40_scenes(sensor, scene_count, frame_count, has_budget):
    config = build_config((sensor,))
    frames = render_samples(config, scene_count).select_rows(np.arange(scene_count).repeat(frame_count))
    buffer = create_trainer(config, frames).buffer
    update = EncoderUpdate(np.ones(1), buffer.count_distinct_samples(sensor), readings=buffer.get_reading_set(sensor))

    assert (compute_update_budget(update) > 0) == has_budget


@pytest.mark.parametrize("distance", [2, 4, 8, 30])
def test_two_scenes_whose_labels_overlap_are_no_road(distance):
    rng, scenes = np.random.default_rng(0), np.arange(2000) % 2
    readings = rng.normal(distance * scenes[:, None] * np.full(16, 0.25))

    assert count_position_scenes(readings, rng.normal(2.0 * scenes[:, None])) <= 10


def count_mixed_unit_scenes(seed):
    rng, scenes = np.random.default_rng(seed), np.arange(600) % 12
    means = np.c_[np.linspace(-2, 2, 12), rng.normal(0, 0.7, (12, 3)) @ rng.normal(size=(3, 15))]
    return count_position_scenes(rng.normal(means[scenes]) * np.r_[1000, np.ones(15)], np.eye(12)[scenes])


def test_all_sets_of_scenes_in_mixed_units_count_once():
    assert all(count_mixed_unit_scenes(seed) <= 40 for seed in range(40))


def test_static_users_that_stand_evenly_along_a_line_count_once():
    rng, scenes = np.random.default_rng(0), np.arange(800) % 16
    readings = rng.normal(0.1 * scenes[:, None] * rng.choice([-1, 1], 12), 0.3)

    assert count_position_scenes(readings, np.eye(16)[scenes]) <= 40


def count_users_along_a_road(user_count, fading_db, seed):
    rng = np.random.default_rng(seed)
    offsets = np.linspace(-1, 1, user_count)[rng.integers(user_count, size=(1000, 1))]
    readings = rng.normal(np.tanh(offsets * rng.normal(size=16)), 0.3)
    powers = np.exp(-np.square((16 + 12 * offsets - np.arange(32)) / 2.5))
    return count_position_scenes(readings, powers * 10 ** rng.normal(0, fading_db / 10, powers.shape))


@pytest.mark.parametrize("user_count", [12, 16, 24])
def test_static_users_along_a_road_whose_sweeps_repeat_count_once(user_count):
    assert max(count_users_along_a_road(user_count, 0.2, seed) for seed in range(3)) <= 40


def test_static_users_along_a_road_whose_sweeps_fade_into_each_other_count_once():
    assert max(count_users_along_a_road(24, 2, seed) for seed in range(3)) <= 40


@pytest.mark.parametrize("sensor", ["camera", "radar", "position"])
@pytest.mark.parametrize(("row_count", "noise", "fading_db"), [(70, 0.05, 0), (500, 0.05, 2), (500, 1.2, 2)])
def test_noisy_frames_of_a_single_scene_earn_no_budget(sensor, row_count, noise, fading_db):
    config, rng = build_config((sensor,), ("beam",)), np.random.default_rng(0)
    frames = render_samples(config, 1).select_rows(np.zeros(row_count, int))
    frames.inputs[sensor][:] = rng.normal(frames.inputs[sensor], noise)
    frames.labels["beam"][:] *= 10 ** rng.normal(0, fading_db / 10, frames.labels["beam"].shape)

    assert create_trainer(config, frames).buffer.count_distinct_samples(sensor) < PARAMETERS.min_sample_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/lone-scene-counts-as-distinct.md")
def test_frames_of_a_single_scene_with_varying_gain_earn_no_budget():
    rng = np.random.default_rng(0)
    frames = rng.normal(rng.uniform(0.6, 1.4, (500, 1)) * rng.standard_normal(256), 0.3)

    assert count_distinct_samples(frames, rng.integers(32, size=500)) < PARAMETERS.min_sample_count
