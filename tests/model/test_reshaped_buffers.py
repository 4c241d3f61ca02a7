"""A buffer that training reshapes keeps its slot in the layout, on which the digests of stored logs depend."""

import numpy as np
import torch
from torch import nn

from sheafmesh.model.encoders import Encoder, get_prototype
from tests.node.lone_node import INPUT_SIZE, LONE_CONFIG, change_encoder

# Of the last pass before release 0.3.0 computed the layout.
PROBE_ROW_COUNT = 2


class CachingEncoder(nn.Linear):
    def __init__(self, input_shape, embedding_size, has_cache):
        super().__init__(input_shape[0], embedding_size)
        self.has_cache = has_cache
        self.register_buffer("readings", torch.zeros(1))

    def forward(self, inputs):
        if self.has_cache:
            self.readings = inputs.detach().clone()
        return super().forward(inputs)


def build_prototype(has_cache):
    fields = {"factory": f"{__name__}:CachingEncoder", "arguments": {"has_cache": has_cache}}
    return get_prototype(change_encoder(LONE_CONFIG, "radar", **fields).fleet, "radar")


def test_cache_has_a_slot_but_never_enters_an_update():
    prototype = build_prototype(has_cache=True)
    slot_size = len(prototype.initial_weights) - len(build_prototype(has_cache=False).initial_weights)
    assert slot_size == PROBE_ROW_COUNT * INPUT_SIZE

    encoder = Encoder(prototype)
    for row_count in (3, PROBE_ROW_COUNT):
        encoder.bind(prototype.initial_weights, is_training=True)
        encoder.module(torch.ones(row_count, INPUT_SIZE))
        assert not np.any(encoder.read_buffer_changes())
