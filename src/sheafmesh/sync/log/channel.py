"""The log engine's view of the links, which all modalities share: round trips, and the bytes committed in this round.

A node *commits* the bytes of an entry when it admits a child, and those of a sum when it will owe one. Backlog gets
what the commitments and the control traffic leave of the budget.
"""

from collections.abc import Hashable
from math import ceil, floor, inf

from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES, PAYLOAD_OVERHEAD_BYTES
from sheafmesh.sync.engine import SyncPort
from sheafmesh.sync.log.messages import CHUNK_BYTES, AnyMessage, Chunk, encode_messages
from sheafmesh.sync.log.parameters import FLOOD
from sheafmesh.sync.log.store import put_item


def estimate_message_bytes(factor_bytes: int) -> int:
    """Return what the budget is charged for an entry or a sum whose factor has `factor_bytes`."""
    object_bytes = factor_bytes + FLOOD.entry_header_bytes
    return object_bytes + ceil(object_bytes / CHUNK_BYTES) * (PAYLOAD_OVERHEAD_BYTES + MAX_PAYLOAD_BYTES - CHUNK_BYTES)


class Channel:
    """`reception_times` has when each neighbour was last heard."""

    def __init__(self, port: SyncPort, budget_bytes: int, uplink_bytes_per_round: float = inf) -> None:
        self.port = port
        self.budget_bytes = budget_bytes
        self.reception_times: dict[str, float] = {}
        self._uplink_bytes_per_round = uplink_bytes_per_round
        self._round_trip = FLOOD.initial_round_trip_rounds
        self._round_trip_count = 0
        self._commitments: dict[Hashable, tuple[int, float]] = {}
        self._round_spare_bytes: dict[int, float] = {}

    def send_message(
        self, peer_id: str, message: AnyMessage, time: float, priority: Priority = Priority.CONTROL
    ) -> None:
        """Queue `message` for one unreliable delivery."""
        self.port.send_payload(peer_id, encode_messages((message,)), priority, time + FLOOD.message_lifetime_rounds)

    def commit_bytes(self, key: Hashable, byte_count: int, expiry_time: float, time: float) -> None:
        """Replace the commitment with this `key`."""
        self._commitments = {other: item for other, item in self._commitments.items() if item[1] > time}
        self._commitments[key] = (byte_count, expiry_time)
        put_item(self._round_spare_bytes, floor(time), self.get_spare_bytes(time), 2)

    def get_spare_bytes(self, time: float, excluded_keys: tuple[Hashable, ...] = ()) -> float:
        """Return how many more bytes can be committed in this round."""
        committed_bytes = sum(
            byte_count
            for key, (byte_count, expiry_time) in self._commitments.items()
            if expiry_time > time and key not in excluded_keys
        )
        return (
            FLOOD.commitment_fraction * self.budget_bytes - self.port.get_used_bytes(Priority.CONTROL) - committed_bytes
        )

    def get_backlog_bytes(self, time: float) -> float:
        """Return how much backlog can be sent now. The last round's commitments are likely to be made again."""
        spare_bytes = FLOOD.min_backlog_fraction * self.budget_bytes + min(
            self.get_spare_bytes(time), self._round_spare_bytes.get(floor(time) - 1, inf)
        )
        return spare_bytes - self.port.get_used_bytes(Priority.BULK)

    def estimate_hop_rounds(self, factor_bytes: int) -> float:
        """Return the time from this node's offer of a sum until its parent has that sum."""
        return self._round_trip + factor_bytes / self._uplink_bytes_per_round

    def record_round_trip(self, rounds: float) -> None:
        """Take the time from a request to its first chunk."""
        self._round_trip_count += 1
        smoothing = max(FLOOD.round_trip_smoothing, 1 / (1 + self._round_trip_count))
        self._round_trip += smoothing * (min(rounds, 4 * self._round_trip) - self._round_trip)

    def compute_timeout(self, attempt: int = 0) -> float:
        """Return how long to wait for an answer to request number `attempt`, in rounds."""
        timeout = max(FLOOD.min_timeout_rounds, 2 * self._round_trip) * FLOOD.backoff_factor ** min(attempt, 16)
        return min(timeout, FLOOD.max_timeout_rounds)

    def compute_chunk_timeout(self, chunk: Chunk) -> float:
        """Return how long to wait after `chunk` for the rest of its object. Only jitter lets any follow the last."""
        return self.compute_timeout() * (1.0 if chunk.chunk_index + 1 < chunk.chunk_count else FLOOD.reorder_timeouts)

    def compute_poll_time(self, time: float) -> float:
        """Return the next tick of a grid that all modalities share, so that their polls share datagrams."""
        return ceil((time + max(self.compute_timeout(), FLOOD.poll_rounds / 2)) / FLOOD.poll_rounds) * FLOOD.poll_rounds
