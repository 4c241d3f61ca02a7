"""Turns gradients into the directions of local steps. Only a new CNN gains from 2 and 3 (journal/shared-encoder.md).

1. Nesterov momentum within a series of steps.
2. Each column of a matrix is divided by the root of its mean square, so that a rarely active input, such as a marker
   in a sparse lidar grid, learns as fast as the others.
3. The singular values are raised to a small power, since a fixed background dominates the gradient.
"""

from typing import Any

import numpy as np
import torch

from sheafmesh.model.device import Vector, upload_vector
from sheafmesh.model.parameters import STEPS
from sheafmesh.model.state import EncoderLayout, split_matrices

_EPSILON = 1e-30
# The momentum's four passes over a block stay in a core's cache. A large encoder's whole vector would not.
_CPU_BLOCK_SIZE = 2**15


class Preconditioner:
    """Holds the momentum and the columns' second moments. With an empty `layout`, it applies only the momentum.

    On the CPU, the momentum may have `is_half_precision` between the steps.
    """

    def __init__(self, layout: EncoderLayout, device: str = "cpu", is_half_precision: bool = False) -> None:
        self._layout, self._is_half_precision = layout, is_half_precision
        self._momentum: Vector = None
        self._second_moments = [upload_vector(np.zeros(count, np.float32), device) for _, count in layout]

    def transform_gradient(self, gradient: Vector, is_last_step: bool, decay: float = STEPS.momentum) -> None:
        """Replace `gradient`, whose norm is 1, by the step's direction. `decay` is that of the momentum."""
        is_first_step = self._momentum is None
        momentum = self._momentum
        if is_first_step:
            momentum = gradient.astype(np.float16) if self._is_half_precision else gradient + 0
        block_size = len(gradient) if isinstance(gradient, torch.Tensor) else _CPU_BLOCK_SIZE
        for start in range(0, len(gradient), block_size):
            gradient_block, momentum_block = gradient[start : start + block_size], momentum[start : start + block_size]
            if self._is_half_precision:
                momentum_block = momentum_block.astype(np.float32)
            if not is_first_step:
                momentum_block *= decay
                momentum_block += gradient_block
            if self._is_half_precision:
                momentum[start : start + block_size] = momentum_block
            gradient_block += decay * momentum_block
        self._momentum = None if is_last_step else momentum
        for matrix, moments in zip(split_matrices(gradient, self._layout), self._second_moments, strict=True):
            if min(matrix.shape) > 1:
                _equalize_columns(matrix, moments)
                _flatten_spectrum(matrix)


def _equalize_columns(matrix: Vector, moments: Vector) -> None:
    """Update `moments` and `matrix` in place. The norm of `matrix` is unchanged."""
    library: Any = torch if isinstance(matrix, torch.Tensor) else np
    squares = library.einsum("ij,ij->j", matrix, matrix)
    moments *= STEPS.second_moment_decay
    moments += squares
    gains = 1 / (moments + STEPS.column_damping * moments.mean() + _EPSILON)
    matrix *= library.sqrt(gains * (squares.sum() / (squares @ gains + _EPSILON)))


def _flatten_spectrum(matrix: Vector) -> None:
    """The largest singular value is unchanged."""
    side = torch.as_tensor(matrix if matrix.shape[0] <= matrix.shape[1] else matrix.T)
    eigenvalues, vectors = (part.float() for part in torch.linalg.eigh((side @ side.T).double()))
    ratios = eigenvalues.clamp(min=0) / eigenvalues[-1].clamp(min=_EPSILON)
    gains = (ratios + STEPS.spectrum_damping) ** ((STEPS.spectrum_exponent - 1) / 2)
    side.copy_((vectors * gains) @ vectors.T @ side)
