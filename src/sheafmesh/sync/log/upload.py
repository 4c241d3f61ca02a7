"""The sending side of a transfer: the neighbours' open requests, and the order in which their chunks leave.

A request replaces the neighbour's previous one and stays open, so a chunk is sent as soon as it is here. It carries
credit for a few chunks, which bounds what a link that has failed can waste. Chunks of an admitted head go first, and so
do those of a head that is still arriving, if its request needs no admission. All others are *backlog*, which leaves in
the order of its activations. Among chunks that are due together, each is sent once before any is sent twice, since
neighbours pass it on.
"""

from collections import Counter, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.wire import MAX_DATAGRAM_BYTES
from sheafmesh.sync.bound import BRANCH_HELLO_BYTES, SPARE_BUDGET_SHARE
from sheafmesh.sync.log.activation import get_activation_round
from sheafmesh.sync.log.blob import Blob, get_first_index
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import Entry, Kind, ObjectKey
from sheafmesh.sync.log.flapping import FlappingEstimate
from sheafmesh.sync.log.messages import CHUNK_BYTES, Announcement, Chunk, Request, expand_spans
from sheafmesh.sync.log.parameters import ACTIVATION, CATCH_UP, ENTRIES, FLOOD, SUMS
from sheafmesh.sync.log.state import FloodPosition
from sheafmesh.sync.log.store import ObjectStore

# Lagging neighbours starved above this share of the budget (journal/bugs/minimum-budget-starves-leaves.md).
_MAX_LEAST_LOAD_SHARE = 0.55


class Backlog(NamedTuple):
    """What a neighbour has yet to get from this node, for one of its requests."""

    peer_id: str
    request_time: float
    byte_count: int


class ChunkRank(NamedTuple):
    """Chunks leave in the order of their ranks. `due_time` is when a chunk's entry becomes active, or the present."""

    is_backlog: bool = False
    due_time: float = -inf
    is_copy: bool = False


@dataclass(slots=True)
class Upload:
    """One neighbour's request. `pending` has the chunks to send of each object, and `announcement` precedes a push."""

    store: ObjectStore
    request: Request
    request_time: float = -inf
    pending: dict[ObjectKey, int] = field(default_factory=dict)
    standing_keys: list[ObjectKey] = field(default_factory=list)
    credit_bytes: float = 0
    admitted_key: ObjectKey | None = None
    admission_time: float = -inf  # Of the last whole entry.
    backlog_time: float = -inf  # Of the last chunk of backlog.
    overload_end_time: float = -inf
    announcement: Announcement | None = None
    in_flight: deque[tuple[float, ObjectKey, int]] = field(
        default_factory=lambda: deque(maxlen=CATCH_UP.max_in_flight_count)
    )

    def replace_request(self, request: Request, channel: Channel, time: float) -> None:
        """Take the neighbour's latest request, less the chunks that it cannot have received when it asked."""
        pending = self.pending
        self.request, self.request_time, self.pending = request, time, expand_spans(request.spans)
        self.standing_keys = [*expand_spans(filter(None, [request.standing_span]))]
        # An entry is pushed once. If that is lost, the neighbour names it in its spans.
        skipped_keys = {key for _, key, _ in self.in_flight} - pending.keys()
        self.pending = {
            key: pending.get(key, -1) for key in self.standing_keys if key not in skipped_keys
        } | self.pending
        if request.has_credit:
            self.credit_bytes = CATCH_UP.credit_fraction * channel.budget_bytes
        for send_time, key, index in self.in_flight:
            if key in self.pending and time < send_time + FLOOD.in_flight_timeouts * channel.compute_timeout():
                self.pending[key] &= ~(1 << index)

    def follow_term(self, head: Entry) -> None:
        """Move a standing request to the term that `head` starts. The old term has no entries from that index on."""
        old_key = (Kind.ENTRY, head.fields.previous_term_id, head.index)
        if head.index == head.fields.term_start_index and old_key in self.standing_keys and old_key in self.pending:
            new_keys = {key: (Kind.ENTRY, head.term_id, key[2]) for key in self.standing_keys if key[2] >= head.index}
            self.pending = {new_keys.get(key, key): mask for key, mask in self.pending.items()}
            self.standing_keys = [new_keys.get(key, key) for key in self.standing_keys]

    def is_open(self, time: float) -> bool:
        """Return whether the request is recent. One that is not yet answered lasts through an outage of its link."""
        return time < self.request_time + (FLOOD.standing_entry_count if self.pending else 1)

    def get_waiting_time(self, rank: ChunkRank) -> float:
        """Return since when a chunk waits. Heads leave in the order of their requests, and backlog in turns."""
        return self.backlog_time if rank.is_backlog else self.request_time

    def count_backlog_bytes(self) -> int:
        """Return the size of the requested backlog that is here, or of the snapshot for which the neighbour waits."""
        blobs = ((self.store.get_blob(key), mask) for key, mask in self.pending.items() if key != self.admitted_key)
        byte_count = sum(blob.count_bytes(mask) for blob, mask in blobs if blob)
        return max(byte_count, self.request.needs_snapshot * self.store.snapshot_bytes)

    def find_chunk(self, time: float) -> tuple[ChunkRank, ObjectKey, Blob, int] | None:
        """Return the next chunk's rank, key, object and index."""
        best = None
        for key, mask in list(self.pending.items()):
            if (blob := self.store.get_blob(key)) is None:
                continue
            if mask := mask & blob.mask:
                is_streamed = self.request.is_essential and not blob.is_complete and key in self.standing_keys
                if key == self.admitted_key or key[0] is Kind.HEADER or is_streamed:
                    return ChunkRank(), key, blob, get_first_index(mask)
                unsent_mask, due_time = mask & ~blob.sent_mask, max(time, self._estimate_activation_round(key))
                rank = ChunkRank(is_backlog=True, due_time=due_time, is_copy=not unsent_mask)
                if best is None or rank < best[0]:
                    best = rank, key, blob, get_first_index(unsent_mask or mask)
            elif blob.is_complete:
                del self.pending[key]
        return best

    def _estimate_activation_round(self, key: ObjectKey) -> float:
        """An entry that is still arriving would otherwise overtake the complete ones before it."""
        kind, scope, index = key
        for offset in range(min(index, ACTIVATION.max_delay_rounds)):
            if entry := self.store.find_entry((kind, scope, index - offset)):
                return get_activation_round(entry) + offset - offset % ACTIVATION.period_rounds
        return -inf


class Uploader:
    """Sends the chunks of all modalities. `uploads` is by modality and peer id. Set `timer` to -inf after a change."""

    def __init__(self, channel: Channel, max_backlog_bytes: float) -> None:
        self.uploads: dict[int, dict[str, Upload]] = {}
        self._positions: dict[int, tuple[FloodPosition, FloodPosition]] = {}  # The last two, by modality.
        self.list_snapshot_backlogs: Callable[[], Iterable[Backlog]] = tuple
        self.flapping = FlappingEstimate()
        self.timer = inf
        self._channel = channel
        self._max_backlog_bytes = max(max_backlog_bytes, CATCH_UP.min_congested_rounds * channel.budget_bytes)
        self._block_overload_time = self._saturation_end_time = -inf
        self._excess_time = self._congestion_start_time = self._congestion_end_time = -inf
        self._copy_time = self._overload_start_time = self._overload_time = self._limit_end_time = -inf

    def record_position(self, modality: int, position: FloodPosition) -> None:
        """Take this node's position in the flood of a modality's new head."""
        self._positions[modality] = self._positions.get(modality, (position,))[-1], position

    def count_admitted_heads(self, time: float) -> tuple[int, int]:
        """Return how many copies of heads this round has, with the essential ones to come, and how many are unsent."""
        round_count = unsent_count = 0
        for uploads in self.uploads.values():
            for upload in uploads.values():
                is_expected = upload.request.is_essential and upload.pending and time < upload.request_time + 1
                round_count += upload.admission_time >= time // 1 or bool(is_expected)
                unsent_count += bool(upload.admitted_key and upload.pending.get(upload.admitted_key))
        return round_count, unsent_count

    def count_overloaded_peers(self, time: float) -> int:
        """Return the number of neighbours whose chunks have recently waited for the budget, in any modality."""
        items = (item for uploads in self.uploads.values() for item in uploads.items())
        peer_ids = {peer_id for peer_id, upload in items if time <= upload.overload_end_time}
        if time <= self._block_overload_time + FLOOD.overload_phase:
            peer_ids.update(item.peer_id for item in self.list_snapshot_backlogs() if item.byte_count)
        return len(peer_ids)

    def count_delayed_peers(self, time: float) -> int:
        """Return for how many overloaded neighbours the entries should shrink.

        In a district's catch-up each node waits at several relays, so the sum would be a multiple of that district.
        """
        peer_count = self.count_overloaded_peers(time)
        return peer_count if peer_count and (self._are_many_holders(peer_count) or not self.has_backlog(time)) else 0

    def has_backlog(self, time: float) -> bool:
        """Return whether the neighbours wait for more backlog than the budget's reserve holds."""
        return self._count_backlog_bytes(time).total() > self._channel.reserved_bytes

    def update_congestion(self, time: float) -> int:
        """Return how many neighbours wait for backlog if the node is *congested*, and otherwise 0.

        It is congested while it sends a backlog that has exceeded `max_backlog_bytes`. Links that lose most chunks
        never drain that, so congestion also ends when working links would have done so. A saturated node is congested
        while any neighbour waits, since smaller entries cannot drain its backlog.
        """
        backlogs = self._count_backlog_bytes(time)
        if backlogs and self._is_saturated(time):
            self._saturation_end_time = time + CATCH_UP.congested_interval
        backlog_bytes = backlogs.total()
        if backlog_bytes > self._max_backlog_bytes:
            if time > self._excess_time + FLOOD.standing_rounds:
                self._congestion_start_time = time
            end_time = self._congestion_start_time + backlog_bytes / (SPARE_BUDGET_SHARE * self._channel.budget_bytes)
            self._excess_time, self._congestion_end_time = time, max(self._congestion_end_time, end_time)
        is_sending = time < self._congestion_end_time and backlog_bytes > self._channel.reserved_bytes
        return len(backlogs) if is_sending or time < self._saturation_end_time else 0

    def compute_max_factor_bytes(self, greatest_bytes: float, time: float) -> int | None:
        """Return the factor size that this node and the links below it carry, or None if it needs no such limit."""
        size_fraction = self.flapping.compute_size_fraction(self._get_max_holder_count(), time)
        flapping_bytes = max(1, int(size_fraction * greatest_bytes)) if size_fraction < 1 else None
        return min(filter(None, (flapping_bytes, self._compute_budget_limit_bytes(time))), default=None)

    def _compute_budget_limit_bytes(self, time: float) -> int | None:
        """Return the factor size at which this node's entries and sums fit, if that must limit the log."""
        channel = self._channel
        round_bytes = min(channel.budget_bytes, channel.uplink_bytes_per_round)
        if round_bytes == channel.budget_bytes and time > self._limit_end_time and not self._is_hub():
            return None
        backlogs = self._count_backlog_bytes(time)
        is_backlog_large = backlogs.total() > ENTRIES.min_relay_backlog_fraction * round_bytes
        if is_backlog_large and self._are_many_holders(len(backlogs)):
            round_bytes *= ENTRIES.backlog_relay_fraction
        elif backlogs and self._is_hub():
            # The backlog's reserve would displace a head in each round, which then becomes the next backlog.
            round_bytes *= 1 - FLOOD.reserve_fraction
        message_count = sum(1 + self._count_children(modality) for modality in self.uploads)
        message_count = max(message_count, SUMS.messages_per_modality * len(self.uploads))
        return max(1, int(ENTRIES.relay_budget_fraction * round_bytes / message_count) - ENTRIES.child_overhead_bytes)

    def record_overload(self, time: float) -> None:
        """Note that a head waits for the budget. The fewer of the holders wait here, the later entries shrink."""
        if time > self._overload_time + FLOOD.lasting_overload_rounds:
            self._overload_start_time = time
        self._overload_time, duration = time, time - self._overload_start_time
        is_hub = self._are_many_holders(self.count_overloaded_peers(time))
        if duration >= (FLOOD.lasting_overload_rounds if is_hub else FLOOD.local_overload_rounds):
            self._limit_end_time = time + FLOOD.size_limit_rounds

    def record_backlog(self, byte_count: int, time: float) -> None:
        """Note that a chunk of backlog or a snapshot's block has left, which delays the next further copy."""
        self._copy_time = time + byte_count / (CATCH_UP.copy_fraction * self._channel.budget_bytes)

    def get_block_send_time(self, payload_bytes: int, is_copy: bool, time: float) -> float:
        """Return when a snapshot's block may leave, and note an overload if it has to wait."""
        send_time = self._channel.port.get_send_time(Priority.BULK, payload_bytes)
        send_time = max(send_time, self._copy_time) if is_copy else send_time
        if send_time > time + FLOOD.budget_poll_rounds and time % 1 > FLOOD.overload_phase:
            self._block_overload_time = time
        return send_time

    def _count_backlog_bytes(self, time: float) -> Counter[str]:
        """Return the bytes of the recent requests for entries and snapshots, for each neighbour that waits."""
        backlogs = [
            Backlog(peer_id, upload.request_time, upload.count_backlog_bytes() or int(time <= upload.overload_end_time))
            for uploads in self.uploads.values()
            for peer_id, upload in uploads.items()
        ]
        byte_counts: Counter[str] = Counter()
        for item in (*backlogs, *self.list_snapshot_backlogs()):
            if item.byte_count and item.request_time > time - FLOOD.lasting_overload_rounds:
                byte_counts[item.peer_id] += item.byte_count
        return byte_counts

    def _count_children(self, modality: int) -> int:
        """Return how many neighbours get the head here, or got the one before it, whose flood is complete."""
        return max((len(position.served_peers) for position in self._positions.get(modality, ())), default=0)

    def _are_many_holders(self, peer_count: int) -> bool:
        """Return whether `peer_count` neighbours are so large a part of the fleet that its entries must suit them."""
        return peer_count > ENTRIES.waiting_fraction * self._get_max_holder_count()

    def _get_max_holder_count(self) -> int:
        return max(map(self._get_holder_count, self.uploads))

    def _get_holder_count(self, modality: int) -> int:
        return self._positions[modality][-1].head.fields.mean_holder_count if modality in self._positions else 0

    def _is_saturated(self, time: float) -> bool:
        """Return whether entries of the least size, for the neighbours that get them here, leave no spare budget."""
        recent_time = time - 2 * CATCH_UP.congested_interval
        served = [
            (peer_id, upload.store.codec.minimum_bytes + ENTRIES.child_overhead_bytes)
            for uploads in self.uploads.values()
            for peer_id, upload in uploads.items()
            if max(upload.admission_time, upload.backlog_time) > recent_time
        ]
        least_bytes = sum(byte_count for _, byte_count in served) + BRANCH_HELLO_BYTES * len(dict(served))
        round_bytes = min(self._channel.budget_bytes, self._channel.uplink_bytes_per_round)
        return least_bytes + MAX_DATAGRAM_BYTES > _MAX_LEAST_LOAD_SHARE * round_bytes

    def _is_hub(self) -> bool:
        """Return whether this node sends a log's entries to most of its holders, so that its limit is the fleet's."""
        return any(
            2 * self._count_children(modality)
            > max(2 * SUMS.messages_per_modality, self._get_holder_count(modality) or inf)
            for modality in self.uploads
        )

    def _has_only_backlog_budget(self, time: float) -> bool:
        port = self._channel.port
        return port.get_send_time(Priority.BULK, CHUNK_BYTES) <= time < port.get_send_time(Priority.ENTRY, CHUNK_BYTES)

    def send_chunks(self, time: float) -> None:
        """Send what the budget and the uplink allow now, and set `timer`."""
        while self.timer <= time:
            choices = [
                (chunk[0], upload.get_waiting_time(chunk[0]), peer_id, upload, chunk)
                for uploads in self.uploads.values()
                for peer_id, upload in uploads.items()
                if upload.pending and upload.credit_bytes > 0 and (chunk := upload.find_chunk(time))
            ]
            if not choices:
                self.timer = inf
                return
            # A head that waits for the budget must not hold back the backlog, whose reserved share it cannot use.
            backlog = [choice for choice in choices if choice[0].is_backlog]
            eligible = backlog if backlog and self._has_only_backlog_budget(time) else choices
            _, _, peer_id, upload, (rank, key, blob, index) = min(eligible, key=lambda choice: choice[:2])
            head_priority = Priority.CONTROL if key[0] is Kind.HEADER else Priority.ENTRY
            priority = Priority.BULK if rank.is_backlog else head_priority
            data, copy_time = blob.chunks[index], self._copy_time if rank.is_copy else -inf
            send_time = max(self._channel.port.get_send_time(priority, len(data)), copy_time)
            self.timer = min(send_time, time + FLOOD.budget_poll_rounds)
            # The window releases the last round's bytes late, so a wait early in a round is no overload.
            is_overloaded = send_time > self.timer and time % 1 > FLOOD.overload_phase
            for *_, waiting, _ in choices if is_overloaded else ():
                waiting.overload_end_time = time + FLOOD.overload_phase
            if is_overloaded and len(backlog) < len(choices):
                self.record_overload(time)
            if self.timer <= time:
                if upload.announcement is not None:
                    self._channel.send_message(peer_id, upload.announcement, time, priority)
                request, upload.announcement = upload.request, None
                message = Chunk(request.modality, key, blob.checksum, index, blob.chunk_count, request.attempt, data)
                self._channel.send_message(peer_id, message, time, priority)
                upload.pending[key] &= ~(1 << index)
                upload.credit_bytes -= len(data)
                upload.in_flight.append((time, key, index))
                blob.sent_mask |= 1 << index
                if rank.is_backlog:
                    upload.backlog_time = time
                    self.record_backlog(len(data), time)
