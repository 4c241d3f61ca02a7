"""Tests whether the readings themselves tell the rows after a change point from those before it.

If they do, the later rows may be of another lane or road, and then contradict no earlier label. In each anchor's
neighbourhood, the statistic is Hotelling's T^2 between the two groups of observations, over its degrees of freedom.
It is about 1 if both have one distribution. The direction in which the earlier targets vary is left out, since more
traffic on one part of the same road separates nothing.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray

MAX_DIMENSION_COUNT = 4
MIN_VARIANCE_RATIO = 1e-8  # To the largest principal component. Less is rounding error.

# The standard errors by which a new road's rows must be further from the earlier road than the rows before them.
MIN_ROAD_START_Z_SCORE = 5.0

Matrix = NDArray[np.float64]


class Separation(NamedTuple):
    """Each anchor's statistic, and its effective number of observations, 1 / (1 / earlier + 1 / later)."""

    statistics: Matrix
    observation_counts: Matrix


def measure_separation(
    readings: FloatArray, targets: FloatArray, rows: NDArray[np.intp], earlier: FloatArray, later: FloatArray
) -> Separation:
    """`earlier` and `later` are the weights of the (anchors, neighbours) `rows` in the two groups."""
    earlier_counts, later_counts = (weights.sum(axis=1, dtype=np.float64) + 1e-9 for weights in (earlier, later))
    observation_counts = 1 / (1 / earlier_counts + 1 / later_counts)
    points = _project_readings(readings)[rows]
    if points.shape[2] < 2:
        return Separation(np.zeros(len(rows)), observation_counts)

    earlier_offsets = _centre_points(points, earlier)
    dense_weights = np.zeros((len(rows), points.shape[2], len(targets)), np.float32)
    np.put_along_axis(dense_weights, rows[:, None], (earlier[..., None] * earlier_offsets).mT, axis=2)
    label_covariances = dense_weights @ targets
    across_axes = np.linalg.eigh(label_covariances @ label_covariances.mT).eigenvectors[:, :, :-1]
    points = points @ across_axes

    weights = earlier + later
    offsets = _centre_points(points, weights)
    covariances = (weights[..., None] * offsets).mT @ offsets / (earlier_counts + later_counts)[:, None, None]
    covariances += MIN_VARIANCE_RATIO * np.eye(points.shape[2])
    differences = _average_points(offsets, later) - _average_points(offsets, earlier)
    squared_distances = np.vecdot(differences, np.linalg.solve(covariances, differences[..., None])[..., 0])
    return Separation(squared_distances * observation_counts / points.shape[2], observation_counts)


def find_road_start(distances: FloatArray, is_separated: NDArray[np.bool_]) -> int:
    """Return the first row of the other road, or 0 unless some rows of `is_separated` clearly precede it.

    A road that opens beside a changed area makes the test separate that area's rows too. `distances` has each row's
    distance from the earlier road. Its rank among those of that road's rows rises when the other one starts.
    """
    rows, own_distances = np.flatnonzero(is_separated), np.sort(distances[~is_separated])
    if len(rows) < 2:
        return 0
    sums = np.cumsum(own_distances.searchsorted(distances[rows]) / len(own_distances))
    counts = np.arange(1, len(rows))
    earlier_means, later_means = sums[:-1] / counts, (sums[-1] - sums[:-1]) / counts[::-1]
    z_scores = (later_means - earlier_means) / np.sqrt((1 / counts + 1 / counts[::-1]) / 12)
    index = int(z_scores.argmax())
    return int(rows[index + 1]) if z_scores[index] > MIN_ROAD_START_Z_SCORE else 0


def _project_readings(readings: FloatArray) -> Matrix:
    """Return the leading principal components, in units of the first one's deviation."""
    centred = readings - readings.mean(axis=0, dtype=np.float64)
    variances, axes = np.linalg.eigh(centred.T @ centred / len(centred))
    kept = np.flatnonzero(variances > MIN_VARIANCE_RATIO * variances[-1])[-MAX_DIMENSION_COUNT:]
    return np.asarray(centred @ axes[:, kept] / np.sqrt(max(variances[-1], 1e-30)))


def _centre_points(points: Matrix, weights: FloatArray) -> Matrix:

    return np.asarray(points - _average_points(points, weights)[:, None])


def _average_points(points: Matrix, weights: FloatArray) -> Matrix:
    return np.asarray((weights[:, None] @ points)[:, 0] / (weights.sum(axis=1, keepdims=True) + 1e-9))
