"""Spreads the latest manifest and its files.

    HEADER    the signed header of the sender's manifest; to all neighbours when it is new, and to one that is behind
    VERSION   its first 8 bytes; in each hello, and as the answer to a header that is not news. Notices may follow.

A node without a manifest sends neither. A header proves that its sender has the content, which a `Transfer` fetches.
"""

import logging
from collections.abc import Callable
from contextlib import suppress
from enum import IntEnum
from math import inf

from sheafmesh.config import InputError
from sheafmesh.control.manifest import ManifestHeader, SignedManifest, verify_header
from sheafmesh.control.port import ControlPort, Lane
from sheafmesh.mesh.blobs import Blob, BlobInfo, BlobStore, store_content
from sheafmesh.mesh.transfer import BlockClass, Query, Request, Transfer
from sheafmesh.mesh.wire import FrameType

_logger = logging.getLogger(__name__)

_VERSION_BYTES = 8
# A header is repeated to the peers that have not confirmed it. The interval doubles up to the maximum.
_MIN_REPEAT_ROUNDS = 0.1
_MAX_REPEAT_ROUNDS = 1.0


class _Kind(IntEnum):
    HEADER = 0
    VERSION = 1


def get_notice_entries(payload: bytes) -> bytes:
    """Return what follows the version in a VERSION message."""
    return payload[1 + _VERSION_BYTES :] if payload[:1] == bytes([_Kind.VERSION]) else b""


class FileTransfer(Transfer):
    """Fetches only the blobs that a signed manifest names, by their ids. Those in `file_ids` take `Lane.FILES`.

    `demand_times` has when a neighbour that lacks blocks last asked for each of those.
    """

    def __init__(
        self, port: ControlPort, store: BlobStore, budget_bytes: int, on_complete: Callable[[Blob, float], None]
    ) -> None:
        super().__init__(budget_bytes, port.get_live_peers, lambda: store)
        self.file_ids: set[bytes] = set()
        self.demand_times: dict[bytes, float] = {}
        self._port, self._on_complete = port, on_complete

    def get_blob(self, info: BlobInfo) -> Blob:
        """Return a required blob."""
        blob = self.streams[info.id].blob
        assert blob is not None
        return blob

    def is_urgent(self, name: bytes) -> bool:
        return name not in self.file_ids

    def send_payload(self, peer_id: str, payload: bytes, block_class: BlockClass | None, time: float) -> None:
        self._port.send_payload(peer_id, FrameType.BLOB, payload, Lane.FILES if block_class else Lane.URGENT)

    def get_send_time(self, payload_bytes: int, block_class: BlockClass, time: float) -> float:
        return self._port.get_send_time(Lane.FILES if block_class else Lane.URGENT, payload_bytes)

    def finish_download(self, name: bytes, blob: Blob, time: float) -> None:
        self._on_complete(blob, time)

    def _receive_query(self, peer_id: str, query: Query, time: float) -> None:
        self._record_demand(query.name, time)
        super()._receive_query(peer_id, query, time)

    def _receive_request(self, peer_id: str, request: Request, time: float) -> None:
        self._record_demand(request.name, time)
        super()._receive_request(peer_id, request, time)

    def _record_demand(self, name: bytes, time: float) -> None:
        if name in self.file_ids:
            self.demand_times[name] = time


class ManifestDistributor:
    """`manifest` is the latest one that this node has whole, and `files` are those that it names."""

    def __init__(self, authority_key: str, port: ControlPort, store: BlobStore, budget_bytes: int) -> None:
        self._authority_key = authority_key
        self._port = port
        self._store = store
        self.transfer = FileTransfer(port, store, budget_bytes, self._finish_download)
        self.manifest: SignedManifest | None = None
        self.files: list[BlobInfo] = []
        self._incoming: ManifestHeader | None = None
        self._peer_versions: dict[str, bytes] = {}
        self._repeat_interval = _MIN_REPEAT_ROUNDS
        self.timer = inf

    def add_manifest(self, manifest: SignedManifest, time: float) -> bool:
        """Adopt and announce `manifest` if it is the latest. Return whether it was."""
        if self.manifest and manifest.header <= self.manifest.header:
            return False
        with suppress(OSError):  # The driver stores the manifest itself, and reports a failure.
            store_content(manifest.content, self._store)
        self.manifest, self.files = manifest, []
        with suppress(InputError):  # The node reports that it cannot apply it, and still passes it on.
            self.files = manifest.decode_content().list_distributed_files()
        if self._incoming and self._incoming <= manifest.header:
            self._incoming = None
        self._update_blobs(time)
        self.transfer.get_blob(manifest.header.blob).verify_blocks()
        self._repeat_interval = _MIN_REPEAT_ROUNDS
        self.handle_timer(time)
        return True

    def drop_replaced_files(self, time: float) -> None:
        """Reduce `files` to those of the present revisions, until the next manifest."""
        if self.manifest and self.files:
            self.files = self.manifest.decode_content().list_files()
            self._update_blobs(time)

    def list_blobs(self) -> list[BlobInfo]:
        """Return what the store must keep."""
        headers = filter(None, (self.manifest and self.manifest.header, self._incoming))
        return [*(header.blob for header in headers), *self.files]

    def list_lagging_peers(self) -> list[str]:
        """Return the live peers that have not confirmed this node's manifest or a later one."""
        version = self._get_version()
        return [i for i in self._port.get_live_peers() if self._peer_versions.get(i, b"") < version]

    def encode_version(self) -> bytes:
        """Return the VERSION message, or nothing without a manifest."""
        return bytes([_Kind.VERSION]) + self._get_version() if self.manifest else b""

    def receive_payload(self, peer_id: str, payload: bytes, time: float) -> None:
        """Handle a neighbour's message, or raise `ValueError`. An unknown kind is skipped."""
        kind, body = payload[0] if payload else None, payload[1:]
        if kind == _Kind.VERSION:
            self._peer_versions[peer_id] = body[:_VERSION_BYTES]
            if body and self.manifest is None:  # The peer may remember a confirmation from before a wipe.
                self._port.send_payload(peer_id, FrameType.MANIFEST, bytes([_Kind.VERSION]))
        elif kind == _Kind.HEADER and body[:_VERSION_BYTES] <= self._get_version():
            self._peer_versions[peer_id] = body[:_VERSION_BYTES]
            self._port.send_payload(peer_id, FrameType.MANIFEST, self.encode_version())
        elif kind == _Kind.HEADER:
            header = verify_header(body, self._authority_key)
            self._peer_versions[peer_id] = body[:_VERSION_BYTES]
            if self._incoming is None or header > self._incoming:
                self._incoming = header
                self._update_blobs(time)
            if header == self._incoming:
                self.transfer.add_source(header.blob.id, peer_id, time)
                self._finish_download(self.transfer.get_blob(header.blob), time)

    def handle_timer(self, time: float) -> None:
        """Send the header to the peers that lack it."""
        assert self.manifest is not None
        for peer_id in self.list_lagging_peers():
            payload = bytes([_Kind.HEADER]) + self.manifest.header.encode_bytes()
            self._port.send_payload(peer_id, FrameType.MANIFEST, payload)
        live_ids = self._port.get_live_peers()
        self._peer_versions = {i: version for i, version in self._peer_versions.items() if i in live_ids}
        self.timer = time + self._repeat_interval
        self._repeat_interval = min(_MAX_REPEAT_ROUNDS, 2 * self._repeat_interval)

    def _get_version(self) -> bytes:
        return self.manifest.header.encode_bytes()[:_VERSION_BYTES] if self.manifest else b""

    def _update_blobs(self, time: float) -> None:
        self.transfer.file_ids = {info.id for info in self.files}
        self.transfer.set_required({info.id: info for info in self.list_blobs()}, time)

    def _finish_download(self, blob: Blob, time: float) -> None:
        if self._incoming and blob.info == self._incoming.blob and blob.is_complete:
            _logger.info("received manifest %d", self._incoming.version)
            self.add_manifest(SignedManifest(self._incoming, b"".join(blob.iterate_content())), time)
            for peer_id in set(self._port.get_live_peers()) - set(self.list_lagging_peers()):
                self._port.send_payload(peer_id, FrameType.MANIFEST, self.encode_version())
