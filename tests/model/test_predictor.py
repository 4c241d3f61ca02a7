import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from sheafmesh.model.export import export_model
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState
from sheafmesh.tasks import get_tasks
from tests.model.support import CNN, build_config, create_encoders, render_samples, train_model

CONFIG = build_config(camera=CNN)
PLAIN_PYTORCH_SCRIPT = """
import sys, numpy, torch
inputs = {name: torch.from_numpy(values) for name, values in numpy.load("inputs.npz").items()}
model = torch.export.load("model.pt2").module()
first_row = model({name: values[:1] for name, values in inputs.items()})
numpy.savez("outputs.npz", **model(inputs), first_row=first_row["beam"])
assert not any(name.startswith(("sheafmesh", "tests")) for name in sys.modules)
"""


@pytest.fixture(scope="module")
def model():
    return train_model(CONFIG, render_samples(CONFIG, 500), 60)


@pytest.mark.parametrize("sensor", CONFIG.sensors)
def test_one_sensor_alone_predicts_beams(model, sensor):
    samples = render_samples(CONFIG, 500, seed=1)

    scores = Predictor(CONFIG).predict(model, "beam", {sensor: samples.inputs[sensor]})

    assert get_tasks(CONFIG)["beam"].compute_metrics(scores, samples.labels["beam"])["score"] > 35


def test_nan_reading_equals_an_omitted_sensor_and_affects_only_its_row(model):
    inputs, predictor = render_samples(CONFIG, 3, seed=1).inputs, Predictor(CONFIG)
    expected = predictor.predict(model, "beam", inputs)
    expected[1] = predictor.predict(model, "beam", {"position": inputs["position"]})[1]
    inputs["camera"][1] = np.nan

    np.testing.assert_allclose(predictor.predict(model, "beam", inputs), expected, atol=1e-5)


@pytest.mark.parametrize("value", [np.nan, np.inf, 3e38, 1e20, 0])
def test_extreme_readings_give_probabilities(model, value):
    inputs = {sensor: np.full_like(values, value) for sensor, values in render_samples(CONFIG, 2).inputs.items()}

    probabilities = Predictor(CONFIG).predict(model, "blockage", inputs)

    assert probabilities.shape == (2, 8)
    assert ((probabilities >= 0) & (probabilities <= 1)).all()


@pytest.mark.parametrize(
    ("inputs", "message"),
    [
        ({}, "non-empty subset"),
        ({"radar": np.zeros((1, 8, 32), np.float32)}, r"got \['radar'\]"),
        ({"position": np.zeros((1, 12), np.float32)}, r"'position' must have shape \(1, 3, 4\), got \(1, 12\)"),
    ],
)
def test_bad_inputs_are_named(model, inputs, message):
    with pytest.raises(ValueError, match=message):
        Predictor(CONFIG).predict(model, "beam", inputs)


def test_predictions_do_not_change_while_another_thread_trains(model):
    inputs, predictor = render_samples(CONFIG, 4, seed=1).inputs, Predictor(CONFIG)
    expected = predictor.predict(model, "beam", inputs)

    with ThreadPoolExecutor(1) as executor:
        training = executor.submit(train_model, CONFIG, render_samples(CONFIG, 50, seed=2), 20)
        while not training.done():
            np.testing.assert_array_equal(predictor.predict(model, "beam", inputs), expected)
        training.result()


def test_plain_pytorch_loads_the_export_and_predicts_the_same(model, tmp_path):
    inputs = render_samples(CONFIG, 7, seed=1).inputs
    inputs["camera"][2:4] = inputs["position"][3:5] = np.nan
    np.savez(tmp_path / "inputs.npz", **inputs)

    export_model(CONFIG, model, tmp_path / "model.pt2")
    subprocess.run([sys.executable, "-c", PLAIN_PYTORCH_SCRIPT], cwd=tmp_path, check=True)

    expected = Predictor(CONFIG).predict_tasks(model, inputs)
    with np.load(tmp_path / "outputs.npz") as outputs:
        for task in CONFIG.tasks:
            np.testing.assert_allclose(outputs[task], expected[task], atol=1e-4)
        np.testing.assert_allclose(outputs["first_row"], expected["beam"][:1], atol=1e-4)


def test_model_without_heads_is_not_exported(tmp_path):
    with pytest.raises(ValueError, match="no head for beam or blockage"):
        export_model(CONFIG, ModelState(create_encoders(CONFIG), {}), tmp_path / "model.pt2")
    assert not list(tmp_path.iterdir())
