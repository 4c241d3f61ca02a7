import pytest

from sheafmesh.testbed.simulator.fault_schedule import draw_scenario
from sheafmesh.testbed.simulator.fault_search import run_seed


def list_faulty_events(seed):
    return [event for event in draw_scenario(seed).events if event.kind == "faulty_compute"]


def test_search_draws_every_role():
    roles = {event.role for seed in range(100) for event in list_faulty_events(seed)}
    assert roles == {"holder", "relay", "sequencer"}


@pytest.mark.parametrize("seed", [81018, 90482, 90517])
def test_seeds_of_known_bugs_keep_their_schedules(seed):
    assert not list_faulty_events(seed)


@pytest.mark.parametrize("seed", [8, 17, 26])
def test_schedule_with_a_faulty_node_keeps_every_promise(seed):
    result = run_seed(seed, "log")
    assert result.coverage["event.faulty_compute"] == 1
    assert result.failures == []
