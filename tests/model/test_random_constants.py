"""Every process builds the same encoder and adapter, although their constants are not stored."""

import random

import pytest
import torch

from sheafmesh.data import adapters
from sheafmesh.model import encoders
from tests.model import idioms


def test_constants_from_the_global_generators_are_the_same_in_each_build():
    fleet, state, offsets = idioms.build_config(idioms.RandomConstants).fleet, random.getstate(), []
    for _ in range(2):
        encoders._build_prototype.cache_clear()
        offsets.append(encoders.get_prototype(fleet, "sensor").module.offsets)
    assert torch.equal(*offsets)
    assert random.getstate() == state


def test_factory_with_an_unseeded_generator_is_refused():
    with pytest.raises(ValueError, match="another module in each call"):
        encoders.get_prototype(idioms.build_config(idioms.UnseededConstants, version=4).fleet, "sensor")


class RandomProjection(torch.nn.Linear):
    def __init__(self, input_shape, encoder_input_shape):
        super().__init__(input_shape[-1], encoder_input_shape[-1])


def test_random_weights_of_an_adapter_are_the_same_in_each_build():
    config, weights = idioms.build_config(adapter=RandomProjection), []
    for _ in range(2):
        adapters._build_adapter.cache_clear()
        weights.append(adapters.get_adapter(config, "sensor").weight)
    assert torch.equal(*weights)
