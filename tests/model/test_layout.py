import msgspec
import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn

from sheafmesh.model.encoders import build_mlp_encoder, create_initial_weights, get_encoder, get_prototype
from sheafmesh.model.parameters import SCALES
from sheafmesh.model.predictor import encode_readings
from sheafmesh.model.state import LogPosition, TrainingPlan
from tests.model.support import (
    build_position_config,
    create_encoders,
    create_trainer,
    render_samples,
    run_rounds,
    train_model,
)


def build_scaled_encoder(input_shape, embedding_size, gain):
    """Batch normalisation makes the function independent of `gain`."""
    linear = nn.Linear(12, 32, bias=False)
    linear.weight.data *= gain
    return nn.Sequential(nn.Flatten(), linear, nn.BatchNorm1d(32, eps=1e-12), nn.ReLU(), nn.Linear(32, embedding_size))


def build_backbone_with_new_projection(input_shape, embedding_size):
    backbone = build_mlp_encoder(input_shape, 64)
    backbone[-1].weight.data += 0.02 * torch.randn(64, 1) * torch.randn(64)  # Training adds terms of low rank.
    return nn.Sequential(backbone, nn.BatchNorm1d(64), nn.Linear(64, embedding_size))


def build_tied_encoder(input_shape, embedding_size):
    first, second = nn.Linear(12, 12), nn.Linear(12, 12)
    second.weight = first.weight
    return nn.Sequential(nn.Flatten(), first, nn.ReLU(), second, nn.Linear(12, embedding_size))


class CenteringEncoder(nn.Linear):
    """Replaces its own buffer in each training pass."""

    def __init__(self, input_shape, embedding_size):
        super().__init__(12, embedding_size)
        self.register_buffer("center", torch.zeros(input_shape))
        self.register_buffer("constant", torch.ones(12))

    def forward(self, readings):
        if self.training:
            self.center = 0.9 * self.center + 0.1 * readings.mean(dim=0)
        return super().forward((readings - self.center).flatten(1) * self.constant)


def bind_module(config, weights):
    encoder = get_encoder(config.fleet, "position")
    encoder.bind(weights)
    return encoder.module


def measure_relative_change(config, select_tensor):
    (result,) = run_rounds(create_trainer(config, render_samples(config, 100)), create_encoders(config), 1)
    weights = result.model.encoders["position"]
    before = select_tensor(bind_module(config, weights)).detach().clone()
    after = select_tensor(bind_module(config, weights + result.updates["position"].delta)).detach()
    return float((after - before).norm() / before.norm())


@pytest.mark.parametrize("gain", [0.001, 1000])
def test_steps_scale_with_the_weights_of_a_layer(gain):
    expected, actual = (
        measure_relative_change(
            build_position_config(build_scaled_encoder, gain=value), lambda module: module[1].weight
        )
        for value in (1, gain)
    )

    assert expected / 10 < actual < expected * 10


def test_pretrained_layers_are_the_origin_of_the_flat_vector_and_a_new_projection_is_not():
    config = build_position_config(build_backbone_with_new_projection, pretrained_modules=("0", "1"))
    prototype = get_prototype(config.fleet, "position")
    expected = prototype.module.state_dict()

    decayed = bind_module(config, np.zeros_like(prototype.initial_weights)).state_dict()

    assert {name for name in expected if not torch.equal(decayed[name], expected[name])} == {"2.weight", "2.bias"}


def test_pretrained_layers_move_less_than_new_ones():
    config = build_position_config(build_backbone_with_new_projection, pretrained_modules=("0", "1"))

    backbone_change = measure_relative_change(config, lambda module: module[0][-1].weight)

    assert 0 < backbone_change < measure_relative_change(config, lambda module: module[2].weight) / 3


@pytest.mark.parametrize("hidden_size", [4, 64, 1000])
def test_flat_vector_of_the_default_encoder_holds_its_weights_as_they_are(hidden_size):
    config = build_position_config(build_mlp_encoder, hidden_sizes=[hidden_size] * 2)

    assert {(slot.scale, slot.anchor) for slot in get_prototype(config.fleet, "position").weight_map.slots} == {
        (1, None)
    }


def test_buffer_that_training_changes_is_part_of_the_weights():
    config = build_position_config(CenteringEncoder, buffers={"center": "shared"})
    samples = render_samples(config, 100)
    samples.inputs["position"][:] += 5

    module = bind_module(config, train_model(config, samples, 30).encoders["position"])

    assert get_prototype(config.fleet, "position").weight_map.layout == ((48, 13), (1, 12))
    np.testing.assert_allclose(module.center, samples.inputs["position"].mean(axis=0), rtol=0.05)


def test_tied_weights_load_from_a_file_that_holds_them_once_and_stay_tied(tmp_path):
    config, saved, path = build_position_config(build_tied_encoder), build_tied_encoder((3, 4), 48), tmp_path / "tied"
    safetensors.torch.save_model(saved, str(path))
    definition = msgspec.structs.replace(config.fleet.encoders["position"], pretrained_weights=str(path))
    config = msgspec.structs.replace(
        config, fleet=msgspec.structs.replace(config.fleet, encoders={"position": definition})
    )
    samples = render_samples(config, 30)
    readings = samples.inputs["position"]

    outputs = encode_readings(config.fleet, "position", create_initial_weights(config.fleet, "position"), readings)
    trained = bind_module(config, train_model(config, samples, 3).encoders["position"])

    np.testing.assert_allclose(outputs, saved(torch.from_numpy(readings)).detach(), atol=1e-5)
    assert trained[1].weight is trained[3].weight
    assert not torch.allclose(trained[1].weight, saved[1].weight)


@pytest.mark.parametrize(("scale", "offset"), [(1000, 0), (1e6, 0), (1, 1000)])
def test_node_with_wrong_units_does_not_move_the_running_statistics_of_an_equal_peer(scale, offset):
    config = build_position_config(build_scaled_encoder, gain=1)
    samples, wrong_samples = render_samples(config, 200), render_samples(config, 200, seed=1)
    wrong_samples.inputs["position"][:] = wrong_samples.inputs["position"] * scale + offset
    weights = train_model(config, samples, 15).encoders["position"]
    trainers = [create_trainer(config, batch) for batch in (samples, wrong_samples)]
    plan = TrainingPlan(positions={"position": LogPosition((0, 0, SCALES.settling_entry_count), bool)})

    for _ in range(30):
        results = [trainer.train_round({"position": weights}, {}, None, plan) for trainer in trainers]
        weights = weights + np.mean([result.updates["position"].delta for result in results], axis=0)

    normalized = bind_module(config, weights)[:2](torch.from_numpy(samples.inputs["position"])).detach()
    layer = bind_module(config, weights)[2]
    assert ((normalized.mean(dim=0) - layer.running_mean).abs() / normalized.std(dim=0)).mean() < 0.5
    assert (normalized.var(dim=0) / layer.running_var).log().abs().mean() < 0.5
