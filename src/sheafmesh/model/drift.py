"""Follows a site that changes, by correcting its older labels, in memory only, to what they would be now.

`rotation.py` corrects a turned antenna from a few beam labels, and `residual.py` any other change from more labels.
Heads and encoders both train on the result. One or two labels cannot tell a rotation from an outlier, so nodes also
diffuse one number, the share of nearby nodes whose own labels show a recent rotation:

    share = OWN_SHARE_WEIGHT * (1 if they do else 0) + (1 - OWN_SHARE_WEIGHT) * mean of the neighbours' shares.

A high share lowers the evidence that a node asks of its own labels. It never moves a label by itself.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.model.changepoints import list_change_points
from sheafmesh.model.fitting import compute_task_features
from sheafmesh.model.residual import remove_residual_change
from sheafmesh.model.rotation import align_beam_powers
from sheafmesh.storage.types import FloatArray, SampleBatch

MIN_ROW_COUNT = 8
MAX_LABEL_MAGNITUDE = 1e12  # Sums of squares of larger labels could overflow float32.
RECENT_ROW_COUNT = 64
MAX_HELD_OUT_ROWS = 8
MAX_HELD_OUT_SHARE = 0.2
START_ROUND_COUNT = 32  # Young encoders need every row, so those of the first rounds are not held out.
OWN_SHARE_WEIGHT = 0.3
REPORTED_SHARE = 0.05
# The correction is estimated again after this many rounds if there is new evidence, and otherwise for newer encoders.
MIN_ESTIMATE_INTERVAL_ROUNDS = 8
MAX_ESTIMATE_INTERVAL_ROUNDS = 32


class Correction(NamedTuple):
    """New labels for the tasks that changed, in the samples' shapes, and whether these alone show a recent rotation."""

    labels: Mapping[str, FloatArray]
    has_recent_rotation: bool

    def apply(self, samples: SampleBatch, dropped_row_count: int = 0) -> SampleBatch:
        """Return the corrected samples. Since the estimate, they may have gained rows and lost `dropped_row_count`."""
        labels = dict(samples.labels)
        for task, values in self.labels.items():
            retained = values[dropped_row_count:]
            labels[task] = np.concatenate([retained, labels[task][len(retained) :]])
        return SampleBatch(samples.inputs, labels)


def estimate_correction(
    config: NodeConfig,
    encoders: Mapping[str, FloatArray],
    fusion: FloatArray,
    samples: SampleBatch,
    reported_row: int | None = None,
) -> Correction:
    """Correct the labels of `samples`. `reported_row` is their count when nearby nodes reported a rotation, if any did.

    Only the rows of a head are corrected. After a rotation the older beam labels are removed.
    """
    labels, has_recent_rotation = {}, False
    for task, (rows, tensor) in compute_task_features(config, encoders, fusion, samples).items():
        targets = aligned = samples.labels[task][rows]
        if len(rows) < MIN_ROW_COUNT or np.abs(targets).max() > MAX_LABEL_MAGNITUDE:
            continue
        features = tensor.numpy()
        change_points = list_change_points(features, targets)
        if task == "beam":
            reported_index = None if reported_row is None else int(rows.searchsorted(reported_row))
            aligned, change_point = align_beam_powers(features, targets, change_points, reported_index)
            has_recent_rotation = change_point is not None and len(rows) - change_point <= RECENT_ROW_COUNT
        corrected = remove_residual_change(task, features, aligned, change_points)
        if corrected is not targets:
            labels[task] = samples.labels[task].copy()
            labels[task][rows] = corrected
            if aligned is not targets:
                labels[task][: rows[0]] = np.nan
    return Correction(labels, has_recent_rotation)


class DriftTracker:
    """Reuses a node's correction between estimates, and keeps the share. Nothing in it needs to be durable."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._correction = Correction({}, has_recent_rotation=False)
        self._neighbor_share = 0.0
        self._is_reported = False
        self._round_count = self._arrived_row_count = 0
        # Rows are numbered in order of arrival, including those that the buffer has dropped.
        self._initial_row_count = 0
        self._reported_row: int | None = None
        self._estimated_rows = range(0)
        self._estimated_reported_row: int | None = None
        self._age_rounds = MAX_ESTIMATE_INTERVAL_ROUNDS

    def get_share(self) -> float:
        """Return the share to send to the neighbours."""
        return OWN_SHARE_WEIGHT * self._correction.has_recent_rotation + (1 - OWN_SHARE_WEIGHT) * self._neighbor_share

    def set_neighbor_share(self, share: float) -> None:
        """Take the mean of the neighbours' shares."""
        self._neighbor_share = share

    def postpone_estimate(self) -> None:
        """Wait one interval, because untrained encoders cause false reports."""
        self._age_rounds = 0

    def correct_samples(
        self, encoders: Mapping[str, FloatArray], fusion: FloatArray, samples: SampleBatch, first_row: int
    ) -> SampleBatch:
        """Return this round's corrected `samples`, which start at the row number `first_row`."""
        rows = range(first_row, first_row + len(samples))
        self._round_count += 1
        if self._round_count <= START_ROUND_COUNT:
            self._initial_row_count = rows.stop
        self._arrived_row_count = rows.stop - self._initial_row_count
        was_reported, self._is_reported = self._is_reported, self._neighbor_share >= REPORTED_SHARE
        if self._is_reported and not was_reported:
            self._reported_row = rows.stop
        self._age_rounds += 1
        has_new_evidence = (rows, self._reported_row) != (self._estimated_rows, self._estimated_reported_row)
        if self._age_rounds >= (MIN_ESTIMATE_INTERVAL_ROUNDS if has_new_evidence else MAX_ESTIMATE_INTERVAL_ROUNDS):
            reported_row = None if self._reported_row is None else self._reported_row - first_row
            self._correction = estimate_correction(self._config, encoders, fusion, samples, reported_row)
            self._estimated_rows, self._estimated_reported_row, self._age_rounds = rows, self._reported_row, 0
        return self._correction.apply(samples, first_row - self._estimated_rows.start)

    def select_training_rows(self, samples: SampleBatch) -> SampleBatch:
        """Return the result of `correct_samples` without the last few rows that arrived after `START_ROUND_COUNT`.

        Encoders would learn to explain those away, and a change that they show could then never be found.
        """
        held_out_count = min(self._arrived_row_count, MAX_HELD_OUT_ROWS, int(MAX_HELD_OUT_SHARE * len(samples)))
        return samples.select_rows(slice(len(samples) - held_out_count))
