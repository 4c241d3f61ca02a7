"""A reported turn on a node whose labels are beam indices."""

import numpy as np
import pytest

from sheafmesh.tasks.base import LabelHistory
from sheafmesh.tasks.beam.task import BeamTask
from tests.tasks.test_drift import build_prior, create_index_labelled_rows


@pytest.mark.parametrize(
    ("label_count", "is_numbered_by_angle", "reported_row", "shift", "expected"),
    [(12, False, 200, 4, 4), (3, True, 200, 4, 4), (3, False, 200, 4, 0), (3, True, None, 4, 0), (3, True, 200, 0, 0)],
)
def test_index_labels_correct_a_reported_turn(label_count, is_numbered_by_angle, reported_row, shift, expected):
    features, targets = create_index_labelled_rows(np.random.default_rng(0).uniform(0.3, 0.6, 200 + label_count))
    targets[200:] = np.roll(targets[200:], shift, axis=1)
    history = LabelHistory(features, targets, np.zeros(len(targets), np.bool_))
    task = BeamTask(beam_count=32, is_numbered_by_angle=is_numbered_by_angle)

    labels = task.correct_labels(history, build_prior(reported_row)).labels

    assert np.median(labels[:200].argmax(axis=1) - targets[:200].argmax(axis=1)) == expected
