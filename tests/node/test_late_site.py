"""Clean labels that the shared encoder cannot predict, since it has trained only on other sites."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.model import served_head, validation
from sheafmesh.model.encoders import get_encoder_layout
from sheafmesh.model.state import LogEvidence, TrainingPlan
from sheafmesh.model.trainer import Trainer
from sheafmesh.node.definition import compute_encoder_digests
from sheafmesh.node.learner import JobInput, Learner
from sheafmesh.node.replaced_logs import ServedLogs
from sheafmesh.node.selector import Selector
from sheafmesh.storage.types import SampleBatch
from sheafmesh.sync.lossless import LosslessLog
from sheafmesh.sync.plan import compute_step_plan
from sheafmesh.testbed.scoring import score_model
from tests.model.support import build_config, create_encoders, train_model

CONFIG = build_config(("radar",), ("beam",), beam_count=8, radar=EncoderDefinition(input_shape=(32,)))


def create_samples(first_feature, is_shuffled=False, row_count=1500, seed=None):
    rng = np.random.default_rng(first_feature if seed is None else seed)
    readings = rng.normal(size=(row_count, 32))
    beams = (np.arctan2(*readings.T[first_feature : first_feature + 2]) / np.pi * 4 + 4).astype(int)
    labels = np.eye(8, dtype=np.float32)[rng.permutation(beams) if is_shuffled else beams]
    return SampleBatch({"radar": readings}, {"beam": labels})


@pytest.mark.parametrize("is_shuffled", [False, True])
def test_labels_get_their_weight_if_a_local_encoder_can_predict_them(is_shuffled):
    encoders, learner = train_model(CONFIG, create_samples(0), 20).encoders, Learner(CONFIG, {}, None, seed=0)
    selector = Selector(CONFIG, compute_encoder_digests(CONFIG.fleet), {})
    plan = TrainingPlan(evidence={"radar": LogEvidence(1500, np.inf)})

    for number in range(50):
        samples = [] if number else [create_samples(2, is_shuffled)]
        train_candidates = selector.prepare_training(ServedLogs())
        job = JobInput(number, lambda: encoders, samples, {}, {}, lambda: plan, True, train_candidates)
        update = learner.run_round(job).training.updates["radar"]

    assert update.reliability < 0.1 if is_shuffled else update.reliability > 0.8


@pytest.mark.parametrize("is_shuffled", [False, True])
def test_few_labels_get_their_weight_at_once_if_the_readings_predict_them(is_shuffled):
    encoders = train_model(CONFIG, create_samples(0), 20).encoders
    plan = TrainingPlan(evidence={"radar": LogEvidence(1500, np.inf)})

    for seed in range(10, 15):
        trainer = Trainer(CONFIG, 0)
        trainer.add_samples(create_samples(2, is_shuffled, 200, seed))
        update = trainer.train_round(encoders, {}, None, plan).updates["radar"]

        assert update.reliability < 0.1 if is_shuffled else update.reliability > 0.9


SHUFFLED_FRAMES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/correlated-random-labels-get-weight.md"
)


def measure_random_reliability(is_shuffled):
    """Return the reliability of 800 random labels, each of which belongs to two noisy frames."""
    encoders, trainer = train_model(CONFIG, create_samples(0), 20).encoders, Trainer(CONFIG, 0)
    samples, noise = create_samples(2, True, 800), np.random.default_rng(0).normal(scale=0.3, size=(1600, 32))
    readings, labels = (np.repeat(item, 2, axis=0) for item in (samples.inputs["radar"], samples.labels["beam"]))
    rows = np.random.default_rng(1).permutation(1600) if is_shuffled else np.arange(1600)
    trainer.add_samples(SampleBatch({"radar": (readings + noise)[rows]}, {"beam": labels[rows]}))
    result = trainer.train_round(encoders, {}, None, TrainingPlan(evidence={"radar": LogEvidence(1500, np.inf)}))
    return result.updates["radar"].reliability


@pytest.mark.parametrize("is_shuffled", [False, pytest.param(True, marks=SHUFFLED_FRAMES)])
def test_random_labels_get_no_weight_if_each_belongs_to_two_consecutive_frames(is_shuffled):
    assert measure_random_reliability(is_shuffled) < 0.3


def test_readings_lead_gives_no_weight_to_random_labels_of_shuffled_similar_frames(monkeypatch):
    monkeypatch.setattr(validation, "estimate_skill", lambda *_: 0.0)  # The held-out rows have similar frames too.

    assert measure_random_reliability(True) < 0.3


def test_readings_lead_gives_no_weight_while_the_encoder_has_learned_from_few_labels():
    trainer = Trainer(CONFIG, 0)
    trainer.add_samples(create_samples(2, row_count=200, seed=11))
    plan = TrainingPlan(evidence={"radar": LogEvidence(10, np.inf)})

    assert trainer.train_round(train_model(CONFIG, create_samples(0), 20).encoders, {}, None, plan).reliability < 0.3


def create_sweeps(seed, row_count, first_feature):
    readings = np.random.default_rng(seed).normal(size=(row_count, 64)).astype(np.float32)
    angles = np.arctan2(readings[:, first_feature + 1], readings[:, first_feature])
    powers = 10 ** np.cos(angles[:, None] - np.arange(32) * np.pi / 16)
    return SampleBatch({"radar": readings}, {"beam": np.float32(powers / powers.max(axis=1, keepdims=True))})


def train_shared_encoder(seed, start_entry):
    """Return a sixth pole's score, 6 entries after five poles with full weight have joined a roof at `start_entry`."""
    config = build_config(("radar",), ("beam",), beam_count=32, seed=seed, radar=EncoderDefinition(input_shape=(64,)))
    log = LosslessLog(get_encoder_layout(config.fleet, "radar"), create_encoders(config)["radar"], 4000)
    trainers = [Trainer(config, index) for index in range(7)]
    for index, trainer in enumerate(trainers):
        trainer.add_samples(create_sweeps([seed, index], 200, 0) if index else create_sweeps([seed, 9], 1500, 10))
    private = [{} for _ in trainers]
    for entry_index in range(start_entry + 6):
        step_count, updates = compute_step_plan(log.progress).local_step_count, {}
        plan = TrainingPlan({"radar": log.replica.weights}, step_count, has_outer_optimizer=True)
        for index in range(1 if entry_index < start_entry else 6):
            result = trainers[index].train_round({"radar": log.replica.served_weights}, private[index], None, plan)
            private[index], updates[index] = result.model.private, replace(result.updates["radar"], reliability=1.0)
        log.append_entry(updates)
    model = trainers[6].train_round({"radar": log.replica.served_weights}, {}, None).model
    return score_model(config, model, create_sweeps(seed, 2000, 0)).points


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/late-small-holders.md")
def test_small_holders_teach_a_trained_encoder_as_much_as_a_new_one(monkeypatch):
    monkeypatch.setattr(served_head, "compute_source_weights", lambda *_: {})  # A kernel head would hide the encoder.

    losses = [train_shared_encoder(seed, 0) - train_shared_encoder(seed, 25) for seed in (2, 3)]
    assert np.mean(losses) < 5


def test_local_encoder_that_has_finished_training_still_shows_unlearned_labels(monkeypatch):
    monkeypatch.setattr("sheafmesh.node.local_model.count_earned_updates", lambda row_count: 6)
    own, other = (train_model(CONFIG, create_samples(feature), 20).encoders for feature in (2, 0))
    learner, selector = Learner(CONFIG, {}, None, seed=0), Selector(CONFIG, compute_encoder_digests(CONFIG.fleet), {})
    plan = TrainingPlan(evidence={"radar": LogEvidence(1500, np.inf)})

    for number, encoders in enumerate([own] * 46 + [other] * 6):
        samples = [] if number else [create_samples(2)]
        train_candidates = selector.prepare_training(ServedLogs())
        job = JobInput(number, partial(dict, encoders), samples, {}, {}, lambda: plan, True, train_candidates)
        update = learner.run_round(job).training.updates["radar"]

    assert update.is_unlearned
    assert update.reliability > 0.8
