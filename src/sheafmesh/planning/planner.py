"""From an inventory to a plan."""

from dataclasses import dataclass

import numpy as np

from sheafmesh.config import FleetDefinition
from sheafmesh.planning.fleet_model import LATENCY_SECONDS, FleetModel
from sheafmesh.planning.graphs import LinkGraph
from sheafmesh.planning.links import LinkCosts, choose_links
from sheafmesh.planning.sites import Sites
from sheafmesh.runtime.fleet.inventory import Inventory

REQUIRED_COLUMNS = ("id", "address", "sensors", "tasks", "latitude", "longitude")


@dataclass(frozen=True)
class LinkPlan:
    """`graph` has the inventory's links and the planned ones."""

    sites: Sites
    model: FleetModel
    graph: LinkGraph


def plan_links(
    inventory: Inventory, fleet: FleetDefinition, max_link_count: int, default_range_m: float | None = None
) -> LinkPlan:
    """Return the plan, or raise an `InputError` that names the line of a row that cannot be planned."""
    nodes = list(inventory.nodes.values())
    sites, model = Sites(nodes, default_range_m), FleetModel(fleet, nodes)
    given_links = [(index, sites.index_by_id[name]) for index, node in enumerate(nodes) for name in node.neighbours]
    graph = LinkGraph(len(sites), given_links)
    costs = LinkCosts(np.minimum(model.link_limits, max_link_count), model.transfer_seconds, LATENCY_SECONDS)
    choose_links(sites, costs, graph)
    return LinkPlan(sites, model, graph)
