"""Whether an encoder gets raw or normalised readings depends on what it computes from them, not on its structure."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from sheafmesh.data.stage import InputStage
from sheafmesh.model.mlp import build_mlp_encoder
from tests.data.support import build_config
from tests.data.test_normalization import DEGREES, build_versioned_config, fit_state

UNIT = np.random.default_rng(0).normal(size=(200, 8, 2))
POSITIONS, PIXELS = DEGREES + 1e-3 * UNIT, np.random.default_rng(0).integers(0, 256, (200, 8, 2))
POWERS = 1e-6 * np.exp(UNIT)
FREQUENCIES = 0.3 * torch.randn(16, 32, generator=torch.Generator().manual_seed(0))


class FunctionEncoder(nn.Module):
    def __init__(self, function, has_own_parameter=False):
        super().__init__()
        self.function, self.embedding, self.layer = function, nn.Embedding(256, 2), nn.PReLU()
        self.frozen_scales = nn.ParameterList([nn.Parameter(torch.tensor(255.0), requires_grad=False)])
        self.offsets = nn.Parameter(torch.zeros(2)) if has_own_parameter else 0

    def forward(self, readings):
        return self.function(self, readings) + self.offsets


def add_position_embedding(encoder, readings):
    offsets = encoder.embedding(torch.arange(readings.shape[1]))
    return encoder.layer(readings) + offsets


def add_length_embedding(encoder, readings):
    offsets = encoder.embedding(readings.isfinite().all(2).sum(1, keepdim=True))
    return encoder.layer(readings) + offsets


def add_type_embedding(encoder, readings):
    offsets = encoder.embedding(torch.zeros_like(readings[..., 0], dtype=torch.long))
    return encoder.layer(readings) + offsets


def compute_fourier_features(encoder, readings, scale=1):
    phases = scale * readings.flatten(1) @ FREQUENCIES
    return encoder.layer(torch.cat([phases.sin(), phases.cos()], 1))


@pytest.mark.parametrize(
    ("function", "readings"),
    [
        (add_position_embedding, POSITIONS),
        (add_length_embedding, POSITIONS),
        (add_type_embedding, POSITIONS),
        (compute_fourier_features, POSITIONS),
        (compute_fourier_features, 500 * UNIT),
        (lambda encoder, readings: encoder.layer(functional.layer_norm(readings, (8, 2))), POSITIONS),
        (lambda encoder, readings: encoder.layer(10 * torch.fft.rfft(readings, dim=1).abs()), 8 * UNIT - 70),
        (lambda encoder, readings: encoder.layer(torch.cat([readings, readings.abs().log1p()], 2)), 5e5 + 50 * UNIT),
        (lambda encoder, readings: encoder.layer((encoder.layer.weight * readings).tanh()), 1000 * UNIT),
        (
            lambda encoder, readings: encoder.layer(functional.rms_norm(readings, (16,))),
            UNIT.reshape(-1, 16) * np.geomspace(1, 1e4, 16),
        ),
        (lambda encoder, readings: encoder.layer(readings.diff(dim=1) / 50), POSITIONS),
        (lambda encoder, readings: encoder.layer(readings + 10 * readings**3), POSITIONS),
    ],
)
def test_encoder_that_does_not_scale_its_input_gets_normalized_readings(function, readings):
    assert fit_state(readings, encoder=FunctionEncoder(function)) is not None


@pytest.mark.parametrize("has_own_parameter", [False, True])
@pytest.mark.parametrize(
    ("function", "readings"),
    [
        (lambda encoder, readings: encoder.embedding(readings.long()), PIXELS),
        (lambda encoder, readings: encoder.embedding(readings.long().clamp(0, 255)), PIXELS),
        (lambda encoder, readings: encoder.embedding.weight[readings.long()], PIXELS),
        (lambda encoder, readings: encoder.layer(readings / 255), PIXELS),
        (lambda encoder, readings: encoder.layer(readings / encoder.frozen_scales[0]), PIXELS),
        (lambda encoder, readings: encoder.layer(10 * (readings.abs() + 1e-9).log10() + 60), POWERS),
        (lambda encoder, readings: encoder.layer((readings * encoder.layer.weight).log() + 15), POWERS),
        (lambda encoder, readings: encoder.layer(readings.log()) + encoder.layer(1e6 * readings), POWERS),
        (lambda encoder, readings: encoder.layer(readings.log().clamp(max=-1)), POWERS),
        (lambda encoder, readings: encoder.layer(levels := readings.log()) * (levels < -12), POWERS),
        (lambda encoder, readings: encoder.layer((readings.clamp(min=1e-12).log10() + 6) / 4), POWERS),
        (lambda encoder, readings: encoder.layer(100 * readings.abs().sqrt()), POWERS),
        (lambda encoder, readings: encoder.layer(readings.clamp(-120, -30)), 4 * UNIT - 80),
        (lambda encoder, readings: encoder.layer(100 * (readings - torch.tensor(DEGREES).float())), POSITIONS),
        (lambda encoder, readings: encoder.layer(readings.div_(255)), PIXELS),
        (lambda encoder, readings: add_position_embedding(encoder, readings / 255), PIXELS),
        (lambda encoder, readings: compute_fourier_features(encoder, readings, 1 / 500), 500 * UNIT),
    ],
)
def test_encoder_that_converts_its_input_gets_raw_readings(function, readings, has_own_parameter):
    assert fit_state(readings, encoder=FunctionEncoder(function, has_own_parameter)) is None


@pytest.mark.parametrize("has_own_parameter", [False, True])
@pytest.mark.parametrize(
    "function",
    [
        lambda encoder, readings: encoder.layer(10 * (readings.abs() + 1e-9).log10()),
        lambda encoder, readings: encoder.layer((readings * encoder.layer.weight).log()),
    ],
)
def test_logarithm_far_from_zero_gets_the_exact_readings_in_another_unit(function, has_own_parameter):
    state = fit_state(POWERS, encoder=FunctionEncoder(function, has_own_parameter))
    readings = torch.from_numpy(POWERS * np.geomspace(1e-7, 1e7, 8)[:, None])

    assert InputStage(build_config((8, 2)), "sensor", state)(readings).equal(2**20 * readings.float())


@pytest.mark.parametrize(
    ("function", "active_count"),
    [
        (lambda encoder, readings: encoder.layer(readings.clamp(min=1e-6).log()), 0),
        (lambda encoder, readings: encoder.layer(readings.clamp(min=1e-6).log()), 2),
        (lambda encoder, readings: encoder.layer((readings.abs() + 1e-6).log()), 2),
    ],
)
def test_logarithm_of_mostly_quiet_powers_gets_raw_readings(function, active_count):
    powers = 30 * np.exp(UNIT * np.where(np.arange(8) < active_count, 2, 0.1)[:, None])
    assert fit_state(powers, encoder=FunctionEncoder(function)) is None


def test_built_in_encoder_gets_small_readings_of_variable_length_normalized():
    assert fit_state(1e-4 * UNIT, encoder=build_mlp_encoder((-1, 2), 16), config=build_config((-1, 2))) is not None


@pytest.mark.parametrize("format_version", [2, 3])
def test_encoder_of_an_earlier_fleet_keeps_the_raw_readings_that_it_was_trained_on(format_version):
    config = build_versioned_config((8, 2), format_version)
    assert fit_state(POSITIONS, encoder=FunctionEncoder(add_position_embedding), config=config) is None


def test_encoder_that_centres_a_short_trace_gets_it_at_unit_range():
    traces = DEGREES + 1e-3 * (UNIT[:, :1] + 0.01 * UNIT)
    encoder = FunctionEncoder(lambda encoder, readings: encoder.layer(readings - readings[:, -1:]))

    inputs = InputStage(build_config((8, 2)), "sensor", fit_state(traces, encoder=encoder))(torch.from_numpy(traces))

    assert 0.5 < (inputs - inputs[:, -1:]).std() < 2


def test_trainable_scale_leaves_the_readings_at_unit_range():
    encoder = FunctionEncoder(lambda encoder, readings: encoder.layer(readings / (1000 * encoder.layer.weight)))

    inputs = InputStage(build_config((8, 2)), "sensor", fit_state(PIXELS, encoder=encoder))(torch.from_numpy(PIXELS))

    assert 0.25 < (inputs / (1000 * encoder.layer.weight)).std() < 2
