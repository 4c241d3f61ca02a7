"""When a node calls its encoders in sync, and when a slow or searching one becomes ready."""

import pytest

from sheafmesh.config import Peer
from sheafmesh.testbed.simulator.host import format_address
from sheafmesh.testbed.simulator.timing import Timing
from tests.node.test_readiness import discover_links, get_entry_index, list_served_models, wait_until_ready, wipe_hosts
from tests.sync.log.support import create_line
from tests.sync.log.test_forks import create_fleet


def test_model_is_not_in_sync_after_a_pause_although_no_timer_has_run():
    simulation = create_line(["radar"] * 2)
    simulation.run_until(8)
    host = simulation.hosts[0]
    assert host.node.served.is_in_sync_at(host.read_clock())
    host.pause_process()
    simulation.run_until(10)
    assert not host.node.served.is_in_sync_at(host.read_clock())


def test_host_whose_last_guest_has_left_is_not_in_sync():
    simulation = create_line(["radar"] * 2)
    discover_links(simulation, 0)
    discover_links(simulation, 1, candidates=(), max_guest_links=4)
    simulation.run_until(25)
    host = simulation.hosts[1]
    assert host.get_status().encoders["radar"].is_in_sync
    simulation.hosts[0].kill_process()
    simulation.run_until(50)
    assert not host.get_status().links
    assert not host.get_status().encoders["radar"].is_in_sync
    assert not host.node.served.is_in_sync


@pytest.mark.parametrize("slow_indices", [[1], [0, 1]], ids=["fast neighbour", "slow neighbour"])
def test_empty_node_whose_jobs_take_several_rounds_becomes_ready(slow_indices):
    job_rounds = 4.5
    simulation = create_line(["radar"] * 2)
    simulation.run_until(15)

    class SlowTiming(Timing):
        def draw_job_times(self, time, rng):
            is_slow = any(rng is simulation.hosts[index]._rng for index in slow_indices)
            return (time, time + job_rounds) if is_slow else super().draw_job_times(time, rng)

    simulation.timing = SlowTiming(0)
    assert wait_until_ready(simulation, wipe_hosts(simulation, [1]), 5 * job_rounds)[0] >= 15


def test_empty_node_waits_until_it_has_asked_every_candidate():
    simulation = create_line(["radar"] * 3)
    simulation.run_until(20)
    simulation.hosts[2].kill_process()
    unreachable = [Peer(id=f"absent-{index}", address=format_address(2)) for index in range(255)]
    discover_links(simulation, 1, candidates=(*unreachable, Peer(id="n-0", address=format_address(0))))
    discover_links(simulation, 0, candidates=(), peers=(Peer(id="n-2", address=format_address(1)),))
    entry_index = get_entry_index(simulation.hosts[0])

    assert wait_until_ready(simulation, wipe_hosts(simulation, [1]), 20)[0] >= entry_index


def test_sole_holder_beside_ready_neighbours_is_in_sync_before_the_timeout():
    simulation = create_line(["camera"] * 3 + ["radar"])
    simulation.run_until(10)
    simulation.hosts[3].kill_process()
    simulation.run_until(25)
    (host,) = wipe_hosts(simulation, [3])
    wait_until_ready(simulation, [host], 4.2)
    assert host.node.served.is_in_sync


def test_sole_holder_with_more_candidates_than_slots_becomes_in_sync():
    simulation = create_line(["camera", "radar", "camera"])
    for index in (0, 2):
        discover_links(simulation, index, candidates=())
    discover_links(simulation, 1, max_candidate_links=1)
    simulation.run_until(10)
    (host,) = wipe_hosts(simulation, [1])
    simulation.run_until(25)
    assert host.node.served.is_in_sync


def test_new_district_keeps_answering_when_it_wins_against_a_longer_log():
    events = ("join", "away", 0, 20), ("partition", "away", 0, 45)
    simulation = create_fleet(2, 1000, *events, home_label_count=100)
    simulation.run_until(45)
    assert all(list_served_models(simulation, simulation.hosts[2], 56))
    assert "branch_switches" in simulation.hosts[0].get_status().counters
