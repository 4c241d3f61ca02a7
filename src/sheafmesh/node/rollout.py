"""Pools the gains of new encoders over RETAINED with the neighbours', since one node's rows are too few.

A gain compares two whole models, so its key names all their encoders and tasks, and only equal keys are pooled.
Where those have too few rows, they are supplemented by gains in which no other encoder can hide a loss: for a replaced
encoder, those of nodes with that sensor alone, and for an added sensor, those of nodes that change nothing else.
A *loss* is a significantly negative gain, or 0. Its key is the id of a new log. It never ends a rollout, and only keeps
a node without a RETAINED candidate from serving that log.
"""

import math
import zlib
from collections.abc import Collection, Mapping, Sequence

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.node.definition import get_log_ids
from sheafmesh.node.gains import Gain, combine_gains, create_direction
from sheafmesh.node.reports import Report
from sheafmesh.node.selection import SELECTION, Comparison, excludes_loss, is_favorable

_GAIN_COUNT = 2  # The length of `RetainedObservation.gains`.
# A report has at most this many gains: the node's own, and those of its neighbours with the most rows.
_MAX_REPORTED_GAIN_COUNT = 8


class GainPool:
    """Every node has one, to pass on its peers' gains.

    A node keeps reporting the gain with which it switched, for the nodes that have few rows or are changed later.
    """

    def __init__(self, config: NodeConfig, digests: Mapping[str, str], record: bytes | None) -> None:
        self._tasks, self._log_ids = sorted(config.tasks), get_log_ids(digests)
        self._digests = {sensor: digests[sensor] for sensor in config.sensors}
        self._own_gains = msgspec.msgpack.decode(record, type=dict[int, Gain]) if record else {}
        self._direction = create_direction(config.id)
        self._compared_keys: list[int] = []
        self.record = record

    def pool_gains(self, reports: Sequence[Report]) -> dict[int, Gain]:
        """Return the gains and losses for this node's report, combined with those in its neighbours' `reports`."""
        loss_keys = set(self._log_ids.values())
        keys = {key for report in reports for key in report.gains if key not in report.attestations}
        pooled = {key: self._pool_gain(key, reports) for key in sorted(keys | loss_keys | self._own_gains.keys())}
        gain_keys = [key for key in pooled if key not in loss_keys]
        gain_keys.sort(key=lambda key: (key not in self._own_gains, -pooled[key].row_count))
        reported_keys = loss_keys.union(gain_keys[:_MAX_REPORTED_GAIN_COUNT])
        return {key: gain for key, gain in pooled.items() if key in reported_keys and gain.row_count}

    def pool_losses(self, reports: Sequence[Report]) -> dict[str, Gain]:
        """Return the pooled loss of each sensor's encoder."""
        return {sensor: self._pool_gain(key, reports) for sensor, key in self._log_ids.items()}

    def add_own_gains(
        self,
        retained_digests: Mapping[str, str],
        gains: Sequence[Comparison],
        reports: Sequence[Report],
        is_reported: bool,
    ) -> tuple[Gain, ...]:
        """Take this round's `gains` over the encoders `retained_digests`, and return each one pooled."""
        self._compared_keys = self._compute_keys(retained_digests, self._digests)
        changed = [sensor for sensor, digest in self._digests.items() if retained_digests.get(sensor) != digest]
        sensor_keys = [self._compute_keys(retained_digests, [sensor]) for sensor in changed]
        has_added_sensor = any(sensor not in retained_digests for sensor in changed)
        own_gains = {
            key: Gain(gain.points, gain.row_count, gain.error_gain, gain.margin, gain.error_margin, self._direction)
            for key, gain in zip(self._compared_keys, gains, strict=True)
        }
        losses = {
            self._log_ids[sensor]: Gain(gains[0].points * gains[0].is_negative, gains[0].row_count)
            for sensor, digest in self._digests.items()
            if retained_digests.get(sensor, digest) != digest
        }
        is_single_addition = has_added_sensor and len(changed) == 1
        additions = dict(zip(sensor_keys[0], own_gains.values(), strict=True)) if is_single_addition else {}
        self._own_gains = own_gains | additions | losses if is_reported else {}
        return tuple(
            _supplement_gain(
                self._pool_gain(key, reports, gain),
                [self._pool_gain(keys[index], reports, gain) for keys in sensor_keys],
                has_added_sensor,
            )
            for index, (key, gain) in enumerate(own_gains.items())
        )

    def finish_rollout(self, pooled_gains: Sequence[Gain], passed_flags: Sequence[bool]) -> None:
        """Give each reported gain that has passed enough weight to end a neighbour's rollout, and update `record`."""
        for key, gain, has_passed in zip(self._compared_keys, pooled_gains, passed_flags, strict=True):
            if has_passed and key in self._own_gains:
                self._own_gains[key] = gain._replace(row_count=SELECTION.min_rollout_row_count)
        for key in self._own_gains.keys() & self._log_ids.values() if any(passed_flags) else ():
            self._own_gains[key] = Gain(row_count=max(self._own_gains[key].row_count, SELECTION.min_rollout_row_count))
        self.record = msgspec.msgpack.encode(self._own_gains)

    def _compute_keys(self, retained_digests: Mapping[str, str], sensors: Collection[str]) -> list[int]:
        """Return the keys of the gains of a node that has only `sensors`."""
        old, new = (
            {name: item[name] for name in sensors if name in item} for item in (retained_digests, self._digests)
        )
        checksum = zlib.crc32(msgspec.msgpack.encode((old, new, self._tasks), order="sorted"))
        return [checksum ^ index for index in range(_GAIN_COUNT)]

    def _pool_gain(self, key: int, reports: Sequence[Report], own_gain: Gain | None = None) -> Gain:
        gains = [report.gains[key] for report in reports if key in report.gains]
        # The neighbours' rows overlap, so only the largest count is taken.
        row_count = SELECTION.hop_discount * max((item.row_count for item in gains), default=0.0)
        neighbor_gain = combine_gains(gains)._replace(row_count=row_count)
        gain = combine_gains([neighbor_gain, own_gain or self._own_gains.get(key, Gain())])
        return gain._replace(row_count=math.floor(gain.row_count)) if gain.row_count >= 1 else Gain()


def _supplement_gain(gain: Gain, sensor_gains: Sequence[Gain], has_added_sensor: bool) -> Gain:
    """Return `gain` if it has enough rows, and otherwise its mean with the worst of `sensor_gains` if that has more.

    What an added sensor is worth depends on the node's other sensors, so `sensor_gains` can only confirm its gain.
    """
    has_weight = gain.row_count >= SELECTION.min_rollout_row_count
    is_decided = has_weight and excludes_loss(gain) if is_favorable(gain) else has_weight or has_added_sensor
    if is_decided or not sensor_gains:
        return gain
    points, row_counts, error_gains, margins, error_margins, directions = zip(*sensor_gains, strict=True)
    margin, direction = max(zip(margins, directions, strict=True))
    worst = Gain(min(points), min(row_counts), min(error_gains), margin, max(error_margins), direction)
    combined = combine_gains([gain, worst])._replace(row_count=worst.row_count)
    return combined if worst.row_count > gain.row_count else gain
