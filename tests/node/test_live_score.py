import asyncio
import re
from dataclasses import replace
from pathlib import Path
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest

from benchmarks.task_study.node import VirtualNode
from sheafmesh.config import EncoderDefinition, TaskDefinition
from sheafmesh.model.validation import TaskScore
from sheafmesh.node.live_score import (
    _decode_windows,
    compute_significant_drop,
    has_input_shift,
    is_contradicted,
    score_predictions,
    update_reference,
)
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.model_archive import ArchiveEntry
from sheafmesh.runtime.monitoring.health import HealthLimits, assess_fleet
from sheafmesh.runtime.monitoring.polling import PollResult
from sheafmesh.tasks.blockage import BlockageTask
from sheafmesh.tasks.regression import RegressionTask
from sheafmesh.testbed.samples import concatenate_batches
from tests.tasks.test_beam_powers import TASK, create_powers

ALERTS_PATH = Path(__file__).parents[2] / "deploy" / "alerts.yml"


@pytest.fixture
def node():
    """A node whose model predicts the 20 newest of its 620 labels wrongly, and most others correctly."""
    node = VirtualNode({"position": EncoderDefinition(input_shape=(2,))}, {"beam": TaskDefinition()}, 0, 8)
    rng = np.random.default_rng(0)
    for row_count, offset, round_count in ((568, 0, 12), (32, 0, 2), (20, 4, 2)):
        assert not node.get_status().live_score_drop
        points = rng.random((row_count, 2))
        node.add_samples({"position": points, "beam": (4 * points[:, 0]).astype(int) + offset})
        node.run_rounds(round_count)
    return node


def test_shift_lowers_the_live_score_and_withholds_the_held_out_score(node):
    status = node.get_status()

    assert (status.live_score, status.held_out_score, status.task_scores) == (0, None, {})
    assert status.live_score_drop > 70


def test_restart_keeps_the_window_and_predicts_no_loaded_row(node):
    expected = node.get_status().live_task_scores["beam"]

    node.restart_node()
    restored = node.get_status()
    node.run_rounds(2)

    assert (restored.live_task_scores["beam"], restored.held_out_score) == (expected, None)
    assert restored.live_score_drop > 70
    assert node.get_status().live_task_scores["beam"] == expected


def test_deleted_rows_leave_the_window_and_reloaded_rows_do_not_enter(node):
    node._node.add_samples(replace(concatenate_batches(node._batches[:2]), is_replacement=True))
    node.run_rounds(2)

    status = node.get_status()
    assert (status.live_task_scores["beam"].row_count, status.live_score_drop) == (32, 0)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("withdrawn_count", "has_drop"), [(620, False), (20, True)])
def test_reference_ends_with_the_deletion_of_most_samples(node, withdrawn_count, has_drop, is_restarted):
    rng = np.random.default_rng(1)
    node._batches = []
    for row_count in (600, 32, 32, 32):
        points = rng.random((row_count, 2))
        beams = np.where(rng.random(row_count) < 0.3, 4 * points[:, 1], rng.integers(8, size=row_count)).astype(int)
        node.add_samples({"position": points, "beam": beams})
        if row_count == 600:
            node._batches = [replace(node._batches[0], is_replacement=True, withdrawn_count=withdrawn_count)]
            node.restart_node() if is_restarted else node._node.add_samples(node._batches[0])
        node.run_rounds(2)

    assert (node.get_status().live_score_drop > 0) == has_drop


def test_shift_makes_the_node_unhealthy_and_exceeds_the_limit_of_the_alert(node):
    status = msgspec.to_builtins(node.get_status())
    alert = re.search(r"sheafmesh_(live_score_drop) > (\d+)", ALERTS_PATH.read_text())

    (health,) = assess_fleet([PollResult("node", status, is_ready=True)], HealthLimits())

    assert ("scoring badly" in health.problems, health.score) == (True, 0)
    assert status[alert[1]] > int(alert[2]) == HealthLimits().max_score_deficit_points


def test_replaced_random_labels_do_not_raise_the_live_score():
    node = VirtualNode({"position": EncoderDefinition(input_shape=(2,))}, {"beam": TaskDefinition()}, 0, 8)
    rng = np.random.default_rng(0)
    points = rng.random((332, 2))
    node.add_samples({"position": points[:300], "beam": (8 * points[:300, 0]).astype(int)})
    node.run_rounds(12)

    node.add_samples({"position": points[300:], "beam": rng.integers(8, size=32)})
    node.run_rounds(10)

    assert node.get_status().live_score < 30


def test_large_first_batch_after_a_fault_is_a_drop():
    """The batch also lowers the held-out score, and the node has no earlier live score."""
    node = VirtualNode({"position": EncoderDefinition(input_shape=(2,))}, {"beam": TaskDefinition()}, 0, 8)
    rng = np.random.default_rng(0)
    points = rng.random((1000, 2))
    node.add_samples({"position": points, "beam": (8 * points[:, 0]).astype(int)})
    node.run_rounds(12)

    for _ in range(3):
        node.add_samples({"position": 5 * rng.random((400, 2)), "beam": rng.integers(8, size=400)})
        node.run_rounds(3)
        assert node.get_status().live_score_drop > 50


@pytest.mark.parametrize("batch_size", [2, 32])
@pytest.mark.parametrize("is_rotated", [False, True])
def test_partial_sweeps_after_an_archive_are_a_drop_only_if_they_measure_the_picks(is_rotated, batch_size):
    """An unmeasured pick is a miss, so random sweeps lower the live score of a correct model."""
    task = TaskDefinition(arguments={"drift_correction": False})  # The experts would end the drop after 32 rows.
    node = VirtualNode({"position": EncoderDefinition(input_shape=(2,))}, {"beam": task}, 0, 8)
    rng = np.random.default_rng(0)

    def draw_sweeps(row_count, shift=0):
        points = rng.random((row_count, 2))
        return {"position": points, "beam": -60 - 3.0 * np.abs(np.arange(8) - (7 * points[:, :1] + shift) % 8)}

    node.add_samples(draw_sweeps(1000))
    node.run_rounds(12)

    for row_count in (batch_size, 400):
        samples = draw_sweeps(row_count, 4 * is_rotated)
        priorities = rng.random((row_count, 8))
        if is_rotated:  # As in `sweep_beams`.
            priorities -= node.predict_rows(samples).argsort(axis=1).argsort(axis=1) >= 5
        samples["beam"][priorities.argsort(axis=1).argsort(axis=1) >= 3 + 2 * is_rotated] = np.nan
        node.add_samples(samples)
        node.run_rounds(2)

    assert (node.get_status().live_score_drop > 20) == is_rotated


def draw_drives(rng, drive_count, row_count):
    """Return predictions and powers of drives, on each third of which the model is right with probability 0.8."""
    beams = np.tile(np.linspace(4, 27, row_count), drive_count)
    is_wrong = (rng.random(3 * drive_count) > 0.8).repeat(row_count // 3)
    return create_powers(beams + 4 * is_wrong), create_powers(rng.normal(beams, 0.2))


@pytest.mark.parametrize(("is_shuffled", "max_mean_margin"), [(False, 50), (True, 8)])
def test_margin_covers_the_true_score(is_shuffled, max_mean_margin):
    rng, scores = np.random.default_rng(0), []
    predictions, labels = draw_drives(rng, 400, 63)
    true_score = TASK.compute_metrics(predictions, labels)["score"]
    for rows in (rng.permutation if is_shuffled else np.arange)(len(labels)).reshape(100, -1):
        scores.append(score_predictions(TASK, predictions[rows], labels[rows], labels[:1000]))

    assert sum(abs(score.metrics["score"] - true_score) <= score.margin for score in scores) >= 90
    assert np.mean([score.margin for score in scores]) < max_mean_margin


def test_no_saved_model_has_a_score_that_the_live_score_contradicts(node):
    entries = [ArchiveEntry(round=1, unix_time=0, held_out_score=98)]
    instance = AsyncMock(node=node._node, run_on_storage_thread=AsyncMock(return_value=entries))

    answer = asyncio.run(NodeDriver.list_models(instance))

    assert [entry.held_out_score for entry in answer["models"]] == [None]
    assert node._node.served.score is None


@pytest.mark.parametrize(
    ("estimate_points", "live_points", "row_count", "expected"),
    [(98, 80, 18, True), (98, 90, 40, False), (98, 75, 4, False), (40, 68, 40, False), (20, 90, 40, True)],
)
def test_correlated_rows_contradict_a_higher_estimate_sooner(estimate_points, live_points, row_count, expected):
    estimate = TaskScore(metrics={"score": estimate_points}, row_count=150, margin=10)
    live = TaskScore(metrics={"score": live_points}, row_count=row_count, margin=50)

    assert is_contradicted(estimate, live) == expected


@pytest.mark.parametrize(("brightness", "has_estimate"), [(0, True), (-3, False)])
def test_input_shift_withholds_the_held_out_score_although_the_new_labels_are_predicted(brightness, has_estimate):
    node = VirtualNode({"camera": EncoderDefinition(input_shape=(16,))}, {"beam": TaskDefinition()}, 0, 8)
    rng = np.random.default_rng(0)
    node.add_samples({"camera": rng.normal(size=(300, 16)), "beam": (rng.random(300) < 0.05).astype(int)})
    node.run_rounds(8)

    node.add_samples({"camera": rng.normal(brightness, size=(12, 16)), "beam": np.zeros(12, int)})
    node.run_rounds(2)
    status = node.get_status()
    node.restart_node()

    assert status.live_score == 100
    assert (status.held_out_score is not None) == has_estimate
    assert has_estimate or node.get_status().held_out_score is None
    (health,) = assess_fleet([PollResult("node", msgspec.to_builtins(status), is_ready=True)], HealthLimits())
    assert status.has_input_shift == ("shifted" in health.problems) != has_estimate


def list_drops(is_hit):
    """Return the significant drop after each 32 rows of independent predictions."""
    beams, reference, drops = np.random.default_rng(0).integers(4, 20, len(is_hit)), None, []
    predictions, labels = create_powers(beams + 8 * ~is_hit), create_powers(beams)
    for stop in range(32, len(labels) + 1, 32):
        rows = slice(max(stop - 256, 0), stop)
        score = score_predictions(TASK, predictions[rows], labels[rows], labels[:256])
        reference = update_reference(reference, score, 32, 1)
        drops.append(compute_significant_drop(reference, score))
    return drops


@pytest.mark.parametrize("hit_probability", [0.5, 0.9])
def test_drop_is_reported_only_after_a_change_and_for_as_long_as_that_lasts(hit_probability):
    probabilities = np.repeat([hit_probability, hit_probability - 0.4], [32 * 300, 32 * 100])

    drops = list_drops(np.random.default_rng(1).random(len(probabilities)) < probabilities)

    assert not any(drops[:300])
    assert np.mean(np.array(drops[308:]) > 20) > 0.95


@pytest.mark.parametrize("user_count", [2, 4])
def test_live_score_covers_all_interleaved_users(user_count):
    node = VirtualNode({"position": EncoderDefinition(input_shape=(2,))}, {"beam": TaskDefinition()}, 0, 8)
    rng = np.random.default_rng(0)
    for row_count, round_count in ((1000, 8), *[(32 * user_count, 1)] * 4):
        points = rng.random((row_count, 2))
        is_wrong = (np.arange(row_count) % 2 == 1) & (row_count < 1000)
        node.add_samples(
            {"position": points, "beam": np.where(is_wrong, rng.integers(4, 8, row_count), 4 * points[:, 0] // 1)}
        )
        node.run_rounds(round_count)

    assert 25 < node.get_status().live_score < 75


def test_live_score_covers_the_repeats_that_do_not_train():
    node = VirtualNode({"position": EncoderDefinition(input_shape=(2,))}, {"beam": TaskDefinition()}, 0, 8)
    points = np.append(np.random.default_rng(0).random((300, 2)), np.full((6000, 2), 0.1), axis=0)
    node.add_samples({"position": points, "beam": (4 * points[:, 0]).astype(int)})
    node.run_rounds(8)

    node.add_samples({"position": points[-32:], "beam": np.full(32, 7)})
    node.run_rounds(2)

    score = node.get_status().live_task_scores["beam"]
    assert (score.row_count, score.metrics["score"]) == (32, 0)


def draw_ranges(rng, is_steady, error):
    labels = np.where(is_steady, rng.normal(45, 0.3, len(is_steady)), rng.uniform(20, 100, len(is_steady)))[:, None]
    return RegressionTask(), labels + rng.normal(0, 50 * error, labels.shape), labels


def draw_blockages(rng, is_steady, error):
    is_blocked = ~is_steady & (rng.random(len(is_steady)) < 0.25)
    is_predicted = is_blocked ^ (rng.random(len(is_steady)) < error)
    return BlockageTask(), *(np.repeat(flags[:, None], 8, axis=1) * 1.0 for flags in (is_predicted, is_blocked))


@pytest.mark.parametrize("draw_rows", [draw_ranges, draw_blockages])
@pytest.mark.parametrize(("is_steady", "error", "has_drop"), [(True, 0.05, False), (False, 0.7, True)])
def test_only_larger_errors_cause_a_drop_and_steady_labels_do_not(draw_rows, is_steady, error, has_drop):
    rng, drops = np.random.default_rng(0), []
    task, *earlier = draw_rows(rng, np.zeros(1000, bool), 0.05)
    predictions, labels = map(
        np.concatenate, zip(earlier, draw_rows(rng, np.full(512, is_steady), error)[1:], strict=True)
    )
    reference = score_predictions(task, predictions[:1000], labels[:1000], labels[:1000])
    for stop in range(1000, len(labels), 16):
        if score := score_predictions(task, predictions[stop - 256 : stop], labels[stop - 256 : stop], labels[:stop]):
            drops.append(compute_significant_drop(reference, score))

    assert any(drops) == has_drop


@pytest.mark.parametrize("offset", [0, 5])
def test_shift_of_an_intermittent_sensor_is_found(offset):
    sketches = np.random.default_rng(0).normal(size=(1000, 8))
    sketches[-24:] += offset
    sketches[::2] = np.nan

    assert has_input_shift(sketches) == bool(offset)


def test_new_predictions_replace_the_oldest_in_the_record_and_a_restart_keeps_their_order(node):
    rng, records = np.random.default_rng(1), []
    for _ in range(14):
        points = rng.random((32, 2))
        node.add_samples({"position": points, "beam": (4 * points[:, 0]).astype(int)})
        node.run_rounds(1)
        records.append(node._checkpoint.records["live_score"])
    earlier, later = (msgspec.msgpack.decode(record)["beam"]["predictions"] for record in records[-2:])
    assert len(later) == 256
    assert sum(first != second for first, second in zip(earlier, later, strict=True)) == 32
    last_rounds = [item.last_round for item in _decode_windows(node.config, records[-1])["beam"].predictions]
    assert last_rounds == sorted(last_rounds) != [item[1] for item in later]


def test_record_keeps_no_prediction_for_a_deleted_row(node):
    def count_predictions():
        scorer = node._node._learner._live_scorer
        return len(scorer._windows["beam"].predictions)

    assert count_predictions() == 52
    node._node.add_samples(replace(concatenate_batches(node._batches[:2]), is_replacement=True))
    node.run_rounds(1)
    assert count_predictions() == 32


@pytest.mark.parametrize("user_count", [2, 3])
def test_margin_covers_the_true_score_of_interleaved_drives(user_count):
    rng, scores = np.random.default_rng(0), []
    predictions, labels = draw_drives(rng, 600, 63)
    true_score = TASK.compute_metrics(predictions, labels)["score"]
    users = [np.roll(rows, 21 * index) for index, rows in enumerate(np.arange(len(labels)).reshape(user_count, -1))]
    for rows in np.column_stack(users).reshape(150, -1):
        scores.append(score_predictions(TASK, predictions[rows], labels[rows], labels[:1000]))

    assert np.mean([abs(score.metrics["score"] - true_score) <= score.margin for score in scores]) >= 0.9


def test_input_shift_outlasts_the_live_score():
    node = VirtualNode({"camera": EncoderDefinition(input_shape=(16,))}, {"beam": TaskDefinition()}, 0, 8)
    rng = np.random.default_rng(0)
    node.add_samples({"camera": rng.normal(size=(300, 16)), "beam": (rng.random(300) < 0.05).astype(int)})
    node.run_rounds(4)

    node.add_samples({"camera": rng.normal(-3, size=(12, 16)), "beam": np.zeros(12, int)})
    node.run_rounds(10)

    status = node.get_status()
    assert (status.live_score, status.held_out_score, status.has_input_shift) == (None, None, True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/live-score-overstates-new-site.md")
def test_live_score_of_a_slow_drive_holds_for_the_rest_of_its_road():
    node = VirtualNode({"position": EncoderDefinition(input_shape=(2,))}, {"beam": TaskDefinition()}, 0, 8)
    rng = np.random.default_rng(0)

    def create_rows(east, road):
        beams = ((8 * east).astype(int) + 4 * road) % 8
        return {"position": rng.normal(np.column_stack([east, np.full_like(east, road / 4)]), 0.002), "beam": beams}

    node.add_samples(create_rows(rng.random(300), 0))
    node.run_rounds(12)
    for east in np.linspace(0, 0.1, 96).reshape(12, -1):
        node.add_samples(create_rows(east, 1))
        node.run_rounds(1)

    assert node.get_status().live_score < node.compute_metrics(create_rows(rng.random(300), 1))["score"] + 20


@pytest.mark.parametrize(("earlier_index_fraction", "index_fraction"), [(0, 1), (0, 0.8), (0.3, 1)])
def test_change_from_powers_to_indices_causes_no_drop(earlier_index_fraction, index_fraction):
    rng = np.random.default_rng(0)
    beams = rng.integers(4, 20, 768)
    predictions = np.eye(32, dtype=np.float32)[beams + rng.integers(2, size=768)]
    labels = np.float32(np.exp(-np.square(np.arange(32) - beams[:, None]) / 12))
    is_index = rng.random(768) < np.repeat([earlier_index_fraction, earlier_index_fraction, index_fraction], 256)
    labels[is_index] = labels[is_index] == 1

    *earlier, live = (
        score_predictions(TASK, predictions[i : i + 256], labels[i : i + 256], labels) for i in (0, 256, 512)
    )
    wrong = score_predictions(TASK, np.roll(predictions[512:], 8, axis=1), labels[512:], labels)

    for expected in (earlier[0], update_reference(*earlier, 256, 1)):
        assert not compute_significant_drop(expected, live) and not is_contradicted(expected, live)
        assert compute_significant_drop(expected, wrong) > 40


@pytest.mark.parametrize("fill_value", [1e20, -1e29, 3e38])
def test_huge_regression_labels_do_not_stop_a_node(fill_value):
    node = VirtualNode({"position": EncoderDefinition(input_shape=(2,))}, {"regression": TaskDefinition()}, 0, 8)
    rng = np.random.default_rng(0)
    for _ in range(8):
        points = rng.random((40, 2))
        node.add_samples({"position": points, "regression": np.where(points[:, 0] > 0.6, fill_value, points[:, 1])})
        node.run_rounds(1)

    assert 50 < node.get_status().live_score <= 100


@pytest.mark.parametrize(("later_row_count", "expected"), [(20, True), (300, False)])
def test_shift_ends_once_its_sensor_has_long_been_silent(later_row_count, expected):
    sketches = np.random.default_rng(0).normal(size=(1000, 8))
    sketches[-24:] += 10

    assert has_input_shift(np.vstack([sketches, np.full((later_row_count, 8), np.nan)])) == expected
