"""Counts the scenes of readings whose noise is so heavy that repeats cannot be told from distinct samples.

Such scenes overlap, so `clusters.py` isolates none. They still leak, since an update averages the rows that have
similar labels, which removes their noise. Rows therefore count as one scene if their principal components differ by
no more than the noise. No test depends on the kind of label. journal/scene-count.md has the measurements.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.data.dependence import Matrix
from sheafmesh.data.duplicates import compute_squared_distances


@dataclass(frozen=True)
class OverlapParameters:
    """The constants of this module's tests."""

    # With less of the variance in noise, scenes are isolated, and rows that overlap are those of a moving object.
    min_noise_fraction: float = 0.7
    # The spectrum of fewer rows or values does not show the noise. `noise_floor.py` counts shorter readings.
    min_row_count: int = 16
    min_value_count: int = 32
    # Independent samples of a noisy sensor overlap in groups of up to 2.3 rows on average.
    min_scene_size: float = 4.0
    # Smaller groups count too if twice the squared radius makes them only this much larger. A route's grow by 1.41.
    min_separate_scene_size: float = 1.75
    max_size_growth: float = 1.25
    # In variances of one value. The best of 24 independent features, as a label, explains 3.8.
    max_white_explained_variance: float = 4.0
    min_reduction_score: float = 4.0  # A z-score.
    max_shift_count: int = 2


PARAMETERS = OverlapParameters()


class _Components(NamedTuple):
    """The fraction of some rows' variance that is white, and each row's principal components above that noise."""

    noise_fraction: float
    values: Matrix


def standardize_columns(values: Matrix) -> Matrix:
    """Return the columns of `values` that vary, each with mean 0 and variance 1."""
    values = values[:, np.ptp(values, axis=0) > 0]
    values = (values - values.mean(axis=0)) / np.ptp(values, axis=0)
    return np.asarray(values / np.sqrt(np.square(values).sum(axis=0) / (len(values) - 1)))


def count_resolvable_scenes(points: Matrix, min_noise_fraction: float = PARAMETERS.min_noise_fraction) -> float:
    """Return the number of groups of standardised `points` that differ only by noise, or infinity if few rows do.

    Groups that merge into each other count only if that noise is at least `min_noise_fraction` of the variance.
    """
    if len(points) < PARAMETERS.min_row_count or points.shape[1] < PARAMETERS.min_value_count:
        return np.inf
    noise_fraction, values = _compute_components(points)
    half_sizes, sizes, wide_sizes = count_neighbours(values, noise_fraction)
    if noise_fraction >= min_noise_fraction and np.mean(1 / (2 * half_sizes - 1)) * PARAMETERS.min_scene_size <= 1:
        return float(len(points) / np.mean(2 * half_sizes - 1))
    count = float(np.sum(1 / sizes))
    is_separate = count <= PARAMETERS.max_size_growth * np.sum(1 / wide_sizes)
    return count if is_separate and count * PARAMETERS.min_separate_scene_size <= len(points) else np.inf


def count_neighbours(values: Matrix, noise_variance: float) -> list[NDArray[np.intp]]:
    """Return each row's count of rows within the median, the maximum and twice the maximum of a scene's distances."""
    # One scene's squared distances have a chi-squared distribution, whose cube root is normal (Wilson and Hilferty).
    variance = 2 / (9 * (rank := values.shape[1]))
    distances = compute_squared_distances(values.astype(np.float64), np.arange(len(values))) / (
        2 * noise_variance * rank
    )
    median, maximum = ((1 - variance + score * variance**0.5) ** 3 for score in (0, 2))
    return [(distances <= limit).sum(axis=1).clip(min=1) for limit in (median, maximum, 2 * maximum)]


def are_label_means_distant(points: Matrix, labels: Matrix) -> bool:
    """Return whether `labels`, which must vary, explain more of the standardised `points` than of any white rows."""
    labels = labels - labels.mean(axis=0)
    kernel = np.triu(labels @ labels.T, 1)
    variance = np.vdot(kernel, points @ points.T) / np.vdot(kernel, kernel) * labels.var(axis=0).sum()
    return bool(variance > PARAMETERS.max_white_explained_variance)


def is_white_part_informative(points: Matrix, labels: Matrix) -> bool:
    """Return whether `labels` depend on what looks like noise in the standardised `points`, as on independent features.

    Each row is projected on the direction that the others predict from its label. True noise keeps its variance there.
    """
    noise_fraction, values = _compute_components(points)
    points, labels = points - values @ np.linalg.lstsq(values, points)[0], labels - labels.mean(axis=0)
    directions = labels @ (labels.T @ points) - np.square(labels).sum(axis=1, keepdims=True) * points
    projections = np.vecdot(points, directions) / np.linalg.norm(directions, axis=1).clip(min=1e-300)
    max_ratio = 1 - PARAMETERS.min_reduction_score * (2 / len(points)) ** 0.5
    return bool(projections.var() < max_ratio * noise_fraction)


def list_shifted_parts(points: Matrix, row_count: int) -> list[NDArray[np.intp]]:
    """Return the `row_count` rows at each end of the leading principal components of the standardised `points`."""
    leading_values = _compute_components(points).values.T[-PARAMETERS.max_shift_count :]
    return [(sign * values).argsort()[:row_count] for values in leading_values for sign in (1, -1)]


def _compute_components(points: Matrix) -> _Components:
    """The noise follows from the median eigenvalue, by the Marchenko-Pastur law. At least one component is returned."""
    rank, size = sorted((len(points) - 1, points.shape[1]))
    is_tall = rank == points.shape[1]
    eigenvalues, vectors = np.linalg.eigh(points.T @ points if is_tall else points @ points.T)
    variance = max(float(np.median(eigenvalues[-rank:])) / (size - rank / 3), 1e-9)
    is_signal = eigenvalues >= min(variance * (size**0.5 + rank**0.5) ** 2, eigenvalues[-1])
    vectors, eigenvalues = vectors[:, is_signal], eigenvalues[is_signal].clip(min=1e-30)
    # A row's own noise has turned each component toward it, which would separate it from the repeats of its scene.
    shrinkage = 1 - variance * points.shape[1] / eigenvalues
    return _Components(variance, shrinkage * (points @ vectors if is_tall else vectors * np.sqrt(eigenvalues)))
