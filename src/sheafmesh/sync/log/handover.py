"""To whom the sequencer hands its role: toward the middle of the cohort, or away from a link that fails.

Moving the role to a holder saves each holder below it that one's path delay. So a holder's *score* is the value of
its subtree times its path delay. The role moves if a step takes longer than a round, and the best score is a large
enough part of the sum over all holders. journal/quorum-steps.md has the measurements.
"""

from sheafmesh.sync.log.entry import FRACTION_UNITS, EntryFields
from sheafmesh.sync.log.messages import SubtreeStatistics
from sheafmesh.sync.log.parameters import ELECTION


def is_successor_needed(head: EntryFields) -> bool:
    """Return whether the holders report their scores for `head`."""
    is_settled = head.index >= head.term_start_index + ELECTION.min_handover_term_length
    # A sampled cohort's sums also wait for the relays' budgets, which the slot does not show.
    is_slow = head.timing.slot_rounds > ELECTION.min_handover_slot_rounds or head.cohort.is_cohort_sampled
    return head.successor is None and (head.is_resigning or (is_slow and is_settled))


def compute_successor_score(head: EntryFields, subtree_value: int, path_delay: int, link_count: int) -> int:
    """Return the score of a holder. Even a leaf is better than a resigning sequencer that takes no steps."""
    if head.is_resigning:
        return max(int(not head.weight), subtree_value * path_delay * link_count)
    factor = 1.0 if link_count >= ELECTION.min_successor_link_count else ELECTION.few_links_score_factor
    return int(factor * subtree_value * path_delay)


def choose_successor(parent: EntryFields, statistics: SubtreeStatistics) -> str | None:
    """Return the successor that the entry after `parent` names. Each handover must save more than the last."""
    if statistics.best_holder is None or not is_successor_needed(parent):
        return None
    score, node_id = statistics.best_holder
    return_times = statistics.return_times
    min_score = max(
        ELECTION.min_saved_delay_fraction * (1 + parent.handover_count) * return_times.delay_sum,
        ELECTION.min_saved_delay_rounds * FRACTION_UNITS * return_times.total_value,
    )
    return node_id if parent.is_resigning or score > min_score else None
