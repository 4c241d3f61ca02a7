"""Tells the pretrained layers of a module from the randomly initialised ones.

The weights decide, since a file of pretrained weights also holds new layers, such as a projection after a backbone, and
a factory may load a backbone by itself. A matrix is trained if its spectrum is not that of independent values, or if
its values are not distributed as the factory initialises them.
"""

import math
from collections.abc import Mapping

import torch
from torch import Tensor, nn

from sheafmesh.model.parameters import SCALES

_POWER_ITERATION_COUNT = 20
_MIN_SAMPLE_SIZE, _MAX_SAMPLE_SIZE = 256, 2**14
# With these, each test mistakes a random matrix for a trained one with a probability under 10^-4.
_CRITICAL_VALUE = 2.3
_BOUND_TOLERANCE = 0.05
_MAX_UNIFORM_PEAK_RATIO = 1.9  # The largest value over the standard deviation is sqrt(3) for a uniform distribution.


def sample_matrices(module: nn.Module) -> dict[Tensor, Tensor]:
    """Return sorted values of each parameter of two or more axes."""
    return {tensor: _sample_values(tensor) for tensor in module.parameters() if tensor.ndim >= 2}


def find_pretrained_layers(module: nn.Module, factory_values: Mapping[Tensor, Tensor]) -> set[str]:
    """Return the names of the layers before the first matrix from which on all are random.

    `factory_values` is the result of `sample_matrices` before any file was loaded.
    """
    names: set[str] = set()
    following_names = []  # Layers without a matrix belong to the matrix before them.
    for name, layer in reversed(list(module.named_modules())):
        following_names.append(name)
        if matrices := [tensor for tensor in layer.parameters(recurse=False) if tensor.ndim >= 2 and tensor.numel()]:
            if names or any(
                _has_trained_spectrum(m) or _has_other_distribution(m, factory_values[m]) for m in matrices
            ):
                names.update(following_names)
            following_names.clear()
    return names.union(following_names) if names else names


def has_trained_statistics(layer: nn.Module) -> bool:
    """Return whether `layer` is a normalisation layer whose running variances have been estimated."""
    variances = getattr(layer, "running_var", None)
    return isinstance(variances, Tensor) and bool((variances != 1).any())


def _sample_values(tensor: Tensor) -> Tensor:
    return tensor.detach().real.flatten()[:: tensor.numel() // _MAX_SAMPLE_SIZE + 1].float().sort().values


def _has_other_distribution(tensor: Tensor, expected: Tensor) -> bool:
    """Apply the Kolmogorov-Smirnov test. A uniform initialisation also has bounds, which any training crosses."""
    values = _sample_values(tensor)
    if len(values) < _MIN_SAMPLE_SIZE:
        return False
    rank_differences = torch.searchsorted(values, values) - torch.searchsorted(expected, values)
    bound = float(expected.abs().max())
    is_uniform = bound < _MAX_UNIFORM_PEAK_RATIO * float(expected.std())
    exceeds_bound = is_uniform and float(values.abs().max()) > (1 + _BOUND_TOLERANCE) * bound
    return exceeds_bound or int(rank_differences.abs().max()) > _CRITICAL_VALUE * math.sqrt(2 * len(values))


def _has_trained_spectrum(tensor: Tensor) -> bool:
    """Return whether the largest singular value is beyond that of independent random values."""
    matrix = tensor.detach().real.flatten(1).float()
    matrix = matrix - matrix.mean()
    vector = matrix[matrix.norm(dim=1).argmax()]
    for _ in range(_POWER_ITERATION_COUNT):
        vector = nn.functional.normalize(matrix @ vector @ matrix, dim=0, eps=1e-30)
    limit = sum(map(math.sqrt, matrix.shape)) + SCALES.trained_spectrum_margin
    return float((matrix @ vector).norm()) > limit * float(matrix.square().mean().sqrt())
