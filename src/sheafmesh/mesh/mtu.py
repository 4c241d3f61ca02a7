"""Paths that silently drop large datagrams, as tunnels do that lack ICMP.

Each periodic hello reports the largest datagram that has arrived since the previous one. A sender whose largest
datagrams stay unreported lowers its limit to a size that has arrived, and fragments the frames above that. Padded
probes raise the limit again. Random loss can lower the limit too, which costs only bytes (journal/ordinary-hosts.md).
"""

import struct
import zlib
from dataclasses import dataclass, field
from math import ceil, inf

from sheafmesh.mesh.paths import HELLO_TIMEOUT_ROUNDS
from sheafmesh.mesh.refusals import RefusalError
from sheafmesh.mesh.wire import ENVELOPE_BYTES, FRAME_HEADER_BYTES, MAX_DATAGRAM_BYTES, Frame, FrameType

# With the headers of IPv6 and UDP, this is the 576 bytes that every host accepts.
MIN_DATAGRAM_BYTES = 528
# A link that loses a fraction p of its datagrams lowers its limit in at most p^3 of the rounds.
_FAILED_REPORT_COUNT = 3
_MAX_REPORT_INTERVAL_ROUNDS = 1.5 * HELLO_TIMEOUT_ROUNDS
# Probes go out in the first rounds under a lower limit, which random loss may have caused, and then at this interval.
_INITIAL_PROBE_COUNT, _PROBE_INTERVAL_ROUNDS = 3, 16
_MAX_PARTIAL_FRAME_COUNT = 32

_REPORT = struct.Struct("!H")
_FRAGMENT = struct.Struct("!IBBB")  # The frame's checksum and type, the fragment's index and the number of fragments.
_FRAGMENT_OVERHEAD_BYTES = ENVELOPE_BYTES + FRAME_HEADER_BYTES + _FRAGMENT.size
# The smallest limit under which every frame has at most two fragments.
_HALF_DATAGRAM_BYTES = (MAX_DATAGRAM_BYTES + _FRAGMENT_OVERHEAD_BYTES + _FRAGMENT.size + 1) // 2


@dataclass(slots=True)
class PathMtu:
    """One link's `max_datagram_bytes` for sending, and the sizes and the fragments that it has received."""

    max_datagram_bytes: int = MAX_DATAGRAM_BYTES
    largest_sent_bytes: int = 0  # Since the peer's last report.
    largest_received_bytes: int = 0  # Since this node's last report.
    _report_rounds: float = -inf
    _failures: list[tuple[int, int]] = field(default_factory=list)  # The sent and the reported size.
    _limited_round_count: int = 0
    _fragments: dict[tuple[int, int, int], dict[int, bytes]] = field(default_factory=dict)

    def take_report(self) -> bytes:
        """Return the payload of the `MTU` frame in a periodic hello."""
        size_bytes, self.largest_received_bytes = self.largest_received_bytes, 0
        return _REPORT.pack(size_bytes)

    def receive_report(self, payload: bytes, monotonic_rounds: float) -> None:
        """Update the limit from the peer's `take_report`, or raise `RefusalError`."""
        if len(payload) < _REPORT.size:
            raise RefusalError("malformed", f"an MTU report has {len(payload)} bytes, expected {_REPORT.size}")
        reported_bytes = min(max(_REPORT.unpack_from(payload)[0], MIN_DATAGRAM_BYTES), MAX_DATAGRAM_BYTES)
        sent_bytes, self.largest_sent_bytes = self.largest_sent_bytes, 0
        if monotonic_rounds - self._report_rounds < _MAX_REPORT_INTERVAL_ROUNDS:  # Otherwise a report was lost.
            self._failures.append((sent_bytes, reported_bytes))
        self._report_rounds = monotonic_rounds
        self._failures = [failure for failure in self._failures if failure[0] > reported_bytes]
        self.max_datagram_bytes = max(self.max_datagram_bytes, reported_bytes)
        if len(self._failures) >= _FAILED_REPORT_COUNT:
            self.max_datagram_bytes = max(failure[1] for failure in self._failures)
            self._failures, self._limited_round_count = [], 0

    def record_sent_datagram(self, size_bytes: int) -> None:
        """Expect a report of `size_bytes`, unless the datagram is a probe."""
        if self.largest_sent_bytes < size_bytes <= self.max_datagram_bytes:
            self.largest_sent_bytes = size_bytes

    def take_probes(self) -> list[Frame]:
        """Return the frames that test a higher limit, each for its own datagram. Call this once per round."""
        self._limited_round_count += 1
        if self._limited_round_count > _INITIAL_PROBE_COUNT and self._limited_round_count % _PROBE_INTERVAL_ROUNDS:
            return []
        sizes = (size for size in (MAX_DATAGRAM_BYTES, _HALF_DATAGRAM_BYTES) if size > self.max_datagram_bytes)
        return [(FrameType.PADDING, bytes(size - ENVELOPE_BYTES - FRAME_HEADER_BYTES)) for size in sizes]

    def split_frame(self, frame: Frame) -> list[Frame]:
        """Return `frame`, or its fragments if it exceeds the limit."""
        frame_type, payload = frame
        if ENVELOPE_BYTES + FRAME_HEADER_BYTES + len(payload) <= self.max_datagram_bytes:
            return [frame]
        size, checksum = self.max_datagram_bytes - _FRAGMENT_OVERHEAD_BYTES, zlib.crc32(payload)
        count = ceil(len(payload) / size)
        return [
            (FrameType.FRAGMENT, _FRAGMENT.pack(checksum, frame_type, index, count) + payload[index * size :][:size])
            for index in range(count)
        ]

    def receive_fragment(self, fragment: bytes) -> Frame | None:
        """Return the frame that `fragment` completes, if its type is known. Raise `RefusalError` if it is invalid."""
        if len(fragment) < _FRAGMENT.size:
            raise RefusalError("malformed", f"a fragment has {len(fragment)} bytes, expected {_FRAGMENT.size} or more")
        checksum, frame_type, index, count = _FRAGMENT.unpack_from(fragment)
        parts = self._fragments.pop(key := (checksum, frame_type, count), {}) | {index: fragment[_FRAGMENT.size :]}
        if index >= count or sum(map(len, parts.values())) > MAX_DATAGRAM_BYTES:
            raise RefusalError("malformed", f"fragment {index} of {count} is beyond the end of its frame")
        if len(parts) < count:
            self._fragments[key] = parts
            if len(self._fragments) > _MAX_PARTIAL_FRAME_COUNT:
                del self._fragments[next(iter(self._fragments))]
            return None
        if zlib.crc32(payload := b"".join(parts[index] for index in range(count))) != checksum:
            raise RefusalError("malformed", f"the {count} fragments of a frame lack its checksum {checksum:#010x}")
        return (FrameType(frame_type), payload) if frame_type in set(FrameType) else None
