"""Counts scenes that have only a few noisy frames each, which are too few for a cluster or a principal component.

Two rows are frames of one scene if they share fine detail, and their difference is white. Independent samples of nearly
the same state share only their coarse structure. journal/scene-count.md has the measurements.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy.fft import dctn
from scipy.special import ndtri

from sheafmesh.data import overlap
from sheafmesh.data.dependence import Matrix

Indices = NDArray[np.intp]


@dataclass(frozen=True)
class RepeatParameters:
    """The constants of `count_repeated_scenes`."""

    # In median deviations of a cell.
    max_deviation_ratio: float = 5.0
    # A frequency is coarse structure if its variance exceeds the median by this many standard errors.
    min_coarse_score: float = 4.0
    # The fraction of the rows that chance may give a repeat: to show that there are repeats, and then to count them.
    chance_fractions: tuple[float, float] = (0.01, 0.2)
    # The z-score from which a difference has the spectrum of the scenes, and not that of white noise.
    max_structure_score: float = 3.5
    # If repeats remove less than this fraction of the rows, they are taken for chance.
    min_repeat_fraction: float = 0.1


PARAMETERS = RepeatParameters()
_NORMAL_MEDIAN_DEVIATION = 0.6745
_SAMPLED_ROW_COUNT = 64


def count_repeated_scenes(cells: Matrix) -> float:
    """Return the number of scenes, or infinity if few rows repeat. `cells` has a row axis and then a reading's axes."""
    row_count = len(cells)
    if row_count < overlap.PARAMETERS.min_row_count or cells[0].size < overlap.PARAMETERS.min_value_count:
        return np.inf
    if np.mean(cells[1:] == cells[:-1]) >= 0.5:  # Sparse readings have no noise, and share detail by chance.
        return np.inf
    deviations = cells - cells.mean(axis=0)
    deviations /= np.abs(deviations).max()
    # Heavy-tailed noise would correlate the rows that have a spike in the same cell.
    center = np.median(deviations, axis=0)
    limit = PARAMETERS.max_deviation_ratio * np.median(np.abs(deviations - center), axis=0)
    spectra, clipped_spectra = map(_compute_spectra, (deviations, (deviations - center).clip(-limit, limit)))
    variances = spectra.var(axis=0).clip(min=1e-20)
    is_detail = variances <= np.median(variances) * (1 + PARAMETERS.min_coarse_score * (2 / row_count) ** 0.5)
    scores = _score_correlations(clipped_spectra[:, is_detail])
    first, second = np.nonzero(np.triu(scores > -ndtri(PARAMETERS.chance_fractions[1] / row_count), 1))
    is_white = _is_difference_white(spectra, variances, first, second)
    is_certain = is_white & (scores[first, second] > -ndtri(PARAMETERS.chance_fractions[0] / row_count))
    repeat_counts = np.bincount(np.concatenate([first[is_certain], second[is_certain]]), minlength=row_count)
    if np.sum(1 / (1 + repeat_counts)) > (1 - PARAMETERS.min_repeat_fraction) * row_count:
        return np.inf
    repeats = np.eye(row_count, dtype=np.float32)
    repeats[first, second] = repeats[second, first] = is_white
    # Two rows with two repeats in common are repeats too. Chance seldom gives both.
    return float(np.sum(1 / np.count_nonzero(repeats + (repeats @ repeats >= 2), axis=1)))


def _compute_spectra(cells: Matrix) -> Matrix:
    spectra = dctn(cells - cells.mean(axis=0), norm="ortho", axes=range(1, cells.ndim))
    return np.asarray(spectra.reshape(len(cells), -1), np.float32)


def _score_correlations(points: Matrix) -> Matrix:
    """Return the z-score of each pair's cosine among all cosines. Those of features of low rank spread widely."""
    points = points / np.linalg.norm(points, axis=1, keepdims=True).clip(min=1e-20)
    cosines = points @ points.T
    center = np.median(sample := cosines[:_SAMPLED_ROW_COUNT])
    deviation = max(float(np.median(np.abs(sample - center))) / _NORMAL_MEDIAN_DEVIATION, points.shape[1] ** -0.5)
    return np.asarray((cosines - center) / deviation)


def _is_difference_white(spectra: Matrix, variances: Matrix, first: Indices, second: Indices) -> NDArray[np.bool_]:
    """Return whether each pair's difference has no more energy at the frequencies with more variance."""

    def sum_squared_differences(weights: Matrix | float) -> Matrix:
        products = (spectra * weights) @ spectra.T
        return np.asarray(products[first, first] + products[second, second] - 2 * products[first, second]).clip(min=0)

    noise_fractions = np.minimum(np.median(variances) / variances, 1)
    weights = noise_fractions.mean() - noise_fractions
    deviations = sum_squared_differences(1 / len(weights)) * np.sqrt(2 * weights @ weights)
    return np.asarray(sum_squared_differences(weights) <= PARAMETERS.max_structure_score * deviations)
