"""The figures of `report.json` and the `[expect]` conditions, on records whose answers are known."""

import json
import math

import numpy as np
import pytest

from sheafmesh.testbed.record.probes import compute_disagreement, summarize_outputs
from sheafmesh.testbed.report.reference_rounds import list_reference_rounds
from sheafmesh.testbed.report.schema import encode_json
from tests.report.support import TWO_GROUPS, SyntheticRun, create_event

LONG_RUN_ROUNDS = 400


def get_verdicts(report):
    return {outcome.key: outcome.verdict for outcome in report.expectations}


def test_the_gap_is_taken_on_fleet_means_and_harm_on_the_worst_tenth(tmp_path):
    points = [44.0, 48.0, *[72.0] * 18]
    report = SyntheticRun(tmp_path).add_models(lambda _, index: points[index]).build_report()
    assert report.score == pytest.approx({"mesh": 69.4, "local": 50, "central": 80})
    assert report.gap_closed == pytest.approx(19.4 / 30)
    assert report.groups["b"].gap_closed == pytest.approx(22 / 30)
    assert report.worst_decile_harm == pytest.approx(4)
    assert report.central_worst_decile_harm == pytest.approx(-30)
    assert (report.passed, report.rounds_to_target) == (True, None)
    assert [point.round for point in report.curve] == list(range(1, 21))


def test_every_round_up_to_30_is_scored_then_every_fifth_and_the_last(tmp_path):
    assert SyntheticRun(tmp_path, round_count=43).schedule.scored_rounds == [*range(1, 31), 35, 40, 43]


def test_a_very_large_fleet_is_probed_only_in_every_fifth_round(tmp_path):
    groups = [group | {"node_count": 1001} for group in TWO_GROUPS["group"]]
    schedule = SyntheticRun(tmp_path, group=groups).schedule
    assert [sum(schedule.is_observed(index, number) for index in range(2002)) for number in (4, 5)] == [200, 2002]


@pytest.mark.parametrize(("target_score", "expected_rounds"), [(None, None), (60, 3), (70, 8), (79, 8), (79.5, None)])
def test_rounds_to_score_is_the_round_from_which_the_score_stays_at_the_target(tmp_path, target_score, expected_rounds):
    synthetic = SyntheticRun(tmp_path).add_models(lambda number, _: {2: 55.0, 7: 65.0}.get(number, 79.0))
    assert synthetic.build_report(target_score).rounds_to_score == expected_rounds


@pytest.mark.parametrize(
    ("events", "recovery_rounds", "expected_verdict", "expected_rounds"),
    [
        ([], 0, "failed", 16),
        ([create_event("pause", 15, 15, "ab")], 0, "passed", 6),
        ([create_event("pause", 15, 15)], 0, "failed", 16),
        ([create_event("pause", 15, 15, "ab", fraction=0.5)], 0, "failed", 16),
        ([create_event("partition", 15, 15)], 0, "passed", 6),
        ([create_event("pause", 11, 12, "ab")], 3, "passed", 6),
        ([create_event("pause", 11, 12, "ab")], 2, "failed", 16),
        ([create_event("replay", 11, 16)], 3, "failed", 16),
        ([create_event("surge", 11, 16, factor=2)], 3, "failed", 16),
    ],
)
def test_a_dip_after_the_deadline_fails_unless_exempt(
    tmp_path, events, recovery_rounds, expected_verdict, expected_rounds
):
    expect = {"min_gap_closed": 0.9, "deadline_round": 10, "recovery_rounds": recovery_rounds}
    synthetic = SyntheticRun(tmp_path, event=events, expect=expect)
    report = synthetic.add_models(lambda number, _: {5: 55.0, 15: 70.0}.get(number, 79.0)).build_report()
    assert get_verdicts(report) == {"min_gap_closed": expected_verdict}
    assert (report.passed, report.rounds_to_target) == (expected_verdict == "passed", expected_rounds)


def test_an_event_exempts_the_dip_of_the_nodes_that_it_affects(tmp_path):
    expect = {"min_gap_closed": 0.9, "min_group_gap_closed": 0.9, "deadline_round": 10}
    synthetic = SyntheticRun(tmp_path, event=[create_event("pause", 15, 15)], expect=expect)
    synthetic.add_models(lambda number, index: 50.0 if number == 15 and index < 10 else 79.0)
    assert set(get_verdicts(synthetic.build_report()).values()) == {"passed"}


@pytest.mark.parametrize(("dip_round", "expected"), [(5, "failed"), (8, "passed"), (10, "failed"), (15, "passed")])
def test_an_input_shift_exempts_only_the_recovery_from_its_start_and_from_its_end(tmp_path, dip_round, expected):
    event = create_event("input_shift", 5, 13, (), sensor="radar", factor=0.5)
    groups = [group | {"sensor_sets": ["radar"]} for group in TWO_GROUPS["group"]]
    expect = {"min_gap_closed": 0.9, "deadline_round": 1, "recovery_rounds": 3}
    synthetic = SyntheticRun(tmp_path, group=groups, event=[event], expect=expect)
    report = synthetic.add_models(lambda number, _: 60.0 if number == dip_round else 79.0).build_report()
    assert get_verdicts(report) == {"min_gap_closed": expected}
    assert list_reference_rounds(synthetic.deployment, synthetic.schedule) == [5, 6, 9, 14, 15, 18, 20]


def test_a_gap_under_5_points_is_inconclusive_and_not_a_pass(tmp_path):
    synthetic = SyntheticRun(tmp_path, expect={"min_gap_closed": 0.5, "min_group_gap_closed": 0.5}).add_models()
    report = synthetic.build_report(get_local=lambda _: 75.1)
    assert set(get_verdicts(report).values()) == {"inconclusive"}
    assert len(report.failures) == 2


@pytest.mark.parametrize(("central_of_a", "expected"), [(54.9, "passed"), (55.0, "failed")])
def test_a_group_with_a_gap_under_5_points_is_skipped(tmp_path, central_of_a, expected):
    synthetic = SyntheticRun(tmp_path, expect={"min_group_gap_closed": 0.7})
    synthetic.add_models(lambda _, index: 50.0 if index < 10 else 80.0)
    report = synthetic.build_report(get_central=lambda index: central_of_a if index < 10 else 80.0)
    assert get_verdicts(report) == {"min_group_gap_closed": expected}


def test_a_large_fleets_sample_is_stratified_and_leaves_out_bad_labels(tmp_path):
    groups = [group | {"node_count": count} for group, count in zip(TWO_GROUPS["group"], (1000, 12), strict=True)]
    synthetic = SyntheticRun(tmp_path, group=groups, event=[create_event("bad_labels", 0, 19, fraction=0.1)])
    report = synthetic.add_models(lambda _, index: 60.0 if index < 1000 else 90.0).build_report()
    assert [group.scored_node_count for group in report.groups.values()] == [191, 9]
    assert not synthetic.schedule.scored_weights.keys() & synthetic.deployment.samples.bad_label_nodes
    assert report.score["mesh"] == pytest.approx((900 * 60 + 12 * 90) / 912)
    rounds = synthetic.schedule.scored_rounds
    assert all(any(synthetic.schedule.is_captured(node_id, n - 0.5) for n in rounds) for node_id in synthetic.ids)


def test_references_are_trained_once_without_arrivals_and_more_often_with_them(tmp_path):
    groups = [group | {"sample_rate_per_round": 3} for group in TWO_GROUPS["group"]]
    static, growing = SyntheticRun(tmp_path / "a"), SyntheticRun(tmp_path / "b", group=groups, round_count=100)
    assert list_reference_rounds(static.deployment, static.schedule) == [20]
    rounds = list_reference_rounds(growing.deployment, growing.schedule)
    assert (rounds[0], rounds[-1]) == (1, 100)
    assert 3 <= len(rounds) <= 6


@pytest.mark.parametrize(("node_count", "tolerance"), [(100, 0.001), (1000, 0.05), (12_000, 0.15)])
def test_disagreement_from_shard_summaries_equals_its_definition(node_count, tolerance):
    rng = np.random.default_rng(0)
    outputs = rng.normal(size=(64, 48)) + 3 + rng.normal(size=(12, 64, 48)) * np.repeat([0.1, 0.3], 6)[:, None, None]
    mean = outputs.mean(axis=0)
    expected = math.sqrt(np.square(outputs[6:] - mean).mean() / np.square(mean - mean.mean(axis=0)).mean())
    shards = [("a", outputs[:5]), ("a", outputs[5:6]), ("b", outputs[6:8]), ("b", outputs[8:])]
    summaries = [summarize_outputs(0, "radar", group, list(copies), node_count) for group, copies in shards]
    assert compute_disagreement(summaries) == pytest.approx(expected, rel=tolerance)


@pytest.mark.parametrize(("bad_round", "expected"), [(11, "passed"), (12, "failed"), (15, "passed"), (20, "failed")])
def test_disagreement_is_evaluated_at_the_first_evaluated_round_and_the_last(tmp_path, bad_round, expected):
    expect = {"max_disagreement": 0.05, "recovery_rounds": 3}
    synthetic = SyntheticRun(tmp_path, event=[create_event("partition", 4, 8)], expect=expect)
    synthetic.add_models(get_disagreement=lambda number: 0.06 if number == bad_round else 0.04)
    assert get_verdicts(synthetic.build_report()) == {"max_disagreement": expected}


@pytest.mark.parametrize(("extra_rounds", "expected"), [(0, "passed"), (1, "failed")])
def test_reconvergence_is_evaluated_exactly_at_the_bound(tmp_path, extra_rounds, expected):
    synthetic = SyntheticRun(tmp_path, event=[create_event("partition", 4, 8)], round_count=LONG_RUN_ROUNDS)
    agreement_round = 9 + synthetic.schedule.heals[0].bound_rounds + extra_rounds
    report = synthetic.add_models(get_disagreement=lambda number: 0.5 * (number < agreement_round)).build_report()
    assert [heal.verdict for heal in report.heals] == [expected]
    assert report.violations["reconvergence"] == extra_rounds


def test_agreement_before_joining_nodes_serve_does_not_count(tmp_path):
    synthetic = SyntheticRun(tmp_path, event=[create_event("join", 0, 8)])
    report = synthetic.add_models(get_disagreement=lambda number: 0.5 * (11 <= number < 15)).build_report()
    assert [heal.heal_rounds for heal in report.heals] == [6]


@pytest.mark.parametrize(("disagreement_rounds", "expected_rounds"), [(range(9, 11), 17), (range(26, 28), 19)])
def test_agreement_while_the_healed_nodes_are_down_again_does_not_count(tmp_path, disagreement_rounds, expected_rounds):
    synthetic = SyntheticRun(tmp_path, event=[create_event("partition", 4, 8)], round_count=60)
    for node_id in synthetic.ids[:10]:
        synthetic.recorder.record_process_event(node_id, 10.5, "exit")
        synthetic.recorder.record_process_event(node_id, 25.0, "start")
    synthetic.add_models(get_disagreement=lambda number: 0.5 * (number < 11 or number in disagreement_rounds))
    assert [heal.heal_rounds for heal in synthetic.build_report().heals] == [expected_rounds]


def test_a_heal_that_another_cut_interrupts_has_no_verdict_but_the_later_one_is(tmp_path):
    events = [create_event("partition", 4, 8), create_event("wipe", 10, 11)]
    synthetic = SyntheticRun(tmp_path, event=events, round_count=LONG_RUN_ROUNDS)
    report = synthetic.add_models(get_disagreement=lambda _: 0.5).build_report()
    assert [heal.verdict for heal in report.heals] == ["not judged", "failed"]


@pytest.mark.parametrize(
    ("keys", "slow_count", "model_version", "expected_verdict", "expected_p99_ms"),
    [
        ({}, 1, 2, "passed", 2.0),
        ({}, 2, 2, "failed", 64.0),
        ({}, 2, None, "failed", math.inf),
        ({"speed": 2.0}, 2, 2, "not judged", 64.0),
        ({"mode": "simulate"}, 2, 2, "not judged", None),
    ],
)
def test_p99_is_the_worst_groups(tmp_path, keys, slow_count, model_version, expected_verdict, expected_p99_ms):
    synthetic = SyntheticRun(tmp_path, expect={"max_p99_ms": 10}, **keys).add_models()
    for _ in range(1000):
        synthetic.recorder.record_request(synthetic.ids[0], 3.0, 1.0, 2, 3.0)
    for index in range(100):
        latency_ms, version = (63.0, model_version) if index < slow_count else (1.99, 2)
        synthetic.recorder.record_request(synthetic.ids[-1], 3.0, latency_ms, version, 3.0)
    report = synthetic.build_report()
    assert get_verdicts(report) == {"max_p99_ms": expected_verdict}
    assert json.loads(encode_json(report))["p99_ms"] == pytest.approx(expected_p99_ms)


@pytest.mark.parametrize(("skipped_count", "expected"), [(0, "passed"), (5, "inconclusive")])
def test_requests_that_the_load_generator_skipped_are_not_blamed_on_nodes(tmp_path, skipped_count, expected):
    run = SyntheticRun(tmp_path, expect={"max_p99_ms": 10}).add_models()
    for _ in range(100):
        run.recorder.record_request(run.ids[0], 5.0, 4.0, 4, 5.0)
    run.recorder.record_load_delays([1.0] * 100 + [2000.0] * skipped_count, skipped_count)
    report = run.build_report()
    assert [outcome.verdict for outcome in report.expectations] == [expected]
    assert (report.load_delay.p50_ms, report.load_delay.failure_count) == (pytest.approx(1, rel=0.05), skipped_count)
    assert report.violations["availability"] == 0
