"""The `regression` checker on made-up scores."""

import pytest

from sheafmesh.testbed.checkers import find_violations
from sheafmesh.testbed.checkers.regression import Regression, find_regressions
from sheafmesh.testbed.plan import ActionKind
from sheafmesh.testbed.record.format import NodeScore
from tests.report.support import SyntheticRun, create_event


def tabulate_points(*series):
    """Return `points[round][node]` from each node's scores at rounds 5, 10, ...; None is a node that is not ready."""
    return {
        5 * (row + 1): {node: value for node, value in enumerate(values) if value is not None}
        for row, values in enumerate(zip(*series, strict=True))
    }


def test_the_baseline_is_the_best_mean_of_three_scores():
    assert find_regressions(tabulate_points([80, 86, 80, 80, 79.5])) == [Regression(25, 15, 2.5, 1)]
    assert find_regressions(tabulate_points([90, 90, 10])) == []


def test_a_slow_decay_is_a_regression():
    regressions = find_regressions(tabulate_points([80, 80, 80, 79, 78, 77, 76]))
    assert [(regression.round, regression.loss_points) for regression in regressions] == [(30, 3), (35, 4)]


def test_a_change_in_the_set_of_ready_nodes_is_not_a_regression():
    assert find_regressions(tabulate_points([90, 90, 90, None, None], [50] * 5, [None, None, None, 20, 20])) == []


def test_a_node_that_returns_is_compared_with_its_scores_before_its_absence():
    points = tabulate_points([90, 90, 90, None, None, None, 80], [None] * 6 + [95])
    assert find_regressions(points) == [Regression(35, 15, 10, 1)]


def test_nodes_that_peak_in_different_rounds_do_not_raise_the_baseline():
    assert find_regressions(tabulate_points([84, 84, 84, 80, 80, 80, 80], [80, 80, 80, 84, 84, 84, 81])) == []


def test_only_every_fifth_round_and_the_last_count(tmp_path):
    run = SyntheticRun(tmp_path, round_count=23).add_models(lambda number, _: 50.0 if number in (18, 23) else 80.0)
    assert [finding.round for finding in find_violations(run.load_run())["regression"]] == [23, 23]


def test_weights_and_reset_rounds():
    points = tabulate_points([80, 80, 80, 75], [80] * 4)
    assert len(find_regressions(points)) == 1
    assert find_regressions(points, weights={0: 1, 1: 3}) == []
    assert find_regressions(points, reset_rounds={0: [16]}) == []


@pytest.mark.parametrize(
    ("events", "is_ready", "expected_rounds"),
    [
        ([], True, [20, 25, 30]),
        ([], False, []),
        ([create_event("partition", 16, 29)], True, [20, 25, 30]),
        ([create_event("drift", 16, 17, fraction=0.5)], True, []),
        ([create_event("drift", 16, 17, ["b"], fraction=0.5)], True, [20, 25, 30]),
        ([create_event("dead_sensor", 16, 29)], True, []),
        ([create_event("wipe", 16, 17)], True, [20, 25, 30]),
        ([create_event("wipe", 16, 17), create_event("partition", 16, 24)], True, [30]),
        ([create_event("wipe", 16, 17), create_event("one_way", 16, 24)], True, [30]),
    ],
)
def test_only_data_changes_and_isolated_wiped_nodes_are_exempt(tmp_path, events, is_ready, expected_rounds):
    run = SyntheticRun(tmp_path, round_count=30, event=events)
    for round_number in run.schedule.scored_rounds:
        for index in range(20):
            is_worse = index < 10 and round_number >= 20
            if is_ready or not is_worse:
                run.recorder.block.scores.append(NodeScore(round_number, index, {"points": 50.0 if is_worse else 80.0}))
    assert [finding.round for finding in find_violations(run.load_run())["regression"]] == expected_rounds


@pytest.mark.parametrize("peer_sensors", ["radar", "radar+position"])
@pytest.mark.parametrize(("peer_wipe_round", "expected_rounds"), [(5, [20, 25, 30]), (15, [])])
def test_wiped_peer_is_a_source_unless_it_had_no_time_to_fetch_the_encoder(
    tmp_path, peer_sensors, peer_wipe_round, expected_rounds
):
    groups = [
        {"name": name, "node_count": 1, "sensor_sets": [sensors]}
        for name, sensors in (("a", "radar"), ("b", peer_sensors))
    ]
    events = [create_event("wipe", peer_wipe_round, peer_wipe_round, ["b"]), create_event("wipe", 16, 17)]
    run = SyntheticRun(tmp_path, round_count=30, event=events, group=groups, bridges=[])
    for action in run.deployment.plan.actions:
        if action.time > 0:
            event = "exit" if action.kind is ActionKind.WIPE else "start"
            run.recorder.record_process_event(run.ids[action.node_index], action.time, event)
    for round_number in run.schedule.scored_rounds:
        run.recorder.block.scores.append(NodeScore(round_number, 0, {"points": 50.0 if round_number >= 20 else 80.0}))
    assert [finding.round for finding in find_violations(run.load_run())["regression"]] == expected_rounds
