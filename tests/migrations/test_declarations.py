"""An encoder table that follows the manual of release 0.4.0 gets its evident declarations, and no guessed one."""

import numpy as np
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace
from torch import nn

from sheafmesh.model.encoders import Encoder, get_prototype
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
def test_scaling_and_tokens_get_raw_readings_and_the_log_of_that_declaration(kind):
    configs = [build_config(FirstStep, normalization=value, arguments={"kind": kind}) for value in (None, "none")]

    assert configs[0] == configs[1]


@pytest.mark.parametrize(
    ("encoder", "kind"), [(FirstStep, "logarithm"), (FirstStep, "threshold"), *((Preprocessing, k) for k in FUNCTIONS)]
)
def test_ambiguous_encoder_is_refused(encoder, kind):
    with pytest.raises(ValueError, match='declare normalization = "none"'):
        get_definition(encoder, arguments={"kind": kind})


def test_zero_output_layer_is_refused_without_its_declaration_and_trains_with_it():
    config = build_config(ZeroOutputLayer)
    definition = config.fleet.encoders["sensor"]
    assert definition.reinitialized_weights == ("last.weight",)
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


def test_trained_layers_of_a_weights_file_are_pretrained_but_not_its_new_projection(tmp_path):
    torch.manual_seed(0)
    state = Plain((6, 80), 16).state_dict() | {"first.weight": 0.2 * torch.randn(24, 1) * torch.randn(80)}
    safetensors.torch.save_file(state, path := str(tmp_path / "weights.safetensors"))

    assert get_definition(Plain, shape=(6, 80), pretrained_weights=path).pretrained_modules == ("first",)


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


def test_changing_buffer_is_shared_unless_its_name_made_it_a_logarithm():
    assert get_definition(CovarianceEncoder, arguments={"name": "moments"}).buffers == {"moments": "shared"}
    with pytest.raises(ValueError, match='"running_covariance" = "shared"'):
        get_definition(CovarianceEncoder, arguments={"name": "running_covariance"})


@pytest.mark.parametrize("name", ["moments", "running_covariance", "variance"])
def test_shared_buffer_keeps_negative_values_under_any_name(name):
    config = build_config(CovarianceEncoder, arguments={"name": name}, buffers={name: "shared"})
    encoder = Encoder(prototype := get_prototype(config.fleet, "sensor"))
    encoder.bind(prototype.initial_weights, is_training=True)
    encoder.module((column := torch.tensor([1, -0.84, 0, 0])).expand(2, 6, 4))

    encoder.bind(prototype.initial_weights + encoder.read_buffer_changes())

    torch.testing.assert_close(getattr(encoder.module, name), column[:, None] * column)
