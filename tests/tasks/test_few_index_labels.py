"""A turned antenna on a node whose labels are beam indices, with few new labels."""

import numpy as np
import pytest

from sheafmesh.tasks.base import LabelHistory
from sheafmesh.tasks.beam.task import BeamTask
from tests.tasks.test_drift import build_prior, create_index_labelled_rows

EARLIER_ROW_COUNT, BEAM_SHIFT, SEED_COUNT = 200, 4, 10


def is_turn_corrected(seed, label_count, reported_row):
    angles = np.random.default_rng(seed).uniform(0.3, 0.6, EARLIER_ROW_COUNT + label_count)
    features, targets = create_index_labelled_rows(angles)
    targets[EARLIER_ROW_COUNT:] = np.roll(targets[EARLIER_ROW_COUNT:], BEAM_SHIFT, axis=1)
    history = LabelHistory(features, targets, np.zeros(len(targets), np.bool_))
    task = BeamTask(beam_count=32, is_numbered_by_angle=True)
    labels = task.correct_labels(history, build_prior(reported_row)).labels
    return np.median((labels.argmax(axis=1) - targets.argmax(axis=1))[:EARLIER_ROW_COUNT]) == BEAM_SHIFT


@pytest.mark.parametrize("label_count", [12, 5])
def test_beam_indices_correct_a_turn_without_a_report(label_count):
    assert sum(is_turn_corrected(seed, label_count, None) for seed in range(SEED_COUNT)) > SEED_COUNT / 2
