"""The further links that would help most, whatever their length, such as a directional radio or a fibre.

Each suggestion assumes that the earlier ones have been built, and that both of its ends have the budget for it.
"""

from collections.abc import Iterator
from itertools import islice
from typing import Literal

import numpy as np
from msgspec import Struct
from scipy.spatial import KDTree

from sheafmesh.planning.failures import find_single_points
from sheafmesh.planning.graphs import (
    Link,
    LinkGraph,
    count_hops,
    find_centre,
    list_components,
    sample_sites,
)
from sheafmesh.planning.sites import Indices, Sites

Purpose = Literal["connect", "bypass", "shorten"]

# The far ends that are tried for a shortcut. Neighbouring sites save nearly the same.
_SHORTCUT_END_COUNT = 200
# The search ends after this many single points around which no site has the budget for a link.
_MAX_TRIED_COUNT = 20
# A shortcut must lower the mean depth by this many hops.
_MIN_SAVED_HOPS = 0.25


class SuggestedLink(Struct, frozen=True, kw_only=True):
    """`site_count` sites get connected, no longer depend on `bypassed_id`, or get a shorter path to the centre."""

    purpose: Purpose
    ids: tuple[str, str]
    length_m: int
    site_count: int
    bypassed_id: str | None = None
    saved_hops: float | None = None


def suggest_links(sites: Sites, link_limits: Indices, graph: LinkGraph, count: int) -> list[SuggestedLink]:
    """Return at most `count` links for each purpose. `graph` is not changed."""
    search = _Search(sites, link_limits, LinkGraph(len(graph), graph.list_links()))
    generators = search.connect_components(), search.bypass_cut_sites(), search.shorten_paths()
    return [link for generator in generators for link in islice(generator, count)]


class _Search:
    """Each generator adds a link to the graph before it yields that."""

    def __init__(self, sites: Sites, link_limits: Indices, graph: LinkGraph) -> None:
        self._sites, self._link_limits, self._graph = sites, link_limits, graph

    def connect_components(self) -> Iterator[SuggestedLink]:
        """Join the other components to the largest, in the order of their size."""
        connected, *components = list_components(self._graph.build_matrix())
        for component in components:
            if link := self._find_shortest_link(component, connected):
                connected = np.concatenate([connected, component])
                yield self._add_link("connect", link, len(component))

    def bypass_cut_sites(self) -> Iterator[SuggestedLink]:
        """Link the two largest parts that the worst failure of a site leaves."""
        tried_sites: set[int] = set()
        while True:
            matrix = self._graph.build_matrix()
            component = list_components(matrix)[0]
            cut_sites, _ = find_single_points(self._graph, count_hops(matrix, component[0]))
            for site, cut_off_count, _ in (item for item in cut_sites if item.site not in tried_sites):
                remaining = component[component != site]
                largest, second, *_ = (remaining[part] for part in list_components(matrix[remaining][:, remaining]))
                # An end that is itself nearly as bad a single point, as in a chain, would only move the problem.
                bad_ends = [item.site for item in cut_sites if 2 * item.cut_off_count > cut_off_count]
                if link := self._find_shortest_link(np.setdiff1d(second, bad_ends), np.setdiff1d(largest, bad_ends)):
                    yield self._add_link("bypass", link, len(second), bypassed_id=self._sites.nodes[site].id)
                    break
                tried_sites.add(site)
                if len(tried_sites) >= _MAX_TRIED_COUNT:
                    return
            else:
                return

    def shorten_paths(self) -> Iterator[SuggestedLink]:
        """Link a site near the centre to the one through which the others save the most hops."""
        matrix = self._graph.build_matrix()
        component = list_components(matrix)[0]
        centre = find_centre(matrix, component)
        while len(ends := self._select_free(component)):
            matrix = self._graph.build_matrix()
            depths = count_hops(matrix, centre)
            near_end, far_ends = ends[depths[ends].argmin()], sample_sites(ends, _SHORTCUT_END_COUNT)
            new_depths = depths[near_end] + 1 + count_hops(matrix, far_ends)[:, component]
            savings = np.maximum(depths[component] - new_depths, 0)
            best = int(savings.sum(axis=1).argmax())
            saved_hops = float(savings[best].mean())
            if saved_hops < _MIN_SAVED_HOPS:
                return
            link, site_count = (int(far_ends[best]), int(near_end)), int(np.count_nonzero(savings[best]))
            yield self._add_link("shorten", link, site_count, saved_hops=round(saved_hops, 2))

    def _select_free(self, indices: Indices) -> Indices:
        is_free = self._sites.is_located & (self._graph.degrees < self._link_limits)
        return np.compress(is_free[indices], indices)

    def _find_shortest_link(self, first_part: Indices, second_part: Indices) -> Link | None:
        first_ends, second_ends = self._select_free(first_part), self._select_free(second_part)
        if not len(first_ends) or not len(second_ends):
            return None
        points_m = self._sites.points_m
        distances_m, nearest = KDTree(points_m[second_ends]).query(points_m[first_ends])
        best = distances_m.argmin()
        return int(first_ends[best]), int(second_ends[nearest[best]])

    def _add_link(
        self,
        purpose: Purpose,
        link: Link,
        site_count: int,
        bypassed_id: str | None = None,
        saved_hops: float | None = None,
    ) -> SuggestedLink:
        self._graph.add_link(*link)
        return SuggestedLink(
            purpose=purpose,
            ids=(self._sites.nodes[link[0]].id, self._sites.nodes[link[1]].id),
            length_m=round(self._sites.compute_distance_m(*link)),
            site_count=site_count,
            bypassed_id=bypassed_id,
            saved_hops=saved_hops,
        )
