"""Finds what is wrong with each node, from the statuses of the whole fleet."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

import networkx as nx

from sheafmesh.node.problems import (
    MAX_SCORE_DEFICIT_POINTS,
    PROBLEMS,
    Status,
    explain_low_score,
    find_own_problems,
    get_score_and_margin,
    sort_problems,
)
from sheafmesh.runtime.monitoring.polling import PollResult

Link = tuple[str, str]


@dataclass(frozen=True)
class HealthLimits:
    """A node is compared with the fleet's median round, and with the median score of the nodes that have its tasks."""

    max_round_lag: int = 3
    max_score_deficit_points: float = MAX_SCORE_DEFICIT_POINTS


@dataclass(frozen=True)
class NodeHealth:
    """`problems` maps members of `PROBLEMS`, in that order, to their details."""

    id: str
    problems: dict[str, str]
    round: int | None = None
    score: float | None = None
    up_link_count: int | None = None
    link_count: int | None = None
    mesh_gain: Mapping[str, float] | None = None
    model: str | None = None


def assess_fleet(
    results: Sequence[PollResult], limits: HealthLimits, configured_links: Iterable[Link] = ()
) -> list[NodeHealth]:
    """Return every node's health: by its most severe problem, and then by ascending score."""
    statuses = {result.id: result.status for result in results if result.status is not None}
    fleet = _FleetView(statuses, {result.id: result.reply_time_rounds for result in results}, configured_links)
    nodes = [
        fleet.assess_silent_node(result)
        if result.status is None
        else fleet.assess_node(result.status, result.is_ready, limits)
        for result in results
    ]

    def get_rank(node: NodeHealth) -> tuple[int, float, str]:
        severity = min(map(PROBLEMS.index, node.problems), default=len(PROBLEMS))
        return severity, float("inf") if node.score is None else node.score, node.id

    return sorted(nodes, key=get_rank)


class _FleetView:
    """The figures of the whole fleet with which one node is compared."""

    def __init__(
        self, statuses: Mapping[str, Status], reply_times: Mapping[str, float], configured_links: Iterable[Link]
    ) -> None:
        self._node_count = len(reply_times)
        heard = {(i, link["peer_id"]) for i, status in statuses.items() for link in status["links"] if link["is_up"]}
        self._listener_counts = Counter(peer_id for _, peer_id in heard)
        graph = nx.empty_graph(statuses)
        graph.add_edges_from(link for link in heard if link[::-1] in heard or link[1] not in statuses)
        # Nobody reports a link between two nodes that run but do not answer, so it does not count as down.
        silent_ids = self._listener_counts.keys() - statuses.keys()
        graph.add_edges_from(filter(silent_ids.issuperset, configured_links))
        components = list(nx.connected_components(graph))
        self._component_sizes = {node_id: len(component) for component in components for node_id in component}
        self._main_component: set[str] = max(components, key=len, default=set())
        # A poll can take many rounds, so each node's round counts relative to the time at which it was read.
        offsets = {
            i: status["round"] - status.get("round_lead", 0) - reply_times[i]
            for i, status in statuses.items()
            if status["round"] is not None
        }
        median_offset = statistics.median_high(offsets.values() or [0])
        self._round_lags = {node_id: round(median_offset - offset) for node_id, offset in offsets.items()}
        self._refusing_ids = defaultdict[str, set[str]](set)
        for node_id, status in statuses.items():
            for finding in status.get("faults", {}).values():
                for peer_id in finding["refused_peers"]:
                    self._refusing_ids[peer_id].add(node_id)
        scores = defaultdict(list)
        for status in statuses.values():
            if estimate := get_score_and_margin(status):
                scores[frozenset(status["tasks"])].append(estimate)
        self._median_scores = {tasks: statistics.median_high(values) for tasks, values in scores.items()}

    def assess_silent_node(self, result: PollResult) -> NodeHealth:
        """A node that its neighbours still hear is running, and only its API is out of reach."""
        if count := self._listener_counts[result.id]:
            return NodeHealth(result.id, {"no answer": f"heard by {count} of its peers, but {result.error}"})
        return NodeHealth(result.id, {"down": result.error})

    def assess_node(self, status: Status, is_ready: bool, limits: HealthLimits) -> NodeHealth:
        problems = sort_problems(
            dict([*find_own_problems(status), *self._compare_with_fleet(status, is_ready, limits)])
        )
        links = [link["is_up"] for link in status["links"]]
        is_pinned, is_local = status.get("pinned_round") is not None, "local" in status.get("served_sources", ())
        return NodeHealth(
            status["id"],
            problems,
            status["round"],
            estimate[0] if (estimate := get_score_and_margin(status)) else None,
            sum(links),
            len(links),
            status.get("mesh_gain"),
            "pinned" if is_pinned else "previous" if status.get("rollout") else "local" if is_local else "latest",
        )

    def _compare_with_fleet(self, status: Status, is_ready: bool, limits: HealthLimits) -> Iterator[tuple[str, str]]:
        if status["is_ready"] and not is_ready:
            yield "not ready", "a task has no model"
        size = self._component_sizes[status["id"]]
        if self._node_count > 1 and (size == 1 or status["id"] not in self._main_component):
            yield "cut off", "alone" if size == 1 else f"in a component of {size} nodes"
        if (lag := self._round_lags.get(status["id"], 0)) > limits.max_round_lag:
            yield "late", f"{lag} rounds behind the fleet"
        if refusing_ids := self._refusing_ids.get(status["id"]):
            yield "suspect", f"its sums are refused by {', '.join(sorted(refusing_ids))}"
        if (estimate := get_score_and_margin(status)) and (
            status.get("live_score_drop") or 0
        ) <= MAX_SCORE_DEFICIT_POINTS:
            score, margin = estimate
            median_score, median_margin = self._median_scores[frozenset(status["tasks"])]
            if median_score - score > max(limits.max_score_deficit_points, math.hypot(margin, median_margin)):
                reasons = [f"the median for its tasks is {median_score:.0f}", explain_low_score(status)]
                yield "scoring badly", ", and ".join(filter(None, reasons))
