"""When the holders' sums could be at the sequencer, as a histogram that merges in any order.

A holder's *return time* is the time from an entry's append until its sum can be back: the entry's way down, the job,
and the sum's way up. Each holder counts with its value (`sync/cohort.py`), so the likely members decide the slot.
"""

import math
from typing import Annotated

import msgspec

from sheafmesh.sync.log.entry import Count

_MIN_ROUNDS = 0.125
_BINS_PER_DOUBLING = 6
_BIN_COUNT = 31

_Bin = Annotated[int, msgspec.Meta(ge=0, lt=_BIN_COUNT)]


class ReturnTimes(msgspec.Struct, array_like=True, frozen=True):
    """`values` has the holders' total value in each bin. `delay_sum` adds each holder's value times its path delay."""

    values: dict[_Bin, Count] = {}
    delay_sum: Count = 0

    @classmethod
    def create(cls, return_rounds: float, path_delay: int, value: int) -> "ReturnTimes":
        """Return the histogram of one holder."""
        if not value:
            return cls()
        bin_index = round(_BINS_PER_DOUBLING * math.log2(max(1.0, return_rounds / _MIN_ROUNDS)))
        return cls({min(bin_index, _BIN_COUNT - 1): value}, value * path_delay)

    @property
    def total_value(self) -> int:
        return sum(self.values.values())

    def merge(self, other: "ReturnTimes") -> "ReturnTimes":
        """Return the histogram of the holders of both."""
        if not (self.values and other.values):
            return self if self.values else other
        values = dict(self.values)
        for bin_index, value in other.values.items():
            values[bin_index] = values.get(bin_index, 0) + value
        return ReturnTimes(values, self.delay_sum + other.delay_sum)

    def compute_quantile(self, fraction: float) -> float:
        """Return the time, in rounds, by which `fraction` of the total value has returned. It is 0 without holders."""
        missing_value = fraction * self.total_value
        for bin_index, value in sorted(self.values.items()):
            missing_value -= value
            if missing_value <= 0:
                return _get_bin_rounds(bin_index)
        return 0.0

    def compute_fraction(self, rounds: float) -> float:
        """Return the fraction of the total value that has returned after `rounds`. It is 1 without holders."""
        value = sum(value for bin_index, value in self.values.items() if _get_bin_rounds(bin_index) <= rounds)
        return value / self.total_value if self.values else 1.0


def _get_bin_rounds(bin_index: int) -> float:
    return _MIN_ROUNDS * math.exp2(bin_index / _BINS_PER_DOUBLING)
