"""An encoder table that lacks a declaration is refused with the line to add. No probe supplies one."""

from contextlib import nullcontext
from functools import reduce

import numpy as np
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace
from torch import nn

from sheafmesh.config import VARIABLE_LENGTH
from sheafmesh.model.encoders import Encoder, get_prototype, verify_declarations
from sheafmesh.model.predictor import Predictor
from sheafmesh.node.definition import compute_encoder_digest
from tests.model.idioms import Plain, ZeroOutputLayer, build_config, draw_samples
from tests.model.support import train_model
from tests.model.test_manifest import FUNCTIONS, Preprocessing


class FirstStep(Preprocessing):
    def forward(self, readings):
        function = (FUNCTIONS | {"threshold": lambda values: values * (values.abs() > 0.5)})[self.kind]
        return Plain.forward(self, function(readings))


def get_definition(encoder, **fields):
    fleet = build_config(encoder, normalization=None, **fields).fleet
    get_prototype(fleet, "sensor")
    return fleet.encoders["sensor"]


@pytest.mark.parametrize("kind", ["scale", "tokens"])
def test_scaling_and_tokens_are_refused_until_they_declare_raw_readings(kind):
    with pytest.raises(ValueError, match='declare normalization = "none"'):
        get_definition(FirstStep, arguments={"kind": kind})

    fleet = build_config(FirstStep, normalization="none", arguments={"kind": kind}).fleet

    assert not get_prototype(fleet, "sensor").manifest.scaling.is_normalized


@pytest.mark.parametrize(
    ("encoder", "kind"), [(FirstStep, "logarithm"), (FirstStep, "threshold"), *((Preprocessing, k) for k in FUNCTIONS)]
)
def test_ambiguous_encoder_is_refused(encoder, kind):
    with pytest.raises(ValueError, match='declare normalization = "none"'):
        get_definition(encoder, arguments={"kind": kind})


def compute_fourier_features(angles):
    return torch.cat([angles.sin(), angles.cos()], dim=-1)


UNIT_DEPENDENT_FUNCTIONS = {
    "division by 4": lambda x: x / 4,
    "division by 10": lambda x: x / 10,
    "division in place": lambda x: x.div_(10),
    "factor": lambda x: 0.1 * x,
    "two divisions": lambda x: x / 2 / 3,
    "offset": lambda x: x - 10,
    "division of one column": lambda x: x / torch.tensor([1, 1, 1, 500]),
    "factor of one column": lambda x: x * torch.tensor([1, 1, 1, 0.002]),
    "division of a slice": lambda x: torch.cat([x[..., :1] / 500, x[..., 1:]], dim=-1),
    "division after a mask": lambda x: x.nan_to_num() * x.isfinite() / 10,
    "division before centring": lambda x: x / 5 - (x / 5).mean(dim=1, keepdim=True),
    "division before tanh": lambda x: 10 * torch.tanh(x / 50),
    "gain before tanh": lambda x: torch.tanh(1000 * x),
    "Fourier features": lambda x: compute_fourier_features(x[..., None] / 500 * 2 ** torch.arange(10)),
    "summed Fourier features": lambda x: compute_fourier_features(x / 20).sum(dim=1) / 3,
    "small projection": lambda x: compute_fourier_features(x @ (torch.eye(4) / 500)),
    "degrees": lambda x: compute_fourier_features(x.deg2rad()),
}
UNIT_FREE_FUNCTIONS = {
    "mean": lambda x: x.sum(dim=1) / x.shape[1],
    "weighted mean": lambda x: 0.299 * x[..., 0] + 0.587 * x[..., 1] + 0.114 * x[..., 2],
    "weighted sum": lambda x: (x * torch.tensor([0.1, 0.2, 0.3, 0.4])).sum(dim=-1),
    "window": lambda x: torch.fft.rfft(x * torch.hann_window(16)[:, None], dim=1).abs(),
    "column mask": lambda x: x * torch.tensor([True, True, False, True]),
    "unit vector": lambda x: nn.functional.normalize(x.flatten(1)),
    "moving average": lambda x: reduce(lambda level, step: level + 0.2 * (step - level), x.unbind(1), torch.zeros(4)),
    "unit interval": lambda x: 2 * x - 1,
    "centred root": lambda x: 4 * torch.sqrt(x.abs() + 4) - 8,
    "radians": lambda x: x / torch.pi,
    "unit Fourier features": lambda x: compute_fourier_features(torch.pi * x[..., None] * 2 ** torch.arange(10)),
}

ANGLE_AND_DIFFERENCE_FUNCTIONS = {
    "sine": compute_fourier_features,
    "sine of a sum": lambda x: (x[..., 0] + x[..., 1]).nan_to_num().sin(),
    "phasor": lambda x: torch.view_as_real(torch.exp(1j * x)),
    "polar": lambda x: torch.view_as_real(torch.polar(x[..., 0].abs(), x[..., 1])),
    "wrapped angle": lambda x: x % (2 * torch.pi),
    "offset from the last point": lambda x: x - x[:, -1:],
    "steps": lambda x: x.nan_to_num().diff(dim=1),
}


class FeatureEncoder(nn.Module):
    def __init__(self, input_shape, embedding_size, kind):
        super().__init__()
        self.compute_features = (UNIT_DEPENDENT_FUNCTIONS | UNIT_FREE_FUNCTIONS | ANGLE_AND_DIFFERENCE_FUNCTIONS)[kind]
        self.output = nn.Linear(self.compute_features(torch.ones(1, *input_shape)).numel(), embedding_size)

    def forward(self, readings):
        return self.output(self.compute_features(readings).flatten(1))


@pytest.mark.parametrize("kind", UNIT_DEPENDENT_FUNCTIONS)
def test_constant_in_a_physical_unit_is_refused_until_normalization_is_declared(kind):
    fields = {"shape": (16, 4), "arguments": {"kind": kind}}
    with pytest.raises(ValueError, match=r'by a constant.*declare normalization = "none"'):
        get_definition(FeatureEncoder, **fields)

    for normalization in ("none", "auto"):
        prototype = get_prototype(build_config(FeatureEncoder, normalization=normalization, **fields).fleet, "sensor")
        assert prototype.manifest.scaling.is_normalized == (normalization == "auto")


@pytest.mark.parametrize("kind", [*ANGLE_AND_DIFFERENCE_FUNCTIONS, *UNIT_FREE_FUNCTIONS])
def test_angles_and_differences_need_a_declaration_but_stop_no_running_node(kind):
    fields = {"shape": (16, 4), "arguments": {"kind": kind}}
    fleet = build_config(FeatureEncoder, normalization=None, **fields).fleet
    declared = build_config(FeatureEncoder, normalization="auto", **fields).fleet

    assert compute_encoder_digest(fleet, "sensor") == compute_encoder_digest(declared, "sensor")
    verify_declarations(declared)
    with nullcontext() if kind in UNIT_FREE_FUNCTIONS else pytest.raises(ValueError, match="declare normalization"):
        verify_declarations(fleet)


DROPOUT_FUNCTIONS = {
    "values": lambda values, is_active: nn.functional.dropout(values, 0.1, is_active),
    "channels": lambda values, is_active: nn.functional.dropout1d(values, 0.1, is_active),
    "attention": lambda values, is_active: nn.functional.scaled_dot_product_attention(
        values, values, values, dropout_p=0.1 * is_active
    ),
}


class FunctionalDropout(Plain):
    def __init__(self, input_shape, embedding_size, kind, follows_mode):
        super().__init__(input_shape, embedding_size)
        self.kind, self.follows_mode = kind, follows_mode

    def forward(self, readings):
        return self.last(
            DROPOUT_FUNCTIONS[self.kind](self.first(readings), self.training or not self.follows_mode)[:, 0]
        )


@pytest.mark.parametrize("follows_mode", [False, True])
@pytest.mark.parametrize("kind", DROPOUT_FUNCTIONS)
def test_dropout_in_evaluation_mode_is_refused_but_stops_no_running_node(kind, follows_mode):
    fleet = build_config(FunctionalDropout, arguments={"kind": kind, "follows_mode": follows_mode}).fleet
    get_prototype(fleet, "sensor")

    with nullcontext() if follows_mode else pytest.raises(ValueError, match="applies dropout in evaluation mode"):
        verify_declarations(fleet)


MASK_FUNCTIONS = {
    "bernoulli": lambda values: torch.bernoulli(torch.full_like(values, 0.5)),
    "rand_like": lambda values: torch.rand_like(values) < 0.5,
}


class RandomMask(Plain):
    def __init__(self, input_shape, embedding_size, kind):
        super().__init__(input_shape, embedding_size)
        self.kind = kind

    def forward(self, readings):
        features = self.first(readings).relu().mean(1)
        return self.last(features * MASK_FUNCTIONS[self.kind](features))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/dropout-in-evaluation-mode.md")
@pytest.mark.parametrize("kind", MASK_FUNCTIONS)
def test_encoder_with_a_random_mask_is_refused_or_gives_equal_answers(kind):
    """About a quarter of the best beams differ. With a fixed length, the head on the readings alone would answer."""
    config = build_config(RandomMask, shape=(VARIABLE_LENGTH, 4), arguments={"kind": kind})
    try:
        verify_declarations(config.fleet)
    except ValueError:
        return
    model = train_model(config, samples := draw_samples(config, 100), 3)

    first, second = (Predictor(config).predict_rows(model, samples.inputs)["beam"] for _ in range(2))

    assert np.mean(first.argmax(axis=1) == second.argmax(axis=1)) == 1


@pytest.mark.parametrize("kind", UNIT_FREE_FUNCTIONS)
def test_constant_without_a_unit_needs_no_declaration(kind):
    assert get_definition(FeatureEncoder, shape=(16, 4), arguments={"kind": kind}).get_scaling().is_normalized


class RandomFeatureEncoder(nn.Module):
    def __init__(self, input_shape, embedding_size, length_scale):
        super().__init__()
        self.frequencies = nn.Parameter(torch.randn(input_shape[0], 16) / length_scale, requires_grad=False)
        self.output = nn.Linear(32, embedding_size)

    def forward(self, readings):
        return self.output(compute_fourier_features(readings @ self.frequencies))


def test_division_within_a_frozen_projection_is_refused():
    get_definition(RandomFeatureEncoder, shape=(2,), arguments={"length_scale": 1})
    with pytest.raises(ValueError, match='declare normalization = "none"'):
        get_definition(RandomFeatureEncoder, shape=(2,), arguments={"length_scale": 500})


def test_zero_output_layer_is_refused_without_its_declaration_and_trains_with_it():
    config = build_config(ZeroOutputLayer, reinitialized_weights=("last.weight",))
    definition = config.fleet.encoders["sensor"]
    fleets = [
        replace(config.fleet, encoders={"sensor": replace(definition, reinitialized_weights=names)})
        for names in (None, (), ("first.weight",), ("absent",))
    ]
    with pytest.raises(ValueError, match=r'declare reinitialized_weights = \["last.weight"\]'):
        get_prototype(fleets[0], "sensor")
    with pytest.raises(ValueError, match="reinitialized_weights: 'absent'"):
        get_prototype(fleets[3], "sensor")
    assert not get_prototype(fleets[1], "sensor").module.last.weight.any()
    assert len({compute_encoder_digest(fleet, "sensor") for fleet in (config.fleet, *fleets[1:3])}) == 3

    weights = train_model(config, draw_samples(config, 150), 3).encoders["sensor"]

    assert np.abs(weights - get_prototype(config.fleet, "sensor").initial_weights).max() > 1e-3


def test_refusal_names_the_trained_layers_of_a_weights_file_but_not_its_new_projection(tmp_path):
    torch.manual_seed(0)
    state = Plain((6, 80), 16).state_dict() | {"first.weight": 0.2 * torch.randn(24, 1) * torch.randn(80)}
    safetensors.torch.save_file(state, path := str(tmp_path / "weights.safetensors"))

    with pytest.raises(ValueError, match=r"pretrained_modules: the weights of \['first'\]"):
        get_definition(Plain, shape=(6, 80), pretrained_weights=path)


class TableEncoder(nn.Module):
    """A projection, a sinusoidal table that is registered last, and an MLP."""

    def __init__(self, input_shape, embedding_size, kind):
        super().__init__()
        self.projection = nn.Linear(input_shape[1], 64)
        self.layers = nn.Sequential(nn.ReLU(), nn.Flatten(), nn.Linear(64 * input_shape[0], embedding_size))
        table = torch.sin(torch.arange(float(input_shape[0]))[:, None] / 1.2 ** torch.arange(64))
        if kind == "buffer":
            self.register_buffer("values", table)
        else:
            self.table = nn.Embedding.from_pretrained(table, freeze=kind == "frozen")

    def forward(self, readings):
        return self.layers(self.projection(readings) + (self.table.weight if hasattr(self, "table") else self.values))


def test_frozen_table_trains_as_the_same_table_in_a_buffer_does():
    scores = []
    for kind in ("buffer", "frozen"):
        config = build_config(TableEncoder, shape=(16, 8), normalization=None, arguments={"kind": kind})
        assert not get_prototype(config.fleet, "sensor").is_fine_tuned
        samples = draw_samples(config, 300)
        scores.append(Predictor(config).predict(train_model(config, samples, 4), "beam", samples.inputs))

    np.testing.assert_allclose(*scores, atol=0.02)
    assert np.mean(scores[1].argmax(axis=1) == samples.labels["beam"].argmax(axis=1)) > 0.7


def test_trainable_table_does_not_make_the_random_layers_before_it_pretrained():
    with pytest.raises(ValueError, match=r"pretrained_modules: the weights of \['table'\]"):
        get_definition(TableEncoder, shape=(64, 8), arguments={"kind": "trainable"})


class CovarianceEncoder(Plain):
    def __init__(self, *arguments, name):
        super().__init__(*arguments)
        self.name = name
        self.register_buffer(name, torch.eye(4))

    def forward(self, readings):
        if self.training:
            rows = readings.detach().flatten(0, 1)
            getattr(self, self.name).copy_(rows.T @ rows / len(rows))
        return super().forward(readings @ getattr(self, self.name))


@pytest.mark.parametrize("name", ["moments", "running_covariance"])
def test_undeclared_changing_buffer_is_refused(name):
    with pytest.raises(ValueError, match=f'"{name}" = "shared"'):
        get_definition(CovarianceEncoder, arguments={"name": name})


@pytest.mark.parametrize("name", ["moments", "running_covariance", "variance"])
def test_shared_buffer_keeps_negative_values_under_any_name(name):
    config = build_config(CovarianceEncoder, arguments={"name": name}, buffers={name: "shared"})
    encoder = Encoder(prototype := get_prototype(config.fleet, "sensor"))
    encoder.bind(prototype.initial_weights, is_training=True)
    encoder.module((column := torch.tensor([1, -0.84, 0, 0])).expand(2, 6, 4))

    encoder.bind(prototype.initial_weights + encoder.read_buffer_changes())

    torch.testing.assert_close(getattr(encoder.module, name), column[:, None] * column)
