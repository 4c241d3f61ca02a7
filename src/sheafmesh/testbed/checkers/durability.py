"""Promise 1: a reported round is durable and never goes backward, and an acknowledged sample is never lost."""

import math
from collections.abc import Iterable, Iterator

import numpy as np

from sheafmesh.testbed.checkers.run import Run, split_by_column
from sheafmesh.testbed.record.format import SLOTS_PER_ROUND, DiskState, Finding


def check_rollbacks(run: Run) -> Iterable[Finding]:
    """Find each node and round with a reply, or a checkpoint at a restart, below a round that was reported before.

    A restarted node jumps to the fleet's round, which would hide a checkpoint that is older than its last reply.
    """
    findings = sorted(run.get_recorded_findings("rollback"))
    reports = split_by_column(run.tables["reported"], 1)
    for node, rows in reports.items():
        rounds, _, minima, maxima = rows[np.argsort(rows[:, 0])].T
        earlier_maxima = np.concatenate([[-1], np.maximum.accumulate(maxima)])[np.searchsorted(rounds, rounds)]
        for row in np.flatnonzero((minima >= 0) & (minima < earlier_maxima)):
            detail = f"reported round {minima[row]} after {earlier_maxima[row]}"
            findings.append(Finding("rollback", int(rounds[row]), node, detail))
    for disk, since_time in _list_kept_disks(run):
        rounds, _, _, maxima = reports.get(disk.node, run.tables["reported"][:0]).T
        reported_round = maxima[(rounds >= since_time) & (rounds + 1 <= disk.time)].max(initial=-1)
        if reported_round > (-1 if disk.checkpoint_round is None else disk.checkpoint_round):
            detail = f"reported round {reported_round}, but left a checkpoint of round {disk.checkpoint_round}"
            findings.append(Finding("rollback", math.floor(disk.time), disk.node, detail))
    return {(finding.round, finding.node): finding for finding in sorted(findings)}.values()


def check_lost_samples(run: Run) -> Iterable[Finding]:
    """Find each acknowledged sample that the same disk lacks later."""
    acknowledgements = split_by_column(run.tables["acknowledged"], 0)
    findings: dict[tuple[int, int], Finding] = {}
    for disk, since_time in _list_kept_disks(run):
        rows = acknowledgements.get(disk.node, run.tables["acknowledged"][:0])
        times = rows[:, 1] / SLOTS_PER_ROUND
        expected = _expand_ranges(rows[(times >= since_time) & (times < disk.time), 2:].tolist())
        for sample in expected - _expand_ranges(disk.sample_ranges):
            detail = f"acknowledged sample {sample}, which its disk lacks"
            findings.setdefault((disk.node, sample), Finding("lost_sample", math.floor(disk.time), disk.node, detail))
    return findings.values()


def _list_kept_disks(run: Run) -> Iterator[tuple[DiskState, float]]:
    """Yield each state with `is_disk_kept`, and the time at which the testbed last replaced that node's disk."""
    replacement_times: dict[int, float] = {}
    for disk in run.observations.disks:
        if disk.is_disk_kept:
            yield disk, replacement_times.get(disk.node, -math.inf)
        else:
            replacement_times[disk.node] = disk.time


def _expand_ranges(ranges: Iterable[tuple[int, int]]) -> set[int]:
    return {index for first, end in ranges for index in range(first, end)}
