"""Turns the neighbours' reports into a prior on when the node's own antenna turned.

One or two labels cannot tell a rotation from an outlier, so nodes diffuse one number, the share of nearby nodes whose
own labels show a recent rotation:

    share = OWN_SHARE_WEIGHT * own report + (1 - OWN_SHARE_WEIGHT) * mean of the neighbours' shares.

A rise of the neighbours' share means that sites changed within the last `RECENT_ROUND_COUNT` rounds. Its size is spread
evenly over those rounds, and credited to the first row that arrived after each. A report never moves a label by itself.
"""

from collections import Counter, deque
from collections.abc import Mapping
from typing import NamedTuple

OWN_SHARE_WEIGHT = 0.3
RECENT_ROUND_COUNT = 64
MIN_PROBABILITY = 0.2  # Noisy labels of an unchanged site give less. The own report rises from 0 here to 1 at 1.
# A rise from MIN_SHARE to FULL_SHARE has a total weight of 1. Less is one uncertain report from a distant node.
MIN_SHARE = 0.02
FULL_SHARE = 0.2
# Up to this much of a node's own report returns in its neighbours' shares. It would let one outlier confirm itself.
ECHO_SHARE = 0.2
LEVEL_DECAY = 0.98  # Per round. It lets a later rise count again.
# Arrival times are not stored, so after a start the newest rows are taken to have arrived at this interval.
ASSUMED_ARRIVAL_INTERVAL_ROUNDS = 16


class RotationPrior(NamedTuple):
    """By row index, the weight of the reports that it is the first row after a rotation; and the oldest recent row."""

    report_weights: Mapping[int, float] = {}
    first_recent_row: int = 0


class RotationReports:
    """One node's state. Rows are numbered in order of arrival, including those that the sample buffer has dropped."""

    def __init__(self) -> None:
        self.own_probability = 0.0
        self.neighbor_share = 0.0
        self._level = 0.0
        self._row_counts: deque[int] = deque(maxlen=RECENT_ROUND_COUNT)
        self._weights: dict[int, float] = {}

    def get_share(self) -> float:
        """Return the share to send to the neighbours."""
        return OWN_SHARE_WEIGHT * self._get_own_report() + (1 - OWN_SHARE_WEIGHT) * self.neighbor_share

    def _get_own_report(self) -> float:
        return max(self.own_probability - MIN_PROBABILITY, 0.0) / (1 - MIN_PROBABILITY)

    def record_round(self, rows: range) -> float:
        """Credit a rise of `neighbor_share`, given the buffered `rows`. Return the weight that they gained."""
        if not self._row_counts:
            ages = range(RECENT_ROUND_COUNT, 0, -1)
            self._row_counts.extend(rows.stop - age // ASSUMED_ARRIVAL_INTERVAL_ROUNDS for age in ages)
        self._row_counts.append(rows.stop)
        excess = self.neighbor_share - ECHO_SHARE * self._get_own_report() - MIN_SHARE
        level = min(max(excess, 0.0) / (FULL_SHARE - MIN_SHARE), 1.0)
        rise, self._level = level - self._level, max(level, LEVEL_DECAY * self._level)
        if rise <= 0:
            return 0.0
        gains = {row: rise * count / RECENT_ROUND_COUNT for row, count in Counter(self._row_counts).items()}
        weights = self._weights | {row: self._weights.get(row, 0.0) + gain for row, gain in gains.items()}
        self._weights = {row: weight for row, weight in weights.items() if row >= rows.start}
        return sum(gain for row, gain in gains.items() if row in rows)

    def build_prior(self, first_row: int) -> RotationPrior:
        """Return the prior for samples that start at the row number `first_row`, after at least one `record_round`."""
        weights = {row - first_row: weight for row, weight in self._weights.items()}
        return RotationPrior(weights, self._row_counts[0] - first_row)
