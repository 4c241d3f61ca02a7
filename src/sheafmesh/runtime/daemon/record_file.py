"""The file beside `identity_file` that holds a node's external record (`node/external_record.py`).

Records alternate between two preallocated slots. A write thus needs no free space, and a torn write leaves the previous
record. A slot holds a CRC-32 of the rest, a sequence number, the record's length and the record.
"""

import os
import struct
import zlib
from contextlib import suppress

from sheafmesh.config import NodeConfig
from sheafmesh.config.paths import get_external_path
from sheafmesh.storage.errors import StorageError, select_error_type
from sheafmesh.storage.files import disable_copy_on_write, sync_path

SLOT_BYTES = 2**14
_CHECKSUM_BYTES = 4
_HEADER = struct.Struct("<QI")


class RecordFile:
    """Creates the file if it is missing, or raises `StorageError`. `record` is the latest record, or None."""

    def __init__(self, config: NodeConfig) -> None:
        self.path = get_external_path(config, "state")
        try:
            if not self.path.exists() or self.path.stat().st_size < 2 * SLOT_BYTES:
                self._allocate_slots()
            content = self.path.read_bytes()
        except OSError as error:
            raise StorageError(f"cannot open {self.path} for writing: {error.strerror}") from error
        with suppress(OSError):  # The node may still serve its stored model, and `write_record` reports the fault.
            sync_path(self.path)
            sync_path(self.path.parent)
            # Linux may cache the file as one large folio, all of which each write would then dirty.
            with self.path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        self._sequence, self.record = _decode_latest_slot(content)

    def _allocate_slots(self) -> None:
        self.path.touch(mode=0o600)
        disable_copy_on_write(self.path)
        with self.path.open("ab") as file:
            file.write(bytes(2 * SLOT_BYTES - file.tell()))
        sync_path(self.path.parent)

    def write_record(self, record: bytes) -> None:
        """Replace the record durably, or raise `StorageError`."""
        sequence = self._sequence + 1
        body = _HEADER.pack(sequence, len(record)) + record
        if _CHECKSUM_BYTES + len(body) > SLOT_BYTES:
            raise StorageError(f"a record of {len(record)} bytes exceeds the slots of {self.path}")
        try:
            with os.fdopen(os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.seek(sequence % 2 * SLOT_BYTES)
                file.write(zlib.crc32(body).to_bytes(_CHECKSUM_BYTES) + body)
                file.flush()
                os.fdatasync(file.fileno())
        except OSError as error:
            raise select_error_type(error)(f"cannot write {self.path}: {error.strerror}") from error
        self._sequence, self.record = sequence, record


def read_record(config: NodeConfig) -> bytes | None:
    """Return the latest record without any write, or None if the file cannot be read."""
    with suppress(OSError):
        return _decode_latest_slot(get_external_path(config, "state").read_bytes().ljust(2 * SLOT_BYTES, b"\0"))[1]
    return None


def _decode_latest_slot(content: bytes) -> tuple[int, bytes | None]:
    slots = [_decode_slot(content[offset : offset + SLOT_BYTES]) for offset in (0, SLOT_BYTES)]
    return max(slots, key=lambda slot: slot[0])


def _decode_slot(slot: bytes) -> tuple[int, bytes | None]:
    """Return the sequence number and the record, or 0 and None for an unused or torn slot."""
    sequence, length = _HEADER.unpack_from(slot, _CHECKSUM_BYTES)
    body = slot[_CHECKSUM_BYTES : _CHECKSUM_BYTES + _HEADER.size + length]
    is_valid = zlib.crc32(body) == int.from_bytes(slot[:_CHECKSUM_BYTES])
    return (sequence, body[_HEADER.size :]) if is_valid else (0, None)
