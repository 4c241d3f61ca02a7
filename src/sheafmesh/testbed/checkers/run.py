"""A finished run: its record, the deployment rebuilt from its scenario, and what several checkers derive from them."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Sequence
from functools import cached_property, partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from sheafmesh.testbed.checkers.catch_up import (
    STATED_CONTACT_ROUNDS,
    STATED_TIMEOUT_ROUNDS,
    list_catch_up_intervals,
    list_outdated_boots,
)
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.links import LinkModel
from sheafmesh.testbed.plan import ActionKind
from sheafmesh.testbed.record.format import FAILURE_BIN, SLOTS_PER_ROUND, DiskState, Finding, IntTable
from sheafmesh.testbed.record.merge import load_record
from sheafmesh.testbed.record.schedule import Schedule
from sheafmesh.testbed.scenario import parse_scenario

STARTUP_ROUNDS = 1.0
STATED_EPOCH_WAIT_SECONDS = 900
# A request that is due just before a kill fails with the process, and a supervisor sees an exit a little late.
IN_FLIGHT_ROUNDS = 0.05


class Run:
    """The input of every checker."""

    def __init__(
        self,
        directories: Sequence[Path],
        waiting_nodes: Collection[int] = (),
        change_times: Sequence[float] = (),
        interrupted_commits: Collection[tuple[int, int]] = (),
        link_faults: Sequence[tuple[float, float, frozenset[int]]] = (),
    ) -> None:
        """Merge the shards in `directories`. Raise `InputError` unless they belong to one run.

        `waiting_nodes` never count as cut off at a start: they have only guests, or hear peers that refuse them.
        `change_times` has when each node gets new encoders. `interrupted_commits` has the node and the round of each
        crash between the external record and its commit. `link_faults` are those that the scenario lacks: each has a
        start, an end, and the nodes that an affected link includes.
        """
        self._waiting_nodes = waiting_nodes
        self.change_times = dict(enumerate(change_times))
        self.interrupted_commits = interrupted_commits
        self.link_faults = link_faults
        self.record = load_record(directories)
        self.manifest = self.record.manifest
        self.observations = self.record.observations
        self.tables = self.record.tables
        self.scenario = parse_scenario(self.manifest.scenario, directories[0])
        self.deployment = Deployment(self.scenario, self.manifest.overrides, self.manifest.speed)
        self.schedule = Schedule(self.deployment)

    def get_recorded_findings(self, kind: str) -> set[Finding]:
        """Return the violations that were found while recording. A restarted recorder may have found one twice."""
        return {finding for finding in self.observations.findings if finding.kind == kind}

    @cached_property
    def up_intervals(self) -> dict[int, list[tuple[float, float]]]:
        """For each node, the intervals in which its process existed and was not paused."""
        intervals: defaultdict[int, list[tuple[float, float]]] = defaultdict(list)
        for event in self.observations.process_events:
            node_intervals = intervals[event.node]
            if node_intervals and node_intervals[-1][1] == math.inf:
                # Two starts in a row mean that the host lost power, and with it the record of the exit.
                node_intervals[-1] = (node_intervals[-1][0], event.time)
            if event.kind in ("start", "resume"):
                node_intervals.append((event.time, math.inf))
        return dict(intervals)

    @cached_property
    def start_times(self) -> dict[int, list[float]]:
        """The times at which each node's process started."""
        start_times: defaultdict[int, list[float]] = defaultdict(list)
        for event in self.observations.process_events:
            if event.kind == "start":
                start_times[event.node].append(event.time)
        return dict(start_times)

    @cached_property
    def outdated_boots(self) -> dict[int, list[float]]:
        """The times of the starts with an empty or outdated disk, for each node that has one."""
        disks: defaultdict[int, list[DiskState]] = defaultdict(list)
        for disk in self.observations.disks:
            disks[disk.node].append(disk)
        plan = self.deployment.plan
        boots = {node: list_outdated_boots(disks[node], times, plan, node) for node, times in self.start_times.items()}
        return {node: times for node, times in boots.items() if times}

    @cached_property
    def catch_up_intervals(self) -> dict[int, list[tuple[float, float]]]:
        """For each node, when it may refuse requests."""
        requests, statuses = self.tables["requests"], self.tables["status"]
        failures = split_by_column(requests[requests[:, 2] == FAILURE_BIN], 0)
        in_sync_rows = split_by_column(statuses[statuses[:, 3] == 1], 1)
        intervals = {}
        for node in self.outdated_boots.keys() & failures.keys():
            times = (failures[node][:, 1] / SLOTS_PER_ROUND).tolist()
            cut_off_times = [time for time in self.outdated_boots[node] if self.is_cut_off_start(node, time)]
            intervals[node] = [(time, time + STATED_CONTACT_ROUNDS + STARTUP_ROUNDS) for time in cut_off_times]
            intervals[node] += list_catch_up_intervals(
                [time for time in self.outdated_boots[node] if time not in cut_off_times],
                self.start_times[node],
                [time for time in times if self.is_up(node, time)],
                in_sync_rows.get(node, statuses[:0])[:, 0].tolist(),
                self.schedule.catch_up_bound_rounds,
            )
        return intervals

    @cached_property
    def first_epoch_time(self) -> float:
        """When the first node stops waiting for the epoch. It is 0 unless every clock is slow from the start."""
        plan, node_indices = self.deployment.plan, range(self.scenario.node_count)
        waits = [-plan.get_clock_offset_seconds(index, 0) / self.manifest.speed for index in node_indices]
        seconds = min(wait if 0 < wait <= STATED_EPOCH_WAIT_SECONDS else 0 for wait in waits)
        return seconds / self.deployment.fleet.round_seconds

    def is_up(self, node: int, time: float) -> bool:
        """Return whether the node's process exists at `time` and is not paused."""
        return any(start <= time < end for start, end in self.up_intervals.get(node, ()))

    def is_cut_off_start(self, node: int, boot_time: float) -> bool:
        """Return whether an outdated start has an intact disk that has served, and hears nobody until the timeout."""
        previous_time = max((time for time in self.start_times[node] if time < boot_time), default=math.inf)
        is_disk_lost = any(
            action.node_index == node and action.time <= boot_time
            for action in self.deployment.plan.actions
            if action.kind in (ActionKind.WIPE, ActionKind.RESTORE_DISK)
        )
        if is_disk_lost or node in self._waiting_nodes or not self.has_answered(node, previous_time, boot_time):
            return False
        city = self.deployment.city
        return not any(
            self.links.is_reachable(peer, node, time) and self.is_up(peer, time)
            for time in np.linspace(boot_time - 1, boot_time + STATED_TIMEOUT_ROUNDS + STARTUP_ROUNDS, 33).tolist()
            for peer in city.get_neighbors(node, time)
        )

    def has_answered(self, node: int, start_time: float, end_time: float) -> bool:
        """Return whether the node answered a request that was due between the two times."""
        _, slots, latency_bins, _ = self._requests_by_node.get(node, self.tables["requests"][:0]).T
        times = slots[latency_bins < FAILURE_BIN] / SLOTS_PER_ROUND
        return bool(((start_time < times) & (times < end_time)).any())

    def is_serving(self, node: int, start_times: NDArray[np.float64], duration_rounds: float) -> NDArray[np.bool_]:
        """Return whether the node is up, and past its first round, throughout each of the intervals.

        A node that boots before the epoch starts at the epoch, because no node commits before it.
        """
        is_serving = np.zeros(len(start_times), bool)
        for up_time, down_time in self.up_intervals.get(node, ()):
            is_started = start_times >= max(up_time, self.first_epoch_time) + STARTUP_ROUNDS
            is_serving |= is_started & (start_times + duration_rounds <= down_time - IN_FLIGHT_ROUNDS)
        return is_serving

    @cached_property
    def evaluated_requests(self) -> IntTable:
        """The request rows that were due at a serving node, except refusals in a catch-up or without samples."""
        evaluated = [self.tables["requests"][:0]]
        for node, rows in self._requests_by_node.items():
            times = rows[:, 1] / SLOTS_PER_ROUND
            is_evaluated = self.is_serving(node, times, 1 / SLOTS_PER_ROUND)
            for start, end in (*self.catch_up_intervals.get(node, ()), (-math.inf, self._get_first_model_time(node))):
                is_evaluated &= (rows[:, 2] != FAILURE_BIN) | (times < start) | (times >= end)
            evaluated.append(rows[is_evaluated])
        return np.concatenate(evaluated)

    @cached_property
    def links(self) -> LinkModel:
        """The links that the scenario's events leave."""
        return LinkModel(self.deployment.city)

    @cached_property
    def _requests_by_node(self) -> dict[int, IntTable]:
        return split_by_column(self.tables["requests"], 0)

    def _get_first_model_time(self, node: int) -> float:
        """Return when a node that starts without samples has had a round for its first one; for others, 0."""
        if self.deployment.samples.get_sample_count(node, 0):
            return 0.0
        rounds = range(self.scenario.round_count)
        first_round = bisect_left(rounds, 1, key=partial(self.deployment.samples.get_sample_count, node))
        return first_round + STARTUP_ROUNDS


def split_by_column(table: IntTable, column: int) -> dict[int, IntTable]:
    """Return the rows for each value of a column."""
    table = table[np.argsort(table[:, column], kind="stable")]
    values, starts = np.unique(table[:, column], return_index=True)
    return dict(zip(values.tolist(), np.split(table, starts)[1:], strict=True))
