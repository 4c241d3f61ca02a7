"""The address to which a link sends, and how it follows a peer that moves.

A datagram from another source address only causes a *probe*: an encrypted challenge that is sent to that address. The
link moves when the peer returns the challenge's token. Tokens increase during a boot, and a response counts only in a
datagram that names this boot, so no replayed datagram can move a link. Nor does a link move to an address that
cannot receive, such as the outgoing socket of a one-way relay.
"""

import struct
from collections import deque
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple

from sheafmesh.mesh.refusals import RefusalError
from sheafmesh.mesh.wire import FRAME_HEADER_BYTES, Frame, FrameType


@dataclass(frozen=True)
class PathParameters:
    """journal/roaming.md gives the reasons for the values."""

    probe_interval_rounds: float = 0.75
    """The least time between two probes of one address. It is below the interval of the hellos that cause them."""
    max_probe_count: int = 4
    """How many addresses a link probes per interval, and remembers."""
    response_timeout_rounds: float = 4.0


PATHS = PathParameters()
_MESSAGE = struct.Struct("!BQ")
PATH_FRAME_BYTES = FRAME_HEADER_BYTES + _MESSAGE.size


class PathMessageKind(IntEnum):
    CHALLENGE = 0
    RESPONSE = 1


class _Probe(NamedTuple):
    token: int
    address: str
    sent_rounds: float


@dataclass(slots=True)
class Path:
    """One link's destination `address` and its latest probes."""

    address: str
    _probes: deque[_Probe] = field(default_factory=lambda: deque(maxlen=PATHS.max_probe_count))
    _answered_token: int = -1

    def has_open_probe(self, monotonic_rounds: float) -> bool:
        """Return whether the latest probe can still be answered."""
        return bool(self._probes) and monotonic_rounds - self._probes[-1].sent_rounds <= PATHS.response_timeout_rounds

    def is_probe_due(self, address: str, is_repeatable: bool, monotonic_rounds: float) -> bool:
        """Return False if a probe would exceed the rate, or repeat `address` without `is_repeatable`."""
        recent = [probe for probe in self._probes if monotonic_rounds - probe.sent_rounds < PATHS.probe_interval_rounds]
        is_duplicate = any(probe.address == address for probe in (recent if is_repeatable else self._probes))
        return not is_duplicate and len(recent) < PATHS.max_probe_count

    def admit_probe(self, token: int, address: str, is_repeatable: bool, monotonic_rounds: float) -> bool:
        """Record a probe if it is due, and return whether it is."""
        if is_due := self.is_probe_due(address, is_repeatable, monotonic_rounds):
            self._probes.append(_Probe(token, address, monotonic_rounds))
        return is_due

    def accept_response(self, token: int, monotonic_rounds: float) -> bool:
        """Move to the address that was probed with `token`. Return False if that probe is unknown or superseded."""
        for probe in self._probes:
            is_expired = monotonic_rounds - probe.sent_rounds > PATHS.response_timeout_rounds
            if probe.token == token > self._answered_token and not is_expired:
                self.address, self._answered_token = probe.address, token
                return True
        return False


def encode_path_frame(kind: PathMessageKind, token: int) -> Frame:
    """Return a challenge or a response."""
    return FrameType.PATH, _MESSAGE.pack(kind, token)


def decode_path_message(payload: bytes) -> tuple[PathMessageKind, int]:
    """Return the kind and the token, or raise `RefusalError`."""
    try:
        kind, token = _MESSAGE.unpack(payload)
        return PathMessageKind(kind), token
    except (struct.error, ValueError):
        raise RefusalError("malformed", f"path message {payload.hex():.40} is invalid") from None
