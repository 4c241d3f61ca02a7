"""What a process remembers between predictions and their feedback. It outlasts a reload of the configuration."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from sheafmesh.serving.advice import TaskSchema
from sheafmesh.serving.beam_sets import BeamSetCalibrator
from sheafmesh.serving.request_log import LoggedRequest, RequestLog
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import find_labelled_rows
from sheafmesh.tasks.beam.task import find_flat_rows


class FeedbackState:
    """The recent requests, and each beam task's calibrator. Only one thread may use it."""

    def __init__(self) -> None:
        self.request_log = RequestLog(0)
        self.calibrators: dict[str, BeamSetCalibrator] = {}

    def apply_tasks(self, tasks: Mapping[str, TaskSchema]) -> None:
        """Keep the calibrator of each task whose beam count stays."""
        counts = {name: task.output_size for name, task in tasks.items() if task.has_beams}
        self.calibrators = {
            name: self.calibrators[name] if self.request_log.beam_counts.get(name) == count else BeamSetCalibrator()
            for name, count in counts.items()
        }
        self.request_log.beam_counts, self.request_log.prediction_size = counts, sum(counts.values())

    def record_prediction(self, entry: LoggedRequest, task: str, scores: FloatArray) -> None:
        """Keep the first `scores` that `entry` gets for a beam task, and the thresholds with which they are served."""
        if task in self.calibrators and task not in entry.predictions and not entry.is_ambiguous:
            entry.predictions[task] = scores.copy()  # A view would keep the whole batch in memory.
            entry.snapshots[task] = self.calibrators[task].get_snapshot()

    def calibrate_beam_sets(
        self, entry: LoggedRequest, task: str, labels: FloatArray, includes_best_beam: bool
    ) -> None:
        """Use the rows of `find_calibrating_rows`. A row counts once."""
        scores = entry.predictions.get(task)
        if task not in self.calibrators or scores is None or scores.shape != labels.shape:
            return
        if len(rows := np.flatnonzero(find_calibrating_rows(labels, includes_best_beam) & ~np.isnan(scores[:, 0]))):
            self.calibrators[task].add_rows(scores[rows], labels[rows], entry.snapshots.get(task))
            scores[rows] = np.nan


def find_calibrating_rows(labels: FloatArray, includes_best_beam: bool) -> NDArray[np.bool_]:
    """Neither an outage nor a partial sweep that may lack the best beam can show a miss."""
    has_best_beam = find_labelled_rows(labels) if includes_best_beam else ~np.isnan(labels).any(axis=1)
    return np.asarray(has_best_beam & ~find_flat_rows(labels))
