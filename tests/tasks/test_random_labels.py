"""Random new labels are neither a turn nor another change of the site."""

import numpy as np
import pytest

from sheafmesh.tasks.base import LabelHistory
from sheafmesh.tasks.beam import orientation
from sheafmesh.tasks.beam.rotation import align_beam_powers
from sheafmesh.tasks.beam.task import BeamTask
from sheafmesh.tasks.drift.changepoints import list_change_points
from sheafmesh.tasks.drift.reports import PARAMETERS, RotationPrior
from tests.tasks.test_beam_powers import TASK, create_powers


def create_random_arrivals(random_count, seed):
    rng = np.random.default_rng(seed)
    centres = rng.uniform(4, 28, 200 + random_count)
    features = create_powers(rng.normal(centres, 0.3))
    features /= np.linalg.norm(features, axis=1, keepdims=True)
    return features, create_powers(np.append(centres[:200], rng.uniform(4, 28, random_count)))


def align_random_arrivals(random_count, seed):
    features, powers = create_random_arrivals(random_count, seed)
    return powers, align_beam_powers(features, powers, list_change_points(features, powers), RotationPrior())


@pytest.mark.parametrize("random_count", [12, 32])
def test_random_arrivals_are_neither_applied_nor_reported_as_a_turn(random_count):
    for seed in range(20):
        powers, alignment = align_random_arrivals(random_count, seed)

        assert alignment.powers is powers
        assert alignment.rotation_probability < PARAMETERS.min_probability


def test_readings_tell_random_labels_from_permuted_classes():
    rng = np.random.default_rng(0)
    sketches = rng.random((400, 2), np.float32)
    labels = np.eye(8, dtype=np.float32)[(8 * sketches[:, 0]).astype(int)]

    def correct_old_labels(new_labels):
        """The features have memorised all labels."""
        values = np.vstack([labels[:350], new_labels])
        history = LabelHistory(values, values, np.zeros(400, bool), sketches)
        return BeamTask(beam_count=8).correct_labels(history, RotationPrior()).labels[:350]

    np.testing.assert_array_equal(correct_old_labels(rng.permutation(labels[350:])), labels[:350])
    assert np.mean(correct_old_labels(labels[350:, ::-1]).argmax(axis=1) == 7 - labels[:350].argmax(axis=1)) > 1 / 3


def test_backward_step_with_the_random_mode_is_the_transpose_of_the_forward_step():
    row, column = np.random.default_rng(0).random((2, 4, len(orientation.OFFSETS)))

    forward = orientation._propagate_modes_forward(row, 0.3)
    backward = orientation._propagate_modes_backward(column, 0.3)

    assert np.vdot(forward, column) == pytest.approx(np.vdot(row, backward), rel=1e-12)


def test_one_best_beam_for_all_new_rows_changes_no_label():
    rng = np.random.default_rng(0)
    centres = rng.uniform(4, 24, 1200)
    features = create_powers(centres)
    features /= np.linalg.norm(features, axis=1, keepdims=True)
    powers = create_powers(np.append(centres[:1000], rng.normal(29, 0.1, 200)))

    corrected = TASK.correct_labels(LabelHistory(features, powers, np.zeros(1200, bool), features), RotationPrior())

    np.testing.assert_array_equal(corrected.labels, powers)


def test_four_random_arrivals_are_never_a_turn():
    for seed in range(120):
        features, powers = create_random_arrivals(4, seed)

        corrected = TASK.correct_labels(LabelHistory(features, powers, np.zeros(204, bool)), RotationPrior())

        np.testing.assert_array_equal(corrected.labels[:200], powers[:200])
