"""Later correct labels from another area undo no correction, and labels that contradict it do."""

import numpy as np
import pytest

from tests.tasks.test_beam_powers import create_powers
from tests.tasks.test_drift_filter import compute_accuracy, correct_labels

OLD_ROW_COUNT = 1000


def measure_old_labels(change, later_range, later_count, seed, has_ended=False):
    """Return the fraction of the old labels in the changed area that the node has corrected to today's beams."""
    rng = np.random.default_rng(seed)
    positions = np.r_[rng.random(OLD_ROW_COUNT + 150), rng.uniform(*later_range, later_count)]
    shifts = np.full(len(positions), 4) if change == "rotation" else -10 * ((positions > 0.56) & (positions < 0.81))
    rows, beams = np.arange(len(positions)), 6 + 16 * positions
    is_changed = (rows >= OLD_ROW_COUNT) & ~(has_ended & (rows >= OLD_ROW_COUNT + 150))
    result = correct_labels(rng.normal(positions, 0.005), create_powers(rng.normal(beams + shifts * is_changed, 0.2)))
    is_scored = (rows < OLD_ROW_COUNT) & (shifts != 0)
    return compute_accuracy(result.labels[is_scored], (beams + shifts * (not has_ended))[is_scored])


@pytest.mark.parametrize(
    ("change", "later_range", "later_count"),
    [
        ("obstacle", (0, 0.38), 500),
        ("obstacle", (0, 0.38), 2500),
        ("obstacle", (0, 0.56), 2500),
        ("rotation", (0.5, 0.6), 2500),
    ],
)
def test_labels_from_one_area_undo_no_correction(change, later_range, later_count):
    assert np.median([measure_old_labels(change, later_range, later_count, seed) for seed in range(5)]) > 0.8


@pytest.mark.parametrize("later_range", [(0, 1), (0.65, 0.7)])
@pytest.mark.parametrize("change", ["obstacle", "rotation"])
def test_change_that_later_labels_contradict_is_not_corrected(change, later_range):
    assert min(measure_old_labels(change, later_range, 1000, seed, has_ended=True) for seed in range(3)) > 0.95
