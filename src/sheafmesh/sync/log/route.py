"""When and where a node sends its sum.

A link that carried the entry may be down by the time that the sum returns. The sum then goes to another upstream
neighbour, and failing that to any neighbour that still has an upstream of its own. A node without one rejects
offers, so the search is depth-first and never circles.
"""

from collections import Counter
from collections.abc import Collection

from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import FRACTION_UNITS
from sheafmesh.sync.log.parameters import SUMS
from sheafmesh.sync.log.state import FloodPosition


def is_beyond_horizon(position: FloodPosition) -> bool:
    """Return whether this node's sum would be late, in a fleet that has enough contributors without it."""
    return_phase = position.arrival_delay + SUMS.min_collection_rounds + _compute_return_rounds(position.path_delay)
    return return_phase > SUMS.latest_deadline_phase and position.head.fields.has_sufficient_contributors


def compute_deadline(position: FloodPosition) -> float:
    """Return when to stop waiting for children: as early as the deepest holders allow, since links keep failing.

    A node that got the entry too late for that takes the last moment at which its sum is still on time.
    """
    mean_delay = position.head.fields.mean_path_delay or FRACTION_UNITS
    root_deadline = SUMS.earliest_deadline_phase + _compute_return_rounds(1.7 * mean_delay)
    return_rounds = _compute_return_rounds(position.path_delay)
    if root_deadline - return_rounds < position.arrival_delay + SUMS.min_collection_rounds:
        root_deadline = SUMS.latest_deadline_phase
    deadline = min(root_deadline, SUMS.latest_deadline_phase) - return_rounds
    earliest = position.arrival_time + SUMS.min_collection_rounds
    return earliest + min((deadline - earliest) % 1, SUMS.max_collection_rounds)


def _compute_return_rounds(path_delay: float) -> float:
    return SUMS.return_factor * path_delay / FRACTION_UNITS


class Route:
    """The neighbours that have failed to take this node's sums during one flood, and the `avoided_peers`."""

    def __init__(self, position: FloodPosition, channel: Channel, avoided_peers: Collection[str] = ()) -> None:
        self._position = position
        self._channel = channel
        self._attempt_counts: Counter[str] = Counter()
        self._excluded_peers = set(avoided_peers)
        self._retry_count = 0

    @property
    def is_exhausted(self) -> bool:
        """Whether every neighbour has failed once."""
        return self._retry_count > 0

    def has_upstream(self) -> bool:
        """Return whether an upstream neighbour may still take a sum."""
        return self._find_upstream() is not None

    def exclude_peer(self, peer_id: str) -> bool:
        """Note that a neighbour has no route, and return whether it was not yet excluded."""
        is_new = peer_id not in self._excluded_peers
        self._excluded_peers.add(peer_id)
        return is_new

    def confirm_peer(self, peer_id: str) -> None:
        """Note that a neighbour answered."""
        del self._attempt_counts[peer_id]

    def choose_next_hop(self, contributor_count: int) -> tuple[str, float, bool]:
        """Return the neighbour for the next offer, its timeout, and whether that neighbour must accept it."""
        peer_id = self._find_upstream()
        if (
            peer_id is None
            and contributor_count > SUMS.min_detour_fraction * self._position.head.fields.mean_contributor_count
        ):
            peers = sorted(self._channel.port.get_live_peers(), key=self._position.served_peers.__contains__)
            peer_id = next((peer for peer in peers if self._is_untried(peer, 1)), None)
        if peer_id is not None:
            self._attempt_counts[peer_id] += 1
            return peer_id, self._channel.compute_timeout(), False
        # An outage may end, and one hop upstream is progress even if the sum then waits for the next round.
        self._retry_count += 1
        self._attempt_counts = Counter({peer: self._attempt_counts[peer] for peer in self._position.upstream})
        peer_id = self._position.upstream[(self._retry_count - 1) % len(self._position.upstream)]
        return peer_id, self._channel.compute_timeout(SUMS.retry_backoff_steps + self._retry_count - 1), True

    def _find_upstream(self) -> str | None:
        return next(
            (peer for peer in self._position.upstream if self._is_untried(peer, SUMS.upstream_attempt_count)), None
        )

    def _is_untried(self, peer_id: str, attempt_count: int) -> bool:
        return peer_id not in self._excluded_peers and self._attempt_counts[peer_id] < attempt_count
