"""To whom the sequencer hands its role in a mesh so deep that no node receives most holders' sums in time.

The role moves to a distant holder through which many contributions pass in time. Such a holder is central, and has
other districts within its horizon. A handover loses most of one step, so the more holders count, the longer a term is.
journal/deep-meshes.md has the measurements. A sequencer also resigns after an outage has hidden most holders from it.
"""

from sheafmesh.sync.log.entry import FRACTION_UNITS, EntryFields
from sheafmesh.sync.log.parameters import ELECTION
from sheafmesh.sync.log.state import FloodPosition


def is_handover_due(head: EntryFields) -> bool:
    """Return whether the entry after `head` names a successor."""
    counted_fraction = min(1.0, head.mean_contributor_count / max(1, head.mean_holder_count))
    term_length = ELECTION.min_term_length + int(ELECTION.full_term_length * counted_fraction**4)
    # The first successor is about as central as any later one.
    term_length += min(ELECTION.term_growth_factor * (head.term_start_index - 1), ELECTION.max_term_growth)
    return head.is_resigning or (
        head.index + 1 - head.term_start_index >= term_length
        and head.is_large_fleet
        and head.mean_path_delay >= ELECTION.min_rotation_path_delay_rounds * FRACTION_UNITS
    )


def compute_successor_score(position: FloodPosition, contributor_count: int, label_count: int, link_count: int) -> int:
    """Return the score of a holder whose subtree has these counts. The greatest in the statistics is the successor's.

    Labels draw the role toward the districts beyond the horizon. Their surveys arrive in bursts, which the
    contributions of this round correct. Even a leaf is better than a resigning sequencer that takes no steps.
    """
    min_score = int(position.head.fields.is_resigning and not position.head.fields.weight)
    return max(min_score, position.depth**2 * contributor_count * label_count * link_count)
