"""Beam powers of an unknown unit, or without a best beam."""

import numpy as np
import pytest

from sheafmesh.tasks.beam.task import BeamTask

TASK = BeamTask(beam_count=32)


def create_powers(centres):
    return np.exp(-np.square(np.arange(32) - centres[:, None]) / 12).astype(np.float32) + np.float32(0.001)


POWERS = create_powers(np.linspace(4, 28, 100))


def test_positive_decibels_need_their_unit():
    decibels = 40 + 10 * np.log10(POWERS)

    with pytest.raises(ValueError, match="power_unit"):
        TASK.convert_labels(decibels)
    labels = BeamTask(beam_count=32, power_unit="db").convert_labels(decibels)
    np.testing.assert_allclose(labels, TASK.convert_labels(40 * POWERS), atol=1e-5)


@pytest.mark.parametrize("scale", [0.002, 100])
def test_one_row_in_the_range_of_decibels_does_not_refuse_linear_powers(scale):
    powers = 20 + 60 * POWERS
    powers[1:] *= scale

    np.testing.assert_allclose(TASK.convert_labels(powers), powers / powers.max(axis=1, keepdims=True))


def test_rows_of_an_outage_change_neither_targets_nor_metrics():
    labels = TASK.convert_labels(np.concatenate([10 * np.log10(POWERS) - 60, np.full((20, 32), -140)]))
    predictions = np.random.default_rng(0).random(labels.shape)

    targets = TASK.compute_targets(labels)

    assert np.isnan(targets[100:]).all()
    np.testing.assert_array_equal(targets[:100], TASK.compute_targets(labels[:100]))
    assert TASK.compute_metrics(predictions, labels) == TASK.compute_metrics(predictions[:100], labels[:100])
