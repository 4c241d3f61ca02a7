"""The value log: the file that holds the samples which a running node has received with ids, each written once.

An *addition* is one transaction that only adds new samples, and may evict the oldest. It is durable once its entries,
one for each sample, are synced here. Its rows reach the database with the next commit, and refer to the values in
this file. The additions that the database lacks are the *tail*. They follow `Extent.position` of its manifest.

Invariants:
- An addition is valid only as a whole, with the salt of the manifest and the next transaction number.
- An addition is written only after the previous one is synced, and only to space that already holds data, so its sync
  changes no metadata of the file system.
- A write repeats the earlier bytes of its first block. Like SQLite, this assumes that a power cut then keeps them.

journal/node-writes.md has the alternatives.
"""

import fcntl
import os
import struct
import zlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from sheafmesh.storage.errors import CorruptStorageError

VALUE_LOG_SUFFIX = "-values"
BLOCK_BYTES = 4096
# A row refers to its value by one integer: the offset, followed by the size in this many bits.
SIZE_BITS = 23
SIZE_MASK = 2**SIZE_BITS - 1
MAX_FILE_BYTES = 2 ** (63 - SIZE_BITS)
# The salt, the transaction number, the time of arrival, the number of evicted samples, the number of further entries,
# and the sizes of the id and the value. A CRC-32 of the addition up to the entry's end precedes them.
_FIELDS = struct.Struct("<QQdIHHI")
_CHECKSUM_BYTES = 4
HEADER_BYTES = _CHECKSUM_BYTES + _FIELDS.size
_NUMBER = struct.Struct("<Q")
_FILE_LOCK = struct.Struct("hhqqi4x")  # struct flock: the type, the origin, the start, the length and the process.


class Extent(msgspec.Struct, array_like=True, frozen=True):
    """The space from `position` to `stop` receives the next additions. Each commit of the database renews `salt`."""

    position: int
    stop: int
    salt: int = 0


class Addition(NamedTuple):
    """The new samples by id, in order, whose entries start at `offset`. They have evicted `evicted_count` others."""

    offset: int
    arrival_time: float
    values: dict[str, bytes]
    evicted_count: int = 0

    @property
    def stop(self) -> int:
        """The offset after the last entry."""
        return self.offset + measure_entries(self.values)

    def list_references(self) -> list[int]:
        """Return the column `value` of each sample's row."""
        references, offset = [], self.offset
        for sample_id, value in self.values.items():
            offset += HEADER_BYTES + len(sample_id.encode())
            references.append(offset << SIZE_BITS | len(value))
            offset += len(value)
        return references

    def encode_entries(self, salt: int, transaction_number: int) -> bytes:
        """Return the content of the file from `offset` to `stop`."""
        parts, checksum, remaining_count = list[bytes](), 0, len(self.values)
        for sample_id, value in self.values.items():
            key, remaining_count = sample_id.encode(), remaining_count - 1
            fields = salt, transaction_number, self.arrival_time, self.evicted_count, remaining_count
            prefix = _FIELDS.pack(*fields, len(key), len(value)) + key
            checksum = zlib.crc32(value, zlib.crc32(prefix, checksum))
            parts += checksum.to_bytes(_CHECKSUM_BYTES), prefix, value
        return b"".join(parts)


def measure_entries(values: dict[str, bytes]) -> int:
    """Return the bytes that the samples take in the file."""
    return sum(HEADER_BYTES + len(sample_id.encode()) + len(value) for sample_id, value in values.items())


def round_up(size_bytes: int, unit_bytes: int) -> int:
    """Return the least multiple of `unit_bytes` that is not below `size_bytes`."""
    return size_bytes + -size_bytes % unit_bytes


def choose_offset(position: int, size_bytes: int) -> int:
    """Return the start of the next block if the entries then touch fewer blocks, and otherwise `position`."""
    is_packed = round_up(position % BLOCK_BYTES + size_bytes, BLOCK_BYTES) == round_up(size_bytes, BLOCK_BYTES)
    return position if is_packed else round_up(position, BLOCK_BYTES)


class ValueLog:
    """Reads the value log of the database at `database_path`, whose node may be running. The file may not exist yet."""

    def __init__(self, database_path: Path) -> None:
        self.database_path, self.path = database_path, Path(f"{database_path}{VALUE_LOG_SUFFIX}")
        self._descriptor: int | None = None

    def close(self) -> None:
        """Close the file. A later call opens it again."""
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def has_file(self) -> bool:
        """Return whether the node has ever appended to a value log."""
        return self._open_file() is not None

    def read_value(self, reference: int) -> bytes:
        """Return the unverified value of a row."""
        return self._read_bytes(max(reference, 0) >> SIZE_BITS, reference & SIZE_MASK)

    def read_tail(self, extent: Extent | None, transaction_count: int) -> list[Addition]:
        """Return the additions that follow a manifest with `extent` and `transaction_count`."""
        additions, position = list[Addition](), extent.position if extent else 0
        while extent:
            offsets, number = {position, round_up(position, BLOCK_BYTES)}, transaction_count + len(additions) + 1
            if not (found := [item for offset in offsets if (item := self._read_addition(offset, extent, number))]):
                break
            additions.append(found[0])
            position = found[0].stop
        return additions

    def check_tail(self, extent: Extent | None, transaction_count: int, size_bytes: int) -> bool:
        """Return whether an incomplete addition follows the tail.

        Raise if that hides later ones, or if the file is shorter than `size_bytes`.
        """
        if size_bytes and not self._read_bytes(size_bytes - 1, 1):
            raise CorruptStorageError(f"{self.path.name} is shorter than {size_bytes} bytes")
        if extent is None:
            return False
        # The writer starts an addition only after the previous one is complete, so the search precedes the parsing.
        content, salt = self._read_bytes(extent.position, extent.stop - extent.position), _NUMBER.pack(extent.salt)
        index = content.rfind(salt, 0, len(content) - _NUMBER.size)
        started_count = _NUMBER.unpack_from(content, index + len(salt))[0] if index >= 0 else 0
        complete_count = transaction_count + len(self.read_tail(extent, transaction_count))
        if started_count > complete_count + 1:
            raise CorruptStorageError(f"transaction {complete_count + 1} in {self.path.name} is damaged")
        return started_count > complete_count

    @contextmanager
    def lock_values(self) -> Iterator[None]:
        """Keep the writer from reusing the space of the samples that it evicts meanwhile."""
        if (descriptor := self._open_file()) is None:
            yield
            return
        with suppress(OSError):  # A network file system may have no locks. The checksums then expose a reuse.
            _call_lock_command(descriptor, fcntl.F_OFD_SETLK, fcntl.F_RDLCK)
        try:
            yield
        finally:
            with suppress(OSError):
                _call_lock_command(descriptor, fcntl.F_OFD_SETLK, fcntl.F_UNLCK)

    def _read_addition(self, offset: int, extent: Extent, transaction_number: int) -> Addition | None:
        values, checksum, position = dict[str, bytes](), 0, offset
        while len(header := self._read_bytes(position, HEADER_BYTES)) == HEADER_BYTES:
            fields: Sequence[int] = _FIELDS.unpack_from(header, _CHECKSUM_BYTES)
            salt, number, arrival_time, evicted_count, remaining_count, id_bytes, value_bytes = fields
            start, position = position + HEADER_BYTES, position + HEADER_BYTES + id_bytes + value_bytes
            if (salt, number) != (extent.salt, transaction_number) or position > extent.stop:
                break
            body = self._read_bytes(start, position - start)
            checksum = zlib.crc32(body, zlib.crc32(header[_CHECKSUM_BYTES:], checksum))
            if checksum != int.from_bytes(header[:_CHECKSUM_BYTES]):
                break
            values[body[:id_bytes].decode()] = body[id_bytes:]
            if not remaining_count:
                return Addition(offset, arrival_time, values, evicted_count)
        return None

    def _read_bytes(self, offset: int, size_bytes: int) -> bytes:
        if (descriptor := self._open_file()) is None:
            raise CorruptStorageError(f"{self.path.name} is missing")
        return os.pread(descriptor, size_bytes, offset)

    def _open_file(self) -> int | None:
        if self._descriptor is None:
            with suppress(FileNotFoundError):
                self._descriptor = open_without_readahead(self.path, os.O_RDONLY)
        return self._descriptor


def open_without_readahead(path: Path, flags: int) -> int:
    """Linux reads ahead into large folios, all of which a write of one block would then dirty."""
    descriptor = os.open(path, flags)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
    return descriptor


def has_readers(descriptor: int) -> bool:
    """Return whether any connection is inside `ValueLog.lock_values`."""
    return _call_lock_command(descriptor, fcntl.F_OFD_GETLK, fcntl.F_WRLCK) != fcntl.F_UNLCK


def _call_lock_command(descriptor: int, command: int, lock_type: int) -> int:
    result = fcntl.fcntl(descriptor, command, _FILE_LOCK.pack(lock_type, os.SEEK_SET, 0, 0, 0))
    return int(_FILE_LOCK.unpack(result)[0])
