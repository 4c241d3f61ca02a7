"""Training on another device. `cpu:0` takes the code path of a GPU, and so tests it on any machine."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from sheafmesh.config import InputError
from sheafmesh.config.schema import ComputeSettings, Settings
from sheafmesh.model.encoders import get_prototype, verify_encoders
from tests.model.support import CNN, build_cnn, build_config, create_encoders, create_trainer, render_samples

DEVICES = ["cpu:0", *["cuda"] * torch.cuda.is_available()]


def build_partly_frozen_cnn(input_shape, embedding_size):
    module = build_cnn(input_shape, embedding_size)
    module[:2].requires_grad_(False)
    return module


class CpuOnlyModule(nn.Sequential):
    def to(self, device):
        raise RuntimeError("no kernel")


def build_cpu_only_cnn(input_shape, embedding_size):
    return CpuOnlyModule(*build_cnn(input_shape, embedding_size))


def set_device(config, device):
    return replace(config, settings=Settings(compute=ComputeSettings(device=device)))


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize(
    "definition",
    [CNN, replace(CNN, pretrained_modules=("0",)), replace(CNN, factory=f"{__name__}:build_partly_frozen_cnn")],
    ids=["new", "fine_tuned", "partly_frozen"],
)
def test_round_on_a_device_has_the_result_of_the_cpu(device, definition):
    config = build_config(camera=definition)
    samples = render_samples(config, 30)
    expected, result = (
        create_trainer(set_device(config, name), samples).train_round(create_encoders(config), {}, None)
        for name in ("cpu", device)
    )
    assert [get_prototype(config.fleet, sensor, device).device for sensor in config.sensors] == [device, "cpu"]
    for sensor in config.sensors:
        delta = expected.updates[sensor].delta
        assert np.linalg.norm(result.updates[sensor].delta - delta) < 0.02 * np.linalg.norm(delta)
    np.testing.assert_allclose(result.model.private["beam"], expected.model.private["beam"], atol=0.01)


def test_missing_device_is_an_error_that_names_the_setting():
    with pytest.raises(InputError, match=r"compute\.device = 'cuda:63': PyTorch .* CUDA"):
        verify_encoders(set_device(build_config(), "cuda:63"))


def test_encoder_that_fails_on_the_device_is_an_error():
    config = build_config(camera=replace(CNN, factory=f"{__name__}:build_cpu_only_cnn"))
    with pytest.raises(InputError, match=r"compute\.device = 'cpu:0'.*no kernel"):
        verify_encoders(set_device(config, "cpu:0"))
