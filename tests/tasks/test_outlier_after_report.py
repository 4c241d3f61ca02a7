"""Four equal outliers after a neighbour's report rotate the labels only until further labels arrive."""

import numpy as np
import pytest

from sheafmesh.model.trainer import Trainer
from sheafmesh.tasks.drift import tracking
from tests.model.support import SITE, render_samples, train_averaged_model
from tests.tasks.test_drift import CONFIG, estimate_for_model, render_history, score_at_site


@pytest.fixture(scope="module")
def model():
    return train_averaged_model(CONFIG, render_samples(CONFIG, 1000), 30)


def test_next_labels_undo_the_rotation_in_the_round_of_their_arrival(model):
    samples, trainer, private = render_history((SITE, 108)), Trainer(CONFIG, 0), {}
    samples.labels["beam"][100:104] = np.roll(samples.labels["beam"][100:104], 6, axis=1)
    scores = []
    for rows in (slice(100), slice(100, 104), *[slice(0)] * tracking.PARAMETERS.min_interval_rounds, slice(104, None)):
        trainer.add_samples(samples.select_rows(rows))
        trained = trainer.train_round(model.encoders, private, None, neighbor_reports=[1.0]).model
        private = trained.private
        scores.append(score_at_site(trained, SITE).beam)

    assert scores[-2] < 30
    assert scores[-1] > 60


def test_two_unrelated_outliers_never_count_as_a_turn(model):
    turned_count = 0
    for seed in range(40):
        samples = render_history((SITE, 102), seed=seed)
        samples.labels["beam"][100:] = samples.labels["beam"][:2]
        turned_count += "beam" in estimate_for_model(model, samples, reported_row=100).labels

    assert turned_count == 0
