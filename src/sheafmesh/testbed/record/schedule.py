"""Which nodes are scored, probed and searched for leaks, and in which rounds. All shards derive the same schedule."""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

import networkx as nx

from sheafmesh.node.definition import get_layouts
from sheafmesh.sync.bound import (
    MAX_RELAY_BRANCH_COUNT,
    compute_least_transfer_rounds,
    compute_reconvergence_bound_rounds,
    list_transfer_rounds,
)
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import Event
from sheafmesh.testbed.seeding import derive_rng
from sheafmesh.testbed.traversal import TraversalModel

LAST_DENSELY_SCORED_ROUND = 30
SCORE_INTERVAL_ROUNDS = 5
MAX_SCORED_NODE_COUNT = 200
MIN_SCORED_NODES_PER_GROUP = 8
CAPTURED_NODES_PER_PERIODIC_ROUND = 20
# Fleets up to this size are probed in every scored round, and in every round of this window after a heal.
MAX_FINELY_PROBED_NODE_COUNT = 2_000
FINE_PROBE_ROUND_COUNT = 20

HEALING_KINDS = ("partition", "one_way", "power_cut", "wipe", "join", "restore_disk")
NON_EXEMPTING_KINDS = ("replay", "bad_labels", "surge")
# These cut every node off from some of the labels that `central` has, or revert every holder's encoder.
FLEET_WIDE_KINDS = ("partition", "one_way", "join", "faulty_compute")


class Heal(NamedTuple):
    """The end of an event that cuts nodes off. `bound_rounds` is None if the links never connect the whole fleet.

    `least_rounds` is the time in which snapshots could cross the mesh at the whole budget, given the links' outages.
    """

    event: Event
    diameter_hops: int | None
    bound_rounds: int | None
    least_rounds: float | None
    first_evaluated_round: int | None


class Schedule:
    """The observation plan of a deployment."""

    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._scenario = scenario = deployment.scenario
        last_round = scenario.round_count
        self.periodic_rounds = [*range(SCORE_INTERVAL_ROUNDS, last_round, SCORE_INTERVAL_ROUNDS), last_round]
        """Every fifth round and the last: the only scored rounds that the `regression` checker counts."""
        self.scored_rounds = sorted({*range(1, min(LAST_DENSELY_SCORED_ROUND, last_round)), *self.periodic_rounds})
        self._capture_turns = {round_number - 1: turn for turn, round_number in enumerate(self.periodic_rounds)}
        self._capture_stride = min(
            math.ceil(scenario.node_count / CAPTURED_NODES_PER_PERIODIC_ROUND), len(self.periodic_rounds)
        )

    def is_captured(self, node_id: str, time: float) -> bool:
        """Return whether to search the datagram that a node sends at `time`.

        Nodes take turns in the rounds that end at one of `periodic_rounds`, so that each is searched at least once.
        """
        turn = self._capture_turns.get(math.floor(time))
        return turn is not None and (self._deployment.city.index_by_id[node_id] - turn) % self._capture_stride == 0

    def is_exempt(self, round_number: int) -> bool:
        """Return whether an event, or the recovery after it, exempts the score of any node in that round."""
        return bool(self.find_exempt_nodes(round_number))

    def find_exempt_nodes(self, round_number: int) -> set[int]:
        """Return the nodes that an event affects in that round, or that are recovering from one."""
        return {index for rounds, nodes in self._exemptions if round_number in rounds for index in nodes}

    def list_exempt_rounds(self, event: Event) -> list[range]:
        """Return the event's rounds with their recovery. Nodes must also learn during an `input_shift`."""
        recovery_rounds = self._scenario.expect.recovery_rounds
        if event.kind == "input_shift":
            return [range(time + 1, time + 1 + recovery_rounds) for time in (event.start_time, event.end_time)]
        return [] if event.kind in NON_EXEMPTING_KINDS else [range(event.start_time, event.end_time + recovery_rounds)]

    def list_affected_nodes(self, event_index: int) -> Sequence[int]:
        """Return the nodes whose scores the event may lower."""
        city, event = self._deployment.city, self._scenario.events[event_index]
        if event.kind in FLEET_WIDE_KINDS:
            return range(self._scenario.node_count)
        is_drawn = event.kind not in ("drift", "crash_mid_exchange")  # Their `fraction` is not one of the nodes.
        return city.draw_targets(event_index) if is_drawn else city.list_targets(event)

    @cached_property
    def _exemptions(self) -> list[tuple[range, Sequence[int]]]:
        return [
            (rounds, self.list_affected_nodes(index))
            for index, event in enumerate(self._scenario.events)
            for rounds in self.list_exempt_rounds(event)
        ]

    @cached_property
    def scored_weights(self) -> dict[int, float]:
        """The scored nodes' indices, each with the number of nodes that it represents.

        A large fleet gets a systematic sample of each group, ordered by sensors, tasks and label count.
        """
        excluded = self._deployment.samples.bad_label_nodes
        nodes = [node for node in self._deployment.city.nodes if node.index not in excluded]
        if len(nodes) <= MAX_SCORED_NODE_COUNT:
            return {node.index: 1.0 for node in nodes}
        nodes.sort(key=lambda node: (node.sensors, node.tasks, node.initial_sample_count))
        strata = [[node for node in nodes if node.group is group] for group in self._scenario.groups]
        strata = [stratum for stratum in strata if stratum]
        rng = derive_rng(self._scenario.seed, "scored nodes")
        weights: dict[int, float] = {}
        for stratum, count in zip(strata, _allocate_sample([len(stratum) for stratum in strata]), strict=True):
            stride, offset = len(stratum) / count, rng.random()
            weights |= {stratum[int((rank + offset) * stride)].index: stride for rank in range(count)}
        return dict(sorted(weights.items()))

    @cached_property
    def heals(self) -> list[Heal]:
        """The heals within the run, in time order."""
        events = [event for event in self._scenario.events if event.kind in HEALING_KINDS]
        events.sort(key=lambda event: event.end_time)
        return [
            self.build_heal(event, event.end_time) for event in events if event.end_time <= self._scenario.round_count
        ]

    @cached_property
    def probed_rounds(self) -> set[int]:
        """The rounds at which every serving encoder is probed."""
        is_probed_finely = self._scenario.node_count <= MAX_FINELY_PROBED_NODE_COUNT
        rounds = set(self.scored_rounds if is_probed_finely else self.periodic_rounds)
        for heal in self.heals:
            heal_round = heal.event.end_time
            if heal.first_evaluated_round is not None:
                rounds.add(heal.first_evaluated_round)
            if heal.bound_rounds is not None:
                rounds.add(heal_round + heal.bound_rounds)
            if is_probed_finely:
                rounds.update(range(heal_round, heal_round + FINE_PROBE_ROUND_COUNT + 1))
        return {round_number for round_number in rounds if round_number <= self._scenario.round_count}

    @cached_property
    def observed_rounds(self) -> list[int]:
        """The scored and the probed rounds, in order."""
        return sorted(self.probed_rounds.union(self.scored_rounds))

    def is_scored(self, index: int, round_number: int) -> bool:
        """Return whether the node's model is scored at that round."""
        return index in self.scored_weights and round_number in self.scored_rounds

    def is_observed(self, index: int, round_number: int) -> bool:
        """Return whether the node's model is probed or scored at that round."""
        return self.is_scored(index, round_number) or round_number in self.probed_rounds

    @cached_property
    def catch_up_bound_rounds(self) -> int:
        """The longest reconvergence bound, for which a node with an empty or outdated disk may refuse requests."""
        fleet, diameter_hops = self._deployment.fleet, _estimate_diameter(self._build_graph(0))
        stable_bound_rounds = compute_reconvergence_bound_rounds(
            fleet, get_layouts(fleet), diameter_hops or self._scenario.node_count
        )
        return max([stable_bound_rounds, *(heal.bound_rounds or 0 for heal in self.heals)])

    def build_heal(self, event: Event, time: int, absent_nodes: Collection[int] = ()) -> Heal:
        """Return the heal of `event`, with the bound from `time` on of the fleet without `absent_nodes`."""
        later_rounds = range(event.end_time, self._scenario.round_count + 1)
        first_evaluated_round = next((number for number in later_rounds if not self.is_exempt(number)), None)
        graph = self._build_graph(time)
        graph.remove_nodes_from(absent_nodes)
        diameter_hops = _estimate_diameter(graph)
        if diameter_hops is None:
            return Heal(event, None, None, None, first_evaluated_round)
        fleet, traversal = self._deployment.fleet, TraversalModel(self._deployment.city, graph, time)
        layouts = get_layouts(fleet)
        least_rounds = compute_least_transfer_rounds(fleet, layouts)
        waiting_rounds = traversal.compute_waiting_rounds(list_transfer_rounds(fleet, layouts))
        least_waiting_rounds = traversal.compute_waiting_rounds([least_rounds])
        if waiting_rounds is None or least_waiting_rounds is None:
            return Heal(event, diameter_hops, None, None, first_evaluated_round)
        targets = {node for node in graph if self._deployment.city.is_target(event, node, event.end_time)}
        branch_count = count_hub_branches(graph, targets)
        bound_rounds = compute_reconvergence_bound_rounds(fleet, layouts, diameter_hops, waiting_rounds, branch_count)
        return Heal(event, diameter_hops, bound_rounds, least_rounds + least_waiting_rounds, first_evaluated_round)

    def _build_graph(self, time: float) -> "nx.Graph[int]":
        city = self._deployment.city
        return nx.Graph({node.index: city.get_neighbors(node.index, time) for node in city.nodes})


def count_hub_branches(graph: "nx.Graph[int]", targets: set[int]) -> int:
    """Return the most parts that one hub alone connects and that have nodes of one side of a fault, or 0 without hubs.

    The other side than `targets` counts only at a hub among them.
    """
    block_counts = Counter(node for block in nx.biconnected_components(graph) for node in block)
    branch_count = 0
    for hub in (node for node, count in block_counts.items() if count > MAX_RELAY_BRANCH_COUNT):
        parts = list(nx.connected_components(nx.restricted_view(graph, [hub], [])))
        other_count = sum(not part <= targets for part in parts) if hub in targets else 0
        branch_count = max(branch_count, sum(bool(part & targets) for part in parts), other_count)
    return branch_count


def _estimate_diameter(graph: "nx.Graph[int]") -> int | None:
    """Return a lower bound from two breadth-first searches, which errs toward a stricter reconvergence bound."""
    return int(nx.approximation.diameter(graph, seed=0)) if graph and nx.is_connected(graph) else None


def _allocate_sample(sizes: list[int]) -> list[int]:
    """Give each stratum a minimum, and share the rest of `MAX_SCORED_NODE_COUNT` in proportion to what is left."""
    minimum = max(1, min(MIN_SCORED_NODES_PER_GROUP, MAX_SCORED_NODE_COUNT // len(sizes)))
    minima = [min(size, minimum) for size in sizes]
    remainders = [size - count for size, count in zip(sizes, minima, strict=True)]
    share = max(MAX_SCORED_NODE_COUNT - sum(minima), 0) / max(sum(remainders), 1)
    bounds = [round(share * sum(remainders[:index])) for index in range(len(sizes) + 1)]
    return [count + end - start for count, (start, end) in zip(minima, pairwise(bounds), strict=True)]
