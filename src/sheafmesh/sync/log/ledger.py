"""A branch's ledger: whose labels its weights have learned from. Each entry and announcement carries one.

A *credit* is a number of learned labels. A holder with a large fraction of all labels has a *named* credit, and all
others share the *pool*, so the size of a ledger depends neither on the fleet's size nor on its age.

Invariants:
- The sum of the credits is at most `Progress.evidence`, and only `apply_deletions` lowers it.
- A credit contains the latest record that was applied to it, so no record is applied twice.
"""

import math
import zlib
from collections.abc import Sequence
from typing import Annotated

import msgspec
from msgspec.structs import replace

from sheafmesh.sync.log.deletions import Count, Deletion, DeletionSet
from sheafmesh.sync.progress import PARAMETERS, UNITS, advance_root

# A holder is named once its deletion alone could release the anchor, and returns to the pool at half of that.
NAMED_FRACTION = PARAMETERS.large_deletion_fraction
MAX_NAMED_COUNT = 5
# A credit stays named for this long after a deletion, so that announcements spread its record.
RECORD_LIFETIME_ROUNDS = 64
# A survey can miss holders, so `Credit.present_count` is a peak that keeps this fraction with each round.
PRESENT_DECAY = 0.6
# The pool's holder id is the log's nonce, which is below this. The ids of nodes are not.
LOG_NONCE_COUNT = 2**16


def compute_holder_id(node_id: str) -> int:
    """Return the 32-bit number that names a node in credits and deletion records."""
    return zlib.crc32(node_id.encode()) | LOG_NONCE_COUNT


class Credit(msgspec.Struct, array_like=True, frozen=True):
    """The branch has learned `label_count` labels of `deletion.holder_id`. Recent surveys had `present_count`."""

    deletion: Deletion = Deletion()
    label_count: Count = 0
    present_count: Count = 0

    @property
    def holder_id(self) -> int:
        return self.deletion.holder_id

    def apply_deletions(self, deletions: DeletionSet, intact_round: int = 0) -> "Credit":
        """Return the credit after the holder's later records. Those before `intact_round` spare `present_count`."""
        credit = self
        for record in deletions.list_later(self.deletion):
            deleted_count = record.count_deleted_since(credit.deletion)
            intact_count = self.present_count if record.round < intact_round else 0
            max_count = max(record.remaining_count, credit.label_count - deleted_count, intact_count)
            present_count = min(credit.present_count, max(record.remaining_count, intact_count))
            credit = Credit(record, min(credit.label_count, max_count), present_count)
        return credit


class Ledger(msgspec.Struct, array_like=True, frozen=True):
    """`lead_count` is the evidence of a lead over a rival (`rivals.py`). It counts only for the order."""

    pool: Credit = Credit()
    named: Annotated[tuple[Credit, ...], msgspec.Meta(max_length=MAX_NAMED_COUNT)] = ()
    lead_count: Count = 0

    @property
    def credits(self) -> tuple[Credit, ...]:
        return self.pool, *self.named

    @property
    def label_count(self) -> int:
        """The labels that the branch has learned from and that were not deleted: its *remaining evidence*."""
        return sum(credit.label_count for credit in self.credits)

    @property
    def present_count(self) -> int:
        return sum(credit.present_count for credit in self.credits)

    def get_credit(self, holder_id: int) -> Credit:
        """Return the holder's named credit, or else the pool."""
        return next((credit for credit in self.named if credit.holder_id == holder_id), self.pool)

    def list_unapplied(self, deletions: DeletionSet) -> tuple[Deletion, ...]:
        """Return the records that `apply_deletions` would apply."""
        if deletions.is_empty:
            return ()
        return tuple(record for credit in self.credits for record in deletions.list_later(credit.deletion))

    def apply_deletions(self, deletions: DeletionSet, entry_round: int) -> "Ledger":
        """Return the ledger of an entry of `entry_round` without the labels that `deletions` cover.

        The pool's record does not say who deleted, so it spares the labels that this branch has surveyed since.
        """
        named = tuple(credit.apply_deletions(deletions) for credit in self.named)
        return Ledger(self.pool.apply_deletions(deletions, entry_round), named, self.lead_count)

    def discount_credits(self, previous: "Ledger", entry_round: int) -> "Ledger":
        """Return this result of `previous.apply_deletions`, less what the retraining after a large deletion erases.

        The other holders lose the deleted fraction of their credits, unless they were surveyed after the deletion.
        """
        if self.label_count >= (1 - PARAMETERS.large_deletion_fraction) * previous.label_count:
            return self
        pairs = zip(self.credits, previous.credits, strict=True)
        reduced = [new for new, old in pairs if new.label_count < old.label_count]
        is_surveyed = all(credit.deletion.round < entry_round for credit in reduced)

        def discount_credit(credit: Credit) -> Credit:
            absent_count = 0 if credit in reduced else max(0, credit.label_count - is_surveyed * credit.present_count)
            erased_count = absent_count - absent_count * self.label_count // previous.label_count
            return replace(credit, label_count=credit.label_count - erased_count)

        return Ledger(discount_credit(self.pool), tuple(map(discount_credit, self.named)))

    def record_survey(self, reports: Sequence[Credit], label_count: int, elapsed_rounds: int) -> "Ledger":
        """Return the ledger with the present counts of a survey of `label_count` labels, and its large holders named.

        A newly named holder takes the part of the pool's credit that the pool's present labels do not explain.
        """
        decay = PRESENT_DECAY ** max(1, elapsed_rounds)
        named = {item.holder_id: replace(item, present_count=int(decay * item.present_count)) for item in self.named}
        min_count = max(1, NAMED_FRACTION * max(label_count, self.label_count, decay * self.present_count))
        new_reports = [item for item in reports if item.holder_id not in named and item.present_count >= min_count]
        reports = [item for item in reports if item.holder_id in named] + new_reports[: MAX_NAMED_COUNT - len(named)]
        # Holders of the same samples each report them, but `label_count` has them once.
        reported_count = sum(report.present_count for report in reports)
        pool_present_count, pool_count = max(0, label_count - reported_count), self.pool.label_count
        pool_peak_count = int(decay * self.pool.present_count)
        for report in reports:
            present_count = report.present_count * min(label_count, reported_count) // max(1, reported_count)
            if (credit := named.get(report.holder_id)) is None:
                credit = Credit(report.deletion, min(present_count, max(0, pool_count - pool_present_count)))
                pool_count, pool_peak_count = pool_count - credit.label_count, pool_peak_count - present_count
            named[report.holder_id] = replace(credit, present_count=present_count)
        pool = Credit(self.pool.deletion, pool_count, max(pool_present_count, pool_peak_count))
        return Ledger(pool, tuple(named.values()), self.lead_count)

    def grow_credits(self, label_count: int, previous_evidence: int, evidence: int) -> "Ledger":
        """Return the ledger after an entry that has learned from the `label_count` labels of its survey.

        The present holders' credits grow as evidence does. Above a sum of `evidence`, they displace absent holders'.
        """
        deficits = [max(0, credit.present_count - credit.label_count) for credit in self.credits]
        learned_count = self.present_count - sum(deficits)
        growth = advance_root(math.isqrt(learned_count * UNITS**2), label_count) ** 2 / UNITS**2 - learned_count
        growth = max(0, math.ceil(growth) if any(deficits) else 0, evidence - previous_evidence)
        absent_count = self.label_count - learned_count
        total_count = min(self.label_count + growth, evidence)
        displaced_count = min(self.label_count + growth - total_count, absent_count)
        growth = total_count - self.label_count + displaced_count

        def grow_credit(credit: Credit, deficit: int) -> Credit:
            loss = displaced_count * max(0, credit.label_count - credit.present_count) / max(1, absent_count)
            gain = growth * deficit / max(1, sum(deficits))
            return replace(credit, label_count=int(credit.label_count + gain - loss))

        named = tuple(map(grow_credit, self.named, deficits[1:]))
        pool_count = total_count - sum(credit.label_count for credit in named)
        return Ledger(replace(self.pool, label_count=pool_count), named, self.lead_count)

    def pool_small_credits(self, entry_round: int) -> "Ledger":
        """Return the ledger in which the pool has absorbed the credits that no longer need a name."""
        min_count = NAMED_FRACTION / 2 * max(self.label_count, self.present_count)
        has_free_name = len(self.named) < MAX_NAMED_COUNT
        pool, named = self.pool, []
        for credit in self.named:
            is_spreading = has_free_name and credit.deletion.round > max(0, entry_round - RECORD_LIFETIME_ROUNDS)
            if is_spreading or max(credit.label_count, credit.present_count) >= min_count:
                named.append(credit)
            else:
                counts = pool.label_count + credit.label_count, pool.present_count + credit.present_count
                pool = Credit(pool.deletion, *counts)
        return Ledger(pool, tuple(named), self.lead_count)
