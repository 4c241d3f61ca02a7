"""What a process remembers between predictions and their feedback. It outlasts a reload of the configuration."""

import math
from collections.abc import Iterator, Mapping

import numpy as np

from sheafmesh.serving.advice import TaskSchema
from sheafmesh.serving.beam_sets import BeamSetCalibrator, CoverageTarget
from sheafmesh.serving.outcomes import OutcomeLog, find_calibrating_rows
from sheafmesh.serving.request_log import LoggedRequest, RequestLog
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.beam.layout import BeamLayout


class FeedbackState:
    """The recent requests, and a calibrator for each horizon of each beam task. Only one thread may use it."""

    def __init__(self) -> None:
        self.request_log = RequestLog(0)
        self.calibrators: dict[str, list[BeamSetCalibrator]] = {}
        self.outcomes = OutcomeLog()
        self._layouts: dict[str, BeamLayout] = {}  # All without powers.

    def apply_tasks(self, tasks: Mapping[str, TaskSchema]) -> None:
        """Keep the calibrators of each task whose beam count and horizons stay."""
        layouts = {name: task.layout._replace(has_powers=False) for name, task in tasks.items() if task.layout}
        self.calibrators = {
            name: self.calibrators[name]
            if self._layouts.get(name) == layout
            else [BeamSetCalibrator() for _ in range(layout.sweep_count)]
            for name, layout in layouts.items()
        }
        self._layouts = layouts
        self.request_log.beam_counts = {name: layout.beam_count for name, layout in layouts.items()}
        self.request_log.prediction_size = sum(layout.score_count for layout in layouts.values())

    def take_thresholds(self, task: str, layout: BeamLayout, target: CoverageTarget) -> list[float]:
        """Return each horizon's threshold, and count one request. A reload may have replaced the request's `layout`."""
        if len(calibrators := self.calibrators.get(task, ())) != layout.sweep_count:
            return [math.inf] * layout.sweep_count
        return [calibrator.get_threshold(target) for calibrator in calibrators]

    def record_prediction(self, entry: LoggedRequest, task: str, predictions: FloatArray) -> None:
        """Keep the first scores that `entry` gets for a beam task, and the thresholds with which they are served."""
        if task in self.calibrators and task not in entry.predictions and not entry.is_ambiguous:
            # A view would keep the whole batch in memory.
            entry.predictions[task] = predictions[:, : self._layouts[task].score_count].copy()
            entry.snapshots[task] = [calibrator.get_snapshot() for calibrator in self.calibrators[task]]

    def find_calibrating_rows(self, task: str, labels: FloatArray, includes_best_beam: bool) -> list[bool]:
        """Return whether `calibrate_beam_sets` can use each row of `labels`."""
        if labels.shape[1] < (layout := self._layouts[task]).score_count:
            return [False] * len(labels)
        return list(map(any, find_calibrating_rows(layout.select_sweeps(labels), includes_best_beam).tolist()))

    def record_outcomes(self, entry: LoggedRequest, task: str, labels: FloatArray, includes_best_beam: bool) -> None:
        """Count any feedback for a beam task in `outcomes`. Call it before `calibrate_beam_sets`."""
        for index, scores, sweeps in self._pair_sweeps(entry, task, labels):
            self.outcomes.add_feedback(scores, sweeps, entry.snapshots[task][index], includes_best_beam)

    def calibrate_beam_sets(
        self, entry: LoggedRequest, task: str, labels: FloatArray, includes_best_beam: bool
    ) -> None:
        """Use the sweeps that identify the best beam. Each counts once."""
        for index, scores, sweeps in self._pair_sweeps(entry, task, labels):
            if len(rows := np.flatnonzero(find_calibrating_rows(sweeps, includes_best_beam) & ~np.isnan(scores[:, 0]))):
                snapshot = entry.snapshots[task][index] if task in entry.snapshots else None
                self.calibrators[task][index].add_rows(scores[rows], sweeps[rows], snapshot)
                scores[rows] = np.nan

    def _pair_sweeps(
        self, entry: LoggedRequest, task: str, labels: FloatArray
    ) -> Iterator[tuple[int, FloatArray, FloatArray]]:
        """Yield each horizon's index, a view of its served scores, and its labels, unless a reload has changed them."""
        layout, scores = self._layouts.get(task), entry.predictions.get(task)
        if layout is None or scores is None or not scores.shape[1] == layout.score_count <= labels.shape[1]:
            return
        if len(entry.snapshots.get(task, self.calibrators[task])) == layout.sweep_count:
            for index in range(layout.sweep_count):
                beams = slice(index * layout.beam_count, (index + 1) * layout.beam_count)
                yield index, scores[:, beams], labels[:, beams]
