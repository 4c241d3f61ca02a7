import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from sheafmesh.migrations.fleets import upgrade_fleet
from sheafmesh.model import rows
from sheafmesh.model.encoders import get_encoder, get_encoder_layout, get_prototype
from sheafmesh.model.parameters import WorkLimits
from sheafmesh.model.predictor import Predictor
from sheafmesh.testbed.scoring import score_model
from tests.model.support import (
    build_position_config,
    create_encoders,
    create_trainer,
    render_samples,
    run_rounds,
    train_model,
)

backbone_row_counts = []


class Backbone(nn.Sequential):
    def __init__(self):
        super().__init__(nn.Linear(12, 12), nn.BatchNorm1d(12), nn.Dropout(0.5), nn.Tanh())
        self.requires_grad_(False)

    def forward(self, values, returns_dictionary=False):
        backbone_row_counts.append(len(values))
        features = super().forward(values)
        return {"features": features, "extras": (2 * features, None)} if returns_dictionary else features


class Encoder(nn.Module):
    def __init__(self, input_shape, embedding_size, structure):
        super().__init__()
        self.structure = structure
        self.first, self.second = Backbone(), Backbone()
        self.adapter, self.output = nn.Linear(12, 12), nn.Linear(12, embedding_size)

    def forward(self, readings):
        values = readings.view(len(readings), -1)
        match self.structure:
            case "chain":
                values = self.second(self.first(values).relu_())
            case "skip":
                values = self.first(values) + self.adapter(values)
            case "reuse":
                values = self.first(self.first(values)) - self.first(-values)
            case "dictionary":
                values = self.first(values, returns_dictionary=True)["extras"][0]
            case "branch":
                values = self.first(values)
                values = self.adapter(values) if values.abs().max() < 2 else values
            case "frames":
                values = self.first(torch.stack([values, -values], dim=1).flatten(0, 1)).view(-1, 2, 12)[:, 1]
            case "zero mask":
                values = self.first(values) * (values != 0)
            case "branch on the readings":
                values = -self.first(values) if values.min() < 0 else self.first(values)
            case "listed mask":
                values = self.first(values) * torch.tensor((values != 0).tolist())
            case "selection":
                selected = self.first(values[values[:, -1] != 0])
                values = torch.zeros_like(values).index_put((values[:, -1] != 0,), selected)
            case "frames first":
                values = self.first(torch.cat([values, -values])).view(2, -1, 12)[1]
            case "adapter first":
                values = self.first(self.adapter(values))
            case "augmentation":
                values = self.first(values + 0.1 * self.training * torch.randn_like(values))
        return self.output(values)


def build_encoder_with_fixed_statistics(input_shape, embedding_size):
    return nn.Sequential(nn.Flatten(), nn.BatchNorm1d(12).eval(), nn.Linear(12, embedding_size))


@pytest.mark.parametrize("structure", ["chain", "skip", "reuse", "dictionary", "branch", "frames"])
def test_frozen_layers_run_once_for_each_sample(structure):
    config = build_position_config(Encoder, structure=structure)
    samples = render_samples(config, 40)
    trainer, encoders = create_trainer(config, samples), create_encoders(config)
    run_rounds(trainer, encoders, 1)
    backbone_row_counts.clear()

    trainer.add_samples(render_samples(config, 3, seed=1))
    results = run_rounds(trainer, encoders, 3)

    assert all(result.updates["position"].delta.any() for result in results)
    assert 0 < sum(backbone_row_counts) <= 3 * 3


@pytest.mark.parametrize("structure", ["chain", "skip", "reuse", "dictionary", "branch", "frames"])
def test_resumed_pass_equals_the_whole_pass(structure):
    config = build_position_config(Encoder, structure=structure)
    encoder, readings = get_encoder(config.fleet, "position"), torch.randn(9, 3, 4)
    encoder.bind(train_model(config, render_samples(config, 40), 2).encoders["position"])

    outputs = encoder.resume_pass(encoder.compute_frozen_features(readings)[2:7], chunk_rows=9)

    torch.testing.assert_close(outputs, encoder.module(readings[2:7]))


@pytest.mark.parametrize("structure", ["zero mask", "listed mask", "branch on the readings", "selection"])
def test_resumed_pass_equals_the_whole_pass_for_values_that_no_probe_has(structure):
    encoder = get_encoder(build_position_config(Encoder, structure=structure).fleet, "position")
    encoder.bind(encoder.prototype.initial_weights)
    readings = torch.linspace(-1, 1, 48).reshape(4, 3, 4)
    readings[::2, 1:] = 0

    outputs = encoder.resume_pass(encoder.compute_frozen_features(readings), chunk_rows=9)

    torch.testing.assert_close(outputs, encoder.module(readings))


@pytest.mark.parametrize("structure", ["frames first", "adapter first", "augmentation"])
def test_results_that_are_not_constant_for_a_row_are_not_cached(structure):
    assert get_prototype(build_position_config(Encoder, structure=structure).fleet, "position").split is None


def test_rows_beyond_the_cache_limit_give_the_same_model(monkeypatch):
    config = build_position_config(Encoder, structure="chain")
    samples = render_samples(config, 100)
    expected = score_model(config, train_model(config, samples, 5), samples).points

    monkeypatch.setattr(rows, "LIMITS", WorkLimits(frozen_feature_bytes=0))

    assert score_model(config, train_model(config, samples, 5), samples).points == pytest.approx(expected, abs=2)


@pytest.mark.parametrize("format_version", [1, 2])
@pytest.mark.parametrize(
    "config",
    [
        build_position_config(Encoder, structure="adapter first"),
        build_position_config(build_encoder_with_fixed_statistics),
    ],
)
def test_frozen_running_statistics_never_change(config, format_version):
    config = replace(config, fleet=upgrade_fleet(replace(config.fleet, format_version=format_version), {}))
    samples = render_samples(config, 50)
    model = train_model(config, samples, 4)

    Predictor(config).predict_tasks(model, samples.inputs)

    assert not np.array_equal(model.encoders["position"], create_encoders(config)["position"])
    layers = [
        layer for layer in get_encoder(config.fleet, "position").module.modules() if type(layer) is nn.BatchNorm1d
    ]
    assert layers and all(not layer.running_mean.any() and (layer.running_var == 1).all() for layer in layers)


def test_only_a_version_1_fleet_keeps_frozen_statistics_in_its_layout():
    fleet = build_position_config(Encoder, structure="chain").fleet

    assert get_encoder_layout(fleet, "position") == ((12, 13), (48, 13))
    assert get_encoder_layout(upgrade_fleet(replace(fleet, format_version=1), {}), "position") == (
        *[(1, 12)] * 4,
        (12, 13),
        (48, 13),
    )
