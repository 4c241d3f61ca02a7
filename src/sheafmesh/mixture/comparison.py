"""Compares models on rows on which none of them has trained, and chooses the current model."""

import math
from collections.abc import Mapping, Sequence
from functools import reduce

import numpy as np
import torch

from sheafmesh.mixture.acceptance import Comparison, average_comparisons
from sheafmesh.mixture.selection import Source
from sheafmesh.mixture.stacking import ErrorModel, compute_error_model
from sheafmesh.model.state import TrainingResult
from sheafmesh.model.validation import ALL_SENSORS, UNKNOWN_LAG, Residuals, ScoredRows
from sheafmesh.model.validation import PARAMETERS as VALIDATION
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import SCORE_METRIC, Task

MAX_GROUP_COUNT = 24  # Of the jackknife, whose groups are runs of consecutive rows.


def compare_candidates(
    tasks: Mapping[str, Task], first: TrainingResult, second: TrainingResult, is_arrivals_only: bool = False
) -> Comparison:
    """Return the score of `first` minus that of `second`, on the rows that both have scored, as a mean over tasks."""
    results = {
        name: _compare_rows(task, first.scored_rows[name], second.scored_rows[name], is_arrivals_only)
        if name in first.scored_rows and name in second.scored_rows
        else Comparison()
        for name, task in tasks.items()
        if all(name in item.model.private or name in item.scored_rows for item in (first, second))
    }
    mean = average_comparisons([item for item in results.values() if item.row_count])
    return mean._replace(tasks=results) if mean.row_count else mean


def select_trained_source(
    previous: Source, gain: Comparison, is_log_weaker: bool, was_log_weaker: bool = False
) -> Source:
    """Choose SHARED or LOCAL by the `gain` of SHARED. `is_log_weaker` if a log has learned from too few labels.

    A LOCAL that its score has selected stays until SHARED is measured to be as good. One that only stood in for a
    log that `was_log_weaker` needs half of its margin to stay.
    """
    significant = gain.select_significant_tasks()
    if is_log_weaker:
        is_local = significant.points < significant.margin
    elif previous is Source.LOCAL:
        is_local = significant.points < -significant.margin / 2 if was_log_weaker else not gain.is_as_good
    else:
        # A few rows give a significant score by chance, so a switch on the score alone needs a lower error too.
        is_local = significant.points < -significant.margin and significant.error_gain < -significant.error_margin / 2
    return Source.LOCAL if is_local else Source.SHARED


def compute_task_errors(models: Sequence[Mapping[str, Residuals]]) -> dict[str, ErrorModel]:
    """Return the errors by subset of sensors, from each model's residuals by subset. The current model is the first."""
    errors = {ALL_SENSORS: compute_error_model(np.zeros((len(models), 0, 0)), 1.0)}
    for subset in models[0]:
        parts = [model[subset] for model in models if subset in model]
        if len(parts) == len(models) and len({part.values.shape[1] for part in parts}) == 1:
            numbers = reduce(np.intersect1d, [part.numbers for part in parts])
            values = np.array([part.values[part.numbers.searchsorted(numbers)] for part in parts])
            errors[subset] = compute_error_model(np.nan_to_num(values), parts[0].independence, parts[0].target_variance)
    return errors


def mix_scored_rows(parts: Sequence[tuple[ScoredRows, float]]) -> ScoredRows:
    """Return the rows of the first of `parts`, with the weighted mean of the predictions of all that have the row."""
    rows = parts[0][0]
    predictions = rows.predictions.copy()
    for other, weight in parts[1:]:
        _, indices, other_indices = np.intersect1d(rows.numbers, other.numbers, return_indices=True)
        predictions[indices] += weight * (other.predictions[other_indices] - rows.predictions[indices])
    return rows._replace(predictions=predictions)


def compute_residuals(task: Task, labels: FloatArray, predictions: FloatArray) -> FloatArray:
    """Return each row's difference from the prediction of a perfect head, with each output at unit scale."""
    targets = task.compute_targets(labels)
    scale, offset = task.calibrate_outputs(np.nan_to_num(targets), labels)
    expected = task.convert_outputs(torch.tensor(scale * targets + offset, dtype=torch.float32)).numpy()
    unit = np.where(np.equal(scale, 0), 1, scale) if expected.shape == targets.shape else 1
    return np.asarray((predictions - expected) / unit)


def _compare_rows(task: Task, first: ScoredRows, second: ScoredRows, is_arrivals_only: bool) -> Comparison:
    """The variance is the jackknife's, plus that of one row for each candidate on which only it is right."""
    _, rows, other_rows = np.intersect1d(first.numbers, second.numbers, assume_unique=True, return_indices=True)
    if is_arrivals_only:
        is_arrival = first.is_arrival[rows] & second.is_arrival[other_rows]
        rows, other_rows = rows[is_arrival], other_rows[is_arrival]
    labels, pair = first.labels[rows], (first.predictions[rows], second.predictions[other_rows])
    # An encoder that learns to follow a drive loses its lag. The other model's must then decide which rows count.
    lag = max({first.lag, second.lag} - {UNKNOWN_LAG}, default=UNKNOWN_LAG)
    group_count = min(len(rows) // lag, MAX_GROUP_COUNT)

    if group_count <= 1:
        return Comparison()
    errors = np.nansum(np.square(compute_residuals(task, labels, np.array(pair))), axis=-1)

    def compute_gains(is_selected: np.ndarray) -> tuple[float, float]:
        metrics = [task.compute_metrics(item[is_selected], labels[is_selected]) for item in pair]
        score, other_score = (float(item.get(SCORE_METRIC, math.nan)) for item in metrics)
        error, other_error = errors[:, is_selected].sum(axis=1).tolist()
        return score - other_score, 200 * (other_error - error) / max(error + other_error, 1e-30)

    points, error_gain = compute_gains(np.ones(len(rows), np.bool_))
    if not math.isfinite(points):
        return Comparison()
    groups = np.arange(len(rows)) * group_count // len(rows)
    replicates = np.nan_to_num([compute_gains(groups != index) for index in range(group_count)])
    trial_counts = np.array([max(1, *(task.count_scored_rows(item, labels) for item in pair)), len(rows)]) / lag
    variances = (group_count - 1) * replicates.var(axis=0) + 2 * (100 / trial_counts) ** 2
    margin, error_margin = (VALIDATION.margin_standard_errors * np.sqrt(variances)).tolist()
    return Comparison(points, margin, len(rows), error_gain, error_margin)
