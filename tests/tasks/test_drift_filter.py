"""The change-point filter on beam labels of one road, in random order and on whole drives."""

import numpy as np
import pytest

from sheafmesh.tasks.base import LabelHistory
from sheafmesh.tasks.beam import outcomes
from sheafmesh.tasks.drift.hypotheses import HypothesisSearch, Kind
from sheafmesh.tasks.drift.neighbors import fit_neighbor_model
from sheafmesh.tasks.drift.reports import RotationPrior
from tests.tasks.test_beam_powers import TASK, create_powers

DRIVE_ROW_COUNT = 60
SEEDS = range(5)


def draw_positions(order, count, rng):
    """Return the true and the measured positions of `count` rows or drives. A drive has one position error."""
    if order == "rows":
        positions = rng.random(count)
        return positions, rng.normal(positions, 0.01)
    positions = np.concatenate([np.linspace(0, 1, DRIVE_ROW_COUNT)[:: rng.choice([-1, 1])] for _ in range(count)])
    return positions, rng.normal(positions + rng.normal(0, 0.015, count).repeat(DRIVE_ROW_COUNT), 0.001)


def create_site(order, count, seed):
    """Return the readings, and each row's fractional best beam."""
    rng = np.random.default_rng(seed)
    positions, readings = draw_positions(order, count, rng)
    return readings, rng.normal(6 + 16 * positions, 0.2)


def build_history(readings, labels):
    features = np.exp(-np.square((readings[:, None] - np.linspace(0, 1, 16)) / 0.1)).astype(np.float32)
    return LabelHistory(features, labels, np.zeros(len(labels), np.bool_), readings[:, None].astype(np.float32))


def correct_labels(readings, labels, reported_row=None):
    prior = RotationPrior({} if reported_row is None else {reported_row: 1.0})
    return TASK.correct_labels(build_history(readings, labels), prior)


def compute_accuracy(labels, beams):
    return np.mean(np.abs(labels.argmax(axis=1) - beams) <= 1.5)


@pytest.mark.parametrize(("order", "count"), [("rows", 30), ("rows", 2000), ("drives", 3), ("drives", 20)])
def test_unchanged_site_keeps_its_labels(order, count):
    for seed in SEEDS:
        readings, beams = create_site(order, count, seed)

        assert correct_labels(readings, labels := create_powers(beams)).labels is labels


@pytest.mark.parametrize(("order", "count", "expected_range"), [("rows", 200, (190, 200)), ("drives", 10, (20, 50))])
def test_drive_counts_as_a_few_blocks_and_an_independent_row_as_one(order, count, expected_range):
    readings, beams = create_site(order, count, 0)
    history, confusions = build_history(readings, create_powers(beams)), np.eye(32, dtype=np.float32)[None]

    model = fit_neighbor_model(history, history.labels.argmax(axis=1), confusions, np.ones(len(beams), np.bool_))

    assert expected_range[0] <= model.blocks[-1] + 1 <= expected_range[1]


@pytest.mark.parametrize("fault", ["random", "stuck"])
@pytest.mark.parametrize(
    ("order", "count", "start", "stop"),
    [("rows", 216, 200, 216), ("rows", 300, 200, 240), ("drives", 10, 480, 600), ("drives", 14, 480, 600)],
)
def test_faulty_labels_are_replaced_and_move_no_other_label(order, count, start, stop, fault):
    for seed in SEEDS:
        readings, beams = create_site(order, count, seed)
        measured = beams.copy()
        measured[start:stop] = 27 if fault == "stuck" else np.random.default_rng(seed).uniform(0, 31, stop - start)

        result = correct_labels(readings, labels := create_powers(measured))

        assert not result.is_rotated and result.rotation_probability < 0.2
        np.testing.assert_array_equal(result.labels[:start], labels[:start])
        np.testing.assert_array_equal(result.labels[stop:], labels[stop:])
        assert compute_accuracy(result.labels[start:stop], beams[start:stop]) > 0.6


@pytest.mark.parametrize(("order", "count", "start"), [("rows", 250, 200), ("drives", 18, 480)])
def test_equal_labels_that_may_be_a_long_fault_change_nothing(order, count, start):
    for seed in SEEDS:
        readings, beams = create_site(order, count, seed)
        beams[start:] = 27

        assert correct_labels(readings, labels := create_powers(beams)).labels is labels


def test_receiver_that_works_again_gets_its_equal_labels_replaced():
    readings, beams = create_site("rows", 308, 0)
    labels = create_powers(np.where((np.arange(308) >= 200) & (np.arange(308) < 300), 27, beams))

    np.testing.assert_array_equal(correct_labels(readings[:300], labels[:300]).labels, labels[:300])
    assert compute_accuracy(correct_labels(readings, labels).labels, beams) > 0.9


@pytest.mark.parametrize(
    ("order", "count", "start", "reported_row"),
    [("rows", 208, 200, None), ("rows", 204, 200, 200), ("drives", 12, 480, None), ("drives", 10, 480, 480)],
)
def test_rotation_is_corrected(order, count, start, reported_row):
    for seed in SEEDS:
        readings, beams = create_site(order, count, seed)

        result = correct_labels(readings, create_powers(beams + 4 * (np.arange(len(beams)) >= start)), reported_row)

        assert result.is_rotated
        assert compute_accuracy(result.labels, beams + 4) > 0.9


def test_rotation_stays_corrected_through_later_random_labels():
    readings, beams = create_site("rows", 340, 0)
    measured = beams + 4 * (np.arange(340) >= 200)
    measured[300:] = np.random.default_rng(0).uniform(0, 31, 40)

    assert compute_accuracy(correct_labels(readings, create_powers(measured)).labels[:300], beams[:300] + 4) > 0.9


def test_labels_of_unfamiliar_readings_are_not_replaced():
    """The encoder maps the new readings, such as night frames, to the features of unrelated old ones."""
    readings, beams = create_site("rows", 260, 0)
    is_new, rng = np.arange(260) >= 200, np.random.default_rng(1)
    history = build_history(np.where(is_new, rng.random(260), readings), create_powers(beams))
    history = history._replace(sketches=np.column_stack([readings, 2 * is_new]).astype(np.float32))

    assert TASK.correct_labels(history, RotationPrior()).labels is history.labels


def remove_weak_beams(labels, is_partial):
    return np.where(is_partial[:, None] & (labels < 0.3), np.nan, labels).astype(np.float32)


def test_partial_sweeps_follow_the_rotation_of_the_full_ones():
    readings, beams = create_site("rows", 240, 0)
    is_partial = np.arange(240) % 2 == 1
    labels = remove_weak_beams(create_powers(beams + 4 * (np.arange(240) >= 200)), is_partial)

    corrected = correct_labels(readings, labels).labels

    np.testing.assert_array_equal(np.isnan(corrected).sum(axis=1), np.isnan(labels).sum(axis=1))
    assert compute_accuracy(np.nan_to_num(corrected[is_partial]), beams[is_partial] + 4) > 0.9


@pytest.mark.parametrize("first_partial_row", [0, 200])
def test_partial_sweeps_that_miss_the_best_beam_are_no_rotation(first_partial_row):
    readings, beams = create_site("rows", 240, 0)
    labels = create_powers(beams)
    is_measured = (np.arange(32) > beams[:, None] + 3) | (np.arange(240) < first_partial_row)[:, None]
    labels = np.where(is_measured, labels, np.float32(np.nan))

    assert correct_labels(readings, labels).labels is labels


@pytest.mark.parametrize("row_count", [40, 90, 1500])
def test_labels_that_the_readings_have_never_predicted_stay(row_count):
    for seed in SEEDS:
        rng = np.random.default_rng(seed)
        labels = create_powers(rng.normal(18, 4, row_count).clip(0, 31))
        features, sketches = rng.normal(size=(2, row_count, 16)).astype(np.float32)
        history = LabelHistory(features, labels, np.zeros(row_count, np.bool_), sketches)

        assert TASK.correct_labels(history, RotationPrior()).labels is labels


def test_random_labels_after_a_rotation_are_no_evidence_against_it():
    readings, beams = create_site("rows", 400, 0)
    beams[200:] += 4
    beams[216:] = np.random.default_rng(0).uniform(0, 31, 184)
    history, confusions = build_history(readings, create_powers(beams)), outcomes.build_confusions(32)
    model = fit_neighbor_model(history, outcomes.find_best_sectors(history.labels), confusions[:1], beams >= 0)
    search, odds = HypothesisSearch(model, np.array([100, 200, 216, 300])), np.ones(4, np.float32)

    rotation = search.find_rotation(outcomes.build_rotation_transitions(32), odds)
    others = search.find_changes(confusions[0], dict.fromkeys(Kind, odds), 4)

    assert rotation.start == 200
    assert rotation.evidence > max(item.evidence for item in others)


def test_too_narrow_confusion_is_no_evidence_of_a_rotation():
    for seed in SEEDS:
        readings, beams = create_site("rows", 800, seed)
        labels = create_powers(np.random.default_rng(seed).normal(beams, 0.1))
        sketches = np.column_stack([readings, np.random.default_rng(seed + 9).random((800, 2))]).astype(np.float32)
        history = LabelHistory(sketches, labels, np.zeros(800, np.bool_), sketches)
        model = fit_neighbor_model(history, labels.argmax(axis=1), outcomes.build_confusions(32)[:1], beams >= 0)
        search = HypothesisSearch(model, np.arange(100, 800, 25))

        assert search.find_rotation(outcomes.build_rotation_transitions(32), np.ones(28, np.float32)).evidence < 3
