"""The score of a model whose encoders have trained on every row, as under release 0.1.0."""

from unittest import mock

import numpy as np
import pytest

from sheafmesh.model import validation
from sheafmesh.model.state import ModelState
from tests.model.test_validation import CHANCE_SCORE, Learner, create_samples


def assert_chance_score_after_upgrade(private_keys):
    samples = create_samples(300, 0, signal=0.0)
    learner = Learner(samples)
    with mock.patch.object(validation, "find_held_out_rows", return_value=np.zeros(len(samples), np.bool_)):
        learner.train_rounds(20)
    learner.model = ModelState(learner.encoders, {key: learner.model.private[key] for key in private_keys})
    learner.restart_trainer(samples)

    score = learner.train_rounds(1).task_scores.get("kind")

    assert score is None or score.metrics["score"] - score.margin < CHANCE_SCORE


def test_rows_that_trained_before_an_upgrade_are_not_scored():
    assert_chance_score_after_upgrade(("kind", "fusion"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="releases 0.2.0 and 0.3.0 kept no record of an upgrade")
def test_rows_that_trained_before_an_earlier_upgrade_are_not_scored():
    assert_chance_score_after_upgrade(("kind", "fusion", "drift/arrivals"))


def test_only_samples_from_after_an_upgrade_are_scored_also_after_a_restart():
    samples = create_samples(2000, 0)
    learner = Learner(samples.select_rows(slice(1000)))
    learner.train_rounds(1)
    learner.model = ModelState(learner.encoders, {key: learner.model.private[key] for key in ("kind", "fusion")})
    for _ in range(2):
        learner.restart_trainer(samples.select_rows(slice(1000)))
        assert not learner.train_rounds(1).task_scores

    learner.trainer.add_samples(samples.select_rows(slice(1000, None)))

    assert learner.train_rounds(1).scored_rows["kind"].numbers.min() >= 1000
