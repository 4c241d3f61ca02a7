import numpy as np
import pytest
import torch

from sheafmesh.model import verification
from sheafmesh.model.fitting import create_initial_fusion, load_sensor_rows
from sheafmesh.model.parameters import STEPS
from sheafmesh.model.reservoir import RequestReservoir
from sheafmesh.model.rows import TrainingSet
from sheafmesh.model.sensor_noise import compute_noise_deviation
from sheafmesh.model.steps import LocalOptimizer
from tests.model.support import CNN, build_config, create_encoders, render_samples

RNG = np.random.default_rng(0)
WHITE_NOISE = RNG.standard_normal((8, 512), np.float32)
OBJECTS = np.exp(-np.square(np.arange(512) - RNG.uniform(0, 512, (8, 1))) / 50)


def test_the_deviation_follows_the_white_noise_despite_a_background_and_objects():
    readings = 100 * WHITE_NOISE[0, ::-1] + OBJECTS + 0.3 * WHITE_NOISE

    assert compute_noise_deviation(readings) == pytest.approx(STEPS.sensor_noise * 0.3, rel=0.1)


@pytest.mark.parametrize(
    "readings",
    [
        pytest.param(OBJECTS + 0.03 * WHITE_NOISE, id="smooth"),
        pytest.param(1.0 * (WHITE_NOISE > 1.5), id="sparse"),
        pytest.param(WHITE_NOISE[:, :12], id="narrow"),
        pytest.param(WHITE_NOISE[:1], id="one row"),
        pytest.param(np.ones((8, 512)), id="constant"),
        pytest.param(WHITE_NOISE * np.float32(1e30), id="overflow"),
        pytest.param(np.where(WHITE_NOISE > 2, np.nan, WHITE_NOISE), id="NaN"),
    ],
)
def test_other_readings_get_no_noise(readings):
    assert compute_noise_deviation(readings) == 0


@pytest.mark.parametrize(
    ("sensor", "encoders", "has_noise"),
    [("camera", {}, True), ("camera", {"camera": CNN}, False), ("position", {}, False)],
)
def test_steps_and_their_verification_draw_noise_only_for_an_mlp_on_noisy_readings(sensor, encoders, has_noise):
    config = build_config((sensor,), ("beam",), **encoders)
    samples, weights = render_samples(config, 32), create_encoders(config)
    training_set = TrainingSet(config, load_sensor_rows(config, samples), samples.labels, np.arange(32))
    part = training_set.load_batch(np.arange(32)).sensors[sensor]
    expected_features, deltas, outputs = part.features.clone(), [], []

    for seed in (0, 0, 1):
        optimizer = LocalOptimizer(np.random.default_rng(0), RequestReservoir(config))
        optimizer.start_round(weights, create_initial_fusion(config), training_set, step_count=1)
        torch.manual_seed(seed)
        optimizer.take_step()
        deltas.append(optimizer.take_deltas()[sensor])
        outputs.append(verification._run_training(weights[sensor], part, seed))

    for first, repeated, other in (deltas, outputs):
        np.testing.assert_array_equal(first, repeated)
        assert np.array_equal(first, other) != has_noise
    assert part.features.equal(expected_features)
