"""Pools the gains of new encoders over RETAINED with the neighbours', since one node's rows are too few."""

import math
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from sheafmesh.node.reports import Gain, Report
from sheafmesh.node.selection import SELECTION, Comparison

# The factor on the neighbours' pooled rows. A node's own rows return to it, so they count up to 2.8 times.
HOP_DISCOUNT = 0.8
_GAIN_COUNT = 2  # The length of `RetainedObservation.gains`.


class GainPool:
    """Every node has one, to pass on its peers' gains. A gain's key names a log and an index into the gains.

    A node keeps reporting the gain with which it switched, for the nodes that have few rows or are changed later.
    """

    def __init__(self, log_ids: Mapping[str, int], new_sensors: Sequence[str], record: bytes | None) -> None:
        indices = range(_GAIN_COUNT)
        self._known_keys = [_GAIN_COUNT * log_id + index for log_id in log_ids.values() for index in indices]
        self._new_keys = [[_GAIN_COUNT * log_ids[name] + index for name in new_sensors] for index in indices]
        self._own_gains = msgspec.msgpack.decode(record, type=dict[int, Gain]) if record else {}
        self.record = record

    def pool_gains(self, reports: Sequence[Report]) -> dict[int, Gain]:
        """Return this node's gains, combined with those in its neighbours' `reports`."""
        pooled = {}
        for key in self._known_keys:
            gains = [report.gains[key] for report in reports if key in report.gains]
            if gains or key in self._own_gains:
                # The neighbours' rows overlap, so only the largest count is taken.
                row_count = HOP_DISCOUNT * max((item.row_count for item in gains), default=0.0)
                neighbor_gain = _combine_gains(gains)._replace(row_count=row_count)
                gain = _combine_gains([neighbor_gain, self._own_gains.get(key, Gain())])
                if gain.row_count >= 1:
                    pooled[key] = gain._replace(row_count=math.floor(gain.row_count))
        return pooled

    def add_own_gains(self, gains: Sequence[Comparison], reports: Sequence[Report]) -> tuple[Gain, ...]:
        """Take this round's `gains`, and return each one pooled, as a mean over the new encoders."""
        for keys, gain in zip(self._new_keys, gains, strict=True):
            self._own_gains |= dict.fromkeys(keys, Gain(gain.points, gain.row_count, gain.error_gain))
        pooled = self.pool_gains(reports)
        sums = [_combine_gains(pooled.get(key, Gain()) for key in keys) for keys in self._new_keys]
        return tuple(gain._replace(row_count=gain.row_count / max(len(self._new_keys[0]), 1)) for gain in sums)

    def finish_rollout(self, pooled_gains: Sequence[Gain], passed_flags: Sequence[bool]) -> None:
        """Give each gain that has passed enough weight to end a neighbour's rollout, and update `record`."""
        for keys, gain, has_passed in zip(self._new_keys, pooled_gains, passed_flags, strict=True):
            if has_passed:
                self._own_gains |= dict.fromkeys(keys, gain._replace(row_count=SELECTION.min_rollout_row_count))
        known_gains = {key: gain for key, gain in self._own_gains.items() if key in self._known_keys}
        self.record = msgspec.msgpack.encode(known_gains)


def _combine_gains(gains: Iterable[Gain]) -> Gain:
    """Return the mean of `gains`, weighted by their rows, and the sum of the rows."""
    items = list(gains)
    if not (row_count := sum(item.row_count for item in items)):
        return Gain()
    points = sum(item.points * item.row_count for item in items) / row_count
    return Gain(points, row_count, round(sum(item.error_gain * item.row_count for item in items) / row_count))
