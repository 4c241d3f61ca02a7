"""Which of two branch heads a node follows: the one with the greater key.

A key is computed from one head and the deletion records that the node knows, so the order is total. The branch with
more remaining evidence wins. At equal evidence, the one that has trained on it for longer wins. Among new logs with any
evidence the oldest wins, since logs of similar size would each lead near their own sequencer.
"""

from typing import NamedTuple

from sheafmesh.sync.log.deletions import DeletionSet
from sheafmesh.sync.log.ledger import Ledger
from sheafmesh.sync.progress import compute_evidence_level


class HeadSummary(NamedTuple):
    """The fields that order a head. An entry and its announcement have the same summary."""

    origin: int
    ledger: Ledger
    support: int
    term: int
    term_id: int
    round: int


class OrderKey(NamedTuple):
    """Keys compare as tuples."""

    has_evidence: bool
    negated_origin: int
    evidence_level: int
    support: int
    term: int
    term_id: int


class BranchOrder:
    """One node's order of one modality's branches."""

    def __init__(self) -> None:
        self.deletions = DeletionSet()

    def compute_key(self, head: HeadSummary) -> OrderKey:
        """Return the key of `head` after all known deletions. A lead counts only while its labels are present."""
        ledger = head.ledger
        if ledger.list_unapplied(self.deletions):
            ledger = ledger.apply_deletions(self.deletions, head.round).discount_credits(ledger, head.round)
        level = compute_evidence_level(max(ledger.label_count, min(ledger.lead_count, ledger.present_count)))
        return OrderKey(level > 0, -head.origin, level, head.support, head.term, head.term_id)

    def is_preferred(self, head: HeadSummary, other: HeadSummary) -> bool:
        """Return whether a node that follows `other` must follow `head`.

        Two entries of one term are no fork: the later one is that branch's head, even if a deletion lowers its key.
        """
        if head.term_id == other.term_id:
            return head.support > other.support
        return self.compute_key(head) > self.compute_key(other)
