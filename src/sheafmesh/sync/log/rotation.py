"""To whom the sequencer hands its role in a mesh so deep that no node receives most holders' sums in time.

The role keeps moving to the holder that carries the most labels over the most hops. Such a holder is central, and has
other districts within its horizon. A handover loses most of one step, and gains nothing in a shallower mesh.
journal/deep-meshes.md has the measurements.
"""

from sheafmesh.sync.log.entry import FRACTION_UNITS, EntryFields
from sheafmesh.sync.log.parameters import ELECTION, SUMS
from sheafmesh.sync.log.state import FloodPosition


def is_handover_due(head: EntryFields) -> bool:
    """Return whether the entry after `head` names a successor."""
    return (
        head.index + 1 - head.term_start_index >= ELECTION.min_term_length
        and head.mean_holder_count >= SUMS.sufficient_contributor_count
        and head.mean_path_delay >= ELECTION.min_rotation_path_delay_rounds * FRACTION_UNITS
    )


def compute_successor_score(position: FloodPosition, subtree_label_count: int, link_count: int) -> int:
    """Return a holder's score. The greatest in the statistics is the successor's."""
    return position.depth * subtree_label_count * link_count
