"""Every process builds the same encoder and adapter, although their constants are not stored."""

import random
import sys

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.data import adapters
from sheafmesh.data.factories import import_user_modules
from sheafmesh.model import encoders
from sheafmesh.tasks.registry import create_task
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
        encoders.get_prototype(idioms.build_config(idioms.UnseededConstants).fleet, "sensor")


class RandomProjection(torch.nn.Linear):
    def __init__(self, input_shape, encoder_input_shape):
        super().__init__(input_shape[-1], encoder_input_shape[-1])


def test_random_weights_of_an_adapter_are_the_same_in_each_build():
    config, weights = idioms.build_config(adapter=RandomProjection), []
    for _ in range(2):
        adapters._build_adapter.cache_clear()
        weights.append(adapters.get_adapter(config, "sensor").weight)
    assert torch.equal(*weights)


def test_earlier_fleet_keeps_the_constants_that_the_users_own_seed_gave(tmp_path, monkeypatch):
    seeding = "import numpy, random, torch\nnumpy.random.seed(0), random.seed(0), torch.manual_seed(0)\n"
    imports = f"from tests.model.idioms import RandomConstants\nfrom {__name__} import RandomProjection\n"
    (tmp_path / "seeding_import.py").write_text(imports + seeding)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(idioms, "get_factory_name", lambda factory: f"seeding_import:{factory.__name__}")
    config = idioms.build_config(idioms.RandomConstants, RandomProjection, version=3)
    actual = (
        encoders.get_prototype(config.fleet, "sensor").module.offsets,
        adapters.get_adapter(config, "sensor").weight.float(),
    )
    for set_seed in (np.random.seed, random.seed, torch.manual_seed):
        set_seed(0)
    weight = RandomProjection((4,), (4,)).weight
    torch.testing.assert_close(actual, (idioms.RandomConstants(idioms.SHAPE, 16).offsets, weight))


def build_from_mutated_sizes(input_shape, embedding_size, sizes):
    sizes.insert(0, 24)
    return torch.nn.Sequential(torch.nn.Flatten(), *map(torch.nn.Linear, sizes, [*sizes[1:], embedding_size]))


def test_factory_may_change_its_arguments():
    fleet = idioms.build_config(build_from_mutated_sizes).fleet
    fleet = replace(fleet, encoders={"sensor": replace(fleet.encoders["sensor"], arguments={"sizes": [8]})})
    assert encoders.get_encoder_layout(fleet, "sensor") == ((8, 25), (16, 9))


@pytest.mark.parametrize("has_task", [False, True])
def test_constant_that_is_drawn_at_import_is_the_same_in_each_process(tmp_path, monkeypatch, has_task):
    source = "import torch\nfrom tests.model.idioms import Plain, TensorTask\nCONSTANT = torch.randn(4)\n"
    (tmp_path / "random_import.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path)
    fleet, constants = idioms.build_config().fleet, []
    fleet = replace(fleet, encoders={"sensor": replace(fleet.encoders["sensor"], factory="random_import:Plain")})
    for _ in range(2):
        encoders._build_prototype.cache_clear()
        if has_task:
            import_user_modules(replace(idioms.build_config(), fleet=fleet))
            create_task("beam", TaskDefinition(factory="random_import:TensorTask"))
        encoders.get_prototype(fleet, "sensor")
        constants.append(sys.modules.pop("random_import").CONSTANT)
    assert torch.equal(*constants)
