"""On which branch a holder has spent its privacy budget. Its labels are evidence only for that branch."""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from sheafmesh.sync.log.chain import Chain
from sheafmesh.sync.log.entry import GENESIS, Entry, EntryId

# Charges fall geometrically, so the largest ones of this many are nine tenths of a budget.
MAX_CONTRIBUTION_COUNT = 32
# All labels count on a branch that gets this fraction of the budget. A new fleet always discards some first entries.
SUFFICIENT_BUDGET_FRACTION = 0.5


class _Contribution(NamedTuple):
    """The exposure of an update, and the entry that it was trained from."""

    exposure: float
    entry_id: EntryId


class ContributionHistory:
    """Durable. Earlier releases have no record, so their `exposure` counts for the branch of `stored_tip`."""

    def __init__(self, sensor: str, records: Mapping[str, bytes], stored_tip: Entry, exposure: float) -> None:
        self._key = f"{sensor}/contributions"
        record = records.get(self._key)
        self._stored = msgspec.msgpack.decode(record, type=list[_Contribution]) if record else None
        self._contributions = self._stored or []
        if record is None and exposure and stored_tip is not GENESIS:
            self.add_contribution(stored_tip, exposure)

    @property
    def is_empty(self) -> bool:
        """Whether no contribution is known. A wipe loses them, although the privacy account remains."""
        return not self._contributions

    def add_contribution(self, base: Entry, exposure: float) -> None:
        """Note that an update from `base` has cost `exposure`."""
        contribution = _Contribution(exposure, base.id)
        contributions = sorted([*self._contributions, contribution], key=lambda item: -item.exposure)
        self._contributions = contributions[:MAX_CONTRIBUTION_COUNT]

    def clear_contributions(self) -> None:
        """Note that new readings have replaced those of all contributions."""
        self._contributions = []

    def compute_label_fraction(self, chain: Chain, remaining_budget: float) -> float:
        """Return the fraction of the holder's labels that the branch of `chain` has learned from, or will."""
        spent = sum(item.exposure for item in self._contributions)
        lost = sum(item.exposure for item in self._contributions if not chain.has_ancestor(item.entry_id))
        total = spent + remaining_budget
        return min(1.0, (1 - lost / total) / SUFFICIENT_BUDGET_FRACTION) if total else 0.0

    def take_records(self) -> dict[str, bytes | None]:
        """Return the record if it has changed."""
        stored, self._stored = self._stored, self._contributions
        return {} if stored == self._stored else {self._key: msgspec.msgpack.encode(self._stored)}
