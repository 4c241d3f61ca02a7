"""Fetches a page of any node's history. No node knows a route, so the query is flooded and the answer descends it.

    QUERY     the target's id and a time range, with the sender's depth. A node passes it on once.
    ANSWER    one fragment of the page. A node repeats it until a neighbour of a lower depth has it.
    ACK       the sender, at this depth, has that fragment

A flood is not acknowledged, so the origin repeats it as a new query. Each node passes on only a few queries a round.
"""

import struct
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import IntEnum
from math import inf

from sheafmesh.control.fragments import Reassembly, get_fragment_index, split_message
from sheafmesh.control.port import ControlPort
from sheafmesh.history.pages import Page, decode_page, encode_page
from sheafmesh.history.store import HistoryStore
from sheafmesh.mesh.wire import TICKS_PER_ROUND, FrameType, compute_sender_tag


@dataclass(frozen=True)
class QueryParameters:
    """journal/history.md gives the reasons for the values."""

    attempt_rounds: tuple[float, ...] = (0.0, 1.0, 2.5, 4.5, 7.0)
    """When a request floods its query, unless it has an answer."""
    timeout_rounds: float = 10.0
    lifetime_rounds: float = 6.0
    """Of one query, and of the repetitions of its answer."""
    queries_per_round: float = 2.0
    max_burst_count: int = 16
    retry_round_range: tuple[float, float] = (0.05, 0.8)
    direct_attempt_count: int = 3
    """After this many attempts, a fragment also goes to the other neighbours, which may have another way down."""


QUERIES = QueryParameters()
_HEADER = struct.Struct("!B4sIH")
_RANGE = struct.Struct("!II")
_TICK_MODULUS = 2**32
_MAX_DEPTH = 2**16 - 1

_QueryId = tuple[bytes, int]  # The origin's tag, and the mesh time in ticks.


class _Kind(IntEnum):
    QUERY = 0
    ANSWER = 1
    ACK = 2


@dataclass(eq=False)
class HistoryRequest:
    """It has a `page` once the node `target_id` has answered. Otherwise it ends at `deadline`."""

    target_id: str
    since: int
    until: int
    start_time: float
    attempt_count: int = 0
    page: Page | None = None

    @property
    def deadline(self) -> float:
        return self.start_time + QUERIES.timeout_rounds

    @property
    def attempt_time(self) -> float:
        is_open = self.page is None and self.attempt_count < len(QUERIES.attempt_rounds)
        return self.start_time + QUERIES.attempt_rounds[self.attempt_count] if is_open else inf


@dataclass
class _Fragment:
    data: bytes
    send_time: float
    attempt_count: int = 0


@dataclass
class _Query:
    """One node's state in a flood. Only the origin has a `request`."""

    end_time: float
    depth: int
    request: HistoryRequest | None = None
    lower_ids: list[str] = field(default_factory=list)
    fragments: dict[int, _Fragment] = field(default_factory=dict)
    reassembly: Reassembly = field(default_factory=Reassembly)


class HistoryQueries:
    """Times are monotonic, in rounds. A node without a `store` answers with an empty page."""

    def __init__(
        self, node_id: str, port: ControlPort, get_mesh_time: Callable[[], float], max_page_bytes: int
    ) -> None:
        self._node_id, self._tag, self._port = node_id, compute_sender_tag(node_id), port
        self._get_mesh_time, self._max_page_bytes = get_mesh_time, max_page_bytes
        self.store: HistoryStore | None = None
        self.timer = inf
        self._queries: dict[_QueryId, _Query] = {}
        self._requests: list[HistoryRequest] = []
        self._refill_time = -inf  # When the whole burst is available again.

    def start_request(self, target_id: str, since: int, until: int, time: float) -> HistoryRequest | None:
        """Ask for the history of another node. Return None if too many requests are open."""
        if len(self._requests) >= QUERIES.max_burst_count:
            return None
        self._requests.append(request := HistoryRequest(target_id, since, until, time))
        self.handle_timer(time)
        return request

    def handle_timer(self, time: float) -> None:
        """Send what is due, and drop what has ended."""
        self._queries = {key: query for key, query in self._queries.items() if time < query.end_time}
        self._requests = [item for item in self._requests if item.page is None and time < item.deadline]
        for request in self._requests:
            if time >= request.attempt_time and self._take_token(time):
                self._start_query(request, time)
        times = [query.end_time for query in self._queries.values()]
        token_time = self._refill_time - (QUERIES.max_burst_count - 1) / QUERIES.queries_per_round
        times += [min(max(item.attempt_time, token_time), item.deadline) for item in self._requests]
        for query_id, query in self._queries.items():
            for fragment in query.fragments.values():
                if time >= fragment.send_time:
                    self._send_fragment(query_id, query, fragment, time)
                times.append(fragment.send_time)
        self.timer = min(times, default=inf)

    def receive_payload(self, peer_id: str, payload: bytes, time: float) -> None:
        """Handle a neighbour's message, or raise `ValueError`. An unknown kind is skipped."""
        if len(payload) < _HEADER.size:
            raise ValueError(f"a message of {len(payload)} bytes is shorter than its header of {_HEADER.size}")
        kind, origin_tag, tick, depth = _HEADER.unpack_from(payload)
        query_id, body = (origin_tag, tick), payload[_HEADER.size :]
        if kind == _Kind.QUERY and query_id not in self._queries and origin_tag != self._tag:
            self._join_query(query_id, peer_id, depth, body, time)
        elif query := self._queries.get(query_id):
            if depth < query.depth and peer_id not in query.lower_ids:
                query.lower_ids.append(peer_id)
            if kind == _Kind.ANSWER:
                self._receive_fragment(query_id, query, peer_id, body, time)
            elif kind == _Kind.ACK and depth < query.depth and (fragment := query.fragments.get(int.from_bytes(body))):
                fragment.send_time = inf
        self.handle_timer(time)

    def _start_query(self, request: HistoryRequest, time: float) -> None:
        """The first attempt for a neighbour goes only to that."""
        tick = self._get_tick()
        while (query_id := (self._tag, tick)) in self._queries:
            tick = (tick + 1) % _TICK_MODULUS
        self._queries[query_id] = query = _Query(time + QUERIES.timeout_rounds, 0, request)
        peer_ids = self._port.get_live_peers()
        is_direct = request.target_id in peer_ids and not request.attempt_count
        body = _RANGE.pack(request.since, request.until) + request.target_id.encode()
        for peer_id in [request.target_id] if is_direct else peer_ids:
            self._send_message(query_id, query, peer_id, _Kind.QUERY, body)
        request.attempt_count += 1

    def _join_query(self, query_id: _QueryId, sender_id: str, depth: int, body: bytes, time: float) -> None:
        if len(body) <= _RANGE.size:
            raise ValueError(f"a query of {len(body)} bytes has no node id")
        half = _TICK_MODULUS // 2
        age_rounds = ((self._get_tick() - query_id[1] + half) % _TICK_MODULUS - half) / TICKS_PER_ROUND
        if not (-2 < age_rounds < QUERIES.lifetime_rounds and depth < _MAX_DEPTH and self._take_token(time)):
            return
        query = _Query(time - age_rounds + QUERIES.lifetime_rounds, depth + 1, lower_ids=[sender_id])
        self._queries[query_id] = query
        if body[_RANGE.size :] != self._node_id.encode():
            for peer_id in self._port.get_live_peers():
                if peer_id != sender_id:
                    self._send_message(query_id, query, peer_id, _Kind.QUERY, body)
            return
        since, until = _RANGE.unpack_from(body)
        page = self.store.read_encoded_page(since, until, self._max_page_bytes) if self.store else encode_page(Page())
        query.fragments = {index: _Fragment(data, time) for index, data in enumerate(split_message(page))}

    def _receive_fragment(self, query_id: _QueryId, query: _Query, peer_id: str, data: bytes, time: float) -> None:
        index = get_fragment_index(data)
        if query.request is None:
            query.fragments.setdefault(index, _Fragment(data, time))
        elif (message := query.reassembly.add_fragment(data)) is not None:
            query.request.page = decode_page(message)
        self._send_message(query_id, query, peer_id, _Kind.ACK, bytes([index]))

    def _send_fragment(self, query_id: _QueryId, query: _Query, fragment: _Fragment, time: float) -> None:
        """Each attempt takes the next lower neighbour."""
        peer_ids = [query.lower_ids[fragment.attempt_count % len(query.lower_ids)]]
        if fragment.attempt_count == QUERIES.direct_attempt_count:
            peer_ids += [peer_id for peer_id in self._port.get_live_peers() if peer_id not in query.lower_ids]
        for peer_id in peer_ids:
            self._send_message(query_id, query, peer_id, _Kind.ANSWER, fragment.data)
        min_rounds, max_rounds = QUERIES.retry_round_range
        fragment.send_time = time + min(min_rounds * 2**fragment.attempt_count, max_rounds)
        fragment.attempt_count += 1

    def _take_token(self, time: float) -> bool:
        if time < self._refill_time - (QUERIES.max_burst_count - 1) / QUERIES.queries_per_round:
            return False
        self._refill_time = max(self._refill_time, time) + 1 / QUERIES.queries_per_round
        return True

    def _get_tick(self) -> int:
        return int(self._get_mesh_time() * TICKS_PER_ROUND) % _TICK_MODULUS

    def _send_message(self, query_id: _QueryId, query: _Query, peer_id: str, kind: _Kind, body: bytes) -> None:
        self._port.send_payload(peer_id, FrameType.HISTORY, _HEADER.pack(kind, *query_id, query.depth) + body)
