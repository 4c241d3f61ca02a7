"""The weight of the labels that a holder has deleted or relabelled. No anchor may preserve what they taught.

The weight grows along a branch and is in every survey, so it is subtracted once, whichever surveys arrive.
A holder withdraws only what it has contributed, and at most its own weight until the log has subtracted that. So a
small window of samples, which turns over without end, takes nothing from the other holders.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.log.chain import Chain
from sheafmesh.sync.log.entry import GENESIS, EntryId
from sheafmesh.sync.progress import PARAMETERS as PROGRESS

# Withdrawals are recent until this many updates have had no further one.
RECENT_UPDATE_COUNT = 32
MAX_TOTAL_COUNT = 16


class _Record(NamedTuple):
    """The withdrawn weight, the latest update's counts, and the recent weight with its remaining updates.

    `contributed_weight` can still be withdrawn. `pending_weight` was added since the log's sum became `known_weight`.
    `totals` has earlier values of `weight + contributed_weight`, each with the first entry that followed it.
    `forked_total` is that value after the last lost fork.
    """

    weight: float = 0.0
    label_count: int = 0
    withdrawn_count: int = 0
    recent_weight: float = 0.0
    recent_update_count: int = 0
    contributed_weight: float = math.inf  # Earlier releases did not store it.
    pending_weight: float = 0.0
    known_weight: int | None = None
    totals: tuple[tuple[float, EntryId], ...] = ()
    forked_total: float = 0.0


class WithdrawalCounter:
    """Follows the store's count of withdrawn samples. Both are durable, so a crash loses or repeats no withdrawal."""

    def __init__(self, sensor: str, records: Mapping[str, bytes]) -> None:
        self._key = f"{sensor}/withdrawals"
        record = records.get(self._key)
        self._stored = self._record = (
            msgspec.msgpack.decode(record, type=_Record) if record else _Record(contributed_weight=0.0)
        )
        self._tip = GENESIS

    @property
    def recent_weight(self) -> int:
        """The recent part of the latest result of `record_update`."""
        return int(self._record.recent_weight)

    @property
    def contributed_weight(self) -> int:
        """The weight of the stored labels that have trained the log."""
        return int(self._record.contributed_weight)

    def compute_unshared_weight(self, departure_index: int) -> int:
        """Return the part of `recent_weight` that exceeds what the entries up to `departure_index` had learned."""
        totals = (total for total, (_, _, index) in self._record.totals if index <= departure_index)
        return int(min(self._record.recent_weight, max(0.0, self._record.weight - max(totals, default=0.0))))

    def compute_brief_weight(self, departure_index: int) -> int:
        """Return the part of `recent_weight` that the entries up to `departure_index` had too few steps to learn."""
        total = learned_total = 0.0
        for next_total, (_, _, index) in self._record.totals:
            if index <= departure_index:
                max_growth = PROGRESS.max_evidence_growth * (departure_index - index) if index else math.inf
                total, learned_total = next_total, learned_total + min(next_total - total, max_growth)
        # The branch that won a fork has not continued to learn from this holder's labels.
        learned_total = max(learned_total, self._record.forked_total)
        weight = min(self._record.recent_weight, max(0.0, self._record.weight - learned_total))
        return max(0, int(weight) - self.compute_unshared_weight(departure_index))

    def record_update(self, update: EncoderUpdate, is_contributed: bool = True, known_weight: int | None = None) -> int:
        """Return the withdrawn weight, including the withdrawals since the previous update.

        `known_weight` is the log's `Progress.known_withdrawn_weight`, or None if it has subtracted all withdrawals.
        """
        old = self._record
        withdrawn_count = max(update.withdrawn_count, old.withdrawn_count)
        added_weight = min(withdrawn_count - old.withdrawn_count, old.label_count) / math.sqrt(max(1, old.label_count))
        added_weight = min(added_weight, old.contributed_weight)
        is_pending = known_weight is not None and known_weight == old.known_weight
        pending_weight, stored_weight = is_pending * (old.pending_weight + added_weight), math.sqrt(update.label_count)
        contributed_weight = min(old.contributed_weight - added_weight, stored_weight)
        update_count = RECENT_UPDATE_COUNT if added_weight else max(old.recent_update_count - 1, 0)
        self._record = _Record(
            old.weight + added_weight,
            update.label_count,
            withdrawn_count,
            old.recent_weight + added_weight if update_count else 0.0,
            update_count,
            max(contributed_weight, stored_weight - pending_weight) if is_contributed else contributed_weight,
            pending_weight,
            known_weight,
            old.totals,
            old.forked_total,
        )
        return int(self._record.weight)

    def follow_chain(self, chain: Chain) -> None:
        """Take the chain of the next update. Labels that only a lost branch has learned from are forgotten."""
        old, previous_tip, self._tip = self._record, self._tip, chain.tip
        if chain.tip == previous_tip:
            return
        total = old.weight + min(old.contributed_weight, math.sqrt(old.label_count))
        totals = [item for item in old.totals if chain.has_ancestor(item[1])]
        known_total = totals[-1][0] if totals else 0.0
        if len(totals) < len(old.totals) or not (previous_tip is GENESIS or chain.has_ancestor(previous_tip.id)):
            weight = min(old.weight, known_total)
            self._record = old._replace(
                weight=weight,
                recent_weight=max(0.0, old.recent_weight - old.weight + weight),
                contributed_weight=min(old.contributed_weight, known_total - weight),
                pending_weight=0.0,
                forked_total=known_total,
            )
        elif total > known_total:
            is_legacy = old.contributed_weight == math.inf  # Any entry of this log may have learned those labels.
            totals.append((total, (chain.tip.fields.log_nonce, 0, 0) if is_legacy else chain.tip.id))
        if len(totals) > MAX_TOTAL_COUNT:
            del totals[min(range(1, MAX_TOTAL_COUNT), key=lambda index: totals[index + 1][0] - totals[index - 1][0])]
        self._record = self._record._replace(totals=tuple(totals))

    def take_records(self) -> dict[str, bytes | None]:
        """Return the record if it has changed."""
        stored, self._stored = self._stored, self._record
        return {} if stored == self._stored else {self._key: msgspec.msgpack.encode(self._stored)}
