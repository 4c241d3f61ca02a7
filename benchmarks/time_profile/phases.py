"""Derives from a run's traces when each node finished each phase. All times are seconds."""

import math
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from benchmarks.time_profile.events import Kind, Table, load_traces
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.report.expectations import TARGET_GAP_CLOSED
from sheafmesh.testbed.report.scores import ScoreSet

Values = NDArray[np.float64]


class Phase(NamedTuple):
    """`seconds` is infinite where a node did not finish. `attributes` may explain the slow ones."""

    name: str
    nodes: Sequence[int]
    seconds: Values
    attributes: dict[str, Values]


class Cycles(NamedTuple):
    """Each job that directly precedes a commit, and directly follows one of the same process."""

    nodes: Table
    previous_commit: Values
    request: Values
    job_start: Values
    job_end: Values
    commit: Values
    job_cpu: Values
    cpu: Values
    storage: Values


class Trace:
    """The events of all shards, ordered by node and time."""

    def __init__(self, run: Run, directories: Sequence[Path]) -> None:
        self.run, self.round_seconds = run, run.deployment.fleet.round_seconds
        self.sensors = sorted(run.deployment.fleet.encoders)
        self._nodes = run.deployment.city.nodes
        self.holder_counts = np.array([sum(name in node.sensors for node in self._nodes) for name in self.sensors])
        shard_events, self.machines, core_counts = zip(*load_traces(directories), strict=True)
        self.core_count = sum(core_counts)
        events = np.concatenate(shard_events)
        self.events = events[np.lexsort((events[:, 2], events[:, 0]))]
        self._machine_indices = np.zeros(len(self._nodes), int)
        for index, rows in enumerate(shard_events):
            self._machine_indices[rows[:, 0]] = index

    def select_events(self, kind: Kind, end_seconds: float = math.inf) -> Table:
        return self.events[(self.events[:, 1] == kind) & (self.events[:, 2] <= 1000 * end_seconds)]

    def select_steps(self, sensor_index: int, end_seconds: float) -> Table:
        """Return the appends of a log's entries that have contributors and reached most holders, in time order."""
        rows = self.select_events(Kind.APPEND, end_seconds)
        rows = rows[(rows[:, 3] == sensor_index) & (rows[:, 4] > 0) & np.isin(rows[:, 6], self.main_hashes)]
        return rows[rows[:, 2].argsort()]

    def compute_sent_bytes(self, end_seconds: float) -> Values:
        rounds, nodes, byte_counts = self.run.tables["sent"].T
        return np.bincount(nodes, byte_counts * (rounds * self.round_seconds < end_seconds), len(self._nodes))

    def compute_sending_seconds(self, end_seconds: float) -> Values:
        byte_rates = np.array([node.uplink_kbps * 125 * self.run.manifest.speed for node in self._nodes])
        return self.compute_sent_bytes(end_seconds) / byte_rates

    @cached_property
    def main_hashes(self) -> Table:
        """The entries that most holders had as their head."""
        entries = self.select_events(Kind.ENTRY)
        hashes, indices, counts = np.unique(entries[:, 6], return_index=True, return_counts=True)
        return hashes[2 * counts > self.holder_counts[entries[indices, 3]]]

    @cached_property
    def cycles(self) -> Cycles:
        rows = self.events[np.isin(self.events[:, 1], (Kind.START, Kind.JOB, Kind.COMMIT))]
        is_cycle = (rows[:-2, 1] == Kind.COMMIT) & (rows[1:-1, 1] == Kind.JOB) & (rows[2:, 1] == Kind.COMMIT)
        previous, job, commit = (rows[np.flatnonzero(is_cycle) + offset] for offset in range(3))
        job_start = job[:, 2] - job[:, 4]
        times = previous[:, 2], job_start - job[:, 3], job_start, job[:, 2], commit[:, 2]
        return Cycles(job[:, 0], *(item / 1000 for item in (*times, job[:, 5], commit[:, 4], commit[:, 5])))

    @cached_property
    def node_attributes(self) -> dict[str, Values]:
        """The candidates for a node's slowness: more work, a busy or slow machine, failing links, and distance."""
        sensor_counts = np.array([len(node.sensors) for node in self._nodes], float)
        entries, cycles = self.select_events(Kind.ENTRY), self.cycles
        # A job's CPU time over the mean of its group's jobs with as many sensors.
        keys = [f"{node.group.name}/{len(node.sensors)}" for node in self._nodes]
        classes = np.unique(keys, return_inverse=True)[1][cycles.nodes]
        ratios = cycles.job_cpu / _compute_means(classes, cycles.job_cpu, len(keys))[classes]
        slowness = _compute_means(self._machine_indices[cycles.nodes], ratios, len(self.machines))
        busy_percentages = np.array([rows[rows[:, 0] > 0, 2:].sum(1).mean() for rows in self.machines])
        return {
            "sensors": sensor_counts,
            "initial labels": np.array([node.initial_sample_count for node in self._nodes], float),
            "share of time that its links are down": np.array([node.group.outage_fraction for node in self._nodes]),
            "mean hops from the sequencers": _compute_means(entries[:, 0], entries[:, 5], len(self._nodes)),
            "its machine's CPU time for equal jobs": slowness[self._machine_indices],
            "its machine's busy cores, %": busy_percentages[self._machine_indices],
        }


def _compute_means(indices: Table, values: Values, count: int) -> Values:
    counts = np.bincount(indices, minlength=count)
    return np.bincount(indices, values, count) / np.where(counts, counts, math.nan)


def measure_starts(trace: Trace) -> Iterator[Phase]:
    """Yield the times until the first commit with a served model: from round 0, and from each later start."""
    is_served = (trace.events[:, 1] == Kind.COMMIT) & (trace.events[:, 3] == 1)
    rows = trace.events[is_served | (trace.events[:, 1] == Kind.START)]
    indices = np.flatnonzero(rows[:, 1] == Kind.START)
    starts, successors = rows[indices], rows[np.minimum(indices + 1, len(rows) - 1)]
    end_times = np.where(successors[:, 1] == Kind.COMMIT, successors[:, 2], math.inf)
    seconds = (end_times - np.maximum(starts[:, 2], 0)) / 1000
    for name, is_selected in {
        "A node has its first model, from round 0": starts[:, 2] <= 0,
        "A restarted node has committed": starts[:, 2] > 0,
    }.items():
        if is_selected.any():
            yield Phase(name, starts[is_selected, 0], seconds[is_selected], {})


def measure_entries(trace: Trace, end_seconds: float) -> Phase:
    """Return the times from an entry's append until a holder has it as its head. A step may take several rounds."""
    appends = trace.select_events(Kind.APPEND, end_seconds)
    appends = appends[np.isin(appends[:, 6], trace.main_hashes)]
    appends = appends[appends[:, 6].argsort()]
    entries = trace.select_events(Kind.ENTRY)
    entries = entries[np.isin(entries[:, 6], appends[:, 6])]
    # A holder that restarts reports its head again.
    entries = entries[np.unique(entries[:, [0, 6]], axis=0, return_index=True)[1]]
    ages = (entries[:, 2] - appends[np.searchsorted(appends[:, 6], entries[:, 6]), 2]) / 1000
    return Phase("A holder has an entry, from its append", entries[:, 0], ages, {"hops": entries[:, 5].astype(float)})


def measure_commits(trace: Trace, end_seconds: float) -> Phase:
    """Return the times since the start of a job's round, over all rounds until `end_seconds`."""
    cycles = Cycles(*(values[trace.cycles.commit <= end_seconds] for values in trace.cycles))
    round_start = np.floor(cycles.request / trace.round_seconds) * trace.round_seconds
    attributes = {
        "seconds until the job is due": cycles.request - round_start,
        "seconds of waiting for a core": cycles.job_start - cycles.request,
        "seconds of the job": cycles.job_end - cycles.job_start,
        "seconds of the commit": cycles.commit - cycles.job_end,
    }
    name = "A node has trained and committed, from that round's start"
    return Phase(name, cycles.nodes, cycles.commit - round_start, attributes)


def measure_updates(trace: Trace, end_seconds: float) -> Phase:
    """Return the durations of the jobs between rounds, with their waits for a core."""
    rows = trace.select_events(Kind.UPDATE, end_seconds)
    attributes = {"seconds of waiting for a core": rows[:, 3] / 1000, "seconds of the job": rows[:, 4] / 1000}
    name = "A cohort member has trained between rounds, from when that was due"
    return Phase(name, rows[:, 0], (rows[:, 3] + rows[:, 4]) / 1000, attributes)


def measure_heals(trace: Trace) -> Iterator[Phase]:
    """Yield the times after each partition until its nodes have had an entry of the majority for every sensor."""
    city, entries = trace.run.deployment.city, trace.select_events(Kind.ENTRY)
    for event in (event for event in trace.run.scenario.events if event.kind == "partition"):
        rows = entries[(entries[:, 4] >= event.end_time - 1) & np.isin(entries[:, 6], trace.main_hashes)]
        rows = rows[np.unique(rows[:, 0] * len(trace.sensors) + rows[:, 3], return_index=True)[1]]
        end_times = dict(sorted(rows[:, [0, 2]].tolist()))  # The latest sensor's.
        sensor_counts, nodes = Counter(rows[:, 0].tolist()), list(city.list_targets(event))
        times = [end_times[i] if sensor_counts[i] == len(city.nodes[i].sensors) else math.inf for i in nodes]
        seconds = np.array(times) / 1000 - event.end_time * trace.round_seconds
        yield Phase(f"A cut-off node has the majority's heads, from round {event.end_time}", nodes, seconds, {})


def measure_learning(trace: Trace, score_sets: Mapping[int, ScoreSet]) -> Phase:
    """Return when each scored node first came as near to its `central` as the target requires of the fleet's mean."""
    times: dict[int, float] = {}
    for round_number, scores in sorted(score_sets.items()):
        tolerance = (1 - TARGET_GAP_CLOSED) * scores.compute_gap_points()
        for node in scores.nodes:
            is_reached = node.metrics["mesh"]["points"] >= node.metrics["central"]["points"] - tolerance
            seconds = round_number * trace.round_seconds if is_reached else math.inf
            times[node.index] = min(times.get(node.index, math.inf), seconds)
    return Phase("A scored node has reached its own target", list(times), np.array(list(times.values())), {})


def list_phases(trace: Trace, score_sets: Mapping[int, ScoreSet], end_seconds: float) -> list[Phase]:
    rounds = (measure(trace, end_seconds) for measure in (measure_entries, measure_updates, measure_commits))
    return [*measure_starts(trace), *rounds, *measure_heals(trace), measure_learning(trace, score_sets)]
