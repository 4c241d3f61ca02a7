"""An extreme regression label, and blockage horizons that are close together."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.model.predictor import Predictor
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks.blockage import BlockageTask
from sheafmesh.tasks.regression import RegressionTask
from tests.model.support import train_model
from tests.model.test_sensor_subsets import CONFIG, create_samples


@pytest.mark.parametrize("outlier", [-9999, 3e38])
def test_one_extreme_label_leaves_the_regression_of_the_others(outlier):
    fleet = replace(CONFIG.fleet, tasks={"power": TaskDefinition(factory="regression")})
    config, inputs = replace(CONFIG, fleet=fleet, tasks=("power",)), create_samples(0).inputs
    expected = (20 * inputs["position"][:, :1] - 70).astype(np.float32)
    labels = np.where(np.arange(len(expected))[:, None] == 250, np.float32(outlier), expected)

    model = train_model(config, SampleBatch(inputs, {"power": labels}), 3)

    assert RegressionTask().compute_metrics(Predictor(config).predict(model, "power", inputs), expected)["score"] > 90


@pytest.mark.parametrize(("event_count", "noise"), [(10, 1.0), (1, 0.0)])
def test_rare_large_labels_keep_their_values(event_count, noise):
    task, labels = RegressionTask(), np.random.default_rng(0).normal(0, noise, (1000, 1)).astype(np.float32)
    labels[:event_count] = 1000

    scale, offset = task.calibrate_outputs(targets := task.compute_targets(labels), labels)

    np.testing.assert_allclose(scale * targets + offset, labels, atol=1e-3)


def test_close_horizons_keep_a_short_blockage():
    targets = np.zeros((1000, 8), np.float32)
    targets[:, 3:5] = 1

    smoothed = BlockageTask(horizons_seconds=tuple(np.arange(1, 9) / 100)).smooth_targets(targets)

    np.testing.assert_array_equal(smoothed > 0.5, targets)


def test_no_data_values_of_float32_count_as_missing():
    task, labels = RegressionTask(), np.arange(20, dtype=np.float32)[:, None]
    marked, missing = (np.where(labels < 8, np.float32(value), labels) for value in (np.finfo(np.float32).min, np.nan))

    np.testing.assert_array_equal(task.compute_targets(marked), task.compute_targets(missing))
    assert task.calibrate_outputs(labels, marked) == task.calibrate_outputs(labels, missing)
    assert task.compute_metrics(labels, marked)["score"] == 100
    assert task.compute_metrics(labels[:8], marked[:8]) == {}


def test_few_measured_events_of_similar_size_keep_their_values():
    task, labels = RegressionTask(), np.random.default_rng(0).normal(0, 0.3, (150, 1)).astype(np.float32)
    labels[::40] += 20

    scale, offset = task.calibrate_outputs(targets := task.compute_targets(labels), labels)

    np.testing.assert_allclose(scale * targets + offset, labels, atol=1e-3)
