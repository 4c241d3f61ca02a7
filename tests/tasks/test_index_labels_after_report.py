"""A reported turn on a node whose labels are beam indices."""

import numpy as np
import pytest

from sheafmesh.tasks.beam.rotation import align_beam_powers
from sheafmesh.tasks.drift.changepoints import list_change_points
from tests.tasks.test_drift import build_prior, create_index_labelled_rows

UNCONFIRMED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="indices do not confirm the beams' order")


@pytest.mark.parametrize("label_count", [pytest.param(3, marks=UNCONFIRMED), 12])
def test_index_labels_correct_a_reported_turn(label_count):
    features, targets = create_index_labelled_rows(np.random.default_rng(0).uniform(0.3, 0.6, 200 + label_count))
    targets[200:] = np.roll(targets[200:], 4, axis=1)

    powers = align_beam_powers(features, targets, list_change_points(features, targets), build_prior(200)).powers

    assert np.median(powers[:200].argmax(axis=1) - targets[:200].argmax(axis=1)) == 4
