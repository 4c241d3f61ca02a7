"""Turns the successive statuses of a node into the events of its history."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from sheafmesh.history.pages import Event
from sheafmesh.node.problems import Status, list_node_problems

# A condition has ended once it has been absent for this long, so one that comes and goes gives two events.
RECOVERY_ROUNDS = 6.0
# A shorter outage of one link is ordinary.
LINK_OUTAGE_ROUNDS = 6.0
# These are ordinary for a few rounds after each start.
_START_PROBLEMS = frozenset({"not ready", "cut off", "behind"})
START_ROUNDS = 6.0
# A log's holders have changed if they are fewer than this fraction of their earlier number, or the reverse.
MIN_HOLDER_RATIO = 0.6
# The live score has fallen if it is this far below its recent mean, and half as far beyond its margin. Unlike the alert
# on `live_score_drop`, this needs no proof: an event wakes nobody.
MIN_SCORE_FALL_POINTS = 30.0
SCORE_AVERAGING_ROUNDS = 120.0


@dataclass
class _Condition:
    """It has held from `start_time`, and has been absent since `end_time`, if that is set."""

    start_time: float
    end_time: float | None = None
    is_recorded: bool = False


class EventDetector:
    """Times are Unix seconds."""

    def __init__(self, round_seconds: float) -> None:
        self._round_seconds = round_seconds
        self._conditions: dict[tuple[str, str], _Condition] = {}
        self._states: dict[tuple[str, str], str] = {}
        self._holder_counts: dict[str, int] = {}
        self._failed_commit_count = 0
        self._start_time = 0.0
        self._mean_score, self._score_time, self._score_rounds = 0.0, 0.0, 0.0
        self._fall: str | None = None

    def start_incarnation(self, time: float) -> None:
        """The next statuses are those of a node that has started or reloaded at `time`."""
        self._start_time, self._failed_commit_count = time, 0

    def observe_status(self, status: Status, peer_ids: frozenset[str], time: float) -> list[Event]:
        """Return the events that `status` shows. `peer_ids` are the configured peers, whose links should be up."""
        conditions = {(name, ""): detail for name, detail in list_node_problems(status).items()}
        for link in status["links"]:
            if link["peer_id"] in peer_ids and not link["is_up"]:
                conditions["link down", link["peer_id"]] = f"to {link['peer_id']}"
        if (failed_count := status["counters"].get("failed_commits", 0)) > self._failed_commit_count:
            conditions["commit failed", ""], self._failed_commit_count = "see the node's log", failed_count
        if (fall := self._observe_score(status, time)) is not None:
            conditions["score fell", ""] = fall
        # That problem also ends when its proof lapses, which is no recovery.
        if ("scoring badly", "") in self._conditions and (fall or status["live_score"] is None):
            conditions.setdefault(("scoring badly", ""), "")
        has_started = time >= self._start_time + START_ROUNDS * self._round_seconds
        changes = [*self._observe_states(status), *(self._observe_holders(status) if has_started else ())]
        return [*self._observe_conditions(conditions, time), *(Event(int(time), *change) for change in changes)]

    def _observe_score(self, status: Status, time: float) -> str | None:
        """Describe the fall, if there is one. It ends only once a score is back near the mean from before it."""
        elapsed_rounds, self._score_time = min(abs(time - self._score_time) / self._round_seconds, 1), time
        if (score := status["live_score"]) is None or not elapsed_rounds:
            return self._fall
        deficit, tolerance = self._mean_score - score, MIN_SCORE_FALL_POINTS / 2
        if deficit > max(MIN_SCORE_FALL_POINTS, status["live_score_margin"] + tolerance):
            self._fall = f"from {self._mean_score:.0f} to {score:.0f} points"
        elif self._fall is None or deficit <= tolerance:
            self._fall, self._score_rounds = None, self._score_rounds + elapsed_rounds
            self._mean_score -= elapsed_rounds / min(self._score_rounds, SCORE_AVERAGING_ROUNDS) * deficit
        return self._fall

    def _observe_conditions(self, details: Mapping[tuple[str, str], str], time: float) -> Iterator[Event]:
        for key in details:
            self._conditions.setdefault(key, _Condition(time)).end_time = None
        for (kind, subject), condition in list(self._conditions.items()):
            if (detail := details.get((kind, subject))) is not None:
                if not condition.is_recorded and time >= self._get_record_time(kind, condition):
                    condition.is_recorded = True
                    yield Event(int(condition.start_time), kind, detail)
                continue
            condition.end_time = condition.end_time or time
            if not condition.is_recorded or time >= condition.end_time + RECOVERY_ROUNDS * self._round_seconds:
                del self._conditions[kind, subject]
                if condition.is_recorded:
                    name = f"{kind} to {subject}" if subject else kind
                    duration_seconds = condition.end_time - condition.start_time
                    yield Event(int(condition.end_time), "recovered", f"{name}, after {duration_seconds:,.0f} s")

    def _get_record_time(self, kind: str, condition: _Condition) -> float:
        if kind == "link down":
            return condition.start_time + LINK_OUTAGE_ROUNDS * self._round_seconds
        return self._start_time + START_ROUNDS * self._round_seconds * (kind in _START_PROBLEMS)

    def _observe_states(self, status: Status) -> Iterator[tuple[str, str]]:
        for key, description in _describe_states(status).items():
            if self._states.get(key) != description:
                self._states[key] = description
                yield key[0], description

    def _observe_holders(self, status: Status) -> Iterator[tuple[str, str]]:
        """A node whose own links are up sees a partition only in its logs."""
        for sensor, encoder in status["encoders"].items():
            if count := encoder["holder_count"]:
                earlier_count = self._holder_counts.setdefault(sensor, count)
                if count < MIN_HOLDER_RATIO * earlier_count:
                    yield "holders lost", f"the {sensor} log has {count:,} of {earlier_count:,}, as in a partition"
                elif MIN_HOLDER_RATIO * count > earlier_count:
                    yield "holders joined", f"the {sensor} log has {count:,}, after {earlier_count:,}"
                else:
                    continue
                self._holder_counts[sensor] = count


def _describe_states(status: Status) -> dict[tuple[str, str], str]:
    """Return the descriptions whose changes are events, by the event's kind and a subject."""
    states = {}
    if version := status["manifest"]["applied_version"]:
        states["manifest", ""] = f"runs version {version}"
    if status["is_ready"]:
        states["model", ""] = _describe_model(status)
    for sensor, encoder in status["encoders"].items():
        if encoder["sequencer"] and encoder["is_in_sync"]:
            states["sequencer", sensor] = f"{encoder['sequencer']} orders the {sensor} log"
    if revert_count := status["counters"].get("reverts"):
        states["revert", ""] = f"a log has returned to an earlier entry; that is number {revert_count} since the start"
    return states


def _describe_model(status: Status) -> str:
    if status["pinned_round"] is not None:
        return f"pinned at round {status['pinned_round']}"
    sources = " and ".join(sorted(status["served_sources"]))
    encoders = ", ".join(f"{sensor} {status['encoder_digests'][sensor][:8]}" for sensor in status["sensors"])
    return f"serves {sources} encoders" + " in a rollout to" * bool(status["rollout"]) + f": {encoders}"
