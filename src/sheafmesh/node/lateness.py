"""Tracks how many of a node's recent rounds were committed after their end, or had no commit."""

import logging
from collections import deque

WINDOW_ROUND_COUNT = 20
MAX_LATE_FRACTION = 0.1

_logger = logging.getLogger(__name__)


class LatenessMonitor:
    """Warns when `late_fraction` exceeds `MAX_LATE_FRACTION`, and again only after a window with no late round."""

    def __init__(self, node_id: str, round_seconds: float) -> None:
        self._node_id, self._round_seconds = node_id, round_seconds
        self._flags: deque[bool] = deque(maxlen=WINDOW_ROUND_COUNT)
        self._job_start_seconds: float | None = None
        self._has_warned = False

    def compute_late_fraction(self, now: float) -> float:
        """Return the late fraction of the last `WINDOW_ROUND_COUNT` rounds, with those of a job that still runs."""
        flags = [*self._flags, *[True] * self._count_missed_rounds(now)]
        return sum(flags[-WINDOW_ROUND_COUNT:]) / WINDOW_ROUND_COUNT

    def start_job(self, now: float) -> None:
        """Count each whole round from `now` until the next `record_commit` as late."""
        self._job_start_seconds = now

    def record_commit(self, is_late: bool, now: float) -> None:
        """Take note of a committed round."""
        self._flags.extend([True] * self._count_missed_rounds(now) or [is_late])
        self._job_start_seconds = None
        if self.compute_late_fraction(now) > MAX_LATE_FRACTION and not self._has_warned:
            self._has_warned = True
            message = (
                "node %s: %d of its last %d rounds ended late; check its CPU and disk, or raise round_seconds from %g"
            )
            _logger.warning(message, self._node_id, sum(self._flags), len(self._flags), self._round_seconds)
        elif self._has_warned and not any(self._flags):
            self._has_warned = False
            _logger.info("node %s: its last %d rounds ended on time", self._node_id, len(self._flags))

    def _count_missed_rounds(self, now: float) -> int:
        seconds = 0.0 if self._job_start_seconds is None else now - self._job_start_seconds
        return min(int(seconds / self._round_seconds), WINDOW_ROUND_COUNT)
