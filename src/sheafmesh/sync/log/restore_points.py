"""The earlier weights that a holder keeps on its disk, so that the log can revert to them.

The sequencer marks some entries as *restore points*. Each holder that replays one stores a snapshot of its served
weights, which has the same values at every holder. Older points are thinned, so the gaps grow with their age.
"""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from sheafmesh.sync.log.entry import Entry, EntryId
from sheafmesh.sync.log.parameters import CHECKS


class RestorePoint(NamedTuple):
    """The served weights after the entry `entry_id` of `round`, and that entry's `Progress.retraining_round`."""

    entry_id: EntryId
    round: int
    snapshot: bytes
    retraining_round: int = 0

    @property
    def entry_index(self) -> int:
        return self.entry_id[2]


RestorePoints = tuple[RestorePoint, ...]


class PointSummary(msgspec.Struct, frozen=True):
    """A restore point as the operator sees it. The one that `is_approved` is the target of a voted revert."""

    round: int
    entry_id: EntryId
    is_approved: bool


class RevertState(msgspec.Struct, frozen=True):
    """What the operator needs to sign an order for one log, and the last order that the holder's weights follow.

    `restored_index` is that of the point which a revert has restored, until the next snapshot. Otherwise it is 0.
    """

    log_id: int
    next_order_round: int
    applied_order_round: int
    points: tuple[PointSummary, ...]
    restored_index: int


def find_point(points: RestorePoints, entry_index: int) -> RestorePoint | None:
    """Return the point with `entry_index`, if there is one."""
    return next((point for point in points if point.entry_index == entry_index), None)


def select_current_points(points: RestorePoints, entry: Entry) -> RestorePoints:
    """Return the points since the last retraining before `entry`. Earlier weights have learned deleted labels."""
    return tuple(point for point in points if point.retraining_round == entry.fields.progress.retraining_round)


def add_point(points: RestorePoints, point: RestorePoint, good_index: int) -> RestorePoints:
    """Append `point`. Above the limit, drop the one that leaves the smallest gap for its age.

    The good one stays, and so does the oldest, so that an order from a long partition still finds a point.
    """
    kept = [*(item for item in points if item.entry_index < point.entry_index), point]
    while len(kept) > CHECKS.max_point_count:
        indices = [0, *(item.entry_index for item in kept)]
        gaps = {
            position: (indices[position + 2] - indices[position]) / (point.entry_index - indices[position])
            for position, item in enumerate(kept[:-1])
            if position and item.entry_index != good_index
        }
        del kept[min(gaps, key=gaps.__getitem__)]
    return tuple(kept)


def encode_point_changes(sensor: str, points: RestorePoints, stored: RestorePoints) -> dict[str, bytes | None]:
    """Return the record changes that turn the `stored` points into `points`."""
    prefix = _get_key_prefix(sensor)
    changes: dict[str, bytes | None] = {f"{prefix}{item.entry_index}": None for item in stored if item not in points}
    return changes | {
        f"{prefix}{item.entry_index}": msgspec.msgpack.encode(item) for item in points if item not in stored
    }


def decode_points(sensor: str, records: Mapping[str, bytes]) -> RestorePoints:
    """Return the points that `records` hold for `sensor`, oldest first."""
    values = (value for key, value in records.items() if key.startswith(_get_key_prefix(sensor)))
    points = (msgspec.msgpack.decode(value, type=RestorePoint) for value in values)
    return tuple(sorted(points, key=lambda point: point.entry_index))


def _get_key_prefix(sensor: str) -> str:
    return f"{sensor}/points/"
