"""Corrections that rest on a neighbour's report, and those that nothing supports."""

from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.model.trainer import Trainer
from sheafmesh.tasks.drift import tracking
from sheafmesh.testbed.simulator.fault_search import run_seed
from tests.model.support import (
    SITE,
    build_config,
    create_encoders,
    create_trainer,
    render_samples,
    run_rounds,
    train_averaged_model,
)
from tests.tasks.test_drift import CONFIG, TURNED_SITE, estimate_for_model, render_history, score_at_site


@pytest.fixture(scope="module")
def model():
    return train_averaged_model(CONFIG, render_samples(CONFIG, 1000), 30)


@pytest.mark.parametrize("deleted_count", [0, 10])
def test_reported_turn_outlasts_a_restart(model, deleted_count):
    samples, trainer, private = render_history((SITE, 100), (TURNED_SITE, 4)), Trainer(CONFIG, 0), {}
    samples = replace(samples, sequences=np.arange(len(samples)))
    for rows in (slice(100), slice(100, None), *[slice(0)] * tracking.PARAMETERS.min_interval_rounds):
        trainer.add_samples(samples.select_rows(rows))
        private = trainer.train_round(model.encoders, private, None, neighbor_reports=[1.0]).model.private

    trainer = Trainer(CONFIG, 0)
    trainer.add_samples(samples.select_rows(slice(deleted_count, None)))

    assert score_at_site(trainer.train_round(model.encoders, private, None).model, TURNED_SITE).beam > 40


def test_rows_that_begin_to_train_are_no_change_of_the_site():
    assert not run_seed(118, "log").failures


def count_corrections_of_random_labels(seeds):
    config, corrected_count = build_config(("camera",), ("beam",)), 0
    for seed in seeds:
        samples = render_samples(config, 1100, seed)
        samples.labels["beam"][800:] = np.random.default_rng(0).permutation(samples.labels["beam"][800:])
        run_rounds(trainer := create_trainer(config, samples), create_encoders(config), 8)
        corrected = trainer._head_trainer._drift.correction.relabel_samples(samples)
        is_changed = (corrected.labels["beam"] != samples.labels["beam"]).any(axis=1)
        # An outlier shortly before the random labels cannot be told from them.
        corrected_count += is_changed[:790].any() or is_changed[:800].sum() > 2
    return corrected_count


def test_held_out_rows_refute_a_change_that_is_memorised_noise():
    assert count_corrections_of_random_labels([6, 7]) == 0


def test_memorised_random_labels_never_change_the_older_ones():
    assert count_corrections_of_random_labels([0, 4, 5]) == 0


@pytest.mark.parametrize(("reported_row", "shift"), [(100, -8), (100, -3), (100, 2), (100, 5), (99, -8), (99, 5)])
def test_outlier_after_a_neighbors_true_turn_moves_no_label(model, shift, reported_row):
    for seed in range(1, 6):
        samples = render_history((SITE, 101), seed=seed)
        samples.labels["beam"][-1] = np.roll(samples.labels["beam"][-1], shift)

        assert "beam" not in estimate_for_model(model, samples, reported_row).labels
