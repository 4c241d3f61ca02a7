"""A file of equal slots, in which each record replaces the oldest one.

    slot    CRC-32 of the rest (4) | sequence number (4) | Unix seconds (4) | payload, padded with zeros

A write changes only the slots of its records, so a power cut loses no others. A torn or damaged slot is skipped.
"""

import os
import struct
import zlib
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from sheafmesh.storage.files import PRIVATE_MODE, sync_path

MAX_PENDING_COUNT = 1_440
_CHECKSUM_BYTES = 4
_HEADER = struct.Struct("<II")


class Record(NamedTuple):
    """`payload` has the full size of a slot's."""

    time: int
    payload: bytes


class RingFile:
    """One thread appends and reads. Another may run `write_slots` meanwhile."""

    def __init__(self, path: Path, payload_bytes: int, slot_count: int) -> None:
        self._path, self._payload_bytes, self._slot_count = path, payload_bytes, slot_count
        self._slot_bytes = _CHECKSUM_BYTES + _HEADER.size + payload_bytes
        self.pending_slots: dict[int, bytes] = {}  # By sequence number. They are not durable yet.
        slots = self._read_slots(0, 2**32)
        self._sequence = max(slots, default=0)
        self.stored_last_record = _decode_slot(slots[self._sequence]) if slots else None

    def append_record(self, time: int, payload: bytes) -> None:
        """Add a record to `pending_slots`. While writes fail, the oldest of those are dropped."""
        self._sequence += 1
        body = _HEADER.pack(self._sequence, time) + payload[: self._payload_bytes].ljust(self._payload_bytes, b"\0")
        self.pending_slots[self._sequence] = zlib.crc32(body).to_bytes(_CHECKSUM_BYTES) + body
        self.pending_slots.pop(self._sequence - MAX_PENDING_COUNT, None)

    def write_slots(self, slots: Mapping[int, bytes]) -> None:
        """Make a copy of `pending_slots` durable, or raise `OSError`."""
        if not slots:
            return
        is_new = not self._path.exists()
        with os.fdopen(os.open(self._path, os.O_WRONLY | os.O_CREAT, PRIVATE_MODE), "wb") as file:
            for sequence, slot in slots.items():
                file.seek((sequence - 1) % self._slot_count * self._slot_bytes)
                file.write(slot)
            file.flush()
            os.fdatasync(file.fileno())
        if is_new:
            sync_path(self._path.parent)

    def read_records(self, since: int, until: int) -> list[Record]:
        """Return the records with `since <= time < until`, in the order in which they were appended."""
        slots = self._read_slots(since, until) | self.pending_slots
        records = (_decode_slot(slots[sequence]) for sequence in sorted(slots))
        return [record for record in records if since <= record.time < until]

    def _read_slots(self, since: int, until: int) -> dict[int, bytes]:
        """An unreadable file counts as empty, since a node must run without its history."""
        content = b""
        with suppress(OSError), self._path.open("rb") as file:
            content = file.read(self._slot_count * self._slot_bytes)
            # Linux may cache the file in large folios, all of which a write would then dirty.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        dtype = np.dtype([("checksum", ">u4"), ("sequence", "<u4"), ("time", "<u4"), ("", f"V{self._payload_bytes}")])
        table = np.frombuffer(content, dtype, len(content) // self._slot_bytes)
        indices = np.flatnonzero((since <= table["time"]) & (table["time"] < until))
        slots = {}
        for index, (checksum, sequence) in zip(
            indices.tolist(), table[["checksum", "sequence"]][indices].tolist(), strict=True
        ):
            slot = content[index * self._slot_bytes : (index + 1) * self._slot_bytes]
            if zlib.crc32(slot[_CHECKSUM_BYTES:]) == checksum:
                slots[sequence] = slot
        return slots


def _decode_slot(slot: bytes) -> Record:
    return Record(_HEADER.unpack_from(slot, _CHECKSUM_BYTES)[1], slot[_CHECKSUM_BYTES + _HEADER.size :])
