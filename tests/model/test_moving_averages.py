"""State that training keeps in a parameter without gradients belongs to the model, as a buffer does."""

from copy import deepcopy
from typing import ClassVar

import numpy as np
import pytest
import torch
from torch import nn

from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.network import copy_encoder
from sheafmesh.model.predictor import Predictor
from tests.model import idioms
from tests.model.idioms import build_config, draw_samples
from tests.model.support import train_model


class MovingAverage(idioms.Plain):
    declarations: ClassVar = {"buffers": {"mean": "shared"}}

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.mean = nn.Parameter(torch.full((4,), 2.0), requires_grad=False)

    def forward(self, readings):
        if self.training:
            self.mean.data.lerp_(readings.mean((0, 1)), 0.02)
        return super().forward(readings - self.mean)


class MomentumCopy(idioms.Plain):
    declarations: ClassVar = {"buffers": {"average.weight": "shared", "average.bias": "shared"}}
    rate = 0.1

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.average = deepcopy(self.first).requires_grad_(False)

    def forward(self, readings):
        if self.training:
            for average, source in zip(self.average.parameters(), self.first.parameters(), strict=True):
                average.data.lerp_(source.data, self.rate)
        return self.last((self.first(readings) + self.average(readings)).relu().mean(1))


class SeparateMomentumCopy(MomentumCopy):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.average.reset_parameters()


class CopyDuringWarmup(MomentumCopy):
    rate = 1.0


class RunningMaximum(MovingAverage):
    def forward(self, readings):
        if self.training:
            self.mean.data.copy_(self.mean.maximum(2 * readings.abs().amax((0, 1))))
        return idioms.Plain.forward(self, readings / self.mean)


class FirstBatchMean(MovingAverage):
    def forward(self, readings):
        if self.training and (self.mean == 2).all():
            self.mean.data.copy_(readings.mean((0, 1)))
        return idioms.Plain.forward(self, readings - self.mean)


class LargeBatchAverage(MovingAverage):
    def forward(self, readings):
        return super().forward(readings) if len(readings) >= 16 else idioms.Plain.forward(self, readings - self.mean)


class CachedDeviation(MovingAverage):
    def forward(self, readings):
        if self.training:
            self.mean.data.copy_(self.first.weight.detach().std(0))
        return idioms.Plain.forward(self, readings / self.mean)


class ConstrainedBackbone(idioms.Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.first.requires_grad_(False)

    def forward(self, readings):
        if self.training:
            self.first.weight.data = self.first.weight.data.renorm(2, 0, 0.25)
        return super().forward(readings)


def test_momentum_copy_moves_with_training():
    config = build_config(SeparateMomentumCopy)
    model = train_model(config, draw_samples(config, 150), 10)
    modules = get_prototype(config.fleet, "sensor").module, copy_encoder(config, "sensor", model.encoders["sensor"])
    initial, trained = ((module.average.weight - module.first.weight).norm() for module in modules)
    assert trained < initial / 2


@pytest.mark.parametrize(
    "encoder",
    [
        MovingAverage,
        CopyDuringWarmup,
        CachedDeviation,
        FirstBatchMean,
        RunningMaximum,
        MomentumCopy,
        SeparateMomentumCopy,
        LargeBatchAverage,
    ],
)
def test_later_training_does_not_change_a_stored_model(encoder):
    config = build_config(encoder)
    samples = draw_samples(config, 150)
    model = train_model(config, samples, 1)
    expected = Predictor(config).predict(model, "beam", samples.inputs)

    train_model(config, samples, 5)

    np.testing.assert_allclose(Predictor(config).predict(model, "beam", samples.inputs), expected, atol=1e-5)
    prototype = get_prototype(config.fleet, "sensor")
    assert len(prototype.weight_map.slots) == len(list(prototype.module.parameters()))


@pytest.mark.parametrize(
    "encoder", [idioms.MergedLowRankUpdate, idioms.FrozenStatistics, idioms.WeightConstraints, ConstrainedBackbone]
)
def test_other_frozen_parameters_are_not_shared(encoder):
    old, new = (get_prototype(build_config(encoder, version=version).fleet, "sensor") for version in (3, 4))
    assert new.weight_map.layout == old.weight_map.layout
