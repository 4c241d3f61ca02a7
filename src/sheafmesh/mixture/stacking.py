"""The rule for the served model: stacking on held-out rows (Breiman, Stacked Regressions, 1996).

A node serves `sum(w[k] * outputs[k])`. Index 0 is its current model, and the other indices are frozen models. For each
task and subset of sensors, the weights minimise

    |sum(w[k] * residuals[k])|^2 + PRIOR_ROW_COUNT * |w - prior|^2,    for w >= 0 with sum 1,

over the node's own held-out rows and, with a limited weight, those of the nodes nearby. journal/mixture.md gives the
reasons for the constants.

    >>> residuals = np.array([[[1.0]] * 50, [[3.0]] * 50])
    >>> compute_weights(compute_error_model(residuals, 1.0), prior=np.array([0.5, 0.5])).tolist()
    [1.0, 0.0]
"""

import math
from collections.abc import Sequence
from itertools import combinations
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

PRIOR_ROW_COUNT = 5
POOLED_ROW_COUNT = 30  # Sites differ, so all rows of other nodes count as at most this many of the node's own.
MAX_ERROR_RATIO = 10  # Of two models. On a few rows, one can be nearly exact by chance.
MIN_VARIANCE_ROW_COUNT = 3
MIN_WEIGHT = 0.1  # A smaller weight is not worth a forward pass, and becomes 0.


class Gain(NamedTuple):
    """How the current model compares with one frozen model, on `row_count` independent rows.

    With the weight v on the frozen model, the relative squared error changes by `2 * slope * v + curvature * v**2`.
    `points` is the current model's score minus the frozen one's. It does not enter the weights.
    A rollout's gain also has the 95% margins of `points` and `error_gain`, and the `direction` of `pool.py`.
    """

    row_count: float = 0.0
    slope: float = 0.0
    curvature: float = 0.0
    points: float = 0.0
    margin: float = 0.0
    error_margin: float = 0.0
    direction: bytes = b""

    @property
    def error_gain(self) -> float:
        """The frozen model's squared error minus the current one's, as a fraction of the lower one."""
        return 2 * self.slope + self.curvature


class ErrorModel(NamedTuple):
    """With the weights v on the frozen models, the error is `row_count * (2 * slopes @ v + v @ curvatures @ v)`."""

    row_count: float
    slopes: Array  # (frozen models,). `add_pooled_gains` sums them over the rows.
    curvatures: Array  # (frozen models, frozen models)
    dimension_count: float = 1.0  # The independent observations in one row, which has many targets.
    unexplained_fraction: float = 1.0  # The unit of the errors, as a fraction of the targets' variance.

    def get_gain(self, index: int) -> Gain:
        """Return the terms of the frozen model at `index` alone."""
        return Gain(self.row_count, float(self.slopes[index]), float(self.curvatures[index, index]))


def compute_error_model(
    residuals: NDArray[np.floating], independence: float, target_variance: float = 0.0
) -> ErrorModel:
    """Summarise `residuals` of shape (models, rows, targets). The other arguments are as in `Residuals`."""
    flat = residuals.reshape(len(residuals), -1).astype(np.float64)
    errors, changes = np.square(flat).sum(axis=1), flat[1:] - flat[0]
    unit = max(errors.min(), errors.max() / MAX_ERROR_RATIO)
    if not 0 < unit < np.inf:
        return ErrorModel(0.0, np.zeros(len(changes)), np.zeros((len(changes), len(changes))))
    slopes, curvatures = changes @ flat[0] / unit, changes @ changes.T / unit
    row_count, dimension_count = residuals.shape[1], _estimate_dimension_count(residuals)
    unexplained_fraction = float(unit / (row_count * target_variance)) if target_variance else 1.0
    return ErrorModel(row_count * independence, slopes, curvatures, dimension_count, unexplained_fraction)


def _estimate_dimension_count(residuals: NDArray[np.floating]) -> float:
    """Return the variance that a row's error gain would have with a single target, over its actual variance."""
    _, row_count, target_count = residuals.shape
    if row_count < MIN_VARIANCE_ROW_COUNT or len(residuals) < 2:
        return 1.0
    errors = np.square(residuals, dtype=np.float64).sum(axis=2)
    scalar_variance = 4 * np.square(residuals[1:] - residuals[0]).sum(axis=2).mean() * errors[0].mean()
    variance = (errors[1:] - errors[0]).var(axis=1, ddof=1).mean()
    return float(np.clip(scalar_variance / max(variance, 1e-30), 1, target_count))


def limit_pooled_rows(gain: Gain) -> Gain:
    """Return the `gain` of other nodes with the row count that it has beside this node's own rows."""
    return gain._replace(row_count=gain.row_count * POOLED_ROW_COUNT / (gain.row_count + POOLED_ROW_COUNT))


def add_pooled_gains(own: ErrorModel, gains: Sequence[Gain]) -> ErrorModel:
    """Return the sum of `own` and each frozen model's pooled gain. How those models correlate is taken from `own`."""
    row_counts, slopes, curvatures = np.array([limit_pooled_rows(gain)[:3] for gain in gains]).T
    norms = np.sqrt(own.curvatures.diagonal()) + 1e-30
    correlations = own.curvatures / np.outer(norms, norms)
    np.fill_diagonal(correlations, 1)
    scales = np.sqrt(row_counts * curvatures)
    pooled_curvatures = correlations * np.outer(scales, scales)
    total_slopes = own.row_count * own.slopes + row_counts * slopes
    return ErrorModel(1.0, total_slopes, own.row_count * own.curvatures + pooled_curvatures, own.dimension_count)


def compute_weights(errors: ErrorModel, prior: Array, has_current: bool = True) -> Array:
    """Return the weights of all models. Each is 0 or at least `MIN_WEIGHT`, and the first is 0 unless `has_current`.

    A frozen model whose prior has faded gets a weight only if it is no worse than the current one.
    """
    size = len(prior)
    matrix, vector = PRIOR_ROW_COUNT * np.eye(size), PRIOR_ROW_COUNT * prior
    matrix[1:, 1:] += errors.row_count * errors.dimension_count * errors.curvatures
    vector[1:] -= errors.row_count * errors.dimension_count * errors.slopes
    indices = [0] * has_current + [
        index
        for index in range(1, size)
        if not has_current or prior[index] >= MIN_WEIGHT or errors.get_gain(index - 1).error_gain <= 0
    ]
    weights = _minimize_on_simplex(matrix, vector, indices)
    while (is_small := (weights > 0) & (weights < MIN_WEIGHT)).any():
        indices.remove(int(np.where(is_small, weights, 1).argmin()))
        weights = _minimize_on_simplex(matrix, vector, indices)
    return weights


def compute_loss_bound(row_count: float) -> float:
    """Return the points by which 95% of the nodes with `row_count` independent rows end below their best model at most.

    The bound is calibrated on simulated fleets (benchmarks/mixture_bound.py), not proved.
    """
    return max(2.0, 20 / math.sqrt(row_count + PRIOR_ROW_COUNT))


def _minimize_on_simplex(matrix: Array, vector: Array, indices: Sequence[int]) -> Array:
    """Return the w >= 0 with sum 1, and 0 outside `indices`, that minimises `w @ matrix @ w - 2 * vector @ w`."""
    solutions = []
    for support_size in range(len(indices), 0, -1):
        for support in map(list, combinations(indices, support_size)):
            system = np.ones((support_size + 1, support_size + 1))
            system[:-1, :-1], system[-1, -1] = matrix[support][:, support], 0
            weights = np.zeros(len(vector))
            weights[support] = np.linalg.solve(system, np.append(vector[support], 1))[:-1]
            if weights.min() >= 0:
                if support_size == len(indices):
                    return weights
                solutions.append(weights)
    return min(solutions, key=lambda weights: float(weights @ matrix @ weights - 2 * vector @ weights))
