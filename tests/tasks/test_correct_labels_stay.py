"""Drift correction gives a row another label only if other labels contradict it."""

import numpy as np
import pytest

from sheafmesh.tasks.blockage import BlockageTask
from sheafmesh.tasks.drift.interleaving import find_frame_lags
from sheafmesh.tasks.drift.reports import RotationPrior
from tests.tasks.test_beam_powers import create_powers
from tests.tasks.test_drift_filter import (
    SEEDS,
    build_history,
    compute_accuracy,
    correct_labels,
    create_site,
    remove_weak_beams,
)


def create_interleaved_site(user_count, frame_count, group_count, is_cyclic, seed):
    """Return the readings and the best beams of groups of simultaneous drives. Each drive has one position error."""
    rng, shape = np.random.default_rng(seed), (group_count, 1, user_count)
    times = np.linspace(0, 1, frame_count)[:, None]
    positions = (rng.random(shape) + rng.choice([-1, 1], shape) * times) % 1
    readings = rng.normal(positions + rng.normal(0, 0.04, shape), 0.001)
    if not is_cyclic:
        arrival_times = np.sort(rng.random(positions.shape), axis=1) + np.arange(group_count)[:, None, None]
        order = arrival_times.ravel().argsort()
        readings, positions = readings.ravel()[order], positions.ravel()[order]
    return readings.ravel(), rng.normal(6 + 16 * positions.ravel(), 0.2)


@pytest.mark.parametrize("is_cyclic", [True, False])
@pytest.mark.parametrize(
    ("user_count", "frame_count", "group_count"), [(2, 60, 8), (2, 300, 3), (3, 100, 5), (5, 200, 3), (12, 150, 2)]
)
def test_interleaved_users_are_no_change_of_the_site(user_count, frame_count, group_count, is_cyclic):
    for seed in SEEDS:
        readings, beams = create_interleaved_site(user_count, frame_count, group_count, is_cyclic, seed)

        assert correct_labels(readings, labels := create_powers(beams)).labels is labels


@pytest.mark.parametrize("is_cyclic", [True, False])
def test_many_fast_users_are_no_change_of_the_site(is_cyclic):
    for seed in range(10):
        readings, beams = create_interleaved_site(16, 60, 3, is_cyclic, seed)

        assert correct_labels(readings, labels := create_powers(beams)).labels is labels


def test_rotation_by_two_beams_among_many_fast_users_is_corrected():
    for seed in SEEDS:
        readings, beams = create_interleaved_site(16, 60, 3, False, seed)

        result = correct_labels(readings, create_powers(beams + 2 * (np.arange(len(beams)) >= 1920)))

        assert compute_accuracy(result.labels, beams + 2) > 0.9


@pytest.mark.parametrize("terminal_count", [2, 8, 1000])
def test_independent_rows_are_not_interleaved(terminal_count):
    for seed in SEEDS:
        rng = np.random.default_rng(seed)
        readings = rng.random((terminal_count, 2), np.float32)[rng.integers(terminal_count, size=600)]

        assert (find_frame_lags([readings]) == 1).all()


def test_rotation_among_interleaved_users_is_corrected():
    for seed in SEEDS:
        readings, beams = create_interleaved_site(2, 60, 16, True, seed)

        result = correct_labels(readings, create_powers(beams + 6 * (np.arange(len(beams)) >= 1200)))

        assert compute_accuracy(result.labels, beams + 6) > 0.9


@pytest.mark.parametrize("stuck_beam", [3, 14, 27])
@pytest.mark.parametrize(
    ("order", "count", "start"),
    [("rows", 1064, 1000), ("rows", 400, 200), ("rows", 2000, 200), ("drives", 40, 480), ("drives", 24, 1200)],
)
def test_stuck_receiver_changes_no_earlier_label(order, count, start, stuck_beam):
    for seed in SEEDS:
        readings, beams = create_site(order, count, seed)
        beams[start:] = stuck_beam

        corrected = correct_labels(readings, labels := create_powers(beams)).labels

        np.testing.assert_array_equal(corrected[:start], labels[:start])


@pytest.mark.parametrize(
    "shifts", [[6], [6, 6], [-4, -4], [6, 6, 6], [0, 0, 6, 6], [0, 6, 6, 6], [6, 0, 6, 6], [6, 6, 0, 6, 0]]
)
def test_three_outliers_after_a_report_rotate_no_label(shifts):
    for seed in SEEDS:
        readings, beams = create_site("rows", 200 + len(shifts), seed)
        beams[200:] += shifts

        corrected = correct_labels(readings, labels := create_powers(beams), reported_row=200).labels

        np.testing.assert_array_equal(corrected[:200], labels[:200])


@pytest.mark.parametrize("change_row", [200, 500, 800])
def test_partial_sweeps_from_after_a_rotation_stay(change_row):
    rows = np.arange(832)
    for seed in SEEDS:
        readings, beams = create_site("rows", len(rows), seed)
        labels = remove_weak_beams(create_powers(beams + 6 * (rows >= change_row)), (rows >= 200) & (rows < 800))

        corrected = correct_labels(readings, labels).labels

        np.testing.assert_array_equal(corrected[change_row:800], labels[change_row:800])
        assert compute_accuracy(np.nan_to_num(corrected), beams + 6) > 0.9


def test_obstacle_before_most_of_the_site_is_no_stuck_receiver():
    for seed in SEEDS:
        readings, beams = create_site("rows", 1300, seed)
        expected = np.where(readings < 0.65, 28, beams)

        result = correct_labels(readings, create_powers(np.where(np.arange(1300) < 1000, beams, expected)))

        assert compute_accuracy(result.labels, expected) > 0.9


@pytest.mark.parametrize("new_value", [0, 1])
def test_site_may_become_clear_but_constant_blockage_is_a_stuck_sensor(new_value):
    readings, _ = create_site("rows", 1300, 0)
    labels = np.float32(np.where(np.arange(1300) < 1000, readings < 0.6, new_value))[:, None].repeat(8, axis=1)

    corrected = BlockageTask(drift_correction=True).correct_labels(build_history(readings, labels), RotationPrior())

    assert np.mean(corrected.labels.round() == (labels if new_value else 0)) > 0.95


@pytest.mark.parametrize("reported_row", [None, 1000])
@pytest.mark.parametrize(
    ("user_positions", "frame_count", "spread"),
    [([0.6], 6, 0.005), ([0.6], 12, 0.005), ([0.6], 240, 0.02), ([0.2, 0.7], 12, 0.005)],
)
def test_standing_users_on_a_reflection_rotate_no_label(user_positions, frame_count, spread, reported_row):
    for seed in SEEDS:
        readings, beams = create_site("rows", 1000, seed)
        positions = np.random.default_rng(seed).normal(np.resize(user_positions, frame_count), spread)
        labels = create_powers(np.append(beams, 6 + 16 * positions + 7))

        corrected = correct_labels(np.append(readings, positions), labels, reported_row).labels

        is_elsewhere = np.abs(readings[:, None] - user_positions).min(axis=1) > 0.15
        np.testing.assert_array_equal(corrected[:1000][is_elsewhere], labels[:1000][is_elsewhere])


def test_rotation_stays_corrected_while_a_user_stands():
    for seed in SEEDS:
        readings, beams = create_site("rows", 1030, seed)
        readings = np.append(readings, np.random.default_rng(seed).normal(0.6, 0.005, 240))
        beams = np.append(beams, np.full(240, 6 + 16 * 0.6))

        result = correct_labels(readings, create_powers(beams + 6 * (np.arange(len(beams)) >= 1000)))

        assert compute_accuracy(result.labels, beams + 6) > 0.9


@pytest.mark.parametrize(
    "is_sorted",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bug-sorted-rows-are-corrected.md"
            ),
        ),
    ],
)
def test_order_of_noisy_beams_is_no_change_of_the_site(is_sorted):
    """In three of the eight sorted sets, over half of the labels move."""
    for seed in range(8):
        readings, beams = create_site("rows", 600, seed)
        labels = create_powers(np.clip(np.random.default_rng(seed + 99).normal(beams, 4), 0, 31))
        order = labels.argmax(axis=1).argsort(kind="stable") if is_sorted else np.arange(len(labels))

        corrected = correct_labels(readings[order], labels[order]).labels

        assert compute_accuracy(corrected, labels[order].argmax(axis=1)) > 0.9
