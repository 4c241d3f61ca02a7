"""A sensor with a few exact states of many values."""

import numpy as np

from sheafmesh.config import EncoderDefinition
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState
from sheafmesh.storage.types import SampleBatch
from tests.model.support import build_config, create_encoders, create_trainer


def test_each_stored_state_gets_its_label():
    config = build_config(("radar",), ("blockage",), radar=EncoderDefinition(input_shape=(64,)))
    readings = np.exp(-np.square(np.linspace(0, 1, 64) - 0.3 - 0.05 * np.arange(8)[:, None]) / 0.1)
    states = np.random.default_rng(0).integers(8, size=1000)
    labels = np.float32(states == 1)[:, None].repeat(8, axis=1)

    trainer = create_trainer(config, SampleBatch({"radar": readings[states]}, {"blockage": labels}))
    model = ModelState(create_encoders(config), {})
    for _ in range(10):  # So few distinct samples send no update, so the encoder stays.
        model = trainer.train_round(model.encoders, model.private, None).model

    probabilities = Predictor(config).predict(model, "blockage", {"radar": readings})
    np.testing.assert_array_equal(probabilities[:, -1] > 0.5, np.arange(8) == 1)
