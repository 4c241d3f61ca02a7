"""The weight of the labels that a holder has deleted or relabelled. No anchor may preserve what they taught.

The weight only grows and is in every survey, so each branch subtracts it once, whichever surveys it receives.
"""

import math
from collections.abc import Mapping

import msgspec

from sheafmesh.model.state import EncoderUpdate


class WithdrawalCounter:
    """Durable. The record also has the label count, which reveals a deletion that the last process did not commit."""

    def __init__(self, sensor: str, records: Mapping[str, bytes]) -> None:
        self._key = f"{sensor}/withdrawals"
        record = records.get(self._key)
        self._stored = msgspec.msgpack.decode(record, type=tuple[float, int]) if record else (0.0, 0)
        self._weight, self._label_count = self._stored
        self._withdrawn_count: int | None = None

    def record_update(self, update: EncoderUpdate) -> int:
        """Return the withdrawn weight, including the withdrawals since the previous update."""
        if self._withdrawn_count is None:
            count = max(update.withdrawn_count, self._label_count - update.label_count)
        else:
            count = max(0, update.withdrawn_count - self._withdrawn_count)
        self._weight += min(count, self._label_count) / math.sqrt(max(1, self._label_count))
        self._label_count, self._withdrawn_count = update.label_count, update.withdrawn_count
        return int(self._weight)

    def take_records(self) -> dict[str, bytes | None]:
        """Return the record if it has changed."""
        stored, self._stored = self._stored, (self._weight, self._label_count)
        return {} if stored == self._stored else {self._key: msgspec.msgpack.encode(self._stored)}
