"""Tests whether readings explain their labels, by the Hilbert-Schmidt criterion without its diagonal terms.

Each function returns a z-score. Its variance is estimated from the summed terms, so a few outliers cannot raise it.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Matrix = NDArray[np.floating[Any]]

# Principal components are damped above these multiples of the mean eigenvalue.
READING_RIDGE = 1.0
LABEL_RIDGE = 2.0


def score_rank_dependence(points: Matrix, labels: Matrix) -> float:
    """Use the ranks of `points`, since spikes such as a lidar's lost returns would hide a small object."""
    columns = zip(np.sort(points.T), points.T, strict=True)
    ranks = np.transpose(
        [order.searchsorted(values) + order.searchsorted(values, "right") for order, values in columns]
    )
    return _score_kernels(_compute_kernel(ranks), _compute_kernel(labels))


def score_whitened_dependence(points: Matrix, labels: Matrix) -> float:
    """Damp the largest principal components, since changes of the lighting would hide a small object."""
    if len(points) < 4:
        return 0.0
    return _score_kernels(
        _compute_whitened_kernel(points, READING_RIDGE), _compute_whitened_kernel(labels, LABEL_RIDGE)
    )


def _compute_kernel(values: Matrix) -> Matrix:
    values = values - values[0]  # Equal rows are then exactly 0.
    values = values - values.mean(axis=0)
    return np.asarray(values @ values.T)


def _compute_whitened_kernel(values: Matrix, ridge: float) -> Matrix:
    """Return a kernel whose rows sum to 0 without the diagonal, which makes the criterion unbiased."""
    kernel, row_count = _compute_kernel(values), len(values)
    kernel = np.linalg.solve(kernel + ridge * (np.trace(kernel) or 1) / min(values.shape) * np.eye(row_count), kernel)
    sums = (kernel.sum(axis=0) - kernel.diagonal()) / (row_count - 2)
    return np.asarray(kernel - sums - sums[:, None] + sums.sum() / (row_count - 1))


def _score_kernels(first: Matrix, second: Matrix) -> float:
    products = np.triu(first * second, 1)
    return float(products.sum() / (np.linalg.norm(products) or 1))
