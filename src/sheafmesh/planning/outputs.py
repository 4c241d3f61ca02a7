"""The files of a plan: the inventory with its links, and a scenario with the same sites and links."""

import csv
import io
import re
import unicodedata
from collections import Counter
from collections.abc import Iterable
from typing import Any

import numpy as np
import tomli_w

from sheafmesh.config.schema import DEFAULT_GUEST_LINK_COUNT
from sheafmesh.planning.fleet_model import FleetModel, map_names
from sheafmesh.planning.graphs import LinkGraph
from sheafmesh.planning.sites import Floats, Sites
from sheafmesh.runtime.fleet.inventory import Inventory
from sheafmesh.testbed.scenario import MAX_PARAMETER_COUNT, SENSORS, TASKS
from sheafmesh.testbed.sizing import MIN_PARAMETER_COUNT

SCENARIO_ROUND_COUNT = 30
_DEFAULT_AREA = "main-area"
# A group's name is its area's with a suffix, and has at most 40 characters.
_MAX_AREA_LENGTH = 26
_SCENARIO_HEADER = """\
# The sites and links of a plan, with the synthetic city's data. To add faults or label rates, write a file that
# `extends` this one (docs/operations/planning.md).
"""


def format_inventory(inventory: Inventory, sites: Sites, graph: LinkGraph) -> str:
    """Return the inventory as CSV, with every link in the `neighbours` of both ends. All other cells are unchanged."""
    headings = list(inventory.table.headings)
    column_index = [*inventory.columns, "neighbours"].index("neighbours")
    if column_index == len(headings):
        headings.append("neighbours")
    text = io.StringIO()
    writer = csv.writer(text, lineterminator="\n")
    writer.writerow(headings)
    for (_, cells), neighbours in zip(inventory.table.rows, graph.neighbours, strict=True):
        row = [*cells, *[""] * len(headings)][: len(headings)]
        row[column_index] = "+".join(sites.nodes[index].id for index in sorted(neighbours))
        writer.writerow(row)
    return text.getvalue()


def format_scenario(sites: Sites, model: FleetModel, graph: LinkGraph, parameter_count: int | None) -> str:
    """Return a scenario with one group for each area. Without `parameter_count`, its encoders have the fleet's size."""
    fleet, nodes = model.fleet, sites.nodes
    sensors = map_names((sensor for node in nodes for sensor in node.sensors), SENSORS)
    tasks = map_names((task for node in nodes for task in node.tasks), TASKS)
    if parameter_count is None:  # A scenario's count includes the synthetic sensors that no site has.
        parameter_count = round(model.parameter_count * len(SENSORS) / len(set(sensors.values())))
    areas = _name_areas(node.area for node in nodes)
    positions = _scale_positions(sites, areas)
    graph = _link_mobile_nodes(sites, model, graph)
    table: dict[str, Any] = {
        "round_count": SCENARIO_ROUND_COUNT,
        "round_seconds": fleet.round_seconds,
        "parameter_count": min(max(parameter_count, MIN_PARAMETER_COUNT), MAX_PARAMETER_COUNT),
        "budget_bytes": fleet.budget_bytes,
        "max_stale_rounds": fleet.max_stale_rounds,
        "group": [{"name": f"{area}_sites", "node_count": n, "areas": [area]} for area, n in Counter(areas).items()],
        "node": [
            {
                "id": node.id,
                "group": f"{areas[index]}_sites",
                "position": positions[index].round(4).tolist(),
                "sensors": "+".join(dict.fromkeys(sensors[name] for name in node.sensors)),
                "tasks": "+".join(dict.fromkeys(tasks[name] for name in node.tasks)),
                "uplink_kbps": float(model.uplinks_kbps[index]),
                "neighbours": [nodes[other].id for other in sorted(graph.neighbours[index]) if other > index],
            }
            for index, node in enumerate(nodes)
        ],
    }
    return _SCENARIO_HEADER + tomli_w.dumps(table)


def _name_areas(cells: Iterable[str | None]) -> list[str]:
    """Return a scenario's name for each cell: lower-case ASCII with hyphens, and distinct for distinct areas."""
    keys = [(cell or _DEFAULT_AREA).casefold() for cell in cells]
    names, stem_counts = {}, Counter[str]()
    for key in dict.fromkeys(keys):
        ascii_text = unicodedata.normalize("NFKD", key).encode("ascii", "ignore").decode()
        stem = "-".join(re.findall(r"[a-z0-9]+", ascii_text))[:_MAX_AREA_LENGTH] or "area"
        stem_counts[stem] += 1
        names[key] = stem if stem_counts[stem] == 1 else f"{stem}.{stem_counts[stem]}"
    return [names[key] for key in keys]


def _scale_positions(sites: Sites, areas: list[str]) -> Floats:
    """Return each site's position in the unit square of its area. A site that is not located is in the middle."""
    positions, area_indices = np.full((len(sites), 2), 0.5), np.unique(areas, return_inverse=True)[1]
    for area_index in np.unique(area_indices[sites.is_located]):
        is_member = sites.is_located & (area_indices == area_index)
        points_m = sites.points_m[is_member, :2]
        middle_m = (points_m.min(axis=0) + points_m.max(axis=0)) / 2
        positions[is_member] += (points_m - middle_m) / max(np.ptp(points_m, axis=0).max(), 1.0)
    return positions.clip(0, 1)


def _link_mobile_nodes(sites: Sites, model: FleetModel, graph: LinkGraph) -> LinkGraph:
    """Return a copy of `graph` in which each mobile node is linked to its first candidates that accept a guest."""
    graph = LinkGraph(len(graph), graph.list_links())
    link_limits = np.minimum(model.link_limits, graph.degrees + DEFAULT_GUEST_LINK_COUNT)
    for index, node in enumerate(sites.nodes):
        candidates = [sites.index_by_id[name] for name in node.candidates or ()]
        available = [other for other in candidates if graph.degrees[other] < link_limits[other]]
        for other in available[: model.max_candidate_links]:
            graph.add_link(index, other)
    return graph
