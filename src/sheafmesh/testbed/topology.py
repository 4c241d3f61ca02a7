"""Node positions and links inside one area, in O(n log n)."""

import math

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import coo_array
from scipy.sparse.csgraph import minimum_spanning_tree
from scipy.spatial import Delaunay, KDTree

Positions = NDArray[np.float64]
Edge = tuple[int, int]

CORRIDOR_ASPECT_RATIO = 8


def build_area(
    topology: str, node_count: int, mean_degree: float, rng: np.random.Generator
) -> tuple[Positions, list[Edge]]:
    """Return (node_count, 2) positions in the unit square and the links as (lower index, higher index).

    A `line` links the nodes in order, and a `star` links the first node to all others. A `corridor` is `geometric` in a
    narrow rectangle, so its paths have as many hops as those of a larger square, at the same degree.
    """
    if topology == "line":
        positions = np.stack([np.linspace(0, 1, node_count), np.full(node_count, 0.5)], axis=1)
        return positions, [(index - 1, index) for index in range(1, node_count)]
    positions = rng.random((node_count, 2))
    if topology == "star":
        positions[0] = 0.5
        return positions, [(0, index) for index in range(1, node_count)]
    if topology == "corridor":
        positions[:, 1] = 0.5 + (positions[:, 1] - 0.5) / CORRIDOR_ASPECT_RATIO
    edge_count = min(round(mean_degree * node_count / 2), math.comb(node_count, 2))
    edges = _find_spanning_tree(positions)
    for edge in _find_shortest_pairs(positions, edge_count):
        if len(edges) >= edge_count:
            break
        edges.add(edge)
    return positions, sorted(edges)


def draw_cluster_scores(positions: Positions, rng: np.random.Generator) -> NDArray[np.float64]:
    """Return a unit Gaussian field with a correlation length of three node spacings, plus unit noise per node."""
    frequencies = rng.normal(size=(2, 64)) * math.sqrt(len(positions)) / 3
    smooth_field = np.cos(positions @ frequencies + rng.uniform(0, math.tau, 64)).sum(axis=1) / math.sqrt(32)
    return np.asarray(smooth_field + rng.normal(size=len(positions)))


def _find_spanning_tree(positions: Positions) -> set[Edge]:
    """Return the Euclidean minimum spanning tree, which is a subgraph of the Delaunay triangulation."""
    node_count = len(positions)
    if node_count < 3:
        return {(0, 1)} if node_count == 2 else set()
    triangles = np.sort(Delaunay(positions).simplices, axis=1)
    pairs = np.unique(triangles[:, [0, 1, 0, 2, 1, 2]].reshape(-1, 2), axis=0)
    graph = coo_array((_measure_lengths(positions, pairs), pairs.T), shape=(node_count, node_count))
    tree = minimum_spanning_tree(graph).tocoo()
    return {(min(pair), max(pair)) for pair in zip(tree.row.tolist(), tree.col.tolist(), strict=True)}


def _find_shortest_pairs(positions: Positions, pair_count: int) -> list[Edge]:
    """Return the `pair_count` shortest pairs, shortest first."""
    tree = KDTree(positions)
    radius = 1 / math.sqrt(len(positions))
    while len(pairs := tree.query_pairs(radius, output_type="ndarray")) < pair_count:
        radius *= 1.5
    order = np.argsort(_measure_lengths(positions, pairs))[:pair_count]
    return [(first, second) for first, second in pairs[order].tolist()]


def _measure_lengths(positions: Positions, pairs: NDArray[np.intp]) -> NDArray[np.float64]:
    return np.asarray(np.linalg.norm(positions[pairs[:, 0]] - positions[pairs[:, 1]], axis=1))
