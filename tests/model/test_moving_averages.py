"""State that training keeps in a parameter without gradients belongs to the model, as a buffer does."""

import numpy as np
import pytest
import torch
from torch import nn

from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.predictor import Predictor
from tests.model import idioms
from tests.model.idioms import build_config, draw_samples
from tests.model.support import train_model


class MovingAverage(idioms.Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.mean = nn.Parameter(torch.full((4,), 2.0), requires_grad=False)

    def forward(self, readings):
        if self.training:
            self.mean.data.lerp_(readings.mean((0, 1)), 0.02)
        return super().forward(readings - self.mean)


def test_later_training_does_not_change_a_stored_model():
    config = build_config(MovingAverage, version=4)
    samples = draw_samples(config, 150)
    model = train_model(config, samples, 1)
    expected = Predictor(config).predict(model, "beam", samples.inputs)

    train_model(config, samples, 5)

    np.testing.assert_allclose(Predictor(config).predict(model, "beam", samples.inputs), expected, atol=1e-5)
    assert "mean" in {slot.name for slot in get_prototype(config.fleet, "sensor").weight_map.slots}


@pytest.mark.parametrize("encoder", [idioms.MergedLowRankUpdate, idioms.FrozenStatistics, idioms.WeightConstraints])
def test_other_frozen_parameters_are_not_shared(encoder):
    old, new = (get_prototype(build_config(encoder, version=version).fleet, "sensor") for version in (3, 4))
    assert new.weight_map.layout == old.weight_map.layout
