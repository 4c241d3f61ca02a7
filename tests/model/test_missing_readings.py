"""A missing reading does not fail a request whose encoder refuses a reading of zeros."""

import numpy as np
from torch import nn

from sheafmesh.config import EncoderDefinition
from sheafmesh.model.predictor import Predictor
from tests.model.support import build_config, train_model
from tests.model.test_sensor_subsets import DEFINITIONS, create_samples


class NonzeroEncoder(nn.Linear):
    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape[0], embedding_size)

    def forward(self, readings):
        if not readings.any(1).all():
            raise ValueError("a reading has only zeros")
        return super().forward(readings)


def test_row_with_a_missing_reading_is_answered_from_its_other_sensor():
    radar = EncoderDefinition(input_shape=(16,), factory=f"{__name__}:NonzeroEncoder", normalization="none")
    config = build_config(("position", "radar"), ("beam",), **DEFINITIONS | {"radar": radar})
    samples, inputs, predictor = create_samples(0, 100), create_samples(1, 3).inputs, Predictor(config)
    samples.inputs["radar"][::7] = np.nan
    model = train_model(config, samples, 2)
    expected = predictor.predict(model, "beam", inputs)
    expected[1] = predictor.predict(model, "beam", {"position": inputs["position"]})[1]
    inputs["radar"][1] = np.nan

    np.testing.assert_allclose(predictor.predict(model, "beam", inputs), expected, atol=1e-4)
    np.testing.assert_allclose(predictor.predict_tasks(model, inputs)["beam"], expected, atol=1e-4)
    np.testing.assert_allclose(predictor.predict_rows(model, inputs)["beam"], expected, atol=1e-4)
