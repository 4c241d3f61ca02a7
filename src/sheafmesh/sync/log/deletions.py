"""Deletion records, and the bounded set of them that a node knows. They belong to no branch (docs/design/forks.md)."""

from collections.abc import Iterable
from typing import Annotated

import msgspec

Count = Annotated[int, msgspec.Meta(ge=0, lt=2**48)]

# Only the records of holders that a ledger names spread, and a ledger names at most `MAX_NAMED_COUNT` holders.
MAX_HOLDER_COUNT = 32
MAX_RECORDS_PER_HOLDER = 4


class Deletion(msgspec.Struct, array_like=True, frozen=True, order=True):
    """Of the labels that a holder stored before `round`, at most `remaining_count` are neither deleted nor relabelled.

    `total_count` is the number of labels in all its deletions so far. A `round` of 0 means that it has deleted none.
    """

    holder_id: Count = 0
    round: Count = 0
    remaining_count: Count = 0
    total_count: Count = 0

    def count_deleted_since(self, earlier: "Deletion") -> int:
        """Return the labels deleted after `earlier`. A holder that has lost its disk has lost the earlier total too."""
        return self.total_count - earlier.total_count * (self.total_count > earlier.total_count)


class DeletionSet:
    """Keeps the holders that deleted most recently, and for each its latest record and its largest earlier ones."""

    def __init__(self) -> None:
        self._records: dict[int, list[Deletion]] = {}

    @property
    def is_empty(self) -> bool:
        return not self._records

    def add_records(self, records: Iterable[Deletion]) -> bool:
        """Add `records`, and return whether the set has changed."""
        new_records = [item for item in records if item.round and item not in self._records.get(item.holder_id, ())]
        if not new_records:
            return False
        previous = dict(self._records)
        for record in new_records:
            self._records[record.holder_id] = _compact_records([*self._records.get(record.holder_id, ()), record])
        while len(self._records) > MAX_HOLDER_COUNT:
            del self._records[min(self._records, key=lambda holder_id: (self.get_latest(holder_id).round, holder_id))]
        return self._records != previous

    def get_latest(self, holder_id: int) -> Deletion:
        """Return a holder's latest record, which has round 0 if none is known."""
        return self._records.get(holder_id, [Deletion(holder_id)])[-1]

    def list_later(self, record: Deletion) -> list[Deletion]:
        """Return the records of the same holder that follow `record`, oldest first."""
        return [item for item in self._records.get(record.holder_id, ()) if item.round > record.round]

    def list_records(self) -> list[Deletion]:
        """Return all records, sorted."""
        return sorted(record for records in self._records.values() for record in records)


def _compact_records(records: list[Deletion]) -> list[Deletion]:
    """Sort one holder's `records`. Drop those that a later one implies, and then the smallest if too many remain."""
    kept: list[Deletion] = []
    for record in sorted(records):
        kept = [*(item for item in kept if item.remaining_count < record.remaining_count), record]
    if len(kept) > MAX_RECORDS_PER_HOLDER:
        totals = [0, *(item.total_count for item in kept)]
        del kept[min(range(len(kept) - 1), key=lambda index: totals[index + 1] - totals[index])]
    return kept
