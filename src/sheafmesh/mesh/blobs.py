"""Content as a chain of blocks, which a receiver verifies one by one from a single hash.

    block    hash of the next block (16 bytes; zeros in the last one) | up to `BLOCK_CONTENT_BYTES` of content

A blob's id is the hash of its first block. So every stored prefix is verified, and can be passed on at once.
"""

import hashlib
from collections.abc import Collection, Iterator
from contextlib import suppress
from typing import NamedTuple, Protocol

HASH_BYTES = 16
# A block fits one datagram, with the header of its message.
BLOCK_BYTES = 1110
BLOCK_CONTENT_BYTES = BLOCK_BYTES - HASH_BYTES


class BlobInfo(NamedTuple):
    """The id of a blob, and the length of its content."""

    id: bytes
    size_bytes: int

    @property
    def block_count(self) -> int:
        return max(1, -(-self.size_bytes // BLOCK_CONTENT_BYTES))

    def get_block_bytes(self, index: int) -> int:
        """Return the length of the block at `index`."""
        return HASH_BYTES + min(BLOCK_CONTENT_BYTES, self.size_bytes - index * BLOCK_CONTENT_BYTES)


class BlobStore(Protocol):
    """Holds blocks without verifying them. A failed write raises `OSError`."""

    def read_block(self, blob_id: bytes, index: int) -> bytes:
        """Return the block, or fewer bytes if it is missing."""

    def write_block(self, blob_id: bytes, index: int, block: bytes) -> None:
        """Store the block. It need not be durable."""

    def delete_other_blobs(self, blob_ids: Collection[bytes]) -> None:
        """Delete the blocks of all blobs but `blob_ids`."""


class MemoryBlobStore:
    """A `BlobStore` that lasts as long as the object, and as far as its writes succeed, as long as `disk_store`."""

    def __init__(self, disk_store: BlobStore | None = None) -> None:
        self._blocks: dict[bytes, dict[int, bytes]] = {}
        self._disk_store = disk_store

    def read_block(self, blob_id: bytes, index: int) -> bytes:
        blocks = self._blocks.setdefault(blob_id, {})
        if index not in blocks and self._disk_store:
            blocks[index] = self._disk_store.read_block(blob_id, index)
        return blocks.get(index, b"")

    def write_block(self, blob_id: bytes, index: int, block: bytes) -> None:
        self._blocks.setdefault(blob_id, {})[index] = block
        if self._disk_store:
            with suppress(OSError):
                self._disk_store.write_block(blob_id, index, block)

    def delete_other_blobs(self, blob_ids: Collection[bytes]) -> None:
        self._blocks = {blob_id: blocks for blob_id, blocks in self._blocks.items() if blob_id in blob_ids}


class Blob:
    """The verified prefix of a blob in `store`: its first `stored_count` blocks."""

    def __init__(self, info: BlobInfo, store: BlobStore) -> None:
        self.info = info
        self._store = store
        self.verify_blocks()

    @property
    def is_complete(self) -> bool:
        return self.stored_count == self.info.block_count

    def verify_blocks(self) -> None:
        """Find the longest prefix that the store has intact."""
        self.stored_count, self._next_hash = 0, self.info.id
        while not self.is_complete and self.is_next_block(block := self.read_block(self.stored_count)):
            self.stored_count, self._next_hash = self.stored_count + 1, block[:HASH_BYTES]

    def is_next_block(self, block: bytes) -> bool:
        """Return whether `block` continues the prefix."""
        return not self.is_complete and _hash_block(block) == self._next_hash

    def append_block(self, block: bytes) -> None:
        """Store the next block. Raise `ValueError` for any other."""
        if not self.is_next_block(block):
            raise ValueError(f"block {self.stored_count} of file {self.info.id.hex()} does not have the signed hash")
        self._store.write_block(self.info.id, self.stored_count, block)
        self.stored_count, self._next_hash = self.stored_count + 1, block[:HASH_BYTES]

    def read_block(self, index: int) -> bytes:
        return self._store.read_block(self.info.id, index)

    def is_block_damaged(self, index: int, block: bytes) -> bool:
        """Return whether the stored `block` contradicts the one before it. A failed read, which may pass, does not."""
        expected_hash = self.read_block(index - 1)[:HASH_BYTES] if index else self.info.id
        return bool(block and expected_hash) and _hash_block(block) != expected_hash

    def iterate_content(self) -> Iterator[bytes]:
        """Yield the content of the stored blocks."""
        return (self.read_block(index)[HASH_BYTES:] for index in range(self.stored_count))


def encode_blocks(content: bytes) -> tuple[BlobInfo, list[bytes]]:
    """Return the description of `content`, and its blocks."""
    blocks, next_hash = [], bytes(HASH_BYTES)
    for start in reversed(range(0, max(1, len(content)), BLOCK_CONTENT_BYTES)):
        blocks.append(next_hash + content[start : start + BLOCK_CONTENT_BYTES])
        next_hash = _hash_block(blocks[-1])
    return BlobInfo(next_hash, len(content)), blocks[::-1]


def store_content(content: bytes, store: BlobStore) -> BlobInfo:
    """Write all blocks of `content`, and return its description."""
    info, blocks = encode_blocks(content)
    for index, block in enumerate(blocks):
        store.write_block(info.id, index, block)
    return info


def _hash_block(block: bytes) -> bytes:
    return hashlib.blake2b(block, digest_size=HASH_BYTES).digest()
