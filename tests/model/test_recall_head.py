"""Few samples that all recur may be copies or exact states. A node must answer well under either reading."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, TaskDefinition
from sheafmesh.model.export import export_model
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState
from sheafmesh.storage.types import SampleBatch
from tests.model.support import build_config, create_encoders, create_trainer

SIZE = 64


def fit_model(task, inputs, labels, rows):
    """Return the configuration and the model of a node that stores the samples at `rows`."""
    encoders = {sensor: EncoderDefinition(input_shape=values.shape[1:]) for sensor, values in inputs.items()}
    config = build_config(tuple(inputs), **encoders)
    tasks = config.fleet.tasks | {"kind": TaskDefinition(factory="classification", arguments={"class_count": 12})}
    config = replace(config, fleet=replace(config.fleet, tasks=tasks), tasks=(task,))
    trainer = create_trainer(config, SampleBatch(inputs, {task: labels}).select_rows(rows))
    model = ModelState(create_encoders(config), {})
    for _ in range(4):
        model = trainer.train_round(model.encoders, model.private, None).model
    return config, model


def create_profiles(count):
    """Return noiseless range profiles, of which neighbours are similar."""
    return np.exp(-np.square(np.linspace(0, 1, SIZE) - np.linspace(0.3, 0.7, count)[:, None]) / 0.1)


@pytest.mark.parametrize("size", [6, SIZE])
def test_copies_do_not_change_the_answers_for_new_readings(size):
    readings = np.random.default_rng(0).normal(size=(512, size))
    labels = np.float32(readings[:, :1] > 0.3).repeat(8, axis=1)
    fits = (fit_model("blockage", {"radar": readings}, labels, np.tile(np.arange(12), count)) for count in (1, 50))

    expected, actual = (
        Predictor(config).predict(model, "blockage", {"radar": readings[12:]}) for config, model in fits
    )

    assert np.mean(np.abs(actual - expected) < 0.01) > 0.99


@pytest.mark.parametrize("state_count", [1, 2, 8, 24])
def test_similar_states_get_their_own_beams_also_with_noise(state_count):
    rng, readings = np.random.default_rng(0), create_profiles(state_count)
    beams = rng.permutation(32)[:state_count]
    labels, rows = np.eye(32, dtype=np.float32)[beams], rng.integers(state_count, size=1000)

    config, model = fit_model("beam", {"radar": readings}, labels, rows)

    for noise in (0, rng.normal(0, 1e-3, readings.shape)):
        outputs = Predictor(config).predict(model, "beam", {"radar": readings + noise})
        np.testing.assert_array_equal(outputs.argmax(axis=1), beams)


@pytest.mark.parametrize("size", [1, 16, SIZE])
def test_codes_of_few_states_get_their_class_with_certainty(size):
    inputs = {"radar": np.random.default_rng(0).normal(size=(12, size))}

    config, model = fit_model("kind", inputs, np.eye(12, dtype=np.float32), np.tile(np.arange(12), 50))

    assert Predictor(config).predict(model, "kind", inputs).diagonal().min() > 0.99


def test_states_are_recalled_from_each_sensor_and_in_an_export(tmp_path):
    inputs, beams = {"radar": create_profiles(8), "lidar": -create_profiles(8)}, np.array([3, 30, 9, 1, 22, 14, 5, 27])
    config, model = fit_model("beam", inputs, np.eye(32, dtype=np.float32)[beams], np.tile(np.arange(8), 50))
    export_model(config, model, tmp_path / "model.pt2")
    module = torch.export.load(tmp_path / "model.pt2").module()

    for request in (inputs, *({sensor: values} for sensor, values in inputs.items())):
        tensors = {name: torch.tensor(request.get(name, np.nan * values)).float() for name, values in inputs.items()}
        for outputs in (Predictor(config).predict(model, "beam", request), module(tensors)["beam"].numpy()):
            np.testing.assert_array_equal(outputs.argmax(axis=1), beams)
