"""Receiver-driven transfer of entries, snapshots and sums, in chunks.

The receiver asks one source at a time for the chunks that it lacks, and asks the next source after a timeout. A
source drops chunks that it could not send within that timeout, so retries never pile up in its queues. There are no
acknowledgements. A catch-up request for chunks that the source is still fetching stands until its timeout and is
answered as they arrive, which pipelines an object across many hops.
"""

import zlib
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import islice
from math import ceil, inf

from sheafmesh.mesh.budget import Priority
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import FRACTION_UNITS
from sheafmesh.sync.log.messages import CHUNK_BYTES, Chunk, Kind, ObjectKey, Request

_MASK_BITS = 32
_UNKNOWN_CHUNK_COUNT = 1 << 30
_MAX_SUSPENDED_COUNT = 2
_CATCH_UP_TIMEOUT_ROUNDS = 0.4
# A catch-up request covers about this share of a round's budget.
_CATCH_UP_WINDOW_SHARE = 0.14
_MAX_LIFETIME_ROUNDS = 3.0
_MAX_DOWNLOAD_COUNT = 64
# A chunk that is still queued after this share of the request's timeout is dropped.
_SEND_TIMEOUT_SHARE = 0.9
# Two compressors can encode one snapshot differently. A download that stalls for this long accepts another encoding.
_ENCODING_TIMEOUT_ROUNDS = 3.0


@dataclass(slots=True)
class Download:
    """An object being fetched for this node until `expiry_time`, and for neighbours until `relay_expiry_time`.

    `get_sources` lists the peers to ask, best first. `relay_index` is the first chunk that a neighbour last asked for.
    """

    key: ObjectKey
    get_sources: Callable[[], Sequence[str]]
    is_catch_up: bool
    progress_time: float
    expiry_time: float = -inf
    relay_expiry_time: float = -inf
    relay_index: int = 0
    retry_time: float = -inf
    checksum: int | None = None
    chunk_count: int = _UNKNOWN_CHUNK_COUNT
    chunks: dict[int, bytes] = field(default_factory=dict)
    attempt: int = 0
    failure_counts: dict[str, int] = field(default_factory=dict)
    source: str | None = None
    request_time: float | None = None
    last_requested_index: int = -1
    waiting_requests: dict[str, tuple[Request, float]] = field(default_factory=dict)


class Transfers:
    """One modality's downloads, and its answers to neighbours' requests."""

    def __init__(self, modality: int, channel: Channel, max_object_bytes: int) -> None:
        self._modality = modality
        self._channel = channel
        self._max_chunk_count = ceil(max_object_bytes / CHUNK_BYTES)
        self._catch_up_window = min(_MASK_BITS, ceil(_CATCH_UP_WINDOW_SHARE * channel.budget_bytes / CHUNK_BYTES))
        self._suspended: dict[ObjectKey, Download] = {}
        self.downloads: dict[ObjectKey, Download] = {}

    def start_download(
        self,
        key: ObjectKey,
        get_sources: Callable[[], Sequence[str]],
        is_catch_up: bool,
        expiry_time: float,
        time: float,
    ) -> Download | None:
        """Start, resume or extend a download, which may become a catch-up. Return None if too many are running."""
        download = self.downloads.get(key)
        if download is None:
            if len(self.downloads) >= _MAX_DOWNLOAD_COUNT:
                return None
            download = self._suspended.pop(key, None) or Download(key, get_sources, is_catch_up, time)
            self.downloads[key] = download
        elif is_catch_up and not download.is_catch_up:
            download.get_sources, download.is_catch_up, download.retry_time = get_sources, True, time
        download.expiry_time = max(download.expiry_time, expiry_time)
        return download

    def reset_sources(self) -> None:
        """Let catch-up downloads start again from their best source, after the routes have changed."""
        for download in self.downloads.values():
            if download.is_catch_up:
                download.failure_counts.clear()

    def send_requests(self, time: float) -> float:
        """Send the requests that are due, and return the time of the next."""
        timer = inf
        for download in list(self.downloads.values()):
            if time >= download.retry_time:
                if time >= max(download.expiry_time, download.relay_expiry_time):
                    self._suspend_download(download)
                    continue
                self._send_request(download, time)
            timer = min(timer, download.retry_time)
        return timer

    def serve_request(self, peer_id: str, request: Request, data: bytes, time: float) -> None:
        """Answer `request` from the complete object `data`."""
        checksum, chunk_count = zlib.crc32(data), ceil(len(data) / CHUNK_BYTES)
        if request.checksum in (None, checksum):
            for index in _list_indices(request, chunk_count):
                chunk_data = data[index * CHUNK_BYTES : (index + 1) * CHUNK_BYTES]
                self._send_chunk(peer_id, request, time, checksum, index, chunk_count, chunk_data)

    def relay_request(
        self, peer_id: str, request: Request, get_sources: Callable[[], Sequence[str]], time: float
    ) -> None:
        """Fetch an object for a neighbour, and answer its request from the chunks that are here or that arrive."""
        lifetime = min(request.lifetime / FRACTION_UNITS, _MAX_LIFETIME_ROUNDS)
        download = self.start_download(request.key, get_sources, True, -inf, time)
        if download is not None:
            download.relay_expiry_time = max(download.relay_expiry_time, time + lifetime)
            download.waiting_requests[peer_id] = (request, time)
            indices = _list_indices(request, download.chunk_count)
            self._forward_chunks(download, peer_id, indices)
            download.relay_index = next(
                (index for index in indices if index not in download.chunks), download.relay_index
            )
            if download.request_time is None:
                download.retry_time = time

    def complete_download(self, key: ObjectKey, data: bytes) -> None:
        """End the download of an object that this node has computed itself, and answer the waiting requests."""
        download = self.downloads.pop(key, None)
        for peer_id, (request, request_time) in download.waiting_requests.items() if download else ():
            self.serve_request(peer_id, request, data, request_time)

    def receive_chunk(self, chunk: Chunk, time: float) -> bytes | None:
        """Store a chunk, and return its object if that is now complete."""
        if not chunk.chunk_index < chunk.chunk_count <= self._max_chunk_count:
            raise ValueError(
                f"chunk {chunk.chunk_index} of {chunk.chunk_count} is outside {self._max_chunk_count} chunks"
            )
        download = self.downloads.get(chunk.key)
        if download is not None and (download.checksum, download.chunk_count) != (chunk.checksum, chunk.chunk_count):
            if download.chunks and time - download.progress_time < _ENCODING_TIMEOUT_ROUNDS:
                return None
            download.checksum, download.chunk_count, download.chunks = chunk.checksum, chunk.chunk_count, {}
        if download is None or chunk.chunk_index in download.chunks:
            self._channel.port.count_event("redundant_chunks")
            return None
        download.chunks[chunk.chunk_index] = chunk.data
        download.progress_time = time
        for peer_id, (request, _) in download.waiting_requests.items():
            offset = chunk.chunk_index - request.first_index
            if offset >= 0 and request.mask >> offset & 1:
                self._forward_chunks(download, peer_id, (chunk.chunk_index,))
        if chunk.attempt == download.attempt:
            self._record_progress(download, chunk.chunk_index, time)
        elif not download.is_catch_up:
            # The answer came after its timeout, so the estimate is too low.
            self._channel.record_round_trip(inf)
        if len(download.chunks) < download.chunk_count:
            return None
        del self.downloads[chunk.key]
        data = b"".join(download.chunks[index] for index in range(download.chunk_count))
        if zlib.crc32(data) != download.checksum:
            raise ValueError(f"the chunks of a {chunk.key[0].name.lower()} do not match checksum {download.checksum}")
        return data

    def _record_progress(self, download: Download, chunk_index: int, time: float) -> None:
        if not download.is_catch_up:
            if download.request_time is not None:
                self._channel.record_round_trip(time - download.request_time)
            download.retry_time = max(download.retry_time, time + self._channel.compute_timeout(0) / 2)
        download.request_time = None
        if download.is_catch_up and chunk_index == min(download.last_requested_index, download.chunk_count - 1):
            download.retry_time = time

    def _suspend_download(self, download: Download) -> None:
        """Keep a partial snapshot, since the routes change each round and may come back to this node."""
        del self.downloads[download.key]
        if download.key[0] is Kind.SNAPSHOT and download.chunks:
            download.waiting_requests.clear()
            self._suspended[download.key] = download
            if len(self._suspended) > _MAX_SUSPENDED_COUNT:
                del self._suspended[next(iter(self._suspended))]

    def _list_missing_indices(self, download: Download, time: float) -> list[int]:
        """For neighbours alone, only the chunks from the one that they wait for to a window ahead are fetched."""
        window = self._catch_up_window if download.is_catch_up else _MASK_BITS
        indices = range(download.chunk_count)
        if time >= download.expiry_time:
            indices = indices[download.relay_index : download.relay_index + 2 * window]
        missing = list(islice((index for index in indices if index not in download.chunks), window))
        return [index for index in missing if index < missing[0] + _MASK_BITS]

    def _send_request(self, download: Download, time: float) -> None:
        failure_counts = download.failure_counts
        if download.source is not None and download.request_time is not None:
            failure_counts[download.source] = failure_counts.get(download.source, 0) + 1
        # A silent source of a catch-up is usually still fetching, so it gets a second attempt.
        attempts_per_source = 1 + download.is_catch_up
        source = min(
            download.get_sources(), key=lambda peer: failure_counts.get(peer, 0) // attempts_per_source, default=None
        )
        failure_count = failure_counts.get(source or "", 0)
        timeout = _CATCH_UP_TIMEOUT_ROUNDS if download.is_catch_up else self._channel.compute_timeout(failure_count)
        download.source, download.retry_time, download.request_time = source, time + timeout, None
        missing = self._list_missing_indices(download, time)
        if source is None or not missing:
            return
        download.attempt += 1
        download.request_time, download.last_requested_index = time, missing[-1]
        lifetime = max(download.expiry_time, download.relay_expiry_time) - time
        request = Request(
            self._modality,
            download.key,
            download.checksum if time - download.progress_time < _ENCODING_TIMEOUT_ROUNDS else None,
            missing[0],
            sum(1 << index - missing[0] for index in missing),
            download.attempt,
            failure_count > 0,
            int(timeout * FRACTION_UNITS),
            max(1, int(lifetime * FRACTION_UNITS) - 1) if download.is_catch_up else 0,
        )
        self._channel.send(source, request, Priority.CONTROL, download.retry_time)

    def _forward_chunks(self, download: Download, peer_id: str, indices: Iterable[int]) -> None:
        request, request_time = download.waiting_requests[peer_id]
        if download.checksum is not None and request.checksum in (None, download.checksum):
            for index in indices:
                if index in download.chunks:
                    arguments = (download.checksum, index, download.chunk_count, download.chunks[index])
                    self._send_chunk(peer_id, request, request_time, *arguments)

    def _send_chunk(
        self, peer_id: str, request: Request, request_time: float, checksum: int, index: int, count: int, data: bytes
    ) -> None:
        live_priority = Priority.UPDATE if request.key[0] is Kind.SUM else Priority.ENTRY
        self._channel.send(
            peer_id,
            Chunk(self._modality, request.key, checksum, index, count, request.attempt, data),
            Priority.BULK if request.lifetime else live_priority,
            request_time + _SEND_TIMEOUT_SHARE * request.timeout / FRACTION_UNITS,
        )


def _list_indices(request: Request, chunk_count: int) -> list[int]:
    offsets = range(min(request.mask.bit_length(), chunk_count - request.first_index))
    return [request.first_index + offset for offset in offsets if request.mask >> offset & 1]
