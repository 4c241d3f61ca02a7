from collections import Counter
from itertools import combinations, pairwise

import networkx as nx
import numpy as np
import pytest

from sheafmesh.testbed.city import City
from sheafmesh.testbed.scenario import parse_scenario
from sheafmesh.testbed.topology import build_area

AREAS = [{"name": f"{area}-nodes", "node_count": 10, "areas": [area]} for area in ("west", "middle", "east")]
BUSES = {"name": "buses", "node_count": 5, "areas": ["west", "middle", "east"], "move_interval_rounds": 10}


@pytest.mark.parametrize(("node_count", "mean_degree"), [(1, 6), (2, 6), (3, 1), (5, 10), (60, 1), (60, 5)])
def test_area_is_its_spanning_tree_plus_the_shortest_pairs(node_count, mean_degree):
    positions, edges = build_area("geometric", node_count, mean_degree, np.random.default_rng(0))
    lengths = {pair: np.linalg.norm(np.subtract(*positions[list(pair)])) for pair in combinations(range(node_count), 2)}
    complete_graph = nx.Graph((*pair, {"weight": length}) for pair, length in lengths.items())
    expected = {tuple(sorted(edge)) for edge in nx.minimum_spanning_edges(complete_graph, data=False)}
    for pair in sorted(lengths, key=lengths.get):
        if len(expected) < round(mean_degree * node_count / 2):
            expected.add(pair)
    assert set(edges) == expected


def test_line_and_star_follow_the_order_of_groups():
    groups = [{"name": "first", "node_count": 1}, {"name": "rest", "node_count": 3}]
    for topology, expected in (("line", [(0, 1), (1, 2), (2, 3)]), ("star", [(0, 1), (0, 2), (0, 3)])):
        assert City(parse_scenario({"group": groups, "topologies": {"main-area": topology}})).edges == expected


def test_only_bridges_cross_areas():
    city = City(parse_scenario({"group": AREAS, "bridges": [["west", "east", 3]]}))
    pairs = [(city.nodes[first].area, city.nodes[second].area) for first, second in city.edges]
    assert [pair for pair in pairs if pair[0] != pair[1]] == [("west", "east")] * 3


def test_buses_travel_back_and_forth_and_link_to_the_nearest_nodes():
    city = City(parse_scenario({"group": [*AREAS, BUSES]}))
    assert len({stops[1].time for stops in city.bus_stops.values()}) == 5
    for bus, stops in city.bus_stops.items():
        areas = [BUSES["areas"].index(stop.area) for stop in stops]
        assert all(abs(first - second) == 1 for first, second in pairwise(areas))
        assert set(areas) == {0, 1, 2}
        for stop in stops[1:]:
            fixed_nodes = [node for node in city.nodes[:30] if node.area == stop.area]
            fixed_nodes.sort(key=lambda node: np.linalg.norm(np.subtract(node.position, stop.position)))
            assert city.get_neighbors(bus, stop.time) == sorted(node.index for node in fixed_nodes[:3])
            assert bus in city.get_neighbors(fixed_nodes[0].index, stop.time)


def test_clustered_placement_keeps_the_counts_and_leaves_more_nodes_without_a_camera_neighbour():
    def build_city(placement):
        group = {"name": "a", "node_count": 900, "sensor_sets": ["camera", "radar", "lidar"]}
        return City(parse_scenario({"group": [group | {"sensor_placement": placement}]}))

    def count_unserved_nodes(city):
        neighborhoods = (city.get_neighbors(node.index, 0) for node in city.nodes)
        return sum(all("camera" not in city.nodes[other].sensors for other in others) for others in neighborhoods)

    rotation, clustered = build_city("rotation"), build_city("clustered")
    assert Counter(node.sensors for node in rotation.nodes) == Counter(node.sensors for node in clustered.nodes)
    assert count_unserved_nodes(clustered) > 1.5 * count_unserved_nodes(rotation)


@pytest.mark.parametrize(("fraction", "expected_count"), [(0, 0), (0.01, 1), (0.1, 3), (0.35, 11), (1, 30)])
def test_fraction_is_rounded_up(fraction, expected_count):
    event = {"kind": "pause", "round_range": [1, 2], "targets": ["west", "middle", "east"], "fraction": fraction}
    assert len(set(City(parse_scenario({"group": AREAS, "event": [event]})).draw_targets(0))) == expected_count


def test_corridor_has_the_links_of_a_square_and_longer_paths():
    square, corridor = (
        nx.Graph(build_area(topology, 300, 6, np.random.default_rng(0))[1]) for topology in ("geometric", "corridor")
    )
    assert corridor.number_of_edges() == square.number_of_edges() == 900
    assert nx.diameter(corridor) > 1.5 * nx.diameter(square)
