"""Which of two branch heads a node follows.

The branch with more *remaining* evidence wins: the labels that it has learned from, less those that were deleted. At
equal evidence, the one that has trained on them for longer wins. Among new logs the oldest wins, since logs of similar
size would each lead near their own sequencer, which is a round ahead there.

Two branches of one log may have learned from the same labels, and only one may know of their deletion. So the larger
deletion counts for both, except for the labels that a branch has surveyed since, and for *unshared* ones: those
that the deleting branch learned after it had last lost a holder, which no other branch can have. Nor does it count
for the absent holders' labels that the deleted ones have *displaced* on that branch alone.
A backup holds an entry without any holder being lost, so unshared labels do count for the entries that learned them.
"""

from math import isqrt
from typing import NamedTuple

from sheafmesh.sync.progress import UNITS, compute_evidence_level


class BranchEvidence(NamedTuple):
    """`scaled_root` is the root of all labels that were learned from, and `present_count` of those recently surveyed.

    Every ancestor from an earlier term that has more remaining evidence is from `deletion_round` or before.
    `unshared_count` is a part of `deleted_count`. `present_count` is at least 1 once steps have followed a deletion.
    `unshared_start` is a term id and a round, after which that term's entries learned the latest unshared labels.
    """

    scaled_root: int
    log_nonce: int
    present_count: int
    deleted_count: int
    unshared_count: int
    deletion_round: int
    round: int
    displaced_weight: int = 0
    unshared_start: tuple[int, int] | None = None

    def compute_remainder(self, deleted_count: int = 0) -> int:
        """Return the evidence times `UNITS`^2, less the larger of `deleted_count` and this branch's."""
        return max(0, self.scaled_root**2 - max(self.deleted_count, deleted_count) * UNITS**2)

    def compute_level(self, other: "BranchEvidence") -> int:
        """Return the level of this branch's remaining evidence in a comparison with `other`."""
        remainder = self.compute_remainder()
        deleted_count = self.unshared_count + other.deleted_count - other.unshared_count
        is_later = self.round > other.deletion_round
        # Nothing is lost with a branch that has no labels and has not retrained.
        if other.log_nonce == self.log_nonce and (other.present_count or not is_later):
            intact_count = max(is_later * self.present_count, other.displaced_weight**2)
            remainder = max(self.compute_remainder(deleted_count), min(remainder, intact_count * UNITS**2))
        return compute_evidence_level(isqrt(remainder))


class BranchOrder(NamedTuple):
    """`outranks` decides between two heads. The order as tuples, which ignores shared deletions, ranks downloads."""

    negated_origin: int
    evidence_level: int
    support: int
    term: int
    term_id: int
    evidence: BranchEvidence

    @classmethod
    def create(cls, origin: int, evidence: BranchEvidence, support: int, term: int, term_id: int) -> "BranchOrder":
        """Return the order of a head with these fields."""
        return cls(-origin, evidence.compute_level(evidence), support, term, term_id, evidence)

    def outranks(self, other: "BranchOrder") -> bool:
        """Return whether a node with the head `other` must follow this one. Within a term, the later entry wins."""
        if self.term_id == other.term_id:
            return self.support > other.support
        return self._adjust_level(other) > other._adjust_level(self)

    def _adjust_level(self, other: "BranchOrder") -> "BranchOrder":
        evidence, start = other.evidence, other.evidence.unshared_start
        if start and self.term_id == start[0] and start[1] < self.evidence.round <= evidence.deletion_round:
            evidence = evidence._replace(unshared_count=self.evidence.unshared_count)
        return self._replace(evidence_level=self.evidence.compute_level(evidence))
