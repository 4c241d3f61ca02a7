"""A further sensor must not make the answers much worse than those of the better sensor alone."""

from itertools import combinations

import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.subset_heads import FALLBACK_KEY_PREFIX
from sheafmesh.storage.types import SampleBatch
from tests.model.compiled import Compilation
from tests.model.support import build_config, train_model
from tests.model.test_compiler import check_program


def fit_model(samples, round_count=3):
    definitions = {name: EncoderDefinition(input_shape=rows.shape[1:]) for name, rows in samples.inputs.items()}
    config = build_config(tuple(definitions), ("beam",), **definitions)
    return Predictor(config), train_model(config, samples, round_count)


def measure_score(predictor, model, samples, sensors):
    """Return the percentage of picks within 1 dB of the best beam."""
    picks = predictor.predict(model, "beam", {name: samples.inputs[name] for name in sensors}).argmax(axis=1)
    return 100 * np.mean(samples.labels["beam"][np.arange(len(picks)), picks] > 0.79)


def build_samples(inputs, directions):
    powers = np.exp(-np.square(np.arange(32) - 32 * directions[:, None]) / 7)
    return SampleBatch(inputs, {"beam": np.float32(powers / powers.max(axis=1, keepdims=True))})


def create_drives(offsets_m, frame_count, seed, camera_noise=0.005):
    """Return drives whose positions have one of `offsets_m` each, and a camera's boxes."""
    rng = np.random.default_rng(seed)
    east = (np.linspace(-20, 20, frame_count) + rng.uniform(-0.4, 0.4, (len(offsets_m), 1))).ravel()
    directions = np.arctan2(15, east) / np.pi
    boxes = np.column_stack([directions, 0 * east + 0.5, 2 / np.hypot(east, 15), 1 / np.hypot(east, 15)])
    positions = np.column_stack([east, 0 * east + 15]) + np.repeat(offsets_m, frame_count, axis=0)
    return build_samples(
        {"camera": rng.normal(boxes, camera_noise), "position": rng.normal(positions, 0.05)}, directions
    )


@pytest.mark.parametrize("is_shuffled", [False, True])
@pytest.mark.parametrize("offsets_m", [[(1, -2), (-2, 1)], [(0.1, 2), (0, -2)], [(-2, 0), (2, 0)]])
def test_position_with_an_offset_for_each_drive_does_not_override_a_camera(offsets_m, is_shuffled):
    rng, samples = np.random.default_rng(0), create_drives(offsets_m, 50, 0)
    test_samples = create_drives(rng.normal(0, 2, (25, 2)), 10, 1)

    predictor, model = fit_model(samples.select_rows(rng.permutation(100)) if is_shuffled else samples)

    assert measure_score(predictor, model, test_samples, ["camera", "position"]) > 85
    assert np.ptp(predictor.predict(model, "beam", {"position": samples.inputs["position"]}).argmax(axis=1)) > 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/drifting-position.md")
def test_position_whose_two_drives_differ_only_across_the_road_is_not_fused():
    _, model = fit_model(create_drives([(2, -1), (2, 1)], 50, 0, camera_noise=0.01), 1)

    assert f"{FALLBACK_KEY_PREFIX}beam/position" in model.private


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/drifting-position.md")
def test_position_of_many_shuffled_drives_is_not_fused():
    rng = np.random.default_rng(0)
    samples = create_drives(rng.normal(0, (1, 2), (8, 2)), 50, 0, camera_noise=0.01)

    _, model = fit_model(samples.select_rows(rng.permutation(400)), 1)

    assert f"{FALLBACK_KEY_PREFIX}beam/position" in model.private


@pytest.mark.parametrize("is_shuffled", [False, True])
def test_position_of_a_single_pass_does_not_override_a_camera(is_shuffled):
    rng, origin_m = np.random.default_rng(0), (4e5, 4e6)
    samples = create_drives([origin_m], 100, 0, camera_noise=0)
    test_samples = create_drives(rng.normal(origin_m, 2, (25, 2)), 10, 1, camera_noise=0)

    predictor, model = fit_model(samples.select_rows(rng.permutation(100)) if is_shuffled else samples)

    assert f"{FALLBACK_KEY_PREFIX}beam/position" in model.private
    assert measure_score(predictor, model, test_samples, ["camera", "position"]) > 85


def test_single_pass_keeps_the_position_beside_an_uninformative_camera():
    _, model = fit_model(create_drives([(1, -2)], 100, 0, camera_noise=1), 1)

    assert not any(key.startswith(FALLBACK_KEY_PREFIX) for key in model.private)


def test_exact_position_stays_fused_with_a_noisy_camera():
    predictor, model = fit_model(create_drives(np.zeros((4, 2)), 50, 0, camera_noise=0.1))

    assert not any(key.startswith(FALLBACK_KEY_PREFIX) for key in model.private)
    assert measure_score(predictor, model, create_drives(np.zeros((4, 2)), 50, 1, 0.1), ["camera", "position"]) > 70


def test_constant_sensor_changes_no_answer():
    readings = np.random.default_rng(0).normal(size=(300, 16))
    inputs = {"radar": readings, "lidar": np.zeros((300, 8))}
    predictor, model = fit_model(build_samples(inputs, np.arctan2(*readings.T[:2]) / (2 * np.pi) % 1))

    expected = predictor.predict(model, "beam", inputs)

    np.testing.assert_allclose(predictor.predict(model, "beam", {"radar": readings}), expected, atol=1e-4)


def create_redundant_samples(sensor_count, row_count, seed):
    rng = np.random.default_rng(seed)
    positions = rng.uniform((-1, 0.5), (1, 1), (row_count, 2))
    weights = np.random.default_rng(100).normal(size=(sensor_count, 2, 8))
    inputs = {f"sensor{i}": rng.normal(np.sin(positions @ weights[i] + i), 0.02) for i in range(sensor_count)}
    beams = (np.arctan2(positions[:, 1], positions[:, 0]) / np.pi * 32).astype(int)
    return SampleBatch(inputs, {"beam": np.eye(32, dtype=np.float32)[beams]})


@pytest.mark.parametrize("sensor_count", [5, 7])
def test_no_subset_of_many_sensors_is_much_worse_than_its_sensors_alone(sensor_count):
    predictor, model = fit_model(create_redundant_samples(sensor_count, 150, 0), 8)
    samples = create_redundant_samples(sensor_count, 500, 1)
    scores = {name: measure_score(predictor, model, samples, [name]) for name in samples.inputs}

    for subset in (item for size in (2, 3) for item in combinations(samples.inputs, size)):
        assert measure_score(predictor, model, samples, subset) > np.mean([scores[name] for name in subset]) - 8
    masked = {name: rows if name in subset else np.nan * rows for name, rows in samples.inputs.items()}
    expected = predictor.predict(model, "beam", {name: samples.inputs[name] for name in subset})
    np.testing.assert_allclose(predictor.predict(model, "beam", masked), expected, atol=1e-4)


@pytest.mark.parametrize("sensor_count", [3, 6])
def test_program_selects_the_same_subsets_as_the_module(sensor_count):
    samples, rng = create_redundant_samples(6, 60, 0), np.random.default_rng(0)
    definitions = dict.fromkeys(samples.inputs, EncoderDefinition(input_shape=(8,)))
    config = build_config(tuple(definitions), ("beam",), **definitions)
    model = train_model(config, samples, 1)
    inputs = {name: samples.inputs[name][:12].copy() for name in config.sensors[:sensor_count]}
    for name in list(inputs)[1:] if sensor_count == 6 else ():
        inputs[name][rng.random(12) < 0.5] = np.nan

    check_program(Compilation(config), model, "beam", inputs)


@pytest.mark.parametrize("event_interval", [300, 600])
def test_small_sensor_that_alone_shows_a_rare_output_is_fused(event_interval):
    rng, rows = np.random.default_rng(0), np.arange(3000)
    offsets, has_event = np.sin(rows / 40), rows % event_interval < 5
    radar = rng.normal(np.sin(offsets[:, None] * rng.normal(size=16) + rng.uniform(0, 6, 16)), 0.05)
    beams = np.where(has_event, 20, np.digitize(offsets, [-0.5, 0.5]))
    small = rng.normal(np.column_stack([has_event, 0 * rows, 0 * rows]), 0.02)
    samples = SampleBatch({"radar": radar, "small": small}, {"beam": np.eye(32, dtype=np.float32)[beams]})

    predictor, model = fit_model(samples)

    assert measure_score(predictor, model, samples.select_rows(np.flatnonzero(has_event)), ["radar", "small"]) > 80


def create_three_sensor_drives(drive_count, seed):
    """The position and the lidar each predict the beam, and the radar hardly does."""
    rng, projection = np.random.default_rng(seed), np.random.default_rng(1).normal(size=(2, 16))
    positions = np.column_stack(
        [np.tile(np.linspace(-1, 1, 50), drive_count), rng.uniform(0.5, 1, drive_count).repeat(50)]
    )
    inputs = {
        "position": rng.normal(positions, 0.01),
        "lidar": np.sin(positions @ projection),
        "radar": rng.normal(0.15 * positions @ projection),
    }
    return build_samples(inputs, np.arctan2(positions[:, 1], positions[:, 0]) / np.pi)


def test_unfused_position_outranks_a_weak_sensor_while_its_replacement_is_missing():
    config = build_config(
        ("position", "lidar", "radar"),
        ("beam",),
        **{
            name: EncoderDefinition(input_shape=(size,))
            for name, size in (("position", 2), ("lidar", 16), ("radar", 16))
        },
    )
    predictor, model = Predictor(config), train_model(config, create_three_sensor_drives(20, 0), 3)
    samples = create_three_sensor_drives(10, 2)
    inputs = samples.inputs | {"lidar": np.where(np.arange(500)[:, None] % 2, np.nan, samples.inputs["lidar"])}

    assert f"{FALLBACK_KEY_PREFIX}beam/position" in model.private
    assert measure_score(predictor, model, samples, ["position", "radar"]) > 70
    outputs = predictor.predict(model, "beam", inputs)
    for rows, sensors in ((slice(0, None, 2), ["lidar", "radar"]), (slice(1, None, 2), ["position"])):
        expected = predictor.predict(model, "beam", {name: inputs[name][rows] for name in sensors})
        np.testing.assert_allclose(outputs[rows], expected, atol=1e-3)
    check_program(Compilation(config), model, "beam", {name: rows[:6] for name, rows in inputs.items()})


@pytest.mark.parametrize("reflected_fraction", [0.1, 0.15])
def test_exact_position_on_one_lane_stays_fused_despite_reflections(reflected_fraction):
    rng = np.random.default_rng(0)
    offsets = rng.uniform(-1, 1, (1000, 1))
    inputs = {"position": offsets * (50, 5), "radar": rng.normal(offsets * np.linspace(-1, 1, 8), 0.1)}
    directions = np.where(rng.random(1000) < reflected_fraction, rng.random(1000), 0.5 + 0.4 * offsets[:, 0])

    _, model = fit_model(build_samples(inputs, directions), 1)

    assert f"{FALLBACK_KEY_PREFIX}beam/position" not in model.private
