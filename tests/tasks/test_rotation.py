"""The estimate of a declared move, for each form of beam labels."""

from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.model.state import TrainingPlan
from sheafmesh.tasks.beam.task import BeamTask
from sheafmesh.tasks.drift.interleaving import find_frame_lags
from sheafmesh.testbed import scenes
from sheafmesh.testbed.references import align_samples
from sheafmesh.testbed.samples import concatenate_batches
from sheafmesh.testbed.scoring import score_model
from tests.model.support import SITE, build_config, create_trainer, render_samples, train_averaged_model
from tests.tasks.test_beam_powers import create_powers

TASK = BeamTask(beam_count=32)
CONFIG = build_config(("position",), ("beam",))


def estimate_shifts(labels, centres, periods):
    features = create_powers(centres) / np.linalg.norm(create_powers(centres), axis=1, keepdims=True)
    return TASK.estimate_rotations(features, labels, periods, np.zeros(periods.max(), np.intp))


@pytest.mark.parametrize("form", ["sweeps", "indices", "partial sweeps"])
@pytest.mark.parametrize(("old_count", "new_count"), [(200, 6), (6, 200), (30, 30)])
def test_earlier_labels_are_shifted_and_keep_their_form(form, old_count, new_count):
    rng = np.random.default_rng(0)
    centres, periods = rng.uniform(9, 19, old_count + new_count), np.repeat([0, 1], [old_count, new_count])
    labels = create_powers(centres + 4 * periods)
    if form == "indices":
        labels = np.eye(32, dtype=np.float32)[labels.argmax(axis=1)]
    elif form == "partial sweeps":
        labels[np.arange(32) % 2 == rng.integers(2, size=(len(labels), 1))] = np.nan

    aligned = estimate_shifts(labels, centres, periods).align_labels(labels, periods)

    assert np.abs(np.nanargmax(aligned, axis=1) - centres - 4).mean() < 0.7
    np.testing.assert_array_equal(aligned[old_count:], labels[old_count:])
    np.testing.assert_array_equal(np.isnan(aligned).sum(axis=1), np.isnan(labels).sum(axis=1))
    assert (np.count_nonzero(aligned, axis=1) == 1).all() == (form == "indices")


def test_rows_from_before_every_row_of_the_estimate_lose_their_labels():
    centres = np.linspace(9, 19, 50)
    labels = create_powers(centres)

    rotations = estimate_shifts(labels[10:], centres[10:], np.ones(40, np.intp))

    is_missing = np.isnan(rotations.align_labels(labels, np.repeat([0, 1], [10, 40]))).all(axis=1)
    assert is_missing.tolist() == [True] * 10 + [False] * 40


@pytest.fixture(scope="module")
def model():
    return train_averaged_model(CONFIG, render_samples(CONFIG, 500), 12)


def score_history(model, site, segments):
    rng = np.random.default_rng(1)
    batches = [scenes.render_samples(item, CONFIG.sensors, CONFIG.tasks, count, rng) for item, count in segments]
    moves = np.cumsum(list(map(len, batches)))[:-1].tolist()
    samples = align_samples(CONFIG, model.encoders, model.private["fusion"], concatenate_batches(batches), moves)
    result = create_trainer(CONFIG, samples).train_round(model.encoders, {}, None, TrainingPlan(is_frozen=True))
    return score_model(CONFIG, result.model, scenes.render_samples(site, CONFIG.sensors, CONFIG.tasks, 1000, rng)).beam


@pytest.mark.parametrize("is_permuted", [False, True])
@pytest.mark.parametrize("step_counts", [(6,), (3, 3, 3, 6)], ids=["sudden", "gradual"])
def test_head_follows_a_turn_in_the_synthetic_city(model, step_counts, is_permuted):
    site = replace(SITE, codebook=tuple(np.random.default_rng(0).permutation(32))) if is_permuted else SITE
    yaws = site.yaw_rad + 0.2 * np.arange(1, len(step_counts) + 1) / len(step_counts)
    steps = [(replace(site, yaw_rad=yaw), count) for yaw, count in zip(yaws, step_counts, strict=True)]
    last_site = steps[-1][0]

    score = score_history(model, last_site, [(site, 300), *steps])

    assert score > score_history(model, last_site, [(last_site, 300)]) - 10 > 60


@pytest.mark.parametrize("terminal_count", [2, 8, 1000])
def test_independent_rows_are_not_interleaved(terminal_count):
    for rng in map(np.random.default_rng, range(5)):
        readings = rng.random((terminal_count, 2), np.float32)[rng.integers(terminal_count, size=600)]

        assert (find_frame_lags([readings]) == 1).all()
