"""Counts the overlapping scenes of short readings, such as positions, whose spectrum `overlap.py` cannot use.

The noise of so few values shows only as a floor: after the labels' linear effect is removed, the least eigenvalues of
the covariance are equal. Precise readings have no such floor. Rows that have one may be repeats, so they count as the
few groups that their noise lets one tell apart, even if they are independent samples of a noisy road.
journal/bugs/noisy-positions-count-as-distinct.md has the measurements.
"""

from dataclasses import dataclass

import numpy as np

from sheafmesh.data import overlap
from sheafmesh.data.dependence import Matrix


@dataclass(frozen=True)
class NoiseFloorParameters:
    """The constants of `count_short_scenes` and `may_hide_repeats`."""

    # With fewer values, fresh readings are as near to an attack's estimates as the stored ones.
    min_value_count: int = 6
    # With fewer rows, chance gives precise readings a floor, and takes it from noisy repeats.
    min_row_count: int = 64
    min_rows_per_value: int = 2  # That remain after the regression on the labels.
    # The least eigenvalue, as a fraction of that of white noise. Features that determine a class have about 0.5.
    min_flatness: float = 0.6
    # The greatest eigenvalue's excess over that of white rows, in units of the Tracy-Widom distribution.
    min_structure_score: float = 3.0
    # No attack gains its limit on more scenes than this, so such rows need not be told from independent samples.
    max_scene_count: float = 40.0


PARAMETERS = NoiseFloorParameters()


def may_hide_repeats(points: Matrix, distinct_count: int) -> bool:
    """Return whether `points` are short readings that could be noisy repeats of a few scenes."""
    is_few = len(points) < PARAMETERS.min_row_count or distinct_count <= PARAMETERS.max_scene_count
    return is_few and len(points) > 0 and _is_short(_select_varying_columns(points))


def count_short_scenes(points: Matrix, labels: Matrix) -> float:
    """Return the number of groups of `points` that differ only by white noise, or infinity if they are many.

    The noise may be white in the readings' own units, or in those of each column's part that `labels` do not explain.
    """
    points = _select_varying_columns(points)
    row_count, value_count = points.shape
    max_label_rank = row_count - PARAMETERS.min_rows_per_value * value_count
    if not _is_short(points) or max_label_rank < 0:
        return np.inf
    vectors, singular_values, _ = np.linalg.svd(labels - labels.mean(axis=0), full_matrices=False)
    label_basis = vectors[:, singular_values > 1e-6 * singular_values[0]][:, :max_label_rank]
    centred = points - points.mean(axis=0)
    residuals = centred - label_basis @ (label_basis.T @ centred)
    residual_rank = row_count - 1 - label_basis.shape[1]

    count = np.inf
    is_measured = ((points > points.min(axis=0)) & (points < points.max(axis=0))).any(axis=0)  # A flag has no noise.
    if _is_short(points[:, is_measured]) and not is_white(points):
        count = _count_scenes_above_floor(centred[:, is_measured], residuals[:, is_measured], residual_rank)
    if not is_white(points / np.linalg.norm(points, axis=0)):
        units = np.maximum(residuals.std(axis=0), 1e-6 * centred.std(axis=0))
        count = min(count, _count_scenes_above_floor(centred / units, residuals / units, residual_rank))
    return count if count <= min(PARAMETERS.max_scene_count, row_count / 2) else np.inf


def _select_varying_columns(points: Matrix) -> Matrix:
    return points[:, np.ptp(points, axis=0) > 0]


def _is_short(points: Matrix) -> bool:
    return bool(PARAMETERS.min_value_count <= points.shape[1] < overlap.PARAMETERS.min_value_count)


def is_white(points: Matrix) -> bool:
    """Return whether the rows are white about the origin, and so hold no scene. A common mean may be a scene."""
    row_count, value_count = points.shape
    moments = np.linalg.eigvalsh(points.T @ points / row_count)
    edge_deviation = (row_count**-0.5 + value_count**-0.5) ** (1 / 3) / (row_count**0.5 + value_count**0.5)
    margin = 1 + PARAMETERS.min_structure_score * edge_deviation
    return bool(moments[-1] <= moments.mean() * _compute_edge(points) * margin)


def _compute_edge(points: Matrix) -> float:
    """Return the greatest eigenvalue of white rows of this shape, in units of their variance (Marchenko-Pastur)."""
    return float((1 + (points.shape[1] / len(points)) ** 0.5) ** 2)


def _count_scenes_above_floor(points: Matrix, residuals: Matrix, residual_rank: int) -> float:
    residual_variances = np.linalg.eigvalsh(residuals.T @ residuals / residual_rank)
    # By the Marchenko-Pastur law, white noise has these multiples of its variance as lower quartile and minimum.
    spread = (points.shape[1] / residual_rank) ** 0.5
    noise_variance = float(np.quantile(residual_variances, 0.25)) / (1 - 0.8 * spread)
    min_variance = PARAMETERS.min_flatness * (1 - spread) ** 2 * noise_variance
    variances, vectors = np.linalg.eigh(points.T @ points / (len(points) - 1))
    if residual_variances[0] <= max(min_variance, 1e-12 * variances[-1]):
        return np.inf
    values = points @ vectors[:, variances >= min(noise_variance * _compute_edge(points), variances[-1])]
    return float(np.sum(1 / (2 * overlap.count_neighbours(values, noise_variance)[0] - 1)))
