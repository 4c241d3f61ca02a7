"""Slow hops cost time, but cause no elections while the sequencer is reachable."""

from contextlib import ExitStack

import pytest

from benchmarks.protocol_model.saturation import share_cores
from tests.sync.log.support import create_engine_line

pytestmark = pytest.mark.usefixtures("engine_hosts")

SLOW_ROUND = 6


@pytest.fixture
def saturated_line(engine_hosts):
    """A line of holders, of which an entry takes over 7 rounds to cross from `SLOW_ROUND` on."""
    with ExitStack() as stack:
        share_cores(stack, datagram_rounds=0.015, start_time=SLOW_ROUND)
        simulation = create_engine_line(["camera"] * 32)
        simulation.run_until(SLOW_ROUND)
        simulation.observer.counts.clear()
        yield simulation


def list_positions(simulation):
    return [host.engine._holders["camera"]._state.position for host in simulation.hosts.values() if host.engine]


def test_holders_keep_their_sequencer_when_the_machines_become_saturated(saturated_line):
    saturated_line.run_until(SLOW_ROUND + 24)
    positions = list_positions(saturated_line)

    assert max(position.arrival_delay for position in positions) > 7
    assert min(position.head.fields.round for position in positions) > SLOW_ROUND + 6
    assert saturated_line.observer.counts["elections"] == 0


def test_saturated_holders_replace_a_sequencer_that_has_failed(saturated_line):
    saturated_line.run_until(SLOW_ROUND + 4)
    newest_head = max((position.head for position in list_positions(saturated_line)), key=lambda head: head.index)
    saturated_line.hosts[saturated_line.deployment.city.index_by_id[newest_head.fields.sequencer]].kill_process()

    saturated_line.run_until(SLOW_ROUND + 45)

    assert min(position.head.fields.term for position in list_positions(saturated_line)) > newest_head.fields.term
