"""A reported turn on a node whose labels are beam indices."""

import numpy as np
import pytest

from sheafmesh.tasks.base import LabelHistory
from sheafmesh.tasks.beam.task import BeamTask
from tests.tasks.test_drift import build_prior, create_index_labelled_rows


@pytest.mark.parametrize(
    ("label_count", "is_numbered_by_angle", "reported_row", "shift", "expected"),
    [
        (12, False, 200, 4, 4),
        (4, True, 200, 4, 4),
        (3, True, 200, 4, 0),
        (4, False, 200, 4, 0),
        (4, True, None, 4, 0),
        (4, True, 200, 0, 0),
    ],
)
def test_index_labels_correct_a_reported_turn(label_count, is_numbered_by_angle, reported_row, shift, expected):
    features, targets = create_index_labelled_rows(np.random.default_rng(0).uniform(0.3, 0.6, 200 + label_count))
    targets[200:] = np.roll(targets[200:], shift, axis=1)
    history = LabelHistory(features, targets, np.zeros(len(targets), np.bool_))
    task = BeamTask(beam_count=32, is_numbered_by_angle=is_numbered_by_angle)

    labels = task.correct_labels(history, build_prior(reported_row)).labels

    assert np.median(labels[:200].argmax(axis=1) - targets[:200].argmax(axis=1)) == expected


def test_turned_line_and_turned_grid_of_beams_give_equal_indices_but_need_different_corrections():
    angles = np.append(np.random.default_rng(0).uniform(0.25, 0.75, 200), [0.29, 0.35, 0.55, 0.52])
    features, targets = create_index_labelled_rows(angles)
    beams = targets.argmax(axis=1)
    line_beams, grid_beams = beams + 4, beams // 8 * 8 + (beams + 4) % 8  # The grid has 4 rows of 8 azimuths.
    np.testing.assert_array_equal(line_beams[200:], grid_beams[200:])
    targets[200:] = np.eye(32)[line_beams[200:]]
    history = LabelHistory(features, targets, np.zeros(len(targets), np.bool_))

    default, declared = (
        BeamTask(beam_count=32, is_numbered_by_angle=flag).correct_labels(history, build_prior(200)).labels
        for flag in (False, True)
    )

    assert np.mean(line_beams != grid_beams) > 0.4
    np.testing.assert_array_equal(default, targets)
    assert np.mean(declared.argmax(axis=1) == line_beams) > 0.9
