"""How many entries the holders are behind the sequencer on average, which limits the size of a step.

Each holder reports its own mean in the survey, and each entry carries the fleet's. journal/lagging-holders.md has the
measurements.
"""

from sheafmesh.sync.log.entry import MAX_FRACTION, Entry, EntryFields
from sheafmesh.sync.log.flood import Wave
from sheafmesh.sync.log.messages import Survey

# A holder that is this many entries behind still agrees at the scheduled rate.
_TOLERATED_LAG = 2
_MAX_LAG = 20
_SMOOTHING = 1 / 32
# The holders that lag are seldom heard, so the fleet's lag is a peak that keeps this share with each entry.
_PEAK_DECAY = 0.99


class LagMeter:
    """`mean_lag` is one holder's moving average, over entries, of its lag beyond `_TOLERATED_LAG`.

    It counts only lag within one term, and catch-up only once the holder has been current. A heal after a fork, a wipe
    or a restart does not predict further lag.
    """

    def __init__(self) -> None:
        self.mean_lag = 0.0
        self._head: Entry | None = None
        self._has_been_current = False

    def record_wave(self, wave: Wave, tip: Entry) -> None:
        """Take each new wave, and the `tip` of the holder's chain before it follows that wave's head."""
        previous, head = self._head, wave.head
        self._head = head if wave.is_flooded else None
        if previous is None or not head.is_in_term_of(previous):
            return
        self._has_been_current |= tip == previous
        held_index = tip.index if self._has_been_current and tip.is_in_term_of(head) else previous.index
        for index in range(previous.index, head.index)[-_MAX_LAG:]:
            lag = min(index - held_index, _MAX_LAG)
            self.mean_lag += _SMOOTHING * (max(0, lag - _TOLERATED_LAG) - self.mean_lag)


def compute_fleet_lag(parent: EntryFields, survey: Survey) -> int:
    """Return `mean_lag` for the entry after `parent`. A `survey` of a few holders does not stand for all."""
    surveyed_lag = survey.lag_sum // max(1, survey.holder_count, parent.mean_holder_count // 2)
    return min(max(surveyed_lag, int(_PEAK_DECAY * parent.mean_lag)), MAX_FRACTION)
