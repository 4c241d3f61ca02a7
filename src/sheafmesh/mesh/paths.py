"""The address to which a link sends, and how it follows a peer that moves.

A datagram from another source address only causes a *probe*: an encrypted challenge that is sent to that address. The
address is *validated* when the peer returns the challenge's token. Tokens increase during a boot, and a response counts
only in a datagram that names this boot. So a link never moves to an address that cannot reach the peer, such as the
outgoing socket of a one-way relay.

Anyone who copies datagrams can also forward a probe and its response. So a link that is up leaves its address only
when the peer's datagrams have ceased to arrive from their usual source, or for its configured address.
"""

import struct
from collections import deque
from dataclasses import dataclass, field
from enum import IntEnum
from math import inf
from typing import NamedTuple

from sheafmesh.mesh.refusals import RefusalError
from sheafmesh.mesh.wire import FRAME_HEADER_BYTES, Frame, FrameType

LINK_TIMEOUT_ROUNDS = 2.2
HELLO_TIMEOUT_ROUNDS = 1.05


@dataclass(frozen=True)
class PathParameters:
    """journal/roaming.md gives the reasons for the values."""

    probe_interval_rounds: float = 0.75
    """The least time between two probes of one address. It is below the interval of the hellos that cause them."""
    max_probe_count: int = 4
    """How many addresses a link probes per interval, and remembers."""
    response_timeout_rounds: float = 4.0
    min_move_delay_rounds: float = 0.25
    """How long after a probe the original of a copied datagram can still prevent the move, if a hello was lost."""


PATHS = PathParameters()
_MESSAGE = struct.Struct("!BQ")
PATH_FRAME_BYTES = FRAME_HEADER_BYTES + _MESSAGE.size


class PathMessageKind(IntEnum):
    CHALLENGE = 0
    RESPONSE = 1
    OFFER = 2
    """Goes with the challenge that answers a link request. Its token is the boot id of that request."""


class _Probe(NamedTuple):
    token: int
    address: str
    sent_rounds: float
    was_link_up: bool


@dataclass(slots=True)
class Path:
    """One link's destination `address` and its latest probes. A guest has no `configured_address`.

    `is_configured_address_validated` once the peer has answered a probe of that address.
    """

    address: str
    configured_address: str | None = None
    is_configured_address_validated: bool = False
    _probes: deque[_Probe] = field(default_factory=lambda: deque(maxlen=PATHS.max_probe_count))
    _answered_token: int = -1
    _validated_probe: _Probe | None = None
    _usual_source: str | None = None
    _source_heard_rounds: float = -inf

    def record_source(self, source_address: str, monotonic_rounds: float) -> None:
        """Note the source of a fresh datagram, also of a duplicate. Behind a one-way relay it is never `address`."""
        is_silent = monotonic_rounds - self._source_heard_rounds > LINK_TIMEOUT_ROUNDS
        if is_silent and self._validated_probe and self._validated_probe.address == source_address:
            return  # `follow_peer` has yet to see the silence.
        if is_silent or source_address in (self.address, self._usual_source):
            self._usual_source, self._source_heard_rounds = source_address, monotonic_rounds

    def has_open_probe(self, monotonic_rounds: float) -> bool:
        """Return whether the latest probe can still be answered."""
        return bool(self._probes) and monotonic_rounds - self._probes[-1].sent_rounds <= PATHS.response_timeout_rounds

    def is_probe_due(self, address: str, is_repeatable: bool, monotonic_rounds: float) -> bool:
        """Return False if a probe would exceed the rate, or repeat `address` without `is_repeatable`."""
        recent = [probe for probe in self._probes if monotonic_rounds - probe.sent_rounds < PATHS.probe_interval_rounds]
        is_duplicate = any(probe.address == address for probe in (recent if is_repeatable else self._probes))
        return not is_duplicate and len(recent) < PATHS.max_probe_count

    def admit_probe(
        self, token: int, address: str, is_repeatable: bool, monotonic_rounds: float, is_link_up: bool = False
    ) -> bool:
        """Record a probe if it is due, and return whether it is."""
        if is_due := self.is_probe_due(address, is_repeatable, monotonic_rounds):
            self._probes.append(_Probe(token, address, monotonic_rounds, is_link_up))
        return is_due

    def accept_response(self, token: int, monotonic_rounds: float, source_address: str | None = None) -> bool:
        """Validate the address that was probed with `token`. Return False if that probe is unknown or superseded."""
        for probe in self._probes:
            is_expired = monotonic_rounds - probe.sent_rounds > PATHS.response_timeout_rounds
            self.is_configured_address_validated |= (probe.token, probe.address) == (token, self.configured_address)
            if probe.token == token > self._answered_token and not is_expired:
                self._validated_probe, self._answered_token = probe, token
                self.follow_peer(source_address or probe.address, monotonic_rounds)
                return True
        return False

    def follow_peer(self, source_address: str, monotonic_rounds: float) -> None:
        """Move to the validated address if a current datagram from `source_address` shows that the peer is there."""
        if (probe := self._validated_probe) is None:
            return
        heard_rounds = self._source_heard_rounds
        move_rounds = max(heard_rounds + HELLO_TIMEOUT_ROUNDS, probe.sent_rounds + PATHS.min_move_delay_rounds)
        has_source_ceased = heard_rounds < probe.sent_rounds and monotonic_rounds >= move_rounds
        has_moved = has_source_ceased or not probe.was_link_up
        if probe.address == self.configured_address or (has_moved and probe.address == source_address):
            self.address, self._validated_probe = probe.address, None
            self._usual_source, self._source_heard_rounds = source_address, monotonic_rounds
            while self._probes and self._probes[0].token <= probe.token:
                self._probes.popleft()


def encode_path_frame(kind: PathMessageKind, token: int) -> Frame:
    """Return the frame of a path message."""
    return FrameType.PATH, _MESSAGE.pack(kind, token)


def decode_path_message(payload: bytes) -> tuple[PathMessageKind, int]:
    """Return the kind and the token, or raise `RefusalError`."""
    try:
        kind, token = _MESSAGE.unpack(payload)
        return PathMessageKind(kind), token
    except (struct.error, ValueError):
        raise RefusalError("malformed", f"path message {payload.hex():.40} is invalid") from None
