"""Finds a snapshot of a log that a rollout has replaced, and that therefore has no tree to follow.

A `Search` spreads until it reaches holders that have the log with enough evidence, and their `Offer` returns on the
same links. The offers are the routes of the transfer. A relay needs no definition of the encoder.
"""

import zlib
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from math import inf
from typing import Annotated, NamedTuple

import msgspec
from msgspec.structs import replace

from sheafmesh.mesh.blobs import Blob, BlobStore, MemoryBlobStore
from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.paths import LINK_TIMEOUT_ROUNDS
from sheafmesh.mesh.transfer import TRANSFER, AnyMessage, BlockClass, Transfer
from sheafmesh.node.reports import MAX_RADIUS_HOPS
from sheafmesh.sync.engine import SyncPort
from sheafmesh.sync.log.store import put_item

_SEARCH_INTERVAL_ROUNDS = 1.0
_MESSAGE_LIFETIME_ROUNDS = 0.5
_MAX_SNAPSHOT_BYTES = 2**26

_Count = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]
_HopCount = Annotated[int, msgspec.Meta(ge=0, le=MAX_RADIUS_HOPS)]


class LogSnapshot(NamedTuple):
    """An encoded snapshot (stored_logs.py), and the evidence of the log behind it."""

    data: bytes
    evidence: int


class Search(msgspec.Struct, array_like=True, frozen=True, tag=16):
    """The receiver may pass it on over `remaining_hops` links."""

    log_id: _Count
    min_evidence: Annotated[float, msgspec.Meta(ge=0)]
    remaining_hops: _HopCount


class Offer(msgspec.Struct, array_like=True, frozen=True, tag=17):
    """The sender is `distance_hops` from a node that has the whole snapshot."""

    log_id: _Count
    checksum: _Count
    evidence: Annotated[int, msgspec.Meta(ge=0)]
    distance_hops: _HopCount

    @property
    def name(self) -> bytes:
        return self.log_id.to_bytes(4) + self.checksum.to_bytes(4)


_decode_message = msgspec.msgpack.Decoder(Search | Offer | AnyMessage).decode


@dataclass
class _Log:
    """`searches` and `offers` have each peer's latest message and its time. This node fetches `accepted_offer`."""

    last_use_time: float
    is_snapshot_pending: bool = False
    data: bytes = b""
    own_offer: Offer | None = None
    accepted_offer: Offer | None = None
    searches: dict[str, tuple[Search, float]] = field(default_factory=dict)
    offers: dict[str, tuple[Offer, float]] = field(default_factory=dict)
    search_time: float = -inf

    def get_own_offer(self, search: Search) -> Offer | None:
        return self.own_offer if self.own_offer and self.own_offer.evidence >= search.min_evidence else None


class SnapshotSearch(Transfer):
    """Runs on the event loop. `has_log` says whether the node can create a snapshot of the log with an id."""

    def __init__(
        self,
        port: SyncPort,
        send_payload: Callable[[str, bytes, Priority, float], None],
        has_log: Callable[[int], bool],
        budget_bytes: int,
        disk_store: BlobStore | None,
    ) -> None:
        super().__init__(budget_bytes, port.get_live_peers, lambda: MemoryBlobStore(disk_store))
        self._port, self._send_payload, self._has_log = port, send_payload, has_log
        self._logs: dict[int, _Log] = {}
        self._min_evidence: dict[int, float] = {}
        self.downloads: dict[int, LogSnapshot] = {}

    def set_required_logs(self, min_evidence: Mapping[int, float], time: float) -> None:
        """Fetch a snapshot with that evidence of each of these logs. It stays in `downloads` while it is required."""
        self.downloads = {log_id: item for log_id, item in self.downloads.items() if log_id in min_evidence}
        self._min_evidence = {
            log_id: evidence
            for log_id, evidence in min_evidence.items()
            if log_id not in self.downloads or self.downloads[log_id].evidence < evidence
        }
        for log_id in self._min_evidence:
            self._use_log(log_id, time)
        self.handle_timer(time)

    def list_pending_log_ids(self) -> list[int]:
        """Return the logs for which a peer awaits `add_snapshots`."""
        return [log_id for log_id, log in self._logs.items() if log.is_snapshot_pending]

    def add_snapshots(self, snapshots: Mapping[int, LogSnapshot | None], time: float) -> None:
        """Offer this node's snapshots. For None, it only relays."""
        for log_id in snapshots.keys() & self._logs.keys():
            log = self._logs[log_id]
            log.is_snapshot_pending = False
            if snapshot := snapshots[log_id]:
                log.data, log.own_offer = snapshot.data, Offer(log_id, zlib.crc32(snapshot.data), snapshot.evidence, 0)
            self._send_offers(log, list(log.searches), time)

    def receive_payload(self, peer_id: str, payload: bytes, time: float) -> None:
        message = _decode_message(payload)
        if isinstance(message, Search):
            searched = self._use_log(message.log_id, time)
            searched.searches[peer_id] = message, time
            searched.is_snapshot_pending = searched.own_offer is None and self._has_log(message.log_id)
            self._send_offers(searched, [peer_id], time)
        elif not isinstance(message, Offer):
            super().receive_payload(peer_id, payload, time)
        elif log := self._logs.get(message.log_id):
            is_first_offer, log.offers[peer_id] = not log.offers, (message, time)
            self._send_offers(log, list(log.searches) * is_first_offer, time)
        self.handle_timer(time)

    def handle_timer(self, time: float) -> None:
        min_time, search_time = time - LINK_TIMEOUT_ROUNDS, inf
        for log_id, log in list(self._logs.items()):
            log.searches = {key: item for key, item in log.searches.items() if item[1] > min_time}
            log.offers = {key: item for key, item in log.offers.items() if item[1] > min_time}
            search_time = min(search_time, self._send_search(log_id, log, time))
            if time > log.last_use_time + TRANSFER.cache_lifetime_rounds:
                del self._logs[log_id]
        self.set_required({log.accepted_offer.name: None for log in self._logs.values() if log.accepted_offer}, time)
        super().handle_timer(time)
        self.timer = min(self.timer, search_time)

    def send_payload(self, peer_id: str, payload: bytes, block_class: BlockClass | None, time: float) -> None:
        priority = Priority.BULK if block_class else Priority.CONTROL
        self._send_payload(peer_id, payload, priority, time + _MESSAGE_LIFETIME_ROUNDS)

    def get_send_time(self, payload_bytes: int, block_class: BlockClass, time: float) -> float:
        return self._port.get_send_time(Priority.BULK, payload_bytes)

    def get_max_bytes(self, name: bytes) -> int:
        return _MAX_SNAPSHOT_BYTES

    def load_content(self, name: bytes) -> bytes | None:
        return next((log.data for log in self._logs.values() if log.own_offer and log.own_offer.name == name), None)

    def list_routes(self, name: bytes, time: float) -> Sequence[str]:
        offers = ((peer_id, offer) for log in self._logs.values() for peer_id, (offer, _) in log.offers.items())
        return [peer_id for _, peer_id in sorted((item.distance_hops, i) for i, item in offers if item.name == name)]

    def finish_download(self, name: bytes, blob: Blob, time: float) -> None:
        for log_id, log in self._logs.items():
            if (offer := log.accepted_offer) and offer.name == name:
                self._min_evidence.pop(log_id, None)
                log.data, log.own_offer = b"".join(blob.iterate_content()), replace(offer, distance_hops=0)
                self.downloads = self.downloads | {log_id: LogSnapshot(log.data, offer.evidence)}

    def _use_log(self, log_id: int, time: float) -> _Log:
        log = put_item(self._logs, log_id, self._logs.get(log_id) or _Log(time), TRANSFER.max_stream_count)
        log.last_use_time = time
        return log

    def _select_offer(self, log: _Log, min_evidence: float) -> tuple[str, Offer] | None:
        """Return a peer and its offer. A download that has begun is continued, and otherwise the nearest one wins."""
        counts = {name: stream.stored_count for name, stream in self.streams.items() if not stream.is_complete}
        usable = [
            (peer_id, offer)
            for peer_id, (offer, _) in log.offers.items()
            if offer.distance_hops < MAX_RADIUS_HOPS and offer.evidence >= min_evidence
        ]
        return min(usable, key=lambda item: (-counts.get(item[1].name, 0), item[1].distance_hops), default=None)

    def _send_offers(self, log: _Log, peer_ids: Sequence[str], time: float) -> None:
        for peer_id in peer_ids:
            offer = log.get_own_offer(search := log.searches[peer_id][0])
            if not offer and (source := self._select_offer(log, search.min_evidence)) and source[0] != peer_id:
                offer = replace(source[1], distance_hops=source[1].distance_hops + 1)
            if offer:
                self.send_payload(peer_id, msgspec.msgpack.encode(offer), None, time)

    def _send_search(self, log_id: int, log: _Log, time: float) -> float:
        """Pass on one search: to the best offer's sender, or else to all neighbours. Return the time of the next."""
        relayed = {
            i: item for i, (item, _) in log.searches.items() if item.remaining_hops and not log.get_own_offer(item)
        }
        origin_id = max(relayed, key=lambda peer_id: relayed[peer_id].remaining_hops, default=None)
        accepted_offer, log.accepted_offer = log.accepted_offer, None
        if is_required := log_id in self._min_evidence:
            # The required evidence can grow, which must not restart a download that is under way.
            max_evidence = accepted_offer.evidence if accepted_offer else inf
            origin_id, search = None, Search(log_id, min(self._min_evidence[log_id], max_evidence), MAX_RADIUS_HOPS)
        elif origin_id is None or log.is_snapshot_pending:
            return inf
        else:
            search = relayed[origin_id]
        source = self._select_offer(log, search.min_evidence)
        log.accepted_offer = source[1] if source and is_required else None
        if time >= log.search_time + _SEARCH_INTERVAL_ROUNDS:
            log.search_time, search = time, replace(search, remaining_hops=search.remaining_hops - 1)
            for peer_id in [source[0]] if source else self._port.get_live_peers():
                if peer_id != origin_id:
                    self.send_payload(peer_id, msgspec.msgpack.encode(search), None, time)
        return log.search_time + _SEARCH_INTERVAL_ROUNDS
