"""Estimates how many distinct scenes some readings show, for the privacy budget.

A cluster of readings is one scene if it is isolated, and its readings do not explain its labels. It is isolated if
the other readings are several of its largest standard deviations away, after the noise is subtracted from their
distances. Independent samples of a class that differ only by white noise cannot be told from repeats, and count as
repeats. journal/scene-count.md has the measurements.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.cluster.hierarchy import fcluster, linkage
from scipy.sparse import csr_array
from scipy.spatial.distance import squareform

from sheafmesh.data import overlap
from sheafmesh.data.dependence import Matrix, score_rank_dependence, score_whitened_dependence
from sheafmesh.data.duplicates import compute_squared_distances
from sheafmesh.data.noise_floor import count_short_scenes, is_white
from sheafmesh.data.repeated_frames import count_repeated_scenes
from sheafmesh.data.sketches import DIGEST_SKETCH_SIZE, compute_cell_shape, pool_readings
from sheafmesh.storage.ragged import is_ragged
from sheafmesh.storage.types import Readings

Indices = NDArray[np.intp]
CellLoader = Callable[[Indices], Matrix]


@dataclass(frozen=True)
class ClusterParameters:
    """The constants of `find_scene_clusters` and `estimate_scene_count`."""

    # In standard deviations. Adjacent segments of a uniform line are 3.5 apart.
    min_separation: float = 4.5
    # This suffices on a node that has many rows in other scenes.
    min_further_separation: float = 3.5
    # The variance along the line to another part counts this many times, since few rows estimate it.
    directed_variance_ratio: float = 2.0
    # An isolated cluster has at most this fraction of its row count in other rows within `min_separation`.
    straggler_fraction: float = 1 / 8
    # Clusters of about this size or less are often isolated by chance, so they must be further from the others.
    chance_row_count: float = 2.0
    # The z-scores from which a cluster's variance is not white, and from which its readings explain its labels.
    min_structure_score: float = 3.0
    min_dependence_score: float = 4.0
    # A scene has the rows within this multiple of its outermost clustered row's squared distance.
    boundary_ratio: float = 1.2
    # Readings are near-duplicates within this fraction of the RMS distance of all readings from their median.
    near_duplicate_radius: float = 0.03
    refinement_count: int = 2
    max_clustered_row_count: int = 2048
    # In a large buffer, a search of fewer rows comes first, at a quarter of the cost. It suffices if it finds no scene:
    # one that weighs as much as a sample of a holder without a budget has about three rows among them.
    min_screened_row_count: int = 4096
    screening_row_count: int = 1024
    max_pooled_row_count: int = 512
    max_part_count: int = 512  # More scenes than this have no privacy limit.
    max_probe_count: int = 256


PARAMETERS = ClusterParameters()


class SceneClusters(NamedTuple):
    """Each scene is the readings within a squared distance of `max_distances` from one of the `means`.

    `max_count` also covers the scenes that overlap under their noise, and so have no boundary.
    """

    means: Matrix = np.zeros((0, 0))
    max_distances: NDArray[np.float64] = np.zeros(0)
    max_count: float = np.inf

    def compute_scene_sizes(self, sketches: Matrix) -> Indices:
        """Return the number of `sketches` in each one's scene, or 1 if it has none. They may include later rows."""
        if not len(self.means):
            return np.ones(len(sketches), np.intp)
        scenes = self.assign_rows(sketches) + 1
        return np.where(scenes > 0, np.bincount(scenes)[scenes], 1)

    def assign_rows(self, sketches: Matrix) -> Indices:
        """Return the index of the nearest scene that contains each of `sketches`, or -1. There must be a scene."""
        distances = _compute_distances(sketches, self.means)
        distances[distances > self.max_distances] = np.inf
        return np.where(np.isfinite(distances).any(axis=1), distances.argmin(axis=1), -1)


def find_scene_clusters(
    sketches: Matrix, labels: Matrix, source: tuple[Readings, Indices] | None = None
) -> SceneClusters:
    """Return the scenes among finite `sketches`, in which noise that is white in the readings is white.

    `source` has the readings, and the index of each sketch in them. Without it, low-contrast readings can be one scene.
    """
    if len(sketches) >= PARAMETERS.min_screened_row_count:
        clusters = _search_rows(sketches, labels, source, PARAMETERS.screening_row_count)
        if not len(clusters.means) and clusters.max_count == np.inf:
            return clusters
    return _search_rows(sketches, labels, source, PARAMETERS.max_clustered_row_count)


def _search_rows(
    sketches: Matrix, labels: Matrix, source: tuple[Readings, Indices] | None, max_row_count: int
) -> SceneClusters:
    """Return the result of `find_scene_clusters` for a random sample of the rows."""
    rows = _draw_rows(len(sketches), max_row_count)
    sketches, labels, groups = sketches[rows], labels[rows], np.arange(len(rows))
    if len(rows) < 4:
        return SceneClusters()
    points, is_free = sketches - np.median(sketches, axis=0), np.ones(len(rows), np.bool_)
    # A partition isolates only the scenes that it neither splits nor joins, so the other rows are partitioned again.
    while (free_count := np.count_nonzero(is_free)) > 1:
        clusters = {members.tobytes(): members for members in _iterate_isolated_clusters(points, groups, is_free)}
        for members in sorted(clusters.values(), key=len):
            if not _is_concentric(points, members) and not _are_labels_explained(points, labels, members):
                groups[members], is_free[members] = groups.max() + 1, False
        if np.count_nonzero(is_free) > (1 - PARAMETERS.straggler_fraction) * free_count:
            break
    load_cells = None if source is None else lambda members: pool_readings(source[0], source[1][rows[members]])
    max_count = _count_overlapping_scenes(points, labels, load_cells) if is_free.any() else np.inf
    pooled_rows = slice(PARAMETERS.max_pooled_row_count)
    max_count = min(max_count, count_short_scenes(sketches[pooled_rows], labels[pooled_rows]))
    if is_free.all() and _is_lone_scene(sketches, labels, load_cells):
        max_count = 1
    if source and is_free.any() and len(source[1]) < PARAMETERS.max_clustered_row_count and not is_ragged(source[0]):
        cells = pool_readings(*source).reshape(len(rows), *compute_cell_shape(source[0]))
        max_count = min(max_count, count_repeated_scenes(cells))
    if is_free.all():
        return SceneClusters(max_count=max_count)
    scenes = _enclose_groups(sketches[~is_free], _renumber_groups(groups[~is_free]))
    # Under heavy-tailed noise, a radius takes in many rows that its cluster lacked, also those of a removed scene.
    while len(scenes.means):
        masks = scenes.assign_rows(sketches) == np.arange(len(scenes.means))[:, None]
        is_static = [
            not (mask.any() and _are_labels_explained(points, labels, np.flatnonzero(mask), load_cells))
            for mask in masks
        ]
        if all(is_static):
            break
        scenes = SceneClusters(scenes.means[is_static], scenes.max_distances[is_static])
    return scenes._replace(max_count=max(max_count, len(scenes.means)))


def _is_lone_scene(sketches: Matrix, labels: Matrix, load_cells: CellLoader | None) -> bool:
    """Return whether all rows are one reading with white noise. No other rows show that such a cluster is isolated."""
    if len(sketches) < overlap.PARAMETERS.min_row_count or sketches.shape[1] < overlap.PARAMETERS.min_value_count:
        return False
    residuals = sketches - sketches.mean(axis=0)
    if _estimate_structured_variance(residuals) or is_white(sketches):
        return False
    return not _are_labels_explained(residuals, labels, np.arange(len(sketches)), load_cells)


def _enclose_groups(sketches: Matrix, groups: Indices) -> SceneClusters:
    means, row_counts = _compute_means(sketches, groups)
    max_distances = np.zeros(len(means))
    np.maximum.at(max_distances, groups, np.square(sketches - means[groups]).sum(axis=1))
    # A row that is not in the mean is further from it. The last term covers rounding.
    max_distances *= PARAMETERS.boundary_ratio * (row_counts + 1) / (row_counts - 1).clip(min=1)
    return SceneClusters(means, max_distances + 1e-12 * np.square(means - means[0]).sum(axis=1))


def estimate_scene_count(sketches: Matrix, clusters: SceneClusters) -> int:
    """Return the sum over rows of 1 / (the rows of the same scene), in which near-duplicates are one scene too."""
    if not len(sketches):
        return 0
    sizes, probes = clusters.compute_scene_sizes(sketches), _draw_rows(len(sketches), PARAMETERS.max_probe_count)
    duplicate_ratio = np.sum(1 / np.maximum(sizes[probes], _count_near_duplicates(sketches, probes)))
    count = float(np.sum(1 / sizes) * duplicate_ratio / np.sum(1 / sizes[probes]))
    return max(round(min(count, clusters.max_count)), 1)


def _count_overlapping_scenes(points: Matrix, labels: Matrix, load_cells: CellLoader | None) -> float:
    """Return the number of scenes that heavy noise leaves resolvable, or infinity if the rows are not of that kind."""
    rows, all_points, all_labels = np.arange(min(len(points), PARAMETERS.max_pooled_row_count)), points, labels
    points, labels = overlap.standardize_columns(points[rows]), overlap.standardize_columns(labels[rows])
    if (count := overlap.count_resolvable_scenes(points)) == np.inf:
        return np.inf
    cells = overlap.standardize_columns(load_cells(rows)) if load_cells else points
    # Rows that are white as a whole have no scenes, and an update averages no rows whose labels are unrelated to them.
    if (
        score_rank_dependence(cells, labels) <= PARAMETERS.min_dependence_score
        or not (_estimate_structured_variance(cells) or overlap.are_label_means_distant(cells, labels))
        or overlap.is_white_part_informative(cells, labels)
        or overlap.count_resolvable_scenes(cells, min_noise_fraction=0) == np.inf  # As with a car in night frames.
        or _has_informative_part(all_points, all_labels)
    ):
        return np.inf
    return count


def _has_informative_part(points: Matrix, labels: Matrix) -> bool:
    """After an input shift, the labels of each part may depend on other features, which hides that among all rows."""
    if (row_count := min(len(points) // 2, PARAMETERS.max_pooled_row_count)) < overlap.PARAMETERS.min_row_count:
        return False
    for rows in overlap.list_shifted_parts(overlap.standardize_columns(points), row_count):
        part_points, part_labels = (overlap.standardize_columns(values[rows]) for values in (points, labels))
        if (
            part_points.shape[1] >= overlap.PARAMETERS.min_value_count
            and part_labels.size
            and score_rank_dependence(part_points, part_labels) > PARAMETERS.min_dependence_score
            and overlap.is_white_part_informative(part_points, part_labels)
        ):
            return True
    return False


def _iterate_isolated_clusters(points: Matrix, groups: Indices, is_free: NDArray[np.bool_]) -> Iterator[Indices]:
    """Partition the free rows into 1, 2, 4, ... parts beside the others' `groups`, and yield each isolated part."""
    directions, groups = _project_on_sphere(points)[is_free].astype(np.float32), groups - groups.max() - 1
    distances = np.sqrt(squareform(np.maximum(2 - 2 * directions @ directions.T, 0), checks=False))
    dendrogram = linkage(distances, "ward")
    for exponent in range(min(len(directions) - 1, PARAMETERS.max_part_count).bit_length()):
        groups[is_free] = _refine_groups(directions, _renumber_groups(fcluster(dendrogram, 2**exponent, "maxclust")))
        yield from _iterate_isolated_parts(points, _renumber_groups(groups), is_free)


def _iterate_isolated_parts(points: Matrix, groups: Indices, is_free: NDArray[np.bool_]) -> Iterator[Indices]:
    """Yield the rows of each free part that is isolated. Matrices are indexed by that part, and then by another."""
    means, row_counts = _compute_means(points, groups)
    residuals, dimension_count = points - means[groups], points.shape[1]
    variances = np.bincount(groups, np.square(residuals).sum(axis=1)) / (row_counts - 1).clip(min=1)
    # The smaller side of a part's boundary sets the margin for chance.
    side_counts = np.minimum(row_counts, len(groups) - row_counts)
    chance_fractions = (PARAMETERS.chance_row_count / (side_counts - 1).clip(min=1)) ** 3
    separation = PARAMETERS.min_separation if is_free.all() else PARAMETERS.min_further_separation
    distances = _compute_distances(means, means).clip(min=1e-30)
    # The greatest variance beyond white noise at which two parts are separated.
    limits = (distances - variances[:, None] * (1 / row_counts[:, None] + 1 / row_counts)) / separation**2
    limits -= (variances * (1 / dimension_count + chance_fractions))[:, None]
    np.fill_diagonal(limits, np.inf)
    max_counts = PARAMETERS.straggler_fraction * side_counts
    is_candidate = ((limits <= 0) @ row_counts <= max_counts) & (side_counts > 1) & (np.bincount(groups, is_free) > 0)
    for index in np.flatnonzero(is_candidate).tolist():
        members, offsets = np.flatnonzero(groups == index), means - means[index]
        if (limits[index] <= _estimate_structured_variance(residuals[members])) @ row_counts > max_counts[index]:
            continue
        # Both parts' variances along the line between their means show whether they are segments of one curve.
        own = np.square(residuals[members] @ offsets.T).mean(axis=0) / distances[index]
        other = np.bincount(groups, np.square(np.einsum("ij,ij->i", residuals, offsets[groups]))) / row_counts
        directed = np.maximum(own, (own + other / distances[index]) / 2) - variances[index] / dimension_count
        is_near = limits[index] <= PARAMETERS.directed_variance_ratio * directed.clip(min=0)
        if is_near @ row_counts <= max_counts[index]:
            yield members


def _estimate_structured_variance(residuals: Matrix) -> float:
    """Return the Frobenius norm of the covariance's significant deviation from white noise."""
    row_count, dimension_count = residuals.shape
    if row_count < 4:
        return 0.0
    products = residuals.T @ residuals if dimension_count < row_count else residuals @ residuals.T
    squares = np.square(residuals).sum(axis=1)
    variance = squares.sum() / (row_count - 1)
    # The unbiased estimate of the trace of the squared covariance.
    trace = (
        (row_count - 2) * np.vdot(products, products) + (row_count - 1) * variance**2 - row_count * squares @ squares
    )
    trace /= row_count * (row_count - 2) * (row_count - 3)
    white_trace = variance**2 / dimension_count * (1 + 2 * PARAMETERS.min_structure_score / row_count)
    return float(np.sqrt(max(trace - white_trace, 0)))


def _is_concentric(points: Matrix, members: Indices) -> bool:
    """Return whether a cluster has the mean of the other rows, like frames of small objects beside large ones."""
    sides = points[members], np.delete(points, members, axis=0)
    chance_distance = sum(side.var(axis=0).sum() / len(side) for side in sides)
    margin = 1 + PARAMETERS.min_dependence_score * (2 / points.shape[1]) ** 0.5
    return bool(np.square(sides[0].mean(axis=0) - sides[1].mean(axis=0)).sum() < margin * chance_distance)


def _are_labels_explained(
    points: Matrix, labels: Matrix, members: Indices, load_cells: CellLoader | None = None
) -> bool:
    """Test the sketches of `members`, and then their cells, in which a small object is far above the noise."""
    if not np.ptp(labels[members], axis=0).any():
        return False
    score = score_rank_dependence(points[members], labels[members])
    if load_cells and score <= PARAMETERS.min_dependence_score:
        members = members[: PARAMETERS.max_pooled_row_count]
        score = score_whitened_dependence(load_cells(members), labels[members])
    return score > PARAMETERS.min_dependence_score


def _project_on_sphere(points: Matrix) -> Matrix:
    """Remove most of the variation in the rows' norms, which hides clusters. An added axis keeps the map injective."""
    norms = np.linalg.norm(points, axis=1, keepdims=True)
    height = float(norms.mean()) / 2 or 1.0
    return np.asarray(np.hstack([points, np.full_like(norms, height)]) / np.hypot(norms, height))


def _refine_groups(points: Matrix, groups: Indices) -> Indices:
    """Move each row to the group whose sum of squares it raises least, as in Hartigan's k-means."""
    rows = np.arange(len(points))
    for _ in range(PARAMETERS.refinement_count):
        means, row_counts = _compute_means(points, groups)
        costs = _compute_distances(points, means)
        own_costs = costs[rows, groups] * (row_counts / (row_counts - 1).clip(min=1))[groups]
        costs *= (row_counts / (row_counts + 1)).astype(points.dtype)
        costs[rows, groups] = own_costs
        if np.array_equal(nearest := costs.argmin(axis=1), groups):
            break
        groups = _renumber_groups(nearest)
    return groups


def _count_near_duplicates(sketches: Matrix, probes: Indices) -> Indices:
    # Fewer, denser sums keep most of a sparse reading's values from being zero in nearly all rows.
    deviations, size = sketches - np.median(sketches, axis=0), min(sketches.shape[1], DIGEST_SKETCH_SIZE)
    deviations = np.stack([deviations[:, start::size].sum(axis=1) for start in range(size)], axis=1)
    # A quantile is the unit, so that neither outliers nor a feature's units set the radius.
    units = np.quantile(np.abs(deviations[probes]), 0.68, axis=0)
    units = np.where(units > 0, units, np.abs(deviations).max(axis=0))
    points = deviations[:, units > 0] / units[units > 0]
    is_near = compute_squared_distances(points, probes) <= PARAMETERS.near_duplicate_radius**2 * points.shape[1]
    return np.asarray(is_near.sum(axis=1).clip(min=1))


def _compute_means(points: Matrix, groups: Indices) -> tuple[Matrix, Indices]:
    row_counts = np.bincount(groups)
    return csr_array(
        ((1 / row_counts).astype(points.dtype)[groups], (groups, np.arange(len(groups))))
    ) @ points, row_counts


def _compute_distances(points: Matrix, means: Matrix) -> Matrix:
    """Return the squared distances of `points` from `means`, without the rounding error of a large common offset."""
    points, means = points - means[0], means - means[0]
    distances: Matrix = -2 * points @ means.T
    distances += np.square(means).sum(axis=1)
    distances += np.square(points).sum(axis=1, keepdims=True)
    return distances


def _renumber_groups(groups: NDArray[np.integer]) -> Indices:
    return np.unique(groups, return_inverse=True)[1]


def _draw_rows(row_count: int, max_count: int) -> Indices:
    return np.random.default_rng(0).permutation(row_count)[:max_count]
