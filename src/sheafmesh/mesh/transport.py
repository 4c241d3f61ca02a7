"""Links, the clock and the outbox behind one send and receive interface."""

import logging
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial
from itertools import count
from math import floor

from sheafmesh.config import NodeConfig
from sheafmesh.mesh import wire
from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.clock import MeshClock
from sheafmesh.mesh.discovery import Discovery
from sheafmesh.mesh.links import MAX_EXTRA_HELLOS_PER_ROUND, Delivery, Link, LinkTable
from sheafmesh.mesh.outbox import Item, Outbox
from sheafmesh.mesh.paths import PATH_FRAME_BYTES, PathMessageKind, decode_path_message, encode_path_frame
from sheafmesh.mesh.quotas import ReplyLimiter
from sheafmesh.mesh.refusals import RefusalError
from sheafmesh.mesh.revocation import RevocationSet
from sheafmesh.mesh.roots import ROOT_FRAME_BYTES

_logger = logging.getLogger(__name__)

# Hellos are sent in mid-round, when this round's entries have passed, so that their beacons repair what was lost.
_HELLO_PHASE = 0.5
# An outbox destination is a peer id, or `id@address` for a datagram that does not go to the link's address.
_ADDRESS_SEPARATOR = "@"
# Files are paced at this multiple of their budget's mean rate, and take at most this share of the uplink.
_FILE_RATE_FACTOR = 1.5
_FILE_UPLINK_SHARE = 0.5
_LINK_FRAME_TYPES = {wire.FrameType.PATH, wire.FrameType.ROOT, wire.FrameType.FRAGMENT, wire.FrameType.PADDING}


class Transport:
    """Sends and delivers nothing for one round after boot, so that a restart cannot double a round's budget."""

    def __init__(
        self, config: NodeConfig, link_table: LinkTable, clock: MeshClock, max_link_count: int, now: float
    ) -> None:
        self._node_id = config.id
        self._fleet = config.fleet
        self._clock = clock
        self.silent_until = now + config.fleet.round_seconds
        self._extra_hello_counts: Counter[tuple[str, bool]] = Counter()
        self._requested_hellos: list[tuple[str, bool]] = []
        self._hello_at = self.silent_until
        self._probe_tokens = count()
        # The peers whose configured addresses are probed also while their links are up.
        self.unvalidated_peer_ids: set[str] = set()
        self.discovery = Discovery(config, link_table, max_link_count)
        self.link_table = link_table
        self.revocations = RevocationSet(config, link_table, self._send_revocation_payload)
        header_bytes = wire.get_network_header_bytes(config.listen_address)
        self.outbox = Outbox(config.fleet.budget_bytes, config.fleet.round_seconds, config.uplink_kbps, header_bytes)
        self.file_outbox = self.outbox
        if (file_bytes := config.fleet.file_budget_bytes) is not None:
            mean_kbps = 8 * file_bytes / config.fleet.round_seconds / 1000
            file_kbps = min(_FILE_RATE_FACTOR * mean_kbps, _FILE_UPLINK_SHARE * config.uplink_kbps)
            self.file_outbox = Outbox(file_bytes, config.fleet.round_seconds, file_kbps, header_bytes)
        reply_bytes = header_bytes + wire.ENVELOPE_BYTES + wire.INTRODUCTION_BYTES + 2 * PATH_FRAME_BYTES
        reply_bytes += ROOT_FRAME_BYTES
        self._reply_limiter = ReplyLimiter(config.fleet, reply_bytes)

    def is_exchanging(self, now: float) -> bool:
        """Return whether updates may be sent and accepted."""
        return self._clock.is_confirmed and now >= self.silent_until

    def get_live_peers(self, now: float) -> list[str]:
        """Return the ids of the peers whose links are up."""
        return [peer_id for peer_id, link in self.link_table.links.items() if self.link_table.is_up(link, now)]

    def get_timer(self) -> float:
        """Return the monotonic second at which `take_datagrams` next has work."""
        return min(self._hello_at, self.outbox.timer, self.file_outbox.timer, self.revocations.timer)

    def request_hello(self, peer_id: str, now: float, is_introduction: bool = False) -> None:
        """Request a hello before the periodic one, at most `MAX_EXTRA_HELLOS_PER_ROUND` times per peer and round.

        With `is_introduction` it answers a datagram that may be a replay, and has the introduction and no frames.
        """
        request = (peer_id, is_introduction)
        is_due = now >= self.silent_until and self._extra_hello_counts[request] < MAX_EXTRA_HELLOS_PER_ROUND
        if is_due and request not in self._requested_hellos and (not is_introduction or self._admit_reply(now)):
            self._extra_hello_counts[request] += 1
            self._requested_hellos.append(request)

    def send_frame(self, peer_id: str, frame: wire.Frame, priority: Priority, expiry_time: float, now: float) -> None:
        """Queue a frame for one unreliable delivery before mesh time `expiry_time`."""
        self._enqueue_frame(self.outbox, peer_id, frame, priority, expiry_time, now)

    def send_file_frame(self, peer_id: str, frame: wire.Frame, expiry_time: float, now: float) -> None:
        """Queue a frame under `file_budget_bytes`, or as backlog if the fleet has none."""
        self._enqueue_frame(self.file_outbox, peer_id, frame, Priority.BULK, expiry_time, now)

    def _enqueue_frame(
        self, outbox: Outbox, peer_id: str, frame: wire.Frame, priority: Priority, expiry_time: float, now: float
    ) -> None:
        if len(frame[1]) > wire.MAX_PAYLOAD_BYTES + wire.SHEAF_ROUND_BYTES:
            raise ValueError(f"a payload of {len(frame[1])} bytes exceeds {wire.MAX_PAYLOAD_BYTES}")
        link = self.link_table.links.get(peer_id)
        if link is not None and link.keys is not None and self.is_exchanging(now):
            expiry_seconds = self._clock.get_seconds(expiry_time)
            for part in link.mtu.split_frame(frame):
                outbox.enqueue_item(
                    Item(peer_id, (part,), expiry_seconds, False, link.mtu.max_datagram_bytes), priority
                )

    def receive_frames(
        self, data: bytes, now: float, source_address: str | None = None
    ) -> tuple[str, Sequence[wire.Frame]]:
        """Return a datagram's sender and the frames to deliver, or raise `RefusalError`."""
        time = self._clock.get_time(now) if self._clock.is_confirmed else None
        delivery = self.link_table.open_datagram(data, now, source_address, time)
        peer_id, packet, peer_state, is_current, needs_reply, max_age_rounds, *_ = delivery
        for frame_type, payload in packet.frames if packet else ():
            if frame_type is wire.FrameType.ROOT and (is_current or peer_id not in self.link_table.links):
                self.discovery.roots.receive_payload(peer_id, payload)
        is_new_link = peer_id not in self.link_table.links
        if is_new_link and not self._negotiate_link(delivery, source_address, now):
            return peer_id, ()
        frames = self._update_path(self.link_table.links[peer_id], delivery, source_address, is_new_link, now)
        if needs_reply:
            self.request_hello(peer_id, now, is_introduction=not is_current)
        if packet is None:
            self._clock.observe_introduction(peer_state)
            return peer_id, ()
        was_confirmed = self._clock.is_confirmed
        self._clock.observe_peer_time(packet.time, peer_state, max_age_rounds, now)
        if self._clock.is_confirmed and not was_confirmed:
            self._hello_at = max(now, self.silent_until)
        if not frames or not self.is_exchanging(now):
            return peer_id, ()
        if not is_current:
            raise RefusalError("old_incarnation", f"peer {peer_id!r} addressed an earlier boot of this node")
        if delivery.is_stale:
            limit_rounds = self._fleet.max_stale_rounds
            raise RefusalError("stale", f"a datagram from peer {peer_id!r} may be more than {limit_rounds} rounds old")
        link = self.link_table.links[peer_id]
        link.mtu.largest_received_bytes = max(link.mtu.largest_received_bytes, len(data))
        return peer_id, list(self._handle_link_frames(link, frames, now))

    def _handle_link_frames(self, link: Link, frames: Sequence[wire.Frame], now: float) -> Iterator[wire.Frame]:
        """Reassemble the fragments, and yield the frames that the transport does not consume."""
        for frame in frames:
            match link.mtu.receive_fragment(frame[1]) if frame[0] is wire.FrameType.FRAGMENT else frame:
                case (wire.FrameType.REVOCATION, payload):
                    self.revocations.receive_payload(link.peer.id, payload, now)
                case (wire.FrameType.MTU, payload):
                    link.mtu.receive_report(payload, now / self._fleet.round_seconds)
                case (frame_type, payload) if frame_type not in _LINK_FRAME_TYPES:
                    yield frame_type, payload

    def has_hellos_due(self, now: float) -> bool:
        """Return whether `queue_hellos` must be called."""
        return now >= self._hello_at or bool(self._requested_hellos)

    def queue_hellos(
        self,
        get_beacon: Callable[[str], bytes],
        get_report: Callable[[str], bytes],
        control: Mapping[wire.FrameType, bytes],
        now: float,
    ) -> None:
        """Queue the hellos that are due, with the engine's beacon, the readiness report and the `control` payloads.

        The report goes only to a peer that this node hears, since catch-up needs both directions of a link.
        """
        time = self._clock.get_time(now)
        hellos, self._requested_hellos = self._requested_hellos, []
        link_requests, mtu_reports = [], {}
        if now >= self._hello_at:
            self._hello_at = self._clock.get_seconds(floor(time - _HELLO_PHASE + 0.25) + 1 + _HELLO_PHASE)
            self._extra_hello_counts.clear()
            self.revocations.start_round()
            self.discovery.release_links(now)
            link_requests = self.discovery.select_candidates(now)
            link_requests += self.discovery.select_silent_peers(now, self.silent_until)
            hellos = [(peer_id, False) for peer_id in self.link_table.links] + hellos
            for peer_id, active in self.link_table.links.items():
                mtu_reports[peer_id] = active.mtu.take_report()
                if self.link_table.is_up(active, now):
                    for probe in active.mtu.take_probes():
                        self.outbox.enqueue_item(Item(peer_id, (probe,), self._hello_at, False, 0), Priority.BULK)
                    if peer_id in self.unvalidated_peer_ids:
                        self._send_probe(active, active.peer.address, True, now)
                elif active.path.address != active.peer.address:
                    self._send_probe(active, active.peer.address, True, now)
        root_payload = self.discovery.roots.encode_payload(now)
        for peer_id in dict(hellos):
            link = self.link_table.links.get(peer_id)
            if link is not None:
                payloads = {
                    wire.FrameType.SYNC: get_beacon(peer_id),
                    wire.FrameType.READINESS: get_report(peer_id) if self.link_table.is_up(link, now) else b"",
                    wire.FrameType.REVOCATION: self.revocations.digest_payload,
                    wire.FrameType.ROOT: root_payload if self.discovery.roots.is_announced(link) else b"",
                    wire.FrameType.MTU: mtu_reports.get(peer_id, b""),
                    **control,
                }
                has_frames = (peer_id, False) in hellos and link.is_established and self.is_exchanging(now)
                frames = [frame for frame in payloads.items() if frame[1] and has_frames]
                needs_introduction = (peer_id, True) in hellos or self.link_table.needs_introduction(link, now)
                max_bytes = link.mtu.max_datagram_bytes
                item = Item(peer_id, frames, now + self._fleet.round_seconds, needs_introduction, max_bytes)
                is_oversized = item.byte_count > max_bytes - wire.ENVELOPE_BYTES
                self.outbox.enqueue_item(replace(item, frames=()) if is_oversized else item, Priority.CONTROL)
                for frame in frames if is_oversized else ():
                    if len(frame[1]) <= wire.MAX_PAYLOAD_BYTES:
                        self.send_frame(peer_id, frame, Priority.CONTROL, time + 1, now)
        for destination in map(_ADDRESS_SEPARATOR.join, link_requests):
            self.outbox.enqueue_item(Item(destination, (), now + self._fleet.round_seconds, True), Priority.CONTROL)

    def take_datagrams(self, now: float) -> list[tuple[bytes, str]]:
        """Return the datagrams that the budget and the uplink allow now, with their addresses."""

        def seal_frames(
            destination: str, frames: Sequence[wire.Frame], has_introduction: bool, is_file: bool = False
        ) -> tuple[bytes, str] | None:
            peer_id, _, address = destination.partition(_ADDRESS_SEPARATOR)
            link = self.link_table.get_link(peer_id) if has_introduction else self.link_table.links.get(peer_id)
            if link is None or (link.keys is None and not has_introduction):
                return None
            time, clock_state = self._clock.get_time(now), self._clock.get_announced_state(now)
            datagram = self.link_table.seal_datagram(
                link,
                frames,
                time,
                clock_state,
                has_introduction,
                now,
                is_file,
                is_link_request=bool(address) and not frames,
            )
            link.mtu.record_sent_datagram(len(datagram))
            return datagram, address or link.path.address

        if now >= self.revocations.timer:
            self.revocations.send_answers(now)
        datagrams = self.outbox.take_datagrams(now, seal_frames)
        if self.file_outbox is not self.outbox:
            datagrams += self.file_outbox.take_datagrams(now, partial(seal_frames, is_file=True))
        return datagrams

    def _send_revocation_payload(self, peer_id: str, payload: bytes, now: float) -> None:
        link = self.link_table.links.get(peer_id)
        if link is not None and self.link_table.is_up(link, now):
            frame = (wire.FrameType.REVOCATION, payload)
            self.send_frame(peer_id, frame, Priority.CONTROL, self._clock.get_time(now) + 1, now)

    def _negotiate_link(self, delivery: Delivery, source_address: str | None, now: float) -> bool:
        """Handle a datagram on a link that is on standby, and return whether the link has become active."""
        link = self.link_table.get_link(delivery.peer_id)
        if link is None or now < self.silent_until:
            return False
        frames = delivery.packet.frames if delivery.packet else ()
        tokens = dict(decode_path_message(data) for kind, data in frames if kind is wire.FrameType.PATH)
        is_response = delivery.is_current and PathMessageKind.RESPONSE in tokens
        is_outgoing = self.discovery.is_outgoing(link, delivery.request_boot_id is not None, is_response, now)
        if not self.discovery.may_activate_link(link, is_outgoing, now):
            return False
        is_offered = tokens.get(PathMessageKind.OFFER) == int.from_bytes(self.link_table.boot_id)
        is_offered |= self.link_table.is_up(link, now) or (delivery.is_current and bool(tokens))
        is_accepted = is_offered and is_outgoing
        if is_response and self._accept_path_response(link, tokens[PathMessageKind.RESPONSE], source_address, now):
            is_accepted |= source_address in (None, link.path.address)
        # The mesh clocks may differ until the link is active, so only the echoed tick gives the age.
        if is_accepted and not (delivery.is_current and floor(delivery.max_age_rounds) > self._fleet.max_stale_rounds):
            self.discovery.activate_link(link, is_outgoing, now)
            self.request_hello(link.peer.id, now)
            return True
        self._send_probe(
            link, source_address or link.path.address, True, now, delivery.is_replay, delivery.request_boot_id
        )
        return False

    def _update_path(
        self, link: Link, delivery: Delivery, source_address: str | None, is_new_link: bool, now: float
    ) -> list[wire.Frame]:
        """Handle a datagram's path frames and its source address, and return its other frames."""
        frames, old_address = [], link.path.address
        for frame in delivery.packet.frames if delivery.packet else ():
            if frame[0] is not wire.FrameType.PATH:
                frames.append(frame)
                continue
            kind, token = decode_path_message(frame[1])
            if kind is PathMessageKind.CHALLENGE:
                # Either address may be the only one that works: both ends may have moved, or a relay may be one-way.
                for address in dict.fromkeys((link.path.address, source_address or link.path.address)):
                    if delivery.is_current or is_new_link or self._admit_reply(now):
                        self._send_path_frames(link, address, [encode_path_frame(PathMessageKind.RESPONSE, token)], now)
            elif kind is PathMessageKind.RESPONSE and delivery.is_current:
                self._accept_path_response(link, token, source_address, now)
        if source_address is not None and delivery.is_current:
            link.path.follow_peer(source_address, now / self._fleet.round_seconds)
        if link.path.address != old_address:
            _logger.info(
                "node %s: peer %s moved from %s to %s", self._node_id, link.peer.id, old_address, link.path.address
            )
            self.request_hello(link.peer.id, now)
        is_possible_replay = not delivery.is_current and self.link_table.is_receiving(link, now)
        if source_address is not None and source_address != link.path.address and not is_possible_replay:
            # A peer that sends its introduction does not hear this node.
            self._send_probe(
                link, source_address, delivery.has_introduction or not link.is_acknowledged, now, delivery.is_replay
            )
        return frames

    def _accept_path_response(self, link: Link, token: int, source_address: str | None, now: float) -> bool:
        if is_validated := link.path.accept_response(token, now / self._fleet.round_seconds, source_address):
            self._reply_limiter.record_response(source_address or link.path.address)
        return is_validated

    def _admit_reply(self, now: float) -> bool:
        """All links open in the first round of sending, which has no quota."""
        return now < self.silent_until + self._fleet.round_seconds or self._reply_limiter.admit_reply(now)

    def _send_probe(
        self,
        link: Link,
        address: str,
        is_repeatable: bool,
        now: float,
        is_replay: bool = False,
        request_boot_id: bytes | None = None,
    ) -> None:
        token, monotonic_rounds = next(self._probe_tokens), now / self._fleet.round_seconds
        is_due = now >= self.silent_until and link.path.is_probe_due(address, is_repeatable, monotonic_rounds)
        is_active = link.peer.id in self.link_table.links
        if is_due and self._reply_limiter.admit_probe(address, is_active, now, is_replay):
            is_up = is_active and self.link_table.is_up(link, now)
            link.path.admit_probe(token, address, is_repeatable, monotonic_rounds, is_up)
            frames = [encode_path_frame(PathMessageKind.CHALLENGE, token)]
            if request_boot_id is not None:
                frames.append(encode_path_frame(PathMessageKind.OFFER, int.from_bytes(request_boot_id)))
                frames.append((wire.FrameType.ROOT, self.discovery.roots.encode_payload(now)))
                self.discovery.record_offer(link, now)
            self._send_path_frames(link, address, frames, now)

    def _send_path_frames(self, link: Link, address: str, frames: Sequence[wire.Frame], now: float) -> None:
        """The introduction goes with it, because the peer may have restarted."""
        if now >= self.silent_until:
            destination = link.peer.id + _ADDRESS_SEPARATOR + address
            item = Item(destination, frames, now + self._fleet.round_seconds, True)
            self.outbox.enqueue_item(item, Priority.CONTROL)
