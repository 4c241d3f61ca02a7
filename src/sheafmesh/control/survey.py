"""Collects the fleet's summary on demand, with an echo wave. While nobody asks, it sends nothing.

    WAVE      the sender has joined the wave, at this depth. A repeated one asks for a WAVE or a JOIN.
    JOIN      the sender wants the receiver as its parent, which then waits for it. A WAVE ends that wait.
    OFFER     the sender has a part for any neighbour that is nearer to the root
    ACCEPT    the answer to both, which shows that the link works in both directions
    PART      a summary of nodes that no other part counts. It is repeated to one neighbour until its ACK.
    WANT      the sender wants the wave's total, since a second wave would cost the whole fleet
    TOTAL     the answer to that

Invariant: a node is in at most one part, so loss can lower the count but never raise it.
"""

import struct
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import IntEnum
from math import inf
from typing import NamedTuple

from sheafmesh.control.port import ControlPort
from sheafmesh.control.summary import FleetSummary, decode_summary, encode_summary, merge_summaries
from sheafmesh.mesh.wire import FrameType, compute_sender_tag


@dataclass(frozen=True)
class SurveyParameters:
    """journal/fleet-summary.md gives the reasons for the values."""

    interval_rounds: float = 5.0
    """No wave starts sooner after another."""
    deadline_rounds: float = 4.0
    """The root waits this long for its children. A node at `max_depth` does not wait."""
    max_depth: int = 250
    answer_timeout_rounds: float = 0.3
    """How long a node waits to learn whether a neighbour is its child."""
    child_timeout_rounds: float = 1.0
    """How long it waits for a child that does not answer. By then, the child's part has taken another route."""
    min_retry_rounds: float = 0.04
    max_retry_rounds: float = 0.3
    lifetime_rounds: float = 10.0


SURVEY = SurveyParameters()
_HEADER = struct.Struct("!BI4sB")
_TICKS_PER_ROUND = 32
_TICK_MODULUS = 2**32


class _Kind(IntEnum):
    WAVE = 0
    REPEATED_WAVE = 1
    JOIN = 2
    OFFER = 3
    ACCEPT = 4
    PART = 5
    ACK = 6
    WANT = 7
    TOTAL = 8


class SurveyResult(NamedTuple):
    """The total of a wave, and when that started."""

    summary: FleetSummary
    start_time: float


@dataclass
class _Retry:
    """A timer whose interval doubles."""

    time: float = inf
    count: int = 0

    def schedule_next(self, time: float) -> None:
        self.time = time + min(SURVEY.max_retry_rounds, SURVEY.min_retry_rounds * 2 ** min(self.count, 8))
        self.count += 1


@dataclass
class _Wave:
    """One node's state in a wave. `depth` is None until a parent has accepted the node."""

    start_tick: int
    root_tag: bytes
    start_time: float
    depth: int | None = None
    join_time: float = inf
    peer_depths: dict[str, int] = field(default_factory=dict)
    upstream_ids: list[str] = field(default_factory=list)
    answered_ids: set[str] = field(default_factory=set)
    child_times: dict[str, float] = field(default_factory=dict)
    parent_id: str | None = None
    received_parts: set[tuple[str, int]] = field(default_factory=set)
    collected: FleetSummary = field(default_factory=FleetSummary)
    is_collecting: bool = True
    part_index: int = 0
    part: tuple[str, bytes] | None = None
    is_total_wanted: bool = False
    subscriber_ids: set[str] = field(default_factory=set)
    total: FleetSummary | None = None
    upstream_retry: _Retry = field(default_factory=_Retry)
    wave_retry: _Retry = field(default_factory=_Retry)

    @property
    def deadline(self) -> float:
        return self.start_time + SURVEY.deadline_rounds * (1 - (self.depth or 0) / SURVEY.max_depth)


class Survey:
    """`summarize_node` returns this node's own summary. `get_mesh_time` dates the waves, of which the latest wins."""

    def __init__(
        self,
        node_id: str,
        port: ControlPort,
        summarize_node: Callable[[], FleetSummary],
        get_mesh_time: Callable[[], float],
    ) -> None:
        self._tag = compute_sender_tag(node_id)
        self._port = port
        self._summarize_node = summarize_node
        self._get_mesh_time = get_mesh_time
        self._wave: _Wave | None = None
        self.result: SurveyResult | None = None
        self.timer = inf

    def request_summary(self, time: float) -> None:
        """Make `result` that of a recent wave. Call it again until it is."""
        wave = self._wave
        if wave is None or time >= wave.start_time + SURVEY.interval_rounds:
            self._wave = wave = _Wave(self._get_tick(), self._tag, time)
            self._join_wave(wave, 0, time)
        wave.is_total_wanted = True
        self._advance_wave(wave, time)

    def handle_timer(self, time: float) -> None:
        """Repeat what has had no answer."""
        if self._wave and time >= self._wave.start_time + SURVEY.lifetime_rounds:
            self._wave, self.timer = None, inf
        elif self._wave:
            self._advance_wave(self._wave, time)

    def receive_payload(self, peer_id: str, payload: bytes, time: float) -> None:
        """Handle a neighbour's message, or raise `ValueError`. An unknown kind is skipped."""
        if len(payload) < _HEADER.size:
            raise ValueError(f"a message of {len(payload)} bytes is shorter than its header of {_HEADER.size}")
        kind, start_tick, root_tag, number = _HEADER.unpack_from(payload)
        wave, age_rounds = self._wave, self._compute_age(start_tick)
        is_latest = wave is None or (-age_rounds, root_tag) > (-self._compute_age(wave.start_tick), wave.root_tag)
        if kind in (_Kind.WAVE, _Kind.REPEATED_WAVE) and is_latest and -1 < age_rounds < SURVEY.interval_rounds:
            self._wave = wave = _Wave(start_tick, root_tag, time - age_rounds)
        if wave and (start_tick, root_tag) == (wave.start_tick, wave.root_tag):
            self._handle_message(wave, peer_id, kind, number, payload[_HEADER.size :], time)
            self._advance_wave(wave, time)

    def _handle_message(self, wave: _Wave, peer_id: str, kind: int, number: int, body: bytes, time: float) -> None:
        match kind:
            case _Kind.WAVE | _Kind.REPEATED_WAVE:
                if peer_id not in wave.peer_depths and (wave.depth is None or number < wave.depth):
                    wave.upstream_ids.append(peer_id)
                wave.peer_depths[peer_id] = number
                wave.answered_ids.add(peer_id)
                wave.child_times.pop(peer_id, None)
                if kind == _Kind.REPEATED_WAVE and wave.depth is not None and peer_id != wave.parent_id:
                    self._send_message(wave, peer_id, _Kind.WAVE, wave.depth)
                elif kind == _Kind.REPEATED_WAVE and wave.depth is not None and not wave.part_index:
                    self._send_message(wave, peer_id, _Kind.JOIN, 1)
            case _Kind.JOIN | _Kind.OFFER if wave.depth is not None:
                if peer_id in wave.child_times or (kind == _Kind.JOIN and peer_id not in wave.answered_ids):
                    wave.child_times[peer_id] = time
                wave.answered_ids.add(peer_id)
                if not number:  # Otherwise the child has its parent already.
                    self._send_message(wave, peer_id, _Kind.ACCEPT)
            case _Kind.ACCEPT if peer_id in wave.upstream_ids:
                wave.upstream_ids.sort(key=lambda upstream_id: upstream_id != peer_id)
                wave.upstream_retry = _Retry()
                if wave.depth is None:
                    self._join_wave(wave, min(wave.peer_depths[peer_id] + 1, 255), time)
                elif wave.part is None and not wave.is_collecting and wave.collected.node_count:
                    wave.part, wave.collected = (peer_id, encode_summary(wave.collected)), FleetSummary()
            case _Kind.PART if wave.depth is not None:
                if (peer_id, number) not in wave.received_parts:
                    wave.collected = merge_summaries(wave.collected, decode_summary(body))
                    wave.received_parts.add((peer_id, number))
                wave.child_times.pop(peer_id, None)
                self._send_message(wave, peer_id, _Kind.ACK, number)
            case _Kind.ACK if wave.part and (peer_id, number) == (wave.part[0], wave.part_index % 256):
                wave.part, wave.part_index, wave.upstream_retry = None, wave.part_index + 1, _Retry()
            case _Kind.WANT:
                wave.subscriber_ids.add(peer_id)
                wave.is_total_wanted = True
            case _Kind.TOTAL if wave.depth != 0:
                wave.total = decode_summary(body)

    def _join_wave(self, wave: _Wave, depth: int, time: float) -> None:
        wave.depth, wave.join_time, wave.collected = depth, time, self._summarize_node()
        wave.parent_id = next(iter(wave.upstream_ids), None)
        wave.upstream_ids = [i for i in wave.upstream_ids if i == wave.parent_id or wave.peer_depths[i] < depth]
        for peer_id in self._port.get_live_peers():
            if peer_id != wave.parent_id:
                self._send_message(wave, peer_id, _Kind.WAVE, depth)
        wave.wave_retry = _Retry(count=1)
        wave.wave_retry.schedule_next(time)

    def _advance_wave(self, wave: _Wave, time: float) -> None:
        """Send what is due, and set the timer."""
        wake_times = [wave.start_time + SURVEY.lifetime_rounds]
        if wave.depth is not None:
            silent_ids = [i for i in self._port.get_live_peers() if i not in wave.answered_ids]
            if time >= wave.wave_retry.time:
                quiet_ids = [i for i, heard in wave.child_times.items() if time >= heard + SURVEY.max_retry_rounds]
                for peer_id in silent_ids + quiet_ids * wave.is_collecting:
                    self._send_message(wave, peer_id, _Kind.REPEATED_WAVE, wave.depth)
                wave.wave_retry.schedule_next(time)
                if time >= wave.deadline:
                    wave.wave_retry = _Retry()
            answer_time = wave.join_time + SURVEY.answer_timeout_rounds
            child_time = max(wave.child_times.values(), default=-inf) + SURVEY.child_timeout_rounds
            report_time = max(answer_time if silent_ids else -inf, min(wave.deadline, child_time))
            wave.is_collecting &= time < report_time
            wake_times += [wave.wave_retry.time, report_time if wave.is_collecting else inf]
        if wave.depth == 0 and not wave.is_collecting:
            wave.total = wave.collected
        if wave.total:
            self.result = SurveyResult(wave.total, wave.start_time)
            while wave.subscriber_ids:
                self._send_message(wave, wave.subscriber_ids.pop(), _Kind.TOTAL, body=encode_summary(wave.total))
        if wave.depth != 0:
            self._send_upstream(wave, time)
        self.timer = min(*wake_times, wave.upstream_retry.time)

    def _send_upstream(self, wave: _Wave, time: float) -> None:
        """Send the one message that awaits an answer. A repetition goes to the next neighbour, except a PART's."""
        retry = wave.upstream_retry
        if time < retry.time < inf:
            return
        if retry.count and wave.part is None:
            wave.upstream_ids.append(wave.upstream_ids.pop(0))
        if wave.part:
            self._send_message(wave, wave.part[0], _Kind.PART, wave.part_index % 256, wave.part[1])
        elif wave.depth is None:
            self._send_message(wave, wave.upstream_ids[0], _Kind.JOIN)
        elif not wave.is_collecting and wave.collected.node_count:
            self._send_message(wave, wave.upstream_ids[0], _Kind.OFFER)
        elif not wave.is_collecting and wave.is_total_wanted and wave.total is None:
            self._send_message(wave, wave.upstream_ids[0], _Kind.WANT)
        else:
            wave.upstream_retry = _Retry()
            return
        retry.schedule_next(time)

    def _get_tick(self) -> int:
        return int(self._get_mesh_time() * _TICKS_PER_ROUND) % _TICK_MODULUS

    def _compute_age(self, start_tick: int) -> float:
        half = _TICK_MODULUS // 2
        return ((self._get_tick() - start_tick + half) % _TICK_MODULUS - half) / _TICKS_PER_ROUND

    def _send_message(self, wave: _Wave, peer_id: str, kind: _Kind, number: int = 0, body: bytes = b"") -> None:
        header = _HEADER.pack(kind, wave.start_tick, wave.root_tag, number)
        self._port.send_payload(peer_id, FrameType.SURVEY, header + body)
