"""Refusals are exempt during a catch-up from an empty or outdated disk, and for at most the bound."""

import pytest

from tests.report.support import SyntheticRun, count_run_violations, create_event, create_status

ROUND_COUNT = 80
START_ROUND = 20


def count_refusal_violations(
    directory, checkpoint_round, failed_rounds, in_sync_round=None, events=(), is_error=False, **keys
):
    synthetic = SyntheticRun(directory, round_count=ROUND_COUNT, event=events, **keys)
    recorder, node_id = synthetic.recorder, synthetic.ids[0]
    recorder.record_request(node_id, 5.5, 1.0, 5, 5.5)
    recorder.record_process_event(node_id, 19.0, "exit")
    recorder.record_disk(node_id, START_ROUND, checkpoint_round, [], is_disk_kept=False)
    recorder.record_process_event(node_id, START_ROUND, "start")
    if in_sync_round is not None:
        recorder.record_status(node_id, in_sync_round, create_status(node_id, in_sync_round), in_sync_round)
    for round_number in failed_rounds(synthetic.schedule.catch_up_bound_rounds):
        recorder.record_request(node_id, round_number, 1.0, None, round_number, is_error)
    return count_run_violations(synthetic.load_run()).get("availability", 0)


@pytest.mark.parametrize("checkpoint_round", [None, 5], ids=["empty disk", "old disk"])
def test_refusals_after_the_bound_are_found(tmp_path, checkpoint_round):
    def list_failed_rounds(bound_rounds):
        return range(START_ROUND, START_ROUND + bound_rounds + 3)

    assert count_refusal_violations(tmp_path, checkpoint_round, list_failed_rounds) == 3


def test_a_heal_does_not_renew_the_bound(tmp_path):
    def list_failed_rounds(bound_rounds):
        return range(START_ROUND, START_ROUND + bound_rounds + 3)

    events = [create_event("partition", 10, START_ROUND + 5)]
    assert count_refusal_violations(tmp_path, None, list_failed_rounds, events=events) == 3


def test_a_much_later_clock_step_does_not_make_a_disk_outdated(tmp_path):
    events = [create_event("clock_step", 60, 61, ["b"], factor=3600)]
    assert count_refusal_violations(tmp_path, 18, lambda _: [21, 22], events=events) == 2


def test_being_in_sync_for_one_round_ends_the_catch_up(tmp_path):
    assert count_refusal_violations(tmp_path, None, lambda _: [21, 22, 50, 51], in_sync_round=27) == 2


def test_current_disk_exempts_only_the_first_round(tmp_path):
    assert count_refusal_violations(tmp_path, 18, lambda _: range(START_ROUND, START_ROUND + 3)) == 2


@pytest.mark.parametrize(("in_sync_round", "expected_count"), [(None, 0), (30, 2)])
def test_second_period_of_refusals_is_exempt_only_before_the_node_was_in_sync(tmp_path, in_sync_round, expected_count):
    assert count_refusal_violations(tmp_path, None, lambda _: [21, 22, 50, 51], in_sync_round) == expected_count


def test_error_other_than_a_refusal_is_found_in_a_catch_up(tmp_path):
    assert count_refusal_violations(tmp_path, None, lambda _: [22, 23], is_error=True) == 2


def test_disk_whose_last_round_began_four_rounds_ago_is_current(tmp_path):
    assert count_refusal_violations(tmp_path, START_ROUND - 4, lambda _: [21, 22]) == 2


@pytest.mark.parametrize(("partition_end_round", "expected_count"), [(40, 3), (START_ROUND + 2, 0)])
def test_intact_node_that_starts_cut_off_must_answer_in_its_fourth_round(tmp_path, partition_end_round, expected_count):
    groups = [{"name": name, "node_count": 1, "sensor_sets": ["radar"]} for name in "ab"]
    events = [create_event("partition", 10, partition_end_round)]
    count = count_refusal_violations(tmp_path, 5, lambda _: range(20, 26), events=events, group=groups, bridges=[])
    assert count == expected_count
