"""When and where a node sends its sum.

A link that carried the entry may be down by the time that the sum returns. The sum then goes to another upstream
neighbour, and failing that to any neighbour that still has an upstream of its own. A node without one rejects
offers, so the search is depth-first and never circles.
"""

from collections import Counter

from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import FRACTION_UNITS
from sheafmesh.sync.log.flood import Wave

_EARLIEST_DEADLINE_PHASE = 0.45
_LATEST_DEADLINE_PHASE = 0.9
_MIN_COLLECTION_ROUNDS = 0.08
_MAX_COLLECTION_ROUNDS = 0.85
# The upward pass is given this multiple of the time that the flood took.
_MIRROR_FACTOR = 1.3
# A sum returns within the round only from where the flood arrives by this phase.
_HORIZON_PHASE = 0.36
# One unanswered offer is more likely a lost datagram than an outage.
_UPSTREAM_ATTEMPT_COUNT = 2
# A sum with a smaller share of the contributors is not worth the bytes of a detour.
_MIN_DETOUR_SHARE = 0.01
_RETRY_BACKOFF_STEPS = 4


def is_beyond_horizon(wave: Wave) -> bool:
    """Return whether this node's sum would be late, in a fleet that has enough contributors without it.

    A term's first entry starts in mid-round, so its arrival says nothing about the distance.
    """
    fields = wave.head.fields
    is_distant = wave.arrival_delay > _HORIZON_PHASE and fields.index > fields.term_start_index
    return is_distant and fields.has_sufficient_contributors


def compute_deadline(wave: Wave) -> float:
    """Return when to stop waiting for children: as early as the deepest holders allow, since links keep failing."""
    mean_arrival = wave.head.fields.mean_arrival / FRACTION_UNITS or _HORIZON_PHASE
    latest_arrival = min(1.7 * mean_arrival + 0.03, _HORIZON_PHASE)
    first_deadline = max(_EARLIEST_DEADLINE_PHASE, latest_arrival + _MIN_COLLECTION_ROUNDS)
    root_deadline = min(_LATEST_DEADLINE_PHASE, first_deadline + _MIRROR_FACTOR * latest_arrival)
    deadline = root_deadline - (root_deadline - first_deadline) * wave.arrival_delay / latest_arrival
    earliest = wave.arrival_time + _MIN_COLLECTION_ROUNDS
    return earliest + min((deadline - earliest) % 1, _MAX_COLLECTION_ROUNDS)


class Route:
    """The neighbours that have failed to take this node's sums during one wave."""

    def __init__(self, wave: Wave, channel: Channel) -> None:
        self._wave = wave
        self._channel = channel
        self._attempt_counts: Counter[str] = Counter()
        self._excluded_peers: set[str] = set()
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
        if peer_id is None and contributor_count > _MIN_DETOUR_SHARE * self._wave.head.fields.mean_contributor_count:
            peers = sorted(self._channel.port.get_live_peers(), key=self._wave.served_peers.__contains__)
            peer_id = next((peer for peer in peers if self._is_untried(peer, 1)), None)
        if peer_id is not None:
            self._attempt_counts[peer_id] += 1
            return peer_id, self._channel.compute_timeout(0), False
        # An outage may end, and one hop upstream is progress even if the sum then waits for the next round.
        self._retry_count += 1
        peer_id = self._wave.upstream[(self._retry_count - 1) % len(self._wave.upstream)]
        return peer_id, self._channel.compute_timeout(_RETRY_BACKOFF_STEPS + self._retry_count - 1), True

    def _find_upstream(self) -> str | None:
        return next((peer for peer in self._wave.upstream if self._is_untried(peer, _UPSTREAM_ATTEMPT_COUNT)), None)

    def _is_untried(self, peer_id: str, attempt_count: int) -> bool:
        return peer_id not in self._excluded_peers and self._attempt_counts[peer_id] < attempt_count
