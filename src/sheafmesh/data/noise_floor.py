"""Counts the overlapping scenes of short readings, such as positions, whose spectrum `overlap.py` cannot use.

The noise of so few values shows only as a floor: after the labels' linear effect is removed, the least eigenvalues of
the covariance are equal. Precise readings have no such floor, nor have independent features that determine their
labels. journal/bug-noisy-positions-count-as-distinct.md has the measurements.
"""

from dataclasses import dataclass

import numpy as np
from scipy.cluster.hierarchy import fcluster, linkage
from scipy.spatial.distance import pdist, squareform
from scipy.special import polygamma

from sheafmesh.data import overlap
from sheafmesh.data.dependence import Matrix
from sheafmesh.data.duplicates import compute_squared_distances


@dataclass(frozen=True)
class NoiseFloorParameters:
    """The constants of `count_short_scenes`."""

    # With fewer values, fresh readings are as near to an attack's estimates as the stored ones.
    min_value_count: int = 6
    min_rows_per_value: int = 2
    # With fewer, a regression of each column on the others gives precise positions a floor.
    min_regression_rows_per_value: int = 16
    # The least eigenvalue, as a fraction of that of white noise. Independent positions reach 0.2.
    min_flatness: float = 0.7
    # The greatest eigenvalue's excess over that of white rows, in units of the Tracy-Widom distribution.
    min_structure_score: float = 3.0
    # No attack gains its limit on more scenes than this, so such rows need not be told from independent samples.
    max_scene_count: float = 40.0
    # An average of a route's rows is a point of that route, as for precise readings. Static scenes have gaps from 0.2.
    max_route_gap: float = 0.15
    group_size: int = 16
    min_route_fraction: float = 0.9
    interval_count: int = 128  # Several for each of `max_scene_count` scenes.
    label_ridge: float = 0.02  # Of the greatest eigenvalue. Without it, the labels' noise blurs the scenes.
    max_clustering_ratio: float = 1.7  # Roads reach 1.5.
    min_spread_score: float = 4.0


PARAMETERS = NoiseFloorParameters()


def count_short_scenes(points: Matrix, labels: Matrix, max_row_count: int) -> float:
    """Return the number of groups of `points` that differ only by white noise, or infinity if they are many or a route.

    The noise may be white in the readings' own units, in each column's standard deviations, or in those of the part
    that the other columns do not predict. The groups are counted among the first `max_row_count` rows.
    """
    points, rows = points[:, np.ptp(points[:max_row_count], axis=0) > 0], slice(max_row_count)
    row_count, value_count = points[rows].shape
    max_label_rank = row_count - PARAMETERS.min_rows_per_value * value_count
    if not PARAMETERS.min_value_count <= value_count < overlap.PARAMETERS.min_value_count or max_label_rank < 0:
        return np.inf
    vectors, singular_values, _ = np.linalg.svd(labels[rows] - labels[rows].mean(axis=0), full_matrices=False)
    label_basis = vectors[:, singular_values > 1e-6 * singular_values[0]][:, :max_label_rank]
    views = [points[rows] - points[rows].mean(axis=0), standardized := overlap.standardize_columns(points[rows])]
    if row_count >= PARAMETERS.min_regression_rows_per_value * value_count:
        precisions = np.linalg.inv(np.cov(standardized.T) + 1e-6 * np.eye(value_count)).diagonal()
        views.append(standardized * np.sqrt(precisions))
    count = min(_count_scenes_above_floor(values, label_basis) for values in views)
    if count > min(PARAMETERS.max_scene_count, row_count / 2):
        return np.inf
    is_path = _compute_relative_gap(points, labels, row_count) <= PARAMETERS.max_route_gap
    return np.inf if is_path and _is_continuous(points, labels) else count


def _is_continuous(points: Matrix, labels: Matrix) -> bool:
    """Return whether the rows fill their path, as those of a route do and those of static users along it do not.

    Either their labels do, or the rows with equal labels, such as an index, spread along the path beyond their noise.
    """
    points, centred = points - points.mean(axis=0), labels - labels.mean(axis=0, dtype=np.float64)
    gram = centred.T @ centred
    gram += (PARAMETERS.label_ridge * np.linalg.eigvalsh(gram)[-1] + 1e-12) * np.eye(len(gram))
    fitted = centred @ np.linalg.solve(gram, centred.T @ points)
    scales = np.maximum((points - fitted).std(axis=0), 1e-3 * points.std(axis=0))
    axes = np.linalg.eigh(np.cov((points / scales).T)).eigenvectors / scales[:, None]
    components, predictions = points @ axes, fitted @ axes[:, -1]
    if _compute_clustering_ratio(predictions) <= PARAMETERS.max_clustering_ratio:
        return True
    return _compute_spread_score(components, labels) >= PARAMETERS.min_spread_score


def _compute_clustering_ratio(values: Matrix) -> float:
    """Return the variance of the log ratios of adjacent quantile intervals, over that for a smooth density."""
    stride = max(len(values) // PARAMETERS.interval_count, 1)
    widths = np.diff(np.sort(values)[::stride]).clip(min=1e-9 * np.ptp(values) + 1e-30)
    return float(np.square(np.diff(np.log(widths))).mean() / (2 * polygamma(1, stride)))


def _compute_spread_score(components: Matrix, labels: Matrix) -> float:
    """Return the last column's excess variance among rows with equal `labels`, in standard errors."""
    classes = np.unique(labels, axis=0, return_inverse=True)[1].ravel()
    counts = np.bincount(classes)
    variances = [np.var(item - (np.bincount(classes, item) / counts)[classes]) for item in components.T]
    noise_variance = max(float(np.median(variances)), 1e-12)
    return float((variances[-1] / noise_variance - 1) * np.sqrt((len(classes) - len(counts)) / 2))


def _compute_relative_gap(points: Matrix, labels: Matrix, row_count: int) -> float:
    """Return the longest step that links the means of `points` with similar `labels`, as a fraction of their extent.

    Each of the first `row_count` rows has one group. Its variance beyond the noise lengthens its steps, so groups that
    mix two scenes do not link them.
    """
    label_distances = compute_squared_distances(labels.astype(np.float64), np.arange(row_count))
    members = label_distances.argsort(axis=1, kind="stable")[:, : PARAMETERS.group_size]
    # In units of each column's noise, no column hides the gaps in the others.
    points = points / np.maximum(np.median(points[members].std(axis=1), axis=0), 1e-3 * points.std(axis=0))
    groups = points[members]
    variances = groups.var(axis=1, ddof=1).sum(axis=1)
    spreads = (variances - points.shape[1] * np.median(np.linalg.eigvalsh(np.cov(points.T)))).clip(min=0)
    distances = squareform(pdist(groups.mean(axis=1), "sqeuclidean"))
    tree = linkage(squareform(distances + spreads + spreads[:, None], checks=False), "single")
    step = tree[tree[:, 3] >= PARAMETERS.min_route_fraction * row_count][0, 2]
    components = fcluster(tree, step, "distance")
    is_linked = components == np.bincount(components).argmax()
    extent = distances[is_linked][:, is_linked].max()
    return float(np.sqrt(step / extent)) if extent else np.inf


def _count_scenes_above_floor(points: Matrix, label_basis: Matrix) -> float:
    row_count, value_count = points.shape
    residuals, residual_rank = points - label_basis @ (label_basis.T @ points), row_count - 1 - label_basis.shape[1]
    residual_variances = np.linalg.eigvalsh(residuals.T @ residuals / residual_rank)
    # By the Marchenko-Pastur law, white noise has these multiples of its variance as lower quartile and minimum.
    spread = (value_count / residual_rank) ** 0.5
    noise_variance = float(np.quantile(residual_variances, 0.25)) / (1 - 0.8 * spread)
    min_variance = PARAMETERS.min_flatness * (1 - spread) ** 2 * noise_variance
    variances, vectors = np.linalg.eigh(points.T @ points / (row_count - 1))
    edge = (1 + (value_count / row_count) ** 0.5) ** 2
    edge_deviation = (row_count**-0.5 + value_count**-0.5) ** (1 / 3) / (row_count**0.5 + value_count**0.5)
    is_white = variances[-1] <= variances.mean() * edge * (1 + PARAMETERS.min_structure_score * edge_deviation)
    if is_white or residual_variances[0] <= max(min_variance, 1e-12 * variances[-1]):
        return np.inf
    values = points @ vectors[:, variances >= min(noise_variance * edge, variances[-1])]
    return float(np.sum(1 / (2 * overlap.count_neighbours(values, noise_variance)[0] - 1)))
