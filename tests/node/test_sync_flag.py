"""When a node calls its encoders in sync, and when a slow or searching one becomes ready."""

import pytest

from sheafmesh.config import Peer
from sheafmesh.testbed.simulator.host import format_address
from sheafmesh.testbed.simulator.timing import Timing
from tests.node.test_readiness import discover_links, get_entry_index, wait_until_ready, wipe_hosts
from tests.sync.log.support import create_line


def test_model_is_not_in_sync_after_a_pause_although_no_timer_has_run():
    simulation = create_line(["radar"] * 2)
    simulation.run_until(8)
    host = simulation.hosts[0]
    assert host.node.served.is_in_sync_at(host._read_clock())
    host.pause_process()
    simulation.run_until(10)
    assert not host.node.served.is_in_sync_at(host._read_clock())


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
