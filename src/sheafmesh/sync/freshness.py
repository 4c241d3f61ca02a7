"""A holder's *freshness*: the fraction of what its labels teach that the served weights may not reflect yet.

Each update adds the novelty of the rows that have arrived (`model/novelty.py`), and the sum decays. The fleet's mean
sets the least rates of `plan.py`. Without new rows it reaches 0 and the served weights converge, since further steps on
the same labels memorise them (journal/streams.md).
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from sheafmesh.model.state import EncoderUpdate


@dataclass(frozen=True)
class FreshnessParameters:
    """Constants of the protocol. All holders of a fleet should use the same values."""

    decay_update_count: int = 16  # The time constant of the decay.
    # A late update has the rows of several rounds. It counts once for each step of the log, up to this many times.
    max_update_step_count: int = 4
    min_freshness: float = 0.001  # A smaller value counts as 0.
    # The least freshness after a change whose novelty is unknown: a new holder, a lost fork, or edited samples.
    change_freshness: float = 0.05
    min_reliability_rise: float = 0.5  # Such a rise gives weight to labels that had hardly any, which is a change too.


PARAMETERS = FreshnessParameters()


class _Record(NamedTuple):
    """The labels' count, fingerprint and withdrawn count, and their lowest reliability since the latest change."""

    label_state: tuple[int, ...] = ()
    freshness: float | int = 0.0  # Release 0.4.0 stored an integer: the remaining count of fresh updates.
    lowest_reliability: float = 1.0


class FreshnessTracker:
    """Durable, so that a restart moves no weight."""

    def __init__(self, sensor: str, records: Mapping[str, bytes]) -> None:
        self._key = f"{sensor}/freshness"
        record = records.get(self._key)
        self._record = msgspec.msgpack.decode(record, type=_Record) if record else _Record()
        self._stored = self._record
        self._step_count = 0  # The log's at the latest update, or 0 if that is unknown.
        if isinstance(self._record.freshness, int):
            self._record = self._record._replace(freshness=PARAMETERS.change_freshness * (self._record.freshness > 0))

    @property
    def is_fresh(self) -> bool:
        return self._record.freshness > 0

    def record_update(
        self, update: EncoderUpdate, has_lost_fork: bool = False, is_new: bool = False, step_count: int = 0
    ) -> float:
        """Return the freshness, from 0 to 1, after an `update` from a log with `step_count` steps.

        With `is_new`, the log has learned none of the labels.
        """
        new_step_count, self._step_count = step_count - (self._step_count or step_count), step_count
        decay = (1 - 1 / PARAMETERS.decay_update_count) ** min(max(new_step_count, 1), PARAMETERS.max_update_step_count)
        label_state = update.label_count, update.sample_fingerprint, update.withdrawn_count
        previous_state, freshness, lowest_reliability = self._record
        freshness = min(1.0, freshness * decay + update.novelty + is_new)
        has_risen = update.reliability >= lowest_reliability + PARAMETERS.min_reliability_rise
        if has_lost_fork or has_risen or (label_state != previous_state and not update.novelty):
            freshness, lowest_reliability = max(freshness, PARAMETERS.change_freshness), 1.0
        if freshness < PARAMETERS.min_freshness and not update.novelty:
            freshness = 0.0
        self._record = _Record(label_state, freshness, min(float(update.reliability), lowest_reliability))
        return freshness

    def take_records(self) -> dict[str, bytes | None]:
        """Return the record if it has changed."""
        stored, self._stored = self._stored, self._record
        return {} if stored == self._stored else {self._key: msgspec.msgpack.encode(self._stored)}
