"""The cache behind frozen layers does not hide a branch that contributes nothing at the initial weights."""

import numpy as np
from torch import nn

from sheafmesh.model.network import copy_encoder
from tests.model import idioms
from tests.model.support import train_model


class SideBranch(idioms.Plain):
    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape, embedding_size)
        self.activations = []
        self.first.register_forward_hook(self.record_activation)
        self.first = nn.Sequential(self.first, nn.Tanh()).requires_grad_(False)
        self.side = nn.Linear(24, embedding_size, bias=False)
        nn.init.zeros_(self.side.weight)

    def record_activation(self, layer, inputs, outputs):
        self.activations.append(outputs)

    def forward(self, readings):
        self.activations.clear()
        return super().forward(readings) + sum(self.side(values.mean(1)) for values in self.activations)


def test_zero_initialised_branch_from_a_hook_in_frozen_layers_trains():
    config = idioms.build_config(SideBranch)
    model = train_model(config, idioms.draw_samples(config, 100), 3)
    assert np.abs(copy_encoder(config, "sensor", model.encoders["sensor"]).side.weight.detach().numpy()).max() > 1e-4
