"""Streams blobs in order, from any neighbour that is ahead.

    HAVE      for each blob, the number of blocks that the sender has; in each hello
    REQUEST   the chunks of one block that the sender lacks. It replaces the sender's earlier request for that blob.
    CHUNK     a part of a block

A node requests only blobs that a signed manifest names, so no peer can make it store anything else.
"""

import logging
import struct
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from enum import IntEnum
from math import inf

from sheafmesh.control.blobs import CHUNK_BYTES, Blob, BlobInfo, BlobStore
from sheafmesh.control.port import ControlPort, Lane
from sheafmesh.mesh.wire import FrameType

_logger = logging.getLogger(__name__)

# After this long without a chunk, the next source is asked. Each further timeout doubles it, up to the maximum.
_TIMEOUT_ROUNDS = {Lane.URGENT: 0.03, Lane.FILES: 0.25}
_MAX_TIMEOUT_ROUNDS = 1.0
_REORDER_ROUNDS = 0.025
_REQUEST_LIFETIME_ROUNDS = 1.0
_TAG_BYTES = 4
_PROGRESS = struct.Struct(f"!{_TAG_BYTES}sH")
_REQUEST = struct.Struct(f"!{_TAG_BYTES}sHH")
_CHUNK = struct.Struct(f"!{_TAG_BYTES}sHB")


class _Kind(IntEnum):
    HAVE = 0
    REQUEST = 1
    CHUNK = 2


@dataclass
class _Download:
    """`source_counts` has the peers' block counts. Its first peer that is ahead is the present source."""

    blob: Blob
    lane: Lane
    source_counts: dict[str, int] = field(default_factory=dict)
    chunks: dict[int, bytes] = field(default_factory=dict)
    retry_time: float = inf
    timeout_count: int = 0

    def list_missing_chunks(self) -> list[int]:
        chunk_count = -(-self.blob.info.get_block_bytes(self.blob.stored_count) // CHUNK_BYTES)
        return [index for index in range(chunk_count) if index not in self.chunks]

    def restart_timeout(self, time: float) -> None:
        self.retry_time = time + min(_MAX_TIMEOUT_ROUNDS, _TIMEOUT_ROUNDS[self.lane] * 2 ** min(self.timeout_count, 8))


@dataclass
class _Upload:
    block_index: int
    chunk_mask: int
    expiry_time: float


class BlobTransfer:
    """`on_complete` is called when a download ends. `write_error` is that of the latest write, if it failed."""

    def __init__(self, port: ControlPort, store: BlobStore, on_complete: Callable[[Blob, float], None]) -> None:
        self._port = port
        self._store = store
        self._on_complete = on_complete
        self._downloads: dict[bytes, _Download] = {}
        self._uploads: dict[tuple[str, bytes], _Upload] = {}
        self._upload_time = inf
        self.write_error: str | None = None

    def get_timer(self) -> float:
        """Return when `handle_timer` next has work."""
        return min([self._upload_time, *(download.retry_time for download in self._downloads.values())])

    def set_blobs(self, lanes: Mapping[BlobInfo, Lane]) -> None:
        """Fetch and offer these blobs, and no others. What the store has of them is kept."""
        known = {download.blob.info: download for download in self._downloads.values()}
        self._downloads = {
            info.id[:_TAG_BYTES]: known.get(info) or _Download(Blob(info, self._store), lane)
            for info, lane in lanes.items()
        }
        self._uploads = {key: upload for key, upload in self._uploads.items() if key[1] in self._downloads}

    def get_blob(self, info: BlobInfo) -> Blob:
        """Return one of the blobs of `set_blobs`."""
        return self._downloads[info.id[:_TAG_BYTES]].blob

    def add_source(self, info: BlobInfo, peer_id: str, time: float) -> None:
        """Note that `peer_id` has all of a blob."""
        self._record_progress(peer_id, info.id[:_TAG_BYTES], info.block_count, time)

    def encode_progress(self) -> bytes:
        """Return the HAVE message for the files, or nothing if there are none."""
        entries = [
            _PROGRESS.pack(tag, download.blob.stored_count)
            for tag, download in self._downloads.items()
            if download.lane is Lane.FILES
        ]
        return b"".join([bytes([_Kind.HAVE]), *entries]) if entries else b""

    def receive_payload(self, peer_id: str, payload: bytes, time: float) -> None:
        """Handle a neighbour's message, or raise `ValueError`. An unknown kind is skipped."""
        kind, body = payload[0] if payload else None, payload[1:]
        try:
            if kind == _Kind.HAVE:
                for tag, block_count in _PROGRESS.iter_unpack(body):
                    self._record_progress(peer_id, tag, block_count, time)
            elif kind == _Kind.REQUEST:
                tag, block_index, chunk_mask = _REQUEST.unpack_from(body)
                if chunk_mask and tag in self._downloads and block_index < self._downloads[tag].blob.stored_count:
                    self._uploads[peer_id, tag] = _Upload(block_index, chunk_mask, time + _REQUEST_LIFETIME_ROUNDS)
                    self._send_chunks(time)
            elif kind == _Kind.CHUNK:
                self._receive_chunk(peer_id, body, time)
        except struct.error as error:
            raise ValueError(f"a message of kind {kind} and length {len(payload)} is invalid") from error

    def handle_timer(self, time: float) -> None:
        """Repeat the requests that have timed out, and send the chunks that the budget now allows."""
        for download in self._downloads.values():
            if time >= download.retry_time:
                download.timeout_count += 1
                is_source_working = download.chunks and download.timeout_count == 1
                (self._request_block if is_source_working else self._switch_source)(download, time)
        if time >= self._upload_time:
            self._send_chunks(time)

    def _record_progress(self, peer_id: str, tag: bytes, block_count: int, time: float) -> None:
        if (download := self._downloads.get(tag)) and not download.blob.is_complete:
            download.source_counts[peer_id] = block_count
            if download.retry_time == inf:
                self._request_block(download, time)

    def _find_source(self, download: _Download) -> str | None:
        live_ids, stored_count = self._port.get_live_peers(), download.blob.stored_count
        return next((i for i, count in download.source_counts.items() if count > stored_count and i in live_ids), None)

    def _switch_source(self, download: _Download, time: float) -> None:
        if source_id := self._find_source(download):
            download.source_counts[source_id] = download.source_counts.pop(source_id)
        self._request_block(download, time)

    def _request_block(self, download: _Download, time: float) -> None:
        download.retry_time, blob = inf, download.blob
        if not blob.is_complete and (source_id := self._find_source(download)):
            chunk_mask = sum(1 << index for index in download.list_missing_chunks())
            body = _REQUEST.pack(blob.info.id[:_TAG_BYTES], blob.stored_count, chunk_mask)
            self._port.send_payload(source_id, FrameType.BLOB, bytes([_Kind.REQUEST]) + body)
            download.restart_timeout(time)

    def _receive_chunk(self, peer_id: str, body: bytes, time: float) -> None:
        tag, block_index, chunk_index = _CHUNK.unpack_from(body)
        download = self._downloads.get(tag)
        if download is None or download.blob.is_complete or block_index != download.blob.stored_count:
            return
        if chunk_index not in download.list_missing_chunks():
            return
        download.chunks[chunk_index], download.timeout_count = body[_CHUNK.size :], 0
        download.restart_timeout(time)
        if missing := download.list_missing_chunks():
            if missing[-1] < chunk_index:  # Chunks are sent in order, so those were lost or reordered.
                download.retry_time = time + _REORDER_ROUNDS
            return
        block, download.chunks = b"".join(chunk for _, chunk in sorted(download.chunks.items())), {}
        try:
            download.blob.append_block(block)  # After a `ValueError`, the timeout selects another source.
        except OSError as error:
            if self.write_error is None:
                _logger.error("cannot store a block of file %s: %s", download.blob.info.id.hex(), error)
            self.write_error, download.retry_time = str(error), time + _MAX_TIMEOUT_ROUNDS
            return
        self.write_error = None
        self._request_block(download, time)
        if download.blob.is_complete:
            self._on_complete(download.blob, time)

    def _send_chunks(self, time: float) -> None:
        """Serve the request for the latest block first. That peer gets ahead, and becomes a source itself."""
        self._upload_time, blocked_lanes = inf, set()
        while keys := [key for key in self._uploads if self._downloads[key[1]].lane not in blocked_lanes]:
            key = max(keys, key=lambda item: self._uploads[item].block_index)
            (peer_id, tag), upload, download = key, self._uploads[key], self._downloads[key[1]]
            index = (upload.chunk_mask & -upload.chunk_mask).bit_length() - 1
            chunk_bytes = min(CHUNK_BYTES, download.blob.info.get_block_bytes(upload.block_index) - index * CHUNK_BYTES)
            if time > upload.expiry_time or chunk_bytes <= 0:
                del self._uploads[key]
            elif (send_time := self._port.get_send_time(download.lane, 1 + _CHUNK.size + chunk_bytes)) > time:
                self._upload_time = min(self._upload_time, send_time, upload.expiry_time + _TIMEOUT_ROUNDS[Lane.URGENT])
                blocked_lanes.add(download.lane)
            else:
                chunk = download.blob.read_block(upload.block_index)[index * CHUNK_BYTES :][:CHUNK_BYTES]
                header = bytes([_Kind.CHUNK]) + _CHUNK.pack(tag, upload.block_index, index)
                self._port.send_payload(peer_id, FrameType.BLOB, header + chunk, download.lane)
                upload.chunk_mask &= upload.chunk_mask - 1
                if not upload.chunk_mask:
                    del self._uploads[key]
