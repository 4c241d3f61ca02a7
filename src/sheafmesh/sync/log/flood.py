"""The downward half of a round: a new entry floods the mesh, and its path becomes the tree for the sums.

A node fetches the greatest head that its neighbours announce, and then announces it in turn, to a few neighbours at a
time. The neighbours that had the head earlier, or over a shorter path, are its *upstream*, so there is no routing
table to repair. A node admits a child only if the entry fits in its budget, and otherwise stays
silent, so that the child asks another announcer. A node without the sensor fetches a head only if a neighbour may
lack it. From a busy source it first fetches only the header, and the entry if a child asks for it.
"""

import random
from collections.abc import Iterable
from math import ceil, floor, inf

from sheafmesh.mesh.budget import Priority
from sheafmesh.sync.log.blob import Blob
from sheafmesh.sync.log.channel import Channel, estimate_message_bytes
from sheafmesh.sync.log.entry import Entry, Kind, ObjectKey
from sheafmesh.sync.log.messages import Announcement, Chunk, DeletionReport, Request
from sheafmesh.sync.log.parameters import ELECTION, FLOOD
from sheafmesh.sync.log.route import extend_path
from sheafmesh.sync.log.state import FloodPosition, LogState, Role, compute_max_transit_rounds
from sheafmesh.sync.log.store import ObjectStore, put_item
from sheafmesh.sync.log.timeout import PartitionTimeout
from sheafmesh.sync.log.upload import Upload, Uploader


class Flood:
    """Tracks the neighbours' heads and requests, and passes this node's head on."""

    def __init__(
        self,
        modality: int,
        state: LogState,
        channel: Channel,
        store: ObjectStore,
        uploader: Uploader,
        generator: random.Random,
    ) -> None:
        self.timeout = PartitionTimeout()
        self.announcements: dict[str, Announcement] = {}
        self.uploads = uploader.uploads[modality] = dict[str, Upload]()
        self._uploader = uploader
        self._modality = modality
        self._state = state
        self._channel = channel
        self._store = store
        self._generator = generator
        self._unannounced_peers: list[str] = []
        self._told_peers: set[str] = set()
        self._arrival_peers: set[str] = set()  # The live neighbours when the head arrived.
        self._batch_time = inf
        self._expired_key: ObjectKey | None = None

    def receive_announcement(self, peer_id: str, announcement: Announcement, time: float) -> None:
        """Remember a neighbour's head, unless a later announcement has overtaken this one."""
        known = self.announcements.get(peer_id)
        order = self._store.order
        if known and announcement.round == known.round and order.is_preferred(known.summary, announcement.summary):
            return
        put_item(self.announcements, peer_id, announcement, FLOOD.max_neighbor_count)
        position, head = self._state.position, self._state.position.head
        is_closer = announcement.key == head.key and announcement.path_delay < position.path_delay
        if is_closer and peer_id not in position.upstream:
            position.upstream += (peer_id,)
        is_growing = time > announcement.round > head.fields.round + ELECTION.min_partition_timeout_rounds
        if is_growing and order.is_preferred(head.summary, announcement.summary):
            # A lesser branch is growing next to this node, so waiting for an outage to end delays their agreement.
            self.timeout.restore_minimum()

    def send_deletions(self, peer_ids: Iterable[str], time: float) -> None:
        """Send each neighbour the deletion records that the ledger of its announced head has not applied."""
        for peer_id in peer_ids:
            if records := self.announcements[peer_id].ledger.list_unapplied(self._store.order.deletions):
                self._channel.send_message(peer_id, DeletionReport(self._modality, records), time)

    def spread_deletions(self, time: float) -> None:
        """Pass new deletion records to the live neighbours on other branches. This branch's entries carry them."""
        term_id, live_ids = self._state.position.head.term_id, self._channel.port.get_live_peers()
        peer_ids = (peer for peer, head in self.announcements.items() if head.term_id != term_id and peer in live_ids)
        self.send_deletions(peer_ids, time)

    def list_greater_announcers(self, time: float) -> list[str]:
        """Return the neighbours that have announced an unexpired head above this node's."""
        own, max_age = self._state.position.head, self.timeout.rounds + FLOOD.expiry_margin_rounds
        peer_ids = []
        for peer_id, head in self.announcements.items():
            if head.term_id == own.term_id and head.entry_index <= own.index:
                continue
            is_current = -max_age < time - head.round < max_age + compute_max_transit_rounds(head.path_delay)
            is_current &= head.key != self._expired_key
            if is_current and self._store.order.is_preferred(head.summary, own.summary):
                peer_ids.append(peer_id)
        return peer_ids

    def is_head_extended(self) -> bool:
        """Return whether a neighbour has announced a later, unexpired entry of the head's term."""
        head = self._state.position.head
        announcements = (item for item in self.announcements.values() if item.key != self._expired_key)
        return any(item.term_id == head.term_id and item.entry_index > head.index for item in announcements)

    def list_announcers(self, key: ObjectKey) -> list[str]:
        """Return the neighbours whose head is the entry with this key."""
        _, term_id, index = key
        heads = self.announcements.items()
        return [peer_id for peer_id, head in heads if head.entry_index == index and head.term_id == term_id]

    def list_followers(self) -> list[str]:
        """Return the neighbours whose head is this node's, or a later entry of its term."""
        head, items = self._state.position.head, self.announcements.items()
        return [peer_id for peer_id, item in items if item.term_id == head.term_id and item.entry_index >= head.index]

    def list_uninformed_peers(self, key: ObjectKey) -> list[str]:
        """Return the live neighbours that have not announced the head with this key."""
        announcers = self.list_announcers(key)
        return [peer_id for peer_id in self._channel.port.get_live_peers() if peer_id not in announcers]

    def get_expiry_time(self) -> float:
        """Return when the head expires, unless it is extended first."""
        position = self._state.position
        head_time = position.timeout_start_time - min(position.outage_rounds, FLOOD.max_head_age_at_arrival_rounds)
        lifetime_rounds = self.timeout.get_remaining_rounds(position) + FLOOD.expiry_margin_rounds
        lifetime_rounds += self._channel.estimate_stall_rounds(position.depth)
        return head_time + lifetime_rounds if position.is_flooded else inf

    def record_expiry(self) -> None:
        """Refuse the present head from now on. Neighbours that got it later would otherwise pass it back."""
        self._expired_key = self._state.position.head.key

    def create_position(self, entry: Entry, parent_id: str, time: float) -> FloodPosition | None:
        """Return this node's position below the neighbours that announced `entry`; None if none did or it expired."""
        announcers = self.list_announcers(entry.key)
        announcers.sort(key=lambda peer_id: (peer_id != parent_id, self.announcements[peer_id].path_delay))
        if not announcers or entry.key == self._expired_key:
            return None
        parent = self.announcements[announcers[0]]
        holder_depth = parent.holder_depth + (self._state.role is not Role.RELAY)
        return FloodPosition(
            entry,
            time,
            parent.depth + 1,
            holder_depth,
            self._channel.add_hop_delay(parent.path_delay, entry),
            tuple(announcers),
            fetch_depth=parent.fetch_depth + 1,
            one_way_rounds=parent.one_way_rounds,
            path=extend_path(self._state.node_id, entry, parent.path),
        )

    def create_announcement(self, peer_id: str, is_pushed: bool = False) -> Announcement:
        """Describe the head to a neighbour."""
        position, head, upload = self._state.position, self._state.position.head, self.uploads.get(peer_id)
        request_round = head.fields.round
        if upload and head.key in upload.standing_keys:
            parent = self._store.get_header(head.fields.parent)
            request_round = floor(upload.request_time) + (ceil(parent.fields.extra_step_rounds) if parent else 0)
        return Announcement(
            self._modality,
            head.term_id,
            head.index,
            head.fields.origin,
            head.fields.ledger,
            head.fields.support,
            head.fields.term,
            head.fields.round,
            position.depth,
            position.holder_depth,
            position.path_delay,
            0 if self._store.has_object(head.key) else position.fetch_depth,
            self._state.is_at_head,
            is_pushed,
            max(position.one_way_rounds, head.fields.round - request_round),
            position.path,
            self._channel.is_busy(),
        )

    def is_announceable(self, peer_id: str) -> bool:
        """Return whether a neighbour may hear of the head.

        A head from the disk may be out of date. A node that moves must not carry a cut-off sequencer's entries to the
        majority: their timeouts would never end, and their sums could not return.
        """
        position = self._state.position
        is_carried = peer_id not in self._arrival_peers and position.head.fields.lacks_most_holders
        return position.is_flooded and not (is_carried and position.upstream)

    def is_known_to(self, peer_id: str) -> bool:
        """Return whether a neighbour has the head. A busy node assumes that of each neighbour that it has told."""
        position = self._state.position
        if peer_id in position.finished_peers or peer_id in self.list_announcers(position.head.key):
            return True
        return (peer_id in self._told_peers or peer_id in position.served_peers) and self._channel.is_busy()

    def spread_head(self, time: float) -> None:
        """Push a new head to the neighbours whose requests include it, and begin to announce it to the others."""
        position, key = self._state.position, self._state.position.head.key
        self._unannounced_peers = peer_ids = self.list_uninformed_peers(key) if position.is_flooded else []
        self._arrival_peers = set(self._channel.port.get_live_peers())
        self._uploader.record_position(self._modality, position)
        self._generator.shuffle(peer_ids)
        peer_ids.sort(key=lambda peer_id: peer_id in self.announcements and not self.announcements[peer_id].is_at_head)
        for peer_id, upload in sorted(self.uploads.items(), key=lambda item: not item[1].request.is_essential):
            if time > upload.request_time + FLOOD.standing_entry_count:
                del self.uploads[peer_id]
                continue
            upload.follow_term(position.head)
            if position.is_flooded and key in upload.pending and peer_id not in position.upstream:
                upload.credit_bytes = max(upload.credit_bytes, len(position.head.data))
                self._admit_request(peer_id, key, time, upload.request.is_essential or upload.pending[key] != -1)
                upload.announcement = self.create_announcement(peer_id, True) if key in upload.pending else None
        self._batch_time, self._told_peers = self._compute_announcement_time(time), set()

    def announce_batch(self, time: float) -> float:
        """Announce the head to the next few neighbours if one can be admitted, and return when to do so again."""
        if time >= self._batch_time:
            position = self._state.position
            announcers = self.list_announcers(position.head.key)
            peer_ids = [peer for peer in self._unannounced_peers if peer not in announcers]
            self._batch_time = time + FLOOD.budget_poll_rounds
            if peer_ids and (
                self._can_admit(time) or time > position.arrival_time + FLOOD.max_announcement_delay_rounds
            ):
                for peer_id in peer_ids[: FLOOD.batch_size]:
                    self._announce_head(peer_id, time)
                peer_ids = peer_ids[FLOOD.batch_size :]
                self._batch_time = time + FLOOD.batch_timeouts * self._channel.compute_timeout()
            self._unannounced_peers, self._batch_time = peer_ids, self._batch_time if peer_ids else inf
        return self._batch_time

    def receive_request(self, peer_id: str, request: Request, time: float) -> None:
        """Replace a neighbour's request."""
        position, key = self._state.position, self._state.position.head.key
        upload = self.uploads.get(peer_id) or Upload(self._store, request)
        was_pending = key in upload.pending
        put_item(self.uploads, peer_id, upload, FLOOD.max_neighbor_count).replace_request(request, self._channel, time)
        # Chunks that wait for the budget are the answer. Answers that took it from them would cause more polls.
        is_idle = self._channel.has_spare_bytes(0, time)
        is_blocked = bool(upload.pending) and upload.credit_bytes <= 0
        if (
            request.needs_answer
            and self.is_announceable(peer_id)
            and (is_blocked or (is_idle and upload.find_chunk(time) is None))
        ):
            self._channel.send_message(peer_id, self.create_announcement(peer_id), time)
        head_key = next((other for other in (key, (Kind.HEADER, *key[1:])) if other in upload.pending), None)
        if head_key is None and was_pending:
            position.served_peers.discard(peer_id)
        if head_key not in (None, upload.admitted_key):
            self._admit_request(peer_id, head_key, time, is_forced=not 0 < request.attempt < FLOOD.forcing_attempt)

    def is_snapshot_requested(self, time: float) -> bool:
        """Return whether a holder below needs a new snapshot. Unlike a survey, a request outlasts a link's outage."""
        return any(upload.request.needs_snapshot and upload.is_open(time) for upload in self.uploads.values())

    def _compute_announcement_time(self, time: float) -> float:
        """Return when the pushes of a new head have left. Announcements would otherwise delay them on the uplink."""
        position, channel = self._state.position, self._channel
        push_bytes = len(position.served_peers) * estimate_message_bytes(len(position.head.fields.factor))
        return time + min(push_bytes / channel.uplink_bytes_per_round, FLOOD.max_announcement_delay_rounds)

    def _announce_head(self, peer_id: str, time: float) -> None:
        """The chunks of a broadcast entry precede its announcement, which then causes no request."""
        head, channel, priority = self._state.position.head, self._channel, Priority.CONTROL
        if head.fields.is_broadcast and not head.is_header and not channel.is_busy():
            blob, priority = Blob.split_data(head.data), Priority.ENTRY
            for index, data in blob.chunks.items():
                chunk = Chunk(self._modality, head.key, blob.checksum, index, blob.chunk_count, 0, data)
                channel.send_message(peer_id, chunk, time, priority)
        self._told_peers.add(peer_id)
        channel.send_message(peer_id, self.create_announcement(peer_id), time, priority)

    def _admit_request(self, peer_id: str, key: ObjectKey, time: float, is_forced: bool) -> None:
        """Send the head to a child before any backlog. Drop its request if that does not fit, unless `is_forced`."""
        position, upload = self._state.position, self.uploads[peer_id]
        if not (is_forced or self._can_admit(time)):
            del upload.pending[key]
            return
        self._unannounced_peers = [other_id for other_id in self._unannounced_peers if other_id != peer_id]
        upload.admitted_key = key
        if key[0] is Kind.ENTRY:
            position.served_peers.add(peer_id)
            upload.admission_time = time

    def _can_admit(self, time: float) -> bool:
        """Return whether one more entry fits in this round's share of the budget, and behind the unsent ones."""
        fields = self._state.position.head.fields
        message_bytes = estimate_message_bytes(max(len(fields.factor), fields.next_factor_bytes))
        round_count, unsent_count = self._uploader.count_admitted_heads(time)
        round_bytes = (1 + round_count) * estimate_message_bytes(len(fields.factor))
        is_in_share = round_bytes <= FLOOD.entry_fraction * self._channel.budget_bytes
        return is_in_share and self._channel.has_spare_bytes((1 + unsent_count) * message_bytes, time)
