"""State that a module changes in training is handled as PyTorch handles it, or refused with the remedy."""

from collections import deque
from typing import ClassVar

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn.utils import parametrizations

from sheafmesh.config import InputError
from sheafmesh.model.encoders import get_prototype, verify_declarations
from sheafmesh.model.network import copy_encoder
from sheafmesh.node.definition import compute_encoder_digest
from tests.model import idioms
from tests.model.sequences import build_sequence_config, draw_sequences, run_log, score_sequences
from tests.model.support import remove_kernel_heads


class Normalized(nn.Module):
    """In training mode, it computes the same function for all arguments."""

    def __init__(self, input_shape, embedding_size, deviation=0.5, offset=0.0, momentum=0.1, kind="BatchNorm1d"):
        super().__init__()
        self.first, self.output = nn.Conv1d(4, 32, 1, bias=False), nn.Linear(32, embedding_size)
        self.normalization = getattr(nn, kind)(32, momentum=momentum, affine=True, track_running_stats=True)
        nn.init.normal_(self.first.weight, std=deviation)
        self.offset = offset

    def forward(self, readings):
        return self.output(nn.functional.gelu(self.normalization(self.first(readings.mT) + self.offset)).mean(dim=2))


class Spectral(nn.Module):
    def __init__(self, input_shape, embedding_size, uses_hook):
        super().__init__()
        normalize = nn.utils.spectral_norm if uses_hook else parametrizations.spectral_norm
        self.first, self.second = nn.Linear(4, 32), normalize(nn.Linear(32, 32))
        self.output = nn.Linear(32, embedding_size)

    def forward(self, readings):
        return self.output(self.second(self.first(readings).relu()).relu().mean(dim=1))


class PowerAverage(idioms.Plain):
    declarations: ClassVar = {"buffers": {"power": "shared"}}

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.register_buffer("power", torch.ones(4))

    def forward(self, readings):
        if self.training:
            self.power = 0.9 * self.power + 0.1 * (10 * readings).square().mean(dim=(0, 1))
        return super().forward(10 * readings / self.power.sqrt())


@pytest.mark.parametrize(
    "arguments",
    [
        {"deviation": 0.02},
        {"deviation": 20.0},
        {"deviation": 0.1, "momentum": 0.001},
        {"deviation": 0.1, "momentum": None, "offset": 0.5},
    ],
    ids=str,
)
def test_shared_running_statistics_reach_those_of_the_activations(arguments):
    config = build_sequence_config(Normalized, arguments=arguments)

    models = run_log(config, draw_sequences(600), 20)

    # The smallest deviation scores 53 to 59, depending on rounding, and 4 with the units of format version 5.
    assert score_sequences(config, remove_kernel_heads(models[-1])) > (40 if arguments["deviation"] == 0.02 else 60)
    assert min(score_sequences(config, model) for model in models[2::4]) > 85


def test_shared_statistics_of_an_instance_normalization_follow_the_activations():
    config = build_sequence_config(Normalized, arguments={"deviation": 0.15, "kind": "InstanceNorm1d"})
    samples = draw_sequences(600)

    module = copy_encoder(config, "radar", run_log(config, samples, 20)[-1].encoders["radar"])

    variances = module.first(torch.from_numpy(samples.inputs["radar"]).mT).var(dim=2).mean(dim=0)
    assert (module.normalization.running_var / variances).log().abs().mean() < 0.5


@pytest.mark.parametrize(("format_version", "arguments"), [(6, {"offset": -90.0}), (5, {"deviation": 0.02})])
def test_node_answers_well_while_the_shared_statistics_are_distant(format_version, arguments):
    config = build_sequence_config(Normalized, arguments=arguments)
    config = replace(config, fleet=replace(config.fleet, format_version=format_version))

    models = run_log(config, draw_sequences(600), 6)

    assert min(score_sequences(config, model) for model in models[2:]) > 85


def test_only_encoders_with_shared_state_have_another_log_in_format_version_6():
    def list_digests(factory):
        fleet = build_sequence_config(factory).fleet
        return {compute_encoder_digest(replace(fleet, format_version=version), "radar") for version in (5, 6)}

    assert (len(list_digests(idioms.Plain)), len(list_digests(Normalized))) == (1, 2)


def test_declared_moving_average_covers_a_large_distance():
    config = build_sequence_config(PowerAverage, normalization="none", **PowerAverage.declarations)

    module = copy_encoder(config, "radar", run_log(config, draw_sequences(600), 20)[-1].encoders["radar"])

    np.testing.assert_allclose(module.power, 100, rtol=0.4)


@pytest.mark.parametrize("uses_hook", [False, True])
def test_spectral_normalization_needs_no_declaration_and_holds_for_the_served_weights(uses_hook):
    config = build_sequence_config(Spectral, arguments={"uses_hook": uses_hook})
    verify_declarations(config.fleet)

    model = run_log(config, samples := draw_sequences(600), 6)[-1]

    module = copy_encoder(config, "radar", model.encoders["radar"])
    module(torch.from_numpy(samples.inputs["radar"]))  # The hook computes the weight in each pass.
    assert float(torch.linalg.matrix_norm(module.second.weight.detach(), 2)) == pytest.approx(1, abs=0.03)
    assert all(slot.is_parameter for slot in get_prototype(config.fleet, "radar").weight_map.slots)
    assert score_sequences(config, model) > 80


class Counter(idioms.Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.register_buffer("batch_count", torch.tensor(0))
        self.call_count, self.mean, self.history = 0, torch.zeros(4), deque([0.0], 8)

    def forward(self, readings):
        if self.training:
            self.batch_count += 1
            self.call_count += 1
            self.mean = 0.9 * self.mean + 0.1 * readings.mean(dim=(0, 1))
            self.history.append(float(readings.mean()))
        return super().forward(self.transform_readings(readings))

    def transform_readings(self, readings):
        return readings


class LateSwitch(Counter):
    def transform_readings(self, readings):
        return readings.tanh() if self.batch_count > 5000 else readings


class NoiseWarmup(Counter):
    def transform_readings(self, readings):
        return readings + self.training * (self.batch_count / 1000).clamp(max=1) * torch.randn_like(readings)


class AttributeSchedule(Counter):
    def transform_readings(self, readings):
        return readings.tanh() if self.call_count > 500 else readings


class AttributeAverage(Counter):
    def transform_readings(self, readings):
        return readings - self.mean


class WindowAverage(Counter):
    def transform_readings(self, readings):
        return readings - sum(self.history) / 8


class TrainingNoiseSchedule(Counter):
    def transform_readings(self, readings):
        return readings + self.training * torch.randn_like(readings) / (1 + self.call_count)


class TrainingConstraint(idioms.Plain):
    def forward(self, readings):
        if self.training:
            self.first.weight.data = self.first.weight.data.renorm(2, 0, 1.0)
        return super().forward(readings)


@pytest.mark.parametrize(
    ("encoder", "message"),
    [
        (LateSwitch, 'changes batch_count.*"batch_count" = "reset"'),
        (NoiseWarmup, "changes batch_count"),
        (AttributeSchedule, "changes .*call_count.*register_buffer"),
        (AttributeAverage, "changes .*mean.*register_buffer"),
        (WindowAverage, "changes .*history.*register_buffer"),
        (TrainingConstraint, r"overwrites the trainable first\.weight"),
    ],
)
def test_state_that_no_node_would_store_is_refused(encoder, message):
    fleet = idioms.build_config(encoder).fleet
    get_prototype(fleet, "sensor")  # A node that is already enrolled still starts.

    with pytest.raises(InputError, match=f"encoders.sensor.*{message}"):
        verify_declarations(fleet)


@pytest.mark.parametrize(
    ("encoder", "buffers"),
    [
        (Counter, None),
        (TrainingNoiseSchedule, None),
        (LateSwitch, {"batch_count": "reset"}),
        (PowerAverage, {"power": "shared"}),
        (idioms.KeptTensor, None),
        (idioms.CachedEncoding, None),
        (idioms.EvaluationCache, None),
        (idioms.MergedLowRankUpdate, None),
        (idioms.WeightConstraints, None),
        (idioms.WeightNorm, None),
        (idioms.ForwardHook, None),
        (idioms.build_scripted_encoder, None),
    ],
)
def test_state_that_is_declared_or_does_not_affect_the_answers_is_accepted(encoder, buffers):
    verify_declarations(idioms.build_config(encoder, buffers=buffers).fleet)
