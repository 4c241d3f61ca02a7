"""The data of the report's map: where each node is drawn, and its state in each frame."""

import base64
import math
from bisect import bisect_right
from collections.abc import Mapping
from enum import IntFlag
from itertools import pairwise
from typing import Any

import networkx as nx
import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linear_sum_assignment
from scipy.spatial.distance import cdist

from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.city import City
from sheafmesh.testbed.report.scores import SYSTEMS, ScoreSet

MAX_SCORED_FRAME_COUNT = 60
AREA_PITCH = 1.18
MAP_ASPECT_RATIO = 2.0
NO_SCORE = 255


class NodeState(IntFlag):
    """The bits of a node's state in a frame. `assets/city.js` has the same values."""

    DOWN = 1
    OUT_OF_SYNC = 2
    CUT_OFF = 4


def build_city_map(run: Run, score_sets: Mapping[int, ScoreSet]) -> dict[str, Any]:
    """Return the map's data. Per-node values of a frame are base64 byte arrays, to keep large fleets' pages small.

    A frame shows the end of its round, and each event has one for its last round. A frame between two scored
    rounds shows the scores of the earlier one.
    """
    city, corners = run.deployment.city, _arrange_areas(run.deployment.city)
    rounds = run.schedule.scored_rounds
    event_rounds = [min(event.round_range[1], run.scenario.round_count) for event in run.scenario.events]
    frame_rounds = sorted({*rounds[:: -math.ceil(len(rounds) / MAX_SCORED_FRAME_COUNT)], *event_rounds})

    def get_scores(round_number: int) -> ScoreSet:
        scored_count = bisect_right(rounds, round_number)
        return score_sets[rounds[scored_count - 1]] if scored_count else ScoreSet([])

    def locate_node(index: int, time: float) -> list[float]:
        area, position = city.get_location(index, time)
        return [round(corner + offset, 3) for corner, offset in zip(corners[area], position, strict=True)]

    return {
        "areas": corners,
        "ids": run.deployment.node_ids,
        "sensors": ["+".join(node.sensors) for node in city.nodes],
        "tasks": ["+".join(node.tasks) for node in city.nodes],
        "label_counts": [node.initial_sample_count for node in city.nodes],
        "positions": [locate_node(node.index, 0) for node in city.nodes],
        "edges": [edge for edge in city.edges if city.nodes[edge[0]].area == city.nodes[edge[1]].area],
        "bridges": [edge for edge in city.edges if city.nodes[edge[0]].area != city.nodes[edge[1]].area],
        "event_frames": [frame_rounds.index(number) for number in event_rounds],
        "frames": [
            _build_frame(run, number, get_scores(number))
            | {"buses": [(bus, locate_node(bus, number), city.get_neighbors(bus, number)) for bus in city.bus_stops]}
            for number in frame_rounds
        ],
    }


def _arrange_areas(city: City) -> dict[str, tuple[float, float]]:
    """Return each area's corner on a grid, with areas that bridges or buses join close together."""
    scenario = city.scenario
    graph = nx.empty_graph(scenario.area_sizes)
    area_pairs = ((city.nodes[first].area, city.nodes[second].area) for first, second in city.edges)
    graph.add_edges_from((first, second) for first, second in area_pairs if first != second)
    graph.add_edges_from(pair for group in scenario.groups for pair in pairwise(group.areas))
    row_count = max(round(math.sqrt(len(graph) / MAP_ASPECT_RATIO)), 1)
    cells = np.array([(column, row) for row in range(row_count) for column in range(math.ceil(len(graph) / row_count))])
    points = np.array(list(nx.kamada_kawai_layout(graph).values()))
    points = points @ np.linalg.eigh(points.T @ points)[1][:, ::-1]
    points *= np.where(points[0] > 0, -1, 1)
    points = (points - points.min(axis=0)) / np.maximum(np.ptp(points, axis=0), 1e-9) * cells.max(axis=0)
    corners = cells[linear_sum_assignment(cdist(points, cells, "sqeuclidean"))[1]] * AREA_PITCH
    return {area: (x, y) for area, (x, y) in zip(graph, corners.tolist(), strict=True)}


def _build_frame(run: Run, round_number: int, scores: ScoreSet) -> dict[str, Any]:
    city, end_time = run.deployment.city, min(round_number + 1, run.scenario.round_count)
    held_out_scores = np.full(len(city.nodes), NO_SCORE, np.uint8)
    states = np.zeros(len(city.nodes), np.uint8)
    statuses = run.tables["status"][run.tables["status"][:, 0] <= round_number]
    _, nodes, node_scores, is_in_sync = statuses[np.argsort(statuses[:, 0])].T
    held_out_scores[nodes] = np.where(node_scores < 0, NO_SCORE, node_scores)
    states[nodes] = np.where(is_in_sync, 0, NodeState.OUT_OF_SYNC)
    for node in city.nodes:
        if not any(start < end_time <= end for start, end in run.up_intervals.get(node.index, ())):
            states[node.index] |= NodeState.DOWN.value
            held_out_scores[node.index] = NO_SCORE
    events = run.scenario.events
    event_indices = [index for index, event in enumerate(events) if event.start_time < end_time <= event.end_time]
    cut_links: set[tuple[int, int]] = set()
    for event in (events[index] for index in event_indices if events[index].kind in ("partition", "one_way")):
        targets = {node.index for node in city.nodes if city.is_target(event, node.index, round_number)}
        states[list(targets)] |= NodeState.CUT_OFF.value
        links = ((target, other) for target in targets for other in city.get_neighbors(target, round_number))
        cut_links.update((min(link), max(link)) for link in links if link[1] not in targets)
    claims = [claim for claim in run.observations.sequencers if round_number - 1 <= claim[0] <= round_number]
    latest_round = max((claim[0] for claim in claims), default=None)
    return {
        "round": round_number,
        "events": event_indices,
        "cut_links": sorted(cut_links),
        "states": _encode_bytes(states),
        "held_out_scores": _encode_bytes(held_out_scores),
        "scores": {
            node.index: [round(node.metrics[system]["points"], 1) for system in SYSTEMS] for node in scores.nodes
        },
        "sequencers": sorted({(node, sensor) for number, node, sensor in claims if number == latest_round}),
    }


def _encode_bytes(values: NDArray[np.uint8]) -> str:
    return base64.b64encode(values.tobytes()).decode()
