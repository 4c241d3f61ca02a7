"""A node serves a model that an earlier version stored with other slots for the encoder's buffers."""

import numpy as np
import pytest
import torch
from torch import nn

from sheafmesh.config import EncoderDefinition
from sheafmesh.model.earlier_layouts import CachelessDefinition, EmptySlotDefinition
from sheafmesh.model.encoders import get_encoder_layout
from sheafmesh.node.saved_model import save_model
from tests.node.lone_node import INPUT_SIZE, LONE_CONFIG, LoneNode, change_fleet


class CachingEncoder(nn.Linear):
    def __init__(self, input_shape, embedding_size, buffer_size):
        super().__init__(input_shape[0], embedding_size)
        self.register_buffer("readings", torch.zeros(buffer_size))

    def forward(self, inputs):
        if self.training:
            self.readings = inputs.detach().clone()
        return super().forward(inputs)


def create_config(definition_type, buffer_size):
    fields = {"factory": f"{__name__}:CachingEncoder", "arguments": {"buffer_size": buffer_size}}
    encoders = LONE_CONFIG.fleet.encoders | {"radar": definition_type(input_shape=(INPUT_SIZE,), **fields)}
    return change_fleet(LONE_CONFIG, encoders=encoders, format_version=3)


@pytest.mark.parametrize(
    ("definition_type", "buffer_size", "buffer_shapes"),
    [(EmptySlotDefinition, 0, ((1, 0),)), (CachelessDefinition, 1, ())],
)
def test_stored_model_serves_until_a_rollout_replaces_its_layout(definition_type, buffer_size, buffer_shapes):
    earlier_config, config = (create_config(item, buffer_size) for item in (definition_type, EncoderDefinition))
    assert get_encoder_layout(earlier_config.fleet, "radar")[1:] == buffer_shapes
    lone = LoneNode(earlier_config)
    before = lone.run_rounds(2)[-1]
    accuracy = lone.measure_accuracy(before.model)

    lone.restart_node(config)
    after = lone.run_rounds(3)[-1]

    assert after.sources == ("retained",)
    np.testing.assert_equal(dict(after.model.encoders), dict(before.model.encoders))
    assert lone.measure_accuracy(after.model) >= accuracy - 2
    restored = save_model(config, after).restore_fitted_state(config)
    assert lone.measure_accuracy(restored) == lone.measure_accuracy(after.model)
    lone.restart_node(config)
    lone.node.finish_rollout()
    assert "retained" not in lone.run_rounds(3)[-1].sources
