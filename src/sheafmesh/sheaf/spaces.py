"""The two link spaces of heads. In both, a section S is (rank, embedding), and none of its rows belongs to an output.

A section is defined on a link only up to a group of rotations. Each end finds its own by solving a Procrustes problem:
against its own section for a peer's, and against its labels for the pull on its head.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, Protocol

import numpy as np

from sheafmesh.model.fusion import BIAS_FEATURE
from sheafmesh.model.harmonics import restrict_section
from sheafmesh.sheaf.parameters import PARAMETERS
from sheafmesh.sheaf.pull import Prior
from sheafmesh.tasks.stalk import Matrix


class Noise(NamedTuple):
    """Gaussian noise with `ratio` times the root mean square of what it hides."""

    ratio: float
    rng: np.random.Generator


class LinkSpace(Protocol):
    """`basis` is (outputs, rank), with orthonormal columns or columns of 0. A `head` has no bias column."""

    @property
    def rank(self) -> int:
        """The number of rows of a section."""

    def align_section(self, values: Matrix, frame: Matrix | None) -> Matrix:
        """Return the rotation of `values` that is closest to `frame`, or without one `values` in this space's shape."""

    def project_head(self, head: Matrix, basis: Matrix, frame: Matrix | None, noise: Noise) -> Matrix:
        """Return the node's contribution in `frame`, with noise."""

    def build_prior(self, section: Matrix, basis: Matrix, ridge: float) -> Prior:
        """Return the prior that a section puts on the node's head."""


@dataclass(frozen=True)
class HarmonicSpace:
    """For outputs along an axis. Each pair of rows is one harmonic of the common head, with an unknown phase.

    The restriction map Q is the node's `basis` with each pair rotated or reflected to minimise |Y - X S^T Q^T|^2, on
    centred X and Y. The prior mean is Q S, with the bias that matches the harmonics of the mean target.
    """

    rank: int

    def align_section(self, values: Matrix, frame: Matrix | None) -> Matrix:
        pairs = self._split_pairs(values)
        if frame is not None:
            pairs = compute_polar_factor(self._split_pairs(frame) @ pairs.mT) @ pairs
        return pairs.reshape(self.rank, -1)

    def project_head(self, head: Matrix, basis: Matrix, frame: Matrix | None, noise: Noise) -> Matrix:
        pairs = self._split_pairs(self.align_section(basis.T @ head, frame))
        deviations = noise.ratio * np.sqrt(np.square(pairs).mean(axis=(1, 2), keepdims=True))
        return np.asarray(pairs + deviations * noise.rng.standard_normal(pairs.shape)).reshape(self.rank, -1)

    def build_prior(self, section: Matrix, basis: Matrix, ridge: float) -> Prior:
        fit_means = partial(fit_harmonic_means, basis, lambda _, products: self.fit_heads(section, basis, products))
        return Prior(ridge * np.eye(section.shape[1] + 1), fit_means, max_contributed_weight=PARAMETERS.max_echo_weight)

    def fit_heads(self, section: Matrix, basis: Matrix, products: Matrix) -> Matrix:
        """Return Q S for each of the centred `products` Y^T X."""
        return np.asarray(restrict_section(section, basis, products), np.float64)

    def _split_pairs(self, values: Matrix) -> Matrix:
        return resize_rows(values, self.rank).reshape(self.rank // 2, 2, -1)


@dataclass(frozen=True)
class FeatureSpace:
    """For any task. The rows span the feature directions that its heads use most, and all are equally long.

    A contribution is one step of Oja's rule, S + step * S W^T W / |W|^2, so the subspace tends to the principal one of
    the area's heads. The prior has mean 0, and a larger variance inside the subspace than outside.
    """

    rank: int

    def align_section(self, values: Matrix, frame: Matrix | None) -> Matrix:
        rows = compute_polar_factor(resize_rows(values, self.rank))
        return rows if frame is None else compute_polar_factor(frame @ rows.T) @ rows

    def project_head(self, head: Matrix, basis: Matrix, frame: Matrix | None, noise: Noise) -> Matrix:
        """Without a `frame`, the step starts from a private random subspace."""
        shape = (self.rank, head.shape[1])
        rows = compute_polar_factor(noise.rng.standard_normal(shape) if frame is None else frame)
        step = PARAMETERS.subspace_step * rows @ head.T @ head / (np.vdot(head, head) + 1e-30)
        step += noise.ratio * np.sqrt(np.square(step).mean()) * noise.rng.standard_normal(shape)
        return np.asarray(rows + step * (PARAMETERS.renewal_fraction if frame is None else 1))

    def build_prior(self, section: Matrix, basis: Matrix, ridge: float) -> Prior:
        rows, (inside, outside) = compute_polar_factor(section), PARAMETERS.subspace_variances
        penalty = np.eye(section.shape[1] + 1)
        penalty[:-1, :-1] = penalty[:-1, :-1] / outside + (1 / inside - 1 / outside) * rows.T @ rows
        return Prior(ridge * penalty, lambda grams, products: np.zeros_like(products))


def fit_harmonic_means(
    basis: Matrix, fit_heads: Callable[[Matrix, Matrix], Matrix], grams: Matrix, products: Matrix
) -> Matrix:
    """Return `Prior.fit_means` for heads that `fit_heads` computes from centred moments.

    The bias matches the harmonics of the mean target.
    """
    feature_means = grams[:, -1:, :-1] / grams[:, -1:, -1:] * BIAS_FEATURE
    target_means = products[:, :, -1:] / grams[:, -1:, -1:] * BIAS_FEATURE
    centred_grams = grams[:, :-1, :-1] - grams[:, :-1, -1:] / BIAS_FEATURE * feature_means
    centred_products = products[:, :, :-1] - products[:, :, -1:] / BIAS_FEATURE * feature_means
    weights = fit_heads(centred_grams, centred_products)
    biases = basis @ (basis.T @ target_means) - weights @ feature_means.mT
    return np.concatenate([weights, biases / BIAS_FEATURE], axis=2)


def resize_rows(values: Matrix, row_count: int) -> Matrix:
    """Return the first `row_count` rows, followed by rows of 0 if there are fewer."""
    return np.asarray(np.eye(row_count, len(values)) @ values)


def compute_polar_factor(matrices: Matrix) -> Matrix:
    """Return the nearest matrices with orthonormal rows or columns. Leading axes are a batch."""
    left, _, right = np.linalg.svd(matrices, full_matrices=False)
    return np.asarray(left @ right)
