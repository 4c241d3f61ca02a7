"""How much of the fleet is behind *flapping* links, which fail so often that its holders keep missing entries.

Such a path carries only a part of the budget, and every outage leaves a backlog, so the entries must be smaller. A
partition or a power cut counts as one outage, however long it lasts. journal/entry-size.md has the measurements.
"""

from math import ceil, exp2

import numpy as np

from sheafmesh.sync.log.entry import Entry
from sheafmesh.sync.log.parameters import ELECTION, ENTRIES
from sheafmesh.sync.log.store import put_item


def _compute_decay(elapsed_rounds: float) -> float:
    return exp2(-abs(elapsed_rounds) / ENTRIES.outage_half_life_rounds)


class OutageCounter:
    """Counts the recent gaps in the indices of a node's heads."""

    def __init__(self) -> None:
        self._indices_by_term: dict[int, int] = {}
        self._outage_count = self._time = 0.0

    def record_head(self, head: Entry, deferral_rounds: float, time: float) -> None:
        """Take a new head from a neighbour. A gap within the last head's `deferral_rounds` is no outage."""
        if head.index > 1 + ceil(deferral_rounds) + self._indices_by_term.get(head.term_id, head.index):
            self._outage_count, self._time = 1 + self._outage_count * _compute_decay(time - self._time), time
        put_item(self._indices_by_term, head.term_id, head.index, ELECTION.max_tracked_term_count)

    def is_flapping(self, time: float) -> bool:
        """Return whether the node is behind flapping links."""
        return self._outage_count * _compute_decay(time - self._time) > ENTRIES.flapping_outage_count


class FlappingEstimate:
    """The number of flapping holders below one node, in any log. All logs share the links.

    It is a decaying maximum, since the surveys of just those holders are often lost.
    """

    def __init__(self) -> None:
        self._holder_count = self._time = 0.0

    def record_survey(self, flapping_count: int, time: float) -> None:
        """Take the count of a survey that passes this node."""
        if flapping_count > self._estimate_count(time):
            self._holder_count, self._time = flapping_count, time

    def compute_size_fraction(self, holder_count: int, time: float) -> float:
        """Return the fraction of the greatest factor size that suits a fleet whose largest log has `holder_count`."""
        flapping_fraction = self._estimate_count(time) / max(1, holder_count)
        size_fractions = (1.0, ENTRIES.flapping_factor_fraction)
        return float(np.interp(flapping_fraction, ENTRIES.flapping_fraction_range, size_fractions))

    def _estimate_count(self, time: float) -> float:
        return self._holder_count * _compute_decay(time - self._time)
