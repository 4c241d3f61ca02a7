"""An object as it travels: chunks of equal size. A set of chunks is a bit mask, in which -1 stands for all."""

import zlib
from dataclasses import dataclass, field
from math import ceil

from sheafmesh.sync.log.messages import CHUNK_BYTES, Chunk


@dataclass(slots=True)
class Blob:
    """`mask` has the chunks that are here, and `sent_mask` those that this node has sent to some neighbour."""

    checksum: int
    chunk_count: int
    chunks: dict[int, bytes] = field(default_factory=dict)
    mask: int = 0
    sent_mask: int = 0
    progress_time: float = 0.0

    @classmethod
    def split_data(cls, data: bytes) -> "Blob":
        """Return the complete object `data`."""
        chunk_count = ceil(len(data) / CHUNK_BYTES)
        size = ceil(len(data) / chunk_count)
        chunks = {index: data[index * size : (index + 1) * size] for index in range(chunk_count)}
        return cls(zlib.crc32(data), chunk_count, chunks, (1 << chunk_count) - 1)

    @property
    def is_complete(self) -> bool:
        return len(self.chunks) == self.chunk_count

    def count_bytes(self, mask: int) -> int:
        """Return the size of the chunks of `mask` that are here, as if the last were as long as the others."""
        return (mask & self.mask).bit_count() * len(next(iter(self.chunks.values()), b""))

    def has_encoding_of(self, chunk: Chunk) -> bool:
        """Return whether `chunk` belongs to this encoding. Two compressors can encode one snapshot differently."""
        return (self.checksum, self.chunk_count) == (chunk.checksum, chunk.chunk_count)

    def add_chunk(self, chunk: Chunk, time: float) -> bool:
        """Store `chunk`, and return whether it is new."""
        if chunk.chunk_index in self.chunks or not self.has_encoding_of(chunk):
            return False
        self.chunks[chunk.chunk_index] = chunk.data
        self.mask |= 1 << chunk.chunk_index
        self.progress_time = time
        return True

    def join_chunks(self) -> bytes:
        """Return the complete object, or raise `ValueError`."""
        data = b"".join(self.chunks[index] for index in range(self.chunk_count))
        if zlib.crc32(data) != self.checksum:
            raise ValueError(f"an object's {self.chunk_count} chunks do not match checksum {self.checksum}")
        return data


def get_first_index(mask: int) -> int:
    """Return the lowest chunk index in `mask`, which is not 0."""
    return (mask & -mask).bit_length() - 1
