"""Sets of beams that hold a good one in a requested fraction of the requests, whatever the model and the stream.

A beam's nonconformity is its rank by score, plus the fraction by which its score is below the highest. A labelled row's
is the least of its good beams'. A set has the beams whose nonconformity is at most the (1 - level) quantile of the
recent rows'. After each row,

    level += step * (1 - coverage - is_missed),

so the long-run fraction of misses is 1 - coverage even after a shift (adaptive conformal inference, by Gibbs and
Candes). journal/radio-loop.md compares the nonconformities and the constants.
"""

import math
from collections import OrderedDict, deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray

MAX_COVERAGE = 0.99
WINDOW_MISS_COUNT = 3  # A window has the rows in which this many misses are expected: 60 at a coverage of 0.95.
STEP_FRACTION = 0.05  # Of 1 - coverage.
MAX_CALIBRATION_ROW_COUNT = round(WINDOW_MISS_COUNT / (1 - MAX_COVERAGE))
MAX_TRACKER_COUNT = 8
MIN_SCORE = 1e-6


class CoverageTarget(NamedTuple):
    """The fraction of the sets that must hold a beam within `tolerance_db` of the best one."""

    coverage: float
    tolerance_db: float


def compute_nonconformities(scores: FloatArray) -> FloatArray:
    """Return 0 for each row's highest score, and larger values for the other beams."""
    maxima = scores.max(axis=1, keepdims=True)
    ranks = np.argsort(np.argsort(-scores, axis=1, kind="stable"), axis=1)
    return np.asarray(ranks + ((maxima - scores) / np.maximum(maxima, MIN_SCORE)).clip(max=1), np.float32)


def select_beam_sets(scores: FloatArray, threshold: float) -> NDArray[np.bool_]:
    """Return whether each beam is in its row's set. No set is empty."""
    return np.asarray(compute_nonconformities(scores) <= threshold)


class _LevelTracker:
    """The threshold for one target. It is infinite, so that sets have all beams, until there are enough rows."""

    def __init__(self, target: CoverageTarget) -> None:
        self._min_power = np.float32(10 ** (-target.tolerance_db / 10))
        self._miss_fraction = self._level = 1 - target.coverage
        self._window: deque[float] = deque(maxlen=round(WINDOW_MISS_COUNT / self._miss_fraction))
        self.threshold = math.inf

    def add_rows(self, nonconformities: FloatArray, powers: FloatArray) -> None:
        for value in np.where(powers >= self._min_power, nonconformities, np.inf).min(axis=1).tolist():
            is_missed = value > self.threshold
            # Hits of sets that cannot shrink, or that lack rows, would be credit against the next shift's misses.
            if is_missed or (self.threshold > 0 and len(self._window) + 1 >= 1 / self._miss_fraction):
                self._level += STEP_FRACTION * self._miss_fraction * (self._miss_fraction - is_missed)
            self._window.append(value)
            rank = max(math.ceil((len(self._window) + 1) * (1 - self._level) - 1e-9), 1)
            self.threshold = sorted(self._window)[rank - 1] if rank <= len(self._window) else math.inf


class BeamSetCalibrator:
    """Serves any target from one task's recent rows. Only one thread may use it."""

    def __init__(self) -> None:
        self._rows: deque[FloatArray] = deque(maxlen=MAX_CALIBRATION_ROW_COUNT)
        self._trackers: OrderedDict[CoverageTarget, _LevelTracker] = OrderedDict()

    def add_rows(self, scores: FloatArray, labels: FloatArray) -> None:
        """Take the `scores` that were served, and the stored labels of rows whose best beam was measured."""
        scores, labels = scores[-MAX_CALIBRATION_ROW_COUNT:], labels[-MAX_CALIBRATION_ROW_COUNT:]
        nonconformities = compute_nonconformities(scores)
        self._rows.extend(np.stack(row) for row in zip(nonconformities, labels, strict=True))
        for tracker in self._trackers.values():
            tracker.add_rows(nonconformities, labels)

    def get_threshold(self, target: CoverageTarget) -> float:
        """Return the argument for `select_beam_sets`. A new target replays the recent rows."""
        if target not in self._trackers:
            if len(self._trackers) >= MAX_TRACKER_COUNT:
                self._trackers.popitem(last=False)
            self._trackers[target] = _LevelTracker(target)
            if self._rows:
                self._trackers[target].add_rows(*np.stack(self._rows, axis=1))
        self._trackers.move_to_end(target)
        return self._trackers[target].threshold
