"""A link is up only while fresh datagrams pass in both directions, and a node finds every candidate that it can use."""

import pytest

from tests.mesh.network import FLEET, Network, list_peers
from tests.mesh.test_discovery import list_link_ids

STALE_DELAY_ROUNDS = FLEET.max_stale_rounds + 3


@pytest.mark.parametrize("delays", [[], [STALE_DELAY_ROUNDS]], ids=["lost", "stale"])
def test_link_is_down_at_both_ends_while_one_direction_fails(delays):
    network = Network()
    network.start_node("a", ["b"])
    network.start_node("b", ["a"])
    network.run_rounds(3)
    network.path_delays["a", "b:1"] = delays
    network.run_rounds(3)
    for _ in range(40):
        network.run_rounds(0.26)
        assert network.get_live_links("a") == network.get_live_links("b") == {}
    network.path_delays.clear()
    network.run_rounds(1.1)
    assert (network.get_live_links("a"), network.get_live_links("b")) == ({"b": "b:1"}, {"a": "a:1"})


@pytest.mark.parametrize("delays", [[], [STALE_DELAY_ROUNDS]], ids=["lost", "stale"])
@pytest.mark.parametrize("paths", [["up"], ["down"], ["up", "down"]], ids="+".join)
def test_bus_replaces_a_link_that_delivers_nothing(paths, delays):
    network = Network()
    network.start_node("north", ["bus"])
    network.start_node("bus", candidates=list_peers(["north", "south"]), max_candidate_links=1)
    network.run_rounds(3)
    assert list(network.get_live_links("bus")) == ["north"]
    network.path_delays = {{"up": ("bus", "north:1"), "down": ("north", "bus:1")}[path]: delays for path in paths}
    network.run_rounds(STALE_DELAY_ROUNDS + 2)
    network.start_node("south")
    network.run_rounds(5)
    for _ in range(10):
        network.run_rounds(1)
        assert list(network.get_live_links("bus")) == ["south"]


def start_buses(network, started_ids, bus_ids):
    for bus_id in started_ids:
        network.start_node(bus_id, candidates=list_peers(i for i in bus_ids if i != bus_id))


def list_reachable_ids(network, node_id):
    reachable_ids = [node_id]
    for reached_id in reachable_ids:
        reachable_ids += [i for i in network.get_live_links(reached_id) if i not in reachable_ids]
    return sorted(reachable_ids)


@pytest.mark.parametrize("bus_count", [5, 9])
def test_late_bus_joins_buses_that_list_each_other(bus_count):
    network, bus_ids = Network(), [f"bus-{index}" for index in range(bus_count)]
    for started_ids in (bus_ids[:-1], bus_ids[-1:]):
        start_buses(network, started_ids, bus_ids)
        network.run_rounds(6)
    assert list_reachable_ids(network, bus_ids[-1]) == bus_ids
    assert all(len(list_link_ids(network, bus_id)) <= 3 + 4 for bus_id in bus_ids)


def test_two_groups_of_buses_that_list_each_other_join_after_a_partition():
    network, bus_ids = Network(), [f"bus-{index}" for index in range(8)]
    network.blocked_pairs = {frozenset((first, second)) for first in bus_ids[:4] for second in bus_ids[4:]}
    start_buses(network, bus_ids, bus_ids)
    network.run_rounds(5)
    assert list_reachable_ids(network, "bus-0") == bus_ids[:4]
    network.blocked_pairs = set()
    network.run_rounds(3)
    assert list_reachable_ids(network, "bus-0") == bus_ids


@pytest.mark.parametrize("address", ["roof:1", "roof:2"])
def test_candidate_that_has_moved_is_found_again_at_either_address(address):
    network = Network()
    network.start_node("roof")
    network.start_node("bus", candidates=list_peers(["roof"]))
    network.run_rounds(3)
    network.addresses["roof"] = "roof:2"
    network.run_rounds(3)
    assert network.get_live_links("bus") == {"roof": "roof:2"}
    network.blocked_pairs = {frozenset(("bus", "roof"))}
    network.run_rounds(5)
    network.blocked_pairs, network.addresses["roof"] = set(), address
    network.run_rounds(2)
    assert (network.get_live_links("bus"), network.get_live_links("roof")) == ({"roof": address}, {"bus": "bus:1"})
