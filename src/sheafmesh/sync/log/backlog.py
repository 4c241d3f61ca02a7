"""Where a node fetches its *backlog*: the entries before its head that it or a child lacks.

A source that lacks them fetches them in turn, so the default source is an upstream neighbour. Those routes have no
cycles, but a busy or failed hop starves all nodes behind it. So a node whose first missing entry does not arrive asks
its other neighbours who has it. It keeps such a source only while chunks come.

A node that has missed several entries itself is *lagging*. New heads would take half of the bytes that reach it,
although they become active last, so it takes one only every few rounds.
"""

from math import ceil, inf

from sheafmesh.sync.log.activation import get_activation_round
from sheafmesh.sync.log.catchup import count_missed_entries
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import ObjectKey
from sheafmesh.sync.log.flood import Flood
from sheafmesh.sync.log.messages import CHUNK_BYTES, Chunk, EntryQuery
from sheafmesh.sync.log.parameters import CATCH_UP
from sheafmesh.sync.log.state import FloodPosition
from sheafmesh.sync.log.store import ObjectStore


class BacklogFetcher:
    """One modality's. The downloader sets `masks`, oldest entry first, and sends the requests to `source_id`."""

    def __init__(
        self, modality: int, position: FloodPosition, channel: Channel, store: ObjectStore, flood: Flood
    ) -> None:
        self.masks: dict[ObjectKey, int] = {}
        self.source_id: str | None = None
        self.is_snapshot_needed = False
        self._modality = modality
        self._position = position
        self._channel = channel
        self._store = store
        self._flood = flood
        self._request_time = self._poll_time = self._chunk_time = self._source_time = self._reply_time = -inf
        self._received_bytes = 0
        self._queried_key: ObjectKey | None = None
        self._query_time = inf

    @property
    def timer(self) -> float:
        """When to call `update_source` and `send_queries`."""
        return min(self._poll_time, self._query_time) if self.source_id else inf

    @property
    def is_lagging(self) -> bool:
        """Whether this node still replays the entries that it has missed, or fetches them for others."""
        return self._position.deferral_rounds > 0 and self._is_long and not self.is_snapshot_needed

    @property
    def deferral_end_time(self) -> float:
        """Until when the node requests no later head of its term. A backlog that stalls may need a snapshot entry."""
        if not self.is_lagging:
            return -inf
        arrival_time = self._position.arrival_time
        stall_time = max(arrival_time, self._chunk_time) + CATCH_UP.stall_rounds
        return min(arrival_time + self._position.deferral_rounds, stall_time)

    @property
    def _is_long(self) -> bool:
        return len(self.masks) > CATCH_UP.max_repair_count

    def start_position(self, position: FloodPosition, time: float) -> None:
        """Take a new head, and set its `deferral_rounds`."""
        missed_count = count_missed_entries(self._position.head, position.head)
        is_lagging = self.is_lagging or missed_count is None or missed_count > CATCH_UP.max_repair_count
        if is_lagging and position.upstream and get_activation_round(position.head) > time:
            position.deferral_rounds = CATCH_UP.head_deferral_rounds
        self._position = position

    def record_chunk(self, chunk: Chunk, time: float) -> bool:
        """Take a new chunk of the backlog, and return whether its sender's credit must be renewed."""
        self._chunk_time, self._poll_time = time, self._compute_poll_time(time)
        self._received_bytes += len(chunk.data)
        return self._received_bytes >= CATCH_UP.renewal_fraction * self._channel.budget_bytes

    def record_request(self, is_poll: bool, time: float) -> None:
        """The first poll comes early, so that it replaces the credit which a failed link is wasting."""
        self._received_bytes, self._request_time = 0, time
        self._poll_time = self._compute_poll_time(time) if is_poll else self._channel.compute_poll_time(time)

    def update_source(self, time: float) -> bool:
        """Begin with the parent, and replace a source that is stalled. Return whether a poll is due."""
        upstream = self._position.upstream
        if not (self.masks and upstream):
            self.source_id = None
        elif self.source_id is None:
            self.source_id, self._source_time = upstream[0], time
        elif time >= self._poll_time:
            if time > max(self._chunk_time, self._source_time) + self._get_timeout_rounds(self.source_id):
                self.source_id, self._source_time = self._choose_next_source(time), time
            return True
        return False

    def send_queries(self, time: float) -> None:
        """Ask who has the first missing entry, on a grid on which the queries of all modalities share datagrams."""
        key = next(iter(self.masks)) if self.source_id else None
        if key == self._queried_key and time < self._query_time:
            return
        if key is not None and key == self._queried_key:
            for peer_id in self._channel.port.get_live_peers():
                if peer_id != self.source_id and not self._is_waiting(peer_id):
                    self._channel.send_message(peer_id, EntryQuery(self._modality, key), time)
        interval_rounds = CATCH_UP.source_timeout_rounds
        self._queried_key, self._query_time = key, (ceil(time / interval_rounds) + 1) * interval_rounds

    def receive_query(self, peer_id: str, query: EntryQuery, time: float) -> bool:
        """Reply if the budget has room for the entry, or take the first reply. Return whether the source changed."""
        if not query.is_reply:
            if self._store.has_object(query.key) and self._channel.has_spare_bytes(CHUNK_BYTES, time):
                self._channel.send_message(peer_id, EntryQuery(self._modality, query.key, is_reply=True), time)
            return False
        if query.key != self._queried_key or time <= self._reply_time + CATCH_UP.source_timeout_rounds:
            return False
        self.source_id, self._source_time, self._reply_time = peer_id, time, time
        return True

    def _get_timeout_rounds(self, source_id: str) -> float:
        """A source answers a poll only if it has spare budget. An upstream one is then fetching the entries."""
        is_fetching = source_id in self._position.upstream and not self._is_waiting(source_id)
        is_fetching &= self._channel.has_heard(source_id, self._request_time)
        return CATCH_UP.stall_rounds if is_fetching else CATCH_UP.source_timeout_rounds

    def _choose_next_source(self, time: float) -> str:
        """Entries are pushed over a link that works one way. If all upstream ones do, a request needs a detour."""
        upstream, live_ids = self._position.upstream, self._channel.port.get_live_peers()
        peer_ids = [*upstream]
        if not any(peer_id in live_ids for peer_id in upstream):
            peer_ids += (peer_id for peer_id in self._flood.list_followers() if peer_id in live_ids)
        peer_ids = [peer_id for peer_id in peer_ids if not self._is_waiting(peer_id)] or [*upstream]
        peer_ids = [peer_id for peer_id in peer_ids if self._channel.has_heard(peer_id, time - 1)] or peer_ids
        return peer_ids[(peer_ids.index(self.source_id) + 1) % len(peer_ids) if self.source_id in peer_ids else 0]

    def _is_waiting(self, peer_id: str) -> bool:
        """Return whether a neighbour has requested the first missing entry of this node."""
        upload = self._flood.uploads.get(peer_id)
        return upload is not None and next(iter(self.masks)) in upload.pending

    def _compute_poll_time(self, time: float) -> float:
        """A long backlog mostly waits for its source's budget, which frequent polls and their answers would take."""
        return self._channel.compute_poll_time(time + self._is_long * CATCH_UP.long_poll_delay_rounds)
