"""Sets of beams that hold a good one in a requested fraction of the requests, whatever the model and the stream.

A beam's nonconformity is its rank by score, plus the fraction by which its score is below the highest. A labelled row's
is the least of its good beams'. A set has the beams whose nonconformity is at most a threshold. After each row,

    log(1 + threshold) += STEP * sqrt(interval / delay) * (is_missed - (1 - coverage)).

The interval is the mean number of requests per feedback. A threshold that drifts like a random walk moves by its root.
The delay is the mean number of rows that calibrate from a set's request up to its own row, which is 1 for immediate
feedback. All of them were served before the threshold could react, so full steps would overshoot.
If more later requests await their feedback, as in a burst, those are the delay.
All rows share a limit of the step, which follows the smallest recent steps. Otherwise the misses of a client whose
feedback is late, or whose requests have many rows, would count less than another's hits.
The part of a row's step beyond that limit goes to a transient term, which only widens the sets, and decays. So
immediate feedback still follows a shift at its own pace, and the sum alone decides the long-run coverage.
`is_missed` refers to the set that was served, not to the present threshold.

The threshold follows the sum more slowly where it exceeds the nonconformities of all recent rows.
The sum is bounded, so at a steady interval the fraction of misses tends to 1 - coverage on any stream. This is adaptive
conformal prediction in the form of quantile tracking. journal/radio-loop.md compares it with a quantile of recent rows.
"""

import math
from collections import deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from sheafmesh.data.subsampling import subsample_rows
from sheafmesh.storage.types import FloatArray

MAX_COVERAGE = 0.99
STEP = 0.4  # A miss widens the sets by about half. A smaller step follows a shift later, and a larger one overshoots.
MAX_FEEDBACK_INTERVAL = 16  # In requests. One miss then widens the sets fivefold.
INTERVAL_AVERAGING_RATE = 0.1
MAX_DELAYED_STEP_COUNT = 5  # The full steps that all rows within one delay add up to. More would oscillate.
# The inverse of the step's limit follows that of the rows' steps at these rates per row. The limit thus holds while
# a 40th of the rows need it, and one very late row barely moves it.
INVERSE_STEP_RISE, INVERSE_STEP_FALL = 1.0, 0.025
TRANSIENT_DECAY_RATE = 0.001  # Per row. The sum must take over at that pace, with its limited steps.
# Sets of one beam cannot shrink. Without this limit, their hits would delay the response to a shift indefinitely.
MIN_LOG_SIZE = -1.0
# Of the log size beyond the largest nonconformity of the recent rows. Those rows show no need for larger sets.
EXCESS_GAIN = 0.25
MAX_CALIBRATION_ROW_COUNT = 300
# Further targets are rounded to a stricter one of the grid. A tracker is never dropped, since its sum would be lost.
MAX_EXACT_TARGET_COUNT = 8
GRID_COVERAGES, GRID_TOLERANCES_DB = (0.8, 0.9, 0.95, MAX_COVERAGE), (0.0, 1.0, 3.0, 6.0)
MIN_SCORE = 1e-6


class CoverageTarget(NamedTuple):
    """The fraction of the sets that must hold a beam within `tolerance_db` of the best one."""

    coverage: float
    tolerance_db: float


class CalibrationSnapshot(Struct, frozen=True, gc=False):
    """A calibrator's thresholds at the time of a request, and the numbers of rows and requests until then."""

    thresholds: Mapping[CoverageTarget, float]
    row_count: int
    request_count: int
    calibrator: "BeamSetCalibrator"
    latest_target: CoverageTarget | None = None  # That of the request itself, if it asked for a set.


def compute_nonconformities(scores: FloatArray) -> FloatArray:
    """Return 0 for each row's highest score, and larger values for the other beams."""
    maxima = scores.max(axis=-1, keepdims=True)
    ranks = (-scores).argsort(axis=-1, kind="stable").argsort(axis=-1)
    return np.asarray(ranks + np.minimum((maxima - scores) / np.maximum(maxima, MIN_SCORE), 1), np.float32)


def select_beam_sets(scores: FloatArray, threshold: float | FloatArray) -> NDArray[np.bool_]:
    """Return whether each beam is in its row's set. No set is empty."""
    return np.asarray(compute_nonconformities(scores) <= threshold)


class _CalibrationRow(NamedTuple):
    """`values` are its nonconformities and powers. `lag` rows have calibrated between its request and its feedback."""

    values: FloatArray
    step: float
    transient_step: float
    lag: int


class _ThresholdTracker:
    """Follows one target. It starts at the largest nonconformity of the fewest rows that can show the coverage."""

    def __init__(self, target: CoverageTarget) -> None:
        self._min_power = np.float32(10 ** (-target.tolerance_db / 10))
        self._miss_fraction = 1 - target.coverage
        self._missing_row_count = math.ceil(target.coverage / self._miss_fraction - 1e-9)
        self._log_size, self._transient, self.threshold = 0.0, 0.0, math.inf
        self._recent_values: deque[float] = deque(maxlen=MAX_CALIBRATION_ROW_COUNT)

    def add_rows(self, rows: Sequence[_CalibrationRow], served_threshold: float = math.inf) -> None:
        """Without a `served_threshold`, each row counts as served with the threshold of `lag` rows before it."""
        nonconformities, powers = np.stack([row.values for row in rows], axis=1)
        values, thresholds = np.where(powers >= self._min_power, nonconformities, np.inf).min(axis=1).tolist(), []
        for row, value in zip(rows, values, strict=True):
            self._recent_values.append(value)
            if self._missing_row_count:
                self._missing_row_count -= 1
                self._log_size = max(self._log_size, math.log1p(value))
            else:
                thresholds.append(self.threshold)
                is_served = served_threshold < math.inf
                served = served_threshold if is_served else thresholds[max(len(thresholds) - 1 - row.lag, 0)]
                error = (value > served) - self._miss_fraction
                self._log_size = max(self._log_size + row.step * error, MIN_LOG_SIZE)
                self._transient = max((1 - TRANSIENT_DECAY_RATE) * self._transient + row.transient_step * error, 0.0)
            if not self._missing_row_count:
                log_size = self._log_size + self._transient
                excess = max(log_size - math.log1p(max(self._recent_values)), 0.0)
                self.threshold = max(math.expm1(log_size - (1 - EXCESS_GAIN) * excess), 0.0)


class BeamSetCalibrator:
    """Serves any target from one task's recent rows. Only one thread may use it."""

    def __init__(self) -> None:
        self._rows: deque[_CalibrationRow] = deque(maxlen=MAX_CALIBRATION_ROW_COUNT)
        self._trackers: dict[CoverageTarget, _ThresholdTracker] = {}
        self._row_count = self._request_count = self._labelled_request_count = 0
        self._delay = self._feedback_interval = self._inverse_step_limit = 1.0
        self._thresholds: Mapping[CoverageTarget, float] | None = None
        self._latest_target: CoverageTarget | None = None

    def get_snapshot(self) -> CalibrationSnapshot:
        """Return what `add_rows` needs to know about a request that is served now."""
        if self._thresholds is None:
            self._thresholds = {target: tracker.threshold for target, tracker in self._trackers.items()}
        return CalibrationSnapshot(self._thresholds, self._row_count, self._request_count, self, self._latest_target)

    def add_rows(self, scores: FloatArray, labels: FloatArray, snapshot: CalibrationSnapshot | None = None) -> None:
        """Take the `scores` that were served at `snapshot`, and the labels of rows whose best beam was measured.

        Without a `snapshot`, each row counts as served after the previous one's feedback. The rows of another
        calibrator's `snapshot`, as from before a change of the beam count, are ignored.
        """
        if snapshot and snapshot.calibrator is not self:
            return
        indices = subsample_rows(np.arange(len(scores)), MAX_CALIBRATION_ROW_COUNT)
        full_step = self._update_step(len(indices), snapshot)
        step, rows = self._limit_step(full_step, len(indices)), []
        for values in np.stack([compute_nonconformities(scores[indices]), labels[indices]], axis=1):
            lag = self._row_count - snapshot.row_count if snapshot else 0
            rows.append(_CalibrationRow(values.copy(), step, full_step - step, lag))
            self._row_count += 1
        self._rows.extend(rows)
        self._thresholds = None
        for target, tracker in self._trackers.items():
            tracker.add_rows(rows, snapshot.thresholds.get(target, math.inf) if snapshot else math.inf)

    def get_threshold(self, target: CoverageTarget) -> float:
        """Return the argument for `select_beam_sets`, and count one request. A new target replays the recent rows."""
        if target not in self._trackers and len(self._trackers) >= MAX_EXACT_TARGET_COUNT:
            target = CoverageTarget(
                min(item for item in GRID_COVERAGES if item >= target.coverage),
                max(item for item in GRID_TOLERANCES_DB if item <= target.tolerance_db),
            )
        if target not in self._trackers:
            self._trackers[target], self._thresholds = _ThresholdTracker(target), None
            if self._rows:
                self._trackers[target].add_rows(self._rows)
        self._request_count, self._latest_target = self._request_count + 1, target
        return self._trackers[target].threshold

    def _limit_step(self, step: float, row_count: int) -> float:
        """Move the limit toward the `step` of `row_count` rows, and return the smaller of the two."""
        change = 1 / step - self._inverse_step_limit
        self._inverse_step_limit += min(max(change, -INVERSE_STEP_FALL * row_count), INVERSE_STEP_RISE * row_count)
        return min(step, 1 / self._inverse_step_limit)

    def _update_step(self, row_count: int, snapshot: CalibrationSnapshot | None) -> float:
        """Update the interval and the delay for one request's feedback, and return the step of each of its rows."""
        request_count = snapshot.request_count if snapshot else self._request_count
        gap = max(request_count - self._labelled_request_count, 0)
        self._labelled_request_count += gap
        self._feedback_interval += INTERVAL_AVERAGING_RATE * (gap - self._feedback_interval)
        interval = max(self._feedback_interval, 1)
        step = STEP * math.sqrt(min(interval, MAX_FEEDBACK_INTERVAL))
        if snapshot is None:
            return step
        # The first feedback of a burst follows no other, but that of all later requests is still to come.
        pending_count = (self._request_count - request_count) / interval
        delay = max(self._row_count - snapshot.row_count, pending_count * row_count) + row_count
        self._delay += (1 - (1 - INTERVAL_AVERAGING_RATE) ** row_count) * (delay - self._delay)
        return step * min(1 / math.sqrt(self._delay), MAX_DELAYED_STEP_COUNT / self._delay)
