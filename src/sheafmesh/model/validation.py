"""Estimates a task's metrics on new data, from rows that neither the encoders nor the head had trained on.

There are two kinds of such rows:
- Held-out blocks, on which the encoders never train. `data/held_out.py` chooses them when they arrive.
  They are predicted again in every round.
- New arrivals, which are predicted once, before they train. Those predictions expire as the model changes.

Either is predicted by the head fitted without its block. A row that is so close in time to a trained row that their
features are correlated is not scored, and the margin treats runs of consecutive rows as one observation. A scene
counts once, and only if all its rows are in the block.
"""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import SCORE_METRIC, Metrics, Task


@dataclass(frozen=True)
class ValidationParameters:
    """The constants of the estimate, measured in journal/honest-scores.md."""

    max_scored_row_count: int = 1_024
    # An arrival's prediction expires at this age, or when the node's rows or rounds have grown by this factor.
    max_arrival_age_rounds: int = 60
    max_arrival_growth: float = 1.5
    # Rows are independent at the first lag whose mean squared feature distance is this fraction of that at
    # `reference_lag`. That in turn must be `min_reference_fraction` of the distance between random rows.
    lags: tuple[int, ...] = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32)
    reference_lag: int = 64
    independent_fraction: float = 0.85
    min_reference_fraction: float = 0.4
    min_independent_row_count: int = 2
    min_group_row_count: int = 6
    group_count_range: tuple[int, int] = (4, 8)  # Of the jackknife, which is omitted with fewer groups.
    margin_standard_errors: float = 2.0
    unknown_margin_points: float = 50.0


PARAMETERS = ValidationParameters()
ALL_SENSORS = ""  # In place of a result of `join_subset`.
UNKNOWN_LAG = 2**31  # Of a model whose features stay correlated. It exceeds any row count, so its rows give no score.
_CHANCE_ORDER_COUNT = 3


class TaskScore(Struct, frozen=True, kw_only=True):
    """A task's metrics on `row_count` untrained rows, and the 95% margin of error of `metrics["score"]`."""

    metrics: Metrics
    row_count: int
    margin: float


class UnseenRows(NamedTuple):
    """Predictions of the rows with these `numbers`, and each row's distance in rows from the nearest trained one."""

    numbers: NDArray[np.intp]
    distances: NDArray[np.intp]
    predictions: FloatArray


class ScoredRows(NamedTuple):
    """The rows behind a `TaskScore`, by ascending number. Rows that are `lag` apart are independent.

    With `UNKNOWN_LAG` they serve only for a comparison with a model that has a lag.
    """

    numbers: NDArray[np.intp]
    predictions: FloatArray
    labels: FloatArray
    is_arrival: NDArray[np.bool_]
    lag: int


class Residuals(NamedTuple):
    """A model's outputs minus the targets, on the held-out rows with these ascending `numbers`.

    The rows count as the fraction `independence` of as many independent ones. `target_variance` is the sum over all
    targets, or 0 if it is unknown.
    """

    numbers: NDArray[np.intp]
    values: FloatArray
    independence: float = 1.0
    target_variance: float = 0.0


def join_subset(sensors: Collection[str]) -> str:
    """Return the name of a proper subset of a model's sensors."""
    return "/".join(sorted(sensors))


def split_subset(subset: str) -> list[str]:
    """Return the inverse of `join_subset`, which is empty for `ALL_SENSORS`."""
    return subset.split("/") if subset else []


def estimate_independence(targets: FloatArray) -> float:
    """Return the effective fraction of rows, from the lag-1 autocorrelation of `targets` beyond its sampling error."""
    centred, margin = targets - targets.mean(axis=0), PARAMETERS.margin_standard_errors / math.sqrt(len(targets))
    autocorrelation = float(np.vdot(centred[1:], centred[:-1]) / (np.vdot(centred, centred) + 1e-30))
    autocorrelation = max(autocorrelation - margin, 0) / max(1 - margin, 0.1)
    return (1 - autocorrelation) / (1 + autocorrelation)


def list_blocks(is_selected: NDArray[np.bool_]) -> list[slice]:
    """Return the maximal runs of true values."""
    boundaries = np.flatnonzero(np.diff(is_selected, prepend=False, append=False))
    return [slice(start, stop) for start, stop in boundaries.reshape(-1, 2).tolist()]


def compute_distances(block: slice, is_counted: NDArray[np.bool_]) -> NDArray[np.intp]:
    """Return the distance of each row of `block` from the nearest row outside it, in rows that are `is_counted`."""
    distances = np.cumsum(is_counted[block], dtype=np.intp)
    return distances if block.stop == len(is_counted) else np.minimum(distances, distances[-1] + 1 - distances)


def estimate_independent_lag(features: FloatArray) -> int | None:
    """Return the distance in rows at which `features`, in order of arrival, stop repeating, or None if they do not."""
    if len(features) < 2:
        return None
    # Over all rows: a trained encoder can map the latest scenes to one point, and leave only their noise.
    random_distance = 2 * float(features.var(axis=0).sum())
    features = features[-PARAMETERS.max_scored_row_count :]
    reference_lag = min(PARAMETERS.reference_lag, len(features) // 2)

    def compute_variogram(lag: int, standard_errors: int = 0) -> float:
        distances = np.square(features[lag:] - features[:-lag]).sum(axis=1)
        return float(distances.mean() + standard_errors * distances.std() / math.sqrt(len(distances)))

    reference = min(compute_variogram(reference_lag), random_distance)
    if reference < PARAMETERS.min_reference_fraction * random_distance:
        return None
    threshold = PARAMETERS.independent_fraction * reference
    # Few independent rows can fall short of the threshold by chance, which would leave their node without a score.
    lags = (lag for lag in PARAMETERS.lags if lag <= reference_lag)
    return next((lag for lag in lags if compute_variogram(lag, standard_errors=1) >= threshold), None)


def select_scored_rows(
    held_out: Sequence[UnseenRows], arrivals: Sequence[UnseenRows], labels: FloatArray, first_row: int, lag: int
) -> ScoredRows:
    """Return the labelled rows that are `lag` or more from a trained row. A row's first prediction counts.

    `labels` start at the row number `first_row`.
    """
    numbers, distances, predictions = (np.concatenate(column) for column in zip(*held_out, *arrivals, strict=True))
    usable = np.flatnonzero((distances >= lag) & (numbers >= first_row))
    usable = usable[np.unique(numbers[usable], return_index=True)[1]]
    usable = usable[~np.isnan(labels[numbers[usable] - first_row]).all(axis=1)][-PARAMETERS.max_scored_row_count :]
    is_arrival = usable >= sum(len(block.numbers) for block in held_out)
    return ScoredRows(numbers[usable], predictions[usable], labels[numbers[usable] - first_row], is_arrival, lag)


def estimate_score(task: Task, rows: ScoredRows, uses_jackknife: bool = True) -> TaskScore | None:
    """Return the score on `rows`, or None if they are too few or do not define one.

    Without `uses_jackknife`, the margin is a lower bound.
    """
    predictions, labels, lag, row_count = rows.predictions, rows.labels, rows.lag, len(rows.numbers)
    if row_count / lag < PARAMETERS.min_independent_row_count:
        return None
    metrics = {name: float(value) for name, value in task.compute_metrics(predictions, labels).items()}
    metrics = {name: value for name, value in metrics.items() if math.isfinite(value)}
    if SCORE_METRIC not in metrics:
        return None
    # The jackknife gives 0 if all rows agree, so the Agresti-Coull interval of a proportion is the least margin.
    variance = _estimate_variance(task, predictions, labels, lag) if uses_jackknife else 0.0
    jackknife_margin = PARAMETERS.margin_standard_errors * math.sqrt(variance)
    trial_count = task.count_scored_rows(predictions, labels) / lag
    margin = max(jackknife_margin, _compute_binomial_margin(metrics[SCORE_METRIC], trial_count))
    return TaskScore(metrics=metrics, row_count=row_count, margin=margin)


def estimate_skill(task: Task, rows: ScoredRows, score: TaskScore) -> float:
    """Return a lower bound for `score` on a scale from 0, that of the same predictions in random order, to 1."""
    orders = (np.random.default_rng(seed).permutation(len(rows.labels)) for seed in range(_CHANCE_ORDER_COUNT))
    metrics = (task.compute_metrics(rows.predictions[order], rows.labels) for order in orders)
    chance = float(np.max([item.get(SCORE_METRIC, math.nan) for item in metrics]))
    gain = score.metrics[SCORE_METRIC] - score.margin - chance
    return gain / (100 - chance) if gain > 0 else 0.0


def compute_mean_score(scores: Collection[TaskScore]) -> float | None:
    """Return the mean of the known `scores` of a node's tasks, or None if there is none."""
    return sum(score.metrics[SCORE_METRIC] for score in scores) / len(scores) if scores else None


def compute_mean_margin(scores: Collection[TaskScore], task_count: int) -> float | None:
    """Return the 95% margin of `compute_mean_score`, as an estimate of the mean of all `task_count` tasks."""
    margins = [score.margin for score in scores] + [PARAMETERS.unknown_margin_points] * (task_count - len(scores))
    return math.hypot(*margins) / task_count if scores else None


def _compute_binomial_margin(points: float, trial_count: float) -> float:
    """Return the distance from `points` to the further end of its interval, with two added successes and failures."""
    fraction = min(max(points / 100, 0), 1)
    center = (fraction * trial_count + 2) / (trial_count + 4)
    standard_error = math.sqrt(center * (1 - center) / (trial_count + 4))
    return 100 * (abs(center - fraction) + PARAMETERS.margin_standard_errors * standard_error)


def _estimate_variance(task: Task, predictions: FloatArray, labels: FloatArray, lag: int) -> float:
    """Return the jackknife variance of the score over groups of consecutive rows, or 0 if the rows are too few."""
    min_group_count, max_group_count = PARAMETERS.group_count_range
    group_count = min(len(labels) // max(2 * lag, PARAMETERS.min_group_row_count), max_group_count)
    if group_count < min_group_count:
        return 0.0
    groups = np.arange(len(labels)) * group_count // len(labels)
    replicates = (task.compute_metrics(predictions[groups != i], labels[groups != i]) for i in range(group_count))
    return (group_count - 1) * float(np.var(np.nan_to_num([values.get(SCORE_METRIC, 0.0) for values in replicates])))
