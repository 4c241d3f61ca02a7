import numpy as np
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace
from torch import nn

from sheafmesh.config import EncoderDefinition
from sheafmesh.migrations.fleets import upgrade_fleet
from sheafmesh.model.encoders import create_initial_weights, get_encoder, get_encoder_layout
from tests.model.support import build_config

INPUT_SHAPE = (2, 12, 16)


def build_pooled_cnn(input_shape, embedding_size, pool_size=2, gain=1.0):
    output = nn.Linear(8 * (12 // pool_size) * (16 // pool_size), embedding_size)
    output.weight.data *= gain
    return nn.Sequential(nn.Conv2d(2, 8, 3, padding=1), nn.Tanh(), nn.AvgPool2d(pool_size), nn.Flatten(), output)


def create_fleet(pretrained_weights=None, **arguments):
    definition = EncoderDefinition(
        input_shape=INPUT_SHAPE,
        factory=f"{__name__}:build_pooled_cnn",
        arguments=arguments,
        pretrained_weights=pretrained_weights,
    )
    return replace(build_config(camera=definition).fleet, embedding_size=16)


def test_flat_vector_has_two_factors_and_the_module_keeps_its_own_layers():
    fleet = create_fleet()
    encoder, original = get_encoder(fleet, "camera"), build_pooled_cnn(INPUT_SHAPE, 16)
    encoder.bind(create_initial_weights(fleet, "camera"))

    assert get_encoder_layout(fleet, "camera") == ((8, 19), (16, 12 * 8 + 1), (12, 48))
    assert 0.9 < encoder.module[-1].weight.std() / original[-1].weight.std() < 1.1
    original.load_state_dict(encoder.module.state_dict())


def test_earlier_fleets_given_weights_and_small_feature_maps_keep_the_whole_matrix(tmp_path):
    safetensors.torch.save_file(build_pooled_cnn(INPUT_SHAPE, 16).state_dict(), tmp_path / "weights")
    for fleet in (
        upgrade_fleet(replace(create_fleet(), format_version=2), {}),
        create_fleet(str(tmp_path / "weights")),
    ):
        assert get_encoder_layout(fleet, "camera") == ((8, 19), (16, 385))
    assert get_encoder_layout(create_fleet(pool_size=8), "camera") == ((8, 19), (16, 17))


@pytest.mark.parametrize("gain", [1.0, 0.1], ids=["unit_scale", "rescaled"])
def test_gradient_of_the_factors_matches_finite_differences(gain):
    fleet, rng = create_fleet(gain=gain), np.random.default_rng(0)
    encoder, weights = get_encoder(fleet, "camera"), create_initial_weights(fleet, "camera")
    inputs = torch.from_numpy(rng.standard_normal((20, *INPUT_SHAPE), np.float32))

    def compute_loss(values):
        encoder.bind(values, is_training=True)
        return encoder.module(inputs).square().sum()

    gradient = encoder.flatten_gradients(iter(torch.autograd.grad(compute_loss(weights), encoder.parameters)))
    for factor in (slice(8 * 19, -12 * 48), slice(-12 * 48, None)):
        change = np.zeros_like(weights)
        change[factor] = 0.01 * gradient[factor] / np.linalg.norm(gradient[factor])
        difference = compute_loss(weights + change).item() - compute_loss(weights - change).item()
        assert difference / 2 == pytest.approx(gradient @ change, rel=0.01)
