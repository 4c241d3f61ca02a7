"""The number of distinct labels in a subtree, in which a sample set that several holders store counts once."""

import math
from operator import attrgetter
from typing import Annotated

import msgspec

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.log.entry import Count
from sheafmesh.sync.log.ledger import MAX_NAMED_COUNT, Credit
from sheafmesh.sync.privacy import compute_present_fraction
from sheafmesh.sync.progress import FRESHNESS_UNITS, Progress

_MAX_TRACKED_SET_COUNT = 3


class SampleSet(msgspec.Struct, array_like=True, frozen=True):
    """The samples of the `holder_count` holders that report one `fingerprint`."""

    fingerprint: Count
    label_count: Count
    holder_count: Count


class DeletedLabels(msgspec.Struct, array_like=True, frozen=True):
    """The learned labels that holders have deleted or relabelled since their branch's `retraining_round`.

    `pooled_count` is the part of `label_count` at holders that the ledger does not name.
    """

    retraining_round: Count = 0
    weight: Count = 0
    label_count: Count = 0
    pooled_count: Count = 0

    def merge(self, other: "DeletedLabels") -> "DeletedLabels":
        """Return the deletions of both subtrees, without those that a later retraining has covered."""
        if self.retraining_round != other.retraining_round:
            return max(self, other, key=attrgetter("retraining_round"))
        return DeletedLabels(
            self.retraining_round,
            self.weight + other.weight,
            self.label_count + other.label_count,
            self.pooled_count + other.pooled_count,
        )


class LabelSummary(msgspec.Struct, array_like=True, frozen=True):
    """`label_count` is exact without copies. Copies are detected among `largest_sets`, by labels times holders.

    A holder's weight is the square root of its label count. `label_count` covers the holders that contribute or have
    contributed, `holder_weight` those that contribute now, and `stored_weight` all, without any discount.
    `fresh_weight` is `holder_weight` times the freshness (`freshness.py`), in units of 1 / `FRESHNESS_UNITS`.
    `spent_weight` is of the labels that have trained this branch, at holders whose privacy budgets are spent.
    `reports` have the latest deletion record and the `present_count` of the largest holders (`ledger.py`).
    `masked_weight` is the part of `holder_weight` that is new, but has not raised the known weight (`masking.py`).
    """

    label_count: Count = 0
    holder_weight: Count = 0
    stored_weight: Count = 0
    largest_sets: Annotated[tuple[SampleSet, ...], msgspec.Meta(max_length=_MAX_TRACKED_SET_COUNT)] = ()
    fresh_weight: Count = 0
    spent_weight: Count = 0
    masked_weight: Count = 0
    reports: Annotated[tuple[Credit, ...], msgspec.Meta(max_length=MAX_NAMED_COUNT)] = ()
    deleted: DeletedLabels | None = None

    @classmethod
    def from_update(
        cls,
        update: EncoderUpdate,
        snr: float = math.inf,
        has_contributed: bool = False,
        freshness: float = 0.0,
        label_fraction: float = 1.0,
    ) -> "LabelSummary":
        """Return the summary of a holder that may contribute at `snr`. Unpredictable labels count less.

        Only `label_fraction` of its labels are evidence for this branch (`contributions.py`).
        """
        label_count = math.ceil(update.reliability * update.label_count) if snr or has_contributed else 0
        holder_weight = math.isqrt(math.ceil(label_count * compute_present_fraction(snr)))
        label_count = math.ceil(label_fraction * label_count)
        sets = (SampleSet(update.sample_fingerprint, label_count, 1),) if update.sample_fingerprint else ()
        stored_weight = math.isqrt(update.label_count)
        return cls(label_count, holder_weight, stored_weight, sets, round(FRESHNESS_UNITS * freshness * holder_weight))

    def advance_progress(self, progress: Progress, weight: int, is_outage: bool = False) -> Progress:
        """Return the progress after an entry with this survey, whose contributions have `weight` in all.

        An entry that `is_outage` has discarded its contributions, so it adds no evidence.
        """
        if weight:
            progress = progress.record_step(weight, self.holder_weight, self.stored_weight)
            progress = progress.record_masked_weight(self.masked_weight)
            progress = progress.record_reliability(self.holder_weight, self.stored_weight)
            progress = progress.record_freshness(self.fresh_weight, self.holder_weight)
        return progress if is_outage else progress.record_labels(self.label_count)

    def limit_labels(self, max_count: int) -> "LabelSummary":
        """Return one holder's summary with at most `max_count` labels as evidence."""
        if self.label_count <= max_count:
            return self
        sets = tuple(msgspec.structs.replace(item, label_count=max_count) for item in self.largest_sets)
        spent_weight = int(self.spent_weight * math.sqrt(max_count / self.label_count))
        return msgspec.structs.replace(self, label_count=max_count, largest_sets=sets, spent_weight=spent_weight)

    def remove_deletions(self) -> "LabelSummary":
        """Return the summary for another branch than its own, which may not have learned from the deleted labels."""
        return msgspec.structs.replace(self, deleted=None)

    def merge(self, other: "LabelSummary") -> "LabelSummary":
        """Return the summary of both subtrees."""
        label_count = self.label_count + other.label_count
        holder_weight = self.holder_weight + other.holder_weight
        stored_weight = self.stored_weight + other.stored_weight
        sets = {sample_set.fingerprint: sample_set for sample_set in self.largest_sets}
        for sample_set in other.largest_sets:
            known = sets.get(sample_set.fingerprint, SampleSet(sample_set.fingerprint, 0, 0))
            smaller_count, larger_count = sorted((known.label_count, sample_set.label_count))
            label_count -= smaller_count
            holder_weight -= math.isqrt(smaller_count)
            stored_weight -= math.isqrt(smaller_count)
            holder_count = known.holder_count + sample_set.holder_count
            sets[sample_set.fingerprint] = SampleSet(sample_set.fingerprint, larger_count, holder_count)
        largest_sets = sorted(sets.values(), key=lambda item: item.label_count * item.holder_count, reverse=True)
        reports = sorted(self.reports + other.reports, key=attrgetter("present_count"), reverse=True)
        return LabelSummary(
            max(0, label_count),
            max(0, holder_weight),
            max(0, stored_weight),
            tuple(largest_sets[:_MAX_TRACKED_SET_COUNT]),
            self.fresh_weight + other.fresh_weight,
            self.spent_weight + other.spent_weight,
            self.masked_weight + other.masked_weight,
            tuple(reports[:MAX_NAMED_COUNT]),
            self.deleted.merge(other.deleted) if self.deleted and other.deleted else self.deleted or other.deleted,
        )
