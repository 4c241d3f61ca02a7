"""The holders' votes in a survey, and the sequencer's decisions from them.

A tally has a fixed size and merges in any order, so nothing here depends on how surveys are routed.
docs/design/fault-detection.md has the rules, and journal/faulty-nodes.md the measurements.
"""

import math
from collections import Counter
from typing import Annotated, NamedTuple

import msgspec

from sheafmesh.sync.log.entry import Count, Entry, EntryChecks, EntryId
from sheafmesh.sync.log.parameters import CHECKS

# Sizes travel as levels: this many per doubling, from 0 for a size of at most 1.
_LEVELS_PER_DOUBLING = 4
_TRACKED_DIGEST_COUNT = 2


class DigestTally(msgspec.Struct, array_like=True, frozen=True):
    """The most frequent digests that `voter_count` holders computed for one entry, with lower bounds on their counts.

    `entry_key` is that entry's index and term id.
    """

    entry_key: tuple[Count, Count] = (0, 0)
    voter_count: Count = 0
    counts: Annotated[tuple[tuple[Count, Count], ...], msgspec.Meta(max_length=_TRACKED_DIGEST_COUNT)] = ()

    @classmethod
    def create(cls, entry: Entry, digest: int) -> "DigestTally":
        """Return one holder's vote."""
        return cls((entry.index, entry.term_id), 1, ((digest, 1),))

    def merge(self, other: "DigestTally") -> "DigestTally":
        """Return the sum of two tallies of one entry, or else the tally of the later entry."""
        if self.entry_key != other.entry_key:
            return self if self.entry_key > other.entry_key else other
        counts = (Counter(dict(self.counts)) + Counter(dict(other.counts))).most_common(_TRACKED_DIGEST_COUNT)
        return DigestTally(self.entry_key, self.voter_count + other.voter_count, tuple(counts))

    @property
    def is_split(self) -> bool:
        """Whether the voters differ, and no digest has most of their votes."""
        return len(self.counts) > 1 and 2 * self.counts[0][1] <= self.voter_count

    def find_majority(self, head: Entry) -> int | None:
        """Return the digest of `head` on which a quorum of holders and most voters agree, if there is one."""
        if self.entry_key != (head.index, head.term_id) or not self.counts:
            return None
        digest, count = self.counts[0]
        quorum = max(2, min(head.fields.mean_holder_count // 2 + 1, CHECKS.max_digest_quorum))
        return digest if count >= quorum and 2 * count > self.voter_count else None


class VoteTally(msgspec.Struct, array_like=True, frozen=True):
    """Of `voter_count` holders, those for which entry `entry_index` is worse than the good entry, and much worse.

    `log_ratio_sum` adds the base-2 logarithm of a holder's error ratio for each of its labels, of `label_count` in all.
    """

    entry_index: Count = 0
    voter_count: Count = 0
    worse_count: Count = 0
    harmed_count: Count = 0
    label_count: Count = 0
    log_ratio_sum: int = 0

    @classmethod
    def create(cls, entry_index: int, error_ratio: float, label_count: int, freshness: float = 0.0) -> "VoteTally":
        """Return the vote of a holder whose error is `error_ratio` times that at the good entry.

        Fresh labels raise the rates, and with them the noise in the served weights. So `freshness` raises both limits.
        """
        label_count = min(label_count, CHECKS.max_vote_label_count)
        log_ratio = math.log2(min(max(error_ratio, 1 / CHECKS.max_error_ratio), CHECKS.max_error_ratio))
        is_worse, is_harmed = error_ratio > 1 + freshness, error_ratio > CHECKS.harmful_error_ratio + freshness
        return cls(entry_index, 1, int(is_worse), int(is_harmed), label_count, round(label_count * log_ratio))

    def merge(self, other: "VoteTally") -> "VoteTally":
        """Return the sum of two tallies of one entry, or else the tally of the later entry."""
        if self.entry_index != other.entry_index:
            return self if self.entry_index > other.entry_index else other
        return VoteTally(
            self.entry_index,
            self.voter_count + other.voter_count,
            self.worse_count + other.worse_count,
            self.harmed_count + other.harmed_count,
            self.label_count + other.label_count,
            self.log_ratio_sum + other.log_ratio_sum,
        )

    @property
    def is_against(self) -> bool:
        """Whether enough of the voters are harmed for a revert, and so is the fleet's mean label.

        Small holders all forget their memorised rows when a large one joins, whose own gain outweighs that.
        """
        is_fleet_harmed = self.log_ratio_sum > self.label_count * math.log2(CHECKS.harmful_mean_error_ratio)
        return is_fleet_harmed and self.harmed_count >= CHECKS.revert_vote_fraction * self.voter_count > 0


class OrderTarget(NamedTuple):
    """A holder's restore point for the order of `order_round`. A later order, or else a later point, is greater."""

    order_round: Count
    point_round: Count
    entry_id: EntryId


class Tally(msgspec.Struct, array_like=True, frozen=True):
    """`size_level_sum` is over `size_count` updates. A holder has the very point of the order `restorable_order`."""

    digests: DigestTally = DigestTally()
    votes: VoteTally = VoteTally()
    size_count: Count = 0
    size_level_sum: Count = 0
    restorable_order: Count = 0
    order_target: OrderTarget | None = None

    def merge(self, other: "Tally") -> "Tally":
        """Return the tally of both subtrees."""
        return Tally(
            self.digests.merge(other.digests),
            self.votes.merge(other.votes),
            self.size_count + other.size_count,
            self.size_level_sum + other.size_level_sum,
            max(self.restorable_order, other.restorable_order),
            max(filter(None, (self.order_target, other.order_target)), default=None),
        )


def encode_size(size: float) -> int:
    """Return the level of `size`."""
    return round(_LEVELS_PER_DOUBLING * math.log2(min(size, CHECKS.max_size))) if size > 1 else 0


def decode_size(level: int) -> float:
    """Invert `encode_size`."""
    return math.exp2(min(level, encode_size(math.inf)) / _LEVELS_PER_DOUBLING)


class Revert(NamedTuple):
    """The restore point to return to, and the round of the operator's order, or 0 if the holders have voted.

    `step_count` is the point's position in the rate schedule, if the sequencer knows it.
    """

    point_index: int
    order_round: int = 0
    step_count: int | None = None


def is_revert_due(head: Entry, votes: VoteTally) -> bool:
    """Return whether the entry after `head` must restore the good entry."""
    quorum = max(CHECKS.min_voter_count, min(head.fields.mean_holder_count // 2, CHECKS.max_vote_quorum))
    return votes.entry_index > head.fields.checks.good_index > 0 and votes.voter_count >= quorum and votes.is_against


def advance_checks(head: Entry, tally: Tally, step_count: int, is_retraining: bool = False) -> EntryChecks:
    """Return the checks of the entry after `head`, which has `step_count` and reverts nothing.

    If it `is_retraining`, the holders drop all restore points.
    """
    old, votes, index = head.fields.checks, tally.votes, head.index + 1
    point_index, good_index = old.point_index, old.good_index
    interval = min(max(step_count // 4, CHECKS.vote_interval), CHECKS.max_point_interval)
    is_overdue = point_index - good_index >= CHECKS.max_good_age_intervals * interval
    if is_retraining or step_count < head.fields.progress.step_count:
        # A restarted schedule trades the present holders' errors for new labels or for unlearning.
        point_index = good_index = 0
    elif not good_index:
        good_index = point_index
    elif not votes.voter_count:  # No holder may have the good point any more, and a vote needs it.
        good_index = point_index if is_overdue else good_index
    elif votes.entry_index >= point_index and not votes.is_against:
        good_index = point_index if is_overdue or 2 * votes.worse_count <= votes.voter_count else good_index
    if index % CHECKS.vote_interval == 0 and index - point_index >= interval:
        point_index = index
    return EntryChecks(
        size_level=tally.size_level_sum // tally.size_count if tally.size_count else old.size_level,
        point_index=point_index,
        good_index=good_index,
        is_disputed=tally.digests.is_split,
        order_round=old.order_round,
        trace_end_index=old.trace_end_index if index < old.trace_end_index else 0,
    )


def record_revert(checks: EntryChecks, index: int, revert: Revert) -> EntryChecks:
    """Return the `checks` of entry `index` if it reverts. It is the new good entry, and votes start a trace."""
    return msgspec.structs.replace(
        checks,
        point_index=index,
        good_index=index,
        restored_index=revert.point_index,
        order_round=revert.order_round or checks.order_round,
        trace_end_index=0 if revert.order_round else index + CHECKS.trace_entry_count,
    )
