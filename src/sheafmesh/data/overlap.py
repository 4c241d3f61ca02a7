"""Counts the scenes of readings whose noise is so heavy that repeats cannot be told from distinct samples.

Such scenes overlap, so `clusters.py` isolates none. They still leak, since an update averages the rows that have
similar labels, which removes their noise. Rows therefore count as one scene if their principal components differ by
no more than the noise. No test depends on the kind of label. journal/scene-count.md has the measurements.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from sheafmesh.data.dependence import Matrix
from sheafmesh.data.duplicates import compute_squared_distances


@dataclass(frozen=True)
class OverlapParameters:
    """The constants of `count_resolvable_scenes` and `is_white_part_informative`."""

    # With less of the variance in noise, scenes are isolated, and rows that overlap are those of a moving object.
    min_noise_fraction: float = 0.7
    # The spectrum of fewer rows or values does not show the noise. Fresh readings of so few values are as near, too.
    min_row_count: int = 16
    min_value_count: int = 32
    # Independent samples of a noisy sensor overlap in groups of up to 2.3 rows on average.
    min_scene_size: float = 4.0
    min_reduction_score: float = 4.0  # A z-score.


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
    """Return the inverse of the probability that two of the standardised `points` differ only by noise.

    Return infinity if that noise is below `min_noise_fraction` of their variance, or few rows overlap.
    """
    if len(points) < PARAMETERS.min_row_count or points.shape[1] < PARAMETERS.min_value_count:
        return np.inf
    noise_fraction, values = _compute_components(points)
    if noise_fraction < min_noise_fraction:
        return np.inf
    # Half the pairs of one scene are within the median of a chi-squared distribution (Wilson and Hilferty).
    median_distance = 2 * noise_fraction * (rank := values.shape[1]) * (1 - 2 / (9 * rank)) ** 3
    is_near = compute_squared_distances(values, np.arange(len(values))) <= median_distance
    sizes = (2 * is_near.sum(axis=1) - 1).clip(min=1)
    return float(len(sizes) / sizes.mean()) if np.mean(1 / sizes) * PARAMETERS.min_scene_size <= 1 else np.inf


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


def _compute_components(points: Matrix) -> _Components:
    """The noise follows from the median eigenvalue, by the Marchenko-Pastur law. At least one component is returned."""
    rank, size = sorted((len(points) - 1, points.shape[1]))
    is_tall = rank == points.shape[1]
    eigenvalues, vectors = np.linalg.eigh(points.T @ points if is_tall else points @ points.T)
    variance = float(np.median(eigenvalues[-rank:])) / (size - rank / 3)
    is_signal = eigenvalues >= min(variance * (size**0.5 + rank**0.5) ** 2, eigenvalues[-1])
    vectors = vectors[:, is_signal]
    return _Components(variance, points @ vectors if is_tall else vectors * np.sqrt(eigenvalues[is_signal].clip(min=0)))
