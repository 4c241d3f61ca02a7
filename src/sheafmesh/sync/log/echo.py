"""The upward half of a round: each node adds its children's sums to its own contribution and passes one sum on.

A node offers its sum when its children and its own training have finished, or else at a deadline that mirrors the
entry's arrival: the later the entry came, the earlier the deadline. An unanswered offer goes to other neighbours,
upstream ones first. What arrives after a node's turn follows in one *late sum*, or else waits for the next round and
is re-projected.

Invariants:
- A sum is built when the first request for it arrives, and only that neighbour ever receives it.
- A node sends at most one sum and one late sum per round, and high-water marks admit each at most once.
"""

import random
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import reduce
from math import floor, inf

import msgspec

from sheafmesh.mesh.budget import Priority
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import FRACTION_UNITS, HASH_BYTES, Entry
from sheafmesh.sync.log.messages import Kind, Offer, Request, Survey, decode_sum
from sheafmesh.sync.log.store import ObjectStore
from sheafmesh.sync.log.sums import Accumulator, is_on_branch
from sheafmesh.sync.log.transfer import Transfers
from sheafmesh.sync.log.wave import Wave

_ROOT_DEADLINE_PHASE = 0.97
_EARLIEST_DEADLINE_PHASE = 0.5
_MIN_MIRROR_FACTOR = 1.0
_MIN_COLLECTION_ROUNDS = 0.08
_MAX_COLLECTION_ROUNDS = 0.8
_OFFER_ROUNDS = 0.6
_SUM_FETCH_ROUNDS = 0.8
_LATE_SUM_LEAD_ROUNDS = 0.15
_LATE_SUM_RESERVE_SHARE = 0.12


def compute_deadline(wave: Wave) -> float:
    """Return when to stop waiting for children. The deadlines fill the part of the round that the flood leaves."""
    latest_arrival = 1.8 * wave.head.fields.mean_arrival / FRACTION_UNITS + 0.03
    upward_rounds = _ROOT_DEADLINE_PHASE - max(_EARLIEST_DEADLINE_PHASE, latest_arrival + _MIN_COLLECTION_ROUNDS)
    mirror_factor = max(_MIN_MIRROR_FACTOR, upward_rounds / latest_arrival)
    deadline = _ROOT_DEADLINE_PHASE - mirror_factor * min(wave.arrival_delay, latest_arrival)
    deadline -= max(0.0, wave.arrival_delay - latest_arrival) * _MIN_MIRROR_FACTOR
    earliest = wave.arrival_time + _MIN_COLLECTION_ROUNDS
    return earliest + min((deadline - earliest) % 1, _MAX_COLLECTION_ROUNDS)


@dataclass(slots=True)
class _Offering:
    offer: Offer
    basis_entry: Entry
    expiry_time: float
    retry_time: float
    attempt: int = 0
    receiver: str | None = None
    data: bytes = b""


class Echo:
    """One modality's collection of sums at one node."""

    def __init__(
        self,
        modality: int,
        sensor: str,
        channel: Channel,
        transfers: Transfers,
        store: ObjectStore,
        accumulator: Accumulator,
        generator: random.Random,
    ) -> None:
        self.deadline = inf
        self._modality = modality
        self._streams = (f"sum/{sensor}", f"late-sum/{sensor}")
        self._channel = channel
        self._transfers = transfers
        self._store = store
        self._accumulator = accumulator
        self._generator = generator
        self._surveys: dict[str, Survey] = {}
        self._finished_peers: set[str] = set()
        self._incoming: dict[bytes, tuple[str, Offer]] = {}
        self._offering: _Offering | None = None
        self._sent_offerings: deque[_Offering] = deque(maxlen=2)
        self._offer_count = 0
        self._last_sum_rounds = [-1, -1]

    def start_wave(self, wave: Wave) -> None:
        """Begin to collect for a new head."""
        self._finished_peers.clear()
        self._offering, self._offer_count = None, 0
        self.deadline = compute_deadline(wave) if wave.upstream else inf

    def take_survey(self) -> Survey:
        """Remove the children's surveys and return them merged."""
        surveys, self._surveys = self._surveys, {}
        return reduce(Survey.merge, surveys.values(), Survey())

    def get_offer_time(self, wave: Wave, is_contribution_pending: bool) -> float:
        """Return when `start_offer` is due."""
        if self._offer_count == 0 and self.deadline < inf:
            is_complete = not is_contribution_pending and wave.served_peers <= self._finished_peers
            # Children ask for the entry within a few timeouts of its announcement.
            return min(self.deadline, wave.arrival_time + 2 * self._channel.compute_timeout(0) if is_complete else inf)
        if self._offer_count == 1 and self._offering is None and self._accumulator.get_weight():
            return self.deadline - _LATE_SUM_LEAD_ROUNDS
        return inf

    def start_offer(self, wave: Wave, create_survey: Callable[[float], Survey], time: float) -> None:
        """Offer all that has been collected."""
        is_late = self._offer_count > 0
        self._offer_count += 1
        sum_round = max(wave.head.fields.round, floor(time) - 1, self._last_sum_rounds[is_late] + 1)
        if sum_round > floor(time) or (is_late and not self._has_spare_budget()):
            return
        has_sum = self._accumulator.discard_unusable(wave.head, time)
        survey = self.take_survey() if is_late else create_survey(time)
        name = self._generator.randbytes(HASH_BYTES)
        offer = Offer(self._modality, name, sum_round, wave.head.hash, has_sum, is_late, False, survey)
        self._offering = _Offering(offer, wave.head, time + _OFFER_ROUNDS, time)

    def repeat_offer(self, wave: Wave, time: float) -> float:
        """Send the open offer to the next candidate if that is due, and return when the next is."""
        offering = self._offering
        if offering is None or time >= offering.expiry_time:
            return inf
        if time >= offering.retry_time:
            # The parent gets two attempts first, since a single loss is likelier than an outage.
            candidates = [wave.upstream[0], *wave.upstream]
            if offering.attempt >= len(candidates) and offering.offer.has_sum:
                excluded_peers = {*wave.upstream, *wave.served_peers}
                candidates += [peer for peer in self._channel.port.get_live_peers() if peer not in excluded_peers]
            pass_index, offset = divmod(offering.attempt, len(candidates))
            offering.retry_time = time + self._channel.compute_timeout(4 * pass_index)
            offering.attempt += 1
            offer = msgspec.structs.replace(offering.offer, is_repeated=pass_index > 0)
            self._channel.send(candidates[offset], offer, Priority.CONTROL, offering.retry_time)
        return offering.retry_time

    def receive_offer(self, peer_id: str, offer: Offer, wave: Wave, is_root: bool, time: float) -> None:
        """Request a neighbour's sum. A node that cannot pass it on in this round leaves a first offer to others."""
        basis_entry = self._store.get_entry(offer.basis_hash)
        if basis_entry is None or not is_on_branch(basis_entry, wave.head):
            return
        is_open = self._offer_count == 0 or self._offering is not None
        can_forward = is_root or is_open or (self._offer_count == 1 and self._has_spare_budget())
        is_below_sender = wave.upstream[:1] == (peer_id,) and basis_entry == wave.head
        if is_below_sender or (offer.has_sum and not can_forward and not offer.is_repeated):
            return
        self._surveys[f"{peer_id}/{offer.is_late}"] = offer.survey
        key = (Kind.SUM, offer.sum_name)
        if not offer.has_sum:
            self._finish_child(peer_id, offer, wave)
            acknowledgement = Request(self._modality, key, None, 0, 0, 0, False, 0, 0)
            self._channel.send(peer_id, acknowledgement, Priority.CONTROL, time + _OFFER_ROUNDS)
            return
        self._incoming = {
            name: value for name, value in self._incoming.items() if (Kind.SUM, name) in self._transfers.downloads
        }
        if self._transfers.fetch(key, lambda: (peer_id,), False, time + _SUM_FETCH_ROUNDS, time) is not None:
            self._incoming[offer.sum_name] = (peer_id, offer)

    def receive_request(self, peer_id: str, request: Request, time: float) -> None:
        """Bind the offered sum to the first neighbour that asks for it, and serve only that one."""
        offering = self._offering
        if offering is not None and request.key[1] == offering.offer.sum_name:
            if offering.offer.has_sum and self._accumulator.discard_unusable(offering.basis_entry, time):
                if self._channel.port.get_free_bytes(Priority.UPDATE) < offering.basis_entry.fields.next_factor_bytes:
                    self._channel.record_shortage(time)
                    return
                offering.data = msgspec.msgpack.encode(self._accumulator.take_sum(offering.basis_entry))
                self._sent_offerings.append(offering)
            offering.receiver, self._offering = peer_id, None
            self._last_sum_rounds[offering.offer.is_late] = offering.offer.round
        for offering in self._sent_offerings:
            if (offering.receiver, offering.offer.sum_name) == (peer_id, request.key[1]):
                self._transfers.serve(peer_id, request, offering.data, time)

    def receive_sum(self, name: bytes, data: bytes, wave: Wave) -> None:
        """Add a neighbour's complete sum, or raise `ValueError`."""
        peer_id, offer = self._incoming.pop(name)
        self._finish_child(peer_id, offer, wave)
        basis_entry = self._store.get_entry(offer.basis_hash)
        if basis_entry is not None:
            part = self._accumulator.decode_part(decode_sum(data), basis_entry)
            if self._channel.port.admit_update(peer_id, self._streams[offer.is_late], offer.round):
                self._accumulator.add(part)

    def _has_spare_budget(self) -> bool:
        return self._channel.port.get_free_bytes(Priority.UPDATE) > _LATE_SUM_RESERVE_SHARE * self._channel.budget_bytes

    def _finish_child(self, peer_id: str, offer: Offer, wave: Wave) -> None:
        if offer.basis_hash == wave.head.hash:
            self._finished_peers.add(peer_id)
