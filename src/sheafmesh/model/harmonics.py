"""The restriction map from a section of harmonics to a node's head, and the section that the encoders themselves hold.

For outputs along an axis, such as beams, each pair of a section's rows is one harmonic of the head that all sites have
in common. A site differs by each pair's phase, and by a smooth warp of the axis. Those ten numbers can be fitted on a
dozen labels. A whole head needs hundreds.

The *encoder section* is a constant: the last coordinates of the embedding are the harmonics. Shared encoders are
trained toward that, so the section reaches every holder with the weights, and no message carries it. Nobody chooses
its phases, which emerge in training. journal/encoder-section.md has the measurements.

Arguments are centred moments, with any leading axes: `gram` is X^T X, and `products` is Y^T X. A `basis` is
(outputs, rank), with orthonormal pairs of columns. A head has no bias column.
"""

import numpy as np
from numpy.typing import NDArray

from sheafmesh.model.parameters import SECTIONS

Values = NDArray[np.floating]


def count_section_harmonics(embedding_size: int) -> int:
    """Return the number of pairs in the encoder section. It takes at most a third of the embedding."""
    return min(SECTIONS.harmonic_count, embedding_size // 6)


def create_encoder_section(rank: int, embedding_size: int) -> NDArray[np.float64]:
    """Return the (rank, embedding) section that selects the last coordinates. Its further rows are 0."""
    return np.eye(rank, embedding_size, _get_first_index(embedding_size))


def _get_first_index(embedding_size: int) -> int:
    return embedding_size - 2 * count_section_harmonics(embedding_size)


def rotate_pairs(correlations: Values, pairs: Values) -> Values:
    """Return each pair times the orthogonal matrix R that maximises trace(R^T correlations).

    Where the best rotation and the best reflection are close, R is between them, so that the head does not jump.
    """
    left, singular_values, right = np.linalg.svd(correlations)
    factors = np.tanh(SECTIONS.reflection_sharpness * singular_values / (singular_values[..., :1] + 1e-30))
    return np.asarray(left * factors[..., None, :] @ right @ pairs)


def restrict_section(section: Values, basis: Values, products: Values) -> Values:
    """Return the head of `section` whose phases fit the labels best."""
    pairs = section.reshape(-1, 2, section.shape[1])
    own_pairs = (basis.T @ products).reshape(*products.shape[:-2], *pairs.shape)
    return basis @ rotate_pairs(own_pairs @ pairs.mT, pairs).reshape(*products.shape[:-2], *section.shape)


def warp_head(head: Values, basis: Values, gram: Values, products: Values) -> Values:
    """Return `head` after one Gauss-Newton step on a shift along the axis, which varies as its first harmonic does.

    A turned antenna shifts the beams near its boresight further than the outer ones.
    """
    orders = np.arange(1, basis.shape[1] // 2 + 1)
    derivatives = np.stack([-orders * basis[:, 1::2], orders * basis[:, ::2]], axis=2).reshape(basis.shape)
    slopes = derivatives.astype(head.dtype) @ (basis.T @ head)
    shifts = np.vstack([np.ones(len(basis)), basis[:, :2].T * np.sqrt(len(basis) / 2)]).astype(head.dtype)
    return add_fitted_changes(head, shifts[:, :, None] * slopes[..., None, :, :], gram, products)


def add_fitted_changes(head: Values, changes: Values, gram: Values, products: Values) -> Values:
    """Return `head` plus the combination of the (count, outputs, embedding) `changes` with the least squared error."""
    rows = changes.reshape(*changes.shape[:-2], -1)
    normal = (changes @ gram[..., None, :, :]).reshape(rows.shape) @ rows.mT
    damping = SECTIONS.relative_damping * np.trace(normal, axis1=-2, axis2=-1)[..., None, None] + 1e-30
    errors = (products - head @ gram).reshape(*head.shape[:-2], -1, 1)
    coefficients = np.linalg.solve(normal + damping * np.eye(normal.shape[-1], dtype=normal.dtype), rows @ errors)
    return np.asarray(head + (coefficients.mT @ rows).reshape(head.shape))


def compute_section_gradient(embeddings: Values, is_used: NDArray[np.bool_], targets: Values, basis: Values) -> Values:
    """Return the gradient of each sensor's squared error under the encoder section, for its unit `embeddings`.

    Those are (sensors, rows, embedding), and `is_used` is (sensors, rows). All sensors share one restriction map, so
    they learn the same phases, and their fusion has them too. The gradient takes the map as fixed.
    """
    rank, weights = basis.shape[1], is_used[..., None].astype(embeddings.dtype)
    first_index = _get_first_index(embeddings.shape[-1])
    columns = slice(first_index, first_index + rank)
    counts = weights.sum(axis=1, keepdims=True).clip(min=1)
    features, targets = (
        (weights * (values - (weights * values).sum(axis=1, keepdims=True) / counts)).reshape(is_used.size, -1)
        for values in (embeddings[..., columns], targets[None])
    )
    if not np.isfinite(features).all():  # The caller finds that in its own gradient.
        return np.zeros_like(embeddings)
    gain = SECTIONS.gain * np.linalg.norm(targets @ basis) / np.sqrt(counts.sum())
    head = restrict_section(gain * np.eye(rank, dtype=features.dtype), basis, targets.T @ features)
    gradient = np.zeros_like(embeddings)
    gradient[..., columns] = (2 * (features @ head.T - targets) @ head).reshape(*is_used.shape, rank)
    return SECTIONS.loss_weight * gradient
