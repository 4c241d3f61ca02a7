"""Correct labels of a road that crosses the first one are no rotation."""

import numpy as np
import pytest

from sheafmesh.tasks.drift.reports import RotationPrior
from tests.tasks.test_beam_powers import TASK, create_powers
from tests.tasks.test_drift_filter import build_history, compute_accuracy

OLD_ROW_COUNT, DRIVE_COUNT, FRAME_COUNT = 600, 8, 50
ROTATES_FIRST_ROAD = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-crossing-road-counts-as-rotation.md"
)


@pytest.mark.parametrize("distance", [0.3, pytest.param(0, marks=ROTATES_FIRST_ROAD)])
def test_drives_on_an_oblique_road_change_no_label_of_the_first_road(distance):
    """`distance` separates the centres of the roads, in lengths of the first."""
    for rng in map(np.random.default_rng, range(3)):
        offsets = np.r_[rng.random(OLD_ROW_COUNT), np.sort(rng.random((DRIVE_COUNT, FRAME_COUNT))).ravel()]
        is_second_road = np.arange(len(offsets)) >= OLD_ROW_COUNT
        positions = np.c_[offsets, is_second_road * (distance + 0.24 * (offsets - 0.5))]
        readings, beams = rng.normal(positions, 0.005).astype(np.float32), 5 + 16 * offsets + 4 * is_second_road
        history = build_history(offsets, create_powers(rng.normal(beams, 0.2)))._replace(sketches=readings)

        result = TASK.correct_labels(history, RotationPrior())

        assert compute_accuracy(result.labels[:OLD_ROW_COUNT], beams[:OLD_ROW_COUNT]) > 0.8
