"""A CNN keeps what another sensor also observes, although the node's task does not need it."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn

from sheafmesh.config import EncoderDefinition
from sheafmesh.model import consistency
from sheafmesh.model.consistency import add_consistency_gradient
from sheafmesh.model.objective import Loss, TaskTargets, compute_regression_gradient
from sheafmesh.model.rows import Batch, SensorBatch
from sheafmesh.testbed import scenes
from sheafmesh.testbed.scoring import score_model
from tests.model import support

RADAR_CNN = EncoderDefinition(input_shape=scenes.INPUT_SHAPES["radar"], factory=f"{__name__}:build_plane_cnn")


def build_plane_cnn(input_shape, embedding_size):
    return nn.Sequential(nn.Unflatten(1, (1, -1)), support.build_cnn((1, *input_shape), embedding_size))


def compute_added_norms(explained_fraction, target_count=32, has_all_tasks=True, teacher_row_count=40):
    """Return the norms of the gradients that a CNN and an MLP get, relative to their label gradients."""
    rng = np.random.default_rng(0)
    outputs, gradient = rng.standard_normal((2, 2, 40, 8), np.float32)
    values = 3 + rng.standard_normal((1, 40, target_count), np.float32)
    loss = Loss(1.0, gradient.copy(), np.zeros(0), [0.0, (1 - explained_fraction) * 40 * values.var(axis=1).sum()])
    sensors = {name: SensorBatch(SimpleNamespace(is_convolutional=name == "cnn"), None) for name in ("cnn", "mlp")}
    is_present = torch.arange(40)[:, None] < torch.tensor([40, teacher_row_count])
    targets = [TaskTargets(values, np.ones((1, 40, 9), np.float32))]
    add_consistency_gradient(loss, outputs, Batch(sensors, [0, 1], is_present, targets, has_all_tasks))
    return np.linalg.norm(loss.output_gradient - gradient, axis=(1, 2)) / np.linalg.norm(gradient, axis=(1, 2))


@pytest.mark.parametrize(("explained_fraction", "expected_norm"), [(-0.1, 0), (0.04, 0), (0.075, 0.5), (0.5, 1)])
def test_sensor_teaches_a_cnn_only_if_it_explains_the_labels(explained_fraction, expected_norm):
    assert compute_added_norms(explained_fraction) == pytest.approx([expected_norm, 0], rel=1e-3)


@pytest.mark.parametrize(("target_count", "has_all_tasks", "expected"), [(3, False, 1), (3, True, 0), (32, False, 0)])
def test_few_targets_do_not_gate_a_teacher_for_other_tasks(target_count, has_all_tasks, expected):
    assert compute_added_norms(0, target_count, has_all_tasks) == pytest.approx([expected, 0], rel=1e-3)


@pytest.mark.parametrize(("row_count", "expected_norm"), [(20, 0.5), (5, 0)])
def test_teacher_counts_with_the_fraction_of_rows_that_have_its_reading(row_count, expected_norm):
    assert compute_added_norms(1, teacher_row_count=row_count) == pytest.approx([expected_norm, 0], rel=1e-3)


def test_teacher_hardly_changes_the_features_that_blockage_favours():
    outputs, targets = np.random.default_rng(0).standard_normal((2, 60, 48), np.float32)

    squares = np.square(compute_regression_gradient(outputs, targets))

    assert squares[:, :12].mean() < 0.1 * squares[:, 12:].mean()


def test_encoder_that_trained_on_blockage_serves_beams_better(monkeypatch):
    config = support.build_config(("camera", "radar"), ("blockage",), camera=support.CNN, radar=RADAR_CNN)
    beam_config = support.build_config(("radar",), ("beam",), radar=RADAR_CNN)

    def score_beams():
        encoders = support.train_model(config, support.render_samples(config, 400), 8).encoders
        trainer = support.create_trainer(beam_config, support.render_samples(beam_config, 200, seed=1))
        model = trainer.train_round({"radar": encoders["radar"]}, {}, None).model
        return score_model(beam_config, support.remove_kernel_heads(model), test_samples).points

    test_samples = support.render_samples(beam_config, 500, seed=2)
    points = score_beams()
    monkeypatch.setattr(consistency, "PARAMETERS", replace(consistency.PARAMETERS, weight=0))
    assert points > score_beams() + 10
