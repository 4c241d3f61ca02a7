"""The planned links and their report, against exhaustive searches with networkx."""

from itertools import combinations

import networkx as nx
import numpy as np
import pytest

from benchmarks.city_inventories import SHAPES, format_inventory
from sheafmesh.planning.fleet_model import create_assumed_fleet
from sheafmesh.planning.planner import REQUIRED_COLUMNS, plan_links
from sheafmesh.planning.report import build_report
from sheafmesh.runtime.fleet.inventory import read_inventory

HEADER = "id,address,sensors,tasks,latitude,longitude,range_m,uplink_kbps,neighbours"
METRES_PER_LONGITUDE_DEGREE = 111_319.5  # At the equator.


@pytest.fixture
def create_plan(tmp_path):
    def plan_text(text, max_link_count=8):
        (path := tmp_path / "inventory.csv").write_text(text)
        inventory = read_inventory(path, None, REQUIRED_COLUMNS)
        return plan_links(inventory, create_assumed_fleet(list(inventory.nodes.values()), 100_000), max_link_count)

    return plan_text


def format_rows(points_m, range_m, uplinks_kbps=None, neighbours=None):
    """Return an inventory of sites `s0`, `s1` and so on near the equator. The last two arguments are by index."""
    rows = [
        f"s{index},10.0.{index // 200}.{index % 200 + 1},radar,beam,{north_m / 110_574.3:.8f},"
        f"{east_m / METRES_PER_LONGITUDE_DEGREE:.8f},{range_m},{(uplinks_kbps or {}).get(index, '')},"
        f"{(neighbours or {}).get(index, '')}"
        for index, (east_m, north_m) in enumerate(points_m)
    ]
    return "\n".join([HEADER, *rows])


def build_graph(plan):
    graph = nx.empty_graph(len(plan.sites))
    graph.add_edges_from(plan.graph.list_links())
    return graph


def build_possible_graph(sites):
    graph = nx.empty_graph(len(sites))
    pairs = combinations(range(len(sites)), 2)
    graph.add_edges_from(pair for pair in pairs if sites.compute_distance_m(*pair) <= sites.ranges_m[list(pair)].min())
    return graph


def count_cut_off_sites(graph):
    return len(graph) - max(map(len, nx.connected_components(graph)))


def compute_least_mean_hops(graph):
    return min(np.mean(list(hops.values())) for _, hops in nx.all_pairs_shortest_path_length(graph))


@pytest.mark.parametrize(("seed", "shape"), list(enumerate(SHAPES)))
def test_links_are_in_range_and_leave_only_unavoidable_weak_points(create_plan, shape, seed):
    plan = create_plan(format_inventory(shape, 150, seed, range_m=150, rooftop_ratio=30))
    graph, possible_graph = build_graph(plan), build_possible_graph(plan.sites)

    assert all(possible_graph.has_edge(*link) for link in graph.edges)
    assert max(degree for _, degree in graph.degree) <= 8
    assert graph.number_of_edges() < possible_graph.number_of_edges()
    for list_parts in (nx.connected_components, nx.biconnected_components):
        assert set(map(frozenset, list_parts(graph))) == set(map(frozenset, list_parts(possible_graph)))


@pytest.mark.parametrize(("seed", "shape"), list(enumerate(SHAPES)))
def test_report_agrees_with_removing_each_site_and_link(create_plan, shape, seed):
    plan = create_plan(format_inventory(shape, 100, seed, range_m=140))
    report = build_report(plan.sites, plan.model, plan.graph, 0)
    whole_graph = nx.relabel_nodes(build_graph(plan), {index: node.id for index, node in enumerate(plan.sites.nodes)})
    graph = whole_graph.subgraph(nx.node_connected_component(whole_graph, report.depth.centre_id)).copy()
    site_counts = {site: count_cut_off_sites(nx.restricted_view(graph, [site], [])) for site in graph}
    link_counts = {frozenset(link): count_cut_off_sites(nx.restricted_view(graph, [], [link])) for link in graph.edges}

    assert len(whole_graph) - len(graph) == count_cut_off_sites(whole_graph) == sum(map(len, report.unconnected_ids))
    assert report.cut_sites
    assert {item.ids[0]: item.cut_off_count for item in report.cut_sites} == {k: n for k, n in site_counts.items() if n}
    assert {frozenset(item.ids): item.cut_off_count for item in report.cut_links} == {
        link: count for link, count in link_counts.items() if count
    }
    assert report.depth.max_hops == nx.eccentricity(graph, report.depth.centre_id)
    assert report.depth.mean_hops == pytest.approx(compute_least_mean_hops(graph), abs=0.1)
    assert report.depth.diameter_hops == pytest.approx(nx.diameter(graph), abs=1)
    for sensor, figures in report.sensors.items():
        holders = whole_graph.subgraph(node.id for node in plan.sites.nodes if sensor in node.sensors)
        assert figures.island_count == nx.number_connected_components(holders)
        assert figures.lone_holder_count == nx.number_of_isolates(holders)


def test_depth_is_near_that_of_all_possible_links(create_plan):
    plan = create_plan(format_inventory("square", 400, seed=7))
    graph, possible_graph = build_graph(plan), build_possible_graph(plan.sites)

    assert graph.number_of_edges() < possible_graph.number_of_edges() / 3
    assert compute_least_mean_hops(graph) < 1.25 * compute_least_mean_hops(possible_graph)


def test_link_beyond_the_shortlist_connects_a_distant_site(create_plan):
    points_m = [*np.random.default_rng(0).uniform(-1, 0, (400, 2)), (400, 0), (401, 0), (900, 0)]
    plan = create_plan(format_rows(points_m, range_m=501))

    assert nx.is_biconnected(build_graph(plan))


def test_given_links_stay_and_slow_uplink_limits_links(create_plan):
    points_m = [(0, 0), *np.random.default_rng(0).uniform(-100, 100, (40, 2)), (9000, 0)]
    plan = create_plan(format_rows(points_m, 300, uplinks_kbps={0: 3.5}, neighbours={41: "s3"}))

    assert plan.graph.neighbours[41] == {3}
    assert 1 <= plan.graph.degrees[0] == plan.model.link_limits[0] < 3


def test_site_without_range_gets_no_link_on_a_shared_mast(create_plan):
    rows = [f"s{index},10.0.0.{index + 1},radar,beam,1,1,{range_m},," for index, range_m in enumerate((5, 0, 5))]

    assert create_plan("\n".join([HEADER, *rows])).graph.list_links() == [(0, 2)]


def test_distances_cross_the_antimeridian(create_plan):
    rows = ["a,10.0.0.1,radar,beam,0,179.9995,112,,", "b,10.0.0.2,radar,beam,0,-179.9995,112,,"]
    plan = create_plan("\n".join([HEADER, *rows]))

    assert plan.graph.list_links() == [(0, 1)]
    assert plan.sites.compute_distance_m(0, 1) == pytest.approx(METRES_PER_LONGITUDE_DEGREE / 1000, abs=0.01)


def test_deeper_mesh_and_slower_uplinks_lengthen_the_predicted_times(create_plan):
    def predict_times(range_m, uplink_kbps):
        points_m = [(100 * index, 0) for index in range(80)]
        plan = create_plan(format_rows(points_m, range_m, dict.fromkeys(range(80), uplink_kbps)))
        report = build_report(plan.sites, plan.model, plan.graph, 0)
        return (
            report.sensors["radar"].entry_seconds,
            report.sensors["radar"].return_seconds,
            report.heal.expected_rounds,
        )

    shallow, deep, slow = predict_times(1000, 2000), predict_times(110, 2000), predict_times(110, 100)

    assert np.less(shallow[:2], deep[:2]).all()
    assert np.less(deep, slow).all()


def test_suggestions_have_their_stated_effects(create_plan):
    """Two banks, a chain of three sites between them, and one site out of range."""
    banks = [(side * (200 + 100 * column), 100 * row) for side in (-1, 1) for column in range(8) for row in range(3)]
    points_m = [*banks, (-100, -50), (0, -50), (100, -50), (200, 700)]
    plan = create_plan(format_rows(points_m, range_m=120))
    report = build_report(plan.sites, plan.model, plan.graph, 1)
    connection, bypass, shortcut = report.suggested_links
    graph = nx.relabel_nodes(build_graph(plan), lambda index: f"s{index}")

    assert (connection.ids, connection.length_m, connection.site_count) == (("s51", "s26"), 500, 1)
    graph.add_edge(*connection.ids)
    assert count_cut_off_sites(nx.restricted_view(graph, [bypass.bypassed_id], [])) == bypass.site_count > 20
    graph.add_edge(*bypass.ids)
    assert list(nx.articulation_points(graph)) == ["s26"]
    earlier_hops = compute_least_mean_hops(graph)
    graph.add_edge(*shortcut.ids)
    assert earlier_hops - compute_least_mean_hops(graph) >= shortcut.saved_hops - 0.01 > 0.5
