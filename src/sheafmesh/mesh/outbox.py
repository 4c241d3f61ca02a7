"""Priority queues, the byte budget and pacing for all outgoing frames."""

from collections import deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import islice
from math import inf

from sheafmesh.mesh import wire
from sheafmesh.mesh.budget import BudgetWindow, Priority

# How far the sender may run ahead of the uplink. A short backlog lets urgent frames overtake bulk ones.
_MAX_BACKLOG_ROUNDS = 0.003
# A projection shares the next datagram to its peer, and takes one of its own only this shortly before it expires.
_SHEAF_LEAD_ROUNDS = 0.1
# What entries and sums leave of the budget while backlog waits for it. For a catch-up, that is added to what backlog
# has used, up to the maximum: the few nodes at a district's bridges carry all of it, and are the busiest.
_BULK_BUDGET_SHARE = 0.14
_MAX_CATCH_UP_BUDGET_SHARE = 0.4
# What entries and backlog leave for sums that wait. Their surveys tell the sequencer of the overload.
_UPDATE_BUDGET_SHARE = 0.12
_COALESCE_SEARCH_LENGTH = 24


@dataclass(slots=True)
class Item:
    """Frames for one peer that are dropped if still queued at `expiry`, in monotonic seconds."""

    peer_id: str
    frames: Sequence[wire.Frame]
    expiry: float
    has_introduction: bool = False
    max_datagram_bytes: int = wire.MAX_DATAGRAM_BYTES  # Other items join its datagram up to this size.
    byte_count: int = field(init=False)

    def __post_init__(self) -> None:
        byte_count = 0
        for _, payload in self.frames:
            byte_count += wire.FRAME_HEADER_BYTES + len(payload)
        if self.has_introduction:
            byte_count = max(byte_count + wire.INTRODUCTION_BYTES, wire.MAX_LINK_REQUEST_BYTES - wire.ENVELOPE_BYTES)
        self.byte_count = byte_count


Sealer = Callable[[str, Sequence[wire.Frame], bool], tuple[bytes, str] | None]


class Outbox:
    """Holds at most two budgets of bytes per priority. Each datagram is charged `network_header_bytes` extra."""

    def __init__(
        self,
        budget_bytes: int,
        round_seconds: float,
        uplink_kbps: float,
        network_header_bytes: int = wire.IP_UDP_HEADER_BYTES,
    ) -> None:
        self._network_header_bytes = network_header_bytes
        self._overhead_bytes = network_header_bytes + wire.ENVELOPE_BYTES
        self.window = BudgetWindow(budget_bytes, round_seconds)
        self.sent_bytes = 0
        self.dropped_count = 0
        self._queues: list[deque[Item]] = [deque() for _ in Priority]
        self._queues_by_priority = tuple(zip(Priority, self._queues, strict=True))
        self._queued_bytes = [0] * len(Priority)
        self._max_queued_bytes = 2 * budget_bytes
        self._uplink_seconds_per_byte = 8 / (1000 * uplink_kbps)
        self._max_backlog_seconds = _MAX_BACKLOG_ROUNDS * round_seconds
        self._round_seconds = round_seconds
        self._uplink_ready_at = -inf
        self._bulk_share_bytes = int(_BULK_BUDGET_SHARE * budget_bytes)
        self._update_share_bytes = int(_UPDATE_BUDGET_SHARE * budget_bytes)
        self._max_catch_up_bytes = int(_MAX_CATCH_UP_BUDGET_SHARE * budget_bytes)
        self._has_new_projections = False
        self._needs_scan = False  # Whether an item may be able to leave before `timer`.
        self.timer = inf

    def enqueue_item(self, item: Item, priority: Priority) -> None:
        """Queue `item`, or drop it if its queue is full."""
        if self._queued_bytes[priority] > self._max_queued_bytes:
            self.dropped_count += 1
            return
        self._queues[priority].append(item)
        self._queued_bytes[priority] += item.byte_count
        self._needs_scan = True
        if priority is Priority.SHEAF:
            self._has_new_projections = True

    def get_send_time(
        self, priority: Priority, payload_bytes: int, now: float, is_log_traffic: bool = False, spare_bytes: int = 0
    ) -> float:
        """Return when the budget and the uplink let a further payload leave, behind the more urgent frames.

        Chunks are queued only when they can leave, so this call reserves bytes for one that has to wait. Sums may fill
        the window further than entries, and would otherwise take each byte that it releases. The time also
        allows for `spare_bytes`, which are not reserved.
        """
        self.window.advance_time(now)
        queued_bytes = sum(self._queued_bytes[: priority + 1])
        uplink_ready_at = max(self._uplink_ready_at, now - self._max_backlog_seconds)
        needed_bytes = self._overhead_bytes + queued_bytes + payload_bytes
        release_time = self.window.get_release_time(priority, needed_bytes + spare_bytes)
        if priority is Priority.BULK and release_time > now:
            used_bytes = min(self.window.get_used_bytes(priority), self._max_catch_up_bytes - self._bulk_share_bytes)
            self.window.reserve_bytes(priority, self._bulk_share_bytes, now, is_log_traffic * max(0, used_bytes))
        elif priority is Priority.ENTRY and release_time > now and payload_bytes <= wire.MAX_PAYLOAD_BYTES:
            self.window.reserve_bytes(priority, self.window.get_used_bytes(priority) + needed_bytes, now)
        elif priority is Priority.UPDATE and release_time > now:
            self.window.reserve_bytes(priority, max(self._update_share_bytes, needed_bytes), now)
        return max(uplink_ready_at + queued_bytes * self._uplink_seconds_per_byte, release_time)

    def get_free_bytes(self, priority: Priority, now: float) -> int:
        """Return how much `priority` can send now, after all that is queued with at least that priority."""
        self.window.advance_time(now)
        return self.window.get_free_bytes(priority) - sum(self._queued_bytes[: priority + 1])

    def take_datagrams(self, now: float, seal_frames: Sealer) -> list[tuple[bytes, str]]:
        """Seal and charge all that may be sent now, and set `timer` to when more may be."""
        self.window.advance_time(now)
        datagrams: list[tuple[bytes, str]] = []
        if not self._needs_scan and now < self.timer:
            return datagrams
        self.timer, self._needs_scan = inf, False
        if self._has_new_projections:
            self._has_new_projections = False
            self.window.reserve_bytes(Priority.SHEAF, self._queued_bytes[Priority.SHEAF], now)
        for priority, queue in self._queues_by_priority:
            while queue:
                if queue[0].expiry <= now:
                    self.dropped_count += 1
                    self._remove_item(priority, 0)
                    continue
                ready_at = self._get_ready_time(priority, now)
                if ready_at > now:
                    self.timer = min(self.timer, ready_at, queue[0].expiry)
                    break
                first = self._remove_item(priority, 0)
                frames, joined_bytes = self._join_items(first, priority, now)
                if (datagram := seal_frames(first.peer_id, frames, first.has_introduction)) is not None:
                    self._charge_datagram(priority, self._network_header_bytes + len(datagram[0]), joined_bytes, now)
                    datagrams.append(datagram)
        return datagrams

    def _get_ready_time(self, priority: Priority, now: float) -> float:
        item, ready_at = self._queues[priority][0], self._uplink_ready_at
        if priority is Priority.SHEAF:
            ready_at = max(ready_at, item.expiry - _SHEAF_LEAD_ROUNDS * self._round_seconds)
        if ready_at > now:
            return ready_at
        release_time = self.window.get_release_time(priority, self._overhead_bytes + item.byte_count)
        self._needs_scan |= release_time > now  # It omits the latest charges, and the end of a reservation.
        return release_time

    def _join_items(self, first: Item, priority: Priority, now: float) -> tuple[list[wire.Frame], dict[Priority, int]]:
        """Remove the items of any class that fit in the datagram of `first`. Return all frames, and the joined bytes.

        An item joins only if its own class has the budget for the whole datagram.
        """
        frames, byte_count = list(first.frames), self._overhead_bytes + first.byte_count
        max_bytes = self._network_header_bytes + first.max_datagram_bytes
        joined_bytes: dict[Priority, int] = {}
        for source, queue in self._queues_by_priority[priority:]:
            index = 0
            for item in [*islice(queue, _COALESCE_SEARCH_LENGTH)] if queue else ():
                is_candidate = item.peer_id == first.peer_id and item.expiry > now and not item.has_introduction
                if is_candidate and byte_count + item.byte_count <= min(max_bytes, self.window.get_free_bytes(source)):
                    frames += self._remove_item(source, index).frames
                    byte_count += item.byte_count
                    joined_bytes[source] = joined_bytes.get(source, 0) + item.byte_count
                else:
                    index += 1
        return frames, joined_bytes

    def _remove_item(self, priority: Priority, index: int) -> Item:
        item = self._queues[priority][index]
        del self._queues[priority][index]
        self._queued_bytes[priority] -= item.byte_count
        return item

    def _charge_datagram(
        self, priority: Priority, byte_count: int, joined_bytes: Mapping[Priority, int], now: float
    ) -> None:
        remaining_bytes = byte_count
        for source, source_bytes in joined_bytes.items():
            charged_bytes = min(source_bytes, remaining_bytes)  # A bare introduction omits its frames.
            self.window.charge_bytes(charged_bytes, source)
            remaining_bytes -= charged_bytes
        self.window.charge_bytes(remaining_bytes, priority)
        self.sent_bytes += byte_count
        backlog_start = max(self._uplink_ready_at, now - self._max_backlog_seconds)
        self._uplink_ready_at = backlog_start + byte_count * self._uplink_seconds_per_byte
