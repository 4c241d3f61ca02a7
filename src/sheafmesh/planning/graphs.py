"""An undirected graph of site indices, with the measures that the planner needs: hops, centres and cut vertices."""

from collections.abc import Iterable

import networkx as nx
import numpy as np
from numpy.typing import ArrayLike
from scipy.sparse import coo_array, csr_array
from scipy.sparse.csgraph import connected_components, dijkstra

from sheafmesh.planning.sites import Floats, Indices, Mask

Link = tuple[int, int]

# The mean distance to this many random sites ranks the centres. Its standard error is under 4% of the mesh's width.
_LANDMARK_COUNT = 64
# The exact mean decides between this many of the best.
_FINALIST_COUNT = 32


class LinkGraph:
    """Each site's neighbours, and its number of links."""

    def __init__(self, site_count: int, links: Iterable[Link] = ()) -> None:
        self.neighbours: list[set[int]] = [set() for _ in range(site_count)]
        self.degrees = np.zeros(site_count, np.intp)
        for link in links:
            self.add_link(*link)

    def __len__(self) -> int:
        return len(self.neighbours)

    def add_link(self, first: int, second: int) -> None:
        """Link two sites, unless they are linked."""
        for site, other in ((first, second), (second, first)):
            self.neighbours[site].add(int(other))
            self.degrees[site] = len(self.neighbours[site])

    def list_links(self) -> list[Link]:
        """Return each link once, in ascending order."""
        return [
            (site, other) for site, others in enumerate(self.neighbours) for other in sorted(others) if site < other
        ]

    def build_matrix(self) -> csr_array:
        """Return the symmetric adjacency matrix."""
        return build_adjacency_matrix(len(self), self.list_links())


def build_adjacency_matrix(site_count: int, links: ArrayLike) -> csr_array:
    """Return the symmetric matrix of `links`, which has the shape (links, 2)."""
    first, second = np.asarray(links, np.int32).reshape(-1, 2).T
    matrix = coo_array((np.ones(len(first)), (first, second)), shape=(site_count, site_count))
    return csr_array(matrix + matrix.T)


def count_hops(matrix: csr_array, sources: ArrayLike) -> Floats:
    """Return the hops from one source, or from each of several, to every site. They are infinite without a path."""
    return np.asarray(dijkstra(matrix, indices=sources, unweighted=True))


def list_components(matrix: csr_array) -> list[Indices]:
    """Return the sites of each connected component, largest first."""
    labels = connected_components(matrix, directed=False)[1]
    components = np.split(np.argsort(labels, kind="stable"), np.cumsum(np.bincount(labels))[:-1])
    return sorted(components, key=len, reverse=True)


def sample_sites(sites: Indices, count: int) -> Indices:
    """Return at most `count` of `sites`, the same ones in every run."""
    return np.random.default_rng(0).permutation(sites)[:count]


def sort_by_centrality(matrix: csr_array, sites: Indices) -> Indices:
    """Return `sites`, beginning in the largest component with those that have the fewest hops to the others."""
    hops = count_hops(matrix, sample_sites(sites, _LANDMARK_COUNT))[:, sites]
    is_reached = np.isfinite(hops)
    return sites[np.lexsort((hops.sum(axis=0, where=is_reached), -is_reached.sum(axis=0)))]


def find_centre(matrix: csr_array, sites: Indices) -> int:
    """Return the one of the connected `sites` with about the fewest hops to the others."""
    finalists = sort_by_centrality(matrix, sites)[:_FINALIST_COUNT]
    return int(finalists[count_hops(matrix, finalists)[:, sites].sum(axis=1).argmin()])


def estimate_diameter(matrix: csr_array, start: int) -> int:
    """Return the longest distance that three sweeps find in the component of `start`. That is a close lower bound."""
    for _ in range(3):
        hops = np.nan_to_num(count_hops(matrix, start), posinf=-1)
        start = int(hops.argmax())
    return int(hops[start])


class BlockTree:
    """The *blocks* of a graph: its maximal sets of sites that stay connected when any one of them fails.

    `depths` are the hops from one root in each component. A block's *top* is its site nearest to the root, and each
    site but a root is below the top of exactly one block, its `block_indices` entry. Deeper blocks come first.
    """

    def __init__(self, graph: LinkGraph, depths: Floats) -> None:
        depth_list = depths.tolist()
        blocks = nx.biconnected_components(nx.Graph(graph.list_links()))
        ordered_blocks = [sorted(block, key=lambda site: (depth_list[site], site)) for block in blocks]
        self.blocks: list[list[int]] = sorted(ordered_blocks, key=lambda block: (-depth_list[block[0]], block[1]))
        """The sites of each block, beginning with its top."""
        self.block_indices = np.full(len(graph), -1)
        self._tops = np.full(len(graph), -1)
        for index, (top, *members) in enumerate(self.blocks):
            self.block_indices[members], self._tops[members] = index, top

    def is_separable(self, site: int, others: Indices) -> Mask:
        """Return whether each of `others` shares no block with `site`."""
        is_in_same_block = self.block_indices[others] == self.block_indices[site]
        return np.asarray(~is_in_same_block & (self._tops[others] != site) & (others != self._tops[site]))

    def compute_branch_sizes(self) -> dict[int, list[int]]:
        """Return, for each top, the size of each part below it that its failure separates from the root."""
        branch_sizes: dict[int, list[int]] = {}
        for top, *members in self.blocks:
            size = sum(1 + sum(branch_sizes.get(member, ())) for member in members)
            branch_sizes.setdefault(top, []).append(size)
        return branch_sizes
