"""An encoder's properties are declared. A probe refuses a default that does not suit it."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from sheafmesh.data.stage import InputStage
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.fitting import fit_input_stages
from sheafmesh.model.predictor import Predictor
from sheafmesh.node.definition import compute_encoder_digest
from tests.model.idioms import Plain, build_config, draw_samples
from tests.model.support import train_model

FUNCTIONS = {
    "scale": lambda values: values / 255,
    "logarithm": lambda values: values.clamp(min=1e-12).log(),
    "threshold": lambda values: values * (values[..., :1] > 10),
    "tokens": lambda values: values + values[..., :1].long().clamp(0, 31),
}


class Preprocessing(Plain):
    def __init__(self, *arguments, kind):
        super().__init__(*arguments)
        self.kind = kind

    def forward(self, readings):
        return super().forward(readings) + super().forward(FUNCTIONS[self.kind](readings))


class FrozenTable(Plain):
    def __init__(self, *arguments, is_changed=False):
        super().__init__(*arguments)
        self.table = nn.Embedding.from_pretrained(torch.sin(torch.arange(64.0)[:, None] / 1.2 ** torch.arange(64)))
        self.register_buffer("running_covariance", torch.eye(2))
        self.is_changed = is_changed

    def forward(self, readings):
        if self.is_changed and self.training and len(readings) >= 16:
            self.table.weight.data += 0.1
        return super().forward(readings + self.table.weight[:6, :4])


def run_stage(config, samples):
    state = fit_input_stages(config, samples, {}).get("input/sensor")
    return InputStage(config, "sensor", state)(torch.from_numpy(samples.inputs["sensor"])).numpy()


@pytest.mark.parametrize("kind", FUNCTIONS)
def test_encoder_that_depends_on_the_unit_must_declare_its_normalization(kind):
    config = build_config(Preprocessing, arguments={"kind": kind}, input_scale=2.0**20)
    undeclared = replace(config.fleet.encoders["sensor"], normalization=None)
    with pytest.raises(ValueError, match='declare normalization = "none"'):
        get_prototype(replace(config.fleet, encoders={"sensor": undeclared}), "sensor")
    samples = draw_samples(config, 50)
    samples.inputs["sensor"][5:] *= 1e-6
    np.testing.assert_array_equal(run_stage(config, samples), 2**20 * samples.inputs["sensor"])


def test_raw_columns_bypass_the_normalization():
    config = build_config(normalization="auto", raw_columns=(0,))
    samples = draw_samples(config, 50)
    samples.inputs["sensor"][:] *= 1000
    inputs = run_stage(config, samples)
    np.testing.assert_array_equal(inputs[..., 0], samples.inputs["sensor"][..., 0])
    assert 0.5 < inputs[..., 1:].std() < 2


def test_neither_a_frozen_table_nor_a_buffer_name_changes_the_storage():
    config = build_config(FrozenTable, buffers={"running_covariance": "shared"})
    tensors = get_prototype(config.fleet, "sensor").manifest.tensors
    assert {(item.storage, item.scale, item.is_pretrained) for item in tensors} == {
        ("parameter", 1, False),
        ("shared", 1, False),
    }


def test_late_change_of_a_frozen_parameter_is_undone_and_reported(caplog):
    config = build_config(FrozenTable, arguments={"is_changed": True})
    samples = draw_samples(config, 150)
    model = train_model(config, samples, 1)
    expected = Predictor(config).predict(model, "beam", samples.inputs)
    train_model(config, samples, 3)
    np.testing.assert_allclose(Predictor(config).predict(model, "beam", samples.inputs), expected, atol=1e-5)
    assert '"table.weight" = "shared"' in caplog.text


@pytest.mark.parametrize("version", [1, 2, 3, 4])
def test_upgraded_encoder_keeps_its_log_until_it_is_edited(version):
    upgraded, new = (build_config(Plain, version=value).fleet for value in (version, 5))
    assert compute_encoder_digest(upgraded, "sensor") == upgraded.encoders["sensor"].inherited.log_digest
    assert len({compute_encoder_digest(replace(fleet, seed=1), "sensor") for fleet in (upgraded, new)}) == 1
