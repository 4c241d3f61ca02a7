"""Fetches a snapshot of a log that a rollout has replaced, and that nodes therefore no longer relay.

A `Request` spreads until it reaches holders that have the log with enough evidence, and their `Offer` returns on the
same links. Each node then asks the nearest offering neighbour for the chunks that it, or a node behind it, lacks.
A relay needs no definition of the encoder. Chunks are backlog, and nothing is sent unless a node needs a snapshot.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from itertools import islice
from math import inf
from typing import Annotated, NamedTuple

import msgspec
from msgspec.structs import replace

from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.paths import LINK_TIMEOUT_ROUNDS
from sheafmesh.node.reports import MAX_RADIUS_HOPS
from sheafmesh.sync.engine import SyncPort
from sheafmesh.sync.log.blob import Blob
from sheafmesh.sync.log.messages import CHUNK_BYTES, ChunkIndex
from sheafmesh.sync.log.parameters import FLOOD
from sheafmesh.sync.log.store import put_item

_WINDOW_CHUNK_COUNT = 16
_REQUEST_INTERVAL_ROUNDS = 0.5
_SEARCH_INTERVAL_ROUNDS = 1.0
# Chunks are kept for this long after the last request, so that a download continues after an outage.
_CACHE_LIFETIME_ROUNDS = 32
_MAX_LOG_COUNT = 32
_MAX_BLOB_COUNT = 3

_Count = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]
_HopCount = Annotated[int, msgspec.Meta(ge=0, le=MAX_RADIUS_HOPS)]


class LogSnapshot(NamedTuple):
    """An encoded snapshot (stored_logs.py), and the evidence of the log behind it."""

    data: bytes
    evidence: int


class _Message(msgspec.Struct, array_like=True, frozen=True):
    log_id: _Count
    checksum: _Count


class Request(_Message, tag=0, frozen=True):
    """Replaces the sender's last request. The receiver may pass it on over `remaining_hops` links."""

    min_evidence: Annotated[float, msgspec.Meta(ge=0)]
    remaining_hops: _HopCount
    chunk_indices: Annotated[list[ChunkIndex], msgspec.Meta(max_length=_WINDOW_CHUNK_COUNT)]


class Offer(_Message, tag=1, frozen=True):
    """The sender is `distance_hops` from a node that has the whole snapshot."""

    evidence: Annotated[int, msgspec.Meta(ge=0)]
    distance_hops: _HopCount
    chunk_count: Annotated[int, msgspec.Meta(ge=1, lt=2**16)]


class Chunk(_Message, tag=2, frozen=True):
    chunk_index: ChunkIndex
    data: Annotated[bytes, msgspec.Meta(max_length=CHUNK_BYTES)]


_decode_message = msgspec.msgpack.Decoder(Request | Offer | Chunk).decode


@dataclass
class _Transfer:
    """The state for one log. `requests` and `offers` have each peer's latest message and its time."""

    last_use_time: float
    is_snapshot_pending: bool = False
    own_offer: Offer | None = None
    requested_offer: Offer | None = None
    requests: dict[str, tuple[Request, float]] = field(default_factory=dict)
    offers: dict[str, tuple[Offer, float]] = field(default_factory=dict)
    blobs: dict[int, Blob] = field(default_factory=dict)
    requested_indices: set[int] = field(default_factory=set)
    request_time: float = -inf

    def is_source_for(self, request: Request) -> bool:
        """Return whether this node's own snapshot answers `request`."""
        offer = self.own_offer
        return offer is not None and (offer.evidence >= request.min_evidence or offer.checksum == request.checksum)

    def select_offer(self, min_evidence: float) -> tuple[str, Offer] | None:
        """Return a peer and its offer. A download that has begun is continued, and otherwise the nearest one wins."""
        counts = {key: len(blob.chunks) for key, blob in self.blobs.items() if not blob.is_complete}
        usable = [
            (peer_id, offer)
            for peer_id, (offer, _) in self.offers.items()
            if offer.distance_hops < MAX_RADIUS_HOPS and (offer.evidence >= min_evidence or counts.get(offer.checksum))
        ]
        return min(usable, key=lambda item: (-counts.get(item[1].checksum, 0), item[1].distance_hops), default=None)


class SnapshotTransfer:
    """Runs on the event loop. `has_log` says whether the node can create a snapshot of the log with an id."""

    def __init__(
        self,
        port: SyncPort,
        send_payload: Callable[[str, bytes, Priority, float], None],
        has_log: Callable[[int], bool],
    ) -> None:
        self._port, self._send_payload, self._has_log = port, send_payload, has_log
        self._transfers: dict[int, _Transfer] = {}
        self._min_evidence: dict[int, float] = {}
        self.downloads: dict[int, LogSnapshot] = {}
        self.timer = inf

    def set_required_logs(self, min_evidence: Mapping[int, float], time: float) -> None:
        """Fetch a snapshot with that evidence of each of these logs. It stays in `downloads` while it is required."""
        self.downloads = {log_id: item for log_id, item in self.downloads.items() if log_id in min_evidence}
        self._min_evidence = {
            log_id: evidence
            for log_id, evidence in min_evidence.items()
            if log_id not in self.downloads or self.downloads[log_id].evidence < evidence
        }
        for log_id in self._min_evidence:
            self._use_transfer(log_id, time)
        self.handle_timer(time)

    def list_pending_log_ids(self) -> list[int]:
        """Return the logs for which a peer awaits `add_snapshots`."""
        return [log_id for log_id, transfer in self._transfers.items() if transfer.is_snapshot_pending]

    def add_snapshots(self, snapshots: Mapping[int, LogSnapshot | None], time: float) -> None:
        """Offer this node's snapshots. For None, it only relays."""
        for log_id in snapshots.keys() & self._transfers.keys():
            transfer = self._transfers[log_id]
            transfer.is_snapshot_pending = False
            if snapshot := snapshots[log_id]:
                blob = Blob.split_data(snapshot.data)
                transfer.blobs[blob.checksum] = blob
                transfer.own_offer = Offer(log_id, blob.checksum, snapshot.evidence, 0, blob.chunk_count)
            for peer_id in transfer.requests:
                self._send_offer(transfer, peer_id, time)
        self.handle_timer(time)

    def receive_payload(self, peer_id: str, payload: bytes, time: float) -> None:
        """Process a message. Raise `ValueError` if it is invalid."""
        message = _decode_message(payload)
        if isinstance(message, Request):
            requested = self._use_transfer(message.log_id, time)
            requested.requests[peer_id] = message, time
            requested.is_snapshot_pending = requested.own_offer is None and self._has_log(message.log_id)
            self._send_offer(requested, peer_id, time)
        elif (transfer := self._transfers.get(message.log_id)) is None:
            return
        elif isinstance(message, Offer):
            is_first_offer, transfer.offers[peer_id] = not transfer.offers, (message, time)
            for requester_id in transfer.requests if is_first_offer else ():
                self._send_offer(transfer, requester_id, time)
        elif (blob := transfer.blobs.get(message.checksum)) and message.chunk_index < blob.chunk_count:
            blob.chunks.setdefault(message.chunk_index, message.data)
            transfer.requested_indices.discard(message.chunk_index)
            if blob.is_complete:
                transfer.blobs.pop(blob.checksum).join_chunks()  # A wrong checksum raises, and discards the chunks.
                transfer.blobs[blob.checksum] = blob
        self.handle_timer(time)

    def handle_timer(self, time: float) -> None:
        """Send the requests and the chunks that are due, and set `timer`."""
        self.timer = inf
        for log_id, transfer in list(self._transfers.items()):
            if time > transfer.last_use_time + _CACHE_LIFETIME_ROUNDS:
                del self._transfers[log_id]
                continue
            min_time = time - LINK_TIMEOUT_ROUNDS
            transfer.requests = {key: item for key, item in transfer.requests.items() if item[1] > min_time}
            transfer.offers = {key: item for key, item in transfer.offers.items() if item[1] > min_time}
            self._finish_download(log_id, transfer)
            self._send_request(log_id, transfer, time)
            self._send_chunks(transfer, time)

    def _use_transfer(self, log_id: int, time: float) -> _Transfer:
        transfer = self._transfers.get(log_id) or _Transfer(time)
        transfer.last_use_time = time
        return put_item(self._transfers, log_id, transfer, _MAX_LOG_COUNT)

    def _finish_download(self, log_id: int, transfer: _Transfer) -> None:
        """Add a required snapshot to `downloads` if all of its chunks are here."""
        if log_id in self._min_evidence and (offer := transfer.requested_offer):
            blob = self._get_blob(transfer, offer)
            if blob.is_complete:
                del self._min_evidence[log_id]
                transfer.own_offer, transfer.requested_offer = replace(offer, distance_hops=0), None
                self.downloads = self.downloads | {log_id: LogSnapshot(blob.join_chunks(), offer.evidence)}

    def _send_offer(self, transfer: _Transfer, peer_id: str, time: float) -> None:
        request = transfer.requests[peer_id][0]
        if transfer.own_offer and transfer.is_source_for(request):
            self._send_message(peer_id, transfer.own_offer, Priority.CONTROL, time)
        elif (source := transfer.select_offer(request.min_evidence)) and source[0] != peer_id:
            offer = replace(source[1], distance_hops=source[1].distance_hops + 1)
            self._send_message(peer_id, offer, Priority.CONTROL, time)

    def _send_request(self, log_id: int, transfer: _Transfer, time: float) -> None:
        """Combine this node's need with the requests that it relays. Without an offer, ask all other neighbours."""
        relayed = {
            peer_id: request
            for peer_id, (request, _) in transfer.requests.items()
            if request.remaining_hops and not (transfer.is_snapshot_pending or transfer.is_source_for(request))
        }
        origin_id = max(relayed, key=lambda peer_id: relayed[peer_id].remaining_hops, default=None)
        if is_required := log_id in self._min_evidence:
            origin_id, request = None, Request(log_id, 0, self._min_evidence[log_id], MAX_RADIUS_HOPS - 1, [])
        elif origin_id is not None:
            request = Request(log_id, 0, relayed[origin_id].min_evidence, relayed[origin_id].remaining_hops - 1, [])
        else:
            return
        peer_ids = [peer_id for peer_id in self._port.get_live_peers() if peer_id != origin_id]
        if source := transfer.select_offer(request.min_evidence):
            peer_ids, transfer.requested_offer, blob = [source[0]], source[1], self._get_blob(transfer, source[1])
            lists = (item.chunk_indices for item in relayed.values() if item.checksum == blob.checksum)
            indices = range(blob.chunk_count) if is_required else sorted(set[int]().union(*lists))
            missing = islice((index for index in indices if index not in blob.chunks), _WINDOW_CHUNK_COUNT)
            request = replace(request, checksum=blob.checksum, chunk_indices=list(missing))
        is_window_done = bool(request.chunk_indices) and not transfer.requested_indices
        interval_rounds = _REQUEST_INTERVAL_ROUNDS if request.chunk_indices else _SEARCH_INTERVAL_ROUNDS
        if is_window_done or time >= transfer.request_time + interval_rounds:
            transfer.request_time, transfer.requested_indices = time, set(request.chunk_indices)
            for peer_id in peer_ids:
                self._send_message(peer_id, request, Priority.CONTROL, time)
        self.timer = min(self.timer, transfer.request_time + interval_rounds)

    @staticmethod
    def _get_blob(transfer: _Transfer, offer: Offer) -> Blob:
        """A new blob evicts the oldest one other than this node's own."""
        if offer.checksum not in transfer.blobs and len(transfer.blobs) >= _MAX_BLOB_COUNT:
            own_checksum = transfer.own_offer.checksum if transfer.own_offer else None
            del transfer.blobs[next(checksum for checksum in transfer.blobs if checksum != own_checksum)]
        return transfer.blobs.setdefault(offer.checksum, Blob(offer.checksum, offer.chunk_count))

    def _send_chunks(self, transfer: _Transfer, time: float) -> None:
        """The oldest request goes first. A chunk is removed from its request when it is sent."""
        for peer_id, (request, _) in sorted(transfer.requests.items(), key=lambda item: item[1][1]):
            chunks = blob.chunks if (blob := transfer.blobs.get(request.checksum)) else {}
            for index in [index for index in request.chunk_indices if index in chunks]:
                if (send_time := self._port.get_send_time(Priority.BULK, len(chunks[index]))) > time:
                    self.timer = min(self.timer, send_time, time + FLOOD.budget_poll_rounds)
                    return
                request.chunk_indices.remove(index)
                chunk = Chunk(request.log_id, request.checksum, index, chunks[index])
                self._send_message(peer_id, chunk, Priority.BULK, time)

    def _send_message(self, peer_id: str, message: _Message, priority: Priority, time: float) -> None:
        self._send_payload(peer_id, msgspec.msgpack.encode(message), priority, time + _REQUEST_INTERVAL_ROUNDS)
