"""An encoder that takes the logarithm of its readings learns in any of their units."""

import numpy as np
import pytest
import torch
from torch import nn

from sheafmesh.config import EncoderDefinition
from sheafmesh.data.stage import InputStage
from sheafmesh.model.encoders import get_encoder
from sheafmesh.model.fitting import fit_input_stages
from sheafmesh.model.predictor import Predictor
from sheafmesh.storage.types import SampleBatch
from tests.model.support import build_config, create_encoders, create_trainer, train_model


class LogarithmEncoder(nn.Sequential):
    def __init__(self, input_shape, embedding_size):
        super().__init__(nn.Linear(*input_shape, 32), nn.ReLU(), nn.Linear(32, embedding_size))

    def forward(self, readings):
        return super().forward(readings.log())


class SaturatedEncoder(LogarithmEncoder):
    def forward(self, readings):
        return super().forward(readings.clamp(min=1e6))


class DividingEncoder(nn.Linear):
    def __init__(self, input_shape, embedding_size):
        super().__init__(*input_shape, embedding_size)
        self.scale = nn.Parameter(torch.tensor(250.0))

    def forward(self, readings):
        return super().forward(readings / self.scale)


def build_radar_config(factory):
    definition = EncoderDefinition(input_shape=(16,), factory=f"{__name__}:{factory.__name__}")
    return build_config(("radar",), ("beam",), beam_count=8, radar=definition)


CONFIG = build_radar_config(LogarithmEncoder)


def create_samples(log_unit, seed=0):
    values = np.random.default_rng(seed).normal(size=(600, 16))
    fractions = np.arctan2(values[:, ::2].sum(axis=1), values[:, 1::2].sum(axis=1)) / (2 * np.pi) % 1
    labels = np.eye(8, dtype=np.float32)[(8 * fractions).astype(int)]
    return SampleBatch({"radar": np.exp(log_unit + values)}, {"beam": labels})


@pytest.mark.parametrize("log_unit", [-14, 14])
def test_encoder_learns_from_powers_far_from_one(log_unit):
    model, samples = train_model(CONFIG, create_samples(log_unit), 30), create_samples(log_unit, 1)

    picks = Predictor(CONFIG).predict(model, "beam", samples.inputs).argmax(axis=1)

    assert np.mean(picks == samples.labels["beam"].argmax(axis=1)) > 0.75


def test_unit_changes_only_if_the_readings_move_far():
    private = fit_input_stages(CONFIG, create_samples(-14), {})

    assert fit_input_stages(CONFIG, create_samples(-13), private)["input/radar"] is private["input/radar"]
    assert fit_input_stages(CONFIG, create_samples(-24), private)["input/radar"] is not private["input/radar"]
    assert not fit_input_stages(CONFIG, create_samples(3), private)


def test_encoder_with_constant_outputs_keeps_its_score():
    config = build_radar_config(SaturatedEncoder)

    result = create_trainer(config, create_samples(0)).train_round(create_encoders(config), {}, None)

    assert result.held_out_score is not None


def test_choice_of_raw_readings_does_not_depend_on_the_trained_weights():
    config = build_radar_config(DividingEncoder)
    get_encoder(config.fleet, "radar").bind(np.ones_like(create_encoders(config)["radar"]))

    assert not fit_input_stages(config, create_samples(5), {})


def build_frozen_encoder(input_shape, embedding_size):
    encoder = LogarithmEncoder(input_shape, embedding_size)
    encoder[0].requires_grad_(False)
    return encoder


def build_encoder_with_statistics(input_shape, embedding_size):
    encoder = LogarithmEncoder(input_shape, embedding_size).insert(0, nn.BatchNorm1d(*input_shape))
    encoder[0].running_mean.fill_(-14)
    return encoder


def build_pretrained_encoder(input_shape, embedding_size):
    encoder = LogarithmEncoder(input_shape, embedding_size)
    encoder[0].weight.data = 0.2 * torch.randn(32, 1) * torch.randn(*input_shape)
    return encoder


@pytest.mark.parametrize("factory", [build_frozen_encoder, build_encoder_with_statistics, build_pretrained_encoder])
def test_layers_that_were_trained_on_a_logarithm_keep_its_unit(factory):
    assert not fit_input_stages(build_radar_config(factory), create_samples(-14), {})


class FlooredEncoder(LogarithmEncoder):
    def forward(self, readings):
        return super().forward(readings + 1e-12)


@pytest.mark.parametrize(("zero_fraction", "has_unit"), [(0.02, False), (0.3, True)])
def test_zeros_do_not_change_the_unit(zero_fraction, has_unit):
    config, samples = build_radar_config(FlooredEncoder), create_samples(-14)
    private = fit_input_stages(config, samples, {})
    samples.inputs["radar"][np.random.default_rng(0).random((600, 16)) < zero_fraction] = 0

    state = fit_input_stages(config, samples, private if has_unit else {}).get("input/radar")

    np.testing.assert_array_equal(state, private["input/radar"])


class ClampedEncoder(LogarithmEncoder):
    def forward(self, readings):
        return super().forward(readings.clamp(1e-12, 100))


@pytest.mark.parametrize("has_earlier_fit", [False, True])
def test_unit_does_not_move_peaks_into_a_clamp(has_earlier_fit):
    config, samples = build_radar_config(ClampedEncoder), create_samples(-20)
    private = fit_input_stages(config, samples, {}) if has_earlier_fit else {}
    samples.inputs["radar"][:, 3] *= 1e6

    stage = InputStage(config, "radar", fit_input_stages(config, samples, private).get("input/radar"))

    readings = torch.from_numpy(samples.inputs["radar"])
    assert readings.max() < 100
    assert stage(readings).max() < 100


@pytest.mark.parametrize("peak_factor", [1, 20])
def test_encoder_with_a_clamp_is_centred_below_it(peak_factor):
    config, samples = build_radar_config(ClampedEncoder), create_samples(-20)
    samples.inputs["radar"][:, 3] *= peak_factor

    stage = InputStage(config, "radar", fit_input_stages(config, samples, {}).get("input/radar"))

    readings = stage(torch.from_numpy(samples.inputs["radar"]))
    assert readings.log().mean().abs() < 5
    assert (readings > 100).float().mean() < 0.001


@pytest.mark.parametrize(("peak_rows", "is_centred"), [(slice(1, 25), False), (slice(1, 2), True)])
def test_rare_peaks_limit_the_unit_but_one_outlier_does_not(peak_rows, is_centred):
    config, samples = build_radar_config(ClampedEncoder), create_samples(-20)
    samples.inputs["radar"][peak_rows, 3] = 1e-2

    stage = InputStage(config, "radar", fit_input_stages(config, samples, {}).get("input/radar"))

    readings = stage(torch.from_numpy(samples.inputs["radar"]))
    assert readings.log().mean().abs() < 5 if is_centred else readings.max() < 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-spikes-prevent-logarithm-unit.md")
def test_interference_spikes_do_not_prevent_centring():
    config, samples = build_radar_config(ClampedEncoder), create_samples(-20)
    samples.inputs["radar"][1:11, 3] = 1e-2

    stage = InputStage(config, "radar", fit_input_stages(config, samples, {}).get("input/radar"))

    assert stage(torch.from_numpy(samples.inputs["radar"])).log().mean().abs() < 5


class SecondBranchTokens(nn.Module):
    def __init__(self, input_shape, embedding_size):
        super().__init__()
        self.layer, self.table = nn.Linear(input_shape[0] - 1, embedding_size), nn.Embedding(32, embedding_size)

    def forward(self, readings):
        return self.layer(readings[:, 1:]) + self.table(readings[:, 0].long().clamp(0, 31))


class LearnedTokens(SecondBranchTokens):
    def forward(self, readings):
        hidden = self.layer(readings[:, 1:])
        return hidden + self.table(hidden.argmax(1) % 32)


class RangeThreshold(SecondBranchTokens):
    def forward(self, readings):
        return self.layer(readings[:, 1:]) * (1 + (readings[:, :1] > 10))


TOKENS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-later-tokens-get-normalised.md")
THRESHOLD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-threshold-gets-normalised.md")


@pytest.mark.parametrize(
    ("encoder", "is_raw"),
    [
        pytest.param(SecondBranchTokens, True, marks=TOKENS),
        (LearnedTokens, False),
        pytest.param(RangeThreshold, True, marks=THRESHOLD),
    ],
)
def test_later_branch_that_needs_raw_readings_gets_them(encoder, is_raw):
    config, samples = build_radar_config(encoder), create_samples(4)
    samples.inputs["radar"][:, 0] = np.arange(600) % 32

    stage = InputStage(config, "radar", fit_input_stages(config, samples, {}).get("input/radar"))

    readings = torch.from_numpy(samples.inputs["radar"])
    assert torch.equal(stage(readings), readings.float()) == is_raw
