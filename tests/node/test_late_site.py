"""Clean labels that the shared encoder cannot predict, since it has trained only on other sites."""

from functools import partial

import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.model.state import LogEvidence, TrainingPlan
from sheafmesh.node.definition import compute_encoder_digests
from sheafmesh.node.learner import JobInput, Learner
from sheafmesh.node.replaced_logs import ServedLogs
from sheafmesh.node.selector import Selector
from sheafmesh.storage.types import SampleBatch
from tests.model.support import build_config, train_model

CONFIG = build_config(("radar",), ("beam",), beam_count=8, radar=EncoderDefinition(input_shape=(32,)))


def create_samples(first_feature, is_shuffled=False):
    rng = np.random.default_rng(first_feature)
    readings = rng.normal(size=(1500, 32))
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
