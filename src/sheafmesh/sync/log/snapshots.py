"""The snapshots of all logs, as blobs of `mesh/transfer.py`. The routes lead up each log's tree."""

from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache
from math import inf
from typing import NamedTuple

import msgspec

from sheafmesh.mesh.blobs import BLOCK_BYTES, Blob, BlobStore, MemoryBlobStore
from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.transfer import BlockClass, Transfer
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import Count, Kind, ObjectKey
from sheafmesh.sync.log.messages import TransferMessage
from sheafmesh.sync.log.store import ObjectStore
from sheafmesh.sync.log.upload import Backlog, Uploader
from sheafmesh.sync.snapshot import decode_snapshot

_decode_name_fields = msgspec.msgpack.Decoder(tuple[Count, Count, Count]).decode


class SnapshotLog(NamedTuple):
    """What the transfer needs of one log. Both functions take the time."""

    store: ObjectStore
    list_routes: Callable[[float], Sequence[str]]
    handle_snapshot: Callable[[float], None]


class SnapshotTransfer(Transfer):
    """Each relay adds itself to `logs`, by modality. Blocks share the `uploader`'s pace with the old entries."""

    def __init__(self, channel: Channel, uploader: Uploader, disk_store: BlobStore | None) -> None:
        super().__init__(channel.budget_bytes, channel.port.get_live_peers, lambda: MemoryBlobStore(disk_store))
        self.logs: dict[int, SnapshotLog] = {}
        self._channel = channel
        self._uploader = uploader
        self._required_names: dict[int, bytes | None] = {}
        uploader.list_snapshot_backlogs = self._list_backlogs

    def require_snapshot(self, modality: int, key: ObjectKey | None, time: float) -> None:
        """Fetch this snapshot for the modality's holder, and no other."""
        name = key and _encode_name(modality, key)
        if name != self._required_names.get(modality):
            self._required_names[modality] = name
            self.update_streams(time)

    def update_streams(self, time: float) -> None:
        """Start and end downloads, and evict the blobs that are no longer used."""
        self.set_required(dict.fromkeys(filter(None, self._required_names.values())), time)

    def get_blob(self, modality: int, key: ObjectKey) -> Blob | None:
        """Return what has arrived of a snapshot."""
        stream = self.streams.get(_encode_name(modality, key))
        return stream.blob if stream else None

    def get_downloaded_fraction(self, modality: int) -> float | None:
        """Return how much of the required snapshot has arrived, or None if none is required."""
        if not (name := self._required_names.get(modality)):
            return None
        blob = self.streams[name].blob
        return blob.stored_count / blob.info.block_count if blob else 0.0

    def get_progress_time(self, modality: int) -> float:
        """Return when the last block of the required snapshot arrived."""
        return self.streams[name].progress_time if (name := self._required_names.get(modality)) else -inf

    def remove_snapshot(self, modality: int, key: ObjectKey) -> None:
        """Stop passing on a snapshot."""
        if (stream := self.streams.pop(_encode_name(modality, key), None)) and stream.is_required:
            del self._required_names[modality]

    def send_payload(self, peer_id: str, payload: bytes, block_class: BlockClass | None, time: float) -> None:
        priority = Priority.BULK if block_class else Priority.CONTROL
        self._channel.send_message(peer_id, TransferMessage(0, msgspec.Raw(payload)), time, priority)
        if block_class:
            self._uploader.record_backlog(len(payload), time)

    def get_send_time(self, payload_bytes: int, block_class: BlockClass, time: float) -> float:
        return self._uploader.get_block_send_time(payload_bytes, block_class is BlockClass.FURTHER_COPY, time)

    def get_max_bytes(self, name: bytes) -> int:
        log = self.logs.get(_decode_name(name)[0])
        return 2 * log.store.codec.parameter_count + self._channel.budget_bytes if log else 0

    def load_content(self, name: bytes) -> bytes | None:
        modality, key = _decode_name(name)
        return self.logs[modality].store.get_snapshot(key) if modality in self.logs else None

    def list_routes(self, name: bytes, time: float) -> Sequence[str]:
        return self.logs[_decode_name(name)[0]].list_routes(time)

    def finish_download(self, name: bytes, blob: Blob, time: float) -> None:
        modality, key = _decode_name(name)
        log, data = self.logs[modality], b"".join(blob.iterate_content())
        try:
            decode_snapshot(data, log.store.codec.layout)
        except ValueError:  # The holder asks again at the next head.
            self.remove_snapshot(modality, key)
            self._channel.port.count_event("invalid_snapshots")
            return
        log.store.add_snapshot(key, data)
        self._channel.port.count_event("snapshot_downloads")
        log.handle_snapshot(time)

    def _list_backlogs(self) -> Iterator[Backlog]:
        for stream in self.streams.values():
            for peer_id, item in stream.requests.items():
                byte_count = BLOCK_BYTES * max(0, stream.stored_count - item.latest.stored_count)
                yield Backlog(peer_id, item.arrival_time, byte_count)


def _encode_name(modality: int, key: ObjectKey) -> bytes:
    return msgspec.msgpack.encode((modality, *key[1:]))


@lru_cache(maxsize=256)
def _decode_name(name: bytes) -> tuple[int, ObjectKey]:
    modality, term_id, index = _decode_name_fields(name)
    return modality, (Kind.SNAPSHOT, term_id, index)
