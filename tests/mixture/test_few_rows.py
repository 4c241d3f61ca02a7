"""The limit of docs/guarantees.md: two sites that need different models often give a node the same held-out rows."""

import numpy as np
import pytest

from sheafmesh.mixture.stacking import compute_error_model, compute_weights

DISPUTED_FRACTION = 0.1  # Of the site, on which the two models answer differently.
TRIAL_COUNT = 300


def list_weights(row_count):
    """Return the current model's weight by trial, at a site where it is right and at one where the frozen one is."""
    rng, weights = np.random.default_rng(0), np.zeros((TRIAL_COUNT, 2))
    for trial_index in range(TRIAL_COUNT):
        is_disputed, noise = rng.random(row_count) < DISPUTED_FRACTION, rng.normal(0, 0.2, (row_count, 2))
        outputs = np.eye(2)[np.array([0 * is_disputed, 1 * is_disputed])]
        for site_index, labels in enumerate(outputs + noise):
            errors = compute_error_model(outputs - labels, 1.0)
            weights[trial_index, site_index] = compute_weights(errors, np.array([0.5, 0.5]))[0]
    return weights


def test_six_rows_choose_the_better_model_unless_they_are_equal_at_both_sites():
    weights = list_weights(6)
    is_equal = weights[:, 0] == weights[:, 1]

    assert is_equal.mean() == pytest.approx((1 - DISPUTED_FRACTION) ** 6, abs=0.06)
    assert (weights[~is_equal, 0] > 0.5).all() and (weights[~is_equal, 1] < 0.5).all()


def test_validation_file_of_200_rows_chooses_the_better_model():
    weights = list_weights(200)

    assert weights[:, 0].min() > 0.8 and weights[:, 1].max() < 0.2
