"""Collects the fleet's summary on demand, with an echo wave. While nobody asks, it sends nothing.

    WAVE      the sender has joined the wave, at this height. A repeated one asks for a WAVE or a JOIN.
    JOIN      the sender wants the receiver as its parent, which then waits for it. A WAVE ends that wait.
    OFFER     the sender has a part for any lower neighbour. A neighbour that is not lower answers with a WAVE.
    ACCEPT    the answer to a JOIN or an OFFER, which shows that the link works in both directions
    PART      a summary of nodes that no other part counts. It is repeated to one neighbour until its ACK.
    ACK       the fragments of that part that have arrived. An empty PART asks for it.
    WANT      the sender wants the wave's total, since a second wave would cost the whole fleet
    TOTAL     the answer to that

A node's height starts as its depth. If no lower neighbour answers, it rises, so its part finds a way around the outage.
If a node gives up on a child, the root cannot tell when the last part has arrived. It then waits for `min_coverage` of
the previous totals' nodes, or until its deadline.

Invariant: a node is in at most one part, so loss can lower the count but never raise it.
"""

import struct
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import IntEnum
from math import inf
from typing import NamedTuple

from sheafmesh.control.fragments import FRAGMENT_BYTES, Reassembly, split_message
from sheafmesh.control.port import ControlPort
from sheafmesh.control.summary import (
    FleetSummary,
    decode_summary,
    encode_summary,
    merge_summaries,
    omit_displaced_nodes,
)
from sheafmesh.mesh.wire import FrameType, compute_sender_tag


@dataclass(frozen=True)
class SurveyParameters:
    """journal/fleet-summary.md gives the reasons for the values."""

    interval_round_range: tuple[float, float] = (5.0, 8.0)
    """No wave starts sooner after another. Within the range, constant waves take `budget_fraction` of the budget."""
    budget_fraction: float = 0.01
    wave_bytes: int = 2_400
    """What a node sends for one wave, on average over a city with all figures, and with some slack."""
    deadline_rounds: float = 8.0
    min_coverage: float = 0.98
    compared_wave_count: int = 3
    """The coverage is of the largest of these totals, or one short total would end the next wave early too."""
    attempt_count: int = 2
    """A node rises after this many unanswered offers to each lower neighbour."""
    max_rise: int = 2
    """Without a limit, a part wanders in the region behind a failed link, and misses its recovery."""
    answer_timeout_rounds: float = 0.3
    """How long a node waits to learn whether a neighbour is its child."""
    child_timeout_rounds: float = 0.6
    """How long it waits for a child that does not answer. The child's part then follows by itself."""
    min_retry_rounds: float = 0.03
    max_retry_rounds: float = 0.3
    lifetime_rounds: float = 10.0


SURVEY = SurveyParameters()
_HEADER = struct.Struct("!BI4sH")
_MAX_HEIGHT = 2**16 - 1
_COMPLETE_MASK = 0xFF
# A repetition of a larger part is empty, since the link is probably down.
_MAX_REPEATED_BYTES = 300
_TICKS_PER_ROUND = 32
_TICK_MODULUS = 2**32


def compute_interval_rounds(budget_bytes: int) -> float:
    """Return the least time between two waves."""
    min_rounds, max_rounds = SURVEY.interval_round_range
    return min(max(SURVEY.wave_bytes / (SURVEY.budget_fraction * budget_bytes), min_rounds), max_rounds)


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
class _Part:
    """A summary on its way to `peer_id`. The fragments in `due_mask` have not been sent since that asked for them."""

    peer_id: str
    fragments: list[bytes]
    due_mask: int = _COMPLETE_MASK


@dataclass
class _Wave:
    """One node's state in a wave. `height` is None until a parent has accepted the node, and 0 at the root."""

    start_tick: int
    root_tag: bytes
    start_time: float
    height: int | None = None
    max_height: int = 0
    timer: float = inf
    join_time: float = inf
    parent_id: str | None = None
    peer_heights: dict[str, int] = field(default_factory=dict)
    child_times: dict[str, float] = field(default_factory=dict)
    answered_ids: set[str] = field(default_factory=set)
    tried_ids: list[str] = field(default_factory=list)
    received_parts: set[tuple[str, int]] = field(default_factory=set)
    collected: FleetSummary = field(default_factory=FleetSummary)
    sent: FleetSummary = field(default_factory=FleetSummary)  # The sum of the node's parts so far.
    is_collecting: bool = True
    has_timed_out: bool = False
    part_index: int = 0
    part: _Part | None = None
    reassemblies: dict[tuple[str, int], Reassembly] = field(default_factory=dict)  # By sender and part, or -1.
    is_total_wanted: bool = False
    subscriber_ids: set[str] = field(default_factory=set)
    total: FleetSummary | None = None
    upstream_retry: _Retry = field(default_factory=_Retry)
    probe_retry: _Retry = field(default_factory=_Retry)


class Survey:
    """`summarize_node` returns this node's own summary. `get_mesh_time` dates the waves, of which the latest wins.

    The node joins no wave from before `first_time`, since its previous incarnation may have reported in that.
    """

    def __init__(
        self,
        node_id: str,
        port: ControlPort,
        summarize_node: Callable[[], FleetSummary],
        get_mesh_time: Callable[[], float],
        first_time: float = -inf,
        max_summary_bytes: int = FRAGMENT_BYTES,
        interval_rounds: float = SURVEY.interval_round_range[0],
    ) -> None:
        self._interval_rounds = interval_rounds
        self._first_time, self._max_summary_bytes = first_time, max_summary_bytes
        self._node_id = node_id
        self._tag = compute_sender_tag(node_id)
        self._port = port
        self._summarize_node = summarize_node
        self._get_mesh_time = get_mesh_time
        self._waves: list[_Wave] = []  # The latest, after at most one that is still collecting late parts.
        self.result: SurveyResult | None = None
        self._recent_counts: dict[int, int] = {}  # The nodes in the latest totals, by their waves' start.

    @property
    def timer(self) -> float:
        """When `handle_timer` next has work."""
        return min([wave.timer for wave in self._waves], default=inf)

    def request_summary(self, time: float) -> None:
        """Make `result` that of a recent wave. Call it again until it is."""
        if not self._waves or time >= self._waves[-1].start_time + self._interval_rounds:
            self._add_wave(_Wave(self._get_tick(), self._tag, time))
            self._join_wave(self._waves[-1], None, time)
        self._waves[-1].is_total_wanted = True
        self._advance_wave(self._waves[-1], time)

    def handle_timer(self, time: float) -> None:
        """Repeat what has had no answer."""
        self._waves = [wave for wave in self._waves if time < wave.start_time + SURVEY.lifetime_rounds]
        for wave in self._waves:
            self._advance_wave(wave, time)

    def receive_payload(self, peer_id: str, payload: bytes, time: float) -> None:
        """Handle a neighbour's message, or raise `ValueError`. An unknown kind is skipped."""
        if len(payload) < _HEADER.size:
            raise ValueError(f"a message of {len(payload)} bytes is shorter than its header of {_HEADER.size}")
        kind, start_tick, root_tag, number = _HEADER.unpack_from(payload)
        age_rounds = self._compute_age(start_tick)
        is_latest = all((-age_rounds, root_tag) > (-self._compute_age(w.start_tick), w.root_tag) for w in self._waves)
        max_age_rounds = min(SURVEY.deadline_rounds, time - self._first_time)
        if kind in (_Kind.WAVE, _Kind.REPEATED_WAVE) and is_latest and -1 < age_rounds < max_age_rounds:
            self._add_wave(_Wave(start_tick, root_tag, time - age_rounds))
        for wave in self._waves:
            if (start_tick, root_tag) == (wave.start_tick, wave.root_tag):
                self._handle_message(wave, peer_id, kind, number, payload[_HEADER.size :], time)
                self._advance_wave(wave, time)

    def _add_wave(self, wave: _Wave) -> None:
        """A wave replaces one that started at about the same time."""
        earlier = [item for item in self._waves if item.start_time < wave.start_time - self._interval_rounds / 2]
        self._waves = [*earlier[-1:], wave]

    def _is_total_ready(self, wave: _Wave) -> bool:
        """Return whether the root need not wait for late parts."""
        # A total of the root alone says nothing about the fleet's size.
        earlier_counts = [count for tick, count in self._recent_counts.items() if tick != wave.start_tick and count > 1]
        if earlier_counts and wave.collected.node_count >= SURVEY.min_coverage * max(earlier_counts):
            return not wave.is_collecting and (wave.collected.node_count > 1 or not wave.has_timed_out)
        return not (wave.is_collecting or wave.has_timed_out)

    def _handle_message(self, wave: _Wave, peer_id: str, kind: int, number: int, body: bytes, time: float) -> None:
        match kind:
            case _Kind.WAVE | _Kind.REPEATED_WAVE:
                wave.peer_heights[peer_id] = number
                wave.answered_ids.add(peer_id)
                wave.child_times.pop(peer_id, None)
                if kind == _Kind.REPEATED_WAVE and wave.height is not None:
                    if peer_id != wave.parent_id:
                        self._send_message(wave, peer_id, _Kind.WAVE, wave.height)
                    elif wave.is_collecting:  # After that, the part ends the parent's wait, or else its timeout.
                        self._send_message(wave, peer_id, _Kind.JOIN, wave.height)
            case _Kind.JOIN if wave.height is not None:
                if peer_id in wave.child_times or peer_id not in wave.answered_ids:
                    wave.child_times[peer_id] = time
                    wave.peer_heights[peer_id] = number or wave.height + 1
                wave.answered_ids.add(peer_id)
                if not number:
                    self._send_message(wave, peer_id, _Kind.ACCEPT)
            case _Kind.OFFER if wave.height is not None:
                wave.peer_heights[peer_id] = number
                is_lower = not self._is_lower(wave, peer_id)
                self._send_message(wave, peer_id, _Kind.ACCEPT if is_lower else _Kind.WAVE, wave.height)
            case _Kind.ACCEPT if peer_id in wave.tried_ids:
                wave.tried_ids, wave.upstream_retry = [], _Retry()
                if wave.height is None:
                    self._join_wave(wave, peer_id, time)
                elif wave.part is None and not wave.is_collecting and wave.collected.node_count:
                    wave.sent = merge_summaries(wave.sent, wave.collected)
                    summary = omit_displaced_nodes(wave.collected, wave.sent)
                    body = bytes([wave.has_timed_out]) + encode_summary(summary, self._max_summary_bytes - 1)
                    wave.part, wave.collected = _Part(peer_id, split_message(body)), FleetSummary()
            case _Kind.PART if wave.height is not None:
                self._receive_part(wave, peer_id, number, body)
            case _Kind.ACK if wave.part and (peer_id, number) == (wave.part.peer_id, wave.part_index % _MAX_HEIGHT):
                wave.part.due_mask, wave.upstream_retry = _COMPLETE_MASK & ~int.from_bytes(body), _Retry()
                if not wave.part.due_mask:
                    wave.part, wave.part_index = None, wave.part_index + 1
            case _Kind.WANT:
                wave.subscriber_ids.add(peer_id)
                wave.is_total_wanted = True
            case _Kind.TOTAL if wave.height != 0:
                if message := wave.reassemblies.setdefault((peer_id, -1), Reassembly()).add_fragment(body):
                    wave.total = decode_summary(message)

    def _join_wave(self, wave: _Wave, parent_id: str | None, time: float) -> None:
        wave.height = 0 if parent_id is None else min(wave.peer_heights[parent_id] + 1, _MAX_HEIGHT)
        wave.max_height = min(wave.height + SURVEY.max_rise, _MAX_HEIGHT)
        wave.parent_id, wave.join_time, wave.collected = parent_id, time, self._summarize_node()
        for peer_id in self._port.get_live_peers():
            if peer_id != parent_id:
                self._send_message(wave, peer_id, _Kind.WAVE, wave.height)
        wave.probe_retry = _Retry(count=1)
        wave.probe_retry.schedule_next(time)

    def _advance_wave(self, wave: _Wave, time: float) -> None:
        """Send what is due, and set the timer."""
        deadline = wave.start_time + SURVEY.deadline_rounds
        wake_times = [wave.start_time + SURVEY.lifetime_rounds]
        if wave.height is not None:
            silent_ids = [i for i in self._port.get_live_peers() if i not in wave.answered_ids]
            if time >= wave.probe_retry.time:
                quiet_ids = [i for i, heard in wave.child_times.items() if time >= heard + SURVEY.max_retry_rounds / 2]
                for peer_id in silent_ids + quiet_ids * wave.is_collecting:
                    self._send_message(wave, peer_id, _Kind.REPEATED_WAVE, wave.height)
                wave.probe_retry.schedule_next(time)
                if time >= deadline or not (silent_ids or wave.is_collecting):
                    wave.probe_retry = _Retry()
            answer_time = wave.join_time + SURVEY.answer_timeout_rounds if silent_ids else -inf
            child_time = max(wave.child_times.values(), default=-inf) + SURVEY.child_timeout_rounds
            if time < (report_time := min(deadline, max(answer_time, child_time))) and wave.is_collecting:
                wake_times.append(report_time)
            elif wave.is_collecting:
                wave.is_collecting = False
                wave.has_timed_out |= bool(wave.child_times or silent_ids)
            wake_times.append(wave.probe_retry.time)
        if wave.height != 0:
            self._send_upstream(wave, time)
        elif time >= deadline or wave.total or self._is_total_ready(wave):
            wave.total = wave.collected
        else:
            wake_times.append(deadline)
        if wave.total:
            if self.result is None or wave.start_time >= self.result.start_time:
                self.result = SurveyResult(wave.total, wave.start_time)
                counts = self._recent_counts | {wave.start_tick: wave.total.node_count}
                self._recent_counts = dict(list(counts.items())[-SURVEY.compared_wave_count :])
            while wave.subscriber_ids:
                peer_id = wave.subscriber_ids.pop()
                for fragment in split_message(encode_summary(wave.total, self._max_summary_bytes)):
                    self._send_message(wave, peer_id, _Kind.TOTAL, body=fragment)
        wave.timer = min(*wake_times, wave.upstream_retry.time)

    def _send_upstream(self, wave: _Wave, time: float) -> None:
        """Send the one message that awaits an answer. A repetition goes to another neighbour, except a PART's."""
        if time < wave.upstream_retry.time < inf:
            return
        if wave.part:
            self._send_part(wave, wave.part)
        elif wave.height is None:
            self._send_message(wave, self._select_upstream_peer(wave), _Kind.JOIN)
        elif not wave.is_collecting and wave.collected.node_count:
            peer_id = self._select_upstream_peer(wave, may_rise=True)
            self._send_message(wave, peer_id, _Kind.OFFER, wave.height)
        elif not wave.is_collecting and wave.is_total_wanted and wave.total is None:
            self._send_message(wave, self._select_upstream_peer(wave), _Kind.WANT)
        else:
            wave.upstream_retry = _Retry()
            return
        wave.upstream_retry.schedule_next(time)

    def _send_part(self, wave: _Wave, part: _Part) -> None:
        fragments = [item for index, item in enumerate(part.fragments) if part.due_mask >> index & 1]
        for fragment in fragments or [b""]:
            self._send_message(wave, part.peer_id, _Kind.PART, wave.part_index % _MAX_HEIGHT, fragment)
        if sum(map(len, fragments)) > _MAX_REPEATED_BYTES:
            part.due_mask = 0

    def _receive_part(self, wave: _Wave, peer_id: str, number: int, fragment: bytes) -> None:
        """A fragment of an incomplete part gets no ACK, since the others are probably on their way."""
        if (key := (peer_id, number)) not in wave.received_parts:
            reassembly = wave.reassemblies.setdefault(key, Reassembly())
            if not fragment:
                return self._send_message(wave, peer_id, _Kind.ACK, number, bytes([reassembly.received_mask]))
            if (message := reassembly.add_fragment(fragment)) is None:
                return None
            del wave.reassemblies[key]
            wave.collected = merge_summaries(wave.collected, decode_summary(message[1:]))
            wave.has_timed_out |= bool(message[0])
            wave.received_parts.add(key)
        wave.child_times.pop(peer_id, None)
        return self._send_message(wave, peer_id, _Kind.ACK, number, bytes([_COMPLETE_MASK]))

    def _select_upstream_peer(self, wave: _Wave, may_rise: bool = False) -> str:
        """Return the lower neighbour with the fewest attempts: the parent first, and then the lowest."""
        lower_ids = [i for i in wave.peer_heights if self._is_lower(wave, i)]
        higher_ids = [i for i in wave.peer_heights if i not in lower_ids and wave.peer_heights[i] < wave.max_height]
        is_stuck = all(wave.tried_ids.count(i) >= SURVEY.attempt_count for i in lower_ids)
        if higher_ids and is_stuck and (may_rise or not lower_ids):
            lower_ids.append(min(higher_ids, key=wave.peer_heights.__getitem__))
            wave.height = wave.peer_heights[lower_ids[-1]] + 1
        peer_id = min(
            lower_ids or wave.peer_heights,
            key=lambda i: (wave.tried_ids.count(i), i != wave.parent_id, wave.peer_heights[i]),
        )
        wave.tried_ids.append(peer_id)
        wave.upstream_retry.count = wave.tried_ids.count(peer_id) - 1
        return peer_id

    def _is_lower(self, wave: _Wave, peer_id: str) -> bool:
        return wave.height is None or (wave.peer_heights[peer_id], peer_id) < (wave.height, self._node_id)

    def _get_tick(self) -> int:
        return int(self._get_mesh_time() * _TICKS_PER_ROUND) % _TICK_MODULUS

    def _compute_age(self, start_tick: int) -> float:
        half = _TICK_MODULUS // 2
        return ((self._get_tick() - start_tick + half) % _TICK_MODULUS - half) / _TICKS_PER_ROUND

    def _send_message(self, wave: _Wave, peer_id: str, kind: _Kind, number: int = 0, body: bytes = b"") -> None:
        header = _HEADER.pack(kind, wave.start_tick, wave.root_tag, number)
        self._port.send_payload(peer_id, FrameType.SURVEY, header + body)
