"""The number of distinct labels in a subtree, in which a sample set that several holders store counts once."""

import math
from typing import Annotated

import msgspec

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.log.entry import Count
from sheafmesh.sync.privacy import compute_present_fraction
from sheafmesh.sync.progress import Progress

_MAX_TRACKED_SET_COUNT = 3


class SampleSet(msgspec.Struct, array_like=True, frozen=True):
    """The samples of the `holder_count` holders that report one `fingerprint`."""

    fingerprint: Count
    label_count: Count
    holder_count: Count


class LabelSummary(msgspec.Struct, array_like=True, frozen=True):
    """`label_count` is exact without copies. Copies are detected among `largest_sets`, by labels times holders.

    A holder's weight is the square root of its label count. `label_count` covers the holders that contribute or have
    contributed, `holder_weight` those that contribute now, and `stored_weight` all, without any discount.
    `withdrawn_weight` is of all labels that the holders have ever deleted or relabelled. `fresh_weight` is the part
    of `holder_weight` whose labels are fresh (`freshness.py`), and `recent_weight` the new part of `withdrawn_weight`.
    `spent_weight` is of the labels that have trained this branch, at holders whose privacy budgets are spent.
    `unshared_weight` is the part of `recent_weight` that was contributed after the branch's `departure_index`.
    `brief_weight` is the part that was contributed so shortly before it that the branch learned it only afterwards.
    `masked_weight` is the part of `holder_weight` that is new, but has not raised the known weight (`masking.py`).
    """

    label_count: Count = 0
    holder_weight: Count = 0
    stored_weight: Count = 0
    largest_sets: Annotated[tuple[SampleSet, ...], msgspec.Meta(max_length=_MAX_TRACKED_SET_COUNT)] = ()
    withdrawn_weight: Count = 0
    fresh_weight: Count = 0
    recent_weight: Count = 0
    spent_weight: Count = 0
    unshared_weight: Count = 0
    brief_weight: Count = 0
    masked_weight: Count = 0

    @classmethod
    def from_update(
        cls,
        update: EncoderUpdate,
        snr: float = math.inf,
        has_contributed: bool = False,
        withdrawn_weight: int = 0,
        is_fresh: bool = False,
        recent_weight: int = 0,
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
        return cls(
            label_count, holder_weight, stored_weight, sets, withdrawn_weight, holder_weight * is_fresh, recent_weight
        )

    def advance_progress(self, progress: Progress, weight: int, is_outage: bool = False) -> Progress:
        """Return the progress after an entry with this survey, whose contributions have `weight` in all.

        An entry that `is_outage` has discarded its contributions, so it adds no evidence.
        """
        if weight:
            known_withdrawn_weight = progress.known_withdrawn_weight
            progress = progress.record_step(
                weight,
                self.holder_weight,
                self.stored_weight,
                self.withdrawn_weight,
                self.recent_weight,
                self.spent_weight,
            )
            is_withdrawal = progress.known_withdrawn_weight > known_withdrawn_weight
            progress = progress.record_displacement(self.brief_weight if is_withdrawal else 0, self.label_count)
            progress = progress.record_masked_weight(self.masked_weight)
            progress = progress.record_reliability(self.holder_weight, self.stored_weight)
            progress = progress.record_freshness(self.fresh_weight, self.holder_weight)
        else:
            progress = progress.record_withdrawals(self.withdrawn_weight, self.recent_weight)
            progress = progress.record_departures(self.stored_weight, self.withdrawn_weight, self.recent_weight)
        return progress if is_outage else progress.record_labels(self.label_count, is_step=weight > 0)

    def remove_withdrawals(self) -> "LabelSummary":
        """Return the summary for another branch than its own, which may not have learned from the withdrawn labels."""
        return msgspec.structs.replace(self, withdrawn_weight=0, recent_weight=0, unshared_weight=0, brief_weight=0)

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
        return LabelSummary(
            max(0, label_count),
            max(0, holder_weight),
            max(0, stored_weight),
            tuple(largest_sets[:_MAX_TRACKED_SET_COUNT]),
            self.withdrawn_weight + other.withdrawn_weight,
            self.fresh_weight + other.fresh_weight,
            self.recent_weight + other.recent_weight,
            self.spent_weight + other.spent_weight,
            self.unshared_weight + other.unshared_weight,
            self.brief_weight + other.brief_weight,
            self.masked_weight + other.masked_weight,
        )
