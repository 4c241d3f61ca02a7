"""Beam labels with the powers of only some beams are stored, train and are scored."""

import numpy as np
import pytest

from sheafmesh.model.validation import ScoredRows, estimate_score
from sheafmesh.node.live_score import compute_steps, estimate_recent_score
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.tasks.beam.completion import complete_powers
from sheafmesh.tasks.beam.task import BeamTask
from sheafmesh.tasks.beam.templates import copy_similar_sweeps
from sheafmesh.tasks.classification import ClassificationTask
from tests.storage.old_formats import validate_repeated_samples
from tests.support import CONFIG

NAN = np.nan
TASK = BeamTask(beam_count=32)


def create_sweeps(row_count, measured_count, seed=0):
    """Return positions, and the powers in dBm of their `measured_count` strongest beams."""
    positions = np.random.default_rng(seed).uniform((-1, 0.5), (1, 1), (row_count, 2))
    powers = -60 - 3 * np.abs(np.arange(32) - np.arctan2(positions[:, 1:], positions[:, :1]) / np.pi * 32)
    return positions, np.where(np.argsort(np.argsort(-powers)) < measured_count, powers, NAN)


@pytest.mark.parametrize(
    ("power_unit", "row"),
    [("auto", [-70, -60, NAN, -np.inf]), ("db", [20, 30, NAN, -np.inf]), ("linear", [2, 20, NAN, 0])],
)
def test_measured_powers_are_kept(power_unit, row):
    labels = BeamTask(beam_count=4, power_unit=power_unit).convert_labels(np.array([row, [NAN] * 4]))
    np.testing.assert_allclose(labels, [[0.1, 1, NAN, 0], [NAN] * 4], rtol=1e-5)


@pytest.mark.parametrize(("row", "message"), [([20, 30, NAN, NAN], "power_unit"), ([-1, 1, NAN, NAN], "got -1")])
def test_unit_checks_apply_to_the_measured_powers(row, message):
    with pytest.raises(ValueError, match=message):
        BeamTask(beam_count=4).convert_labels(np.array([row]))


def test_row_without_two_different_powers_is_stored_but_has_no_target():
    arrays = {
        "position": np.eye(3, 2),
        "beam": np.array([[-60, NAN, NAN, NAN], [-60, -60, NAN, NAN], [-6, -9, NAN, 0]]),
    }
    keys, batch = validate_samples(CONFIG, arrays)
    (store := MemoryStore()).add_samples(keys, batch)
    np.testing.assert_array_equal(np.isnan(labels := store.load_samples().labels["beam"]), np.isnan(arrays["beam"]))
    assert np.isnan(BeamTask(beam_count=4).compute_targets(labels)).sum(axis=1).tolist() == [4, 4, 0]


@pytest.mark.parametrize("ids", [{}, {"id": np.arange(2)}], ids=["no ids", "given ids"])
def test_file_adds_the_sweeps_that_an_earlier_release_discarded(ids):
    arrays, store = {"position": np.eye(2), "beam": np.array([[1, 0.5, NAN, 0], [1, 0.5, 0, 0]]), **ids}, MemoryStore()
    store.add_samples(*validate_samples(CONFIG, arrays | {"beam": np.array([[NAN] * 4, arrays["beam"][1]])}))
    assert store.add_samples(*validate_repeated_samples(CONFIG, arrays)).extended_count == 1
    np.testing.assert_array_equal(store.load_samples().labels["beam"], arrays["beam"])


def test_unmeasured_pick_is_a_miss_without_a_power_loss():
    labels = np.array([[1, 0.1, NAN, NAN]] * 4, np.float32)
    metrics = BeamTask(beam_count=4).compute_metrics(np.eye(4, dtype=np.float32)[[0, 0, 1, 2]], labels)
    assert metrics == pytest.approx({"score": 50, "top_1": 50, "top_3": 100, "power_loss_db": 10 / 3})


def test_held_out_and_live_scores_equal_those_of_full_sweeps():
    partial, full = (TASK.convert_labels(create_sweeps(200, count)[1]) for count in (4, 32))
    predictions, numbers = np.where(np.arange(200)[:, None] % 4, full, full[:, ::-1]), np.arange(200)
    expected = TASK.compute_metrics(predictions, full)["score"]
    held_out_score = estimate_score(TASK, ScoredRows(numbers, predictions, partial, numbers >= 0, 1))
    live_score = estimate_recent_score(TASK, predictions, partial, compute_steps(partial, partial))
    assert held_out_score.metrics["score"] == live_score.metrics["score"] == expected < 80


def test_label_statistics_take_partial_sweeps():
    labels = TASK.convert_labels(create_sweeps(200, 4)[1])
    for code in TASK.create_label_stalk().encode_labels(labels, None):
        assert np.abs(code.centres[np.nanargmax(labels, axis=1)] - code.codes).max() < 1.5


def test_omitted_class_probabilities_are_zero_or_refused():
    task = ClassificationTask(class_count=3)
    np.testing.assert_array_equal(task.convert_labels(np.array([[NAN, 1, NAN], [NAN] * 3])), [[0, 1, 0], [NAN] * 3])
    with pytest.raises(ValueError, match=r"row 0: got 0\.6, expected class probabilities with a sum of 1"):
        task.convert_labels(np.array([[NAN, 0.6, 0]]))


@pytest.mark.parametrize("is_numbered_by_angle", [True, False])
def test_unmeasured_powers_are_interpolated_only_in_angular_order(is_numbered_by_angle):
    rng = np.random.default_rng(0)
    powers = (0.2 + 0.8 * np.exp(-np.square(np.arange(64) - rng.integers(8, 56, (100, 1))) / 50)).astype(np.float32)
    powers = powers if is_numbered_by_angle else powers[:, rng.permutation(64)]
    is_measured = (np.arange(64) + rng.integers(4, size=(100, 1))) % 4 == 0
    is_measured[0], is_measured[1] = True, False
    completed = complete_powers(np.where(is_measured, powers, NAN))
    np.testing.assert_array_equal(completed[is_measured], powers[is_measured])
    assert np.isnan(completed[1]).all()
    expected = powers if is_numbered_by_angle else np.where(is_measured, powers, 0.2)
    np.testing.assert_allclose(completed[2:], expected[2:], atol=0.1)


def test_sweep_that_missed_the_main_lobe_does_not_outweigh_the_others():
    powers = create_sweeps(50, 32)[1]
    powers[0] = np.where(np.arange(32) % 4, NAN, -90 + np.arange(32) / 100)
    labels = TASK.convert_labels(powers)
    stored, norms = labels.copy(), np.linalg.norm(TASK.compute_targets(labels), axis=1)
    assert norms[0] < norms[1:].min()
    np.testing.assert_array_equal(labels, stored)


def create_lobes(centres):
    noise = np.random.default_rng(0).lognormal(0, 0.05, (len(centres), 32))
    return (np.exp(-0.5 * np.square((np.arange(32) - centres[:, None]) / 1.5)) + 0.01) * noise


def test_sweeps_on_a_fixed_grid_do_not_pull_the_targets_toward_it():
    centres = np.random.default_rng(0).uniform(4, 28, 1000)
    is_unmeasured = (np.arange(1000)[:, None] >= 300) & (np.arange(32) % 4 != 2)

    targets = TASK.compute_targets(TASK.convert_labels(np.where(is_unmeasured, NAN, create_lobes(centres))))

    assert np.mean(np.abs(targets.argmax(axis=1) - centres)[300:] < 0.8) > 0.9


@pytest.mark.parametrize("measured_beams", [range(2, 32, 4), range(4)], ids=["new direction", "missed lobe"])
def test_full_sweeps_of_other_directions_complete_no_sweep(measured_beams):
    centres = np.append(np.random.default_rng(0).uniform(8, 16, 200), np.linspace(23, 28, 100))
    is_unmeasured = (np.arange(300)[:, None] >= 200) & ~np.isin(np.arange(32), measured_beams)
    labels = TASK.convert_labels(np.where(is_unmeasured, NAN, create_lobes(centres)))

    assert np.isnan(copy_similar_sweeps(labels)[200:]).any(axis=1).mean() > 0.7


def test_full_sweeps_do_not_move_the_best_beam_of_a_report_of_the_strongest():
    powers = create_lobes(np.append(np.linspace(4, 5, 16), np.linspace(8, 28, 300)))
    ranks = (-powers).argsort(axis=1).argsort(axis=1)
    labels = TASK.convert_labels(np.where((ranks < 2) | (np.arange(316) < 16)[:, None], powers, NAN))

    np.testing.assert_array_equal(np.nanargmax(copy_similar_sweeps(labels), axis=1), powers.argmax(axis=1))
