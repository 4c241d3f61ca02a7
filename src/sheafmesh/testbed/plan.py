"""One timeline of everything that the testbed does to nodes. `simulate` and `cluster` both follow it.

Times are mesh times, in rounds. Overlapping events are resolved here, so a driver only applies `Plan.actions` in
order, each idempotently: `start` on a running node, and `kill`, `pause` or `resume` on a stopped one, do nothing.
A node that a driver kills on its own trigger (`arm_crash`, `kill_if_sequencer`) restarts at `get_restart_time`.
Link events are in `links.py` and data events in `samples.py`.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from enum import StrEnum
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from sheafmesh.testbed.city import City
from sheafmesh.testbed.scenario import Event
from sheafmesh.testbed.seeding import derive_rng

BOOT_TIME = -1.5
RESTART_DELAY_ROUNDS = 1.0

Interval = tuple[float, float]


class ActionKind(StrEnum):
    """What a driver does to one node. Actions at equal times are ordered as listed here."""

    DISARM_CRASH = "disarm_crash"
    KILL = "kill"
    """SIGKILL; unsynced writes survive."""
    POWER_CUT = "power_cut"
    """SIGKILL, and unsynced writes are lost."""
    WIPE = "wipe"
    """SIGKILL, and the data directory is erased. All samples so far are supplied again after the next start."""
    COPY_DISK = "copy_disk"
    RESTORE_DISK = "restore_disk"
    """SIGKILL, and the event's copy replaces the data directory. Samples are supplied again, as after `WIPE`."""
    FREE_DISK = "free_disk"
    FILL_DISK = "fill_disk"
    """Every write fails until `FREE_DISK`, also after a restart."""
    RESUME = "resume"
    START = "start"
    """Boot with the peers and the clock offset of that time."""
    SET_PEERS = "set_peers"
    """The node's `City.get_neighbors` changed. A paused node gets them after it resumes."""
    PAUSE = "pause"
    ARM_CRASH_AFTER_UPDATE = "arm_crash_after_update"
    """SIGKILL just after the node next receives an update, unless `DISARM_CRASH` comes first."""
    ARM_CRASH_IN_CHECKPOINT = "arm_crash_in_checkpoint"
    """SIGKILL during the node's next checkpoint, unless `DISARM_CRASH` comes first."""
    KILL_IF_SEQUENCER = "kill_if_sequencer"
    """SIGKILL if the node's status names itself as the sequencer of any encoder."""


class Action(NamedTuple):
    """One step of the timeline."""

    time: float
    kind: ActionKind
    node_index: int
    copy_index: int = 0  # Pairs a `COPY_DISK` with its `RESTORE_DISK`.


class Plan:
    """The scenario's events, background restarts and bus moves, resolved from its seed."""

    def __init__(self, city: City) -> None:
        self.city = city
        self.actions: list[Action] = []
        self.down_intervals: dict[int, list[Interval]] = defaultdict(list)
        self.pause_intervals: dict[int, list[Interval]] = defaultdict(list)
        self.full_disk_intervals: dict[int, list[Interval]] = defaultdict(list)
        self._clock_steps: dict[int, list[Event]] = defaultdict(list)
        self._add_background_restarts()
        self._add_bus_moves()
        for event_index, event in enumerate(city.scenario.events):
            self._add_event(event_index, event)
        self._add_interval_actions()
        ranks = {kind: rank for rank, kind in enumerate(ActionKind)}
        self.actions = sorted(
            (action for action in set(self.actions) if action.time < city.scenario.round_count),
            key=lambda action: (action.time, ranks[action.kind], action.node_index),
        )

    def get_restart_time(self, node_index: int, kill_time: float) -> float:
        """Return when to start a node that died at `kill_time` by a trigger or from outside."""
        return self._find_start_time(node_index, kill_time + RESTART_DELAY_ROUNDS)

    def is_disk_full(self, index: int, time: float) -> bool:
        """Return whether the node's writes failed just before `time`."""
        return any(start < time <= end for start, end in self.full_disk_intervals.get(index, ()))

    def get_clock_offset_seconds(self, node_index: int, time: float) -> float:
        """Return the error of the node's wall clock at `time`."""
        events = self._clock_steps.get(node_index, ())
        return sum(event.factor or 0.0 for event in events if event.start_time <= time < event.end_time)

    def get_request_rate_hz(self, node_index: int, time: float) -> float:
        """Return the node's prediction request rate at `time`, with surges."""
        rate_hz = self.city.nodes[node_index].group.request_rate_hz
        for event in self.city.scenario.events:
            is_active_surge = event.kind == "surge" and event.start_time <= time < event.end_time
            if is_active_surge and self.city.is_target(event, node_index, time):
                rate_hz *= event.factor or 0.0
        return rate_hz

    def _add_background_restarts(self) -> None:
        scenario = self.city.scenario
        rng = derive_rng(scenario.seed, "restarts")
        hours = scenario.round_count * scenario.round_seconds / 3600
        for _ in range(rng.poisson(scenario.restart_rate_per_hour * hours * scenario.node_count)):
            time = rng.uniform(0, scenario.round_count)
            self._add_downtime(ActionKind.KILL, int(rng.integers(scenario.node_count)), time)

    def _add_bus_moves(self) -> None:
        for bus, stops in self.city.bus_stops.items():
            for previous, stop in pairwise(stops):
                changed = {bus} | (set(previous.neighbors) ^ set(stop.neighbors))
                self.actions += [Action(stop.time, ActionKind.SET_PEERS, index) for index in changed]

    def _add_event(self, event_index: int, event: Event) -> None:
        rng = derive_rng(self.city.scenario.seed, "event", event_index)
        if event.kind == "crash_mid_exchange":
            self._add_crashes(event, rng)
            return
        instant = event.start_time + rng.uniform(0.25, 0.75)
        for index in self.city.draw_targets(event_index):
            match event.kind:
                case "power_cut" | "wipe":
                    self._add_downtime(ActionKind(event.kind), index, instant, event.end_time)
                case "join":
                    self.down_intervals[index].append((-math.inf, event.end_time))
                case "pause":
                    self.pause_intervals[index].append((event.start_time, event.end_time))
                case "full_disk":
                    self.full_disk_intervals[index].append((event.start_time, event.end_time))
                case "restore_disk":
                    self.actions.append(Action(instant, ActionKind.COPY_DISK, index, event_index))
                    self._add_downtime(ActionKind.RESTORE_DISK, index, event.end_time - 0.2, copy_index=event_index)
                case "clock_step":
                    # A node reads its wall clock at boot only, so the step takes effect through a restart.
                    self._clock_steps[index].append(event)
                    self._add_downtime(ActionKind.KILL, index, event.start_time - RESTART_DELAY_ROUNDS)
                case "kill_sequencers":
                    times = np.arange(instant, event.end_time, event.factor).tolist()
                    self.actions += [Action(time, ActionKind.KILL_IF_SEQUENCER, index) for time in times]

    def _add_crashes(self, event: Event, rng: np.random.Generator) -> None:
        targets = self.city.list_targets(event)
        kinds = (ActionKind.ARM_CRASH_AFTER_UPDATE, ActionKind.ARM_CRASH_IN_CHECKPOINT)
        for round_number in range(event.start_time, event.end_time):
            for position in np.flatnonzero(rng.random(len(targets)) < event.fraction):
                self.actions.append(Action(round_number, kinds[rng.integers(len(kinds))], targets[position]))
                self.actions.append(Action(round_number + 1, ActionKind.DISARM_CRASH, targets[position]))

    def _add_downtime(
        self, kind: ActionKind, index: int, time: float, end_time: float | None = None, copy_index: int = 0
    ) -> None:
        self.actions.append(Action(time, kind, index, copy_index))
        self.down_intervals[index].append((time, time + RESTART_DELAY_ROUNDS if end_time is None else end_time))

    def _add_interval_actions(self) -> None:
        for intervals in (self.down_intervals, self.pause_intervals, self.full_disk_intervals):
            intervals.update({index: _merge_intervals(unmerged) for index, unmerged in intervals.items()})
        for intervals, first_kind, last_kind in (
            (self.pause_intervals, ActionKind.PAUSE, ActionKind.RESUME),
            (self.full_disk_intervals, ActionKind.FILL_DISK, ActionKind.FREE_DISK),
        ):
            for index, merged in intervals.items():
                self.actions += [Action(start_time, first_kind, index) for start_time, _ in merged]
                self.actions += [Action(end_time, last_kind, index) for _, end_time in merged]
        for node in self.city.nodes:
            for time in (BOOT_TIME, *(end_time for _, end_time in self.down_intervals.get(node.index, ()))):
                self.actions.append(Action(self._find_start_time(node.index, time), ActionKind.START, node.index))

    def _find_start_time(self, index: int, time: float) -> float:
        """Return the first time, from `time` on, at which the node is neither down nor paused."""
        blocked = _merge_intervals([*self.down_intervals.get(index, ()), *self.pause_intervals.get(index, ())])
        position = bisect_right(blocked, (time, math.inf))
        return max(time, blocked[position - 1][1]) if position else time


def _merge_intervals(intervals: list[Interval]) -> list[Interval]:
    """Return the union of half-open intervals as disjoint intervals in ascending order."""
    merged: list[Interval] = []
    for start_time, end_time in sorted(intervals):
        if merged and start_time <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end_time))
        else:
            merged.append((start_time, end_time))
    return merged
