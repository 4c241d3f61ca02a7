"""Streams blobs in order from any neighbour that is ahead. Snapshots, manifests and weights files all travel this way.

    Query     how many blocks the sender has. Only a neighbour that has more answers, with a status.
    Status    the blob behind a name, and how many of its blocks the sender has
    Request   adds blocks to the sender's open request. One without blocks is a *poll*.
    Block     one datagram of the blob, which the receiver verifies before it stores it or passes it on

A node has one *source* for each blob. It changes to a neighbour that is ahead if that one has a lower load, or if the
source is silent. If no neighbour is ahead, it asks one of its *routes*, which then fetches the blob as a relay.

Invariants:
- A node sends only verified blocks, and has at most one window requested of a source.
- A block is requested again only after a later block or a status has shown that the link works.
- A relay's request expires with the requests that it serves, so a cycle of relays cannot sustain itself.
"""

import logging
import zlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from math import ceil, inf
from typing import Annotated

import msgspec

from sheafmesh.mesh.blobs import BLOCK_BYTES, HASH_BYTES, Blob, BlobInfo, BlobStore, MemoryBlobStore, store_content
from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES

_logger = logging.getLogger(__name__)

_MAX_WINDOW_COUNT = 48
_TICKS_PER_ROUND = 1000
# Each relay shortens a request's lifetime by more than its time in flight.
_HOP_ROUNDS = 0.025
_Count = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]
_Name = Annotated[bytes, msgspec.Meta(max_length=32)]


@dataclass(frozen=True)
class TransferParameters:
    """Times are in rounds. journal/streaming-transfer.md has the measurements."""

    # A window has this fraction of the budget, and is renewed once that fraction of it has arrived.
    window_fraction: float = 0.2
    renewal_fraction: float = 0.6
    # A gap is requested again this long after a later block, which may only have overtaken it.
    reorder_rounds: float = 0.012
    # After this long without a block, a node polls its source. After that long, it seeks any neighbour that is ahead,
    poll_rounds: float = 0.125
    source_timeout_rounds: float = 0.25
    # and after this long its next route, or another blob of the same name.
    route_timeout_rounds: float = 1.0
    query_rounds: float = 1.0
    # A stream that waits for its source's budget would take that with these messages. So it seeks more often than
    # `query_rounds` only this soon after a block, and polls at this interval once the route has timed out.
    seek_rounds: float = 0.6
    slow_poll_rounds: float = 0.5
    # A relay keeps fetching for this long while the link to its requester is down.
    request_lifetime_rounds: int = 8
    budget_poll_rounds: float = 0.04
    cache_lifetime_rounds: int = 32
    max_stream_count: int = 32


TRANSFER = TransferParameters()


class BlockClass(IntEnum):
    """The order in which blocks leave. An urgent one has its own budget."""

    URGENT = 0
    FIRST_COPY = 1
    FURTHER_COPY = 2


class _Message(msgspec.Struct, array_like=True, frozen=True):
    pass


class Query(_Message, tag=0, frozen=True):
    name: _Name
    stored_count: _Count


class Status(_Message, tag=1, frozen=True):
    """`load` counts the requests of other neighbours that are open at the sender."""

    name: _Name
    blob_id: Annotated[bytes, msgspec.Meta(min_length=HASH_BYTES, max_length=HASH_BYTES)]
    size_bytes: _Count
    stored_count: _Count
    load: _Count


class Request(_Message, tag=2, frozen=True):
    """Bit 0 of `block_mask` is block `stored_count`. A `lifetime_ticks` of 0 closes the request."""

    name: _Name
    blob_tag: _Count
    stored_count: _Count
    block_mask: Annotated[int, msgspec.Meta(ge=0, lt=2**_MAX_WINDOW_COUNT)]
    lifetime_ticks: Annotated[int, msgspec.Meta(ge=0, lt=2**16)]


class Block(_Message, tag=3, frozen=True):
    blob_tag: _Count
    index: _Count
    load: _Count
    data: Annotated[bytes, msgspec.Meta(max_length=BLOCK_BYTES)]


AnyMessage = Query | Status | Request | Block
_encode_message = msgspec.msgpack.Encoder().encode
_decode_message = msgspec.msgpack.Decoder(AnyMessage).decode


@dataclass(slots=True)
class OpenRequest:
    """A neighbour's latest request, and the blocks that are yet to be sent to it, in order."""

    latest: Request
    arrival_time: float
    indices: list[int]
    send_time: float

    @property
    def expiry_time(self) -> float:
        return self.arrival_time + self.latest.lifetime_ticks / _TICKS_PER_ROUND


@dataclass(slots=True)
class Stream:
    """The state for one name. Blocks below `requested_count` have been requested of `source_id`."""

    name: bytes
    last_use_time: float
    is_required: bool = False
    is_pinned: bool = False  # Whether the owner has named the blob, so that no neighbour can.
    blob: Blob | None = None
    blob_tag: int = 0
    requests: dict[str, OpenRequest] = field(default_factory=dict)
    sent_count: int = 0  # Each block below this index has been sent to some neighbour.
    source_id: str | None = None
    source_load: int = 0
    requested_count: int = 0
    early_blocks: dict[int, bytes] = field(default_factory=dict)
    start_time: float = -inf  # Of the present download.
    progress_time: float = -inf
    source_time: float = -inf  # Of the last progress or change of the source.
    poll_time: float = inf
    query_time: float = inf
    repair_time: float = inf

    @property
    def stored_count(self) -> int:
        return self.blob.stored_count if self.blob else 0

    @property
    def is_complete(self) -> bool:
        return self.blob is not None and self.blob.is_complete


class Transfer(ABC):
    """A subclass says what names mean, and how payloads leave. `write_error` is that of the last write, if any."""

    def __init__(
        self, budget_bytes: int, get_live_peers: Callable[[], Iterable[str]], create_store: Callable[[], BlobStore]
    ) -> None:
        self._get_live_peers, self._create_store = get_live_peers, create_store
        self.streams: dict[bytes, Stream] = {}
        self.timer = self._send_time = inf
        self.write_error: str | None = None
        self._window_count = max(
            2, min(round(TRANSFER.window_fraction * budget_bytes / BLOCK_BYTES), _MAX_WINDOW_COUNT)
        )

    @abstractmethod
    def send_payload(self, peer_id: str, payload: bytes, block_class: BlockClass | None, time: float) -> None:
        """Queue a payload for one unreliable delivery. Only a block has a `block_class`."""

    @abstractmethod
    def get_send_time(self, payload_bytes: int, block_class: BlockClass, time: float) -> float:
        """Return when a block may leave."""

    def is_urgent(self, name: bytes) -> bool:
        """Return whether the blocks for `name` precede all others."""
        return False

    def get_max_bytes(self, name: bytes) -> int:
        """Return the greatest blob that a neighbour may supply for `name`. With 0, the node does not relay it."""
        return 0

    def load_content(self, name: bytes) -> bytes | None:
        """Return the content for `name` if this node has it without a transfer."""
        return None

    def list_routes(self, name: bytes, time: float) -> Sequence[str]:
        """Return the neighbours that are nearer to a copy, the best one first."""
        return ()

    @abstractmethod
    def finish_download(self, name: bytes, blob: Blob, time: float) -> None:
        """Take a required blob that has become complete."""

    def set_required(self, names: Mapping[bytes, BlobInfo | None], time: float) -> None:
        """Fetch these names and no others. Without a `BlobInfo`, a neighbour's status names the blob."""
        added = []
        for name, info in names.items():
            if not (stream := self._use_stream(name, time)).is_required:
                added.append(stream)
            stream.is_required, stream.is_pinned = True, info is not None
            if info and (stream.blob is None or stream.blob.info != info):
                self._set_blob(stream, Blob(info, self._create_store()), time)
        for name, stream in list(self.streams.items()):
            stream.is_required = name in names
            self._update_demand(stream, time)
            is_unused = time > stream.last_use_time + TRANSFER.cache_lifetime_rounds
            if not stream.is_required and (stream.is_pinned or is_unused):
                del self.streams[name]
        self._update_timer()
        for stream in added:
            if stream.blob and not stream.is_pinned:  # The node may have relayed it.
                self._finish_if_complete(stream, stream.blob, time)

    def add_source(self, name: bytes, peer_id: str, time: float) -> None:
        """Note that a neighbour has all of a required blob."""
        if blob := self.streams[name].blob:
            self._receive_status(self.streams[name], peer_id, Status(name, *blob.info, blob.info.block_count, 0), time)
            self._update_timer()

    def receive_payload(self, peer_id: str, payload: bytes, time: float) -> None:
        """Process a neighbour's message, or raise `ValueError`."""
        message = _decode_message(payload)
        try:
            if isinstance(message, Block):
                self._receive_block(peer_id, message, time)
            elif isinstance(message, Query):
                self._receive_query(peer_id, message, time)
            elif isinstance(message, Request):
                self._receive_request(peer_id, message, time)
            elif stream := self.streams.get(message.name):
                self._receive_status(stream, peer_id, message, time)
        finally:
            self._send_blocks(time)
            self._update_timer()

    def handle_timer(self, time: float) -> None:
        """Send what is due, and set `timer`."""
        for stream in list(self.streams.values()):
            if time >= stream.repair_time:
                stream.repair_time = inf
                if stream.early_blocks:
                    self._send_request(stream, range(stream.stored_count, max(stream.early_blocks)), time)
            if time >= min(stream.poll_time, stream.query_time):
                self._load_blob(stream, time)
                self._update_demand(stream, time)
            if time >= stream.poll_time:
                self._poll_source(stream, time)
            if time >= stream.query_time:
                stream.query_time = _round_up(time, TRANSFER.query_rounds)
                for peer_id in self._get_live_peers():
                    if peer_id != stream.source_id and peer_id not in stream.requests:
                        self._send_message(peer_id, Query(stream.name, stream.stored_count), time)
        self._send_blocks(time)
        self._update_timer()

    # The receiving side.

    def _update_demand(self, stream: Stream, time: float) -> None:
        """Close the expired requests, and start or end the download."""
        stream.requests = {peer_id: item for peer_id, item in stream.requests.items() if time < item.expiry_time}
        if stream.is_complete or not (stream.is_required or stream.requests):
            self._set_source(stream, None, time)
            stream.poll_time = stream.query_time = stream.repair_time = inf
        elif stream.poll_time == inf:
            stream.poll_time = stream.query_time = stream.start_time = time

    def _poll_source(self, stream: Stream, time: float) -> None:
        silent_rounds = time - stream.source_time
        if stream.source_id is None or silent_rounds > TRANSFER.route_timeout_rounds:
            routes = self.list_routes(stream.name, time)
            if routes := [peer_id for peer_id in routes if peer_id not in stream.requests] or routes:
                next_index = routes.index(stream.source_id) + 1 if stream.source_id in routes else 0
                self._set_source(stream, routes[next_index % len(routes)], time)
        if TRANSFER.source_timeout_rounds < time - stream.progress_time < TRANSFER.seek_rounds:
            stream.query_time = min(
                stream.query_time, ceil(time / TRANSFER.source_timeout_rounds) * TRANSFER.source_timeout_rounds
            )
        self._send_request(stream, (), time)
        is_stalled = time > stream.progress_time + TRANSFER.route_timeout_rounds
        if is_stalled and time > stream.start_time + TRANSFER.slow_poll_rounds:
            stream.poll_time = _round_up(time, TRANSFER.slow_poll_rounds)

    def _set_source(self, stream: Stream, peer_id: str | None, time: float) -> None:
        if peer_id != stream.source_id:
            if stream.source_id is not None:
                self._send_message(stream.source_id, Request(stream.name, 0, 0, 0, 0), time)
            stream.source_id, stream.source_time, stream.requested_count = peer_id, time, 0

    def _send_request(self, stream: Stream, indices: Iterable[int], time: float) -> None:
        stream.poll_time = _round_up(time, TRANSFER.poll_rounds)
        if stream.source_id is None:
            return
        stored_count = stream.stored_count
        block_mask = sum(1 << index - stored_count for index in indices if index not in stream.early_blocks)
        end_time = max((item.expiry_time for item in stream.requests.values()), default=time)
        lifetime_rounds = min(
            TRANSFER.request_lifetime_rounds, inf if stream.is_required else end_time - time - _HOP_ROUNDS
        )
        lifetime_ticks = max(0, int(lifetime_rounds * _TICKS_PER_ROUND))
        request = Request(stream.name, stream.blob_tag, stored_count, block_mask, lifetime_ticks)
        self._send_message(stream.source_id, request, time)

    def _request_window(self, stream: Stream, blob: Blob, first_index: int, time: float) -> None:
        stream.requested_count = min(blob.stored_count + self._window_count, blob.info.block_count)
        if indices := range(max(first_index, blob.stored_count), stream.requested_count):
            self._send_request(stream, indices, time)

    def _receive_status(self, stream: Stream, peer_id: str, status: Status, time: float) -> None:
        if stream.poll_time == inf:
            return
        info, blob = BlobInfo(status.blob_id, status.size_bytes), stream.blob
        if blob is None or blob.info != info:
            # Two compressors can encode one snapshot differently.
            is_stalled = time > stream.progress_time + TRANSFER.route_timeout_rounds
            if stream.is_pinned or not (is_stalled and (blob is None or status.stored_count > blob.stored_count)):
                return
            if info.size_bytes > (max_bytes := self.get_max_bytes(stream.name)):
                raise ValueError(f"size_bytes={info.size_bytes} of blob {info.id.hex()} exceeds {max_bytes}")
            self._set_blob(stream, blob := Blob(info, self._create_store()), time)
        elif peer_id != stream.source_id and not self._is_better_source(stream, peer_id, status, time):
            return
        self._set_source(stream, peer_id, time)
        stream.source_load = status.load
        self._request_window(stream, blob, 0, time)
        self._finish_if_complete(stream, blob, time)

    def _is_better_source(self, stream: Stream, peer_id: str, status: Status, time: float) -> bool:
        source_ids = [other.source_id for other in self.streams.values() if other is not stream]
        has_lower_load = status.load + source_ids.count(peer_id) < stream.source_load + source_ids.count(
            stream.source_id
        )
        is_silent = not stream.requested_count or time > stream.source_time + TRANSFER.source_timeout_rounds
        return status.stored_count > stream.stored_count and (is_silent or has_lower_load)

    def _receive_block(self, peer_id: str, block: Block, time: float) -> None:
        stream = next((item for item in self.streams.values() if item.blob_tag == block.blob_tag), None)
        if stream is None or (blob := stream.blob) is None or stream.poll_time == inf:
            return
        if not blob.stored_count <= block.index < min(blob.stored_count + self._window_count, blob.info.block_count):
            return
        if peer_id == stream.source_id:
            stream.source_load = block.load
        stream.early_blocks[block.index] = block.data
        stream.poll_time = _round_up(time, TRANSFER.poll_rounds)
        try:
            while (data := stream.early_blocks.pop(blob.stored_count, None)) is not None:
                blob.append_block(data)  # After a `ValueError`, the source counts as silent.
                stream.progress_time, stream.source_time, self.write_error = time, time, None
        except OSError as error:
            if self.write_error is None:
                _logger.error("cannot store a block of file %s: %s", blob.info.id.hex(), error)
            self.write_error, stream.poll_time = str(error), time + TRANSFER.route_timeout_rounds
            return
        stream.repair_time = min(stream.repair_time, time + TRANSFER.reorder_rounds) if stream.early_blocks else inf
        if stream.requested_count - blob.stored_count <= (1 - TRANSFER.renewal_fraction) * self._window_count:
            self._request_window(stream, blob, stream.requested_count, time)
        self._finish_if_complete(stream, blob, time)

    def _finish_if_complete(self, stream: Stream, blob: Blob, time: float) -> None:
        if blob.is_complete:
            self._update_demand(stream, time)
            if stream.is_required:
                self.finish_download(stream.name, blob, time)

    # The sending side.

    def _receive_query(self, peer_id: str, query: Query, time: float) -> None:
        if query.name in self.streams or self.load_content(query.name):
            stream = self._use_stream(query.name, time)
            if stream.requests.pop(peer_id, None):  # Its cancellation was lost.
                self._update_demand(stream, time)
            if stream.stored_count > query.stored_count:
                self._send_status(stream, peer_id, time)

    def _receive_request(self, peer_id: str, request: Request, time: float) -> None:
        if request.name not in self.streams and not (request.lifetime_ticks and self.get_max_bytes(request.name)):
            return
        stream, first_index = self._use_stream(request.name, time), request.stored_count
        item = stream.requests.setdefault(peer_id, OpenRequest(request, time, [], time))
        item.latest, item.arrival_time, mask = request, time, request.block_mask
        indices = {*item.indices, *(first_index + bit for bit in range(mask.bit_length()) if mask >> bit & 1)}
        window = range(first_index, first_index + _MAX_WINDOW_COUNT * (request.blob_tag == stream.blob_tag))
        item.indices = sorted(index for index in indices if index in window)
        # A block that is yet to be sent answers a poll, so that polls take none of a busy node's budget.
        if request.lifetime_ticks and not mask and item.indices[:1] != [first_index]:
            self._send_status(stream, peer_id, time)
        self._update_demand(stream, time)

    def _send_status(self, stream: Stream, peer_id: str, time: float) -> None:
        if blob := stream.blob:
            status = Status(stream.name, *blob.info, blob.stored_count, self._count_other_requests(peer_id))
            self._send_message(peer_id, status, time)

    def _send_blocks(self, time: float) -> None:
        """Send each block once before any twice, since its receiver becomes a source. Requests take turns."""
        self._send_time, min_class = inf, BlockClass.URGENT
        while choices := [
            (block_class, stream, stream.blob, peer_id, item)
            for stream in self.streams.values()
            for peer_id, item in stream.requests.items()
            if item.indices and stream.blob and item.indices[0] < stream.blob.stored_count
            if (block_class := self._classify_block(stream, item.indices[0])) >= min_class
        ]:
            block_class, stream, blob, peer_id, item = min(choices, key=lambda choice: (choice[0], choice[4].send_time))
            payload_bytes = MAX_PAYLOAD_BYTES - BLOCK_BYTES + blob.info.get_block_bytes(item.indices[0])
            if (send_time := self.get_send_time(payload_bytes, block_class, time)) > time:
                self._send_time = min(self._send_time, send_time, time + TRANSFER.budget_poll_rounds)
                if block_class is not BlockClass.URGENT:
                    return
                min_class = BlockClass.FIRST_COPY
                continue
            index, item.send_time = item.indices.pop(0), time
            if blob.is_block_damaged(index, data := blob.read_block(index)):
                _logger.error("block %d of file %s is damaged on this disk", index, blob.info.id.hex())
                blob.verify_blocks()
                self._set_blob(stream, blob, time)
                self._update_demand(stream, time)
                continue
            stream.sent_count = max(stream.sent_count, index + 1)
            block = Block(stream.blob_tag, index, self._count_other_requests(peer_id), data)
            self.send_payload(peer_id, _encode_message(block), block_class, time)

    def _classify_block(self, stream: Stream, index: int) -> BlockClass:
        if self.is_urgent(stream.name):
            return BlockClass.URGENT
        return BlockClass.FURTHER_COPY if index < stream.sent_count else BlockClass.FIRST_COPY

    def _count_other_requests(self, peer_id: str) -> int:
        """The limit keeps the count's encoding at one byte."""
        return min(sum(len(stream.requests) - (peer_id in stream.requests) for stream in self.streams.values()), 127)

    # Both sides.

    def _use_stream(self, name: bytes, time: float) -> Stream:
        if (stream := self.streams.get(name)) is None:
            cached = [item for item in self.streams.values() if not item.is_required]
            if len(cached) >= TRANSFER.max_stream_count:
                del self.streams[min(cached, key=lambda item: item.last_use_time).name]
            stream = self.streams[name] = Stream(name, time)
        stream.last_use_time = time
        self._load_blob(stream, time)
        return stream

    def _load_blob(self, stream: Stream, time: float) -> None:
        if not stream.is_complete and (content := self.load_content(stream.name)):
            store = MemoryBlobStore()
            self._set_blob(stream, Blob(store_content(content, store), store), time)

    def _set_blob(self, stream: Stream, blob: Blob, time: float) -> None:
        stream.blob, stream.blob_tag = blob, zlib.crc32(stream.name + blob.info.id)
        stream.early_blocks, stream.requested_count = {}, 0
        for peer_id, item in stream.requests.items():
            item.indices.clear()
            self._send_status(stream, peer_id, time)

    def _send_message(self, peer_id: str, message: _Message, time: float) -> None:
        self.send_payload(peer_id, _encode_message(message), None, time)

    def _update_timer(self) -> None:
        times = (min(item.poll_time, item.query_time, item.repair_time) for item in self.streams.values())
        self.timer = min((self._send_time, *times))


def _round_up(time: float, interval_rounds: float) -> float:
    """Return the tick about `interval_rounds` later, of a grid on which all streams' messages share datagrams."""
    return (round(time / interval_rounds) + 1) * interval_rounds
