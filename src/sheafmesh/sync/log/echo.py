"""The upward half of a round: each node adds its children's sums to its own contribution and passes one sum on.

A node offers its sum when its children and its own training have finished, or else at a deadline that mirrors the
entry's arrival: the later the entry came, the earlier the deadline. What arrives after that follows at once in a
further sum if it is large enough for the budget that is left, and otherwise waits for the next round.

Invariants:
- A sum is built when the first request for it arrives, and only that neighbour ever receives it.
- A node's n-th sums form a stream with at most one per round, and a high-water mark admits each at most once.
"""

import random
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from math import floor, inf

import msgspec

from sheafmesh.mesh.budget import Priority
from sheafmesh.sync.log.blob import Blob
from sheafmesh.sync.log.channel import Channel, estimate_message_bytes
from sheafmesh.sync.log.entry import Entry, ObjectKey
from sheafmesh.sync.log.inspection import Inspector
from sheafmesh.sync.log.messages import (
    MAX_SUM_COUNT,
    Chunk,
    Offer,
    Rejection,
    Span,
    SubtreeStatistics,
    SumRequest,
    create_spans,
    decode_sum,
    expand_spans,
)
from sheafmesh.sync.log.parameters import CATCH_UP, FLOOD, SUMS
from sheafmesh.sync.log.route import Route, compute_deadline, is_beyond_horizon
from sheafmesh.sync.log.state import FloodPosition
from sheafmesh.sync.log.store import ObjectStore, put_item
from sheafmesh.sync.log.sums import Accumulator, is_on_branch


@dataclass(slots=True)
class _OutgoingSum:
    """An offer and, once a neighbour has requested it, that neighbour and the encoded sum."""

    offer: Offer
    basis_entry: Entry
    retry_time: float
    receiver: str | None = None
    blob: Blob | None = None
    send_time: float = -inf


@dataclass(slots=True)
class _IncomingSum:
    """A neighbour's offer that this node accepted at `start_time`."""

    peer_id: str
    offer: Offer
    start_time: float
    retry_time: float = -inf
    attempt: int = 0


def _transfer_statistics(statistics: SubtreeStatistics, entry: Entry | None, head: Entry) -> SubtreeStatistics:
    """Return the `statistics` that were collected for `entry`, as far as they apply to the branch of `head`."""
    if entry is not None and entry.is_in_term_of(head):
        return statistics
    return msgspec.structs.replace(statistics, labels=statistics.labels.remove_deletions())


class Echo:
    """One modality's collection of sums at one node."""

    def __init__(
        self,
        modality: int,
        sensor: str,
        channel: Channel,
        store: ObjectStore,
        accumulator: Accumulator,
        inspector: Inspector,
        generator: random.Random,
        position: FloodPosition,
    ) -> None:
        self._modality = modality
        self._streams = [f"sum-{sum_index}/{sensor}" for sum_index in range(MAX_SUM_COUNT)]
        self._channel = channel
        self._store = store
        self._accumulator = accumulator
        self._inspector = inspector
        self._generator = generator
        self._statistics = SubtreeStatistics()
        self._incoming: dict[ObjectKey, _IncomingSum] = {}
        self._sent_sums: deque[_OutgoingSum] = deque(maxlen=MAX_SUM_COUNT)
        self._acknowledged_names: deque[int] = deque(maxlen=SUMS.acknowledged_name_count)
        self._last_sum_rounds = [-1] * MAX_SUM_COUNT
        self._outgoing: _OutgoingSum | None = None
        self._position = position
        self.start_position(position)

    def start_position(self, position: FloodPosition) -> None:
        """Begin to collect for a new head. The contributions that are still here have missed it."""
        if position.head.is_in_term_of(self._position.head):
            late_count = self._accumulator.get_contributor_count()
            self._statistics = self._statistics.merge(SubtreeStatistics(late_count=late_count))
        self._statistics = _transfer_statistics(self._statistics, self._position.head, position.head)
        self.deadline = compute_deadline(position) if position.upstream else inf
        self._position = position
        self._route = Route(position, self._channel, self._inspector.list_avoided_peers(position.arrival_time))
        self._outgoing = None
        self._sum_index = 0

    def take_statistics(self) -> SubtreeStatistics:
        """Remove the children's statistics and return them merged."""
        statistics, self._statistics = self._statistics, SubtreeStatistics()
        return statistics

    def send_offers(
        self, is_contribution_pending: bool | None, create_statistics: Callable[[float], SubtreeStatistics], time: float
    ) -> float:
        """Start or repeat an offer if that is due, and return when the next is. A relay passes None."""
        if self._outgoing is None:
            start_time = self._get_start_time(is_contribution_pending, time)
            if time >= start_time and self._accumulator.get_contributor_count():
                start_time = self._channel.port.get_send_time(Priority.UPDATE, self._get_message_bytes())
                start_time = min(start_time - self._channel.compute_timeout(), time + FLOOD.budget_poll_rounds)
            if time < start_time:
                return start_time
            self._outgoing = self._create_outgoing_sum(create_statistics, time)
        outgoing = self._outgoing
        if outgoing is None:
            return inf
        if time >= outgoing.retry_time:
            peer_id, timeout, is_repeated = self._route.choose_next_hop(outgoing.offer.contributor_count)
            outgoing.retry_time = time + timeout
            self._channel.send_message(peer_id, msgspec.structs.replace(outgoing.offer, is_repeated=is_repeated), time)
        return outgoing.retry_time

    def send_requests(self, time: float) -> float:
        """Request the missing chunks of the accepted sums if that is due, and return when it next is."""
        for key, incoming in list(self._incoming.items()):
            if time >= incoming.start_time + SUMS.sum_fetch_rounds:
                del self._incoming[key]
            elif time >= incoming.retry_time:
                blob = self._store.get_partial_blob(key)
                incoming.retry_time = time + self._channel.compute_timeout(incoming.attempt)
                incoming.attempt += 1
                (span,) = create_spans({key: ~blob.mask if blob else -1})
                self._channel.send_message(incoming.peer_id, SumRequest(self._modality, span, incoming.attempt), time)
        return min((incoming.retry_time for incoming in self._incoming.values()), default=inf)

    def receive_offer(self, peer_id: str, offer: Offer, is_root: bool, time: float) -> None:
        """Request a neighbour's sum, or reject it if this node cannot pass it on and the sender has other routes."""
        if not offer.contributor_count:
            if offer.sum_name not in self._acknowledged_names:
                self._acknowledged_names.append(offer.sum_name)
                self._finish_child(peer_id, offer, time)
            self._channel.send_message(peer_id, SumRequest(self._modality, Span(offer.key)), time)
            return
        basis_entry = self._store.get_header(offer.basis_hash)
        if offer.basis_hash == self._position.head.hash:
            self._route.exclude_peer(peer_id)
        has_subtree = bool(self._position.served_peers or self._accumulator.get_contributor_count())
        is_open = self._outgoing is not None or (has_subtree and not self._sum_index)
        is_open = is_open or self._is_worth_sending(offer.contributor_count, time)
        is_accepted = is_root or offer.is_repeated or (is_open and self._route.has_upstream())
        is_accepted &= is_root or not is_beyond_horizon(self._position)
        is_accepted &= not self._inspector.quarantine.is_summing_suspended(time)
        if basis_entry is None or not is_on_branch(basis_entry, self._position.head) or not is_accepted:
            self._channel.send_message(peer_id, Rejection(self._modality, offer.sum_name), time)
        elif offer.key not in self._incoming:
            put_item(self._incoming, offer.key, _IncomingSum(peer_id, offer, time), CATCH_UP.max_object_count)

    def receive_rejection(self, peer_id: str, rejection: Rejection, time: float) -> None:
        """Move on to the next neighbour without waiting for the timeout."""
        outgoing = self._outgoing
        if outgoing is not None and rejection.sum_name == outgoing.offer.sum_name and self._route.exclude_peer(peer_id):
            outgoing.retry_time = time

    def receive_request(self, peer_id: str, request: SumRequest, time: float) -> None:
        """Bind the offered sum to the first neighbour that asks for it, and serve only that one."""
        outgoing, channel, key = self._outgoing, self._channel, request.span.key
        if outgoing is not None and key == outgoing.offer.key:
            self._route.confirm_peer(peer_id)
            self._accumulator.discard_unusable(self._position.head, time)
            entry, has_sum = outgoing.basis_entry, outgoing.offer.contributor_count > 0
            body = self._accumulator.take_sum(entry, channel.get_max_sum_bytes()) if has_sum else None
            if body and self._inspector.verify_sum(body, entry, time):
                outgoing.blob = Blob.split_data(msgspec.msgpack.encode(body))
                self._sent_sums.append(outgoing)
            outgoing.receiver, self._outgoing = peer_id, None
            self._last_sum_rounds[outgoing.offer.sum_index] = outgoing.offer.round
        for outgoing in self._sent_sums:
            blob = outgoing.blob
            if blob and (outgoing.receiver, outgoing.offer.key) == (peer_id, key) and time >= outgoing.send_time:
                mask = expand_spans([request.span]).get(key, 0)
                for index, data in blob.chunks.items():
                    if mask >> index & 1:
                        chunk = Chunk(
                            self._modality, key, blob.checksum, index, blob.chunk_count, request.attempt, data
                        )
                        channel.send_message(peer_id, chunk, time, Priority.UPDATE)
                send_time = min(channel.port.get_send_time(Priority.UPDATE, 0), time + FLOOD.message_lifetime_rounds)
                outgoing.send_time = max(time, send_time) + FLOOD.in_flight_timeouts * channel.compute_timeout()

    def receive_chunk(self, peer_id: str, chunk: Chunk, time: float) -> None:
        """Store a chunk of an accepted sum, and add that sum if it is complete. Raise `ValueError` if it is invalid."""
        incoming = self._incoming.get(chunk.key)
        if incoming is None or incoming.peer_id != peer_id or (blob := self._store.add_chunk(chunk, time)) is None:
            return
        if chunk.attempt == 1 and len(blob.chunks) == 1:
            self._channel.record_round_trip(time - incoming.start_time)
        incoming.retry_time = time + self._channel.compute_chunk_timeout(chunk)
        if blob.is_complete:
            del self._incoming[chunk.key]
            self._store.remove_object(chunk.key)
            offer, basis_entry = incoming.offer, self._store.get_header(incoming.offer.basis_hash)
            try:
                body = decode_sum(blob.join_chunks())
                part = basis_entry and self._accumulator.decode_part(body, basis_entry, peer_id)
            except ValueError as error:
                self._inspector.record_refusal(peer_id, f"sum: {error}", time)
                raise
            if part and self._channel.port.admit_update(peer_id, self._streams[offer.sum_index], offer.round):
                if self._inspector.admit_sum(peer_id, part, time):
                    self._accumulator.add_part(part)
                self._finish_child(peer_id, offer, time)

    def _get_message_bytes(self) -> int:
        return estimate_message_bytes(self._position.head.fields.next_factor_bytes)

    def _get_start_time(self, is_contribution_pending: bool | None, time: float) -> float:
        position, contributor_count = self._position, self._accumulator.get_contributor_count()
        has_subtree = position.served_peers or contributor_count or self._statistics.holder_count
        if not position.upstream or (is_contribution_pending is None and not has_subtree):
            return inf
        request_time = max((incoming.start_time for incoming in self._incoming.values()), default=-inf)
        if time < (arrival_time := request_time + self._channel.compute_timeout(1)):
            return arrival_time
        if self._sum_index:
            return -inf if self._is_worth_sending(contributor_count, time) else inf
        if is_contribution_pending or not position.served_peers <= position.finished_peers:
            return self.deadline
        # Children ask for the entry within a few timeouts of its announcement.
        invitation_time = max(position.arrival_time, position.invitation_time)
        return min(self.deadline, invitation_time + FLOOD.reservation_timeouts * self._channel.compute_timeout())

    def _create_outgoing_sum(
        self, create_statistics: Callable[[float], SubtreeStatistics], time: float
    ) -> _OutgoingSum | None:
        head, sum_index = self._position.head, self._sum_index
        self._sum_index += 1
        sum_round = max(head.fields.round, floor(time) - 1, self._last_sum_rounds[sum_index] + 1)
        if sum_round > floor(time):
            return None
        self._accumulator.discard_unusable(head, time)
        statistics = self.take_statistics() if sum_index else create_statistics(time)
        name, contributor_count = self._generator.getrandbits(32), self._accumulator.get_contributor_count()
        basis_entry = self._accumulator.choose_basis_entry(head)
        offer = Offer(
            self._modality, name, sum_round, sum_index, basis_entry.hash, contributor_count, False, statistics
        )
        return _OutgoingSum(offer, basis_entry, time)

    def _is_worth_sending(self, contributor_count: int, time: float) -> bool:
        if not contributor_count or self._sum_index >= MAX_SUM_COUNT or self._route.is_exhausted:
            return False
        is_large = contributor_count >= SUMS.large_sum_count
        return is_large or self._channel.has_spare_bytes(SUMS.small_sum_headroom * self._get_message_bytes(), time)

    def _finish_child(self, peer_id: str, offer: Offer, time: float) -> None:
        statistics = _transfer_statistics(
            offer.statistics, self._store.get_header(offer.basis_hash), self._position.head
        )
        if self._inspector.admit_survey(peer_id, statistics, time):
            self._statistics = self._statistics.merge(statistics)
        if offer.basis_hash == self._position.head.hash:
            self._position.finished_peers.add(peer_id)
