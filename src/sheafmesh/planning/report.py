"""What `sheafmesh plan` reports. docs/operations/planning.md defines each field."""

import math
from collections.abc import Iterable

import numpy as np
from msgspec import Struct
from scipy.sparse import csr_array

from sheafmesh.planning.failures import find_single_points
from sheafmesh.planning.fleet_model import FleetModel
from sheafmesh.planning.graphs import LinkGraph, count_hops, estimate_diameter, find_centre, list_components
from sheafmesh.planning.sites import Indices, Sites
from sheafmesh.planning.suggestions import SuggestedLink, suggest_links
from sheafmesh.planning.timing import predict_heal_rounds, predict_step_times
from sheafmesh.sync.bound import compute_least_transfer_rounds, compute_reconvergence_bound_rounds


class Depth(Struct, frozen=True, kw_only=True):
    """The hops from the most central site of the largest component."""

    centre_id: str
    mean_hops: float
    max_hops: int
    diameter_hops: int


class SinglePoint(Struct, frozen=True, kw_only=True):
    """A site, or the two ends of a link, whose failure cuts `cut_off_count` sites off."""

    ids: list[str]
    cut_off_count: int


class SensorReport(Struct, frozen=True, kw_only=True):
    """An *island* is a set of holders that links between holders connect. Other sites relay between islands.

    The hops and the times are those of the component with the most holders. `entry_seconds` is until 90% of them have
    an entry, and `return_seconds` until the sums of 85% are back, without the time for training.
    """

    holder_count: int
    island_count: int
    largest_island_size: int
    lone_holder_count: int
    unconnected_holder_count: int
    mean_hops: float
    entry_seconds: float
    return_seconds: float


class Budget(Struct, frozen=True, kw_only=True):
    """`required_bytes` is the least `budget_bytes` for the site with the most links.

    `link_limit` is how many links `budget_bytes` allows a site whose uplink can send that.
    """

    budget_bytes: int
    link_limit: int
    required_bytes: int
    busiest_id: str
    busiest_link_count: int
    slow_uplink_ids: list[str]


class Heal(Struct, frozen=True, kw_only=True):
    """For links without outages: the usual heal of a short partition, and the promised bound for any.

    `snapshot_seconds` is the time that a snapshot of every encoder takes at the whole budget.
    """

    expected_rounds: int
    bound_rounds: int
    bound_seconds: float
    snapshot_seconds: float


class PlanReport(Struct, frozen=True, kw_only=True):
    """All but the counts, `unconnected_ids` and `budget` describe the largest component."""

    site_count: int
    mobile_count: int
    link_count: int
    new_link_count: int
    parameter_count: int
    unconnected_ids: list[list[str]]
    depth: Depth
    cut_sites: list[SinglePoint]
    cut_links: list[SinglePoint]
    sensors: dict[str, SensorReport]
    budget: Budget
    heal: Heal
    suggested_links: list[SuggestedLink]


def build_report(sites: Sites, model: FleetModel, graph: LinkGraph, suggestion_count: int) -> PlanReport:
    """Describe the mesh with the links of `graph`. A component with a mobile node and no located site is omitted."""

    def list_ids(indices: Iterable[int]) -> list[str]:
        return [sites.nodes[index].id for index in indices]

    def is_stationary(component: Indices) -> bool:
        return any(sites.is_located[component]) or not any(sites.nodes[index].candidates for index in component)

    matrix = graph.build_matrix()
    components = list(filter(is_stationary, list_components(matrix)))
    centre = find_centre(matrix, components[0])
    depths = count_hops(matrix, centre)
    diameter_hops = estimate_diameter(matrix, centre)
    cut_sites, cut_links = find_single_points(graph, depths)
    branch_count = max((item.part_count for item in cut_sites), default=0)
    stationary_sites = np.sort(np.concatenate(components))
    holders = {
        sensor: np.array([index for index in stationary_sites if sensor in sites.nodes[index].sensors], np.intp)
        for sensor in model.fleet.encoders
    }
    link_count = int(graph.degrees.sum()) // 2
    return PlanReport(
        site_count=len(sites),
        mobile_count=len(sites) - len(stationary_sites),
        link_count=link_count,
        new_link_count=link_count - sum(len(node.neighbours) for node in sites.nodes) // 2,
        parameter_count=model.parameter_count,
        unconnected_ids=[list_ids(component) for component in components[1:]],
        depth=Depth(
            centre_id=sites.nodes[centre].id,
            mean_hops=round(float(depths[components[0]].mean()), 1),
            max_hops=int(depths[components[0]].max()),
            diameter_hops=diameter_hops,
        ),
        cut_sites=[SinglePoint(ids=list_ids([item.site]), cut_off_count=item.cut_off_count) for item in cut_sites],
        cut_links=[SinglePoint(ids=list_ids(item.link), cut_off_count=item.cut_off_count) for item in cut_links],
        sensors={
            name: _describe_sensor(model, matrix, components, item) for name, item in holders.items() if len(item)
        },
        budget=Budget(
            budget_bytes=model.fleet.budget_bytes,
            link_limit=model.compute_link_limit(model.fleet.budget_bytes),
            required_bytes=model.required_bytes[graph.degrees.max()],
            busiest_id=sites.nodes[graph.degrees.argmax()].id,
            busiest_link_count=int(graph.degrees.max()),
            slow_uplink_ids=list_ids(np.flatnonzero(model.round_bytes < model.fleet.budget_bytes)),
        ),
        heal=_predict_heal(model, diameter_hops, branch_count),
        suggested_links=suggest_links(sites, model.link_limits, graph, suggestion_count),
    )


def _describe_sensor(model: FleetModel, matrix: csr_array, components: list[Indices], holders: Indices) -> SensorReport:
    island_sizes = [len(island) for island in list_components(matrix[holders][:, holders])]
    is_holder = np.zeros(matrix.shape[0], bool)
    is_holder[holders] = True
    connected_holders = max((component[is_holder[component]] for component in components), key=len)
    times = predict_step_times(model, matrix, connected_holders)
    return SensorReport(
        holder_count=len(holders),
        island_count=len(island_sizes),
        largest_island_size=island_sizes[0],
        lone_holder_count=island_sizes.count(1),
        unconnected_holder_count=len(holders) - len(connected_holders),
        mean_hops=round(times.mean_hops, 1),
        entry_seconds=round(times.entry_seconds, 2),
        return_seconds=round(times.return_seconds, 2),
    )


def _predict_heal(model: FleetModel, diameter_hops: int, branch_count: int) -> Heal:
    fleet = model.fleet
    bound_rounds = compute_reconvergence_bound_rounds(fleet, model.layouts, diameter_hops, branch_count=branch_count)
    return Heal(
        expected_rounds=min(math.ceil(predict_heal_rounds(model, diameter_hops, branch_count)), bound_rounds),
        bound_rounds=bound_rounds,
        bound_seconds=bound_rounds * fleet.round_seconds,
        snapshot_seconds=round(compute_least_transfer_rounds(fleet, model.layouts) * fleet.round_seconds, 1),
    )
