"""What every node does for a modality, whether or not it has the sensor: flood entries, add sums, serve catch-up."""

import random
from collections.abc import Iterable
from math import ceil, inf

import numpy as np

from sheafmesh.sync.engine import FaultStatus, SyncContext
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.deletions import Deletion
from sheafmesh.sync.log.download import Downloader
from sheafmesh.sync.log.echo import Echo
from sheafmesh.sync.log.entry import Entry, Kind, get_hash_key
from sheafmesh.sync.log.entry_size import compute_max_factor_bytes, compute_modality_budget_bytes
from sheafmesh.sync.log.flapping import OutageCounter
from sheafmesh.sync.log.flood import Flood
from sheafmesh.sync.log.inspection import Inspector
from sheafmesh.sync.log.messages import (
    CHUNK_BYTES,
    Announcement,
    AnyMessage,
    Chunk,
    Complaint,
    DeletionReport,
    EntryQuery,
    Offer,
    Rejection,
    Release,
    Request,
    RevertOrder,
    RivalReport,
    Route,
    RouteQuery,
    SubtreeStatistics,
    SumRequest,
)
from sheafmesh.sync.log.prefetch import SnapshotPrefetcher
from sheafmesh.sync.log.quarantine import Quarantine
from sheafmesh.sync.log.revert_orders import RevertOrders
from sheafmesh.sync.log.rivals import Rivals
from sheafmesh.sync.log.snapshots import SnapshotLog, SnapshotTransfer
from sheafmesh.sync.log.state import LogState, Role
from sheafmesh.sync.log.store import ObjectStore, create_codec
from sheafmesh.sync.log.sums import Accumulator
from sheafmesh.sync.log.upload import Uploader


class Participant:
    """What a holder adds to its relay. The defaults are those of a node without the sensor."""

    def run_due_work(self, time: float) -> None:
        """Run what is due, before the relay does."""

    def get_timer(self) -> float:
        """Return the time of the next `run_due_work` call."""
        return inf

    def is_contribution_pending(self) -> bool:
        """Return whether the sum for the head should wait for this node's training."""
        return False

    def extend_statistics(self, statistics: SubtreeStatistics, time: float) -> SubtreeStatistics:
        """Return the relay's `statistics` with the holder's figures."""
        return statistics

    def handle_new_head(self, time: float) -> None:
        """React to a change of the head."""

    def handle_backlog(self, is_complete: bool, time: float) -> None:
        """React to a chunk of the holder's `own_keys`, or to any object that `is_complete` and is not a new head."""


class Relay:
    """One modality at one node. A `Holder` uses its public parts, and is its participant."""

    def __init__(
        self,
        modality: int,
        sensor: str,
        context: SyncContext,
        channel: Channel,
        uploader: Uploader,
        snapshots: SnapshotTransfer,
        time: float,
    ) -> None:
        fleet = context.config.fleet
        self.state = LogState(context.config.id, time)
        self._participant = Participant()
        self.timer = inf
        self.channel = channel
        self.generator = random.Random(f"{context.random_seed}/{sensor}")
        self.store = ObjectStore(create_codec(context.layouts[sensor]))
        noise_rng = np.random.default_rng([context.secret_seed, modality])
        # The log of another revision of the fleet has no definition here.
        input_shape = fleet.encoders[sensor].input_shape if sensor in fleet.encoders else (1,)
        self.accumulator = Accumulator(self.store, fleet.max_stale_rounds, noise_rng, input_shape)
        self._max_chunk_count = ceil((2 * self.store.codec.parameter_count + fleet.budget_bytes) / CHUNK_BYTES)
        self.flood = Flood(modality, self.state, channel, self.store, uploader, self.generator)
        self.downloader = Downloader(modality, self.state, channel, self.store, self.flood)
        self.modality, self.snapshots = modality, snapshots
        snapshots.logs[modality] = SnapshotLog(self.store, self.downloader.list_snapshot_sources, self._handle_snapshot)
        self._prefetcher = SnapshotPrefetcher(modality, self.downloader, snapshots)
        self.rivals = Rivals(self.state, channel, self.store)
        self._uploader = uploader
        self._outages = OutageCounter()
        self._greatest_factor_bytes = compute_max_factor_bytes(compute_modality_budget_bytes(fleet))
        self.quarantine = Quarantine(context.config.id, sensor, channel.port)
        self.inspector = Inspector(modality, channel, self.store, self.accumulator, self.quarantine)
        self.revert_orders = RevertOrders(fleet.authority_key, self.state, channel)
        # A log can restart within one process, and its grant ids must not repeat.
        echo_generator = random.Random(f"{context.random_seed}/{sensor}/{time}")
        self.echo = Echo(
            modality,
            sensor,
            self.state,
            channel,
            self.store,
            self.accumulator,
            self.inspector,
            echo_generator,
            self._create_report,
        )
        self.echo.handle_sent_survey = self.downloader.subscribe_subtree

    def set_participant(self, participant: Participant) -> None:
        """Add the node's holder."""
        self._participant = participant

    def advance_timer(self, time: float) -> None:
        """Let `timer` be at most `time`."""
        self.timer = min(self.timer, time)

    def get_fault_status(self, time: float) -> FaultStatus:
        """Return what this node's checks have found."""
        return FaultStatus(
            quarantine=self.quarantine.get_fault(time),
            refused_peers=self.inspector.list_refused_peers(time),
            is_disputed=self.state.role is not Role.RELAY and self.state.position.head.fields.checks.is_disputed,
            unapplied_order_round=self.revert_orders.get_overdue_round(time),
        )

    def get_announcement(self, peer_id: str) -> Announcement | None:
        """Describe the head, unless the neighbour has it or must not hear of it."""
        is_news = self.flood.is_announceable(peer_id) and not self.flood.is_known_to(peer_id)
        return self.flood.create_announcement(peer_id) if is_news else None

    def receive_message(self, peer_id: str, message: AnyMessage, time: float) -> None:
        """Process one message and run what is then due, or raise `ValueError`."""
        match message:
            case Announcement():
                is_known = message.key == self.state.position.head.key
                self._receive_announcement(peer_id, message, time)
                if is_known and time < self.downloader.timer:  # A third of all messages make nothing due.
                    return
            case Request():
                self.flood.receive_request(peer_id, message, time)
                if message.needs_snapshot:
                    self._update_prefetch(time)
                self.wake_transfers()
            case EntryQuery():
                self.downloader.receive_query(peer_id, message, time)
            case Chunk():
                self._receive_chunk(peer_id, message, time)
            case SumRequest():
                self.echo.receive_request(peer_id, message, time)
            case Offer():
                self.echo.receive_offer(peer_id, message, time)
            case DeletionReport():
                self._add_deletions(message.records, time)
            case RivalReport():
                self.rivals.observe_head(message.head, time)
            case Rejection():
                self.echo.receive_rejection(peer_id, message, time)
            case Release():
                self.echo.receive_release(peer_id, message, time)
            case RouteQuery():
                self.echo.receive_query(peer_id, message, time)
            case Route():
                self.echo.receive_route(peer_id, message, time)
            case Complaint():
                self.inspector.receive_complaint(peer_id, message, time)
            case RevertOrder():
                self.revert_orders.add_order(message, time)
        self.run_due_work(time)

    def run_due_work(self, time: float) -> None:
        """Run what is due, and set `timer`."""
        participant = self._participant
        participant.run_due_work(time)
        expiry_time = self.flood.get_expiry_time()
        if time >= expiry_time:
            self.flood.record_expiry()
            self.state.abandon_head(time)
            self.start_flood(time)
            expiry_time = inf
        batch_time = self.flood.announce_batch(time)
        sum_time = self.echo.run_due_work(participant.is_contribution_pending(), time)
        request_time = self.downloader.send_requests(time)
        self.timer = min(expiry_time, sum_time, batch_time, request_time, participant.get_timer())

    def _create_report(self, time: float) -> SubtreeStatistics:
        """Return this node's own part of the head's survey."""
        self.inspector.finish_trace(time)
        statistics = SubtreeStatistics(
            needs_snapshot=self.downloader.is_snapshot_needed(time),
            overloaded_count=self._uploader.count_delayed_peers(time),
            max_factor_bytes=self._uploader.compute_max_factor_bytes(self._greatest_factor_bytes, time),
            waiting_count=self._uploader.update_congestion(time),
            flapping_count=int(self.state.is_holder and self._outages.is_flapping(time)),
        )
        return self._participant.extend_statistics(statistics, time)

    def start_flood(self, time: float) -> None:
        """Start the round of a head that `state` has just taken."""
        self.quarantine.step_rounds = max(1.0, self.state.position.head.fields.timing.max_step_rounds)
        self.echo.start_position(self.state.position, time)
        self.downloader.start_position(time)
        self._participant.handle_new_head(time)
        self._update_prefetch(time)
        self.flood.spread_head(time)
        self.revert_orders.send_pending(time)
        for peer_id, announcement in self.flood.announcements.items():
            self._observe_head(peer_id, announcement, time)
        self.wake_transfers()

    def wake_transfers(self) -> None:
        """Let the requests and the uploads follow a change of the cached objects or of the neighbours' requests."""
        self.downloader.timer = self._uploader.timer = -inf

    def _update_prefetch(self, time: float) -> None:
        if self.state.role is Role.RELAY:
            is_requested = self.flood.is_snapshot_requested(time)
            self._prefetcher.update_demand(self.state.position.head, is_requested, time)

    def _handle_snapshot(self, time: float) -> None:
        self._participant.handle_backlog(True, time)
        self.wake_transfers()
        self.advance_timer(time)

    def _add_deletions(self, records: Iterable[Deletion], time: float) -> None:
        if self.store.order.deletions.add_records(records):
            self.flood.spread_deletions(time)
            self.wake_transfers()

    def _receive_announcement(self, peer_id: str, announcement: Announcement, time: float) -> None:
        self._add_deletions((credit.deletion for credit in announcement.ledger.credits), time)
        self.flood.receive_announcement(peer_id, announcement, time)
        self.flood.send_deletions([peer_id], time)
        entry = self.store.find_entry(announcement.key)
        if entry is not None and peer_id in self.flood.list_greater_announcers(time):
            self._consider_head(entry, peer_id, time)
        self.downloader.receive_announcement(peer_id, announcement, time)
        self._observe_head(peer_id, announcement, time)

    def _observe_head(self, peer_id: str, announcement: Announcement, time: float) -> None:
        if announcement.key == self.state.position.head.key:
            self.echo.router.record_route(peer_id, announcement)
        else:
            self.rivals.observe_head(announcement, time)

    def _consider_head(self, entry: Entry, peer_id: str, time: float) -> None:
        is_greater = self.store.order.is_preferred(entry.summary, self.state.position.head.summary)
        if is_greater and (position := self.flood.create_position(entry, peer_id, time)):
            self.flood.timeout.record_arrival(position)
            self._outages.record_head(entry, self.state.position.deferral_rounds, time)
            self.state.set_flood_position(position)
            self.start_flood(time)
        else:
            self._participant.handle_backlog(True, time)

    def _receive_chunk(self, peer_id: str, chunk: Chunk, time: float) -> None:
        if not chunk.chunk_index < chunk.chunk_count <= self._max_chunk_count:
            raise ValueError(
                f"chunk {chunk.chunk_index} of {chunk.chunk_count} is outside {self._max_chunk_count} chunks"
            )
        key = chunk.key
        if key[0] is Kind.SUM:
            self.echo.receive_chunk(peer_id, chunk, time)
            self._uploader.flapping.record_survey(self.echo.surveys.flapping_count, time)
            return
        if key[0] is Kind.HEADER and self.state.role is not Role.RELAY:
            raise ValueError(f"a holder got the header of entry {key[2]}, which only relays request")
        if key[0] is Kind.SNAPSHOT:
            raise ValueError(f"snapshot {key[2]} was sent as a chunk, not as a block")
        blob = self.store.add_chunk(chunk, time)
        self.downloader.receive_chunk(peer_id, chunk, blob is not None, time)
        self.wake_transfers()
        if blob is None:
            self.channel.port.count_event("redundant_chunks")
        elif key in self.downloader.own_keys:
            self._participant.handle_backlog(False, time)
        if blob is None or not blob.is_complete:
            return
        self.store.remove_object(key)
        data = blob.join_chunks()
        entry = Entry.decode(data) if key[0] is Kind.ENTRY else Entry.decode_header(data)
        if key[1:] not in (entry.key[1:], get_hash_key(entry.hash, entry.index)[1:]):
            raise ValueError(f"the entry sent as {key[1:]} has term id and index {entry.key[1:]}")
        self.store.get_basis(entry)  # Refuses a malformed or huge factor before it is cached.
        self.store.add_entry(entry)
        self.inspector.trace_entry(entry, time)
        self._consider_head(entry, peer_id, time)
