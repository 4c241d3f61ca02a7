"""How many entries the holders are behind the sequencer on average, which limits the size of a step.

Each holder reports its own mean in its statistics, and each entry carries the fleet's.
journal/lagging-holders.md has the measurements.
"""

from sheafmesh.sync.log.entry import MAX_FRACTION, Entry, EntryFields
from sheafmesh.sync.log.messages import SubtreeStatistics
from sheafmesh.sync.log.parameters import ENTRIES
from sheafmesh.sync.log.state import FloodPosition


class LagMeter:
    """`mean_lag` is one holder's moving average, over entries, of its lag beyond `ENTRIES.tolerated_lag`.

    It counts only lag within one term, and catch-up only once the holder has been current in that term. A heal after a
    fork, a wipe or a restart does not predict further lag.
    """

    def __init__(self) -> None:
        self.mean_lag = 0.0
        self._head: Entry | None = None
        self._has_been_current = False

    def record_position(self, position: FloodPosition, tip: Entry) -> None:
        """Take each new position, and the `tip` of the holder's chain before it follows that position's head."""
        previous, head = self._head, position.head
        self._head = head if position.is_flooded else None
        if previous is None or not head.is_in_term_of(previous):
            self._has_been_current = False
            return
        self._has_been_current |= tip == previous
        held_index = tip.index if self._has_been_current and tip.is_in_term_of(head) else previous.index
        for index in range(previous.index, head.index)[-ENTRIES.max_lag :]:
            lag = min(index - held_index, ENTRIES.max_lag)
            self.mean_lag += ENTRIES.lag_smoothing * (max(0, lag - ENTRIES.tolerated_lag) - self.mean_lag)


def compute_fleet_lag(parent: EntryFields, statistics: SubtreeStatistics) -> int:
    """Return `mean_lag` for the entry after `parent`. `statistics` of a few holders do not stand for all."""
    reported_lag = statistics.lag_sum // max(1, statistics.holder_count, parent.mean_holder_count // 2)
    return min(max(reported_lag, int(ENTRIES.peak_lag_decay * parent.mean_lag)), MAX_FRACTION)
