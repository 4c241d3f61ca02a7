"""When a node stops waiting for its children, so that its sum still reaches the sequencer in this round."""

from math import inf

from sheafmesh.sync.log.entry import FRACTION_UNITS
from sheafmesh.sync.log.parameters import SUMS
from sheafmesh.sync.log.state import FloodPosition


def is_beyond_horizon(position: FloodPosition) -> bool:
    """Return whether this node's sum would be late, in a fleet that has enough contributors without it."""
    return_phase = position.arrival_delay + position.collection_rounds + _compute_return_rounds(position.path_delay)
    return return_phase > SUMS.latest_deadline_phase and position.head.fields.has_sufficient_contributors


def compute_deadline(position: FloodPosition) -> float:
    """Return when to stop waiting for children: as early as the deepest holders allow, since links keep failing.

    A node that got the entry too late for that takes the last moment at which its sum is still on time.
    """
    mean_delay = position.head.fields.mean_path_delay or FRACTION_UNITS
    root_deadline = SUMS.earliest_deadline_phase + position.collection_rounds
    root_deadline += _compute_return_rounds(SUMS.depth_factor * mean_delay)
    return_rounds = _compute_return_rounds(position.path_delay)
    if root_deadline - return_rounds < position.arrival_delay + position.collection_rounds:
        root_deadline = SUMS.latest_deadline_phase
    deadline = min(root_deadline, SUMS.latest_deadline_phase) - return_rounds
    earliest = position.arrival_time + SUMS.min_collection_rounds
    fields = position.head.fields
    last_time = fields.round + SUMS.last_arrival_phase - position.path_delay / FRACTION_UNITS
    if fields.round + deadline < earliest < last_time and not fields.is_large_fleet:
        return last_time
    return earliest + min((deadline - earliest) % 1, SUMS.max_collection_rounds)


def compute_last_send_time(position: FloodPosition) -> float:
    """Return the time after which a sum would be late even without a failure, if the fleet drops late sums."""
    fields = position.head.fields
    return_rounds = SUMS.min_return_factor * position.path_delay / FRACTION_UNITS
    return fields.round + SUMS.last_arrival_phase - return_rounds if fields.has_sufficient_contributors else inf


def compute_contribution_deadline(position: FloodPosition, deadline: float) -> float:
    """Return when this node's own update must exist to count in the round of `deadline`, if only in a further sum."""
    return max(deadline, deadline // 1 + SUMS.latest_deadline_phase - _compute_return_rounds(position.path_delay))


def _compute_return_rounds(path_delay: float) -> float:
    return SUMS.return_factor * path_delay / FRACTION_UNITS
