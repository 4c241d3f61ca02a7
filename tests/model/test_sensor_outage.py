"""The head of a sensor that the newest rows lack."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.loading import MAX_LOADED_ROWS, load_training_samples
from sheafmesh.model.export import export_model
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.subset_fitting import SubsetRows, _replace_outdated_targets
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.features import TaskFeatures
from tests.model.support import train_model
from tests.model.test_sensor_subsets import CONFIG, create_samples


def measure_radar_error(model, samples):
    """Return the mean distance in beams between the picks from radar alone and the labels."""
    scores = Predictor(CONFIG).predict(model, "beam", {"radar": samples.inputs["radar"]})
    return np.abs(scores.argmax(axis=1) - samples.labels["beam"].argmax(axis=1)).mean()


def test_rows_of_a_sensor_stay_buffered_through_a_long_outage_and_a_restart():
    samples, store, buffer = create_samples(0, MAX_LOADED_ROWS + 1000), MemoryStore(), SampleBuffer(CONFIG)
    samples.inputs["radar"][500:] = np.nan
    store.add_samples(list(map(str, range(len(samples)))), samples)

    buffer.add_samples(load_training_samples(CONFIG, store))

    assert np.isfinite(buffer.samples.inputs["radar"][:, 0]).sum() == 500


@pytest.mark.parametrize(("shift", "new_row_count"), [(0, 10), (5, 0), (5, 10)])
def test_sensor_answers_for_the_present_site_after_its_outage(shift, new_row_count):
    samples, test_samples = create_samples(0, 5200), create_samples(1)
    samples.inputs["radar"][1000 : len(samples) - new_row_count] = np.nan
    for labels in (samples.labels["beam"][1000:], test_samples.labels["beam"]):
        labels[:] = np.roll(labels, shift, axis=1)

    assert measure_radar_error(train_model(CONFIG, samples, 10), test_samples) < 1


def test_rows_from_another_part_of_the_site_are_no_change():
    samples, test_samples = create_samples(0, 5400), create_samples(1, 2000)
    samples = samples.select_rows(np.argsort(samples.inputs["position"][:, 0] > -0.6, kind="stable"))
    samples.inputs["radar"][samples.inputs["position"][:, 0] > -0.6] = np.nan
    test_samples = test_samples.select_rows(np.flatnonzero(test_samples.inputs["position"][:, 0] < -0.6))

    assert measure_radar_error(train_model(CONFIG, samples, 10), test_samples) < 0.5


@pytest.mark.parametrize(("offset", "has_changed"), [(0, True), (2, False)])
def test_only_labels_at_near_readings_show_a_change(offset, has_changed):
    """The embeddings of the older rows equal those of the head's rows, and their labels differ."""
    rng, task = np.random.default_rng(0), get_tasks(CONFIG)["beam"]
    angles, is_old = rng.random(1500), np.arange(1500) < 500
    layers = torch.zeros(1500, 1, 3, 8)
    layers[:, 0, 0] = torch.from_numpy(np.cos(np.pi * angles[:, None] * np.arange(8)) / 2)
    layers[:, 0, 2, 0] = torch.from_numpy(angles + offset * is_old)
    targets = np.eye(32, dtype=np.float32)[(4 * angles).astype(int) + 4 * is_old]
    rows = SubsetRows(TaskFeatures(np.arange(1500), layers[:, 0, 0], layers), targets, ~is_old, targets)

    assert _replace_outdated_targets(task, rows, np.zeros((1, 9), np.float32)).has_changed == has_changed


def test_each_row_is_answered_from_its_best_sensor_also_by_an_export(tmp_path):
    samples, inputs, predictor = create_samples(0, 4400), create_samples(1, 6).inputs, Predictor(CONFIG)
    samples.inputs["radar"][200:] = np.nan
    model = train_model(CONFIG, samples, 2)
    position_scores, radar_scores = (predictor.predict(model, "beam", {name: inputs[name]}) for name in CONFIG.sensors)
    inputs["position"][:3] = np.nan

    export_model(CONFIG, model, tmp_path / "model.pt2")

    expected = np.concatenate([radar_scores[:3], position_scores[3:]])
    assert np.ptp(radar_scores, axis=0).max() > 0.01
    np.testing.assert_allclose(predictor.predict(model, "beam", inputs), expected, atol=1e-4)
    tensors = {name: torch.tensor(rows).float() for name, rows in inputs.items()}
    np.testing.assert_allclose(torch.export.load(tmp_path / "model.pt2").module()(tensors)["beam"], expected, atol=1e-3)


def test_regression_from_one_sensor_has_the_scale_of_its_own_rows():
    fleet = replace(CONFIG.fleet, tasks={"offset": TaskDefinition(factory="regression")})
    config, inputs = replace(CONFIG, fleet=fleet, tasks=("offset",)), create_samples(0).inputs
    labels = 100 * inputs["position"][:, :1].astype(np.float32)
    inputs["radar"][labels[:, 0] < 20] = np.nan
    model, has_radar = train_model(config, SampleBatch(inputs, {"offset": labels}), 5), labels[:, 0] >= 20

    predictions = Predictor(config).predict(model, "offset", {"radar": inputs["radar"][has_radar]})

    assert np.abs(predictions - labels[has_radar]).mean() < 10
