"""Whether an encoder must declare its normalisation depends on what it computes, and a declaration always applies."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from sheafmesh.config import EncoderDefinition
from sheafmesh.data.stage import InputStage
from sheafmesh.model.declarations import Dependence, find_unit_dependences
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.fitting import fit_input_stages
from sheafmesh.model.predictor import Predictor
from sheafmesh.storage.types import SampleBatch
from tests.model.support import build_config, create_encoders, create_trainer, train_model

FREQUENCIES = 0.3 * torch.randn(16, 32, generator=torch.Generator().manual_seed(0))


class FunctionEncoder(nn.Module):
    def __init__(self, function, has_own_parameter=False):
        super().__init__()
        self.function, self.embedding, self.layer = function, nn.Embedding(256, 2), nn.PReLU()
        self.frozen_scales = nn.ParameterList([nn.Parameter(torch.tensor(255.0), requires_grad=False)])
        self.offsets = nn.Parameter(torch.zeros(2)) if has_own_parameter else 0

    def forward(self, readings):
        return self.function(self, readings) + self.offsets


def compute_fourier_features(encoder, readings):
    phases = readings.flatten(1) @ FREQUENCIES
    return encoder.layer(torch.cat([phases.sin(), phases.cos()], 1))


def check_range(encoder, readings):
    if readings.abs().max() > 8 or (readings < -9).any():
        raise ValueError("the readings are out of range")
    return encoder.layer(readings)


def find_dependences(function, has_own_parameter=False):
    return find_unit_dependences(FunctionEncoder(function, has_own_parameter), torch.zeros(2, 8, 2)).keys()


@pytest.mark.parametrize(
    "function",
    [
        lambda encoder, values: encoder.layer(values) + encoder.embedding(torch.arange(values.shape[1])),
        lambda encoder, values: encoder.layer(values) + encoder.embedding(values.isfinite().all(2).sum(1, True)),
        lambda encoder, values: encoder.layer(values) + encoder.embedding(torch.zeros_like(values[..., 0], dtype=int)),
        lambda encoder, values: encoder.embedding(encoder.layer(values).argmax(2)),
        compute_fourier_features,
        check_range,
        lambda encoder, values: encoder.layer(functional.layer_norm(values, (8, 2))),
        lambda encoder, values: encoder.layer(functional.rms_norm(values, (8, 2))),
        lambda encoder, values: encoder.layer(torch.fft.rfft(values, dim=1).abs()),
        lambda encoder, values: encoder.layer(torch.cat([values, values.abs().log1p()], 2)),
        lambda encoder, values: encoder.layer((encoder.layer.weight * values).tanh()),
        lambda encoder, values: encoder.layer(values - values[:, -1:]),
    ],
)
def test_encoder_that_does_not_scale_its_input_needs_no_declaration(function):
    assert not find_dependences(function)


SCALED, LOGARITHM = Dependence.SHIFT_OR_DIVISION, Dependence.LOGARITHM


@pytest.mark.parametrize("has_own_parameter", [False, True])
@pytest.mark.parametrize(
    ("function", "expected"),
    [
        (lambda encoder, values: encoder.embedding(values.long()), Dependence.INTEGERS),
        (lambda encoder, values: encoder.embedding(values.long().clamp(0, 255)), Dependence.INTEGERS),
        (lambda encoder, values: encoder.embedding.weight[values.long()], Dependence.INTEGERS),
        (lambda encoder, values: encoder.layer(values) + encoder.embedding(values[..., 0].long()), Dependence.INTEGERS),
        (lambda encoder, values: encoder.layer(values / 255), SCALED),
        (lambda encoder, values: encoder.layer(values.div_(255)), SCALED),
        (lambda encoder, values: encoder.layer(values / encoder.frozen_scales[0]), SCALED),
        (lambda encoder, values: encoder.layer(values / (1000 * encoder.layer.weight)), SCALED),
        (lambda encoder, values: encoder.layer(values / 255) + encoder.embedding(torch.arange(8)), SCALED),
        (lambda encoder, values: encoder.layer(values.diff(dim=1) / 50), SCALED),
        (lambda encoder, values: encoder.layer(values.clamp(-120, -30)), SCALED),
        (lambda encoder, values: encoder.layer(100 * (values - torch.tensor([33.4, -111.9]))), SCALED),
        (lambda encoder, values: encoder.layer(10 * (values.abs() + 1e-9).log10() + 60), LOGARITHM),
        (lambda encoder, values: encoder.layer((values * encoder.layer.weight).log() + 15), LOGARITHM),
        (lambda encoder, values: encoder.layer(values.log()) + encoder.layer(1e6 * values), LOGARITHM),
        (lambda encoder, values: encoder.layer(values.log().clamp(max=-1)), LOGARITHM),
        (lambda encoder, values: encoder.layer(levels := values.log()) * (levels < -12), LOGARITHM),
        (lambda encoder, values: encoder.layer((values.clamp(min=1e-12).log10() + 6) / 4), LOGARITHM),
        (lambda encoder, values: encoder.layer(100 * values.abs().sqrt()), Dependence.GAIN),
        (lambda encoder, values: encoder.layer(values + 10 * values**3), Dependence.GAIN),
        (lambda encoder, values: encoder.layer(values.sqrt()), Dependence.FAILURE),
        (lambda encoder, values: encoder.layer(values) * (1 + (values[..., :1] > 10)), Dependence.THRESHOLD),
        (lambda encoder, values: encoder.layer(values.masked_fill(~(values.abs() > 2.5), 0)), Dependence.THRESHOLD),
    ],
)
def test_encoder_that_converts_its_input_is_recognised(function, expected, has_own_parameter):
    assert expected in find_dependences(function, has_own_parameter)


def test_division_before_a_bounded_function_is_recognised():
    assert find_dependences(lambda encoder, values: compute_fourier_features(encoder, values / 500))


class LogarithmEncoder(nn.Sequential):
    def __init__(self, input_shape, embedding_size, minimum=1e-12):
        super().__init__(nn.Linear(*input_shape, 32), nn.ReLU(), nn.Linear(32, embedding_size))
        self.minimum = minimum

    def forward(self, readings):
        return super().forward(readings.clamp(self.minimum, max(self.minimum, 100)).log())


def build_radar_config(**declarations):
    definition = EncoderDefinition(input_shape=(16,), factory=f"{__name__}:LogarithmEncoder", **declarations)
    return build_config(("radar",), ("beam",), beam_count=8, radar=definition)


def create_samples(log_unit, seed=0):
    values = np.random.default_rng(seed).normal(size=(600, 16))
    fractions = np.arctan2(values[:, ::2].sum(axis=1), values[:, 1::2].sum(axis=1)) / (2 * np.pi) % 1
    labels = np.eye(8, dtype=np.float32)[(8 * fractions).astype(int)]
    return SampleBatch({"radar": np.exp(log_unit + values)}, {"beam": labels})


@pytest.mark.parametrize(("log_unit", "input_scale"), [(-14, 2.0**20), (14, 2.0**-20)])
def test_encoder_learns_from_powers_far_from_one(log_unit, input_scale):
    with pytest.raises(ValueError, match=r"takes the logarithm.*input_scale"):
        get_prototype(build_radar_config().fleet, "radar")
    config = build_radar_config(normalization="none", input_scale=input_scale)
    model, samples = train_model(config, create_samples(log_unit), 30), create_samples(log_unit, 1)

    picks = Predictor(config).predict(model, "beam", samples.inputs).argmax(axis=1)

    assert np.mean(picks == samples.labels["beam"].argmax(axis=1)) > 0.75


@pytest.mark.parametrize("input_scale", [None, 2.0**29])
@pytest.mark.parametrize(("fraction", "value"), [(0, 0), (0.02, 0), (0.3, 0), (0.001, 1e-2), (0.05, 1e-2)])
def test_neither_zeros_nor_peaks_nor_earlier_readings_change_the_declared_scale(input_scale, fraction, value):
    config, samples = build_radar_config(normalization="none", input_scale=input_scale), create_samples(-20)
    private = fit_input_stages(config, create_samples(3), {})
    samples.inputs["radar"][np.random.default_rng(0).random((600, 16)) < fraction] = value

    state = fit_input_stages(config, samples, private).get("input/radar")

    readings = torch.from_numpy(samples.inputs["radar"])
    assert state is private.get("input/radar")
    assert InputStage(config, "radar", state)(readings).equal((input_scale or 1) * readings.float())


def test_encoder_with_constant_outputs_keeps_its_score():
    config = build_radar_config(normalization="none", arguments={"minimum": 1e6})

    result = create_trainer(config, create_samples(0)).train_round(create_encoders(config), {}, None)

    assert result.held_out_score is not None


def test_built_in_encoder_gets_small_readings_of_variable_length_normalized():
    config = build_config(("radar",), ("beam",), beam_count=8, radar=EncoderDefinition(input_shape=(-1, 2)))
    samples = SampleBatch({"radar": 1e-4 * np.random.default_rng(0).normal(size=(600, 8, 2))}, create_samples(0).labels)

    assert "input/radar" in fit_input_stages(config, samples, {})
