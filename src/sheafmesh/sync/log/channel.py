"""The log engine's view of the links, which all modalities share: round trips, and the budget's spare bytes.

The budget's window holds the last round's traffic, which predicts this round's. Optional traffic leaves a reserve in
it, for the sums and for the neighbours that have no other source.
"""

from collections import deque
from collections.abc import Mapping
from math import ceil, inf
from statistics import median_low

from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES, PAYLOAD_OVERHEAD_BYTES
from sheafmesh.sync.engine import SyncPort
from sheafmesh.sync.log.entry import FRACTION_UNITS, MAX_FRACTION, Entry
from sheafmesh.sync.log.messages import CHUNK_BYTES, Announcement, AnyMessage, Chunk, encode_messages
from sheafmesh.sync.log.parameters import FLOOD, SUMS


def estimate_message_bytes(factor_bytes: int) -> int:
    """Return what the budget is charged for an entry or a sum whose factor has `factor_bytes`."""
    object_bytes = factor_bytes + FLOOD.entry_header_bytes
    return object_bytes + ceil(object_bytes / CHUNK_BYTES) * (PAYLOAD_OVERHEAD_BYTES + MAX_PAYLOAD_BYTES - CHUNK_BYTES)


class Channel:
    """`reception_times` has when each neighbour was last heard, and `failure_times` when it last failed to take a sum.

    `training_rounds` is how long training takes, and `timer_delay_rounds` how long the process waits for a CPU.
    """

    def __init__(self, port: SyncPort, budget_bytes: int, uplink_bytes_per_round: float = inf) -> None:
        self.port = port
        self.budget_bytes = budget_bytes
        self.reserved_bytes = int(FLOOD.reserve_fraction * budget_bytes)
        self.reception_times: dict[str, float] = {}
        self.failure_times: dict[str, float] = {}
        self.uplink_bytes_per_round = uplink_bytes_per_round
        self.timer_delay_rounds = 0.0
        self._timer_delays = deque([0.0] * FLOOD.timer_delay_sample_count, FLOOD.timer_delay_sample_count)
        self._set_round_trip(FLOOD.initial_round_trip_rounds)
        self._round_trip_count = 0
        self._samples: deque[float] = deque(maxlen=FLOOD.round_trip_sample_count)
        self._busy_time = -inf
        self.training_rounds = SUMS.initial_training_rounds

    def send_message(
        self, peer_id: str, message: AnyMessage, time: float, priority: Priority = Priority.CONTROL
    ) -> None:
        """Queue `message` for one unreliable delivery."""
        self.port.send_payload(peer_id, encode_messages((message,)), priority, time + FLOOD.message_lifetime_rounds)

    def has_heard(self, peer_id: str, start_time: float) -> bool:
        """Return whether a neighbour's message has arrived since `start_time`."""
        return self.reception_times.get(peer_id, -inf) >= start_time

    def has_spare_bytes(self, byte_count: int, time: float) -> bool:
        """Return whether `byte_count` optional bytes can leave soon without taking the reserve."""
        return (
            self.port.get_send_time(Priority.ENTRY, byte_count + self.reserved_bytes) <= time + FLOOD.lookahead_rounds
        )

    def is_busy(self) -> bool:
        """Return whether the last round has left so little of the budget that a repair may have to wait for it."""
        return self.port.get_free_bytes(Priority.CONTROL) < FLOOD.busy_fraction * self.budget_bytes

    def record_load(self, time: float) -> None:
        """Sample `is_busy` for `was_recently_busy`."""
        if self.is_busy():
            self._busy_time = time

    def was_recently_busy(self, time: float) -> bool:
        """Return whether the node is busy, or was so in a sample of the last `FLOOD.busy_memory_rounds`."""
        return time < self._busy_time + FLOOD.busy_memory_rounds or self.is_busy()

    def get_max_sum_bytes(self) -> int:
        """Return how far a sum may grow: halfway to a busy budget, and while it leaves within the least timeout."""
        free_bytes = (self.port.get_free_bytes(Priority.UPDATE) - SUMS.growth_reserve_fraction * self.budget_bytes) / 2
        return int(min(free_bytes, FLOOD.min_timeout_rounds * self.uplink_bytes_per_round))

    def estimate_sum_rounds(self, head: Entry) -> float:
        """Return how long a large sum for `head` takes on this node's uplink."""
        size_ratio = SUMS.compact_size_ratio if head.fields.is_slow else SUMS.large_sum_size_ratio
        return size_ratio * head.fields.next_factor_bytes / self.uplink_bytes_per_round

    def add_hop_delay(self, path_delay: int, head: Entry) -> int:
        """Return this node's path delay through a neighbour that has `path_delay`."""
        hop_rounds = self._one_way_rounds + self.estimate_sum_rounds(head)
        return min(path_delay + max(1, round(FRACTION_UNITS * hop_rounds)), MAX_FRACTION)

    def compute_source_cost(self, source: Announcement, head: Entry) -> int:
        """Return the path delay of a neighbour, with a penalty if it is busy."""
        return source.path_delay + (FLOOD.busy_hop_count * self.add_hop_delay(0, head) if source.is_busy else 0)

    def choose_parent(self, parent_id: str, sources: Mapping[str, Announcement], head: Entry) -> str:
        """Return `parent_id`, or the one of `sources` with a clearly lower cost. Detours would otherwise add up."""
        if parent_id not in sources or len(sources) == 1:
            return parent_id
        costs = {peer_id: self.compute_source_cost(source, head) for peer_id, source in sources.items()}
        best_id = min(costs, key=costs.__getitem__)
        min_saved_delay = FLOOD.min_saved_hop_fraction * self.add_hop_delay(0, head)
        return best_id if costs[best_id] + min_saved_delay <= costs[parent_id] else parent_id

    def record_round_trip(self, rounds: float) -> None:
        """Take the time from a request or an offer to its answer."""
        self._round_trip_count += 1
        smoothing = max(FLOOD.round_trip_smoothing, 1 / (1 + self._round_trip_count))
        # Some answers have waited for a retry or for the budget, so only several slow ones in a row count in full.
        self._samples.append(rounds)
        rounds = min(rounds, FLOOD.max_round_trip_ratio * min(self._samples), 4 * self._round_trip)
        self._set_round_trip(self._round_trip + smoothing * (rounds - self._round_trip))

    def record_timer_delay(self, rounds: float) -> None:
        """Take how late a timer has run. A message and its answer wait as long if the machines are saturated."""
        self._timer_delays.append(rounds)
        self.timer_delay_rounds = median_low(self._timer_delays)
        self._set_round_trip(self._round_trip)

    def estimate_stall_rounds(self, hop_count: int) -> float:
        """Return how much later an entry arrives if all nodes of its path wait for a CPU as long as this one."""
        return min(FLOOD.max_transit_ratio * hop_count * self.timer_delay_rounds, FLOOD.max_stall_rounds)

    def compute_timeout(self, attempt: int = 0) -> float:
        """Return how long to wait for an answer to request number `attempt`, in rounds."""
        if not attempt:
            return self._timeout
        return min(self._timeout * FLOOD.backoff_factor ** min(attempt, 16), FLOOD.max_timeout_rounds)

    def compute_chunk_timeout(self, chunk: Chunk) -> float:
        """Return how long to wait after `chunk` for the rest of its object. Only jitter lets any follow the last."""
        return self.compute_timeout() * (1.0 if chunk.chunk_index + 1 < chunk.chunk_count else FLOOD.reorder_timeouts)

    def compute_poll_time(self, time: float) -> float:
        """Return the next tick of a grid that all modalities share, so that their polls share datagrams."""
        return ceil((time + max(self.compute_timeout(), FLOOD.poll_rounds / 2)) / FLOOD.poll_rounds) * FLOOD.poll_rounds

    def _set_round_trip(self, rounds: float) -> None:
        """Answers come too rarely in an overload for their round trips to follow it, so the timers give a minimum."""
        self._round_trip, self._one_way_rounds = rounds, max(rounds / 2, self.timer_delay_rounds)
        self._timeout = min(max(FLOOD.min_timeout_rounds, 4 * self._one_way_rounds), FLOOD.max_timeout_rounds)
