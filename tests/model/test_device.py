"""Training on another device: an emulated one on any machine, and a GPU if there is one."""

from contextlib import nullcontext

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from sheafmesh.config import InputError
from sheafmesh.config.schema import ComputeSettings, Settings
from sheafmesh.model.encoders import get_prototype, verify_encoders
from tests.model.emulated_device import emulate_device
from tests.model.support import (
    CNN,
    build_cnn,
    build_config,
    build_position_config,
    create_encoders,
    create_trainer,
    render_samples,
    run_rounds,
)
from tests.model.test_failures import BAD_ROWS, BAD_VALUE, FragileEncoder, render_bad_samples


@pytest.fixture(params=["emulated", *["cuda"] * torch.cuda.is_available()])
def device(request):
    with emulate_device() if request.param == "emulated" else nullcontext(request.param) as name:
        yield name


def build_partly_frozen_cnn(input_shape, embedding_size):
    module = build_cnn(input_shape, embedding_size)
    module[:2].requires_grad_(False)
    return module


class CpuOnlyModule(nn.Sequential):
    def to(self, device):
        raise RuntimeError("no kernel")


def build_cpu_only_cnn(input_shape, embedding_size):
    return CpuOnlyModule(*build_cnn(input_shape, embedding_size))


class DriftingConstant(nn.Linear):
    """Changes a buffer only for `BAD_VALUE`, which the inspection of a new module does not try."""

    def __init__(self, input_shape, embedding_size):
        super().__init__(int(np.prod(input_shape)), embedding_size)
        self.register_buffer("offset", torch.zeros(embedding_size))

    def forward(self, readings):
        if self.training and (readings == BAD_VALUE).any():
            self.offset += 1
        return super().forward(readings.flatten(1)) + self.offset


class AutocastEncoder(nn.Linear):
    def __init__(self, input_shape, embedding_size):
        super().__init__(int(np.prod(input_shape)), embedding_size)

    def forward(self, readings):
        with torch.autocast("cpu", torch.bfloat16):
            return super().forward(readings.flatten(1)).float()


def set_device(config, device):
    return replace(config, settings=Settings(compute=ComputeSettings(device=device)))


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


def test_bad_samples_are_isolated_on_a_device(device):
    config = set_device(build_position_config(FragileEncoder, failure="training exception"), device)

    results = run_rounds(create_trainer(config, render_bad_samples(config)), create_encoders(config), 3)

    assert sum(result.failed_reading_count for result in results) == len(BAD_ROWS)
    assert results[-1].updates["position"].delta.any()


def test_steps_that_change_a_constant_on_a_device_are_discarded(device, caplog):
    config = set_device(build_position_config(DriftingConstant), device)

    (result,) = run_rounds(create_trainer(config, render_bad_samples(config)), create_encoders(config), 1)

    assert "position" not in result.updates
    assert "training changes offset" in caplog.text


def test_encoder_with_half_precision_on_only_one_device_is_accepted(device):
    config = set_device(build_position_config(AutocastEncoder), device)
    verify_encoders(config)
    assert get_prototype(config.fleet, "position", device).device == device


def test_missing_device_is_an_error_that_names_the_setting():
    with pytest.raises(InputError, match=r"compute\.device = 'cuda:63': PyTorch .* CUDA"):
        verify_encoders(set_device(build_config(), "cuda:63"))


def test_encoder_that_fails_on_the_device_is_an_error():
    config = build_config(camera=replace(CNN, factory=f"{__name__}:build_cpu_only_cnn"))
    with pytest.raises(InputError, match=r"compute\.device = 'cpu:0'.*no kernel"):
        verify_encoders(set_device(config, "cpu:0"))
