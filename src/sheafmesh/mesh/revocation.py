"""Revoked keys, each signed by the fleet authority, and their spread through the mesh.

The set only grows, so neighbours converge on the union of theirs, whatever was lost and whoever was down:

    DIGEST    of the whole set; in each hello, and to all neighbours when the set has grown. An empty set sends none.
    BUCKETS   the answer to a digest that differs: one digest per bucket of keys
    RECORDS   the answer to that: the keys of the buckets that differ, with their signatures
    LINKS     once a round during a long exchange: the prefixes of the keys of the sender's links. The RECORDS of
              those keys precede all other answers.
"""

import hashlib
import logging
import struct
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from enum import IntEnum
from math import inf
from typing import NamedTuple

from sheafmesh.config import NodeConfig
from sheafmesh.mesh.identity import is_revocation_signed
from sheafmesh.mesh.links import MAX_EXTRA_HELLOS_PER_ROUND, LinkTable
from sheafmesh.mesh.quotas import ByteQuota
from sheafmesh.mesh.refusals import RefusalError
from sheafmesh.mesh.wire import FRAME_HEADER_BYTES, MAX_PAYLOAD_BYTES, PAYLOAD_OVERHEAD_BYTES

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class RevocationParameters:
    """journal/revocation.md gives the reasons for the values."""

    bucket_count: int = 128
    budget_fraction: float = 0.15
    """The fraction of the budget for all messages, including the digests in hellos."""
    retry_interval_rounds: float = 0.1


REVOCATION = RevocationParameters()
_BUCKETS = struct.Struct(f"!{REVOCATION.bucket_count}I")
_RECORD = struct.Struct("!32s64s")
_MAX_RECORD_COUNT = (MAX_PAYLOAD_BYTES - 1) // _RECORD.size
_MESSAGE_OVERHEAD_BYTES = PAYLOAD_OVERHEAD_BYTES + 1
_MIN_QUOTA_BYTES = _MESSAGE_OVERHEAD_BYTES + _BUCKETS.size
# A message has room for this many records under any quota, so one with fewer ends an exchange.
_MIN_FULL_RECORD_COUNT = _BUCKETS.size // _RECORD.size
_DIGEST_BYTES = 8
_PREFIX = struct.Struct("!I")
# A window can hold two periodic hellos per link.
_HELLO_DIGEST_BYTES = (2 + MAX_EXTRA_HELLOS_PER_ROUND) * (FRAME_HEADER_BYTES + 1 + _DIGEST_BYTES)


class Revocation(NamedTuple):
    """A key and the authority's signature on its revocation."""

    public_key: bytes
    signature: bytes


class _Kind(IntEnum):
    DIGEST = 0
    BUCKETS = 1
    RECORDS = 2
    LINKS = 3


class RevocationSet:
    """Enforces revocations on `link_table`. `send_payload(peer_id, payload, now)` sends on a link that is up.

    `timer` is the monotonic second at which `send_answers` next has work.
    """

    def __init__(
        self, config: NodeConfig, link_table: LinkTable, send_payload: Callable[[str, bytes, float], None]
    ) -> None:
        self._config = config
        self._table = link_table
        self._send_payload = send_payload
        self._revocations: dict[bytes, Revocation] = {}
        self._bucket_digests = [0] * REVOCATION.bucket_count
        self._answered_digests: set[tuple[str, bytes]] = set()
        self._queried_peer_ids: set[str] = set()
        self._link_prefixes: dict[str, set[int]] = {}
        self._last_sent_keys: dict[str, bytes] = {}
        # A budget that is too small for the share must not stop the spread.
        limit_bytes = max(REVOCATION.budget_fraction * config.fleet.budget_bytes, _MIN_QUOTA_BYTES)
        self._quota = ByteQuota(limit_bytes, config.fleet.round_seconds)
        self._pending_answers: dict[tuple[str, _Kind], tuple[int, ...]] = {}
        self.timer = inf
        self.digest_payload = b""

    def __len__(self) -> int:
        return len(self._revocations)

    def list_revocations(self) -> list[Revocation]:
        """Return the set, sorted by key."""
        return sorted(self._revocations.values())

    def add_revocations(self, revocations: Iterable[Revocation], now: float) -> int:
        """Enforce and announce those that are new, and return their number. One invalid signature refuses them all."""
        new = {item.public_key: item for item in revocations if item.public_key not in self._revocations}
        for public_key, signature in new.values():
            if not is_revocation_signed(self._config.fleet.authority_key, public_key, signature):
                raise RefusalError(
                    "certificate", f"this fleet's authority_key did not sign the revocation of {public_key.hex()}"
                )
        if not new:
            return 0
        self._revocations |= new
        for public_key in new:
            self._bucket_digests[_get_bucket_index(public_key)] ^= int.from_bytes(_compute_digest(public_key, 4))
        digest = _compute_digest(_BUCKETS.pack(*self._bucket_digests), _DIGEST_BYTES)
        self.digest_payload = bytes([_Kind.DIGEST]) + digest
        _logger.info("node %s: %d revoked keys, %d of them new", self._config.id, len(self), len(new))
        for node_id in self._table.revoke_keys(new):
            _logger.warning("node %s: the key of %s is revoked", self._config.id, node_id)
        for peer_id in self._table.links:
            self._send_message(peer_id, _Kind.DIGEST, digest, now)
        return len(new)

    def start_round(self) -> None:
        """Let digests be answered again, in case the answer was lost."""
        self._answered_digests.clear()
        self._queried_peer_ids.clear()
        self._last_sent_keys = {i: key for i, key in self._last_sent_keys.items() if i in self._table.links}

    def receive_payload(self, peer_id: str, payload: bytes, now: float) -> None:
        """Handle a neighbour's message, or raise `RefusalError`."""
        kind, body = payload[0] if payload else None, payload[1:]
        if kind == _Kind.DIGEST:
            if payload != self.digest_payload and (peer_id, body) not in self._answered_digests:
                self._pending_answers[peer_id, _Kind.BUCKETS] = ()
                self._answered_digests.add((peer_id, body))
        elif kind == _Kind.BUCKETS and len(body) == _BUCKETS.size:
            self._pending_answers[peer_id, _Kind.RECORDS] = _BUCKETS.unpack(body)
        elif kind == _Kind.RECORDS and len(body) % _RECORD.size == 0:
            revocations = [Revocation(*fields) for fields in _RECORD.iter_unpack(body)]
            if self.add_revocations(revocations, now) and len(revocations) == _MAX_RECORD_COUNT:
                self._pending_answers[peer_id, _Kind.BUCKETS] = ()
            if len(revocations) >= _MIN_FULL_RECORD_COUNT and peer_id not in self._queried_peer_ids:
                self._queried_peer_ids.add(peer_id)
                self._pending_answers[peer_id, _Kind.LINKS] = ()
        elif kind == _Kind.LINKS and body and len(body) % _PREFIX.size == 0:
            self._link_prefixes[peer_id] = {prefix for (prefix,) in _PREFIX.iter_unpack(body)}
        else:
            raise RefusalError("malformed", f"revocation message of kind {kind} and length {len(payload)} is invalid")
        self.send_answers(now)

    def send_answers(self, now: float) -> None:
        """Send the pending answers, those to LINKS first and the others in order, as far as the quota allows."""
        self.timer = now + REVOCATION.retry_interval_rounds * self._config.fleet.round_seconds
        for peer_id, prefixes in list(self._link_prefixes.items()):
            keys = [key for key in self._revocations if _PREFIX.unpack_from(key)[0] in prefixes]
            if keys and not self._send_keys(peer_id, keys[: self._count_records_per_message()], now):
                return
            del self._link_prefixes[peer_id]
        for (peer_id, kind), peer_digests in list(self._pending_answers.items()):
            if kind is _Kind.BUCKETS:
                is_done = self._send_message(peer_id, kind, _BUCKETS.pack(*self._bucket_digests), now)
            elif kind is _Kind.LINKS:
                is_done = self._send_links(peer_id, now)
            else:
                is_done = self._send_records(peer_id, peer_digests, now)
            if not is_done:
                return
            del self._pending_answers[peer_id, kind]
        self.timer = inf

    def _send_links(self, peer_id: str, now: float) -> bool:
        introductions = [link.introduction for other_id, link in self._table.links.items() if other_id != peer_id]
        body = b"".join(item.public_key[: _PREFIX.size] for item in introductions if item)
        return not body or self._send_message(peer_id, _Kind.LINKS, body[: _BUCKETS.size], now)

    def _send_records(self, peer_id: str, peer_digests: tuple[int, ...], now: float) -> bool:
        """Continue after the last key that the peer got, since the differing buckets may not fit in one message."""
        indices = {index for index, digest in enumerate(peer_digests) if digest != self._bucket_digests[index]}
        last_key = self._last_sent_keys.get(peer_id, b"")
        keys = [key for key in self._revocations if _get_bucket_index(key) in indices]
        if not keys:
            return True
        keys.sort(key=lambda key: (key <= last_key, key))
        del keys[self._count_records_per_message() :]
        if is_sent := self._send_keys(peer_id, keys, now):
            self._last_sent_keys[peer_id] = keys[-1]
        return is_sent

    def _send_keys(self, peer_id: str, keys: list[bytes], now: float) -> bool:
        body = b"".join(_RECORD.pack(*self._revocations[key]) for key in keys)
        return self._send_message(peer_id, _Kind.RECORDS, body, now)

    def _count_records_per_message(self) -> int:
        max_body_bytes = self._quota.limit_bytes - self._get_hello_bytes() - _MESSAGE_OVERHEAD_BYTES
        return min(_MAX_RECORD_COUNT, max_body_bytes // _RECORD.size)

    def _get_hello_bytes(self) -> int:
        """Return the part of the quota that is kept for the digests in hellos."""
        return min(len(self._table.links) * _HELLO_DIGEST_BYTES, self._quota.limit_bytes - _MIN_QUOTA_BYTES)

    def _send_message(self, peer_id: str, kind: _Kind, body: bytes, now: float) -> bool:
        if is_admitted := self._quota.admit_bytes(_MESSAGE_OVERHEAD_BYTES + len(body), now, self._get_hello_bytes()):
            self._send_payload(peer_id, bytes([kind]) + body, now)
        return is_admitted


def _get_bucket_index(public_key: bytes) -> int:
    """Buckets are ranges of keys, so that records in key order complete one bucket after another."""
    return public_key[0] * REVOCATION.bucket_count // 256


def _compute_digest(data: bytes, size_bytes: int) -> bytes:
    return hashlib.blake2b(data, digest_size=size_bytes).digest()
