"""Estimates the powers of the beams that a partial sweep did not measure.

Unless `templates.py` completes a row, its powers are a Gaussian process over the beam index, with the kernel
exp(-d^2 / (2 width^2)) and the row's floor as its mean.
The width with the least leave-one-out error on the measured powers is used, so a codebook that is not
numbered by angle gets no interpolation. journal/partial-sweeps.md has the alternatives.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.beam.templates import copy_similar_sweeps

KERNEL_WIDTHS_BEAMS = (0.1, 1.0, 2.0, 4.0, 8.0)
NOISE_VARIANCE = 0.02  # Relative to the kernel's.
# The floor is the weakest measured power, up to this. A report of the strongest beams does not reach the true floor.
MAX_FLOOR = 0.5
MAX_FITTED_BEAM_COUNT = 16  # The strongest of a row. It bounds the cost of a solve.
MAX_SELECTION_ROW_COUNT = 128

Matrix = NDArray[np.float64]


class _Measurements(NamedTuple):
    """Each row's fitted beams, and their powers above its floor. Entries that only pad a row are not `is_measured`."""

    indices: NDArray[np.intp]
    is_measured: NDArray[np.bool_]
    values: Matrix

    def build_gram(self, kernel: Matrix) -> Matrix:
        is_pair = self.is_measured[:, :, None] & self.is_measured[:, None]
        gram = kernel[self.indices[:, :, None], self.indices[:, None]] * is_pair
        return np.asarray(gram + NOISE_VARIANCE * np.eye(self.indices.shape[1]))

    def compute_held_out_error(self, kernel: Matrix) -> float:
        """Values are centred, or any wide kernel would gain by estimating a row's mean."""
        means = self.values.sum(axis=1, keepdims=True) / self.is_measured.sum(axis=1, keepdims=True)
        precision, values = np.linalg.inv(self.build_gram(kernel)), (self.values - means) * self.is_measured
        residuals = np.vecdot(precision, values[:, None]) / precision.diagonal(axis1=1, axis2=2)
        return float(np.square(residuals).sum())


def complete_powers(labels: FloatArray) -> FloatArray:
    """Return `labels` with an estimate for each NaN of a labelled row, or the same array if there is none."""
    labels = copy_similar_sweeps(labels)
    is_missing = np.isnan(labels)
    if not len(rows := np.flatnonzero(is_missing.any(axis=1) & ~is_missing.all(axis=1))):
        return labels
    powers, is_missing = labels[rows].astype(np.float64), is_missing[rows]
    floors = np.nanmin(powers, axis=1, keepdims=True).clip(0, MAX_FLOOR)
    indices = np.argsort(-powers, axis=1)[:, : min(int((~is_missing).sum(axis=1).max()), MAX_FITTED_BEAM_COUNT)]
    values = np.take_along_axis(powers - floors, indices, axis=1)
    measurements = _Measurements(indices, ~np.isnan(values), np.nan_to_num(values))
    subset = _Measurements._make(item[:: -(-len(rows) // MAX_SELECTION_ROW_COUNT)] for item in measurements)
    distances = np.subtract.outer(beams := np.arange(labels.shape[1]), beams)
    kernels = (np.exp(-0.5 * np.square(distances / width).clip(max=100)) for width in KERNEL_WIDTHS_BEAMS)
    kernel = min(kernels, key=subset.compute_held_out_error)
    weights = np.zeros_like(powers)
    solutions = np.linalg.solve(measurements.build_gram(kernel), measurements.values[..., None])
    np.put_along_axis(weights, indices, solutions[..., 0], axis=1)
    completed = labels.copy()
    completed[rows] = np.where(is_missing, (floors + weights @ kernel).clip(min=0), powers)
    return completed
