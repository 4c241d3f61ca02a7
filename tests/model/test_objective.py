import numpy as np
import pytest
import torch

from sheafmesh.config import EncoderDefinition
from sheafmesh.model.backpropagation import run_forward_pass, run_module
from sheafmesh.model.encoders import get_encoder
from sheafmesh.model.fusion import fuse_embeddings, stack_embeddings
from sheafmesh.model.gradients import compute_gradients, compute_pooled_gradients
from sheafmesh.model.heads import scale_features, solve_ridge
from sheafmesh.model.objective import ALIGNMENT_WEIGHT, TRAINING_RIDGE, compute_loss, drop_modalities
from sheafmesh.model.trainer import create_initial_fusion
from sheafmesh.testbed.scenes import INPUT_SHAPES
from tests.model.support import build_config, create_encoders, render_samples


def compute_reference_loss(outputs, is_present, is_kept, fusion, labels):
    embeddings = stack_embeddings(list(outputs * is_present[..., None]))
    features = fuse_embeddings(embeddings, is_kept.T, fusion)
    means = embeddings.sum(dim=1, keepdim=True) / is_present.sum(dim=0).clamp(min=1)[:, None, None]
    loss = ALIGNMENT_WEIGHT * ((embeddings - means).square().sum(dim=-1) * is_present.T).sum()
    for task, targets in labels.items():
        rows = torch.from_numpy(np.isfinite(targets).all(axis=1)) & is_present.any(dim=0)
        targets = torch.from_numpy(targets)[rows]
        _, held_out_outputs = solve_ridge(scale_features(task, features[rows]), targets, TRAINING_RIDGE)
        loss = loss + (held_out_outputs - targets).square().sum()
    return loss


def assert_close(actual, expected):
    assert np.linalg.norm(actual - expected) <= 2e-3 * np.linalg.norm(expected) + 1e-4


@pytest.mark.parametrize("sensor_count", [1, 3])
@pytest.mark.parametrize("row_count", [6, 80])
def test_loss_and_gradients_equal_autograd_with_missing_readings_and_labels(sensor_count, row_count):
    rng = np.random.default_rng(0)
    torch.manual_seed(0)
    is_present = rng.random((sensor_count, row_count)) < 0.7
    is_kept = drop_modalities(is_present)
    outputs = rng.standard_normal((sensor_count, row_count, 16), np.float32) * is_present[..., None]
    fusion = rng.standard_normal((sensor_count, 17), np.float32)
    labels = {"beam": rng.random((row_count, 12), np.float32), "blockage": rng.random((row_count, 8), np.float32)}
    labels["beam"][::3] = np.nan
    tensors = torch.tensor(outputs, requires_grad=True), torch.tensor(fusion, requires_grad=True)

    loss = compute_loss(outputs, is_present, is_kept, fusion, labels)
    expected = compute_reference_loss(tensors[0], torch.tensor(is_present), torch.tensor(is_kept), tensors[1], labels)

    assert loss.value == pytest.approx(expected.item(), rel=1e-3)
    for actual, gradient in zip(loss[1:], torch.autograd.grad(expected, tensors), strict=True):
        assert actual.dtype == np.float32
        assert_close(actual, gradient.numpy())


def test_dropout_keeps_one_of_the_present_readings_in_each_row():
    torch.manual_seed(0)
    is_present = np.random.default_rng(0).random((3, 500)) < 0.6
    is_kept = drop_modalities(is_present)
    assert is_kept.sum() < 0.85 * is_present.sum()
    assert not (is_kept & ~is_present).any()
    assert np.array_equal(is_kept.any(axis=0), is_present.any(axis=0))


@pytest.mark.parametrize("pool_size", [1, 3])
def test_the_built_in_mlp_backpropagates_as_its_module_does(pool_size):
    definition = EncoderDefinition(input_shape=INPUT_SHAPES["radar"], arguments={"pool_size": pool_size})
    config = build_config(("radar",), ("beam",), radar=definition)
    weights, readings = create_encoders(config)["radar"], render_samples(config, 20).inputs["radar"]
    original_readings = readings.copy()
    gradient = np.random.default_rng(0).standard_normal((20, config.fleet.embedding_size), np.float32)

    actual = run_forward_pass(config.fleet, "radar", weights, readings)
    expected = run_module(get_encoder(config.fleet, "radar"), weights, readings)

    assert actual.backpropagate.__code__ is not expected.backpropagate.__code__
    assert_close(actual.outputs, expected.outputs)
    assert_close(actual.backpropagate(gradient), expected.backpropagate(gradient))
    np.testing.assert_array_equal(readings, original_readings)


def test_pooled_gradients_are_the_mean_of_the_nodes_gradients_by_row():
    configs = [build_config((sensor,), ("beam",)) for sensor in ("radar", "lidar", "radar")]
    batches = [render_samples(config, count, count) for config, count in zip(configs, (10, 20, 30), strict=True)]
    weights = create_encoders(configs[0]) | create_encoders(configs[1])
    fusion = create_initial_fusion(configs[0])

    pooled = compute_pooled_gradients(configs[0].fleet, weights, np.tile(fusion, (3, 1, 2, 1)), batches)
    first, second, third = (
        compute_gradients(config, weights, fusion, batch).encoders
        for config, batch in zip(configs, batches, strict=True)
    )

    assert_close(pooled.encoders["radar"], (10 * first["radar"] + 30 * third["radar"]) / 60)
    assert_close(pooled.encoders["lidar"], 20 * second["lidar"] / 60)
