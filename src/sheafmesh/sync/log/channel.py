"""The log engine's view of the links: sending, with the congestion and round-trip estimates that modalities share."""

from collections import deque
from collections.abc import Hashable
from math import floor, inf

from sheafmesh.mesh.budget import Priority
from sheafmesh.sync.engine import SyncPort
from sheafmesh.sync.log.messages import AnyMessage, encode_messages

_INITIAL_ROUND_TRIP_ROUNDS = 0.008
_ROUND_TRIP_SMOOTHING = 0.1
_MIN_TIMEOUT_ROUNDS = 0.012
_MAX_TIMEOUT_ROUNDS = 0.3
_BACKOFF_FACTOR = 1.7
_SHORTAGE_HISTORY_ROUNDS = 5


class Channel:
    """Shared by all modalities of a node."""

    def __init__(self, port: SyncPort, budget_bytes: int) -> None:
        self.port = port
        self.budget_bytes = budget_bytes
        self._round_trip = _INITIAL_ROUND_TRIP_ROUNDS
        self._shortage_rounds: deque[int] = deque(maxlen=_SHORTAGE_HISTORY_ROUNDS)

    def send_message(
        self, peer_id: str, message: AnyMessage, priority: Priority, expiry_time: float, tag: Hashable = None
    ) -> None:
        """Queue `message` for one unreliable delivery."""
        self.port.send_payload(peer_id, encode_messages((message,)), priority, expiry_time, tag)

    def record_shortage(self, time: float) -> None:
        """Note that the budget delayed an entry or a sum that no other node could send."""
        if floor(time) not in self._shortage_rounds:
            self._shortage_rounds.append(floor(time))

    def count_shortage_rounds(self, time: float) -> int:
        """Return in how many of the last `_SHORTAGE_HISTORY_ROUNDS` rounds there was a shortage."""
        return sum(floor(time) - number < _SHORTAGE_HISTORY_ROUNDS for number in self._shortage_rounds)

    def has_shortage_since(self, time: float) -> bool:
        """Return whether there was a shortage in the round of `time` or later."""
        return max(self._shortage_rounds, default=-inf) >= floor(time)

    def record_round_trip(self, rounds: float) -> None:
        """Take the time from a request to its first chunk."""
        self._round_trip += _ROUND_TRIP_SMOOTHING * (min(rounds, 4 * self._round_trip) - self._round_trip)

    def compute_timeout(self, attempt: int) -> float:
        """Return how long to wait for an answer to request number `attempt`, in rounds."""
        timeout = max(_MIN_TIMEOUT_ROUNDS, 2 * self._round_trip) * _BACKOFF_FACTOR ** min(attempt, 16)
        return min(timeout, _MAX_TIMEOUT_ROUNDS)
