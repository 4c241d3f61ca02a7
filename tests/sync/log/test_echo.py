from collections import defaultdict

import pytest

from sheafmesh.sync.log.entry import Kind
from sheafmesh.sync.log.messages import Chunk
from sheafmesh.sync.log.sums import Accumulator
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import create_line, find_sequencer_index, run_round

pytestmark = pytest.mark.usefixtures("random_updates")


def test_sum_takes_less_than_two_trips_per_hop(monkeypatch):
    group = {"name": "n", "node_count": 20, "sensor_sets": ["camera"], "packet_loss": 0, "latency_ms": 60}
    group |= {"uplink_kbps_range": [2000, 2000]}
    simulation = create_simulation(group=[group], topologies={"main-area": "line"})
    run_round(simulation, 14)
    send_times, take_sum = {}, Accumulator.take_sum

    def record_sum(*arguments):
        body = take_sum(*arguments)
        send_times[body.contributor_count] = simulation.time
        return body

    monkeypatch.setattr(Accumulator, "take_sum", record_sum)
    run_round(simulation, 15)
    depth = max(find_sequencer_index(simulation), 19 - find_sequencer_index(simulation))
    assert (send_times[depth] - send_times[1]) * 10_000 < 2 * 60 * (depth - 1)


def test_all_holders_of_a_deep_line_count_in_each_entry(contributor_counts):
    simulation = create_line(["camera"] * 40)
    run_round(simulation, 12)
    assert contributor_counts[-3:] == [40] * 3


@pytest.mark.parametrize("seed", range(2))
def test_each_sum_has_one_receiver_over_failing_links(sent_messages, contributor_counts, seed):
    group = {"name": "n", "node_count": 30, "sensor_sets": ["camera"], "packet_loss": 0.1, "outage_fraction": 0.15}
    run_round(create_simulation(group=[group], seed=seed), 15)
    receivers = defaultdict(set)
    for peer_id, message in sent_messages:
        if isinstance(message, Chunk) and message.key[0] is Kind.SUM:
            receivers[message.key].add(peer_id)
    assert set(map(len, receivers.values())) == {1}
    assert 0.5 * 30 * 15 < sum(contributor_counts) <= 30 * 15
