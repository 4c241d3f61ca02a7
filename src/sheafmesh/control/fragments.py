"""Splits a message of the control plane that exceeds a datagram, and joins it again.

fragment    checksum of the message (2) | index (4 bits) | fragment count (4 bits) | data
"""

import struct
import zlib

from sheafmesh.mesh.wire import MAX_DATAGRAM_BYTES

FRAGMENT_BYTES = 1100
MAX_FRAGMENT_COUNT = 8
_HEADER = struct.Struct("!HB")


def compute_max_message_bytes(window_bytes: int) -> int:
    """Return the size of the largest message of which two fit in `window_bytes`, or else that of one fragment."""
    return FRAGMENT_BYTES * min(max(window_bytes // (2 * MAX_DATAGRAM_BYTES), 1), MAX_FRAGMENT_COUNT)


def split_message(message: bytes) -> list[bytes]:
    """Return the fragments of a `message` of at most `MAX_FRAGMENT_COUNT` times `FRAGMENT_BYTES`."""
    starts, checksum = range(0, max(len(message), 1), FRAGMENT_BYTES), zlib.crc32(message) % 2**16
    return [
        _HEADER.pack(checksum, index << 4 | len(starts)) + message[start : start + FRAGMENT_BYTES]
        for index, start in enumerate(starts)
    ]


def get_fragment_index(fragment: bytes) -> int:
    """Raise `ValueError` if `fragment` is invalid."""
    return _decode_header(fragment)[1]


def _decode_header(fragment: bytes) -> tuple[int, int, int]:
    if len(fragment) < _HEADER.size:
        raise ValueError(f"a fragment of {len(fragment)} bytes is shorter than its header of {_HEADER.size}")
    checksum, position = _HEADER.unpack_from(fragment)
    index, count = divmod(position, 16)
    if not index < count <= MAX_FRAGMENT_COUNT:
        raise ValueError(f"fragment {index} of {count} is out of range; the limit is {MAX_FRAGMENT_COUNT} fragments")
    return checksum, index, count


class Reassembly:
    """Holds the fragments of one message. A fragment of another message replaces them."""

    def __init__(self) -> None:
        self._key = (0, 0)
        self._parts: dict[int, bytes] = {}

    @property
    def received_mask(self) -> int:
        """The bits of the indices that have arrived."""
        return sum(1 << index for index in self._parts)

    def add_fragment(self, fragment: bytes) -> bytes | None:
        """Return the message if it is complete. Raise `ValueError` if `fragment` is invalid."""
        checksum, index, count = _decode_header(fragment)
        if (checksum, count) != self._key:
            self._key, self._parts = (checksum, count), {}
        self._parts[index] = fragment[_HEADER.size :]
        return b"".join(self._parts[index] for index in range(count)) if len(self._parts) == count else None
