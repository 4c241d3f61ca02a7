"""Follows a site that changes, by correcting its older labels, in memory only, to what they would be now.

`rotation.py` corrects a turned antenna from a few beam labels and the neighbours' reports, and `residual.py` any other
change from more labels. Heads and encoders both train on the result.
"""

from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.model.changepoints import list_change_points
from sheafmesh.model.fitting import TaskFeatures
from sheafmesh.model.residual import remove_residual_change
from sheafmesh.model.rotation import align_beam_powers
from sheafmesh.model.rotation_reports import RotationPrior, RotationReports
from sheafmesh.storage.types import FloatArray, SampleBatch

MIN_ROW_COUNT = 8
MAX_LABEL_MAGNITUDE = 1e12  # Sums of squares of larger labels could overflow float32.
MAX_UNTRAINED_ROWS = 8
MAX_UNTRAINED_SHARE = 0.2
START_ROUND_COUNT = 32  # Young encoders need every row, so they train on all that arrive in the first rounds.
# The correction is estimated again after this many rounds if there is new evidence, and otherwise for newer encoders.
MIN_ESTIMATE_INTERVAL_ROUNDS = 8
MAX_ESTIMATE_INTERVAL_ROUNDS = 32
MIN_NEW_REPORT_WEIGHT = 0.05  # Less is not new evidence.


class Correction(NamedTuple):
    """New labels for the tasks that changed, in the samples' shapes, and the node's own probability of a rotation."""

    labels: Mapping[str, FloatArray]
    rotation_probability: float

    def relabel_samples(self, samples: SampleBatch, dropped_row_count: int = 0) -> SampleBatch:
        """Return the corrected samples. Since the estimate, they may have gained rows and lost `dropped_row_count`."""
        labels = dict(samples.labels)
        for task, values in self.labels.items():
            retained = values[dropped_row_count:]
            labels[task] = np.concatenate([retained, labels[task][len(retained) :]])
        return SampleBatch(samples.inputs, labels)


def estimate_correction(
    task_features: Mapping[str, TaskFeatures], samples: SampleBatch, prior: RotationPrior
) -> Correction:
    """Correct the labels of the rows in `task_features`. After a rotation the older beam labels are removed."""
    labels, rotation_probability = {}, 0.0
    for task, (rows, tensor) in task_features.items():
        targets = aligned = samples.labels[task][rows]
        if len(rows) < MIN_ROW_COUNT or np.abs(targets).max() > MAX_LABEL_MAGNITUDE:
            continue
        features = tensor.numpy()
        change_points = list_change_points(features, targets)
        if task == "beam":
            task_prior = _reindex_prior(prior, rows)
            aligned, rotation_probability = align_beam_powers(features, targets, change_points, task_prior)
        corrected = remove_residual_change(task, features, aligned, change_points)
        if corrected is not targets:
            labels[task] = samples.labels[task].copy()
            labels[task][rows] = corrected
            if aligned is not targets:
                labels[task][: rows[0]] = np.nan
    return Correction(labels, rotation_probability)


def _reindex_prior(prior: RotationPrior, rows: NDArray[np.intp]) -> RotationPrior:
    """Convert indices of samples to indices of `rows`. A sample that is not among them counts as the next one."""
    weights: defaultdict[int, float] = defaultdict(float)
    for row, weight in prior.report_weights.items():
        weights[int(rows.searchsorted(row))] += weight
    return RotationPrior(weights, int(rows.searchsorted(prior.first_recent_row)))


class DriftTracker:
    """Reuses a node's correction between estimates. Call `start_round` first in each round. It is not durable."""

    def __init__(self) -> None:
        self.reports = RotationReports()
        self._correction = Correction({}, 0.0)
        self._samples = SampleBatch({}, {})
        # Rows are numbered in order of arrival, including those that the buffer has dropped.
        self._rows = self._estimated_rows = range(0)
        self._round_count = self._initial_row_count = 0
        self._new_report_weight = 0.0
        self._age_rounds = MAX_ESTIMATE_INTERVAL_ROUNDS

    def postpone_estimate(self) -> None:
        """Wait one interval, because untrained encoders cause false reports."""
        self._age_rounds = 0

    def start_round(self, samples: SampleBatch, first_row: int) -> None:
        """Take the buffered `samples`, which start at the row number `first_row`."""
        self._samples, self._rows = samples, range(first_row, first_row + len(samples))
        self._round_count += 1
        self._age_rounds += 1
        if self._round_count <= START_ROUND_COUNT:
            self._initial_row_count = self._rows.stop
        self._new_report_weight += self.reports.record_round(self._rows)

    def update_correction(self, task_features: Mapping[str, TaskFeatures]) -> None:
        """Estimate the correction again if that is due, from the features of this round's samples."""
        has_new_evidence = self._rows != self._estimated_rows or self._new_report_weight >= MIN_NEW_REPORT_WEIGHT
        if self._age_rounds >= (MIN_ESTIMATE_INTERVAL_ROUNDS if has_new_evidence else MAX_ESTIMATE_INTERVAL_ROUNDS):
            prior = self.reports.build_prior(self._rows.start)
            self._correction = estimate_correction(task_features, self._samples, prior)
            self.reports.own_probability = self._correction.rotation_probability
            self._estimated_rows, self._new_report_weight, self._age_rounds = self._rows, 0.0, 0

    def get_corrected_samples(self) -> SampleBatch:
        """Return this round's samples under the latest correction."""
        return self._correction.relabel_samples(self._samples, self._rows.start - self._estimated_rows.start)

    def select_training_samples(self) -> SampleBatch:
        """Return the corrected samples without the last few rows that arrived after `START_ROUND_COUNT`.

        Encoders would learn to explain those away, and a change that they show could then never be found.
        """
        arrived_count, row_count = self._rows.stop - self._initial_row_count, len(self._rows)
        untrained_count = min(arrived_count, MAX_UNTRAINED_ROWS, int(MAX_UNTRAINED_SHARE * row_count))
        return self.get_corrected_samples().select_rows(slice(row_count - untrained_count))
