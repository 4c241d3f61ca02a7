"""Which nodes the working links connect in each round of a run, by the link model and the recorded processes."""

from functools import cache, cached_property

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.links import LinkDirection

BoolArray = NDArray[np.bool_]


class WorkingPaths:
    """A link *works* in a round if both its directions are up, and both its ends run, during that whole round.

    A node whose disk is full does not count as running.
    """

    def __init__(self, run: Run) -> None:
        self._run = run
        self._round_count = run.scenario.round_count
        self.get_components = cache(self._compute_components)

    @cached_property
    def is_running(self) -> BoolArray:
        """Whether each node runs, with the shape (rounds, nodes)."""
        is_running = np.zeros((self._round_count, self._run.scenario.node_count), bool)
        starts = np.arange(self._round_count)
        for node, intervals in self._run.up_intervals.items():
            for start, end in intervals:
                is_running[:, node] |= (start <= starts) & (starts + 1 <= end)
        for node, intervals in self._run.deployment.plan.full_disk_intervals.items():
            for start, end in intervals:
                is_running[:, node] &= (end <= starts) | (starts + 1 <= start)
        return is_running

    def _compute_components(self, round_number: int) -> NDArray[np.int32]:
        """Return a label for each node, which is equal for those that working links connect in that round."""
        is_running, node_count = self.is_running[round_number], self._run.scenario.node_count
        pairs = [
            pair
            for pair, is_up in self._link_states.items()
            if is_up[round_number] and is_running[pair[0]] and is_running[pair[1]]
            if self._is_uncut(*pair, round_number)
        ]
        ends = np.array(pairs, int).reshape(-1, 2).T
        graph = coo_array((np.ones(len(pairs)), (ends[0], ends[1])), shape=(node_count, node_count))
        labels: NDArray[np.int32] = connected_components(graph, directed=False)[1]
        return labels

    def _is_uncut(self, first: int, second: int, round_number: int) -> bool:
        is_reachable, end_time = self._run.links.is_reachable, round_number + 0.999
        is_linked = self._run.deployment.city.is_linked(first, second, end_time)
        for start, end, nodes in self._run.link_faults:
            is_linked &= not (start < end_time and round_number < end and nodes <= {first, second})
        return is_linked and is_reachable(first, second, round_number) and is_reachable(second, first, round_number)

    @cached_property
    def _link_states(self) -> dict[tuple[int, int], BoolArray]:
        """For each pair of nodes that is ever linked, whether it has no outage in each round."""
        city = self._run.deployment.city
        return {
            (node, peer): self._compute_up_rounds(node, peer) & self._compute_up_rounds(peer, node)
            for node in range(len(city.nodes))
            for peer in city.list_all_neighbors(node)
            if node < peer
        }

    def _compute_up_rounds(self, sender: int, receiver: int) -> BoolArray:
        direction, is_up = LinkDirection(self._run.deployment.city, sender, receiver), np.ones(self._round_count, bool)
        time = 0.0
        while time < self._round_count:
            if not direction.is_up:
                is_up[int(time) : int(min(direction.switch_time, self._round_count)) + 1] = False
            time = direction.switch_time
            if time < self._round_count:
                direction.advance_state(time)
        return is_up
