"""Counts the overlapping scenes of short readings, such as positions, whose spectrum `overlap.py` cannot use.

The noise of so few values shows only as a floor: after the labels' linear effect is removed, the least eigenvalues of
the covariance are equal. Precise readings have no such floor, nor have independent features that determine their
labels. journal/bug-noisy-positions-count-as-distinct.md has the measurements.
"""

from dataclasses import dataclass

import numpy as np

from sheafmesh.data import overlap
from sheafmesh.data.dependence import Matrix


@dataclass(frozen=True)
class NoiseFloorParameters:
    """The constants of `count_short_scenes`."""

    # With fewer values, fresh readings are as near to an attack's estimates as the stored ones.
    min_value_count: int = 6
    min_rows_per_value: int = 2
    # The least eigenvalue, as a fraction of that of white noise. Independent positions reach 0.2.
    min_flatness: float = 0.7
    # The greatest eigenvalue's excess over that of white rows, in units of the Tracy-Widom distribution.
    min_structure_score: float = 3.0
    # No attack gains its limit on more scenes than this, so such rows need not be told from independent samples.
    max_scene_count: float = 40.0


PARAMETERS = NoiseFloorParameters()


def count_short_scenes(points: Matrix, labels: Matrix) -> float:
    """Return the number of groups of `points` that differ only by white noise, or infinity if they are many.

    The noise may be white in the readings' own units, or in each column's standard deviations.
    """
    points = points[:, np.ptp(points, axis=0) > 0]
    row_count, value_count = points.shape
    max_label_rank = row_count - PARAMETERS.min_rows_per_value * value_count
    if not PARAMETERS.min_value_count <= value_count < overlap.PARAMETERS.min_value_count or max_label_rank < 0:
        return np.inf
    vectors, singular_values, _ = np.linalg.svd(labels - labels.mean(axis=0), full_matrices=False)
    label_basis = vectors[:, singular_values > 1e-6 * singular_values[0]][:, :max_label_rank]
    views = points - points.mean(axis=0), overlap.standardize_columns(points)
    count = min(_count_scenes_above_floor(values, label_basis) for values in views)
    return count if count <= min(PARAMETERS.max_scene_count, row_count / 2) else np.inf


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
