import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.model.predictor import Predictor
from sheafmesh.model.serving import ServingPredictor
from sheafmesh.model.state import ModelState
from tests.model.support import CNN, build_config, render_samples, train_model


def create_model(config):
    """Return a trained model, with attention that is far from uniform."""
    model = train_model(config, render_samples(config, 50), 2)
    fusion = np.random.default_rng(0).normal(size=model.private["fusion"].shape).astype(np.float32)
    return ModelState(model.encoders, {**model.private, "fusion": fusion})


@pytest.mark.parametrize("row_count", [1, 3, 9])
@pytest.mark.parametrize(
    "arguments", [{}, {"pool_size": 3}, {"hidden_sizes": [200]}], ids=["default", "pooled", "blocked"]
)
def test_mlp_path_equals_the_predictor_without_calling_it(monkeypatch, row_count, arguments):
    config = build_config(camera=replace(build_config().fleet.encoders["camera"], arguments=arguments))
    model, inputs = create_model(config), render_samples(config, row_count, seed=1).inputs
    subsets = [inputs, dict(reversed(inputs.items())), *({name: values} for name, values in inputs.items())]
    subsets.append({**inputs, "camera": np.full_like(inputs["camera"], np.nan)})
    expected = [Predictor(config).predict_tasks(model, subset) for subset in subsets]
    serving_predictor = ServingPredictor(config)
    serving_predictor.predict(train_model(config, render_samples(config, 20), 1), "beam", inputs)
    monkeypatch.delattr(Predictor, "predict")
    for subset, expected_values in zip(subsets, expected, strict=True):
        for task in config.tasks:
            np.testing.assert_allclose(serving_predictor.predict(model, task, subset), expected_values[task], atol=1e-5)


@pytest.mark.parametrize("value", [0.5, np.nan, 1e11, 1e30])
@pytest.mark.parametrize("encoders", [{}, {"camera": CNN}], ids=["mlp", "cnn"])
def test_other_encoders_and_unusable_readings_equal_the_predictor(encoders, value):
    config = build_config(**encoders)
    model, inputs = create_model(config), render_samples(config, 2, seed=1).inputs
    inputs["camera"][0] = value
    expected = Predictor(config).predict(model, "beam", inputs)
    np.testing.assert_allclose(ServingPredictor(config).predict(model, "beam", inputs), expected, atol=1e-5)
