"""Later correct labels from another area undo no correction, and labels that contradict it do."""

import numpy as np
import pytest
import torch

from sheafmesh.data.retention import compute_recent_fraction, select_rows
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks.drift.reports import RotationPrior
from sheafmesh.tasks.drift.tracking import estimate_correction
from sheafmesh.tasks.features import TaskFeatures
from tests.tasks.test_beam_powers import TASK, create_powers
from tests.tasks.test_drift_filter import build_history, compute_accuracy, correct_labels

OLD_ROW_COUNT = 1000


def measure_old_labels(change, later_range, later_count, seed, has_ended=False, whole_road_count=0):
    """Return the fraction of the old labels in the changed area that the node has corrected to today's beams.

    The change has 150 labels. `whole_road_count` labels precede the `later_count` ones from `later_range`.
    """
    rng = np.random.default_rng(seed)
    positions = np.r_[rng.random(OLD_ROW_COUNT + 150 + whole_road_count), rng.uniform(*later_range, later_count)]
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


def test_rows_between_those_of_the_head_lose_their_labels_if_they_precede_a_rotation():
    rng = np.random.default_rng(0)
    positions = rng.random(600)
    labels = create_powers(rng.normal(6 + 16 * positions + 4 * (np.arange(600) >= 400), 0.2))
    rows = np.arange(0, 600, 2)
    features = torch.from_numpy(build_history(positions[rows], labels[rows]).features)
    layers = torch.tensor(positions[rows], dtype=torch.float32).reshape(-1, 1, 1, 1)
    samples = SampleBatch({"position": positions[:, None]}, {"beam": labels})

    correction = estimate_correction(
        {"beam": TASK}, {"beam": TaskFeatures(rows, features, layers)}, samples, RotationPrior()
    )

    is_labelled = ~np.isnan(correction.labels["beam"]).any(axis=1)
    assert is_labelled[rows].all() and is_labelled[430:].all() and not is_labelled[1:370:2].any()


@pytest.mark.parametrize("later_range", [(0, 0.38), (0, 0.56)])
def test_ended_obstacle_does_not_return_with_labels_from_another_area(later_range):
    accuracies = [measure_old_labels("obstacle", later_range, 2500, seed, True, 100) for seed in range(5)]

    assert min(accuracies) > 0.8


def test_labels_of_the_whole_road_end_a_rotation_that_far_more_labels_of_one_area_show():
    for seed in range(3):
        rng = np.random.default_rng(seed)
        positions = np.r_[rng.random(OLD_ROW_COUNT), rng.random(100), rng.uniform(0.5, 0.6, 1500), rng.random(60)]
        beams, shifts = 6 + 16 * positions, np.repeat([0, 4, 0], [OLD_ROW_COUNT, 1600, 60])

        result = correct_labels(rng.normal(positions, 0.005), create_powers(rng.normal(beams + shifts, 0.2)))

        assert compute_accuracy(result.labels[:OLD_ROW_COUNT], beams[:OLD_ROW_COUNT]) > 0.8


@pytest.mark.parametrize("seed", [34, 97, 110])
def test_stray_later_rows_undo_no_correction(seed):
    """In these sets, under four later rows fit the correction worse, and few others are affected by it."""
    assert measure_old_labels("obstacle", (0, 0.38), 2500, seed) > 0.8


def test_labels_up_to_the_edge_of_an_obstacle_undo_no_correction():
    assert min(measure_old_labels("obstacle", (0, 0.56), 2500, seed) for seed in (4, 19, 20)) > 0.8


@pytest.mark.parametrize("seed", [15, 33, 41, 42])
def test_labels_up_to_the_edge_of_an_ended_obstacle_do_not_outvote_those_within_it(seed):
    assert measure_old_labels("obstacle", (0, 0.56), 1000, seed, True, 40) > 0.8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-history-drops-obstacle.md")
def test_history_keeps_the_rows_that_show_an_obstacle():
    rng, rows = np.random.default_rng(0), np.arange(12_000)
    positions = np.r_[rng.random(OLD_ROW_COUNT + 100), rng.uniform(0.5, 1, len(rows) - OLD_ROW_COUNT - 100)]
    beams = 4 + 16 * positions + 10 * (positions < 0.3)
    labels = create_powers(rng.normal(np.where(rows < OLD_ROW_COUNT, 4 + 16 * positions, beams), 0.2))
    kept = select_rows(np.zeros_like(rows), rows, rows, 4096, compute_recent_fraction(labels))

    result = correct_labels(positions[kept], labels[kept])

    assert compute_accuracy(result.labels[positions[kept] < 0.3], beams[kept][positions[kept] < 0.3]) > 0.8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-later-labels-undo-correction.md")
def test_few_labels_within_an_ended_obstacle_always_end_its_correction():
    assert min(measure_old_labels("obstacle", (0, 0.56), 1000, seed, True, 40) for seed in (3, 24, 26)) > 0.8
