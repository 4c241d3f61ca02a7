import logging

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, TaskDefinition
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.held_out import HeldOutState
from sheafmesh.model.state import ModelState
from sheafmesh.model.trainer import Trainer
from sheafmesh.model.validation import TaskScore, compute_mean_margin
from sheafmesh.runtime.evaluation import evaluate_model
from sheafmesh.storage.types import SampleBatch
from tests import support
from tests.model.support import create_encoders

READING_SIZE = 100
CHANCE_SCORE = 25
FLEET = replace(
    support.CONFIG.fleet,
    round_seconds=10,
    encoders={"radar": EncoderDefinition(input_shape=(READING_SIZE,))},
    tasks={"kind": TaskDefinition(factory="classification", arguments={"class_count": 4})},
)
CONFIG = replace(support.CONFIG, fleet=FLEET, sensors=("radar",), tasks=("kind",))


def create_samples(row_count, seed, signal=2.5, repeat_count=1, has_sequences=False):
    """Return samples that an encoder can memorise. Each is repeated `repeat_count` times with a little noise."""
    rng = np.random.default_rng(seed)
    labels = np.eye(4, dtype=np.float32)[rng.integers(4, size=row_count // repeat_count)]
    readings = rng.normal(size=(len(labels), READING_SIZE))
    readings[:, :4] += signal * labels
    readings = readings.repeat(repeat_count, axis=0) + rng.normal(scale=0.02, size=(row_count, READING_SIZE))
    inputs, sequences = {"radar": readings.astype(np.float32)}, np.arange(row_count) if has_sequences else None
    return SampleBatch(inputs, {"kind": labels.repeat(repeat_count, axis=0)}, sequences=sequences)


class Learner:
    def __init__(self, samples):
        self.encoders, self.model = create_encoders(CONFIG), ModelState({}, {})
        self.restart_trainer(samples, HeldOutState())

    def restart_trainer(self, samples, held_out=None):
        self.trainer = Trainer(CONFIG, 0, buffer=SampleBuffer(CONFIG, held_out or self.trainer.buffer.held_out))
        self.trainer.add_samples(samples)

    def train_rounds(self, round_count):
        for _ in range(round_count):
            result = self.trainer.train_round(self.encoders, self.model.private, None)
            self.model = result.model
            self.encoders = {sensor: self.encoders[sensor] + update.delta for sensor, update in result.updates.items()}
        return result

    def compute_score(self, samples):
        return evaluate_model(CONFIG, self.model, [samples])["kind"].metrics["score"]


@pytest.mark.parametrize("signal", [0.0, 2.5])
def test_score_of_a_bulk_load_predicts_new_data_also_after_a_restart(signal):
    samples = create_samples(3000, 0, signal, has_sequences=True)
    learner = Learner(samples)

    before_restart = learner.train_rounds(40).held_out_score
    learner.restart_trainer(samples.select_rows(slice(77, None)))
    after_restart = learner.train_rounds(1).held_out_score

    expected = learner.compute_score(create_samples(4000, 1, signal))
    assert learner.compute_score(samples) > expected + 8
    assert [before_restart, after_restart] == pytest.approx([expected] * 2, abs=5)


def test_arrivals_narrow_the_margin_until_they_expire():
    samples = create_samples(1000, 0)
    learner = Learner(samples.select_rows(slice(700)))
    initial = learner.train_rounds(30).task_scores["kind"]

    for start in range(700, 1000, 30):
        learner.trainer.add_samples(samples.select_rows(slice(start, start + 30)))
        score = learner.train_rounds(1).task_scores["kind"]

    assert score.metrics["score"] == pytest.approx(learner.compute_score(create_samples(4000, 1)), abs=5)
    assert score.row_count > initial.row_count + 250
    assert score.margin < initial.margin
    assert learner.train_rounds(25).task_scores["kind"].row_count < score.row_count - 200


@pytest.mark.parametrize("repeat_count", [3, 10, 30, 300])
def test_consecutive_copies_do_not_raise_the_score(repeat_count):
    samples = create_samples(3000, 0, signal=0.0, repeat_count=repeat_count)
    learner = Learner(samples.select_rows(slice(2400)))
    learner.train_rounds(20)

    for start in range(2400, 3000, 40):
        learner.trainer.add_samples(samples.select_rows(slice(start, start + 40)))
        for score in learner.train_rounds(1).task_scores.values():
            assert score.metrics["score"] - score.margin < CHANCE_SCORE + 2


def test_scores_of_small_nodes_are_unbiased_and_within_their_margins():
    results = [Learner(create_samples(90, seed, signal=0.0)).train_rounds(5) for seed in range(60)]

    errors = np.array([result.held_out_score - CHANCE_SCORE for result in results])
    assert abs(errors.mean()) < 5
    assert np.mean(np.abs(errors) <= [result.task_scores["kind"].margin for result in results]) >= 0.9


def test_node_without_untrained_rows_has_no_score():
    result = Learner(create_samples(10, 0)).train_rounds(3)

    assert (result.held_out_score, result.task_scores) == (None, {})


def test_task_without_a_score_widens_the_margin():
    score = TaskScore(metrics={"score": 80}, row_count=1000, margin=3)

    assert compute_mean_margin([score], 1) == 3
    assert compute_mean_margin([score], 2) > 25
    assert compute_mean_margin([], 2) is None


def test_wrong_labels_cause_one_warning(caplog):
    learner = Learner(create_samples(1500, 0))
    with caplog.at_level(logging.WARNING):
        learner.train_rounds(30)
        assert not caplog.records
        learner.trainer.add_samples(create_samples(600, 1, signal=0.0))
        learner.train_rounds(5)

    assert ["the kind score fell from" in record.getMessage() for record in caplog.records] == [True]
