"""The upward half of a step: each node adds its children's sums to its own contribution and passes one sum on.

A sum has the members' factors, the holders' surveys, or both. A node sends its first one for an entry at its deadline
(`schedule.py`), to a neighbour that is closer to the sequencer (`route.py`). It offers that sum a little earlier
(`handoff.py`), so the link is verified while the children's sums are still on their way, and a hop takes them one trip.
What arrives later follows in a further sum: at once if it is large, and otherwise together with other late ones.

Invariants:
- A sum is built when it leaves. Its parts and surveys are then no longer here, unless its receiver releases it.
- A node's n-th sums with factors of each round form a stream, and a high-water mark admits each at most once.
"""

import random
from collections.abc import Callable
from math import floor, inf
from typing import NamedTuple

import msgspec

from sheafmesh.mesh.budget import Priority
from sheafmesh.sync.log.channel import Channel, estimate_message_bytes
from sheafmesh.sync.log.entry import Entry
from sheafmesh.sync.log.handoff import Grant, SumReceiver, SumSender
from sheafmesh.sync.log.inspection import Inspector
from sheafmesh.sync.log.messages import (
    MAX_SUM_COUNT,
    Chunk,
    Offer,
    Rejection,
    Release,
    Route,
    RouteQuery,
    SubtreeStatistics,
    SumBody,
    SumRequest,
    Survey,
    decode_sum_body,
)
from sheafmesh.sync.log.parameters import FLOOD, ROUTES, SUMS
from sheafmesh.sync.log.route import Router
from sheafmesh.sync.log.schedule import compute_send_times
from sheafmesh.sync.log.state import FloodPosition, LogState, Role
from sheafmesh.sync.log.store import ObjectStore, put_item
from sheafmesh.sync.log.sums import Accumulator, Part, is_on_branch
from sheafmesh.sync.log.survey import SurveyBuffer


class _Contents(NamedTuple):
    """What a sum has taken from this node."""

    parts: list[Part]
    surveys: tuple[Survey, ...]


class _Size(NamedTuple):
    """The weight of a sum's factors, and the holders of its fullest survey."""

    weight: int = 0
    holder_count: int = 0

    def is_large_beside(self, other: "_Size") -> bool:
        """Return whether a sum of this size is worth a wait or a datagram beside `other`. Factors come first."""
        own_amount, other_amount = (self.weight, other.weight) if self.weight or other.weight else (self[1], other[1])
        return own_amount * SUMS.large_sum_ratio >= other_amount


class Echo:
    """One modality's collection of sums. `create_report` returns this node's own part of a survey."""

    def __init__(
        self,
        modality: int,
        sensor: str,
        state: LogState,
        channel: Channel,
        store: ObjectStore,
        accumulator: Accumulator,
        inspector: Inspector,
        generator: random.Random,
        create_report: Callable[[float], SubtreeStatistics],
    ) -> None:
        self.handle_sent_survey: Callable[[str, int], None] = lambda peer_id, holder_count: None
        self.surveys = SurveyBuffer(state.position.head)
        self._modality = modality
        self._streams = [f"sum-{stream_index}/{sensor}" for stream_index in range(MAX_SUM_COUNT)]
        self._state = state
        self._channel = channel
        self._store = store
        self._accumulator = accumulator
        self._inspector = inspector
        self._create_report = create_report
        self._sender = SumSender[_Contents](modality, channel, generator)
        self._receiver = SumReceiver(modality, channel, generator)
        self._early_routes: dict[str, Route] = {}
        self._stream_round = self._stream_index = 0
        self._position = state.position
        self._is_reported = False
        self._basis_entry: Entry | None = None  # Of the open offer.
        self._target_id: str | None = None
        self.start_position(state.position, state.position.arrival_time)

    def start_position(self, position: FloodPosition, time: float) -> None:
        """Begin to collect for a new head. The contributions that are still here count in the entry after it."""
        # A head that has expired can return.
        self._is_reported = self._is_reported and position.head.hash == self._position.head.hash
        self._position = position
        self.surveys.set_head(position.head)
        self._accumulator.discard_unusable(position.head, time)
        avoided_peers = self._inspector.list_avoided_peers(time)
        self.router = Router(self._modality, position, self._channel, avoided_peers)
        self._sent = _Size()
        self._has_sent = False
        self._reset_offer()
        self._update_send_times()
        early_routes, self._early_routes = self._early_routes, {}
        for peer_id, route in early_routes.items():
            self.receive_route(peer_id, route, time)

    @property
    def deadline(self) -> float:
        """When this node sends its first sum for the head. A holder whose job cannot end by then has a later one."""
        if not self._is_sending:
            return inf
        job_rounds = self._channel.training_rounds if self._state.is_at_head else 0.0
        times, ready_time = self.send_times, self._position.arrival_time + job_rounds
        return times.get_deadline(ready_time)

    def get_arrival_time(self) -> float:
        """Return until when a granted sum with a large part of the cohort's weight may be on its way here."""
        grants = self._receiver.list_awaited_grants(-inf)
        sizes = ((_Size(grant.offer.weight), grant.wait_end_time) for grant in grants if grant.offer.weight)
        return max((end_time for size, end_time in sizes if self._is_urgent(size)), default=-inf)

    def finish_survey(self, time: float) -> SubtreeStatistics:
        """Return the statistics for the entry that this node is about to append."""
        if self._is_reported and not self.surveys:  # An elected holder has sent its report toward the old sequencer.
            return self._create_report(time)
        self._report_once(time)
        return self.surveys.choose_survey()

    def run_due_work(self, is_contribution_pending: bool, time: float) -> float:
        """Send what is due, and return when to call again."""
        if self._state.role is Role.SUCCESSOR:
            self.router.start_wave(time)
        if time >= self.router.wave_time:
            self.router.forward_wave(time)
        send_time = self._send_sums(is_contribution_pending, time) if self._is_sending else inf
        return min(send_time, self.router.wave_time, self._receiver.send_requests(time))

    def receive_offer(self, peer_id: str, offer: Offer, time: float) -> None:
        """Grant a neighbour's sum, or reject it if this node cannot pass it on and the sender has other routes."""
        router, head, basis_entry = self.router, self._position.head, self._store.get_header(offer.basis_hash)
        if offer.basis_hash == head.hash:
            router.exclude_peer(peer_id, offer.failed_links)
            self._position.finished_peers.add(peer_id)
        # A child's sum joins this node's search for a route, but a sum on a detour looks elsewhere.
        is_accepted = self._state.is_collecting or offer.is_repeated or router.find_route(time)
        is_accepted |= not (router.is_exhausted or offer.failed_links)
        is_accepted &= not self._inspector.quarantine.is_summing_suspended(time)
        if is_accepted and basis_entry is not None and is_on_branch(basis_entry, head):
            self._receiver.grant_offer(peer_id, offer, time)
        else:
            self._channel.send_message(peer_id, Rejection(self._modality, offer.sum_name, router.reported_links), time)

    def receive_rejection(self, peer_id: str, rejection: Rejection, time: float) -> None:
        """Move on to another neighbour without waiting for the timeout, or stop waiting for a withdrawn sum."""
        self._receiver.receive_rejection(peer_id, rejection)
        if self._sender.is_offered(rejection.sum_name) and peer_id == self.router.next_hop:
            self.router.exclude_peer(peer_id, rejection.failed_links)
            self._retry_time = time

    def receive_request(self, peer_id: str, request: SumRequest, time: float) -> None:
        """Take a grant, or a request for chunks."""
        if self._sender.receive_request(peer_id, request, time):
            self.router.confirm_peer(peer_id)
            self._attempt_count, self._retry_time = 0, -inf

    def receive_release(self, peer_id: str, release: Release, time: float) -> None:
        """Take back a sum that has not arrived, for another route."""
        if contents := self._sender.receive_release(peer_id, release):
            self._channel.port.count_event("released_sums")
            self.router.record_failure(peer_id, time)
            for part in contents.parts:
                self._accumulator.add_part(part)
            for survey in contents.surveys:
                self.surveys.add_survey(survey)
            self._sent, self._has_sent = _Size(), False

    def receive_query(self, peer_id: str, query: RouteQuery, time: float) -> None:
        """Take part in a neighbour's search for a route."""
        is_suspended = self._inspector.quarantine.is_summing_suspended(time)
        if query.head_hash == self._position.head.hash and not is_suspended:
            self.router.receive_query(peer_id, query, time)

    def receive_route(self, peer_id: str, route: Route, time: float) -> None:
        """Take a reply or a wave. A wave can overtake its entry."""
        if route.head_hash != self._position.head.hash:
            if not route.is_reply:
                put_item(self._early_routes, peer_id, route, FLOOD.max_neighbor_count)
            return
        self._retry_time = min(self._retry_time, self.router.receive_route(peer_id, route, time))
        if self._position.head.fields.successor is not None and not self._has_sent:
            self._update_send_times()

    def receive_chunk(self, peer_id: str, chunk: Chunk, time: float) -> None:
        """Store a chunk of a granted sum, and add that sum if it is complete. Raise `ValueError` if it is invalid."""
        if (result := self._receiver.receive_chunk(peer_id, chunk, time)) is None:
            return
        offer, blob = result
        basis_entry, part = self._store.get_header(offer.basis_hash), None
        try:
            body = decode_sum_body(blob.join_chunks())
            if body.factors and basis_entry:
                part = self._accumulator.decode_part(body.factors, basis_entry, peer_id)
        except ValueError as error:
            self._inspector.record_refusal(peer_id, f"sum: {error}", time)
            raise
        is_fresh = part and self._channel.port.admit_update(peer_id, self._streams[body.stream_index], body.round)
        if part and is_fresh and self._inspector.admit_sum(peer_id, part, time):
            self._accumulator.add_part(part)
        for survey in body.surveys:
            if self._inspector.admit_survey(peer_id, survey.statistics, time):
                self.surveys.add_survey(survey)

    @property
    def _is_sending(self) -> bool:
        """Whether sums leave this node. They also leave a sequencer that has named a successor."""
        position = self._position
        has_receiver = bool(position.upstream) or position.head.fields.successor is not None
        return has_receiver and position.is_flooded and not self._state.is_collecting

    def _report_once(self, time: float) -> None:
        """Add this node's own report to the head's survey, unless that has happened."""
        if not self._is_reported:
            self._is_reported, head = True, self._position.head
            if (report := self._create_report(time)) != SubtreeStatistics():
                self.surveys.add_survey(Survey(head.index, head.term_id, report))

    def _update_send_times(self) -> None:
        self.send_times = compute_send_times(self._position.head.fields, self.router.path_delay)
        self._factor_time = inf

    def _reset_offer(self) -> None:
        self._sender.withdraw_offer()
        self._basis_entry = self._target_id = None
        self._attempt_count, self._retry_time, self._factor_time = 0, -inf, inf

    def _send_sums(self, is_contribution_pending: bool, time: float) -> float:
        """Offer or send the next sum if that is due, and return when to call again."""
        grants, timeout = self._receiver.list_awaited_grants(time), self._channel.compute_timeout()
        held = _Size(self._accumulator.get_weight(), self.surveys.holder_count)
        expected = _Size(
            held.weight + sum(grant.offer.weight for grant in grants),
            held.holder_count + sum(grant.offer.holder_count for grant in grants),
        )
        send_time = self._get_due_time(expected, bool(grants), is_contribution_pending, time)
        offer_time = send_time - SUMS.offer_lead_timeouts * timeout
        if time < offer_time:
            return offer_time
        offer_time, send_time = self._wait_for_grants(grants, held, offer_time, send_time)
        if (budget_time := self._get_budget_time(expected, time)) > time:
            return budget_time
        is_granted = time < self._sender.grant_end_time
        if is_granted and 2 * held.weight > expected.weight:
            send_time = min(send_time, self._sender.grant_end_time - timeout / 2)
        if time < min(offer_time, send_time):
            return min(offer_time, send_time)
        if time >= send_time:
            self._report_once(time)
            if not (held.weight or self.surveys):
                return inf
            if is_granted:
                self._send_sum(time)
                return self._send_sums(is_contribution_pending, time)
        retry_time = self._sender.grant_end_time if is_granted else self._send_offer(expected, time)
        return min(retry_time, send_time if time < send_time else inf)

    def _get_due_time(self, expected: _Size, has_grants: bool, is_contribution_pending: bool, time: float) -> float:
        """Return when the next sum is due, apart from the sums that it waits for. Infinity stands for none."""
        if expected.weight:
            if self._factor_time == inf:
                is_urgent = time > self.deadline and self._is_urgent(expected)
                self._factor_time = time if is_urgent else max(self.deadline, self.send_times.get_deadline(time))
            elif time > self.deadline and self._is_urgent(expected):
                self._factor_time = min(self._factor_time, time)
            return self._factor_time
        has_survey = has_grants or bool(self.surveys)
        if self._has_sent:
            return time if has_survey and expected.is_large_beside(_Size(0, self._sent.holder_count)) else inf
        if not has_survey and (self._is_reported or not self._state.is_holder):
            return inf
        survey_time = self.send_times.get_survey_deadline(self._position.arrival_time)
        if is_contribution_pending:  # One sum can then carry both.
            return max(survey_time, self.send_times.last_time)
        return survey_time

    def _is_urgent(self, size: _Size) -> bool:
        """Return whether a late sum has so much of the cohort's weight that it waits for no others."""
        return size.weight >= SUMS.urgent_weight_fraction * self._position.head.fields.timing.cohort_weight

    def _wait_for_grants(
        self, grants: list[Grant], held: _Size, offer_time: float, send_time: float
    ) -> tuple[float, float]:
        """Return both times, postponed for the large sums that are on their way to this node."""
        transfer_rounds = self._channel.estimate_sum_rounds(self._position.head)
        for grant in grants:
            if _Size(grant.offer.weight, grant.offer.holder_count).is_large_beside(held):
                send_time = max(send_time, grant.wait_end_time)
                # Offers that overtook the sums by more with each hop would expire before them.
                offer_time = max(offer_time, grant.start_time + transfer_rounds * bool(grant.offer.weight))
        return offer_time, send_time

    def _get_budget_time(self, size: _Size, time: float) -> float:
        """Return `time` if a sum may be offered now, or else when to try again.

        An offer that waited for the budget would look like a failed link, and a sum that did would be released.
        """
        channel, timeout = self._channel, self._channel.compute_timeout()
        message_bytes = self._estimate_message_bytes(size)
        if size.weight and self._stream_round == floor(time) and self._stream_index >= MAX_SUM_COUNT:
            return floor(time) + 1
        if not self._has_headroom(size, message_bytes, time):
            return time + FLOOD.budget_poll_rounds
        send_time = channel.port.get_send_time(Priority.UPDATE, message_bytes)
        if send_time > time + SUMS.grant_timeouts * timeout:
            return min(send_time - timeout, time + FLOOD.budget_poll_rounds)
        offer_time = channel.port.get_send_time(Priority.CONTROL, 0)
        return min(offer_time, time + FLOOD.budget_poll_rounds) if offer_time > time + timeout / 2 else time

    def _has_headroom(self, size: _Size, message_bytes: int, time: float) -> bool:
        """Return whether a sum leaves enough of the budget. A first sum needs no headroom, nor does a large one.

        A sampled cohort's sum cannot wait for the next step, so the headroom shrinks in proportion to its weight.
        """
        channel, fields = self._channel, self._position.head.fields
        if not (self._sent.weight if size.weight else self._has_sent):
            return True
        if size.weight and fields.cohort.is_cohort_sampled:
            urgency = size.weight / max(1.0, SUMS.urgent_weight_fraction * fields.timing.cohort_weight)
            return urgency >= 1 or channel.has_spare_bytes(message_bytes - int(urgency * channel.reserved_bytes), time)
        if size.weight and self._is_urgent(size) and size.is_large_beside(self._sent):
            return True
        return channel.has_spare_bytes(SUMS.small_sum_headroom * message_bytes, time)

    def _estimate_message_bytes(self, size: _Size) -> int:
        return estimate_message_bytes(self._position.head.fields.next_factor_bytes * bool(size.weight))

    def _send_offer(self, size: _Size, time: float) -> float:
        """Send the offer or a route query unless the last one is still open, and return when that times out."""
        if time < self._retry_time:
            return self._retry_time
        router, head = self.router, self._position.head
        if self._target_id and self._target_id == router.next_hop and self._attempt_count >= ROUTES.attempt_count:
            router.record_failure(self._target_id, time)
            self._attempt_count = 0
        has_route = router.find_route(time)
        target_id, timeout = router.next_hop, self._channel.compute_timeout()
        size = _Size(size.weight, size.holder_count + (self._state.is_holder and not self._is_reported))
        if not has_route:
            target_id, timeout = router.search_route(self._get_max_hop_limit(size), time)
        self._attempt_count = 1 + self._attempt_count * (target_id == self._target_id)
        self._target_id, self._retry_time = target_id, time + timeout
        if target_id is not None:
            if self._basis_entry is None:
                self._accumulator.discard_unusable(head, time)
                self._basis_entry = self._accumulator.choose_basis_entry(head)
            offer = Offer(self._modality, 0, self._basis_entry.hash, *size, 0, not has_route, router.reported_links)
            # The other logs' sums may take the budget first.
            byte_count = self._estimate_message_bytes(size)
            spare_bytes = (SUMS.small_sum_headroom - 1) * byte_count
            queue_rounds = self._channel.port.get_send_time(Priority.UPDATE, byte_count, spare_bytes) - time
            self._sender.send_offer(target_id, offer, queue_rounds, time)
        return self._retry_time

    def _get_max_hop_limit(self, size: _Size) -> int:
        """Return how far a query for a sum of `size` may spread, or -1 if it is not worth the bytes of any."""
        fields = self._position.head.fields
        if size.weight:
            member_count = size.weight * fields.contributor_count // max(1, fields.weight)
            return max(member_count, 1)
        # A survey can wait for the routes of the next entry.
        is_large = size.holder_count > ROUTES.max_unrouted_fraction * fields.mean_holder_count > 0
        return size.holder_count if is_large and not self._channel.is_busy() else -1

    def _send_sum(self, time: float) -> None:
        """Bind the usable contributions and all surveys to the neighbour that has granted them."""
        head, basis_entry = self._position.head, self._basis_entry or self._position.head
        self._accumulator.discard_unusable(head, time)
        factors, parts = self._accumulator.take_sum(basis_entry, self._get_max_sum_bytes()), []
        if factors and self._inspector.verify_sum(factors, basis_entry, time):
            parts = self._accumulator.last_parts
            is_same_round = self._stream_round == floor(time)
            self._stream_round, self._stream_index = floor(time), 1 + self._stream_index * is_same_round
        size = _Size(factors.weight if factors else 0, self.surveys.holder_count)
        surveys = self.surveys.take_surveys()
        body = SumBody(surveys, factors, self._stream_round, self._stream_index - 1) if parts else SumBody(surveys)
        receiver_id = self._sender.send_sum(msgspec.msgpack.encode(body), bool(parts), _Contents(parts, surveys), time)
        self._channel.record_load(time)
        if not self._has_sent:
            self.handle_sent_survey(receiver_id, size.holder_count)
        self._sent = _Size(self._sent.weight + size.weight, self._sent.holder_count + size.holder_count)
        self._has_sent = True
        self._reset_offer()

    def _get_max_sum_bytes(self) -> int:
        """A finer quantisation takes time at each hop, which matters once a step takes longer than a round."""
        fields, max_bytes = self._position.head.fields, self._channel.get_max_sum_bytes()
        return min(max_bytes, int(SUMS.compact_size_ratio * fields.next_factor_bytes)) if fields.is_slow else max_bytes
