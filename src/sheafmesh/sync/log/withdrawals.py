"""The weight of the labels that a holder has deleted or relabelled. No anchor may preserve what they taught.

The weight only grows and is in every survey, so each branch subtracts it once, whichever surveys it receives.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from sheafmesh.model.state import EncoderUpdate

# Withdrawals are recent until this many updates have had no further one.
RECENT_UPDATE_COUNT = 32


class _Record(NamedTuple):
    """The withdrawn weight, the latest update's counts, and the recent weight with its remaining updates."""

    weight: float = 0.0
    label_count: int = 0
    withdrawn_count: int = 0
    recent_weight: float = 0.0
    recent_update_count: int = 0


class WithdrawalCounter:
    """Follows the store's count of withdrawn samples. Both are durable, so a crash loses or repeats no withdrawal."""

    def __init__(self, sensor: str, records: Mapping[str, bytes]) -> None:
        self._key = f"{sensor}/withdrawals"
        record = records.get(self._key)
        self._stored = self._record = msgspec.msgpack.decode(record, type=_Record) if record else _Record()

    @property
    def recent_weight(self) -> int:
        """The recent part of the latest result of `record_update`."""
        return int(self._record.recent_weight)

    def record_update(self, update: EncoderUpdate) -> int:
        """Return the withdrawn weight, including the withdrawals since the previous update."""
        weight, label_count, known_count, recent_weight, update_count = self._record
        withdrawn_count = max(update.withdrawn_count, known_count)
        added_weight = min(withdrawn_count - known_count, label_count) / math.sqrt(max(1, label_count))
        update_count = RECENT_UPDATE_COUNT if added_weight else max(update_count - 1, 0)
        weight, recent_weight = weight + added_weight, recent_weight + added_weight if update_count else 0.0
        self._record = _Record(weight, update.label_count, withdrawn_count, recent_weight, update_count)
        return int(weight)

    def take_records(self) -> dict[str, bytes | None]:
        """Return the record if it has changed."""
        stored, self._stored = self._stored, self._record
        return {} if stored == self._stored else {self._key: msgspec.msgpack.encode(self._stored)}
