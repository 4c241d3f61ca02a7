import random

import networkx as nx
import pytest

from sheafmesh.control.history_queries import QUERIES
from sheafmesh.history.pages import MAX_TIME, Event
from sheafmesh.history.store import HistoryStore
from sheafmesh.mesh.wire import FrameType
from tests.control.network import Network


def add_events(network, node_id, directory):
    """They take several datagrams."""
    rng, store = random.Random(0), HistoryStore(directory / node_id)
    events = tuple(Event(time, "late", rng.randbytes(60).hex()) for time in range(40))
    for event in events:
        store.add_event(event)
    network.members[node_id].history.store = store
    return events


def start_request(network, target_id, since=0):
    return network.members["0"].history.start_request(target_id, since, MAX_TIME, network.time)


@pytest.mark.parametrize("seed", range(5))
def test_page_crosses_lossy_links_and_then_the_traffic_ends(seed, tmp_path):
    network = Network(nx.ladder_graph(12), 0.15, seed)
    events, request = add_events(network, "23", tmp_path), start_request(network, "23", since=2)
    network.run_rounds(QUERIES.timeout_rounds + QUERIES.lifetime_rounds)
    assert request.page.events == events[2:]
    sent_bytes = network.sent_bytes.copy()
    network.run_rounds(3)
    assert network.sent_bytes == sent_bytes


def test_answer_avoids_a_link_that_only_carries_the_query(tmp_path):
    network = Network(nx.cycle_graph(5))
    network.blocked_directions = {("2", "1")}
    events, request = add_events(network, "2", tmp_path), start_request(network, "2")
    network.run_rounds(1)
    assert request.page.events == events


def test_request_for_a_neighbour_reaches_no_other_node(tmp_path):
    network, senders = Network(nx.star_graph(5)), set()
    network.alter_payload = lambda sender, frame_type, payload: senders.add(sender) or payload
    events, request = add_events(network, "3", tmp_path), start_request(network, "3")
    network.run_rounds(QUERIES.timeout_rounds)
    assert (request.page.events, senders) == (events, {"0", "3"})


def test_constant_requests_for_an_unknown_node_have_a_bounded_rate():
    network, round_count = Network(nx.path_graph(3)), 20
    requests = []
    for _ in range(10 * round_count):
        requests.append(start_request(network, "missing"))
        network.run_rounds(0.1)
    assert None in requests
    assert not any(request.page for request in requests if request)
    query_count = network.sent_bytes[FrameType.HISTORY] / 2 / (11 + 8 + len("missing"))
    assert 0 < query_count <= QUERIES.max_burst_count + QUERIES.queries_per_round * round_count


@pytest.mark.parametrize("payload", [b"", bytes(11), b"\0tag!" + bytes(10)])
def test_short_message_is_refused(payload):
    with pytest.raises(ValueError, match="bytes"):
        Network(nx.path_graph(2)).members["0"].history.receive_payload("1", payload, 0.0)
