"""The weight of the labels that a holder has deleted or relabelled. No anchor may preserve what they taught.

The weight only grows and is in every survey, so each branch subtracts it once, whichever surveys it receives.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from sheafmesh.model.state import EncoderUpdate


class _Record(NamedTuple):
    """The withdrawn weight, and the latest update's counts."""

    weight: float = 0.0
    label_count: int = 0
    withdrawn_count: int = 0


class WithdrawalCounter:
    """Follows the store's count of withdrawn samples. Both are durable, so a crash loses or repeats no withdrawal."""

    def __init__(self, sensor: str, records: Mapping[str, bytes]) -> None:
        self._key = f"{sensor}/withdrawals"
        record = records.get(self._key)
        self._stored = self._record = msgspec.msgpack.decode(record, type=_Record) if record else _Record()

    def record_update(self, update: EncoderUpdate) -> int:
        """Return the withdrawn weight, including the withdrawals since the previous update."""
        weight, label_count, known_count = self._record
        withdrawn_count = max(update.withdrawn_count, known_count)
        weight += min(withdrawn_count - known_count, label_count) / math.sqrt(max(1, label_count))
        self._record = _Record(weight, update.label_count, withdrawn_count)
        return int(weight)

    def take_records(self) -> dict[str, bytes | None]:
        """Return the record if it has changed."""
        stored, self._stored = self._stored, self._record
        return {} if stored == self._stored else {self._key: msgspec.msgpack.encode(self._stored)}
