"""The share of a node's error that its newly arrived rows have."""

from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.model.fitting import load_sensor_rows
from sheafmesh.model.novelty import NoveltyTracker
from sheafmesh.model.rows import TrainingSet
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.samples import concatenate_batches
from tests.model.support import build_config, create_trainer, train_model

CONFIG = build_config(("radar",), ("beam",), beam_count=8, radar=EncoderDefinition(input_shape=(8,)))
ROW_COUNT, NEW_ROW_COUNT = 600, 30


def create_samples(row_count, seed, first_feature=0):
    readings = np.random.default_rng(seed).normal(size=(row_count, 8))
    beams = (np.arctan2(*readings.T[first_feature : first_feature + 2]) / np.pi * 4 + 4).astype(int)
    return SampleBatch({"radar": readings}, {"beam": np.eye(8, dtype=np.float32)[beams]})


@pytest.fixture(scope="module")
def model():
    return train_model(CONFIG, create_samples(ROW_COUNT, 0), 15)


def measure_novelty(trainer, model, private=None):
    result = trainer.train_round(model.encoders, model.private if private is None else private, None)
    return result.updates["radar"].novelty


def measure_arrival(model, batch):
    trainer = create_trainer(CONFIG, create_samples(ROW_COUNT, 0))
    assert measure_novelty(trainer, model) == 0
    trainer.add_samples(batch)
    novelty = measure_novelty(trainer, model)
    assert measure_novelty(trainer, model) == 0
    return novelty


def test_rows_that_the_encoders_cannot_predict_are_more_novel_than_their_number(model):
    usual, shifted = (measure_arrival(model, create_samples(NEW_ROW_COUNT, 1, feature)) for feature in (0, 4))

    assert usual > 0.5 * NEW_ROW_COUNT / ROW_COUNT
    assert shifted > 2 * usual


def test_rows_that_arrive_while_a_node_is_stopped_are_novel(model):
    batch = create_samples(NEW_ROW_COUNT, 1, first_feature=4)
    restarted = create_trainer(CONFIG, concatenate_batches([create_samples(ROW_COUNT, 0), batch]))

    assert 2 * NEW_ROW_COUNT / ROW_COUNT < measure_novelty(restarted, model) < 1


def test_rows_of_a_wiped_node_are_not_novel(model):
    assert measure_novelty(create_trainer(CONFIG, create_samples(ROW_COUNT, 0)), model, private={}) == 0


def record_arrivals(new_errors, old_row_count=1000):
    """Return a tracker after one round with old rows of error 1, and one with further rows of `new_errors`."""
    tracker, errors = NoveltyTracker(), np.concatenate([np.ones(old_row_count), new_errors])
    tracker.follow_rows(np.zeros(0, np.intp), old_row_count)
    tracker.record_errors(errors[:old_row_count])
    tracker.follow_rows(np.arange(old_row_count), len(errors))
    tracker.record_errors(errors)
    return tracker


@pytest.mark.parametrize("new_errors", [[1.5] * 100, [1.0] * 50 + [1e6] + [1.0] * 50])
def test_usual_rows_and_a_single_outlier_get_no_weight(new_errors):
    assert record_arrivals(new_errors).compute_row_weights() is None


def test_run_of_surprising_rows_keeps_its_weight_through_an_eviction_and_then_loses_it():
    tracker = record_arrivals([10.0] * 100)

    tracker.follow_rows(np.arange(1100).clip(min=299) - 300, 800)

    np.testing.assert_allclose(tracker.compute_row_weights()[[0, 650, 750]], [1, 1, 5])
    assert sum(tracker.record_errors(np.ones(800)) for _ in range(110)) == 0
    assert tracker.compute_row_weights() is None


def test_weighted_rows_are_drawn_more_often_and_count_as_fewer_for_the_privacy_budget():
    samples, rng = create_samples(4000, 0), np.random.default_rng(0)
    uniform = TrainingSet(CONFIG, load_sensor_rows(CONFIG, samples), samples.labels, np.arange(4000))
    weighted = replace(uniform, row_weights=np.repeat([1.0, 8.0], [3800, 200]))

    assert (weighted.draw_indices(500, rng) >= 3800).sum() > 3 * (uniform.draw_indices(500, rng) >= 3800).sum()
    expected_fraction = 1.35**2 / 4.15 * uniform.compute_trained_fraction("radar")
    assert weighted.compute_trained_fraction("radar") == pytest.approx(expected_fraction)
