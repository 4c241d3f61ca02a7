"""How long data needs to cross a mesh, given when its links are up.

The model is a fluid with store and forward. Over a link that is up in both directions, a node receives what its
neighbour has, at a fixed rate and with no latency. The outages are the run's own, since they depend on the seed alone.
"""

from collections.abc import Sequence

import networkx as nx
import numpy as np
from numpy.typing import NDArray
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from sheafmesh.testbed.city import City
from sheafmesh.testbed.links import LinkDirection

STEP_ROUNDS = 0.25
# A mesh that data does not cross in this time does not count as connected.
MAX_WAITING_ROUNDS = 2000


class TraversalModel:
    """Transfers over the connected `graph` from `start_time` on, from either end of its diameter to all nodes."""

    def __init__(self, city: City, graph: "nx.Graph[int]", start_time: float) -> None:
        self._start_time = start_time
        self._is_absent = ~np.isin(np.arange(len(city.nodes)), list(graph))
        edges = np.array(graph.edges, np.int64).reshape(-1, 2)
        self._senders, self._receivers = np.concatenate([edges, edges[:, ::-1]]).T
        pairs = zip(self._senders.tolist(), self._receivers.tolist(), strict=True)
        self._directions = [LinkDirection(city, sender, receiver) for sender, receiver in pairs]
        self._switch_times = np.array([direction.switch_time for direction in self._directions])
        self._is_up = np.array([direction.is_up for direction in self._directions], bool)
        self._usable_links: list[NDArray[np.bool_]] = []
        first_end = _find_farthest_node(graph, min(graph))
        self._sources = (first_end, _find_farthest_node(graph, first_end))

    def compute_waiting_rounds(self, transfer_rounds: Sequence[float]) -> float | None:
        """Return the time that outages add to consecutive transfers, which take `transfer_rounds` on stable links.

        Return None if that exceeds `MAX_WAITING_ROUNDS`.
        """
        step, waiting_step_count = 0, 0
        for rounds in transfer_rounds:
            step_count = max(1, round(rounds / STEP_ROUNDS))
            end_step = max(self._find_end_step(source, step, step_count) for source in self._sources)
            waiting_step_count += end_step - step - step_count
            step = end_step
        waiting_rounds = waiting_step_count * STEP_ROUNDS
        return waiting_rounds if waiting_rounds < MAX_WAITING_ROUNDS else None

    def _find_end_step(self, source: int, first_step: int, part_count: int) -> int:
        """Return the step at which all nodes have `part_count` parts, if each receives at most one per step."""
        received = np.where(self._is_absent, part_count, 0)
        received[source] = part_count
        last_step = first_step + part_count + round(MAX_WAITING_ROUNDS / STEP_ROUNDS)
        for step in range(first_step, last_step):
            received += self._find_receiving_nodes(received, self._get_usable_links(step))
            if received.min() == part_count:
                return step + 1
        return last_step

    def _find_receiving_nodes(self, received: NDArray[np.int64], is_usable: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Return which nodes get their next part in a step. Linked nodes with equally many parts get it together."""
        senders, receivers = self._senders[is_usable], self._receivers[is_usable]
        leads = received[senders] - received[receivers]
        is_level = (leads == 0) & (senders < receivers)
        links = np.ones(np.count_nonzero(is_level)), (senders[is_level], receivers[is_level])
        _, components = connected_components(coo_array(links, shape=(len(received),) * 2), directed=False)
        return np.isin(components, components[receivers[leads > 0]])

    def _get_usable_links(self, step: int) -> NDArray[np.bool_]:
        while len(self._usable_links) <= step:
            time = self._start_time + len(self._usable_links) * STEP_ROUNDS
            for index in np.flatnonzero(self._switch_times <= time).tolist():
                direction = self._directions[index]
                direction.advance_state(time)
                self._switch_times[index], self._is_up[index] = direction.switch_time, direction.is_up
            self._usable_links.append(self._is_up & np.roll(self._is_up, len(self._is_up) // 2))
        return self._usable_links[step]


def _find_farthest_node(graph: "nx.Graph[int]", source: int) -> int:
    return int(max((hops, node) for node, hops in nx.single_source_shortest_path_length(graph, source).items())[1])
