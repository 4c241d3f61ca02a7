"""Authenticated links between incarnations of nodes.

Invariants:
- A peer's key is used only after the fleet authority's signature on it has been verified, and until it is revoked.
- A datagram is *current* if it names this node's boot id and comes from the peer's latest incarnation.
  Only a current datagram's frames are delivered, and each at most once.
- A link is *up* while the peer's datagrams are current, are not stale, and acknowledge this node's.
- A nonce is never reused: the counter covers all links and the boot id is new at each start.

There is no handshake state to lose. Every datagram names the last boot id heard from its receiver. Hellos carry the
sender's certificate until the receiver names the sender's boot id in return, and again when the receiver is silent.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from enum import StrEnum
from math import floor, inf
from typing import NamedTuple

from sheafmesh.config import FleetDefinition, Peer
from sheafmesh.mesh import wire
from sheafmesh.mesh.clock import ClockState
from sheafmesh.mesh.identity import Identity, LinkKeys, derive_link_keys, is_certified
from sheafmesh.mesh.mtu import PathMtu
from sheafmesh.mesh.paths import HELLO_TIMEOUT_ROUNDS, LINK_TIMEOUT_ROUNDS, Path
from sheafmesh.mesh.refusals import RefusalError
from sheafmesh.mesh.ticks import PeerClock, compute_max_age_rounds, compute_tick

MAX_EXTRA_HELLOS_PER_ROUND = 4  # What a new link takes if both ends open it at once.
# Half of the counter's range. The rest lasts for months.
REKEY_DATAGRAM_COUNT = 2**31
_REPLAY_WINDOW_SIZE = 4096
_MAX_INCARNATION_COUNT = 8
_MAX_STANDBY_GUEST_COUNT = 64


@dataclass(slots=True)
class ReplayWindow:
    """The counters seen from one incarnation; bit i of `bitmap` stands for `highest - i`."""

    highest: int = 0
    bitmap: int = 0

    def admit_counter(self, counter: int) -> bool:
        """Record `counter`, and return whether it is new and inside the window."""
        if counter > self.highest:
            shift = min(counter - self.highest, _REPLAY_WINDOW_SIZE)
            self.bitmap = (self.bitmap << shift) & ((1 << _REPLAY_WINDOW_SIZE) - 1)
            self.highest = counter
        age = self.highest - counter
        if age >= _REPLAY_WINDOW_SIZE or self.bitmap >> age & 1:
            return False
        self.bitmap |= 1 << age
        return True

    def refuse_earlier_counters(self) -> None:
        """Treat every counter below the highest as seen."""
        self.bitmap = (1 << _REPLAY_WINDOW_SIZE) - 1


class LinkRole(StrEnum):
    """Why a link exists. `mesh.discovery` manages the links of candidates and guests."""

    PEER = "peer"
    CANDIDATE = "candidate"
    GUEST = "guest"


@dataclass(slots=True)
class Link:
    """This incarnation's state for one peer. `fresh_at` is like `heard_at`, without stale datagrams and probes.

    A guest `is_relinking` from such a link request until it loses its slot.
    """

    peer: Peer
    path: Path
    role: LinkRole = LinkRole.PEER
    introduction: wire.Introduction | None = None
    keys: LinkKeys | None = None
    boot_id: bytes = bytes(8)
    is_established: bool = False
    is_acknowledged: bool = False
    is_relinking: bool = False
    heard_at: float = -inf
    fresh_at: float = -inf
    peer_time: float = -inf
    peer_clock: PeerClock | None = None
    replay_windows: dict[bytes, ReplayWindow] = field(default_factory=dict)
    mtu: PathMtu = field(default_factory=PathMtu)


class Delivery(NamedTuple):
    """An accepted datagram; `packet` is None for a bare introduction. Only a current one has a finite age bound.

    `request_boot_id` is the sender's boot id in a link request. `is_replay` marks a bare introduction that is no later
    than another of that sender. It may still be an original, after a step of the sender's clock.
    """

    peer_id: str
    packet: wire.Packet | None
    clock_state: ClockState
    is_current: bool
    needs_reply: bool
    max_age_rounds: float = inf
    has_introduction: bool = True
    is_stale: bool = False
    request_boot_id: bytes | None = None
    is_replay: bool = False


def index_peers_by_tag(node_id: str, peers: Sequence[Peer], candidates: Sequence[Peer]) -> dict[bytes, Peer]:
    """Return the peers and the other candidates by sender tag. Raise `ValueError` unless the tags tell them apart."""
    peer_ids = {peer.id for peer in peers}
    peers_by_tag: dict[bytes, Peer] = {}
    for peer in [*peers, *(candidate for candidate in candidates if candidate.id not in peer_ids)]:
        tag = wire.compute_sender_tag(peer.id)
        if peer.id == node_id:
            raise ValueError(f"peers must not contain the node's own id {peer.id!r}")
        if tag in peers_by_tag:
            raise ValueError(f"peer ids {peers_by_tag[tag].id!r} and {peer.id!r} are equal or have the same hash")
        peers_by_tag[tag] = peer
    return peers_by_tag


class LinkTable:
    """Seals and opens the datagrams of all links of one incarnation. `links` omits those on standby."""

    def __init__(
        self,
        fleet: FleetDefinition,
        fleet_digest: bytes,
        identity: Identity,
        boot_id: bytes,
        candidates: Sequence[Peer] = (),
    ) -> None:
        self._fleet = fleet
        self._candidates = {candidate.id: candidate for candidate in candidates}
        self._identity = identity
        self.boot_id = boot_id
        self._sender_tag = wire.compute_sender_tag(identity.node_id)
        self._introduction = wire.Introduction(
            identity.public_key_bytes, identity.signature, fleet_digest[-wire.FLEET_DIGEST_BYTES :]
        )
        self._counter = 0
        self._revoked_keys = {bytes.fromhex(key) for key in fleet.revoked_keys}
        self._links_by_tag: dict[bytes, Link] = {}
        self.links: dict[str, Link] = {}
        self._standby_links: dict[str, Link] = {}
        # The counter of each key's latest bare introduction. It outlives an evicted guest.
        self._introduction_counters: dict[bytes, int] = {}
        self._verify_introduction(identity.node_id, self._introduction)

    @property
    def public_key(self) -> str:
        return self._identity.public_key

    @property
    def needs_new_boot_id(self) -> bool:
        """Whether the counter, which is a part of each nonce, is nearing its limit."""
        return self._counter >= REKEY_DATAGRAM_COUNT

    def set_peers(self, peers: Sequence[Peer]) -> None:
        """Replace the peer list, keeping the state of the links that remain. A peer is neither candidate nor guest."""
        peer_ids = {peer.id for peer in peers}
        peers_by_tag = index_peers_by_tag(self._identity.node_id, peers, list(self._candidates.values()))
        kept_ids = {peer_id for peer_id, link in self.links.items() if link.role is not LinkRole.PEER}
        links_by_tag = {tag: link for tag, link in self._links_by_tag.items() if link.role is LinkRole.GUEST}
        for tag, peer in peers_by_tag.items():
            link = links_by_tag[tag] = self.get_link(peer.id) or Link(peer, Path(peer.address, peer.address))
            link.role = LinkRole.PEER if peer.id in peer_ids else LinkRole.CANDIDATE
            if link.peer != peer:
                link.peer, link.path = peer, Path(peer.address, peer.address)
        self._links_by_tag = links_by_tag
        all_links = {link.peer.id: link for link in links_by_tag.values()}
        self.links = {i: link for i, link in all_links.items() if link.role is LinkRole.PEER or i in kept_ids}
        self._standby_links = {i: link for i, link in all_links.items() if i not in self.links}

    def get_link(self, peer_id: str) -> Link | None:
        """Return the link to `peer_id`, whether active or on standby."""
        return self.links.get(peer_id) or self._standby_links.get(peer_id)

    def get_expected_ids(self) -> Collection[str]:
        """Return the ids of the active links or, if there is none, of the candidates."""
        return self.links or self._candidates

    def list_introduced_ids(self) -> list[str]:
        """Return the ids whose certificates have arrived since the boot, on active links or on standby."""
        return [link.peer.id for link in self._links_by_tag.values() if link.introduction is not None]

    def activate_link(self, link: Link) -> None:
        """Let a link on standby carry the frames of its later datagrams."""
        self.links[link.peer.id] = self._standby_links.pop(link.peer.id)
        for window in link.replay_windows.values():
            window.refuse_earlier_counters()  # A guest's earlier window may have been evicted.

    def deactivate_link(self, link: Link) -> None:
        """Put a candidate or a guest on standby."""
        self._standby_links[link.peer.id] = self.links.pop(link.peer.id)

    def revoke_keys(self, public_keys: Collection[bytes]) -> list[str]:
        """Refuse `public_keys` from now on. Return the ids that were using one, which may include this node's."""
        self._revoked_keys.update(public_keys)
        revoked_ids = [self._identity.node_id] if self._identity.public_key_bytes in public_keys else []
        for link in self._links_by_tag.values():
            if link.introduction is not None and link.introduction.public_key in public_keys:
                link.introduction, link.keys, link.is_established = None, None, False
                link.path = Path(link.peer.address, link.path.configured_address)
                revoked_ids.append(link.peer.id)
        return revoked_ids

    def is_up(self, link: Link, now: float) -> bool:
        """Return whether fresh datagrams pass in both directions of `link`."""
        return all(self._get_liveness(link, now))

    def is_receiving(self, link: Link, now: float) -> bool:
        """Return whether the latest datagram on `link` was current, and arrived recently."""
        return link.is_established and self._is_recent(link.heard_at, now)

    def needs_introduction(self, link: Link, now: float) -> bool:
        """Return whether the peer may lack this node's certificate."""
        return not link.is_established or now - link.heard_at > HELLO_TIMEOUT_ROUNDS * self._fleet.round_seconds

    def seal_datagram(
        self,
        link: Link,
        frames: Sequence[wire.Frame],
        time: float,
        clock_state: ClockState,
        has_introduction: bool,
        now: float,
        is_file: bool = False,
        is_link_request: bool = False,
    ) -> bytes:
        """Return a datagram for `link`: a bare introduction, without the frames, if the peer's key is unknown.

        A hello without frames is a link request on a link that is on standby, and with `is_link_request`.
        """
        self._counter += 1
        introduction = self._introduction if has_introduction else None
        header = wire.Header(self._sender_tag, self.boot_id, self._counter, clock_state, introduction)
        if has_introduction and not frames and (is_link_request or link.peer.id in self._standby_links):
            header = header._replace(sender_id=self._identity.node_id, is_relinking=link.role is LinkRole.PEER)
        if header.sender_id or link.keys is None:
            return wire.encode_bare_introduction(header, time, self._identity, link.peer.id)
        monotonic_rounds = now / self._fleet.round_seconds
        echoed_tick = link.peer_clock.compute_echo(monotonic_rounds) if link.peer_clock else 0
        packet = wire.Packet(
            link.boot_id[: wire.BOOT_PREFIX_BYTES], time, compute_tick(monotonic_rounds), echoed_tick, frames
        )
        header = header._replace(is_acknowledging=self._is_recent(link.fresh_at, now), is_file=is_file)
        return wire.seal_datagram(header, packet, link.keys.send_key)

    def open_datagram(
        self, data: bytes, now: float, source_address: str | None = None, time: float | None = None
    ) -> Delivery:
        """Authenticate a datagram and update its link, or raise `RefusalError`. `time` is the confirmed mesh time."""
        link = self._links_by_tag.get(wire.read_sender_tag(data)) or self._add_guest(data, source_address, now)
        try:
            return self._open_on_link(link, data, source_address, time, now)
        except RefusalError as error:
            raise RefusalError(error.reason, f"datagram from peer {link.peer.id!r}: {error}") from None

    def _is_recent(self, seconds: float, now: float) -> bool:
        return now - seconds < LINK_TIMEOUT_ROUNDS * self._fleet.round_seconds

    def _add_guest(self, data: bytes, source_address: str | None, now: float) -> Link:
        """Put the certified sender of a link request on standby. Guests that await a response are evicted last."""
        sender_tag, _, _, _, introduction, sender_id, *_ = wire.parse_header(data)
        if introduction is None or sender_id is None or source_address is None or sender_tag == self._sender_tag:
            raise RefusalError("unknown_peer", f"sender tag {sender_tag.hex()} matches no configured peer")
        self._verify_introduction(sender_id, introduction)
        guest_ids = [peer_id for peer_id, link in self._standby_links.items() if link.role is LinkRole.GUEST]
        guest_ids.sort(key=lambda i: self._standby_links[i].path.has_open_probe(now / self._fleet.round_seconds))
        for peer_id in guest_ids[: 1 - _MAX_STANDBY_GUEST_COUNT]:
            del self._standby_links[peer_id], self._links_by_tag[wire.compute_sender_tag(peer_id)]
        link = Link(Peer(id=sender_id, address=source_address), Path(source_address), LinkRole.GUEST)
        self._standby_links[sender_id] = self._links_by_tag[sender_tag] = link
        return link

    def _open_on_link(
        self, link: Link, data: bytes, source_address: str | None, time: float | None, now: float
    ) -> Delivery:
        header = wire.parse_header(data)
        introduction, keys = header.introduction or link.introduction, link.keys
        if introduction is None:
            raise RefusalError("not_introduced", "the peer's certificate has not arrived yet")
        if keys is None or introduction != link.introduction:
            self._verify_introduction(link.peer.id, introduction)
            keys = derive_link_keys(self._identity, introduction.public_key)
        if header.is_bare:
            key = introduction.public_key
            wire.verify_bare_introduction(data, key, self._identity.node_id)
            lead = (header.counter - self._introduction_counters.get(key, header.counter - 1)) % wire.COUNTER_MODULUS
            if is_latest := 0 < lead < wire.COUNTER_MODULUS // 2:
                self._introduction_counters[key] = header.counter
                link.is_relinking |= header.is_relinking
            # Anyone can replay this, so it changes nothing while the peer is heard.
            if not self.is_receiving(link, now):
                link.introduction, link.keys, link.is_established = introduction, keys, False
            boot_id = header.boot_id if header.sender_id else None
            return Delivery(
                link.peer.id,
                None,
                header.clock_state,
                False,
                is_latest,
                request_boot_id=boot_id,
                is_replay=not is_latest,
            )

        packet = wire.open_datagram(data, header, keys.receive_key)
        is_new_incarnation = header.boot_id != link.boot_id
        if is_new_incarnation and packet.time <= link.peer_time and self.is_receiving(link, now):
            raise RefusalError("old_incarnation", f"boot id {header.boot_id.hex()} has been superseded")
        window = link.replay_windows.get(header.boot_id)
        if window is None:
            window = link.replay_windows[header.boot_id] = ReplayWindow()
            if len(link.replay_windows) > _MAX_INCARNATION_COUNT:
                del link.replay_windows[next(iter(link.replay_windows))]
        is_current = packet.receiver_boot_prefix == self.boot_id[: wire.BOOT_PREFIX_BYTES]
        monotonic_rounds = now / self._fleet.round_seconds
        max_age_rounds = compute_max_age_rounds(packet.echoed_tick, monotonic_rounds) if is_current else inf
        is_stale = is_current and floor(max_age_rounds) > self._fleet.max_stale_rounds
        if time is not None and header.clock_state is ClockState.CONFIRMED:
            is_stale |= floor(time) - floor(packet.time) > self._fleet.max_stale_rounds
        if is_current and not is_stale and source_address is not None:
            link.path.record_source(source_address, monotonic_rounds)
        if not window.admit_counter(header.counter):
            raise RefusalError("duplicate", f"counter {header.counter} was seen before")
        needs_reply = False
        if header.counter == window.highest:
            old_state = self._get_liveness(link, now)
            if is_new_incarnation or link.peer_clock is None:
                link.peer_clock = PeerClock(packet.tick, monotonic_rounds)
            link.peer_clock = link.peer_clock.merge_tick(packet.tick, monotonic_rounds, max_age_rounds)
            link.introduction, link.keys, link.boot_id = introduction, keys, header.boot_id
            link.is_established, link.is_acknowledged = is_current, header.is_acknowledging
            link.heard_at, link.peer_time = now, packet.time
            # The peer sends path frames to other addresses than the rest, which may not arrive.
            is_probe = link.peer.id in self.links and any(kind is wire.FrameType.PATH for kind, _ in packet.frames)
            if not is_stale and not is_probe:
                link.fresh_at = now
            # The hello that answers a newly established link is the first that can carry a beacon.
            needs_reply = is_new_incarnation or not is_current or self._get_liveness(link, now) != old_state
        has_introduction = header.introduction is not None
        return Delivery(
            link.peer.id,
            packet,
            header.clock_state,
            is_current,
            needs_reply,
            max_age_rounds,
            has_introduction,
            is_stale,
        )

    def _get_liveness(self, link: Link, now: float) -> tuple[bool, bool, bool]:
        """Return the conditions of `is_up`. The peer gets a hello when a datagram changes one."""
        return link.is_established, link.is_acknowledged, self._is_recent(link.fresh_at, now)

    def _verify_introduction(self, node_id: str, introduction: wire.Introduction) -> None:
        public_key, signature, fleet_digest = introduction
        if not is_certified(self._fleet.authority_key, node_id, public_key, signature):
            raise RefusalError("certificate", f"this fleet's authority_key did not certify the key of {node_id!r:.80}")
        if public_key in self._revoked_keys:
            raise RefusalError("revoked", f"the key of {node_id!r} is revoked")
        if fleet_digest != self._introduction.fleet_digest:
            raise RefusalError(
                "fleet_mismatch",
                f"the fleet or model definition has digest {fleet_digest.hex()}, "
                f"expected {self._introduction.fleet_digest.hex()}",
            )
