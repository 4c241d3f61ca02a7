"""The weight of a holder's labels that the log has not recognised as new.

The log sees new labels as a stored weight above its greatest so far. So labels that it has lost, with a holder that is
absent or wiped, *mask* as many new ones.
"""

import math
from collections.abc import Mapping

import msgspec

from sheafmesh.sync.log.entry import GENESIS, Entry

# The masked weight, and the weight of all the holder's labels.
_Record = tuple[int, int]


class MaskedWeightCounter:
    """Durable. Earlier releases have no record, so their labels count as known to the log of `stored_tip`."""

    def __init__(self, sensor: str, records: Mapping[str, bytes], stored_tip: Entry) -> None:
        self._key = f"{sensor}/masked"
        record = records.get(self._key)
        self._stored = self._record = msgspec.msgpack.decode(record, type=_Record) if record else None
        self._tip, self._is_at_head = stored_tip, False

    def record_update(self, label_count: int, tip: Entry, is_at_head: bool) -> int:
        """Return by how much the holder's weight has outgrown the log's since the rate schedule last restarted."""
        old, new, weight = self._tip.fields, tip.fields, math.isqrt(label_count)
        masked_weight, previous_weight = self._record or (0, weight)
        masked_weight += weight - previous_weight
        if self._tip is GENESIS or new.log_nonce != old.log_nonce:
            masked_weight = weight
        elif self._is_at_head and is_at_head:  # The entries of a catch-up precede the holder's labels.
            masked_weight -= max(0, new.progress.known_stored_weight - old.progress.known_stored_weight)
            masked_weight *= new.progress.step_count >= old.progress.step_count
        self._tip, self._is_at_head = tip, is_at_head
        self._record = max(0, masked_weight), weight
        return self._record[0]

    def take_records(self) -> dict[str, bytes | None]:
        """Return the record if it has changed."""
        stored, self._stored = self._stored, self._record
        return {} if stored == self._stored else {self._key: msgspec.msgpack.encode(self._stored)}
