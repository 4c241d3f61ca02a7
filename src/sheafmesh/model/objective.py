"""The encoders' training objective: the squared leave-one-out error of ridge heads fitted on the same rows.

The gradient flows through the closed-form fit (Bertinetto et al., "Meta-learning with differentiable closed-form
solvers"). The loss therefore rewards embeddings from which few labels give a good head, and it does not depend on any
node's stored head or beam ordering, so the gradients of different nodes add up coherently.

The gradient is derived by hand, because autograd spends most of a small node's step dispatching operators
(journal/outer-optimizer.md). tests/model/test_objective.py holds it equal to autograd of `fusion.py` and `heads.py`.
"""

import functools
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from sheafmesh.model.fusion import BIAS_FEATURE, normalize_rows
from sheafmesh.model.heads import scale_features
from sheafmesh.model.predictor import find_finite_rows
from sheafmesh.storage.types import FloatArray

MODALITY_DROPOUT = 0.4
ALIGNMENT_WEIGHT = 0.1
# Three times the served heads' penalty. It conditions the encoders' gradient better, and gains 0.6 points at round 40.
TRAINING_RIDGE = 0.3

Mask = NDArray[np.bool_]


class Loss(NamedTuple):
    """The loss summed over rows, and its gradients, in the shapes of `outputs` and `fusion`."""

    value: float
    output_gradient: FloatArray
    fusion_gradient: FloatArray


def drop_modalities(is_present: Mask) -> Mask:
    """Drop each reading of (sensors, rows) with probability `MODALITY_DROPOUT`, but keep at least one in each row.

    The draws come from PyTorch's global generator, like those of an encoder's own dropout.
    """
    if len(is_present) == 1:
        return is_present
    draws = torch.rand(is_present.shape).numpy() * is_present
    return np.asarray(is_present & ((draws > MODALITY_DROPOUT) | (draws == draws.max(axis=0))))


def compute_loss(
    outputs: FloatArray, is_present: Mask, is_kept: Mask, fusion: FloatArray, labels: Mapping[str, FloatArray]
) -> Loss:
    """Return one node's loss: each task's error on the fused `is_kept` readings, plus the sensors' misalignment.

    `outputs` are the encoders' (sensors, rows, embedding), zero where a reading is absent. The masks are (sensors,
    rows), `fusion` is (sensors, embedding + 1), and `labels[task]` is (rows, outputs) with NaN in unlabelled rows.
    """
    embeddings, output_norms = normalize_rows(outputs)
    logits = np.where(is_kept, (embeddings @ fusion[:, :-1, None])[..., 0] + fusion[:, -1:], np.float32(-1e4))
    # The normalisation that follows cancels the softmax's denominator.
    attention = np.exp(logits - logits.max(axis=0)) * is_kept
    fused, fused_norms = normalize_rows((attention[..., None] * embeddings).sum(axis=0))
    value, fused_gradient = _compute_task_losses(fused, np.asarray(is_present.any(axis=0)), labels)
    sum_gradient = _backpropagate_normalization(fused_gradient, fused, fused_norms)
    logit_gradient = attention * np.vecdot(embeddings, sum_gradient)
    gradient = attention[..., None] * sum_gradient + logit_gradient[..., None] * fusion[:, None, :-1]
    fusion_gradient = np.column_stack([(logit_gradient[:, None] @ embeddings)[:, 0], logit_gradient.sum(axis=1)])
    if len(outputs) > 1:
        # The squared distances of a row's unit embeddings from their mean sum to count * (1 - |mean|^2).
        counts = is_present.sum(axis=0, dtype=np.float32)
        means = embeddings.sum(axis=0) / np.maximum(counts, 1)[:, None]
        value += ALIGNMENT_WEIGHT * float(counts @ (1 - np.vecdot(means, means)))
        gradient -= 2 * ALIGNMENT_WEIGHT * means
    gradient *= is_present[..., None]
    return Loss(value, _backpropagate_normalization(gradient, embeddings, output_norms), fusion_gradient)


def _compute_task_losses(
    fused: FloatArray, has_reading: Mask, labels: Mapping[str, FloatArray]
) -> tuple[float, FloatArray]:
    features = np.full((len(fused), fused.shape[1] + 1), BIAS_FEATURE, np.float32)
    features[:, :-1] = fused
    value, gradient = 0.0, np.zeros_like(features)
    for task, targets in labels.items():
        is_labelled = find_finite_rows(targets) & has_reading
        rows = slice(None) if is_labelled.all() else is_labelled
        scales = _get_feature_scales(task, features.shape[1])
        error, error_gradient = _compute_held_out_error(features[rows] * scales, targets[rows])
        value += error
        gradient[rows] += error_gradient * scales
    return value, gradient[:, :-1]


def _compute_held_out_error(features: FloatArray, targets: FloatArray) -> tuple[float, FloatArray]:
    """Return |R|^2 and its gradient in X, for R = (Y - X H) / (1 - h), H = P^T Y, h_i = p_i . x_i, P = X A.

    With S = 2 R / (1 - h), Z = P^T S and t_i = 2 s_i . r_i, the gradient is
    (X Z - S) H^T - (Y - X H) Z^T + (I - X P^T) diag(t) P.
    """
    gram = features.T @ features
    gram.flat[:: len(gram) + 1] += TRAINING_RIDGE
    projected = features @ np.linalg.inv(gram)
    head = projected.T @ targets
    fit_residuals = targets - features @ head
    inflation = 1 / (1 - np.vecdot(projected, features))[:, None]
    residuals = fit_residuals * inflation
    slopes = residuals * (2 * inflation)
    slope_head = projected.T @ slopes
    leverage_term = 2 * np.vecdot(slopes, residuals)[:, None] * projected
    gradient = (features @ slope_head - slopes) @ head.T - fit_residuals @ slope_head.T
    gradient += leverage_term - features @ (projected.T @ leverage_term)
    return float(np.vdot(residuals, residuals)), gradient


@functools.lru_cache(16)
def _get_feature_scales(task: str, feature_count: int) -> FloatArray:
    return scale_features(task, torch.ones(feature_count)).numpy()


def _backpropagate_normalization(gradient: FloatArray, unit_vectors: FloatArray, norms: FloatArray) -> FloatArray:
    return np.asarray((gradient - unit_vectors * np.vecdot(gradient, unit_vectors)[..., None]) / norms)
