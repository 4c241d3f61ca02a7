"""Corrections that release 0.5.0 made, and from which the node abstains because a fault gives the same labels."""

import numpy as np
import pytest

from sheafmesh.tasks.base import LabelHistory
from sheafmesh.tasks.beam.task import BeamTask
from tests.tasks.test_drift import build_prior, create_index_labelled_rows
from tests.tasks.test_drift_filter import SEEDS, compute_accuracy, correct_labels, create_powers, create_site

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-drift-correction-waits.md")


def test_two_sweeps_correct_a_reported_rotation():
    for seed in SEEDS:
        readings, beams = create_site("rows", 202, seed)
        labels = create_powers(np.append(beams[:200], beams[200:] + 4))

        assert compute_accuracy(correct_labels(readings, labels, reported_row=200).labels, beams + 4) > 0.9


def test_three_beam_indices_correct_a_reported_rotation():
    features, targets = create_index_labelled_rows(np.random.default_rng(0).uniform(0.3, 0.6, 203))
    targets[200:] = np.roll(targets[200:], 4, axis=1)
    history = LabelHistory(features, targets, np.zeros(203, np.bool_))

    labels = BeamTask(beam_count=32, is_numbered_by_angle=True).correct_labels(history, build_prior(200)).labels

    assert np.median(labels[:200].argmax(axis=1) - targets[:200].argmax(axis=1)) == 4


def test_obstacle_that_leaves_one_beam_replaces_the_earlier_labels():
    readings, beams = create_site("rows", 300, 0)
    beams[200:] = 27

    assert compute_accuracy(correct_labels(readings, create_powers(beams)).labels, 27) > 0.9
