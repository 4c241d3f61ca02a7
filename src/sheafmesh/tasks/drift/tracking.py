"""Follows a site that changes, by correcting its older labels, in memory only, to what they would be now.

Each task corrects its own labels (`Task.correct_labels`). This module schedules the estimates and reuses the latest.
A round is `start_round` and then `update_correction`, both pure functions of a `DriftState`. Only the result of
`encode_arrivals` is durable.
Rows are numbered in order of arrival, including those that the sample buffer has dropped.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import chain
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks.base import LabelHistory, Task
from sheafmesh.tasks.drift.reports import ReportState, RotationPrior, build_prior, record_round, reset_rows
from sheafmesh.tasks.features import TaskFeatures, scale_task_features


@dataclass(frozen=True)
class TrackingParameters:
    """The schedule of the estimates, measured in journal/drift.md."""

    min_row_count: int = 8
    # Encoders would overfit the newest arrivals, which would hide a change, so they do not train on these.
    max_untrained_row_count: int = 8
    max_untrained_fraction: float = 0.2
    start_round_count: int = 32  # Young encoders need every row, so they train on all that arrive in these rounds.
    min_interval_rounds: int = 8  # Between estimates, if there is new evidence.
    # Without new evidence, each interval is as long as all since the last evidence, within these two limits.
    max_interval_rounds: int = 32
    max_idle_interval_rounds: int = 512
    max_tentative_row_count: int = 4
    min_rotated_fraction: float = 0.1  # Of the largest change of a label. A shift also rounds the later labels.
    min_new_report_weight: float = 0.05  # Less is not new evidence.


PARAMETERS = TrackingParameters()


class Correction(NamedTuple):
    """New labels for the tasks that changed, in the samples' shapes, and the node's own probability of a rotation.

    It `is_tentative` if it may rest on a report and so few labels that the next one can undo it.
    """

    labels: Mapping[str, FloatArray] = {}
    rotation_probability: float = 0.0
    is_tentative: bool = False
    rotated_tasks: frozenset[str] = frozenset()

    def relabel_samples(self, samples: SampleBatch, indices: NDArray[np.intp] | None = None) -> SampleBatch:
        """Return the corrected samples. Since the estimate, its rows may have moved to `indices` (-1 if removed)."""
        labels = dict(samples.labels)
        for task, values in self.labels.items():
            rows = np.arange(len(values)) if indices is None else indices
            labels[task] = labels[task].copy()
            labels[task][rows[rows >= 0]] = values[rows >= 0]
        return replace(samples, labels=labels)


@dataclass(frozen=True)
class DriftState:
    """`rows` are the buffered row numbers. `correction` is from `estimated_rows`, now at `corrected_indices`."""

    reports: ReportState = field(default_factory=ReportState)
    correction: Correction = field(default_factory=Correction)
    rows: range = range(0)
    estimated_rows: range = range(0)
    corrected_indices: NDArray[np.intp] = field(default_factory=lambda: np.zeros(0, np.intp))
    round_count: int = 0
    start_row_count: int = 0
    new_report_weight: float = 0.0
    age_rounds: int = PARAMETERS.max_interval_rounds
    idle_rounds: int = 0  # From the last estimate with new evidence to the latest one.

    @property
    def has_new_evidence(self) -> bool:
        return self.rows != self.estimated_rows or self.new_report_weight >= PARAMETERS.min_new_report_weight


def encode_arrivals(state: DriftState) -> FloatArray:
    """Return the indices of the first buffered row that arrived after the first model, and of the first recent row.

    The level of the reports follows, and then pairs of an index and its weight, on which a correction may rest.
    """
    prior = build_prior(state.reports, state.rows.start)
    values = [prior.initial_row_count, prior.first_recent_row, state.reports.level]
    return np.array([*values, *chain(*prior.report_weights.items())], np.float32).clip(min=0)


def restore_arrivals(state: DriftState, rows: range, arrivals: FloatArray | None) -> DriftState:
    """Apply a result of `encode_arrivals` to renumbered `rows`. Without one, all of them are initial rows."""
    values = [len(rows)] * 2 if arrivals is None else list(map(float, arrivals))
    initial_row_count, first_recent_row = (min(rows.start + int(index), rows.stop) for index in values[:2])
    reports = reset_rows(state.reports, initial_row_count, range(first_recent_row, rows.stop))
    weights = {rows.start + int(index): weight for index, weight in zip(values[3::2], values[4::2], strict=True)}
    return replace(state, rows=rows, reports=replace(reports, level=sum(values[2:3]), weights=weights))


def renumber_rows(state: DriftState, indices: NDArray[np.intp], first_row: int, is_edited: bool) -> DriftState:
    """Return the state after `state.rows` have moved to `indices`, or to -1, of rows that start at `first_row`.

    If the samples were edited, the correction may rest on earlier labels, so the next estimate is due at once.
    """
    boundaries = first_row + np.maximum.accumulate(np.append(-1, indices)) + 1

    def renumber_row(row: int) -> int:
        return int(boundaries[min(max(row - state.rows.start, 0), len(indices))])

    weights: defaultdict[int, float] = defaultdict(float)
    for row, weight in state.reports.weights.items():
        weights[renumber_row(row)] += weight
    reports = replace(
        state.reports,
        row_counts=tuple(map(renumber_row, state.reports.row_counts)),
        weights=dict(weights),
        initial_row_count=renumber_row(state.reports.initial_row_count),
    )
    start_row_count = renumber_row(state.start_row_count)
    if is_edited:
        return DriftState(reports, round_count=state.round_count, start_row_count=start_row_count)
    corrected_indices = np.append(indices, -1)[state.corrected_indices]
    return replace(state, reports=reports, start_row_count=start_row_count, corrected_indices=corrected_indices)


def start_round(state: DriftState, rows: range, neighbor_reports: Sequence[float], is_trained: bool) -> DriftState:
    """Advance by one round. Without `is_trained` the next estimate waits, because new encoders cause false reports."""
    reports, report_weight = record_round(state.reports, rows, neighbor_reports)
    return replace(
        state,
        reports=reports,
        rows=rows,
        round_count=state.round_count + 1,
        start_row_count=rows.stop if state.round_count < PARAMETERS.start_round_count else state.start_row_count,
        new_report_weight=state.new_report_weight + report_weight,
        age_rounds=state.age_rounds + 1 if is_trained else 1,
    )


def is_estimate_due(state: DriftState) -> bool:
    """Return whether `update_correction` would estimate the correction again."""
    idle_interval_rounds = min(
        max(state.idle_rounds, PARAMETERS.max_interval_rounds), PARAMETERS.max_idle_interval_rounds
    )
    interval_rounds = PARAMETERS.min_interval_rounds if state.has_new_evidence else idle_interval_rounds
    return state.age_rounds >= interval_rounds or (state.correction.is_tentative and state.rows != state.estimated_rows)


def update_correction(
    state: DriftState,
    tasks: Mapping[str, Task],
    task_features: Mapping[str, TaskFeatures],
    samples: SampleBatch,
    is_held_out: NDArray[np.bool_],
    reduced_features: Mapping[str, TaskFeatures],
) -> DriftState:
    """Estimate the correction again if that is due, from this round's uncorrected `samples`.

    A task's `reduced_features` decide if they show a rotation, or if its `task_features` show no change.
    """
    if not is_estimate_due(state):
        return state
    prior = build_prior(state.reports, state.rows.start)
    first = Correction()
    if reduced_features:
        first = estimate_correction(tasks, reduced_features, samples, prior, is_held_out)
    remaining_features = {name: item for name, item in task_features.items() if name not in first.rotated_tasks}
    second = estimate_correction(tasks, remaining_features, samples, prior, is_held_out)
    correction = Correction(
        {**first.labels, **second.labels},
        max(first.rotation_probability, second.rotation_probability),
        first.is_tentative or second.is_tentative,
        first.rotated_tasks | second.rotated_tasks,
    )
    return replace(
        state,
        reports=replace(state.reports, own_probability=correction.rotation_probability),
        # A frozen model refits its heads for each new object.
        correction=correction if correction.labels or state.correction.labels else state.correction,
        estimated_rows=state.rows,
        corrected_indices=np.arange(len(samples)),
        new_report_weight=0.0,
        age_rounds=0,
        idle_rounds=0 if state.has_new_evidence else state.idle_rounds + state.age_rounds,
    )


def correct_samples(state: DriftState, samples: SampleBatch) -> SampleBatch:
    """Return this round's `samples` under the latest correction."""
    return state.correction.relabel_samples(samples, state.corrected_indices)


def count_untrained_rows(state: DriftState) -> int:
    """Return the number of newest rows that the encoders must not train on."""
    max_row_count = min(PARAMETERS.max_untrained_row_count, int(PARAMETERS.max_untrained_fraction * len(state.rows)))
    return min(state.rows.stop - state.start_row_count, max_row_count)


def estimate_correction(
    tasks: Mapping[str, Task],
    task_features: Mapping[str, TaskFeatures],
    samples: SampleBatch,
    prior: RotationPrior,
    is_held_out: NDArray[np.bool_] | None = None,
) -> Correction:
    """Correct the labels of the rows in `task_features`. The labels of the other rows before a rotation are removed."""
    labels, rotation_probability, is_tentative, rotated_tasks = {}, 0.0, False, set()
    is_held_out = np.zeros(len(samples), np.bool_) if is_held_out is None else is_held_out
    for name, (rows, features, layers) in task_features.items():
        if len(rows) < PARAMETERS.min_row_count:
            continue
        task, original = tasks[name], samples.labels[name][rows]
        sketches = layers[:, :, -1].flatten(1).numpy()
        history = LabelHistory(scale_task_features(task, features).numpy(), original, is_held_out[rows], sketches)
        result = task.correct_labels(history, task_prior := prior.select_rows(rows))
        rotation_probability = max(rotation_probability, result.rotation_probability)
        if result.labels is not original:
            labels[name] = samples.labels[name].copy()
            labels[name][rows] = result.labels
            if result.is_rotated:
                rotated_tasks.add(name)
                changes = np.nansum(np.abs(result.labels - original), axis=1)
                last_rotated_row = rows[np.flatnonzero(changes >= PARAMETERS.min_rotated_fraction * changes.max())[-1]]
                labels[name][np.setdiff1d(np.arange(last_rotated_row), rows)] = np.nan
                newest_rows = range(len(rows))[-PARAMETERS.max_tentative_row_count :]
                is_tentative |= any(row in newest_rows for row in task_prior.report_weights)
    return Correction(labels, rotation_probability, is_tentative, frozenset(rotated_tasks))
