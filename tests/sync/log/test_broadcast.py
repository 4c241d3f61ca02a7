"""The first entry of a large fleet's term is sent to all neighbours without a request."""

import pytest

from sheafmesh.sync.log.messages import Offer, Request
from tests.sync.log.support import create_line, get_relay, is_agreed, run_round


@pytest.fixture
def simulation(monkeypatch):
    monkeypatch.setattr("sheafmesh.testbed.deployment.LARGE_FLEET_NODE_COUNT", 1)
    return create_line(["camera", "camera", "radar", "camera", "camera", "radar", "camera"])


def list_camera_messages(simulation, sent_messages, message_type):
    modality = get_relay(simulation, 0).modality
    return [item for _, item in sent_messages if isinstance(item, message_type) and item.modality == modality]


def test_first_two_entries_reach_all_nodes_without_a_pull(sent_messages, simulation):
    simulation.run_until(1.2)
    assert get_relay(simulation, 0).state.position.head.index == 1  # Five holders are under `min_new_log_holder_count`.
    run_round(simulation, 1)
    heads = {get_relay(simulation, index).state.position.head for index in simulation.hosts}
    assert [head.index for head in heads] == [2]
    requests = list_camera_messages(simulation, sent_messages, Request)
    assert requests
    assert not any(request.spans for request in requests)


def test_sender_of_a_broadcast_waits_for_the_sums_of_its_children(sent_messages, simulation):
    run_round(simulation, 0)
    positions = {host.id: get_relay(simulation, index).state.position for index, host in simulation.hosts.items()}
    parent_ids = {node_id: position.upstream[0] for node_id, position in positions.items() if position.upstream}
    assert len(parent_ids) == len(positions) - 1
    assert all(node_id in positions[parent_id].served_peers for node_id, parent_id in parent_ids.items())
    assert not any(offer.sum_index for offer in list_camera_messages(simulation, sent_messages, Offer))


def test_log_with_few_holders_in_a_large_fleet_counts_them_all_and_grows_its_entries(simulation):
    run_round(simulation, 2)
    initial_bytes = get_relay(simulation, 0).state.position.head.fields.next_factor_bytes
    run_round(simulation, 12)
    fields = get_relay(simulation, 0).state.position.head.fields
    assert not fields.has_sufficient_contributors
    assert fields.holder_count == 5
    assert fields.next_factor_bytes > 1.3 * initial_bytes
    assert is_agreed(simulation)
