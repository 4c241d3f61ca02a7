"""The encoders' training objective: the squared leave-one-out error of ridge heads fitted on the same rows.

The gradient flows through the closed-form fit (Bertinetto et al., "Meta-learning with differentiable closed-form
solvers"). The loss therefore rewards embeddings from which few labels give a good head, and it does not depend on any
node's stored head or label ordering, so the gradients of different nodes add up coherently.

The gradient is written out, because autograd costs more than the arithmetic on these small arrays
(journal/serving.md). A test holds it equal to that of `fusion.py` and `heads.py`.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from sheafmesh.model.fusion import BIAS_FEATURE, MIN_NORM
from sheafmesh.model.harmonics import compute_section_gradient, count_section_harmonics
from sheafmesh.model.parameters import STEPS
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import Task, find_labelled_rows
from sheafmesh.tasks.base import split_target_blocks
from sheafmesh.tasks.features import partition_features, scale_task_features

Mask = NDArray[np.bool_]

# No built-in task reaches it: one of n standardised values is below the root of n.
MAX_TARGET_SCALE = 100.0
_TYPICAL_QUANTILE = 0.9


class TaskTargets(NamedTuple):
    """One task's ridge problems: one for all outputs, or one for each output if some values are missing.

    `values` are (problems, rows, outputs), and 0 where they are missing. `scales` multiply the fused features, and are
    (problems, rows, embedding + 1). They are 0 in a row without a value, which then has no effect.
    With the `harmonics` of the outputs, the encoders also learn the encoder section (`harmonics.py`).
    """

    values: FloatArray
    scales: FloatArray
    harmonics: FloatArray | None = None


class Loss(NamedTuple):
    """A loss that is summed over rows, and its gradients. `sensor_values` are the losses of several sensors alone."""

    value: float
    output_gradient: FloatArray
    fusion_gradient: FloatArray
    sensor_values: list[float]


def limit_targets(targets: FloatArray) -> FloatArray:
    """Return a user's `targets` at unit scale and with NaN for outliers, if any is beyond `MAX_TARGET_SCALE`.

    All tasks share one gradient of a fixed norm, so such a target would displace all other rows and tasks.
    """
    if not ((magnitudes := np.abs(targets)) > MAX_TARGET_SCALE).any():
        return targets
    scale = max(float(np.quantile(magnitudes[magnitudes > 0], _TYPICAL_QUANTILE, method="lower")), 1.0)
    return np.where(magnitudes > MAX_TARGET_SCALE * scale, np.float32(np.nan), targets / scale)


def prepare_targets(
    task: Task, labels: FloatArray, embedding_size: int, has_section: bool = False
) -> TaskTargets | None:
    """Return the targets for a batch's stored `labels`, or None if no row is labelled."""
    is_labelled = find_labelled_rows(labels)
    if not is_labelled.any():
        return None
    targets = limit_targets(task.compute_targets(labels[is_labelled]))
    values = np.full((len(labels), targets.shape[1]), np.nan, np.float32)
    values[is_labelled] = targets
    problems = split_target_blocks(values)
    scales = scale_task_features(task, torch.ones(embedding_size + 1)).numpy()
    harmonics, harmonic_count = None, count_section_harmonics(embedding_size)
    if has_section and harmonic_count and len(problems) == 1 and (stalk := task.create_label_stalk()):
        basis = stalk.compute_harmonics(labels[is_labelled], harmonic_count)
        harmonics = None if basis is None else basis.astype(np.float32)
    return TaskTargets(np.nan_to_num(problems), scales * ~np.isnan(problems[..., :1]), harmonics)


def compute_ridge(embeddings: FloatArray) -> float:
    """Return the penalty for these unit `embeddings`: a multiple of their variance, which the gradient takes as fixed.

    Readings with a common background start with nearly equal embeddings. A fixed penalty would leave their head at the
    mean target, and the encoder with almost no signal (journal/shared-encoder.md).
    """
    mean = embeddings.mean(axis=0)
    return STEPS.relative_ridge * max(1 - float(mean @ mean), STEPS.min_embedding_variance)


def compute_head_loss(features: FloatArray, targets: TaskTargets, ridge: float) -> tuple[float, FloatArray]:
    """Return the summed squared leave-one-out error of a ridge head on the fused `features`, and its gradient.

    With P = X (X^T X + ridge I)^-1 and H = P X^T, the residuals are R = (Y - H Y) / (1 - diag H). For
    U = R / (1 - diag H) and S = diag(U R^T) - U Y^T, half the gradient is (I - H) (S + S^T) P.
    """
    x, y = features * targets.scales, targets.values
    p, head, complements, residuals = _fit_head(x, y, ridge)
    u = residuals / complements
    product = 2 * _multiply_rows(u, residuals) * p - u @ head - y @ (u.mT @ p)
    gradient = (product - p @ (x.mT @ product)) * targets.scales
    return float(np.vdot(residuals, residuals)), 2 * gradient.sum(axis=0)


@np.errstate(all="ignore")  # The caller checks the result.
def compute_row_errors(outputs: FloatArray, tasks: Sequence[TaskTargets]) -> FloatArray:
    """Return each row's squared leave-one-out error over all tasks, for one encoder's (rows, embedding) `outputs`."""
    embeddings, _ = normalize_vectors(outputs)
    features, ridge = np.pad(embeddings, ((0, 0), (0, 1)), constant_values=BIAS_FEATURE), compute_ridge(embeddings)
    residuals = (_fit_head(features * targets.scales, targets.values, ridge)[-1] for targets in tasks)
    return np.asarray(sum(np.square(values).sum(axis=(0, 2)) for values in residuals))


def _fit_head(x: FloatArray, y: FloatArray, ridge: float) -> tuple[FloatArray, FloatArray, FloatArray, FloatArray]:
    """Return P, the head, 1 - diag H and R of `compute_head_loss`."""
    p = _invert_gram(x @ x.mT, ridge) @ x if x.shape[1] < x.shape[2] else x @ _invert_gram(x.mT @ x, ridge)
    head, complements = y.mT @ p, 1 - _multiply_rows(p, x)
    return p, head, complements, (y - x @ head.mT) / complements


def drop_sensors(is_present: Mask) -> Mask:
    """Drop each reading of (sensors, rows) with probability `STEPS.sensor_dropout`, but keep one in each row.

    The draws come from PyTorch's global generator, like those of an encoder's own dropout.
    """
    if len(is_present) == 1:
        return is_present
    draws = torch.rand(is_present.shape).numpy() * is_present
    return np.asarray(is_present & (draws >= np.minimum(draws.max(axis=0), STEPS.sensor_dropout)))


@np.errstate(all="ignore")  # An encoder's NaN or overflow reaches the gradients, which the caller checks.
def compute_loss(outputs: FloatArray, is_present: Mask, fusion: FloatArray, tasks: Sequence[TaskTargets]) -> Loss:
    """Return one node's loss: each task's error on the fusion and on each sensor, plus the sensors' misalignment.

    The fusion relies on the easiest sensor, so by itself it would leave the other encoders little to learn.

    The encoders' `outputs` are (sensors, rows, embedding), and zero where `is_present` is false. Every row has a
    reading. `fusion` is (sensors, embedding + 1).
    """
    embeddings, output_factors = normalize_vectors(outputs)
    fused, queries, is_fused = embeddings[0], fusion[:, None, :-1], len(outputs) > 1
    if is_fused:
        logits = np.where(drop_sensors(is_present), np.vecdot(embeddings, queries) + fusion[:, -1:], -np.inf)
        attention = np.exp(logits - logits.max(axis=0))[..., None]
        attention /= attention.sum(axis=0)
        fused, fused_factors = normalize_vectors((attention * embeddings).sum(axis=0))
    value, gradient = _compute_task_losses(fused, np.ones(len(fused), np.bool_), tasks)
    fusion_gradient, sensor_values = np.zeros_like(fusion), []
    if is_fused:
        gradient = _project_gradient(gradient, fused, fused_factors)
        slopes = _multiply_rows(embeddings, gradient)
        slopes = attention * (slopes - (attention * slopes).sum(axis=0))  # For the logits.
        fusion_gradient = np.concatenate([(slopes.mT @ embeddings)[:, 0], slopes.sum(axis=1)], axis=1)
        # The squared distances of a row's unit embeddings from their mean sum to count - |sum|^2 / count.
        sums = embeddings.sum(axis=0)
        means = sums / is_present.sum(axis=0, dtype=sums.dtype)[:, None]
        value += STEPS.alignment_weight * float(np.count_nonzero(is_present) - np.vdot(sums, means))
        gradient = attention * gradient + slopes * queries - 2 * STEPS.alignment_weight * means
        for index, has_reading in enumerate(is_present):
            sensor_value, sensor_gradient = _compute_task_losses(embeddings[index], has_reading, tasks)
            value += sensor_value
            sensor_values.append(sensor_value)
            gradient[index] += sensor_gradient
    gradient = gradient.reshape(embeddings.shape)
    for values, scales, harmonics in tasks:
        if harmonics is not None:
            gradient += compute_section_gradient(embeddings, is_present & scales[0].any(axis=1), values[0], harmonics)
    return Loss(value, _project_gradient(gradient, embeddings, output_factors), fusion_gradient, sensor_values)


def compute_regression_gradient(outputs: FloatArray, targets: FloatArray) -> FloatArray:
    """Return the gradient, for one encoder's `outputs`, of the leave-one-out error of a ridge map onto `targets`.

    Like a beam head, the map favours the narrow features. Fine detail in the few broad ones would lower the blockage
    scores of nodes with few labels (journal/rounds-to-target.md).
    """
    embeddings, factors = normalize_vectors(outputs)
    scales = np.append(partition_features(outputs.shape[1], favors_first_quarter=False), np.float32(1))
    problem = TaskTargets(targets[None], scales[None, None])
    _, gradient = _compute_task_losses(embeddings, np.ones(len(outputs), np.bool_), [problem])
    return _project_gradient(gradient, embeddings, factors)


def _compute_task_losses(
    embeddings: FloatArray, has_reading: Mask, tasks: Sequence[TaskTargets]
) -> tuple[float, FloatArray]:
    """Return the tasks' summed loss on the rows with a reading, and its gradient for the unit `embeddings`."""
    features = np.concatenate([embeddings, np.full((len(embeddings), 1), BIAS_FEATURE, embeddings.dtype)], axis=1)
    if not has_reading.all():
        tasks = [TaskTargets(item.values * has_reading[:, None], item.scales * has_reading[:, None]) for item in tasks]
    ridge = compute_ridge(embeddings[has_reading])
    values, gradients = zip(*(compute_head_loss(features, targets, ridge) for targets in tasks), strict=True)
    return sum(values), sum(gradients[1:], gradients[0])[:, :-1]


def _multiply_rows(first: FloatArray, second: FloatArray) -> FloatArray:
    """Return the inner products along the last axis, which is kept."""
    products: FloatArray = np.vecdot(first, second)
    return products[..., None]


def _invert_gram(grams: FloatArray, ridge: float) -> FloatArray:
    return np.asarray(np.linalg.inv(grams + ridge * np.eye(grams.shape[-1], dtype=grams.dtype)))


def normalize_vectors(values: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the unit vectors, and the factors that make them."""
    factors = 1 / np.sqrt(_multiply_rows(values, values) + MIN_NORM**2)
    return values * factors, factors


def _project_gradient(gradient: FloatArray, units: FloatArray, factors: FloatArray) -> FloatArray:
    """Return the gradient for the argument of `normalize_vectors`, from that for its `units`."""
    return np.asarray((gradient - units * _multiply_rows(gradient, units)) * factors)
