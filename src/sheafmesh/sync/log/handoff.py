"""Moves a sum across one link, so that it exists on at most one side.

    sender                                    receiver
    offers a name to any neighbours     ->    opens a grant, which has a new id
    binds the sum to one grant id       <-    requests that id
    sends the chunks under that id      ->    completes the grant, and has the sum
    has the sum again                   <-    or closes the grant, and releases that id

Invariants:
- A sum is bound to one grant id, and its chunks are sent under no other.
- A grant is open once. It ends either completed or released, and a repeated offer gets a new id.
- Only the release of its grant id returns a sum to its sender, and only once.

None of this is durable: a crash of either end loses the sum, and a restarted node knows no earlier id. So no loss,
delay, copy or crash lets a contribution count twice. tests/sync/log/test_handoff.py checks that against a model.
"""

import random
from collections import deque
from dataclasses import dataclass, field
from math import inf
from typing import Generic, NamedTuple, TypeVar

from msgspec.structs import replace

from sheafmesh.mesh.budget import Priority
from sheafmesh.sync.log.blob import Blob
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import FRACTION_UNITS, Kind, ObjectKey
from sheafmesh.sync.log.messages import Chunk, Offer, Rejection, Release, SumRequest, create_spans, expand_spans
from sheafmesh.sync.log.parameters import CATCH_UP, FLOOD, SUMS
from sheafmesh.sync.log.store import put_item

_Contents = TypeVar("_Contents")

# Ids and names count up from a random start, and take 5 and 3 bytes.
_GRANT_ID_COUNT = 2**32
_NAME_COUNT = 2**16


def _get_chunk_key(grant_id: int) -> ObjectKey:
    return Kind.SUM, grant_id, 0


def _encode_timeout(rounds: float) -> int:
    return round(min(rounds, 1.0) * FRACTION_UNITS)


@dataclass(slots=True)
class Grant:
    """A neighbour's offer that this node granted at `start_time`, and for which it may wait until `wait_end_time`."""

    peer_id: str
    offer: Offer
    start_time: float
    wait_end_time: float = -inf
    retry_time: float = -inf
    request_count: int = 0
    unanswered_count: int = 0
    blob: Blob | None = None


class _ClosedGrant(NamedTuple):
    peer_id: str
    retry_time: float
    intervals: tuple[float, ...]  # Until each further release.


class SumReceiver:
    """The receiving end of all of one modality's links. `generator` must differ at each start of the node."""

    def __init__(self, modality: int, channel: Channel, generator: random.Random) -> None:
        self._modality = modality
        self._channel = channel
        self._last_grant_id = generator.randrange(_GRANT_ID_COUNT)
        self._grants: dict[int, Grant] = {}
        self._closed_grants: dict[int, _ClosedGrant] = {}

    def list_awaited_grants(self, time: float) -> list[Grant]:
        """Return the grants whose sums should arrive soon."""
        return [grant for grant in self._grants.values() if time < grant.wait_end_time]

    def grant_offer(self, peer_id: str, offer: Offer, time: float) -> None:
        """Open a grant, or renew that of the same offer. `send_requests` sends it."""
        grant = self._grants.get(self._find_grant_id(peer_id, offer.sum_name))
        if grant is None:
            self._last_grant_id = (self._last_grant_id + 1) % _GRANT_ID_COUNT
            grant = put_item(self._grants, self._last_grant_id, Grant(peer_id, offer, time), CATCH_UP.max_object_count)
        timeout = self._channel.compute_timeout()
        last_wait_time = grant.start_time + SUMS.max_wait_timeouts * timeout
        grant.wait_end_time = min(time + (SUMS.grant_timeouts + 1) * timeout, last_wait_time)
        grant.offer, grant.retry_time, grant.request_count, grant.unanswered_count = offer, time, 0, 0

    def receive_rejection(self, peer_id: str, rejection: Rejection) -> None:
        """Forget a grant whose offer has been withdrawn."""
        self._grants.pop(self._find_grant_id(peer_id, rejection.sum_name), None)

    def receive_chunk(self, peer_id: str, chunk: Chunk, time: float) -> tuple[Offer, Blob] | None:
        """Store a chunk of an open grant. If that completes it, return its offer and its chunks."""
        grant_id = chunk.key[1]
        grant = self._grants.get(grant_id)
        if grant is None or grant.peer_id != peer_id:
            return None
        blob = grant.blob = grant.blob or Blob(chunk.checksum, chunk.chunk_count)
        if not blob.add_chunk(chunk, time):
            return None
        grant.retry_time, grant.unanswered_count = time + self._channel.compute_chunk_timeout(chunk), 0
        grant.wait_end_time = max(grant.wait_end_time, grant.retry_time + self._channel.compute_timeout())
        if not blob.is_complete:
            return None
        del self._grants[grant_id]
        return grant.offer, blob

    def send_requests(self, time: float) -> float:
        """Send the grants, the requests for overdue chunks and the releases that are due. Return the next time."""
        next_time = inf
        for grant_id, grant in list(self._grants.items()):
            if time >= grant.retry_time and grant.unanswered_count >= SUMS.max_unanswered_request_count:
                del self._grants[grant_id]
                closed_grant = _ClosedGrant(
                    grant.peer_id, time, SUMS.release_interval_rounds * bool(grant.offer.weight)
                )
                put_item(self._closed_grants, grant_id, closed_grant, CATCH_UP.max_object_count)
                continue
            if time >= grant.retry_time:
                self._send_request(grant_id, grant, time)
            next_time = min(next_time, grant.retry_time)
        for grant_id, closed_grant in list(self._closed_grants.items()):
            next_time = min(next_time, self._send_release(grant_id, closed_grant, time))
        return next_time

    def _find_grant_id(self, peer_id: str, sum_name: int) -> int:
        for grant_id, grant in self._grants.items():
            if grant.offer.sum_name == sum_name and grant.peer_id == peer_id:
                return grant_id
        return -1

    def _send_request(self, grant_id: int, grant: Grant, time: float) -> None:
        timeout = max(self._channel.compute_timeout(), grant.offer.timeout / FRACTION_UNITS)
        is_first = not grant.request_count
        grant.retry_time = time + timeout * (SUMS.grant_timeouts if is_first else FLOOD.backoff_factor)
        grant.request_count += 1
        grant.unanswered_count += not is_first
        (span,) = create_spans({_get_chunk_key(grant_id): ~grant.blob.mask if grant.blob else -1})
        request = SumRequest(self._modality, grant.offer.sum_name, span, is_first)
        self._channel.send_message(grant.peer_id, request, time)

    def _send_release(self, grant_id: int, grant: _ClosedGrant, time: float) -> float:
        """The link has probably failed toward this node, so a release is repeated and never acknowledged."""
        if time < grant.retry_time:
            return grant.retry_time
        self._channel.send_message(grant.peer_id, Release(self._modality, grant_id), time)
        if not grant.intervals:
            del self._closed_grants[grant_id]
            return inf
        retry_time = time + grant.intervals[0]
        self._closed_grants[grant_id] = _ClosedGrant(grant.peer_id, retry_time, grant.intervals[1:])
        return retry_time


@dataclass(slots=True)
class _OpenOffer:
    """`offer_times` has the first unanswered offer to each neighbour."""

    offer: Offer
    offer_times: dict[str, float] = field(default_factory=dict)
    receiver_id: str = ""
    grant_id: int = 0
    grant_end_time: float = -inf


@dataclass(slots=True)
class _BoundSum(Generic[_Contents]):
    """A sum that has been sent. Its chunks were last queued at `queue_time`."""

    offer: Offer
    receiver_id: str
    grant_id: int
    blob: Blob
    priority: Priority
    contents: _Contents
    queue_time: float = -inf


class SumSender(Generic[_Contents]):
    """The sending end. It offers one sum at a time, and keeps the `contents` of the last ones in case of a release."""

    def __init__(self, modality: int, channel: Channel, generator: random.Random) -> None:
        self._modality = modality
        self._channel = channel
        self._last_name = generator.randrange(_NAME_COUNT)
        self._open: _OpenOffer | None = None
        self._bound_sums: deque[_BoundSum[_Contents]] = deque(maxlen=SUMS.max_bound_sum_count)
        self._round_trips: dict[str, float] = {}

    @property
    def grant_end_time(self) -> float:
        """Until when `send_sum` may be called. A later sum would more often meet a link that has failed since."""
        return self._open.grant_end_time if self._open else -inf

    def send_offer(self, peer_id: str, offer: Offer, queue_rounds: float, time: float) -> None:
        """Offer the next sum to a neighbour, under the open offer's name. The first grant of any neighbour counts.

        The sum may wait for this node's budget for `queue_rounds`.
        """
        if self._open is None:
            self._last_name = (self._last_name + 1) % _NAME_COUNT
        queue_timeout = min(queue_rounds, FLOOD.message_lifetime_rounds) / SUMS.grant_timeouts
        timeout = max(self._channel.compute_timeout(), self._round_trips.get(peer_id, 0.0), queue_timeout)
        offer = replace(offer, sum_name=self._last_name, timeout=_encode_timeout(timeout))
        self._open = self._open or _OpenOffer(offer)
        self._open.offer = offer
        self._open.offer_times.setdefault(peer_id, time)
        self._channel.send_message(peer_id, offer, time)

    def withdraw_offer(self) -> None:
        """Forget the open offer. Its receivers learn that when they repeat their requests."""
        self._open = None

    def is_offered(self, sum_name: int) -> bool:
        """Return whether the open offer has this name."""
        return self._open is not None and self._open.offer.sum_name == sum_name

    def send_sum(self, data: bytes, has_factors: bool, contents: _Contents, time: float) -> str:
        """Bind the offered sum to its grant, send it, and return its receiver."""
        if (offer := self._open) is None or time >= offer.grant_end_time:
            raise RuntimeError(f"a sum was sent without a grant at time={time}")
        priority = Priority.UPDATE if has_factors else Priority.CONTROL
        bound = _BoundSum(offer.offer, offer.receiver_id, offer.grant_id, Blob.split_data(data), priority, contents)
        self._open = None
        self._bound_sums.append(bound)
        self._send_chunks(bound, -1, time)
        for peer_id in sorted(offer.offer_times.keys() - {bound.receiver_id}):  # Their grants may have been lost.
            self._channel.send_message(peer_id, Rejection(self._modality, offer.offer.sum_name), time)
        return bound.receiver_id

    def receive_request(self, peer_id: str, request: SumRequest, time: float) -> bool:
        """Take a grant, repeat chunks or withdraw the offer. Return whether it was a grant of the open offer."""
        grant_id = request.span.key[1]
        if bound := self._find_bound_sum(peer_id, grant_id):
            if not request.is_first:
                self._repeat_chunks(bound, expand_spans([request.span]).get(request.span.key, 0), time)
            return False
        if (offer := self._open) is None or offer.offer.sum_name != request.sum_name:
            self._channel.send_message(peer_id, Rejection(self._modality, request.sum_name), time)
            return False
        if peer_id not in offer.offer_times:
            return False
        round_trip = time - offer.offer_times.pop(peer_id)
        if not request.is_first:  # It shows that the link worked toward the receiver only some time ago.
            return False
        self._channel.record_round_trip(round_trip)
        put_item(self._round_trips, peer_id, round_trip, FLOOD.max_neighbor_count)
        if time >= offer.grant_end_time:
            offer.receiver_id, offer.grant_id = peer_id, grant_id
            offer.grant_end_time = time + SUMS.grant_timeouts * self._channel.compute_timeout()
        return True

    def receive_release(self, peer_id: str, release: Release) -> _Contents | None:
        """Return the contents of the sum that was bound to the released grant, if this is the first release."""
        if self._open and (self._open.receiver_id, self._open.grant_id) == (peer_id, release.grant_id):
            self._open.grant_end_time = -inf
        if bound := self._find_bound_sum(peer_id, release.grant_id):
            self._bound_sums.remove(bound)
            return bound.contents
        return None

    def _find_bound_sum(self, peer_id: str, grant_id: int) -> _BoundSum[_Contents] | None:
        for bound in self._bound_sums:
            if (bound.receiver_id, bound.grant_id) == (peer_id, grant_id):
                return bound
        return None

    def _repeat_chunks(self, bound: _BoundSum[_Contents], mask: int, time: float) -> None:
        """Send the chunks of `mask` again, unless they may still be queued. The receiver is then told to wait."""
        channel = self._channel
        timeout, chunk_bytes = channel.compute_timeout(), bound.blob.count_bytes(1)
        wait_rounds = channel.port.get_send_time(bound.priority, chunk_bytes) - time
        if wait_rounds > timeout:
            timeout = max(wait_rounds / SUMS.grant_timeouts, 2 * bound.offer.timeout / FRACTION_UNITS)
            bound.offer = replace(bound.offer, timeout=_encode_timeout(min(timeout, FLOOD.max_timeout_rounds)))
            channel.send_message(bound.receiver_id, bound.offer, time)
        elif time > bound.queue_time + FLOOD.in_flight_timeouts * timeout:
            self._send_chunks(bound, mask, time)

    def _send_chunks(self, bound: _BoundSum[_Contents], mask: int, time: float) -> None:
        blob, key = bound.blob, _get_chunk_key(bound.grant_id)
        for index, data in blob.chunks.items():
            if mask >> index & 1:
                chunk = Chunk(self._modality, key, blob.checksum, index, blob.chunk_count, 0, data)
                self._channel.send_message(bound.receiver_id, chunk, time, bound.priority)
        bound.queue_time = time
