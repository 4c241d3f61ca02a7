"""The catch-up after an outage that outlasts the activation delay, or nearly does."""

from dataclasses import replace
from functools import partial

import pytest

from sheafmesh.mesh.budget import Priority
from sheafmesh.sync.log import activation
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import Kind
from sheafmesh.sync.log.messages import Request, Span
from sheafmesh.sync.log.parameters import ACTIVATION
from tests.sync.log.support import create_engine_line

pytestmark = pytest.mark.usefixtures("engine_hosts")

CUT_ROUND = 8
ALL_SENSORS = "camera+lidar+radar+position"


@pytest.fixture(autouse=True)
def mature_logs(monkeypatch):
    monkeypatch.setattr(activation, "ACTIVATION", replace(ACTIVATION, young_round_count=3))


def create_mesh(sensor_sets, edges, cut_edge=None, heal_round=CUT_ROUND):
    """Return a simulation at `heal_round`. Node 0 is the sequencer, and `cut_edge` has been down since `CUT_ROUND`."""
    simulation = create_engine_line(sensor_sets, sample_counts=[3000] + [100] * (len(sensor_sets) - 1))
    city = simulation.deployment.city
    city.get_neighbors = lambda index, time: [sum(edge) - index for edge in edges if index in edge]
    city.is_linked = lambda *arguments: set(arguments[:2]) != cut_edge or not CUT_ROUND <= arguments[2] < heal_round
    simulation.run_until(-0.5)
    for holder in simulation.hosts[0].engine._holders.values():
        holder.restart_timeout(-3)
    simulation.run_until(heal_round)
    return simulation


def count_distinct_hashes(simulation, name):
    statuses = [host.engine.get_status() for host in simulation.hosts.values()]
    return max(len({getattr(item[sensor], name) for item in statuses if sensor in item}) for sensor in statuses[0])


@pytest.mark.parametrize("outage_rounds", [9, 15])
def test_holders_behind_a_relay_agree_within_4_rounds_and_without_a_snapshot(outage_rounds):
    sensor_sets, edges = ["camera+radar", "lidar", "camera+radar", "position"], [{0, 1}, {1, 2}, {0, 3}]
    simulation = create_mesh(sensor_sets, edges, {0, 1}, CUT_ROUND + outage_rounds)

    for round_count in range(4, 12):
        simulation.run_until(CUT_ROUND + outage_rounds + round_count - 0.01)
        assert count_distinct_hashes(simulation, "entry_hash") == 1, f"round_count={round_count}"

    assert count_distinct_hashes(simulation, "trained_hash") == 1
    assert all(holder.head.fields.snapshot_index == 0 for holder in simulation.hosts[0].engine._holders.values())


def test_lagging_holder_skips_heads_without_an_election():
    heal_round = CUT_ROUND + 14
    simulation = create_mesh([ALL_SENSORS] * 2, [{0, 1}], {0, 1}, heal_round)
    holder, indices = simulation.hosts[1].engine._holders["camera"], set()
    simulation.run_until(heal_round + 0.9)
    simulation.observer.counts.clear()

    for round_count in range(8):
        simulation.run_until(heal_round + round_count + 0.9)
        indices.add(holder.head.index)

    assert len(indices) < max(indices) - min(indices) + 1
    assert simulation.observer.counts["elections"] == 0
    assert count_distinct_hashes(simulation, "trained_hash") == 1


def test_relay_fetches_backlog_from_a_neighbor_that_is_not_upstream(monkeypatch):
    """Relay 1 is the only way of holder 2 to the sequencer, which sends backlog to relay 3 alone."""
    sensor_sets, edges = ["camera", "radar", "camera", "camera"], [{0, 1}, {1, 2}, {0, 3}, {1, 3}]
    simulation = create_mesh(sensor_sets, edges)
    relay, send_message = simulation.hosts[1], Channel.send_message
    relay.kill_process()

    def drop_backlog(channel, peer_id, message, time, priority=Priority.CONTROL):
        if priority is not Priority.BULK or channel.port.index != 0:
            send_message(channel, peer_id, message, time, priority)

    monkeypatch.setattr(Channel, "send_message", drop_backlog)
    simulation.run_until(CUT_ROUND + 2)
    relay.start_process()
    simulation.run_until(CUT_ROUND + 6.9)

    assert count_distinct_hashes(simulation, "trained_hash") == 1


def test_request_for_an_entry_that_nobody_has_ends_with_its_lifetime(sent_messages):
    simulation = create_mesh(["camera"] * 5, [{0, 1}, {1, 2}, {1, 3}, {2, 3}, {3, 4}, {2, 4}])
    relay, key = simulation.hosts[4].engine._relays[0], (Kind.ENTRY, 1, 2)
    relay.receive_message("absent", Request(relay.modality, (Span(key),)), simulation.time)

    def count_requests(end_round):
        sent_messages.clear()
        simulation.run_until(end_round)
        return sum(Span(key) in message.spans for _, message in sent_messages if isinstance(message, Request))

    assert count_requests(CUT_ROUND + 12) > 0
    assert count_requests(CUT_ROUND + 14) == 0


def test_requests_for_a_head_slow_down_while_no_source_sends_it(monkeypatch, sent_messages):
    simulation = create_mesh(["camera"] * 5, [{0, 1}, {0, 2}, {0, 3}, {1, 4}, {2, 4}, {3, 4}])
    send_message, leaf_id = Channel.send_message, simulation.hosts[4].id

    def drop_entries(channel, peer_id, message, time, priority=Priority.CONTROL):
        if peer_id != leaf_id or priority is Priority.CONTROL:
            send_message(channel, peer_id, message, time, priority)

    monkeypatch.setattr(Channel, "send_message", drop_entries)
    simulation.run_until(CUT_ROUND + 1)
    sent_messages.clear()
    simulation.run_until(CUT_ROUND + 2)

    assert 4 < sum(isinstance(message, Request) and bool(message.spans) for _, message in sent_messages) < 14


def test_relay_whose_upstream_link_works_one_way_fetches_backlog_through_a_neighbor():
    """Relay 3 gets heads from relay 1, but can send only to relay 2. Only holder 0 has the earlier entries."""
    simulation = create_mesh(["camera", "radar", "radar", "radar", "camera"], [{0, 1}, {1, 2}, {1, 3}, {2, 3}, {3, 4}])
    hosts, city = simulation.hosts, simulation.deployment.city
    hosts[4].replace_disk()
    for index in (1, 2, 3):
        hosts[index].kill_process()
        hosts[index].start_process()
    simulation.run_until(CUT_ROUND + 2.2)
    hosts[4].start_process()
    relay, links = hosts[3].engine._relays[0], city.is_linked
    city.is_linked = lambda sender, receiver, time: (sender, receiver) != (3, 1) and links(sender, receiver, time)
    relay.flood.create_position = partial(create_position_below, relay.flood.create_position, hosts[1].id)

    simulation.run_until(CUT_ROUND + 9.9)

    assert hosts[4].engine._holders["camera"]._follower.chain.tip.index > CUT_ROUND


def create_position_below(create_position, parent_id, *arguments):
    """Return the position without other upstream neighbours, as if their paths were longer."""
    position = create_position(*arguments)
    return position and replace(position, upstream=(parent_id,), path_delay=0)
