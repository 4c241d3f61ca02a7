"""Buses that have filled their slots with each other link to the rest of the mesh again."""

import networkx as nx
import pytest

from tests.mesh.network import Network, list_peers

GROUP_SIZE = 7


def list_group_ids(name):
    return [f"{name}-{index}" for index in range(GROUP_SIZE)]


def start_group(network, name, other_ids):
    """Each bus lists `other_ids` and the next three buses of its group."""
    bus_ids = list_group_ids(name)
    for index, bus_id in enumerate(bus_ids):
        network.start_node(bus_id, candidates=list_peers([*other_ids, *(2 * bus_ids)[index + 1 : index + 4]]))


def build_graph(network):
    return nx.Graph({node_id: list(network.get_live_links(node_id)) for node_id in network.nodes})


def assert_connected_and_stable(network):
    network.run_rounds(8)
    assert nx.is_connected(build_graph(network))
    network.run_rounds(8)
    edges = build_graph(network).edges
    for _ in range(20):
        network.run_rounds(1)
        assert build_graph(network).edges == edges


def test_group_links_to_a_stationary_candidate_that_starts_later():
    network = Network()
    start_group(network, "bus", ["roof"])
    network.run_rounds(5)
    network.start_node("roof")
    assert_connected_and_stable(network)


@pytest.mark.parametrize("candidate_ids", [["absent"], []])
def test_group_with_a_wired_pair_of_moving_nodes_keeps_searching(candidate_ids):
    network = Network()
    start_group(network, "bus", ["roof"])
    network.start_node("trailer", ["bus-0"], candidates=list_peers(candidate_ids))
    network.run_rounds(5)
    network.nodes["bus-0"].set_peers(list_peers(["trailer"]), network.now)
    network.run_rounds(15)
    network.start_node("roof")
    assert_connected_and_stable(network)


@pytest.mark.parametrize(
    ("has_trailer", "declaring_id"), [(False, None), (True, "pole"), (True, "roof"), (True, "trailer")]
)
def test_group_links_to_a_wired_node_that_has_a_fallback_candidate(has_trailer, declaring_id):
    def get_mobility(node_id):
        return node_id == "trailer" if node_id == declaring_id else None

    network = Network()
    start_group(network, "bus", ["pole"])
    network.run_rounds(8)
    if has_trailer:
        network.start_node("trailer", ["bus-0"], is_mobile=get_mobility("trailer"))
        network.nodes["bus-0"].set_peers(list_peers(["trailer"]), network.now)
        network.run_rounds(15)
    network.start_node("roof", ["pole"], is_mobile=get_mobility("roof"))
    network.start_node("pole", ["roof"], candidates=list_peers(["absent"]), is_mobile=get_mobility("pole"))
    assert_connected_and_stable(network)


@pytest.mark.parametrize("outage_rounds", [5, 30])
def test_group_links_again_after_an_outage(outage_rounds):
    network = Network()
    network.start_node("roof")
    start_group(network, "bus", ["roof"])
    network.run_rounds(10)
    network.blocked_pairs = {frozenset(("roof", bus_id)) for bus_id in list_group_ids("bus")}
    network.run_rounds(outage_rounds)
    network.blocked_pairs = set()
    assert_connected_and_stable(network)


@pytest.mark.parametrize("stationary_ids", [[], ["roof"]])
def test_two_groups_that_list_each_other_join_after_a_partition(stationary_ids):
    network, east_ids, west_ids = Network(), list_group_ids("east"), list_group_ids("west")
    network.blocked_pairs = {frozenset((east_id, west_id)) for east_id in east_ids for west_id in west_ids}
    for node_id in stationary_ids:
        network.start_node(node_id)
    start_group(network, "east", stationary_ids + west_ids)
    start_group(network, "west", east_ids)
    network.run_rounds(15)
    network.blocked_pairs = set()
    assert_connected_and_stable(network)
