"""Chooses the links. journal/planner.md has each stage's gain.

Invariants: the given links stay. A new link joins two sites that are in range of each other, and takes neither beyond
its link limit. The result depends on the inventory alone.

1. A tree grows from the most central site, as an entry would spread if every relay could choose its children.
2. Links are added until no single site's failure separates sites that could be linked.
3. Each site gets a second neighbour that is nearer to the centre, so that one failed link lengthens no path.
4. A site that still has few links gets the nearest sites, whose data are the most similar to its own.

If the given links already connect most sites, those are *established*, and stages 1 and 3 give them no further parent.
So a plan for a running fleet changes few nodes.
"""

import heapq
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np
from scipy.sparse.csgraph import dijkstra

from sheafmesh.planning.graphs import BlockTree, LinkGraph, build_adjacency_matrix, list_components, sort_by_centrality
from sheafmesh.planning.sites import Floats, Indices, Mask, Sites

# A relay's entries may take a third of its budget, which is about this many copies. It gets further children only
# if they have no other parent.
MAX_CHILD_COUNT = 3
MIN_LINK_COUNT = 3
# A child is chosen by its reach over this power of its hop's time. At 0, the paths take 7 to 37% longer.
_UPLINK_EXPONENT = 0.5
# A site with more sites in range searches all of them only if these have none that it could link to.
_SHORTLIST_LENGTH = 256
_NEAREST_COUNT = 16
# The search for the centre uses this many of each site's possible links.
_CENTRALITY_LINK_COUNT = 16


@dataclass(frozen=True)
class LinkCosts:
    """By site: the most links, and the time in which its uplink sends an entry. Every hop adds `latency_seconds`."""

    link_limits: Indices
    transfer_seconds: Floats
    latency_seconds: float


def choose_links(sites: Sites, costs: LinkCosts, graph: LinkGraph) -> None:
    """Add the planned links to `graph`, which has the inventory's own."""
    chooser = _LinkChooser(sites, costs, graph)
    roots = chooser.grow_forest()
    while chooser.bypass_cut_vertices(_count_depths(graph, roots)):
        pass
    chooser.add_second_parents(_count_depths(graph, roots))
    chooser.add_nearest_sites()


def _count_depths(graph: LinkGraph, roots: list[int]) -> Floats:
    return np.asarray(dijkstra(graph.build_matrix(), indices=roots, unweighted=True, min_only=True))


class _Shortlist(NamedTuple):
    """Sites in range of one site, those with a long range first. `is_complete` says whether these are all."""

    indices: Indices
    distances_m: Floats
    is_complete: bool


def _build_shortlist(sites: Sites, site: int, rng: np.random.Generator) -> _Shortlist:
    """Keep the nearest sites, and a sample of the others. A long link shortens more paths, and may be a rare one."""
    indices, distances_m = sites.find_in_range(site)
    priorities = sites.ranges_m[indices] * rng.uniform(1, 2, len(indices))
    is_complete = len(indices) <= _SHORTLIST_LENGTH
    if is_complete:
        order = np.argsort(-priorities)
    else:
        sampled = np.argpartition(-priorities, _SHORTLIST_LENGTH)[:_SHORTLIST_LENGTH]
        nearest = np.argpartition(distances_m, _NEAREST_COUNT)[:_NEAREST_COUNT]
        order = np.union1d(sampled, nearest)
        order = order[np.argsort(-priorities[order])]
    return _Shortlist(indices[order], distances_m[order], is_complete)


class _LinkChooser:
    def __init__(self, sites: Sites, costs: LinkCosts, graph: LinkGraph) -> None:
        self._sites, self._costs, self._graph = sites, costs, graph
        rng = np.random.default_rng(0)
        self._shortlists = [_build_shortlist(sites, site, rng) for site in range(len(sites))]
        self._is_reached, self._is_established = np.zeros((2, len(sites)), bool)
        given_component = list_components(graph.build_matrix())[0]
        self._is_established[given_component] = 2 * len(given_component) > len(sites)
        # The distance from each site to the nearest reached one that has it in its shortlist.
        self._gaps_m = sites.ranges_m.copy()

    def grow_forest(self) -> list[int]:
        """Connect all sites that can be connected, and return one root for each component."""
        roots, sites = [], self._sort_possible_roots()
        for site in sites[np.argsort(~self._is_established[sites], kind="stable")].tolist():
            if not self._is_reached[site]:
                roots.append(site)
                self._grow_tree(site)
        return roots

    def bypass_cut_vertices(self, depths: Floats) -> bool:
        """Add a link out of each block that can have one, toward the root. Return whether any was added."""
        tree, has_added = BlockTree(self._graph, depths), False
        members = {index: block[1:] for index, block in enumerate(tree.blocks)}
        # A link out of the largest block is found from its other end.
        skipped_indices = {max(members, key=lambda index: len(members[index]), default=None)}
        members[-1] = np.flatnonzero(depths == 0).tolist()
        for block_index, sites in members.items():
            for site in () if block_index in skipped_indices else sites:
                others, distances_m = self._find_possible_neighbours(site, partial(tree.is_separable, site))
                if len(others):
                    other = others[np.lexsort((distances_m, depths[others]))[0]]
                    self._graph.add_link(site, other)
                    skipped_indices.add(tree.block_indices[other])
                    has_added = True
                    break
        return has_added

    def add_second_parents(self, depths: Floats) -> None:
        """Link each site that has one neighbour nearer to the root to the least loaded further one."""
        graph = self._graph
        for site in np.argsort(depths, kind="stable").tolist():
            parent_count = sum(depths[other] < depths[site] for other in graph.neighbours[site])
            if parent_count == 1 and not self._is_established[site]:
                others, _ = self._find_possible_neighbours(site, (depths < depths[site]).take)
                if len(others):
                    load_seconds = (graph.degrees[others] + 1) * self._costs.transfer_seconds[others]
                    graph.add_link(site, others[load_seconds.argmin()])

    def add_nearest_sites(self) -> None:
        """Give each site `MIN_LINK_COUNT` links where it can have them."""
        for site in range(len(self._sites)):
            while self._graph.degrees[site] < MIN_LINK_COUNT:
                others, distances_m = self._find_possible_neighbours(site, self._sites.is_located.take)
                if not len(others):
                    break
                self._graph.add_link(site, others[distances_m.argmin()])

    def _sort_possible_roots(self) -> Indices:
        """Return all sites by their centrality in a sample of the possible links."""
        links = self._graph.list_links()
        for site, shortlist in enumerate(self._shortlists):
            links += ((site, other) for other in shortlist.indices[:_CENTRALITY_LINK_COUNT].tolist())
        return sort_by_centrality(build_adjacency_matrix(len(self._sites), links), np.arange(len(self._sites)))

    def _grow_tree(self, root: int) -> None:
        """Repeatedly give a child to the site whose next copy of an entry would arrive first."""
        costs = self._costs
        # Each item is (has enough children, the time at which its next copy has been sent, site, child count).
        queue = [(False, float(costs.transfer_seconds[root]), root, 0)]
        self._mark_reached(root)
        while queue and not self._is_reached.all():
            _, sent_seconds, parent, child_count = heapq.heappop(queue)
            child = self._choose_child(parent)
            if child is None:
                continue
            self._graph.add_link(parent, child)
            self._mark_reached(child)
            is_full = child_count + 1 >= MAX_CHILD_COUNT and not self._list_unreached_neighbours(parent)
            heapq.heappush(queue, (is_full, sent_seconds + costs.transfer_seconds[parent], parent, child_count + 1))
            arrival_seconds = sent_seconds + costs.latency_seconds
            heapq.heappush(queue, (False, arrival_seconds + costs.transfer_seconds[child], child, 0))

    def _choose_child(self, parent: int) -> int | None:
        """Return a site that is already linked to `parent`, or else the one that extends the tree the fastest."""
        others = np.array(self._list_unreached_neighbours(parent), np.intp)
        if not len(others):
            others, _ = self._find_possible_neighbours(parent, self._needs_parent)
        if not len(others):
            return None
        reaches_m = self._gaps_m[others] + self._sites.ranges_m[others]
        hop_seconds = self._costs.latency_seconds + self._costs.transfer_seconds[others]
        return int(others[(reaches_m / hop_seconds**_UPLINK_EXPONENT).argmax()])

    def _needs_parent(self, indices: Indices) -> Mask:
        return np.asarray(~self._is_reached[indices] & ~self._is_established[indices])

    def _mark_reached(self, site: int) -> None:
        self._is_reached[site] = True
        others, distances_m, _ = self._shortlists[site]
        self._gaps_m[others] = np.minimum(self._gaps_m[others], distances_m)

    def _list_unreached_neighbours(self, site: int) -> list[int]:
        return sorted(other for other in self._graph.neighbours[site] if not self._is_reached[other])

    def _find_possible_neighbours(self, site: int, is_eligible: Callable[[Indices], Mask]) -> tuple[Indices, Floats]:
        """Return eligible sites to which `site` may get a new link, and their distances. Any that exists gives one."""
        degrees, link_limits, shortlist = self._graph.degrees, self._costs.link_limits, self._shortlists[site]

        def select_possible(others: Indices, distances_m: Floats) -> tuple[Indices, Floats]:
            is_possible = is_eligible(others) & (degrees[others] < link_limits[others])
            for neighbour in self._graph.neighbours[site]:
                is_possible &= others != neighbour
            return others[is_possible], distances_m[is_possible]

        if degrees[site] >= link_limits[site]:
            return np.empty(0, np.intp), np.empty(0)
        others, distances_m = select_possible(shortlist.indices, shortlist.distances_m)
        if len(others) or shortlist.is_complete:
            return others, distances_m
        return select_possible(*self._sites.find_in_range(site))
