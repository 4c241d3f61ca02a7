"""The upward half of a round: each node adds its children's sums to its own contribution and passes one sum on.

A node sends its sum when its children and its own training have finished, or else at its deadline (`schedule.py`). It
*offers* the sum a little earlier, or as soon as its children have offered theirs, and the next hop *grants* it. So the
link is verified while the sums are still on their way, and a hop takes them one trip. What arrives after that follows
in a further sum if it is large enough for the budget that is left, and otherwise waits for the next round.

Invariants:
- A sum is built when it leaves, and only one neighbour ever receives it.
- A node's n-th sums form a stream with at most one per round, and a high-water mark admits each at most once.
"""

import random
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from math import floor, inf

import msgspec
from msgspec.structs import replace

from sheafmesh.mesh.budget import Priority
from sheafmesh.sync.log.blob import Blob
from sheafmesh.sync.log.channel import Channel, estimate_message_bytes
from sheafmesh.sync.log.deletion_survey import remove_deletion_sums
from sheafmesh.sync.log.entry import Entry, ObjectKey
from sheafmesh.sync.log.inspection import Inspector
from sheafmesh.sync.log.messages import (
    MAX_SUM_COUNT,
    Chunk,
    Offer,
    Rejection,
    Route,
    Span,
    SubtreeStatistics,
    SumRequest,
    create_spans,
    decode_sum,
    expand_spans,
)
from sheafmesh.sync.log.parameters import CATCH_UP, FLOOD, ROUTES, SUMS
from sheafmesh.sync.log.route import Router
from sheafmesh.sync.log.schedule import compute_deadline, compute_last_send_time
from sheafmesh.sync.log.state import FloodPosition
from sheafmesh.sync.log.store import ObjectStore, put_item
from sheafmesh.sync.log.sums import Accumulator, is_on_branch


@dataclass(slots=True)
class _OutgoingSum:
    """An offer, the neighbour that has granted it until `grant_end_time`, and the encoded sum once that has left.

    `offer_times` has the first unanswered offer to each neighbour, and `attempt_count` counts those to `target`.
    `survey_target` is the first neighbour to which the offer went with its statistics.
    """

    offer: Offer
    basis_entry: Entry
    retry_time: float = -inf
    target: str | None = None
    survey_target: str | None = None
    attempt_count: int = 0
    offer_times: dict[str, float] = field(default_factory=dict)
    receiver: str = ""
    grant_end_time: float = -inf
    blob: Blob | None = None
    send_time: float = -inf


@dataclass(slots=True)
class _IncomingSum:
    """A neighbour's offer that this node granted at `start_time`, and for which it may wait until `wait_end_time`."""

    peer_id: str
    offer: Offer
    start_time: float
    wait_end_time: float = -inf
    retry_time: float = -inf
    attempt: int = 0


def _transfer_statistics(statistics: SubtreeStatistics, entry: Entry | None, head: Entry) -> SubtreeStatistics:
    """Return the `statistics` that were collected for `entry`, as far as they apply to the branch of `head`."""
    if entry is not None and entry.is_in_term_of(head):
        return statistics
    if head.fields.is_broadcast:  # These holders report again in the new tree.
        return SubtreeStatistics()
    return replace(statistics, labels=statistics.labels.remove_deletions())


class Echo:
    """One modality's collection of sums. `handle_sent_survey` gets each round's receiver and holder count."""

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
        self.handle_sent_survey: Callable[[str, int], None] = lambda peer_id, holder_count: None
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
        self._position, self._sum_index = position, 0
        self.start_position(position)

    def start_position(self, position: FloodPosition) -> None:
        """Begin to collect for a new head. The contributions that are still here have missed it."""
        is_unsent = not self._sum_index and (self._outgoing is not None or not self._position.upstream)
        if is_unsent:  # The children will report again.
            self._statistics = SubtreeStatistics()
        if position.head.is_in_term_of(self._position.head):
            late_count = self._accumulator.get_contributor_count()
            self._statistics = self._statistics.merge(SubtreeStatistics(late_count=late_count))
        if position.head.fields.has_sufficient_contributors:
            self._accumulator.discard_unusable(position.head, position.arrival_time)
        self._statistics = _transfer_statistics(self._statistics, self._position.head, position.head)
        self.deadline = compute_deadline(position) if position.upstream else inf
        avoided_peers = self._inspector.list_avoided_peers(position.arrival_time)
        self.router = Router(self._modality, position, self._channel, avoided_peers)
        self._position, self._outgoing, self._sum_index, self._sent_count = position, None, 0, 0

    @property
    def surveyed_holder_count(self) -> int:
        return self._statistics.holder_count

    def take_statistics(self) -> SubtreeStatistics:
        """Remove the children's statistics and return them merged."""
        statistics, self._statistics = self._statistics, SubtreeStatistics()
        return statistics

    def send_sums(
        self, is_contribution_pending: bool | None, create_statistics: Callable[[float], SubtreeStatistics], time: float
    ) -> float:
        """Offer or send a sum if that is due, and return when to call again. A relay passes None."""
        held_count = self._accumulator.get_contributor_count()
        granted = [item for item in self._incoming.values() if time < item.wait_end_time]
        expected_count = held_count + sum(item.offer.contributor_count for item in granted)
        outgoing, timeout = self._outgoing, self._channel.compute_timeout()
        if outgoing is not None and outgoing.offer.statistics is not None:
            return self._send_offer(outgoing, 0, time)
        ready_time = self._get_ready_time(is_contribution_pending, expected_count, time)
        if time < (offer_time := ready_time - SUMS.offer_lead_timeouts * timeout * bool(expected_count)):
            return offer_time
        last_time = max(self.deadline, compute_last_send_time(self._position) - timeout)
        for item in granted:
            is_large = item.offer.contributor_count * SUMS.awaited_sum_ratio >= held_count
            end_time = min(item.wait_end_time, last_time if is_large else -inf if self._sum_index else self.deadline)
            ready_time = max(ready_time, end_time)
            # Offers that overtook the sums by more with each hop would expire before them.
            offer_time = max(offer_time, min(end_time, item.start_time + self._channel.estimate_sum_rounds(self._head)))
        if expected_count:
            send_time = self._channel.port.get_send_time(Priority.UPDATE, self._get_message_bytes())
            if send_time > time + SUMS.grant_timeouts * timeout:
                return min(send_time - timeout, time + FLOOD.budget_poll_rounds)
        is_granted = outgoing is not None and time < outgoing.grant_end_time
        if outgoing is not None and is_granted and 2 * held_count > expected_count:
            ready_time = min(ready_time, outgoing.grant_end_time - timeout / 2)
        if time < (start_time := min(offer_time, ready_time)):
            return start_time
        if outgoing is None and (outgoing := self._create_outgoing_sum(time)) is None:
            return inf
        if time < ready_time or (held_count and not is_granted):
            retry_time = outgoing.grant_end_time if is_granted else self._send_offer(outgoing, expected_count, time)
            return min(retry_time, ready_time if time < ready_time else inf)
        statistics = self.take_statistics() if self._sum_index else create_statistics(time)
        if held_count and self._send_sum(outgoing, statistics, time):
            return self.send_sums(is_contribution_pending, create_statistics, time)
        outgoing.offer, outgoing.retry_time = replace(outgoing.offer, statistics=statistics), -inf
        return self._send_offer(outgoing, 0, time)

    def send_requests(self, time: float) -> float:
        """Grant the new offers, request the overdue chunks of the others, and return when that is next due."""
        for key, incoming in list(self._incoming.items()):
            if time >= incoming.start_time + SUMS.sum_fetch_rounds:
                del self._incoming[key]
            elif time >= incoming.retry_time:
                blob, timeout = self._store.get_partial_blob(key), self._channel.compute_timeout(incoming.attempt)
                incoming.retry_time = time + timeout * (1 if incoming.attempt else SUMS.grant_timeouts)
                incoming.attempt += 1
                (span,) = create_spans({key: ~blob.mask if blob else -1})
                self._channel.send_message(incoming.peer_id, SumRequest(self._modality, span, incoming.attempt), time)
        return min([incoming.retry_time for incoming in self._incoming.values()], default=inf)

    def receive_offer(self, peer_id: str, offer: Offer, is_root: bool, time: float) -> None:
        """Grant a neighbour's sum, or reject it if this node cannot pass it on and the sender has other routes."""
        if offer.statistics is not None:
            self._incoming.pop(offer.key, None)
            if offer.sum_name not in self._acknowledged_names:
                self._acknowledged_names.append(offer.sum_name)
                self._add_statistics(peer_id, offer, offer.statistics, time)
                self._finish_child(peer_id, offer)
            self._channel.send_message(peer_id, SumRequest(self._modality, Span(offer.key)), time)
            return
        router, basis_entry = self.router, self._store.get_header(offer.basis_hash)
        if offer.basis_hash == self._head.hash:
            router.exclude_peer(peer_id, offer.failed_links)
        # A child's sum joins this node's search for a route, but a sum on a detour looks elsewhere.
        is_accepted = is_root or offer.is_repeated or router.find_route(time)
        is_accepted |= not (router.is_exhausted or offer.failed_links)
        is_accepted &= not self._inspector.quarantine.is_summing_suspended(time)
        self._finish_child(peer_id, offer)
        if basis_entry is None or not is_on_branch(basis_entry, self._head) or not is_accepted:
            self._channel.send_message(peer_id, Rejection(self._modality, offer.sum_name, router.reported_links), time)
            return
        start_time = self._incoming[offer.key].start_time if offer.key in self._incoming else time
        timeout = self._channel.compute_timeout()
        end_time = min(time + (SUMS.grant_timeouts + 1) * timeout, start_time + SUMS.max_wait_timeouts * timeout)
        incoming = _IncomingSum(peer_id, offer, start_time, end_time)
        put_item(self._incoming, offer.key, incoming, CATCH_UP.max_object_count)

    def receive_rejection(self, peer_id: str, rejection: Rejection, time: float) -> None:
        """Move on to another neighbour without waiting for the timeout, or stop waiting for a withdrawn sum."""
        self._incoming = {
            key: item for key, item in self._incoming.items() if (item.peer_id, key[1]) != (peer_id, rejection.sum_name)
        }
        outgoing = self._outgoing
        if outgoing is not None and (rejection.sum_name, peer_id) == (outgoing.offer.sum_name, self.router.next_hop):
            self.router.exclude_peer(peer_id, rejection.failed_links)
            outgoing.retry_time = time

    def receive_route(self, peer_id: str, route: Route, time: float) -> None:
        """Take an answer to a query, and offer the sum without waiting for the query's timeout."""
        choice_time = self.router.receive_route(peer_id, route, time)
        if self._outgoing is not None:
            self._outgoing.retry_time = min(self._outgoing.retry_time, choice_time)

    def receive_request(self, peer_id: str, request: SumRequest, time: float) -> None:
        """Take a grant or a survey's acknowledgement, repeat chunks for their receiver, or withdraw the offer."""
        outgoing, key = self._outgoing, request.span.key
        if outgoing is not None and key == outgoing.offer.key:
            if request.attempt <= 1 and peer_id in outgoing.offer_times:
                self._channel.record_round_trip(time - outgoing.offer_times.pop(peer_id))
                self.router.confirm_peer(peer_id)
                if time >= outgoing.grant_end_time:
                    outgoing.grant_end_time = time + SUMS.grant_timeouts * self._channel.compute_timeout()
                    outgoing.receiver, outgoing.attempt_count, outgoing.retry_time = peer_id, 0, -inf
            if not request.attempt and outgoing.offer.statistics is not None:
                self._finish_sum(outgoing.offer, peer_id, outgoing.offer.statistics)
            return
        sent = next((item for item in self._sent_sums if (item.receiver, item.offer.key) == (peer_id, key)), None)
        if sent is not None:
            self._send_chunks(sent, expand_spans([request.span]).get(key, 0) if request.attempt > 1 else 0, time)
        elif request.attempt:
            self._channel.send_message(peer_id, Rejection(self._modality, key[1]), time)

    def receive_chunk(self, peer_id: str, chunk: Chunk, time: float) -> None:
        """Store a chunk of a granted sum, and add that sum if it is complete. Raise `ValueError` if it is invalid."""
        incoming = self._incoming.get(chunk.key)
        if incoming is None or incoming.peer_id != peer_id or (blob := self._store.add_chunk(chunk, time)) is None:
            return
        incoming.retry_time = time + self._channel.compute_chunk_timeout(chunk)
        incoming.wait_end_time = max(incoming.wait_end_time, incoming.retry_time + self._channel.compute_timeout())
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
                self._add_statistics(peer_id, offer, body.statistics, time)

    @property
    def _head(self) -> Entry:
        return self._position.head

    def _get_message_bytes(self) -> int:
        return estimate_message_bytes(self._head.fields.next_factor_bytes)

    def _get_ready_time(self, is_contribution_pending: bool | None, expected_count: int, time: float) -> float:
        """Return when the next sum stops waiting for all but the granted sums, or infinity if there is none to send."""
        position = self._position
        has_subtree = position.served_peers or expected_count or self._statistics.holder_count
        if not position.upstream or (is_contribution_pending is None and not has_subtree):
            return inf
        if self._sum_index:
            return -inf if self._is_worth_sending(expected_count, time) else inf
        if is_contribution_pending or not position.served_peers <= position.finished_peers:
            return self.deadline
        # Children ask for the entry within a few timeouts of its announcement.
        invitation_time = max(position.arrival_time, position.invitation_time)
        return min(self.deadline, invitation_time + FLOOD.reservation_timeouts * self._channel.compute_timeout())

    def _is_worth_sending(self, contributor_count: int, time: float) -> bool:
        if not contributor_count or self._sum_index >= MAX_SUM_COUNT or time > compute_last_send_time(self._position):
            return False
        if (
            self._head.fields.has_sufficient_contributors
            and contributor_count * SUMS.further_sum_ratio < self._sent_count
        ):
            return False
        return contributor_count >= SUMS.large_sum_count or (
            self._sum_index < SUMS.max_small_sum_count
            and self._channel.has_spare_bytes(SUMS.small_sum_headroom * self._get_message_bytes(), time)
        )

    def _create_outgoing_sum(self, time: float) -> _OutgoingSum | None:
        sum_round = max(self._head.fields.round, floor(time) - 1, self._last_sum_rounds[self._sum_index] + 1)
        if sum_round > floor(time):
            self._sum_index += 1
            return None
        self._accumulator.discard_unusable(self._head, time)
        basis_entry = self._accumulator.choose_basis_entry(self._head)
        offer = Offer(self._modality, self._generator.getrandbits(32), sum_round, self._sum_index, basis_entry.hash)
        self._outgoing = _OutgoingSum(offer, basis_entry)
        return self._outgoing

    def _send_offer(self, outgoing: _OutgoingSum, contributor_count: int, time: float) -> float:
        """Send the offer or a route query unless the last one is still open, and return when that times out."""
        if time >= outgoing.retry_time:
            router = self.router
            if outgoing.target == router.next_hop and outgoing.attempt_count >= ROUTES.attempt_count:
                router.record_failure()
                outgoing.attempt_count = 0
            has_route = router.find_route(time)
            target, timeout = router.next_hop, self._channel.compute_timeout()
            if not has_route:
                target, timeout = router.search_route(contributor_count, time)
            outgoing.attempt_count = 1 + outgoing.attempt_count * (target == outgoing.target)
            outgoing.target, outgoing.retry_time = target, time + timeout
            if target is not None:
                outgoing.offer_times.setdefault(target, time)
                offer = replace(outgoing.offer, contributor_count=contributor_count, is_repeated=not has_route)
                if offer.statistics is not None:
                    outgoing.survey_target = outgoing.survey_target or target
                    if target != outgoing.survey_target:
                        offer = replace(offer, statistics=remove_deletion_sums(offer.statistics))
                self._channel.send_message(target, replace(offer, failed_links=router.reported_links), time)
        return outgoing.retry_time

    def _send_sum(self, outgoing: _OutgoingSum, statistics: SubtreeStatistics, time: float) -> bool:
        """Bind the usable contributions to the neighbour that has granted them, and return whether there were any."""
        self._accumulator.discard_unusable(self._head, time)
        if (body := self._accumulator.take_sum(outgoing.basis_entry, self._channel.get_max_sum_bytes())) is None:
            return False
        if self._inspector.verify_sum(body, outgoing.basis_entry, time):
            outgoing.blob = Blob.split_data(msgspec.msgpack.encode(replace(body, statistics=statistics)))
            self._sent_sums.append(outgoing)
            self._send_chunks(outgoing, -1, time)
        self._sent_count += body.contributor_count
        self._finish_sum(outgoing.offer, outgoing.receiver, statistics)
        return True

    def _send_chunks(self, outgoing: _OutgoingSum, mask: int, time: float) -> None:
        blob, channel = outgoing.blob, self._channel
        if blob is None or not mask or time < outgoing.send_time:
            return
        for index, data in blob.chunks.items():
            if mask >> index & 1:
                chunk = Chunk(self._modality, outgoing.offer.key, blob.checksum, index, blob.chunk_count, 0, data)
                channel.send_message(outgoing.receiver, chunk, time, Priority.UPDATE)
        send_time = min(channel.port.get_send_time(Priority.UPDATE, 0), time + FLOOD.message_lifetime_rounds)
        outgoing.send_time = max(time, send_time) + FLOOD.in_flight_timeouts * channel.compute_timeout()

    def _finish_sum(self, offer: Offer, receiver: str, statistics: SubtreeStatistics) -> None:
        if not offer.sum_index:
            self.handle_sent_survey(receiver, statistics.holder_count)
        self._last_sum_rounds[offer.sum_index] = offer.round
        self._outgoing, self._sum_index = None, self._sum_index + 1

    def _finish_child(self, peer_id: str, offer: Offer) -> None:
        if offer.basis_hash == self._head.hash:
            self._position.finished_peers.add(peer_id)

    def _add_statistics(self, peer_id: str, offer: Offer, statistics: SubtreeStatistics, time: float) -> None:
        statistics = _transfer_statistics(statistics, self._store.get_header(offer.basis_hash), self._head)
        if self._inspector.admit_survey(peer_id, statistics, time):
            self._statistics = self._statistics.merge(statistics)
