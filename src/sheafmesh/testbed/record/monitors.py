"""The parts of the checks that run while recording, because their input is too large to store."""

import math
from collections import defaultdict, deque
from collections.abc import Iterator

from sheafmesh.node.status import NodeStatus
from sheafmesh.storage.types import AppliedUpdate
from sheafmesh.testbed.record.format import Finding, Stall

REMEMBERED_UPDATE_COUNT = 64
REMEMBERED_REPORT_COUNT = 8
# A node may train early in one round and late in the next, so up to two rounds without progress are normal.
STALL_ROUNDS = 2.5
PROGRESS_COUNTERS = ("trained_rounds", "commits")


class OrderingMonitor:
    """Checks each applied update against the latest ones of its link and stream."""

    def __init__(self, max_stale_rounds: int) -> None:
        self._max_stale_rounds = max_stale_rounds
        self._applied_rounds: defaultdict[int, dict[tuple[str, str], list[int]]] = defaultdict(dict)

    def check_update(self, node: int, update: AppliedUpdate) -> Iterator[tuple[str, str]]:
        """Yield the kind and description of each violation."""
        rounds = self._applied_rounds[node].setdefault((update.peer_id, update.stream), [])
        subject = f"applied the round {update.update_round} update of {update.peer_id} on stream {update.stream!r}"
        if update.update_round in rounds:
            yield "duplicate", f"{subject} again"
        else:
            if rounds and update.update_round < rounds[-1]:
                yield "order", f"{subject} after that of round {rounds[-1]}"
            rounds[:] = sorted([*rounds, update.update_round])[-REMEMBERED_UPDATE_COUNT:]
        if update.applied_round - update.update_round > self._max_stale_rounds:
            yield "stale", f"{subject} in round {update.applied_round}; max_stale_rounds is {self._max_stale_rounds}"

    def forget_node(self, node: int) -> None:
        """Drop the history of a node whose disk, and with it the effect of those updates, is gone."""
        self._applied_rounds.pop(node, None)


class RollbackMonitor:
    """Finds a reply whose round is below that of a reply which arrived before the request was due.

    Overlapping requests may be answered in either order, so they are not compared.
    """

    def __init__(self) -> None:
        self._maxima: defaultdict[int, deque[tuple[int, float]]] = defaultdict(
            lambda: deque(maxlen=REMEMBERED_REPORT_COUNT)
        )
        self._last_finding_rounds: dict[int, int] = {}

    def check_report(self, node: int, reported_round: int, request_time: float, reply_time: float) -> list[Finding]:
        """Return a finding for the first rollback of `node` in each round."""
        maxima, round_number = self._maxima[node], math.floor(request_time)
        if not maxima or reported_round > maxima[-1][0]:
            maxima.append((reported_round, reply_time))
        if reported_round == maxima[-1][0] or self._last_finding_rounds.get(node) == round_number:
            return []
        earlier_round = max((maximum for maximum, time in maxima if time < request_time), default=reported_round)
        if reported_round >= earlier_round:
            return []
        self._last_finding_rounds[node] = round_number
        return [Finding("rollback", round_number, node, f"reported round {reported_round} after {earlier_round}")]


class ProgressMonitor:
    """Finds intervals in which a node's count of trained rounds or of commits does not change."""

    def __init__(self) -> None:
        self._changes: dict[tuple[int, str], tuple[int | None, float]] = {}

    def check_status(self, node: int, time: float, status: NodeStatus | None) -> list[Stall]:
        """Return the stall that this status extends, if any. The checker exempts those of a node that was down."""
        values = {name: status.counters.get(name, 0) for name in PROGRESS_COUNTERS} if status else {}
        progress_time = time
        for name in PROGRESS_COUNTERS:
            value, change_time = self._changes.setdefault((node, name), (values.get(name), time))
            if values.get(name, value) != value:
                self._changes[node, name] = (values[name], time)
            else:
                progress_time = min(progress_time, change_time)
        return [Stall(node, time - STALL_ROUNDS, time)] if time - progress_time >= STALL_ROUNDS else []
