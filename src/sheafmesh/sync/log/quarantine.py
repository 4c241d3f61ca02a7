"""When a node stops working on a log, because its own results have failed a check.

Invariants:
- A quarantined node appends only empty entries, with which it resigns. It still relays entries, and sums unless
  those are what failed. It contributes and votes only while `WRONG_STEP` is its sole proved fault.
- A quarantine ends by itself. One that follows soon after another is twice as long, so a lasting fault costs little.
"""

import logging
from collections import deque
from math import inf

from sheafmesh.sync.engine import Fault, SyncPort
from sheafmesh.sync.log.parameters import CHECKS

_logger = logging.getLogger(__name__)

# How many failures within how many steps prove each fault. The first two are proofs by themselves.
_FAILURE_LIMITS = {
    Fault.WRONG_WEIGHTS: (1, 0),
    Fault.HARMFUL_UPDATE: (1, 0),
    Fault.WRONG_STEP: (2, 8),
    Fault.WRONG_SUM: (2, 8),
    Fault.OUT_OF_RANGE: (3, 6),
    Fault.OPPOSED_SUM: (6, 8),
}


class Quarantine:
    """One log's state at one node. `end_time` is when the latest quarantine ends or ended.

    The relay keeps `step_rounds` at the time that the log's steps may take.
    """

    def __init__(self, node_id: str, sensor: str, port: SyncPort) -> None:
        self.end_time = -inf
        self.step_rounds = 1.0
        self._description = f"node {node_id} quarantines itself from the {sensor} log"
        self._port = port
        self._fault: Fault | None = None
        self._rounds = CHECKS.min_quarantine_rounds
        self._failure_times = {fault: deque[float](maxlen=count) for fault, (count, _) in _FAILURE_LIMITS.items()}

    def get_fault(self, time: float) -> Fault | None:
        """Return the fault for which the node is in quarantine at `time`, if it is."""
        return self._fault if time < self.end_time else None

    def is_summing_suspended(self, time: float) -> bool:
        """Return whether the node's sums are suspect. With another fault, the holders below it still need it."""
        return self.get_fault(time) in (Fault.WRONG_SUM, Fault.OUT_OF_RANGE, Fault.OPPOSED_SUM)

    def is_contributing_suspended(self, time: float) -> bool:
        """Return whether the node's updates are suspect. They and their sums have checks of their own."""
        return self.get_fault(time) not in (None, Fault.WRONG_STEP)

    def record_failure(self, fault: Fault, time: float) -> None:
        """Count a failed check. During a quarantine, it postpones the end, and a proved fault replaces `WRONG_STEP`."""
        times, (count, window_step_count) = self._failure_times[fault], _FAILURE_LIMITS[fault]
        times.append(time)
        is_relapse = fault is self._fault and time < self.end_time + CHECKS.probation_rounds
        is_proved = len(times) == count and time - times[0] <= window_step_count * self.step_rounds
        if time < self.end_time:
            self._fault = fault if is_proved and self._fault is Fault.WRONG_STEP else self._fault
            self.end_time = max(self.end_time, time + CHECKS.min_quarantine_rounds)
        elif is_relapse or is_proved:
            doubled_rounds = min(2 * self._rounds, CHECKS.max_quarantine_rounds)
            self._rounds = doubled_rounds if is_relapse else CHECKS.min_quarantine_rounds
            self._fault, self.end_time = fault, time + self._rounds
            self._port.count_event("quarantines")
            _logger.error("%s for %d rounds: %s", self._description, self._rounds, fault)
