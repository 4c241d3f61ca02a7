"""The datagram format.

    header        version (1) | flags (1) | sender tag (4) | sender boot id (8) | counter (4)
    introduction  public key (32) | signature (64) | fleet digest (4)       only with the introduction flag
    ciphertext    receiver boot id prefix (4) | mesh time (6) | tick (2) | echoed tick (2) | frames | tag (16)
    frame         type (4 bits) | length (12 bits) | payload

The cipher is ChaCha20-Poly1305. The boot id and the counter are the nonce; all that precedes the ciphertext is
authenticated with it. A node that does not know its peer's key yet sends a *bare introduction*, with no ciphertext.
Its counter is the mesh time in ticks, and its tail is signature (64) | id length (1) | id, so that the receiver can
tell it from a replay. The id is empty except in a *link request*, for a receiver that does not list the sender.

A receiver skips the frame types and flags that it does not know, so a later release can add them under this version.
"""

import hashlib
import struct
from collections.abc import Callable, Sequence
from enum import IntEnum
from math import floor, inf
from typing import NamedTuple

from nacl.bindings import crypto_aead_chacha20poly1305_ietf_decrypt, crypto_aead_chacha20poly1305_ietf_encrypt
from nacl.exceptions import CryptoError

from sheafmesh.config import parse_address
from sheafmesh.mesh.clock import ClockState
from sheafmesh.mesh.identity import SIGNATURE_BYTES, Identity, derive_link_keys, is_introduction_signed
from sheafmesh.mesh.refusals import RefusalError

PROTOCOL_VERSION = 6
# With `IPV6_UDP_HEADER_BYTES`, this is below the minimum MTU of IPv6, which is 1,280 bytes.
MAX_DATAGRAM_BYTES = 1200
MAX_PAYLOAD_BYTES = 1130
IP_UDP_HEADER_BYTES = 28
IPV6_UDP_HEADER_BYTES = 48
FRAME_HEADER_BYTES = 2
BOOT_PREFIX_BYTES = 4
SHEAF_ROUND_BYTES = 4
FLEET_DIGEST_BYTES = 4
COUNTER_MODULUS = 1 << 32
# A tick is a reading of a node's monotonic clock, modulo `TICK_MODULUS`.
TICKS_PER_ROUND = 32
TICK_MODULUS = 1 << 16

_HEADER = struct.Struct("!BB4s8sI")
_INTRODUCTION = struct.Struct(f"!32s64s{FLEET_DIGEST_BYTES}s")
_SENDER_TAG = slice(2, 6)
_NONCE = slice(6, _HEADER.size)
_TIME_BYTES = 6
_TICKS = struct.Struct("!HH")
_TIME_UNITS_PER_ROUND = 4096
_AUTHENTICATION_TAG_BYTES = 16
_FRAME_LENGTH_BITS = 12
_HAS_INTRODUCTION = 1
_CLOCK_STATE_SHIFT = 1
_CLOCK_STATE_MASK = 14
_IS_BARE = 32
_IS_ACKNOWLEDGING = 16
_IS_FILE = 64
_IS_RELINKING = 128

ENVELOPE_BYTES = _HEADER.size + BOOT_PREFIX_BYTES + _TIME_BYTES + _TICKS.size + _AUTHENTICATION_TAG_BYTES
INTRODUCTION_BYTES = _INTRODUCTION.size
_CLAIM_BYTES = _HEADER.size + INTRODUCTION_BYTES
BARE_INTRODUCTION_BYTES = _CLAIM_BYTES + SIGNATURE_BYTES + 1
MAX_LINK_REQUEST_BYTES = BARE_INTRODUCTION_BYTES + 48  # The longest node id.
# What the budget charges under IPv4 on top of a datagram's frames, and on top of a payload that has its own datagram.
DATAGRAM_OVERHEAD_BYTES = IP_UDP_HEADER_BYTES + ENVELOPE_BYTES
PAYLOAD_OVERHEAD_BYTES = DATAGRAM_OVERHEAD_BYTES + FRAME_HEADER_BYTES


class FrameType(IntEnum):
    """The consumer of a frame. A sheaf frame has its round, big-endian in `SHEAF_ROUND_BYTES`, before the payload."""

    SYNC = 1
    SHEAF = 2
    READINESS = 3
    PATH = 4
    REVOCATION = 5
    ROOT = 6
    SNAPSHOT = 7
    MANIFEST = 8
    BLOB = 9
    SURVEY = 10
    MTU = 11
    FRAGMENT = 12
    PADDING = 13
    HISTORY = 14


Frame = tuple[FrameType, bytes]
# Takes the peer's id, a frame's payload and the mesh time. Raises `ValueError` to refuse the payload.
FrameHandler = Callable[[str, bytes, float], None]
_FRAME_TYPES = {frame_type.value: frame_type for frame_type in FrameType}


class Introduction(NamedTuple):
    """The sender's certificate and the digest of its fleet definition."""

    public_key: bytes
    signature: bytes
    fleet_digest: bytes


class Header(NamedTuple):
    """The part of a datagram that is readable without a key. Only a link request has `sender_id`.

    `is_acknowledging` is whether the sender has recently received a datagram from the receiver that was not stale.
    `is_file` is whether the datagram counts against `file_budget_bytes`, and not against `budget_bytes`.
    A link request `is_relinking` if the sender's manifest makes the two nodes peers.
    """

    sender_tag: bytes
    boot_id: bytes
    counter: int
    clock_state: ClockState
    introduction: Introduction | None
    sender_id: str | None = None
    is_acknowledging: bool = False
    is_file: bool = False
    is_bare: bool = False
    is_relinking: bool = False


class Packet(NamedTuple):
    """The encrypted part of a datagram.

    `time` is the sender's mesh time and `tick` its monotonic clock, both rounded down. `echoed_tick` is a lower bound
    on the receiver's monotonic clock at the instant of sending.
    """

    receiver_boot_prefix: bytes
    time: float
    tick: int
    echoed_tick: int
    frames: Sequence[Frame]


def get_network_header_bytes(listen_address: str) -> int:
    """Return the IP and UDP header size to charge for each datagram of a socket that is bound to `listen_address`.

    An IPv6 socket is charged IPv6 headers for every peer, because a host name can resolve to either family.
    """
    return IPV6_UDP_HEADER_BYTES if ":" in parse_address(listen_address)[0] else IP_UDP_HEADER_BYTES


def compute_sender_tag(node_id: str) -> bytes:
    """Return the 4 bytes by which a receiver finds the sender's link."""
    return hashlib.blake2b(node_id.encode(), digest_size=4).digest()


def encode_header(header: Header) -> bytes:
    """Encode the header and its introduction."""
    flags = _HAS_INTRODUCTION * (header.introduction is not None) | header.clock_state << _CLOCK_STATE_SHIFT
    flags |= _IS_BARE * header.is_bare | _IS_ACKNOWLEDGING * header.is_acknowledging
    flags |= _IS_FILE * header.is_file | _IS_RELINKING * header.is_relinking
    prefix = _HEADER.pack(PROTOCOL_VERSION, flags, header.sender_tag, header.boot_id, header.counter)
    if header.introduction is None:
        return prefix
    return prefix + _INTRODUCTION.pack(*header.introduction)


def encode_bare_introduction(header: Header, time: float, sender: Identity, receiver_id: str) -> bytes:
    """Return a datagram that is valid only for `receiver_id`."""
    claim = encode_header(header._replace(is_bare=True, counter=floor(time * TICKS_PER_ROUND) % COUNTER_MODULUS))
    sender_id = (header.sender_id or "").encode()
    return claim + sender.sign_introduction(claim + receiver_id.encode()) + bytes([len(sender_id)]) + sender_id


def verify_bare_introduction(data: bytes, public_key: bytes, receiver_id: str) -> None:
    """Raise `RefusalError` unless the owner of `public_key` sent `data` to `receiver_id`."""
    claim, signature = data[:_CLAIM_BYTES], data[_CLAIM_BYTES : _CLAIM_BYTES + SIGNATURE_BYTES]
    if not is_introduction_signed(public_key, claim + receiver_id.encode(), signature):
        raise RefusalError("authentication", f"the introduction is not signed for node {receiver_id!r}")


def seal_datagram(header: Header, packet: Packet, key: bytes) -> bytes:
    """Encode and encrypt a datagram."""
    prefix = encode_header(header)
    parts = [packet.receiver_boot_prefix, floor(packet.time * _TIME_UNITS_PER_ROUND).to_bytes(_TIME_BYTES, signed=True)]
    parts.append(_TICKS.pack(packet.tick, packet.echoed_tick))
    for frame_type, payload in packet.frames:
        parts += ((frame_type << _FRAME_LENGTH_BITS | len(payload)).to_bytes(FRAME_HEADER_BYTES), payload)
    return prefix + crypto_aead_chacha20poly1305_ietf_encrypt(b"".join(parts), prefix, prefix[_NONCE], key)


def read_sender_tag(data: bytes) -> bytes:
    """Return the sender tag, which has the same offset in every protocol version. It is not authenticated."""
    return data[_SENDER_TAG]


def is_file_datagram(data: bytes) -> bool:
    """Return `Header.is_file`, without validating the datagram."""
    return len(data) > 1 and bool(data[1] & _IS_FILE)


def parse_header(data: bytes) -> Header:
    """Read the header, which is not yet authenticated."""
    if not _HEADER.size <= len(data) <= MAX_DATAGRAM_BYTES:
        raise RefusalError("malformed", f"length {len(data)} is outside [{_HEADER.size}, {MAX_DATAGRAM_BYTES}]")
    version, flags, sender_tag, boot_id, counter = _HEADER.unpack_from(data)
    if version != PROTOCOL_VERSION:
        raise RefusalError(
            "protocol_version",
            f"protocol version is {version}, expected {PROTOCOL_VERSION}; "
            "the link stays down until both nodes run a release with the same version",
        )
    if len(data) < ENVELOPE_BYTES:
        raise RefusalError("malformed", f"length {len(data)} is below the {ENVELOPE_BYTES} bytes of an envelope")
    introduction = sender_id = None
    is_bare = bool(flags & _HAS_INTRODUCTION and flags & _IS_BARE)
    if flags & _HAS_INTRODUCTION:
        if len(data) < (BARE_INTRODUCTION_BYTES if is_bare else ENVELOPE_BYTES + INTRODUCTION_BYTES):
            raise RefusalError("malformed", f"length {len(data)} is too short for an introduction")
        if is_bare and data[BARE_INTRODUCTION_BYTES - 1 :] != b"\0":
            sender_id = data[BARE_INTRODUCTION_BYTES:].decode(errors="replace")
            if compute_sender_tag(sender_id) != sender_tag:
                raise RefusalError("malformed", f"the id {sender_id!a:.80} of a link request does not match its tag")
        introduction = Introduction(*_INTRODUCTION.unpack_from(data, _HEADER.size))
    clock_state = (flags & _CLOCK_STATE_MASK) >> _CLOCK_STATE_SHIFT
    if clock_state >= len(ClockState):
        raise RefusalError("malformed", f"flags {flags:#04x} are invalid")
    marks = bool(flags & _IS_ACKNOWLEDGING), bool(flags & _IS_FILE), is_bare, bool(flags & _IS_RELINKING)
    return Header(sender_tag, boot_id, counter, ClockState(clock_state), introduction, sender_id, *marks)


def open_datagram(data: bytes, header: Header, key: bytes) -> Packet:
    """Authenticate, decrypt and decode a datagram whose header is `header`."""
    prefix_bytes = _HEADER.size + (INTRODUCTION_BYTES if header.introduction else 0)
    try:
        body = crypto_aead_chacha20poly1305_ietf_decrypt(data[prefix_bytes:], data[:prefix_bytes], data[_NONCE], key)
    except CryptoError:
        raise RefusalError("authentication", "the authentication tag is invalid") from None
    ticks_offset = BOOT_PREFIX_BYTES + _TIME_BYTES
    time = int.from_bytes(body[BOOT_PREFIX_BYTES:ticks_offset], signed=True) / _TIME_UNITS_PER_ROUND
    tick, echoed_tick = _TICKS.unpack_from(body, ticks_offset)
    return Packet(body[:BOOT_PREFIX_BYTES], time, tick, echoed_tick, _parse_frames(body, ticks_offset + _TICKS.size))


def open_captured_datagram(data: bytes, sender: Identity, receiver: Identity) -> Packet:
    """Open a datagram as an observer who holds both identities. A bare introduction has no time and no frames."""
    header = parse_header(data)
    if header.is_bare:
        return Packet(b"", -inf, 0, 0, ())
    return open_datagram(data, header, derive_link_keys(receiver, sender.public_key_bytes).receive_key)


def _parse_frames(body: bytes, offset: int) -> list[Frame]:
    frames = []
    while offset < len(body):
        start = offset + FRAME_HEADER_BYTES
        frame_type, length = divmod(int.from_bytes(body[offset:start]), 1 << _FRAME_LENGTH_BITS)
        offset = start + length
        if offset > len(body):
            raise RefusalError("malformed", f"invalid frame with type {frame_type} and length {length}")
        if frame_type in _FRAME_TYPES:
            frames.append((_FRAME_TYPES[frame_type], body[start:offset]))
    return frames
