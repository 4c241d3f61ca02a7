"""A prototype of the scene count. Nodes do not use it, since it undercounts real recordings.

A cluster of readings that is isolated from all others is one scene, unless its readings significantly explain its
labels. So rows that may be either noisy repeats or independent samples of one class count as repeats. The candidates
are the clusters of an average-linkage dendrogram. journal/stream-privacy.md has the measurements.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy.cluster.hierarchy import linkage
from scipy.spatial.distance import squareform

from sheafmesh.data.duplicates import Matrix, compute_squared_distances
from sheafmesh.data.sketches import DIGEST_SKETCH_SIZE


@dataclass(frozen=True)
class ClusterParameters:
    """Distances are squared, and measured from a cluster's mean."""

    # A cluster's boundary is this many standard deviations beyond its rows' mean distance.
    boundary_deviation_count: float = 4.0
    # It is isolated if the other rows inside the boundary are at most this fraction of its own.
    max_outsider_fraction: float = 1 / 8
    # Clusters of about this size or less are often isolated by chance, so their boundary is much wider.
    chance_row_count: float = 4.0
    # The z-score from which readings explain labels.
    min_dependence_score: float = 4.0
    # Readings are near-duplicates within this fraction of the RMS distance of all readings from their median.
    near_duplicate_radius: float = 0.03
    max_clustered_row_count: int = 1024
    max_probe_count: int = 256


PARAMETERS = ClusterParameters()


def estimate_scene_count(sketches: Matrix, labels: Matrix) -> int:
    """Return the sum over rows of 1 / (the row count of the row's scene). `sketches` and `labels` are finite."""
    if not len(sketches):
        return 0
    probes = _draw_rows(len(sketches), PARAMETERS.max_probe_count)
    sizes = np.maximum(_count_near_duplicates(sketches, probes), compute_scene_sizes(sketches, labels)[probes])
    return max(round(len(sketches) * float(np.mean(1 / sizes))), 1)


def compute_scene_sizes(sketches: Matrix, labels: Matrix) -> NDArray[np.intp]:
    """Return the row count of the largest scene that contains each row, or 1 if there is none."""
    sizes = np.ones(len(sketches), np.intp)
    if len(sketches) > 2:
        for rows in _iterate_isolated_clusters(points := _project_on_sphere(sketches)):
            if sizes[rows].min() < len(rows) and not _are_labels_explained(points[rows], labels[rows]):
                sizes[rows] = np.maximum(sizes[rows], len(rows))
    return sizes


def _draw_rows(row_count: int, max_count: int) -> NDArray[np.intp]:
    return np.random.default_rng(0).permutation(row_count)[:max_count]


def _project_on_sphere(sketches: Matrix) -> Matrix:
    """Remove most of the variation in the rows' norms, which hides clusters. An added axis keeps the map injective."""
    deviations = sketches - np.median(sketches, axis=0)
    norms = np.linalg.norm(deviations, axis=1, keepdims=True)
    height = float(norms.mean()) / 2 or 1.0
    return np.asarray(np.hstack([deviations, np.full_like(norms, height)]) / np.hypot(norms, height))


def _iterate_isolated_clusters(points: Matrix) -> Iterator[NDArray[np.intp]]:
    """Yield the rows of each isolated cluster of the unit vectors `points`, before those of the clusters within it."""
    sample = points[_draw_rows(len(points), PARAMETERS.max_clustered_row_count)]
    count = len(sample)
    merges = linkage(squareform(np.maximum(1 - sample @ sample.T, 0), checks=False), "average")
    is_member = np.eye(2 * count - 2, count, dtype=np.bool_)
    for index, (left, right) in enumerate(merges[:-1, :2].astype(np.intp).tolist(), count):
        is_member[index] = is_member[left] | is_member[right]
    is_member = is_member[count:]
    sizes = is_member.sum(axis=1)
    means = is_member @ sample / sizes[:, None]
    offsets = 1 + np.square(means).sum(axis=1)
    distances = offsets[:, None] - 2 * means @ sample.T
    limits = distances.mean(axis=1, where=is_member)
    limits += PARAMETERS.boundary_deviation_count * distances.std(axis=1, where=is_member)
    # The first factor gives a member's distance from the mean of the other members. The last term covers rounding.
    limits = limits * (sizes / (sizes - 1)) * (1 + (PARAMETERS.chance_row_count / (sizes - 1)) ** 3) + 1e-12
    outsider_counts = np.count_nonzero((distances <= limits[:, None]) & ~is_member, axis=1)
    is_isolated = outsider_counts <= PARAMETERS.max_outsider_fraction * np.minimum(sizes, count - sizes)
    for index in np.flatnonzero(is_isolated)[::-1].tolist():
        yield np.flatnonzero(offsets[index] - 2 * (points @ means[index]) <= limits[index])


def _are_labels_explained(points: Matrix, labels: Matrix) -> bool:
    """Test for dependence by the Hilbert-Schmidt criterion with linear kernels, without its diagonal terms."""
    rows = _draw_rows(len(points), PARAMETERS.max_clustered_row_count)
    points, labels = points[rows] - points[0], labels[rows] - labels[0]  # Equal rows are then exactly 0.
    points, labels = points - points.mean(axis=0), labels - labels.mean(axis=0)
    products = np.triu((points @ points.T) * (labels @ labels.T), 1)
    return bool(products.sum() > PARAMETERS.min_dependence_score * np.linalg.norm(products))


def _count_near_duplicates(sketches: Matrix, probes: NDArray[np.intp]) -> NDArray[np.intp]:
    # Fewer, denser sums keep most of a sparse reading's values from being zero in nearly all rows.
    deviations, size = sketches - np.median(sketches, axis=0), min(sketches.shape[1], DIGEST_SKETCH_SIZE)
    deviations = np.stack([deviations[:, start::size].sum(axis=1) for start in range(size)], axis=1)
    # A quantile is the unit, so that neither outliers nor a feature's units set the radius.
    units = np.quantile(np.abs(deviations[probes]), 0.68, axis=0)
    units = np.where(units > 0, units, np.abs(deviations).max(axis=0))
    points = deviations[:, units > 0] / units[units > 0]
    is_near = compute_squared_distances(points, probes) <= PARAMETERS.near_duplicate_radius**2 * points.shape[1]
    return np.asarray(is_near.sum(axis=1).clip(min=1))
