"""The search over long faults draws valid schedules, and finds a planted bug for each of its own checks."""

import random

import pytest

from sheafmesh.model import served_head
from sheafmesh.node.core import Node
from sheafmesh.node.readiness import Readiness
from sheafmesh.testbed.simulator import long_schedule
from sheafmesh.testbed.simulator.long_schedule import EPISODES, SCHEDULE, LongSchedule, draw_schedule
from sheafmesh.testbed.simulator.long_search import run_schedule


def test_schedules_are_valid_and_cover_every_episode_and_full_days():
    schedules = [draw_schedule(seed) for seed in range(200)]
    round_counts = [schedule.build_scenario().round_count for schedule in schedules]
    assert {schedule.episodes[0] for schedule in schedules} == set(EPISODES)
    assert sum(round_count > SCHEDULE.day_rounds for round_count in round_counts) >= 10


@pytest.fixture
def run_episode(monkeypatch):
    """Return a function that lists the kinds of failure of one short episode in a small fleet."""
    monkeypatch.setattr(
        long_schedule,
        "SCHEDULE",
        long_schedule.ScheduleParameters(parameter_counts=(24_000,), labelling_delay_rounds=5, learning_rounds=15),
    )

    def run_with_episode(name, end_round):
        schedule = LongSchedule(1, random.Random(1), ["radar"], round_count=end_round)
        schedule.add_group("rich", "centre", 1, (600, 600))
        schedule.add_group("far", "edge", 1, (60, 60))
        EPISODES[name](schedule, 20, 29)
        return {failure.partition(":")[0] for failure in run_schedule(schedule).failures}

    return run_with_episode


def test_node_that_answers_before_it_has_caught_up_is_found(run_episode, monkeypatch):
    def wipe_far_node(schedule, start, end):
        schedule.add_event("wipe", start, end, "far")

    monkeypatch.setitem(EPISODES, "wipe", wipe_far_node)
    assert run_episode("wipe", 35) == set()
    # An untrained encoder loses 2 to 4 points with the kernel heads, around `MAX_LOSS_POINTS`, and over 10 without.
    monkeypatch.setattr(served_head, "compute_source_weights", lambda *_: {})
    assert run_episode("wipe", 35) == set()
    monkeypatch.setattr(Readiness, "is_catching_up", False)
    monkeypatch.setattr(Readiness, "_is_disk_current", lambda readiness: True)
    assert run_episode("wipe", 35) == {"regression"}


def test_cut_off_node_that_ignores_new_labels_is_found(run_episode, monkeypatch):
    assert "learning" not in run_episode("new_labels", 40)
    add_samples = Node.add_samples

    def add_small_batches(node, batch, *arguments):
        if len(batch) != SCHEDULE.new_label_count or node.served is None:
            add_samples(node, batch, *arguments)

    monkeypatch.setattr(Node, "add_samples", add_small_batches)
    assert "learning" in run_episode("new_labels", 40)
