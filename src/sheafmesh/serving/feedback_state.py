"""What a process remembers between predictions and their feedback. It outlasts a reload of the configuration."""

from collections.abc import Mapping

import numpy as np

from sheafmesh.serving.advice import TaskSchema
from sheafmesh.serving.beam_sets import BeamSetCalibrator
from sheafmesh.serving.outcomes import OutcomeLog, find_calibrating_rows
from sheafmesh.serving.request_log import LoggedRequest, RequestLog
from sheafmesh.storage.types import FloatArray


class FeedbackState:
    """The recent requests, and each beam task's calibrator. Only one thread may use it."""

    def __init__(self) -> None:
        self.request_log = RequestLog(0)
        self.calibrators: dict[str, BeamSetCalibrator] = {}
        self.outcomes = OutcomeLog()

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

    def record_outcomes(self, entry: LoggedRequest, task: str, labels: FloatArray, includes_best_beam: bool) -> None:
        """Count any feedback for a beam task in `outcomes`. Call it before `calibrate_beam_sets`."""
        if (scores := entry.predictions.get(task)) is not None and scores.shape == labels.shape:
            self.outcomes.add_feedback(scores, labels, entry.snapshots[task], includes_best_beam)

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
