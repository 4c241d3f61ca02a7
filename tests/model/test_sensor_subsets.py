"""Predictions from some of a node's sensors."""

import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.model.predictor import Predictor
from sheafmesh.storage.types import SampleBatch
from tests.model.support import build_config, train_model

DEFINITIONS = {"position": EncoderDefinition(input_shape=(2,)), "radar": EncoderDefinition(input_shape=(16,))}
CONFIG = build_config(("position", "radar"), ("beam",), **DEFINITIONS)


def create_samples(seed, row_count=500):
    position = np.random.default_rng(seed).uniform((-1, 0.5), (1, 1), (row_count, 2))
    radar = np.sin(1.5 * position @ np.random.default_rng(16).normal(size=(2, 16)))
    beams = (np.arctan2(position[:, 1], position[:, 0]) / np.pi * 32).astype(int)
    return SampleBatch({"position": position, "radar": radar}, {"beam": np.eye(32, dtype=np.float32)[beams]})


@pytest.fixture(scope="module")
def model():
    return train_model(CONFIG, create_samples(0), 20)


@pytest.mark.parametrize("sensor", CONFIG.sensors)
def test_one_sensor_gets_a_head_that_was_fitted_for_it(model, sensor):
    samples, predictor = create_samples(1), Predictor(CONFIG)
    masked = {name: rows if name == sensor else np.nan * rows for name, rows in samples.inputs.items()}

    scores = predictor.predict(model, "beam", {sensor: samples.inputs[sensor]})

    assert np.mean(scores.argmax(axis=1) == samples.labels["beam"].argmax(axis=1)) > 0.75
    np.testing.assert_allclose(predictor.predict(model, "beam", masked), scores, atol=1e-4)


def test_sensor_keeps_its_head_through_an_outage():
    samples, test_samples = create_samples(0, 5000), create_samples(1)
    samples.inputs["radar"][700:] = np.nan

    scores = Predictor(CONFIG).predict(
        train_model(CONFIG, samples, 10), "beam", {"radar": test_samples.inputs["radar"]}
    )

    assert np.mean(scores.argmax(axis=1) == test_samples.labels["beam"].argmax(axis=1)) > 0.5


def test_sensor_that_never_trained_changes_no_answer():
    samples, predictor = create_samples(0), Predictor(CONFIG)
    position, radar = ({sensor: samples.inputs[sensor]} for sensor in CONFIG.sensors)
    model = train_model(CONFIG, SampleBatch(position, samples.labels), 3)

    expected = predictor.predict(model, "beam", position)

    np.testing.assert_allclose(predictor.predict(model, "beam", samples.inputs), expected, atol=1e-4)
    assert np.ptp(predictor.predict(model, "beam", radar), axis=0).max() < 1e-6
