import msgspec
import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn

from sheafmesh.config import EncoderDefinition
from sheafmesh.model.encoders import create_initial_weights, get_encoder, get_encoder_layout, get_prototype
from sheafmesh.model.predictor import encode_readings
from tests.model.support import CNN, build_cnn, build_config, render_samples, train_model


def build_partly_frozen_encoder(input_shape, embedding_size):
    tied = nn.Linear(12, 12)
    frozen = nn.Linear(12, 12).requires_grad_(False)
    return nn.Sequential(nn.Flatten(), frozen, tied, nn.ReLU(), tied, nn.Linear(12, embedding_size))


def build_wrong_size_encoder(input_shape, embedding_size):
    return nn.Sequential(nn.Flatten(), nn.Linear(12, embedding_size + 1))


def build_row_mixing_encoder(input_shape, embedding_size):
    attention = nn.TransformerEncoderLayer(4, 1, 8, batch_first=False)
    return nn.Sequential(attention, nn.Flatten(), nn.Linear(12, embedding_size))


def test_convolution_and_normalisation_layers_map_to_matrices():
    layout = get_encoder_layout(build_config(camera=CNN).fleet, "camera")

    assert layout == ((4, 2 * 3 * 3 + 1), *[(1, 4)] * 4, (48, 5 * 32), (1, 48), (1, 48), (5, 4 * 5))


def test_frozen_parameters_are_omitted_and_tied_parameters_appear_once():
    definition = EncoderDefinition(input_shape=(3, 4), factory="tests.model.test_encoders:build_partly_frozen_encoder")

    assert get_encoder_layout(build_config(position=definition).fleet, "position") == ((12, 13), (48, 13))


def test_initial_weights_depend_only_on_the_definition_and_the_fleet_seed():
    definition = build_config().fleet.encoders["position"]
    explicit = msgspec.structs.replace(definition, factory="sheafmesh.model.mlp:build_mlp_encoder")
    weights = create_initial_weights(build_config().fleet, "position")
    torch.rand(3)

    np.testing.assert_array_equal(create_initial_weights(build_config(position=explicit).fleet, "position"), weights)
    assert not np.allclose(create_initial_weights(build_config(seed=1).fleet, "position"), weights)


def test_pretrained_weights_reproduce_the_saved_module(tmp_path):
    readings = render_samples(build_config(), 16).inputs["camera"]
    module = build_cnn(CNN.input_shape, 48)
    module(3 * torch.from_numpy(readings) + 1)  # Moves the running statistics.
    safetensors.torch.save_file(module.state_dict(), tmp_path / "camera.safetensors")
    definition = msgspec.structs.replace(
        CNN, pretrained_modules=("",), pretrained_weights=str(tmp_path / "camera.safetensors")
    )
    fleet = build_config(camera=definition).fleet

    outputs = encode_readings(fleet, "camera", create_initial_weights(fleet, "camera"), readings)

    np.testing.assert_allclose(outputs, module.eval()(torch.from_numpy(readings)).detach(), atol=1e-4)


def test_only_equal_weights_files_share_a_prototype(tmp_path):
    modules, prototypes = [build_cnn(CNN.input_shape, 48) for _ in range(2)], []
    for index, module in enumerate([modules[0], *modules]):
        safetensors.torch.save_file(module.state_dict(), path := tmp_path / f"{index}.safetensors")
        definition = msgspec.structs.replace(CNN, pretrained_modules=("",), pretrained_weights=str(path))
        prototypes.append(get_prototype(build_config(camera=definition).fleet, "camera"))

    assert prototypes[0] is prototypes[1]
    assert prototypes[1].manifest != prototypes[2].manifest


def test_running_statistics_follow_the_data_through_the_updates():
    config = build_config(("camera",), camera=msgspec.structs.replace(CNN, normalization="none"))
    samples = render_samples(config, 100)
    samples.inputs["camera"][:] += 3
    encoder = get_encoder(config.fleet, "camera")
    weights = train_model(config, samples, 40).encoders["camera"]

    encoder.bind(weights)
    activations = encoder.module[0](torch.from_numpy(samples.inputs["camera"])).detach()

    means = activations.mean(dim=(0, 2, 3))

    assert means.norm() > 1
    assert (encoder.module[1].running_mean - means).norm() < 0.3 * means.norm()


def test_negative_stored_statistics_give_finite_outputs():
    config = build_config(("camera",), camera=CNN)
    weights = -np.abs(create_initial_weights(config.fleet, "camera")) - 0.5

    outputs = encode_readings(config.fleet, "camera", weights, render_samples(config, 4).inputs["camera"])

    assert np.isfinite(outputs).all()


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"factory": "missing_module:build"}, r"encoders.position.factory 'missing_module:build' failed"),
        ({"arguments": {"depth": 3}}, r"encoders.position.factory .* 'depth'"),
        ({"factory": "tests.model.test_encoders:build_wrong_size_encoder"}, r"shape \(2, 49\), expected \(2, 48\)"),
        ({"factory": "tests.model.test_encoders:build_row_mixing_encoder"}, r"position.* depend on the other rows"),
        ({"pretrained_weights": "missing.safetensors"}, r"encoders.position.pretrained_weights 'missing.safetensors'"),
    ],
)
def test_unusable_definition_names_the_field(fields, message):
    fleet = build_config(position=EncoderDefinition(input_shape=(3, 4), **fields)).fleet

    with pytest.raises(ValueError, match=message):
        get_encoder_layout(fleet, "position")


def test_pretrained_weights_of_another_architecture_are_refused(tmp_path):
    safetensors.torch.save_file(build_cnn(CNN.input_shape, 8).state_dict(), tmp_path / "camera.safetensors")
    definition = msgspec.structs.replace(
        CNN, pretrained_modules=("",), pretrained_weights=str(tmp_path / "camera.safetensors")
    )

    with pytest.raises(ValueError, match=r"size mismatch for 4\.weight"):
        create_initial_weights(build_config(camera=definition).fleet, "camera")
