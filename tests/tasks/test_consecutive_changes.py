"""An obstacle in a busy area and a second lane are no rotation. Neither an obstacle nor faulty labels hide one."""

import numpy as np
import pytest

from sheafmesh.tasks.drift.reports import RotationPrior
from tests.tasks.test_beam_powers import TASK, create_powers
from tests.tasks.test_drift_filter import build_history, compute_accuracy, correct_labels

OLD_ROW_COUNT = 500
WHOLE_ROAD, BUSY_AREA = (0, 1), (0.65, 0.95)


def measure_old_labels(parts, expected_shift, seed):
    """Return the fraction of the old labels outside `BUSY_AREA` that have moved by `expected_shift` beams.

    Each of `parts` has a row count, an area, and a shift in beams or the name of a fault.
    """
    rng, positions, beams = np.random.default_rng(seed), [], []
    for row_count, area, change in [(OLD_ROW_COUNT, WHOLE_ROAD, 0), *parts]:
        positions.append(part := rng.uniform(*area, row_count))
        faults = {"random": rng.uniform(0, 31, row_count), "stuck": np.full(row_count, 9.0)}
        beams.append(faults[change] if change in faults else 5 + 18 * part + change)
    readings = rng.normal(np.concatenate(positions), 0.005)
    result = correct_labels(readings, create_powers(rng.normal(np.concatenate(beams), 0.2)))
    rows = np.flatnonzero(positions[0] < 0.6)
    return compute_accuracy(result.labels[rows], beams[0][rows] + expected_shift)


@pytest.mark.parametrize(("row_count", "shift"), [(100, -9), (100, 5), (15, -9)])
def test_obstacle_in_a_busy_area_moves_no_label_elsewhere(row_count, shift):
    assert min(measure_old_labels([(row_count, BUSY_AREA, shift)], 0, seed) for seed in range(3)) > 0.9


@pytest.mark.parametrize(("row_count", "area"), [(40, BUSY_AREA), (200, BUSY_AREA), (40, (0.65, 0.8))])
def test_obstacle_in_a_busy_area_undoes_no_rotation(row_count, area):
    parts = [(row_count, WHOLE_ROAD, 5), (100, area, -4)]

    assert np.median([measure_old_labels(parts, 5, seed) for seed in range(5)]) > 0.9


@pytest.mark.parametrize(("row_count", "fault"), [(100, "random"), (40, "random"), (60, "stuck")])
def test_rotation_after_faulty_labels_is_followed(row_count, fault):
    parts = [(row_count, WHOLE_ROAD, fault), (30, WHOLE_ROAD, 5)]

    assert min(measure_old_labels(parts, 5, seed) for seed in range(4)) > 0.9


@pytest.mark.parametrize("fault", ["random", "stuck"])
def test_no_end_of_faulty_labels_is_a_rotation(fault):
    assert min(measure_old_labels([(130, WHOLE_ROAD, fault)], 0, seed) for seed in range(8)) > 0.95


def test_stuck_receiver_undoes_no_rotation():
    parts = [(30, WHOLE_ROAD, 5), (200, WHOLE_ROAD, "stuck")]

    assert min(measure_old_labels(parts, 5, seed) for seed in range(3)) > 0.9


def measure_returned_obstacle(seed):
    rng, has_obstacle = np.random.default_rng(seed), np.repeat([False, True] * 2, [OLD_ROW_COUNT, 100, 100, 60])
    positions = rng.random(len(has_obstacle))
    beams, is_behind = 5 + 18 * positions, positions < 0.3
    labels = create_powers(rng.normal(beams + 10 * (has_obstacle & is_behind), 0.2))
    return compute_accuracy(
        correct_labels(rng.normal(positions, 0.005), labels).labels[is_behind], beams[is_behind] + 10
    )


def test_obstacle_that_returns_is_mostly_followed():
    assert np.median([measure_returned_obstacle(seed) for seed in range(7)]) > 0.85


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-returning-obstacle.md")
def test_obstacle_that_returns_is_always_followed():
    assert all(measure_returned_obstacle(seed) > 0.85 for seed in range(24))


def correct_two_lanes(row_counts, seed, rotation=0, position_noise=0.005):
    """Return the labels, and the result for them, of two lanes in turn. The last rows have the `rotation`."""
    rng, lanes = np.random.default_rng(seed), np.repeat(np.arange(len(row_counts)) % 2, row_counts)
    offsets, rows = rng.random(len(lanes)), np.arange(len(lanes))
    readings = np.c_[offsets, rng.normal(0.04 * lanes, position_noise)].astype(np.float32)
    labels = create_powers(rng.normal(5 + 16 * offsets + 4 * lanes + rotation * (rows >= sum(row_counts[:-1])), 0.2))
    return labels, TASK.correct_labels(build_history(offsets, labels)._replace(sketches=readings), RotationPrior())


@pytest.mark.parametrize("row_counts", [(600, 12), (600, 60), (600, 60, 60), (600, 60, 60, 60), (600, 300)])
def test_second_lane_with_other_beams_changes_no_label(row_counts):
    for seed in range(3):
        labels, result = correct_two_lanes(row_counts, seed)

        assert compute_accuracy(result.labels, labels.argmax(axis=1)) > 0.97


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-second-lane-counts-as-rotation.md")
def test_second_lane_at_four_times_the_position_noise_changes_no_label():
    for seed in range(3):
        labels, result = correct_two_lanes((600, 60), seed, position_noise=0.01)

        assert compute_accuracy(result.labels, labels.argmax(axis=1)) > 0.9


def test_rotation_within_one_lane_is_followed():
    for seed in range(3):
        labels, result = correct_two_lanes((600, 0, 20), seed, rotation=4)

        assert compute_accuracy(result.labels[:600], labels[:600].argmax(axis=1) + 4) > 0.9


@pytest.mark.parametrize(("lanes", "row_counts"), [((0, 1), (30, 60)), ((0, 1), (30, 300)), ((1, 0), (60, 30))])
def test_labels_of_a_new_lane_undo_no_rotation(lanes, row_counts):
    row_lanes = np.repeat([0, *lanes], [600, *row_counts])
    for rng in map(np.random.default_rng, range(3)):
        offsets = rng.random(len(row_lanes))
        readings = np.c_[offsets, rng.normal(0.04 * row_lanes, 0.005)].astype(np.float32)
        beams = 5 + 16 * offsets
        labels = create_powers(rng.normal(beams + 5 * (np.arange(len(beams)) >= 600), 0.2))

        result = TASK.correct_labels(build_history(offsets, labels)._replace(sketches=readings), RotationPrior())

        assert compute_accuracy(result.labels[:600], beams[:600] + 5) > 0.9


@pytest.mark.parametrize(("row_count", "extent"), [(30, 0.45), (100, 0.45), (30, 0.33)])
def test_shift_in_under_half_of_the_site_is_corrected_there(row_count, extent):
    for rng in map(np.random.default_rng, range(3)):
        positions = np.r_[rng.random(OLD_ROW_COUNT), rng.uniform(0, extent, row_count)]
        beams, is_inside = 5 + 18 * positions, positions < 0.9 * extent
        labels = create_powers(rng.normal(beams + 5 * (np.arange(len(beams)) >= OLD_ROW_COUNT), 0.2))

        result = correct_labels(rng.normal(positions, 0.005), labels)

        assert compute_accuracy(result.labels[is_inside], beams[is_inside] + 5) > 0.8


def test_rotation_is_followed_after_a_parked_user_has_left():
    for rng in map(np.random.default_rng, range(3)):
        positions = np.r_[rng.permutation(np.r_[rng.random(450), rng.uniform(1.5, 1.53, 300)]), rng.random(60)]
        beams, is_on_road = 8 + 14 * positions, positions <= 1
        labels = create_powers(rng.normal(beams - 4 * (np.arange(len(beams)) >= 750), 0.2))

        result = correct_labels(rng.normal(positions, 0.005), labels)

        assert compute_accuracy(result.labels[is_on_road], beams[is_on_road] - 4) > 0.9


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-obstacle-undoes-rotation.md")
def test_obstacle_soon_after_a_rotation_never_undoes_it():
    parts = [(40, WHOLE_ROAD, 5), (200, BUSY_AREA, 0)]

    assert min(measure_old_labels(parts, 5, seed) for seed in range(4)) > 0.9
