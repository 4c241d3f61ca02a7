"""A finished run: its record, the deployment rebuilt from its scenario, and what several checkers derive from them."""

import math
from collections import defaultdict
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.format import SLOTS_PER_ROUND, Finding, IntTable
from sheafmesh.testbed.record.merge import load_record
from sheafmesh.testbed.record.schedule import Schedule
from sheafmesh.testbed.scenario import parse_scenario

STARTUP_ROUNDS = 1.0
# A request that is due just before a kill fails with the process, and a supervisor sees an exit a little late.
IN_FLIGHT_ROUNDS = 0.05


class Run:
    """The input of every checker."""

    def __init__(self, directories: Sequence[Path]) -> None:
        """Merge the shards in `directories`. Raise `InputError` unless they belong to one run."""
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

    def is_serving(self, node: int, start_times: NDArray[np.float64], duration_rounds: float) -> NDArray[np.bool_]:
        """Return whether the node is up, and past its first round, throughout each of the intervals.

        A node that boots before the epoch starts at the epoch, because no node trains before it.
        """
        is_serving = np.zeros(len(start_times), bool)
        for up_time, down_time in self.up_intervals.get(node, ()):
            is_started = start_times >= max(up_time, 0) + STARTUP_ROUNDS
            is_serving |= is_started & (start_times + duration_rounds <= down_time - IN_FLIGHT_ROUNDS)
        return is_serving

    @cached_property
    def judged_requests(self) -> IntTable:
        """The rows of the request table that were due at a serving node."""
        judged = [self.tables["requests"][:0]]
        for node, rows in split_by_column(self.tables["requests"], 0).items():
            judged.append(rows[self.is_serving(node, rows[:, 1] / SLOTS_PER_ROUND, 1 / SLOTS_PER_ROUND)])
        return np.concatenate(judged)


def split_by_column(table: IntTable, column: int) -> dict[int, IntTable]:
    """Return the rows for each value of a column."""
    table = table[np.argsort(table[:, column], kind="stable")]
    values, starts = np.unique(table[:, column], return_index=True)
    return dict(zip(values.tolist(), np.split(table, starts)[1:], strict=True))
