"""Sets of beams that hold a good one in a requested fraction of the requests, whatever the model and the stream.

A beam's nonconformity is its rank by score, plus the fraction by which its score is below the highest. A labelled row's
is the least of its good beams'. A set has the beams whose nonconformity is at most a threshold. After each row,

    log(1 + threshold) += STEP * sqrt(interval / delay) * (is_missed - (1 - coverage)).

The interval is the mean number of requests per feedback. A threshold that drifts like a random walk moves by its root.
The delay is the mean number of rows that calibrate from a set's request up to its own row, which is 1 for immediate
feedback. All of them were served before the threshold could react, so full steps would overshoot.
`is_missed` refers to the set that was served, not to the present threshold.

The sum is bounded, so at a steady interval the fraction of misses tends to 1 - coverage on any stream. This is adaptive
conformal prediction in the form of quantile tracking. journal/radio-loop.md compares it with a quantile of recent rows.
"""

import math
from collections import OrderedDict, deque
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.data.subsampling import subsample_rows
from sheafmesh.storage.types import FloatArray

MAX_COVERAGE = 0.99
STEP = 0.4  # A miss widens the sets by about half. A smaller step follows a shift later, and a larger one overshoots.
MAX_FEEDBACK_INTERVAL = 16  # In requests. One miss then widens the sets fivefold.
INTERVAL_AVERAGING_RATE = 0.1
MAX_DELAYED_STEP_COUNT = 5  # The full steps that all rows within one delay add up to. More would oscillate.
# Sets of one beam cannot shrink. Without this limit, their hits would delay the response to a shift indefinitely.
MIN_LOG_SIZE = -1.0
MAX_CALIBRATION_ROW_COUNT = 300
MAX_TRACKER_COUNT = 8
MIN_SCORE = 1e-6


class CoverageTarget(NamedTuple):
    """The fraction of the sets that must hold a beam within `tolerance_db` of the best one."""

    coverage: float
    tolerance_db: float


class CalibrationSnapshot(NamedTuple):
    """A calibrator's thresholds at the time of a request, and the number of rows that it had taken."""

    thresholds: Mapping[CoverageTarget, float]
    row_count: int


def compute_nonconformities(scores: FloatArray) -> FloatArray:
    """Return 0 for each row's highest score, and larger values for the other beams."""
    maxima = scores.max(axis=1, keepdims=True)
    ranks = np.argsort(np.argsort(-scores, axis=1, kind="stable"), axis=1)
    return np.asarray(ranks + ((maxima - scores) / np.maximum(maxima, MIN_SCORE)).clip(max=1), np.float32)


def select_beam_sets(scores: FloatArray, threshold: float) -> NDArray[np.bool_]:
    """Return whether each beam is in its row's set. No set is empty."""
    return np.asarray(compute_nonconformities(scores) <= threshold)


class _ThresholdTracker:
    """Follows one target. It starts at the largest nonconformity of the fewest rows that can show the coverage."""

    def __init__(self, target: CoverageTarget) -> None:
        self._min_power = np.float32(10 ** (-target.tolerance_db / 10))
        self._miss_fraction = 1 - target.coverage
        self._missing_row_count = math.ceil(target.coverage / self._miss_fraction - 1e-9)
        self._log_size, self._feedback_interval = 0.0, 1.0
        self.request_count = 0  # Since the last feedback.

    @property
    def threshold(self) -> float:
        return math.inf if self._missing_row_count else max(math.expm1(self._log_size), 0.0)

    def add_rows(
        self, nonconformities: FloatArray, powers: FloatArray, served_threshold: float | None = None, delay: float = 1.0
    ) -> None:
        """Without a `served_threshold`, the rows count as if each had been served after the previous one's feedback."""
        self._feedback_interval += INTERVAL_AVERAGING_RATE * (self.request_count - self._feedback_interval)
        self.request_count = 0
        step = STEP * math.sqrt(min(max(self._feedback_interval, 1), MAX_FEEDBACK_INTERVAL))
        step *= min(1 / math.sqrt(delay), MAX_DELAYED_STEP_COUNT / delay)
        for value in np.where(powers >= self._min_power, nonconformities, np.inf).min(axis=1).tolist():
            if self._missing_row_count:
                self._missing_row_count -= 1
                self._log_size = max(self._log_size, math.log1p(value))
            else:
                threshold = self.threshold if served_threshold is None else served_threshold
                change = step * ((value > threshold) - self._miss_fraction)
                self._log_size = max(self._log_size + change, MIN_LOG_SIZE)


class BeamSetCalibrator:
    """Serves any target from one task's recent rows. Only one thread may use it."""

    def __init__(self) -> None:
        self._rows: deque[FloatArray] = deque(maxlen=MAX_CALIBRATION_ROW_COUNT)
        self._trackers: OrderedDict[CoverageTarget, _ThresholdTracker] = OrderedDict()
        self._row_count, self._delay = 0, 1.0
        self._snapshot: CalibrationSnapshot | None = None

    def get_snapshot(self) -> CalibrationSnapshot:
        """Return what `add_rows` needs to know about a request that is served now."""
        if self._snapshot is None:
            thresholds = {target: tracker.threshold for target, tracker in self._trackers.items()}
            self._snapshot = CalibrationSnapshot(thresholds, self._row_count)
        return self._snapshot

    def add_rows(self, scores: FloatArray, labels: FloatArray, snapshot: CalibrationSnapshot | None = None) -> None:
        """Take the `scores` that were served at `snapshot`, and the labels of rows whose best beam was measured."""
        rows = subsample_rows(np.arange(len(scores)), MAX_CALIBRATION_ROW_COUNT)
        nonconformities, labels = compute_nonconformities(scores[rows]), labels[rows]
        self._rows.extend(np.stack(row) for row in zip(nonconformities, labels, strict=True))
        self._row_count, self._snapshot = self._row_count + len(rows), None
        if snapshot:
            weight = 1 - (1 - INTERVAL_AVERAGING_RATE) ** len(rows)
            self._delay += weight * (max(self._row_count - snapshot.row_count, 1) - self._delay)
        for target, tracker in self._trackers.items():
            if snapshot and snapshot.thresholds.get(target, math.inf) < math.inf:
                tracker.add_rows(nonconformities, labels, snapshot.thresholds[target], self._delay)
            else:
                tracker.add_rows(nonconformities, labels)

    def get_threshold(self, target: CoverageTarget) -> float:
        """Return the argument for `select_beam_sets`, and count one request. A new target replays the recent rows."""
        if target not in self._trackers:
            if len(self._trackers) >= MAX_TRACKER_COUNT:
                self._trackers.popitem(last=False)
            self._trackers[target], self._snapshot = _ThresholdTracker(target), None
            if self._rows:
                self._trackers[target].add_rows(*np.stack(self._rows, axis=1))
        self._trackers.move_to_end(target)
        self._trackers[target].request_count += 1
        return self._trackers[target].threshold
