import math

import pytest

from sheafmesh.testbed.city import City
from sheafmesh.testbed.plan import BOOT_TIME, ActionKind, Plan
from sheafmesh.testbed.scenario import parse_scenario


def build_plan(*events, node_count=1, **keys):
    tables = [{"kind": kind, "round_range": rounds, "targets": ["a"], **extra} for kind, rounds, extra in events]
    group = {"name": "a", "node_count": node_count, "request_rate_hz": 2}
    return Plan(City(parse_scenario({"group": [group], "event": tables} | keys)))


def list_times(plan, kind):
    return [action.time for action in plan.actions if action.kind is kind]


def test_power_cut_has_one_instant_in_mid_round_and_one_restart():
    plan = build_plan(("power_cut", [5, 7], {"fraction": 0.5}), node_count=6)
    cut_times = list_times(plan, ActionKind.POWER_CUT)
    assert cut_times == [cut_times[0]] * 3
    assert 5.2 < cut_times[0] < 5.8
    assert list_times(plan, ActionKind.START) == [BOOT_TIME] * 6 + [8] * 3


def test_overlapping_events_start_a_node_only_after_the_last():
    plan = build_plan(("join", [0, 3], {}), ("wipe", [3, 9], {}), ("pause", [8, 14], {}), ("power_cut", [20, 20], {}))
    assert list_times(plan, ActionKind.START) == [15, 21]
    assert plan.get_restart_time(0, 16.5) == 17.5
    assert plan.get_restart_time(0, 19.9) == 21


def test_background_restarts_have_the_stated_rate():
    plan = build_plan(node_count=1000, restart_rate_per_hour=1, round_count=360)
    assert len(list_times(plan, ActionKind.KILL)) == pytest.approx(1000, abs=100)


def test_crashes_are_armed_with_the_stated_probability_inside_the_range():
    plan = build_plan(("crash_mid_exchange", [10, 19], {"fraction": 0.2}), node_count=200)
    for kind in (ActionKind.ARM_CRASH_AFTER_UPDATE, ActionKind.ARM_CRASH_IN_CHECKPOINT):
        assert len(list_times(plan, kind)) == pytest.approx(200, abs=45)
        assert set(list_times(plan, kind)) == set(range(10, 20))


def test_sequencers_are_killed_every_factor_rounds():
    plan = build_plan(("kill_sequencers", [10, 35], {"factor": 10}))
    assert [math.floor(time) for time in list_times(plan, ActionKind.KILL_IF_SEQUENCER)] == [10, 20, 30]


def test_surges_multiply_and_clock_steps_apply_at_a_boot():
    plan = build_plan(
        ("surge", [2, 5], {"factor": 3}), ("surge", [5, 6], {"factor": 2}), ("clock_step", [9, 9], {"factor": -60})
    )
    assert [plan.get_request_rate_hz(0, time) for time in (1.9, 2, 5.9, 6, 7)] == [2, 6, 12, 4, 2]
    assert [plan.get_clock_offset_seconds(0, time) for time in list_times(plan, ActionKind.START)] == [0, -60]


def test_nested_restores_each_use_their_own_copy():
    plan = build_plan(("restore_disk", [3, 18], {}), ("restore_disk", [11, 13], {}))
    kinds = (ActionKind.COPY_DISK, ActionKind.RESTORE_DISK)
    assert [action.copy_index for action in plan.actions if action.kind in kinds] == [0, 1, 1, 0]
