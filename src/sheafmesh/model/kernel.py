"""A Gaussian kernel on two layers of `layers.py`, and the tuning of its hyperparameters.

For layer l of sensor s, d_ls is the squared distance between two rows over its mean. With the linear head's features x,

    k = x . x' + sum_l a_l exp(-mean_s g_ls d_ls).

The a, the g and the ridge minimise the logarithm of the leave-one-out error, under a log-normal prior. The Gaussian
part then becomes features by Nystrom's method, which is exact while every row is an inducing point.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from sheafmesh.data.duplicates import Digests
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.features import RIDGE


@dataclass(frozen=True)
class KernelParameters:
    """journal/kernel-head.md has the effect of each."""

    max_centre_count: int = 192  # Inducing points, which are also the rows for the tuning.
    jitter: float = 1e-3
    prior_precision: float = 0.7
    learning_rate: float = 0.15
    moment_rates: tuple[float, float] = (0.4, 0.1)
    first_step_count: int = 16
    # Stored centres serve while half of the new ones would lie within this fraction of the mean squared distance.
    max_centre_shift: float = 0.02
    # Or within this multiple of the centres' distance from each other, as new rows of the same site do.
    max_centre_spacing_ratio: float = 1.25
    max_prior_norm_ratio: float = 2.0  # Of the prior mean to the coupled head.


PARAMETERS = KernelParameters()
_MIN_EXPONENT = -40.0  # PyTorch's `exp` takes 12 times as long if it underflows.


class KernelPrior(NamedTuple):
    """The prior's a and g for consecutive layers from `first_layer` on. The last layer of all is used for both."""

    first_layer: int
    amplitudes: tuple[float, ...]
    widths: tuple[float, ...]


ENCODER_PRIOR = KernelPrior(0, amplitudes=(1.0, 0.3), widths=(1.0, 1.0))
# The narrow kernel follows the nearest samples where there are none.
READINGS_PRIOR = KernelPrior(2, amplitudes=(1.0, 0.1), widths=(1.0, 6.0))


class Kernel(NamedTuple):
    """`frames` are offsets and scales, (sensors, 2, layers, size). `centres` are (sensors, centres, layers, size)."""

    frames: Tensor
    centres: Tensor
    amplitudes: Tensor

    def evaluate_rows(self, layers: Tensor) -> Tensor:
        """Return the Gaussian part between the (rows, sensors, layers, size) `layers` and each centre."""
        return self.evaluate_scaled_rows((layers - self.frames[:, 0]) * self.frames[:, 1])

    def covers_rows(self, layers: Tensor) -> bool:
        """Return whether, for each sensor and layer, half of the rows lie near a centre."""
        if layers.transpose(0, 1).shape != self.centres.shape:
            return False
        rows = ((layers - self.frames[:, 0]) * self.frames[:, 1]).permute(1, 2, 0, 3)
        centres = self.centres.transpose(1, 2)
        shifts = torch.cdist(rows, centres).square().amin(dim=3).median(dim=2).values
        mean_distances = 2 * centres.var(dim=2).sum(dim=2)
        spacings = torch.cdist(centres, centres).square().kthvalue(2, dim=3).values.median(dim=2).values
        limits = (PARAMETERS.max_centre_shift * mean_distances).maximum(PARAMETERS.max_centre_spacing_ratio * spacings)
        return bool(((shifts <= limits) & (mean_distances > 0)).all())

    def evaluate_scaled_rows(self, scaled: Tensor) -> Tensor:
        """Like `evaluate_rows`, for rows in the frame of the centres."""
        rows, centres = scaled.permute(2, 0, 1, 3).flatten(2), self.centres.permute(2, 1, 0, 3).flatten(2)
        offsets = self.amplitudes.log()[:, None, None] - centres.square().sum(dim=2)[:, None]
        return sum_gaussians(rows, (2 * centres).mT, offsets)


def sum_gaussians(rows: Tensor, doubled_centres: Tensor, biases: Tensor) -> Tensor:
    """Return the (rows, centres) sums over the layers of exp(x . 2 c + bias - x . x).

    `rows` is (layers, rows, size), and `doubled_centres` is (layers, size, centres).
    """
    exponents = torch.bmm(rows, doubled_centres).add_(biases).sub_((rows * rows).sum(2, True))
    return exponents.clamp_min_(_MIN_EXPONENT).exp_().sum(dim=0)


class KernelFeatures(NamedTuple):
    """`values` are `kernel.evaluate_rows` times `whitening`. `tuning` is the state for the next round."""

    kernel: Kernel
    whitening: Tensor
    values: Tensor
    ridge: float
    tuning: FloatArray


def compute_kernel_features(
    prior: KernelPrior,
    features: Tensor,
    layers: Tensor,
    embedding_scales: FloatArray,
    targets: Tensor,
    tuning: FloatArray | None,
    step_count: int,
    row_keys: Digests,
    stored: Kernel | None = None,
) -> KernelFeatures:
    """Take `step_count` steps from the state `tuning`, and return the kernel's features of all rows.

    The centres are the rows with the least `row_keys`, so a new or removed row replaces at most one of them.
    Without a step, the `stored` kernel of that state is kept if it still covers those rows.
    """
    scales = torch.ones(layers.shape[2:]).index_put((torch.tensor(0),), torch.from_numpy(embedding_scales))
    used = slice(prior.first_layer, prior.first_layer + len(prior.widths))
    layers, scales = layers[:, :, used].expand(-1, -1, len(prior.widths), -1), scales[used]
    offsets = layers.mean(dim=0)
    variances = ((layers - offsets).square_().mean(dim=0) * scales.square()).sum(dim=2, keepdim=True)
    is_varying = variances > 1e-10 * offsets.square().sum(dim=2, keepdim=True) + 1e-30  # Beyond rounding errors.
    scales = torch.where(is_varying, scales * (2 * variances).rsqrt(), 0)
    shape = (3, layers.shape[1] + 1, len(prior.widths) + 1)
    state = torch.tensor(tuning) if tuning is not None and tuning.shape == shape else torch.zeros(shape)
    indices = torch.from_numpy(np.sort(row_keys.argsort()[: PARAMETERS.max_centre_count]))
    if step_count:
        rows = ((layers[indices] - offsets) * scales).permute(2, 1, 0, 3)
        problem = features[indices] @ features[indices].T, torch.cdist(rows, rows).square(), targets[indices]
        for _ in range(step_count):
            state = _take_step(state, _compute_gradient(prior, state[0], *problem))
    widths, amplitudes, ridge = _decode_ratios(prior, state[0])
    if stored and not step_count and len(indices) < len(layers) and stored.covers_rows(layers[indices]):
        kernel, centres = stored, stored.centres.transpose(0, 1)
    else:
        frames = torch.stack([offsets, scales * widths.sqrt()[..., None]], dim=1)
        centres = ((layers[indices] - offsets) * frames[:, 1]).half().float()  # They are stored in float16.
        kernel = Kernel(frames, centres.transpose(0, 1), amplitudes)
    identity, exact = torch.eye(len(centres), dtype=torch.float64), Kernel(*(item.double() for item in kernel))
    gram = exact.evaluate_scaled_rows(centres.double()) + PARAMETERS.jitter * amplitudes.sum() * identity
    whitening = torch.linalg.solve_triangular(torch.linalg.cholesky_ex(gram).L, identity, upper=False).T.float()
    values = kernel.evaluate_rows(layers) @ whitening
    return KernelFeatures(kernel, whitening, values, float(ridge), state.numpy())


def _decode_ratios(prior: KernelPrior, log_ratios: Tensor) -> tuple[Tensor, Tensor, Tensor]:
    """Return g / sensors, a and the ridge. `log_ratios` has a row for each sensor's g, and one for the others."""
    ratios = log_ratios.exp()
    widths = torch.tensor(prior.widths) * ratios[:-1, :-1] / (len(ratios) - 1)
    return widths, torch.tensor(prior.amplitudes) * ratios[-1, :-1], RIDGE * ratios[-1, -1]


def _compute_gradient(
    prior: KernelPrior, log_ratios: Tensor, gram: Tensor, distances: Tensor, targets: Tensor
) -> Tensor:
    """Return the gradient of rows * log(squared leave-one-out error) and the prior. Autograd takes twice as long."""
    widths, amplitudes, ridge = _decode_ratios(prior, log_ratios)
    flat_distances = distances.flatten(2)
    gaussians = (amplitudes.log()[:, None, None] - widths.T[:, None] @ flat_distances).clamp_min_(_MIN_EXPONENT).exp_()
    matrix = gram + gaussians.sum(dim=0).view_as(gram)
    matrix.diagonal().add_(ridge)
    root, is_singular = torch.linalg.cholesky_ex(matrix)
    if is_singular:  # By rounding, under a very small ridge.
        return PARAMETERS.prior_precision * log_ratios
    inverse = torch.cholesky_inverse(root)
    dual, diagonal = inverse @ targets, inverse.diagonal()[:, None]
    residuals = dual / diagonal
    errors = residuals.square().sum(dim=1, keepdim=True)
    slopes = inverse @ (errors / diagonal * inverse - residuals / diagonal @ dual.T)  # Half of d error / d matrix.
    weighted = gaussians.mul_(slopes.flatten())
    gradient = torch.zeros_like(log_ratios)
    gradient[:-1, :-1] = -widths * (weighted @ flat_distances.mT)[:, 0].T
    gradient[-1, :-1], gradient[-1, -1] = weighted.sum(dim=(1, 2)), ridge * slopes.trace()
    gradient *= 2 * len(targets) / (errors.sum() + 1e-9)
    return gradient.nan_to_num_(0, 0, 0) + PARAMETERS.prior_precision * log_ratios


def _take_step(state: Tensor, gradient: Tensor) -> Tensor:
    """Take a step of Adam. `state` is the log ratios to the prior's values, and the gradient's two moments."""
    log_ratios, momentum, squares = state
    momentum = momentum.lerp(gradient, PARAMETERS.moment_rates[0])
    squares = squares.lerp(gradient.square(), PARAMETERS.moment_rates[1]) if squares.any() else gradient.square()
    return torch.stack([log_ratios - PARAMETERS.learning_rate * momentum / (squares.sqrt() + 1), momentum, squares])
