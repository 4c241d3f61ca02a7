"""The weights of a task's kernel heads against each other and against its linear head.

Encoders memorise the rows that they train on, and leave-one-out error cannot detect that. So each weight has a prior,
and its evidence is the squared error on the rows that no encoder has trained on (journal/memorised-rows.md).
"""

from collections.abc import Mapping

import numpy as np
import torch
from numpy.typing import NDArray

from sheafmesh.model.heads import HeadFit, predict_without_block, predict_without_neighbors
from sheafmesh.model.kernel_head import READINGS, SHARED, STEPPED, KernelFit
from sheafmesh.model.validation import list_blocks
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.base import SCORE_METRIC, Task

# The kernels' weight rises from 0 to 1 over this range of the variance that the linear head leaves unexplained,
UNEXPLAINED_RANGE = (0.37, 0.45)
# to which this over the encoders' label count is added for what they have memorised,
MEMORISED_LABEL_COUNT = 600
# or over this range of the error that the kernels remove, as if they removed none on this many more rows.
GAIN_RANGE = (0.13, 0.23)
GAIN_ROW_COUNT = 30
# The stepped weights' share moves from a half to its fitted value over this range of the higher error over the lower.
ERROR_RATIO_RANGE = (1.3, 1.8)
MIN_SHARE_ROW_COUNT = 16
# The readings' prior weight is this times the square of the variance that they explain, and is worth this many rows.
READINGS_WEIGHT = 0.5
READINGS_ROW_COUNT = 5
LEAD_BLOCK_COUNT = 8
# The lead is tested again on at most this many rows, each without its most similar rows: one for each 32, up to 7.
MAX_LEAD_ROW_COUNT = 512
ROWS_PER_NEIGHBOR, MAX_NEIGHBOR_COUNT = 32, 7
# The least weight of a readings' head that alone scores more than the encoders' heads, by its lead in standard errors.
# It at most doubles the fitted weight, so the held-out rows can still reject that head.
BETTER_READINGS_WEIGHTS = {2.0: 0.0, 4.0: 0.6, 5.0: 0.7}


def compute_kernel_weight(linear: HeadFit, encoder_label_count: float) -> float:
    """Return the least total weight of the kernels. It needs no fit of them."""
    hidden_fraction = MEMORISED_LABEL_COUNT / max(encoder_label_count, len(linear.targets))
    return float(np.interp(1 - linear.compute_explained_variance() + hidden_fraction, UNEXPLAINED_RANGE, (0, 1)))


def compute_source_weights(
    linear: HeadFit,
    kernels: Mapping[str, KernelFit],
    is_untrained: NDArray[np.bool_],
    min_total: float,
    min_readings_weight: float,
) -> dict[str, float]:
    """Return the weight of each of `kernels`, or none if their total is 0. The linear head has the rest."""
    blocks, is_complete = list_blocks(is_untrained) or [slice(0, 0)], kernels[SHARED].is_complete
    targets = linear.targets[is_untrained & is_complete]
    residuals = {key: targets - np.concatenate(list(map(fit.predict_held_out, blocks))) for key, fit in kernels.items()}
    readings_residuals = residuals.pop(READINGS)
    shares = _compute_encoder_shares(residuals)
    encoder_residuals = np.sum([share * residuals[key] for key, share in shares.items()], axis=0)
    weight = fit_weight(encoder_residuals, readings_residuals, *_compute_readings_prior(kernels))
    weight = max(weight, min(min_readings_weight, 2 * weight))
    error = np.square(encoder_residuals + weight * (readings_residuals - encoder_residuals)).sum()
    linear_outputs = np.concatenate([predict_without_block(linear, block)[is_complete[block]] for block in blocks])
    gain = np.nan_to_num(1 - error / (np.square(targets - linear_outputs).sum() + 1e-30))
    total = max(min_total, float(np.interp(gain * len(targets) / (len(targets) + GAIN_ROW_COUNT), GAIN_RANGE, (0, 1))))
    weights = {key: total * (1 - weight) * share for key, share in shares.items()} | {READINGS: total * weight}
    return weights if total else {}


def _compute_encoder_shares(residuals: Mapping[str, FloatArray]) -> dict[str, float]:
    """Return equal shares for the heads on the shared and the stepped weights, unless one's error is far higher.

    The former's is while the log's weights or running statistics are untrained. The latter's can be while their average
    has few rounds beside a trained log, as after a wipe.
    """
    if STEPPED not in residuals:
        return {SHARED: 1.0}
    shared, stepped = residuals[SHARED], residuals[STEPPED]
    errors = np.array([np.square(shared).sum(), np.square(stepped).sum()], np.float64)
    error_ratio = float(errors.max()) / (float(errors.min()) + 1e-30) if len(shared) >= MIN_SHARE_ROW_COUNT else 1.0
    share = float(np.interp(np.nan_to_num(error_ratio), ERROR_RATIO_RANGE, (0.5, fit_weight(shared, stepped))))
    return {SHARED: 1 - share, STEPPED: share}


def compute_min_readings_weight(task: Task, kernels: Mapping[str, KernelFit], labels: FloatArray) -> float:
    """Return 0, unless the readings' head outscores the encoders' on all rows, which favour the encoders.

    An encoder with a bottleneck lowers the squared error by a coarse prediction, and so displaces the only head that
    resolves the answer. The lead is measured in standard errors at their upper bound.
    """
    fit, labels = kernels[READINGS].fit, labels[kernels[SHARED].is_complete]
    encoder_outputs = np.mean([item.fit.held_out_outputs for key, item in kernels.items() if key != READINGS], axis=0)
    if 2 * np.square(fit.targets - encoder_outputs).sum() < np.square(fit.targets - fit.held_out_outputs).sum():
        return 0.0  # The usual case needs no scores.
    scores = []
    for outputs in (fit.held_out_outputs, encoder_outputs):
        scale, offset = task.calibrate_outputs(outputs, labels)
        predictions = task.convert_outputs(torch.tensor(outputs * scale + offset, dtype=torch.float32)).numpy()
        scores.append(task.compute_metrics(predictions, labels).get(SCORE_METRIC, np.nan))
    row_count = task.count_scored_rows(predictions, labels) * fit.estimate_independence()
    lead_standard_errors = np.nan_to_num(scores[0] - scores[1]) * np.sqrt(2 * row_count) / 100
    return float(np.interp(lead_standard_errors, [*BETTER_READINGS_WEIGHTS], [*BETTER_READINGS_WEIGHTS.values()]))


def compute_readings_lead(linear: HeadFit, readings: KernelFit) -> float:
    """Return by how many standard errors `readings` has a lower held-out error than `linear` and the mean target.

    A significant lead shows that the labels are not random, and that the encoders lack what they depend on.
    `readings` can copy a wrong label from a similar row. So the result is the lesser of its leads on blocks of
    consecutive rows, and on rows without their most similar ones.
    """
    fit, row_count = readings.fit, len(readings.fit.targets)
    rivals = linear.held_out_outputs[readings.is_complete], fit.targets.mean(axis=0)
    rival_errors = min((np.square(fit.targets - outputs).sum(axis=1) for outputs in rivals), key=np.sum)

    def measure_lead(rows: NDArray[np.intp], outputs: FloatArray) -> float:
        gains = rival_errors[rows] - np.square(fit.targets[rows] - outputs).sum(axis=1)
        independent_count = min(len(rows), row_count * fit.estimate_independence()) * readings.unbiased_fraction
        return float(gains.mean() * np.sqrt(independent_count) / (gains.std() + 1e-30))

    block_size = -(-row_count // LEAD_BLOCK_COUNT)
    blocks = (slice(start, start + block_size) for start in range(0, row_count, block_size))
    lead = measure_lead(np.arange(row_count), np.concatenate([predict_without_block(fit, block) for block in blocks]))
    if not lead > 0:
        return lead
    rows = np.arange(0, row_count, -(-row_count // MAX_LEAD_ROW_COUNT))
    neighbor_count = min(row_count // ROWS_PER_NEIGHBOR, MAX_NEIGHBOR_COUNT)
    return min(lead, measure_lead(rows, predict_without_neighbors(fit, rows, neighbor_count)))


def _compute_readings_prior(kernels: Mapping[str, KernelFit]) -> tuple[float, float]:
    """Return the mean and the precision. Leave-one-out error flatters the encoders, so it gives a lower bound."""
    fit, shared = kernels[READINGS].fit, kernels[SHARED]
    residuals = fit.targets - fit.held_out_outputs
    min_weight = shared.unbiased_fraction * fit_weight(fit.targets - shared.predict_held_out(), residuals)
    precision = READINGS_ROW_COUNT * float(np.square(residuals).sum(axis=1).mean())
    # Along a trajectory, a row's neighbours flatter the readings too.
    weight = READINGS_WEIGHT * fit.compute_explained_variance() ** 2 * fit.estimate_independence()
    return max(weight, min_weight), precision


def fit_weight(first: FloatArray, second: FloatArray, mean: float = 0.0, precision: float = 0.0) -> float:
    """Return the posterior mean of the weight of the `second` residuals in a mixture with the `first`."""
    changes = first - second
    evidence = float(np.vdot(first, changes)) + precision * mean
    return float(np.clip(np.nan_to_num(evidence / (float(np.vdot(changes, changes)) + precision + 1e-30)), 0, 1))
