"""Readiness of nodes whose links are found by link requests."""

import pytest

from sheafmesh.config import Peer
from sheafmesh.testbed.simulator.host import format_address
from tests.node.test_readiness import discover_links, get_entry_index, wait_until_ready, wipe_hosts
from tests.sync.log.support import create_line


def measure_restart_lag(simulation, start_time, peer_index=0):
    """Stop the second host from round 25 to `start_time`, and return by how many entries its first model is behind."""
    host = simulation.hosts[1]
    simulation.run_until(25)
    host.kill_process()
    simulation.run_until(start_time)
    entry_index = get_entry_index(simulation.hosts[peer_index])
    host.start_process()
    return entry_index - wait_until_ready(simulation, [host], 15)[0]


@pytest.mark.parametrize("phase", [0.1, 0.35, 0.6, 0.85])
def test_outdated_host_catches_up_with_its_guest_before_it_answers(phase):
    simulation = create_line(["radar"] * 2)
    discover_links(simulation, 0)
    discover_links(simulation, 1, candidates=(), max_guest_links=4)
    assert measure_restart_lag(simulation, 45 + phase) <= 0


def test_outdated_bus_asks_every_candidate_before_it_answers():
    simulation = create_line(["radar"] * 3)
    simulation.run_until(10)
    simulation.hosts[2].kill_process()
    unreachable = [Peer(id=f"absent-{index}", address=format_address(2)) for index in range(100)]
    discover_links(simulation, 1, candidates=(*unreachable, Peer(id="n-0", address=format_address(0))))
    discover_links(simulation, 0, candidates=(), max_guest_links=4)
    simulation.hosts[0].restart_process()
    assert measure_restart_lag(simulation, 45.2) <= 0


def test_empty_buses_that_reach_only_each_other_are_not_in_sync():
    simulation = create_line(["radar"] * 3)
    simulation.run_until(20)
    simulation.hosts[0].kill_process()
    for index in (1, 2):
        discover_links(simulation, index, max_candidate_links=1)
    hosts = wipe_hosts(simulation, [1, 2])
    simulation.run_until(36)
    assert [host.node.served.is_in_sync for host in hosts] == [False, False]


def test_sole_holder_becomes_in_sync_when_a_candidate_starts_after_its_slots_are_full():
    simulation = create_line(["camera", "radar", "camera"])
    for index in (0, 2):
        discover_links(simulation, index, candidates=())
    discover_links(simulation, 1, max_candidate_links=1)
    simulation.run_until(10)
    simulation.hosts[2].kill_process()
    (host,) = wipe_hosts(simulation, [1])
    simulation.run_until(13)
    simulation.hosts[2].start_process()
    simulation.run_until(25)
    assert host.node.served.is_in_sync


@pytest.mark.parametrize(("absent_count", "restarts_bus"), [(16, True), (100, False)])
@pytest.mark.parametrize("start_time", [45.2, 46.2])
def test_outdated_host_waits_for_a_guest_with_many_absent_candidates(absent_count, restarts_bus, start_time):
    simulation = create_line(["radar"] * 4)
    simulation.run_until(2)
    simulation.hosts[0].kill_process()
    absent = [Peer(id=f"absent-{index}", address=format_address(0)) for index in range(absent_count)]
    hosts = [Peer(id=f"n-{index}", address=format_address(index)) for index in (1, 3)]
    discover_links(simulation, 2, candidates=(*hosts, *absent))
    for index in (1, 3):
        discover_links(simulation, index, candidates=(), max_guest_links=4)
    for index in (1, 2, 3):
        simulation.hosts[index].restart_process()
    if restarts_bus:
        simulation.schedule_call(30, 2, simulation.hosts[2].restart_process)
    assert measure_restart_lag(simulation, start_time, peer_index=2) <= 0
