"""Whether a holder's labels are *fresh*: they have changed so recently that the served weights may not reflect them.

Further steps on the same labels memorise them, and erode the features of holders whose privacy budgets are spent. So
the served average converges unless some labels are fresh (journal/shared-encoder.md).
"""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from sheafmesh.model.state import EncoderUpdate

FRESH_UPDATE_COUNT = 32
MIN_RELIABILITY_RISE = 0.5  # After such a rise, labels that had hardly any weight are fresh again.


class _Record(NamedTuple):
    """The labels' count, fingerprint and withdrawn count, and their lowest reliability since they were last fresh."""

    label_state: tuple[int, ...] = ()
    remaining_update_count: int = 0
    lowest_reliability: float = 1.0


class FreshnessTracker:
    """Durable, so that a restart moves no weight. The labels of a holder that is new to the log are fresh."""

    def __init__(self, sensor: str, records: Mapping[str, bytes]) -> None:
        self._key = f"{sensor}/freshness"
        record = records.get(self._key)
        self._record = msgspec.msgpack.decode(record, type=_Record) if record else _Record()
        self._stored = self._record

    def record_update(self, update: EncoderUpdate, has_lost_fork: bool = False) -> bool:
        """Return whether the labels behind `update` are fresh. They are new to the branch that has won a fork.

        In a full buffer only `sample_fingerprint` changes, with a probability that follows the fraction of new rows.
        """
        label_state = update.label_count, update.sample_fingerprint, update.withdrawn_count
        previous_state, remaining_count, lowest_reliability = self._record
        is_unchanged = label_state == previous_state and not has_lost_fork
        if update.reliability >= lowest_reliability + MIN_RELIABILITY_RISE and not remaining_count:
            is_unchanged = False
        is_fresh = remaining_count > 0 or not is_unchanged
        self._record = _Record(
            label_state,
            max(0, remaining_count - 1) if is_unchanged else FRESH_UPDATE_COUNT,
            min(float(update.reliability), 1.0 if is_fresh else lowest_reliability),
        )
        return self._record.remaining_update_count > 0

    def take_records(self) -> dict[str, bytes | None]:
        """Return the record if it has changed."""
        stored, self._stored = self._stored, self._record
        return {} if stored == self._stored else {self._key: msgspec.msgpack.encode(self._stored)}
