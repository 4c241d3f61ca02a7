"""A bounded cache of one modality's entries and snapshots, whole or in part, which holders and relays both keep."""

from functools import cache, lru_cache, partial
from typing import TypeVar

from sheafmesh.sync.log.blob import Blob
from sheafmesh.sync.log.entry import GENESIS, Entry, Kind, ObjectKey, get_hash_key
from sheafmesh.sync.log.messages import Chunk
from sheafmesh.sync.log.order import BranchOrder
from sheafmesh.sync.log.parameters import CATCH_UP
from sheafmesh.sync.lowrank import Basis, FactorCodec
from sheafmesh.sync.snapshot import estimate_factored_bytes

create_codec = cache(FactorCodec)

_Key = TypeVar("_Key")
_Value = TypeVar("_Value")


@lru_cache(maxsize=CATCH_UP.basis_capacity)
def derive_basis(codec: FactorCodec, entry: Entry) -> Basis:
    """Return the basis of the factors that follow `entry`, or raise `ValueError`. A header gives only its shape."""
    fields = entry.fields
    return codec.derive_basis(fields.factor, entry.index, fields.next_factor_bytes, fields.progress.group_count)


def put_item(items: dict[_Key, _Value], key: _Key, value: _Value, capacity: int) -> _Value:
    """Make `value` the newest of at most `capacity` items, and return it."""
    items.pop(key, None)
    items[key] = value
    if len(items) > capacity:
        del items[next(iter(items))]
    return value


class ObjectStore:
    """Evicts the entries that were added first and the snapshots that were used least recently.

    Entries are kept for two snapshot intervals, and for as long as they are smaller than a few snapshots. The entries
    that are appended during a snapshot's download then fit, however small the budget is for the model.
    """

    def __init__(self, codec: FactorCodec) -> None:
        self.codec = codec
        self.order = BranchOrder()
        self.snapshot_bytes = round(CATCH_UP.snapshot_bytes_per_parameter * codec.parameter_count)
        self.get_basis = partial(derive_basis, codec)
        self._entries: dict[bytes, Entry] = {}
        self._entries_by_key: dict[ObjectKey, Entry] = {}
        self._entry_bytes = 0
        self._headers: dict[bytes, Entry] = {}
        self._snapshots: dict[ObjectKey, bytes] = {}
        self._blobs: dict[Kind, dict[ObjectKey, Blob]] = {kind: {} for kind in Kind}

    def get_entry(self, entry_hash: bytes) -> Entry | None:
        """Return the entry with this hash, if it is cached."""
        return GENESIS if entry_hash == GENESIS.hash else self._entries.get(entry_hash)

    def get_header(self, entry_hash: bytes) -> Entry | None:
        """Return the entry with this hash or else its header, if one is cached."""
        return self.get_entry(entry_hash) or self._headers.get(entry_hash)

    def find_entry(self, key: ObjectKey) -> Entry | None:
        """Return the entry with this key, if it is cached."""
        return self._entries_by_key.get(key)

    def add_entry(self, entry: Entry) -> None:
        """Cache an entry or a header."""
        if entry.fields.state_rank:
            self.snapshot_bytes = estimate_factored_bytes(self.codec.layout, entry.fields.state_rank)
        if entry.is_header:
            put_item(self._headers, entry.hash, entry, CATCH_UP.basis_capacity)
            self._put_blob((Kind.HEADER, *entry.key[1:]), Blob.split_data(entry.data))
            return
        self._entry_bytes += 0 if entry.hash in self._entries else len(entry.data)
        self._entries[entry.hash] = entry
        self._entries_by_key[entry.key] = self._entries_by_key[get_hash_key(entry.hash, entry.index)] = entry
        while (
            len(self._entries) > 2 * CATCH_UP.max_snapshot_interval
            and self._entry_bytes > CATCH_UP.snapshot_capacity * self.snapshot_bytes
        ):
            oldest = self._entries.pop(next(iter(self._entries)))
            self._entry_bytes -= len(oldest.data)
            for key in (oldest.key, get_hash_key(oldest.hash, oldest.index)):
                self._entries_by_key.pop(key, None)

    def get_snapshot(self, key: ObjectKey) -> bytes | None:
        """Return the weights after a snapshot entry, if they are cached."""
        data = self._snapshots.get(key)
        return data and put_item(self._snapshots, key, data, CATCH_UP.snapshot_capacity)

    def add_snapshot(self, key: ObjectKey, data: bytes) -> None:
        """Cache a snapshot."""
        put_item(self._snapshots, key, data, CATCH_UP.snapshot_capacity)

    def remove_object(self, key: ObjectKey) -> None:
        """Remove a snapshot, or the chunks of any object."""
        self._snapshots.pop(key, None)
        self._blobs[key[0]].pop(key, None)

    def has_object(self, key: ObjectKey) -> bool:
        """Return whether an entry or a snapshot is cached whole."""
        return key in self._entries_by_key or key in self._snapshots

    def get_partial_blob(self, key: ObjectKey) -> Blob | None:
        """Return the chunks that have arrived of an object that is not cached whole."""
        blob = self._blobs[key[0]].get(key)
        return None if blob is None or blob.is_complete else blob

    def get_blob(self, key: ObjectKey) -> Blob | None:
        """Return the chunks of an object that this node can send."""
        blob = self._blobs[key[0]].get(key)
        if blob is not None and blob.is_complete:
            return blob
        if entry := self._entries_by_key.get((Kind.ENTRY, *key[1:]) if key[0] is Kind.HEADER else key):
            return self._put_blob(key, Blob.split_data(entry.data if key[0] is Kind.ENTRY else entry.encode_header()))
        return blob

    def add_chunk(self, chunk: Chunk, time: float) -> Blob | None:
        """Store `chunk` and return its object, or return None if it is not new."""
        if self.has_object(chunk.key):
            return None
        blob = self.get_partial_blob(chunk.key)
        if blob is None or (not blob.has_encoding_of(chunk) and time > blob.progress_time + CATCH_UP.stall_rounds):
            blob = Blob(chunk.checksum, chunk.chunk_count)
        return self._put_blob(chunk.key, blob) if blob.add_chunk(chunk, time) else None

    def _put_blob(self, key: ObjectKey, blob: Blob) -> Blob:
        return put_item(self._blobs[key[0]], key, blob, CATCH_UP.max_object_count)
