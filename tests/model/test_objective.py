import itertools

import numpy as np
import pytest
import torch
from torch import nn

from sheafmesh.model import cost, objective
from sheafmesh.model.encoders import build_mlp_encoder, get_encoder
from sheafmesh.model.fitting import create_initial_fusion, load_sensor_rows
from sheafmesh.model.fusion import fuse_embeddings, stack_embeddings
from sheafmesh.model.gradients import compute_gradients
from sheafmesh.model.heads import solve_ridge
from sheafmesh.model.objective import drop_sensors
from sheafmesh.model.parameters import STEPS, WorkLimits
from sheafmesh.model.rows import TrainingSet
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.features import scale_task_features
from tests.model.support import CNN, build_config, build_position_config, create_encoders, render_samples


def load_batch(config, samples):
    indices = np.arange(len(samples))
    return TrainingSet(config, load_sensor_rows(config, samples), samples.labels, indices).load_batch(indices)


def assert_close(actual, expected):
    assert np.linalg.norm(actual - expected) <= 2e-3 * np.linalg.norm(expected)


def test_gradient_matches_a_finite_difference_and_leaves_the_weights_unchanged():
    config = build_config(("camera",), ("beam",), camera=CNN)
    arguments = [load_batch(config, render_samples(config, 32))], [create_initial_fusion(config)]
    encoders = create_encoders(config)
    original = encoders["camera"].copy()

    gradient = compute_gradients(encoders, *arguments).encoders["camera"]
    norm = np.linalg.norm(gradient)
    step = 0.003 * gradient / norm
    losses = [compute_gradients({"camera": original + change}, *arguments).loss for change in (step, -step)]

    assert (losses[0] - losses[1]) / 0.006 == pytest.approx(norm, rel=0.05)
    np.testing.assert_array_equal(encoders["camera"], original)


def test_chunked_pass_gives_the_gradient_of_a_single_pass(monkeypatch):
    config = build_config(("radar",))
    monkeypatch.setattr(get_encoder(config.fleet, "radar"), "is_plain_mlp", False)
    batch = load_batch(config, render_samples(config, 33))
    arguments = create_encoders(config), [batch], [create_initial_fusion(config)]
    expected = compute_gradients(*arguments).encoders["radar"]

    monkeypatch.setattr(cost, "LIMITS", WorkLimits(chunk_activation_bytes=20_000))

    assert batch.sensors["radar"].source.cost.get_chunk_rows() < 16
    assert_close(compute_gradients(*arguments).encoders["radar"], expected)


def test_plain_mlp_has_the_loss_and_gradient_of_its_module(monkeypatch):
    config = build_config(("radar",))
    batches = [load_batch(config, render_samples(config, count, count)) for count in (9, 70)]
    arguments = create_encoders(config), batches, [create_initial_fusion(config)] * 2
    encoder = get_encoder(config.fleet, "radar")
    assert encoder.is_plain_mlp
    actual = compute_gradients(*arguments)

    monkeypatch.setattr(encoder, "is_plain_mlp", False)
    expected = compute_gradients(*arguments)

    assert actual.loss == pytest.approx(expected.loss, rel=1e-5)
    assert_close(actual.encoders["radar"], expected.encoders["radar"])


def build_mlp_variant(input_shape, embedding_size, variant):
    module = build_mlp_encoder(input_shape, embedding_size, (12, 12), pool_size=2 if variant == "pooling" else 1)
    match variant:
        case "activation":
            module[2] = nn.LeakyReLU()
        case "hook":
            module[1].register_forward_hook(lambda *arguments: 2 * arguments[-1])
        case "frozen":
            module[1].weight.requires_grad_(False)
        case "tied":
            module[3].weight = module[1].weight
        case "repeated":
            module.insert(3, module[1])
        case "scaled":
            module[1].weight.data *= 10
    return module


@pytest.mark.parametrize("variant", ["none", "pooling", "activation", "hook", "frozen", "tied", "repeated", "scaled"])
def test_any_other_module_runs_in_pytorch(variant):
    config = build_position_config(build_mlp_variant, variant=variant)

    assert get_encoder(config.fleet, "position").is_plain_mlp == (variant == "none")


def test_dropout_keeps_one_of_the_present_readings_in_each_row():
    torch.manual_seed(0)
    is_present = torch.rand(3, 500).numpy() < 0.6

    is_kept = drop_sensors(is_present)

    assert is_kept.sum() < 0.85 * is_present.sum()
    assert not (is_kept & ~is_present).any()
    assert np.array_equal(is_kept.any(axis=0), is_present.any(axis=0))


def test_pooled_gradients_are_the_mean_of_the_nodes_gradients_by_row():
    configs = [build_config((sensor,), ("beam",)) for sensor in ("radar", "lidar", "radar")]
    batches = [
        load_batch(config, render_samples(config, count, count))
        for config, count in zip(configs, (10, 20, 30), strict=True)
    ]
    weights = create_encoders(configs[0]) | create_encoders(configs[1])
    fusion = create_initial_fusion(configs[0])

    pooled = compute_gradients(weights, batches, [fusion] * 3).encoders
    first, second, third = (compute_gradients(weights, [batch], [fusion]).encoders for batch in batches)

    assert_close(pooled["radar"], (10 * first["radar"] + 30 * third["radar"]) / 60)
    assert_close(pooled["lidar"], 20 * second["lidar"] / 60)


@pytest.mark.parametrize("sensor_count", [1, 3])
@pytest.mark.parametrize("row_count", [6, 80], ids=["dual form", "primal form"])
def test_loss_and_gradients_equal_the_definition_with_missing_readings_and_labels(monkeypatch, sensor_count, row_count):
    rng, tasks = np.random.default_rng(0), get_tasks(build_config())
    is_present = torch.from_numpy(rng.random((row_count, sensor_count)) < 0.7)
    is_present[:, 0] |= ~is_present.any(dim=1)
    torch.manual_seed(0)
    is_kept = torch.from_numpy(drop_sensors(is_present.numpy().T).T)
    monkeypatch.setattr(objective, "drop_sensors", lambda _: is_kept.numpy().T)
    outputs = torch.randn(sensor_count, row_count, 16, requires_grad=True)
    fusion = torch.randn(sensor_count, 17, requires_grad=True)
    labels = {name: rng.random((row_count, task.label_size), np.float32) for name, task in tasks.items()}
    labels["beam"][::3] = np.nan
    embeddings = stack_embeddings(list(outputs)) * is_present[..., None]

    targets = [objective.prepare_targets(task, labels[name], 16) for name, task in tasks.items()]
    arrays = (item.detach().numpy() for item in (outputs * is_present.T[..., None], is_present.T, fusion))
    loss = objective.compute_loss(*arrays, targets)

    means = embeddings.sum(dim=1, keepdim=True) / is_present.sum(dim=1)[:, None, None]
    expected = STEPS.alignment_weight * ((embeddings - means).square().sum(dim=-1) * is_present).sum()
    single_sensors = [is_present & mask for mask in torch.eye(sensor_count, dtype=torch.bool) if sensor_count > 1]
    for is_used, (name, task) in itertools.product([is_kept, *single_sensors], tasks.items()):
        fused, has_reading = fuse_embeddings(embeddings, is_used, fusion), is_used.any(dim=1).numpy()
        ridge = STEPS.relative_ridge * fused[has_reading, :-1].var(dim=0, correction=0).sum().item()
        is_labelled = np.isfinite(labels[name]).all(axis=1)
        values = torch.from_numpy(task.compute_targets(labels[name][is_labelled])[has_reading[is_labelled]])
        rows = is_labelled & has_reading
        outputs_without_row = solve_ridge(scale_task_features(task, fused[rows]), values, ridge)[1]
        expected = expected + (outputs_without_row - values).square().sum()
    assert loss.value == pytest.approx(expected.item(), rel=1e-3)
    output_gradient, fusion_gradient = torch.autograd.grad(expected, (outputs, fusion), materialize_grads=True)
    assert_close(loss.output_gradient[is_present.T], output_gradient[is_present.T].numpy())
    assert_close(loss.fusion_gradient, fusion_gradient.numpy())


@pytest.mark.parametrize("deviation", [0.3, 0.02])
def test_loss_sees_the_labels_in_embeddings_with_a_large_common_part(deviation):
    rng, task = np.random.default_rng(0), get_tasks(build_config())["blockage"]
    flags = rng.random((60, 1)) < 0.5
    outputs = np.float32(1 + deviation * (flags * rng.standard_normal(16) + 0.1 * rng.standard_normal((60, 16))))
    targets = objective.prepare_targets(task, np.float32(flags.repeat(task.label_size, axis=1)), 16)

    loss = objective.compute_loss(outputs[None], np.ones((1, 60), np.bool_), np.zeros((1, 17), np.float32), [targets])

    assert loss.value < 0.6 * targets.values.var() * targets.values.size
