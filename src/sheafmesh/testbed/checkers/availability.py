"""Promise 4, first half: a running node keeps answering and training, whatever happens to its links."""

import math
from collections.abc import Iterable

import numpy as np

from sheafmesh.testbed.checkers.catch_up import STATED_CONTACT_ROUNDS, STATED_TIMEOUT_ROUNDS
from sheafmesh.testbed.checkers.run import STARTUP_ROUNDS, Run
from sheafmesh.testbed.record.format import ERROR_BIN, FAILURE_BIN, SLOTS_PER_ROUND, Finding, Stall

FAILED_REQUEST_DETAIL = "answered a request with an error or a NaN, or not at all"


def check_availability(run: Run) -> Iterable[Finding]:
    """Find each unprovoked exit, and each node and round with a failed request or without training."""
    details: dict[tuple[int, int], str] = {}
    for stall in run.observations.stalls:
        if _is_stall_violation(run, stall):
            duration = stall.end_time - stall.start_time
            details[math.floor(stall.end_time), stall.node] = f"did not train and commit for {duration:.1f} rounds"
    for node, slot, latency_bin, _ in run.evaluated_requests[run.evaluated_requests[:, 2] >= FAILURE_BIN].tolist():
        if latency_bin == ERROR_BIN or not _is_first_commit_blocked(run, node, slot / SLOTS_PER_ROUND):
            details[slot // SLOTS_PER_ROUND, node] = FAILED_REQUEST_DETAIL
    for (round_number, node), detail in details.items():
        yield Finding("availability", round_number, node, detail)
    for event in run.observations.process_events:
        if event.kind == "unprovoked_exit":
            yield Finding("availability", math.floor(event.time), event.node, "exited unprovoked")


def _is_first_commit_blocked(run: Run, node: int, time: float) -> bool:
    """A process that starts on a full disk reports 2 rounds after space is freed: one to ingest, one to train.

    Meanwhile it must serve its stored model, if that served until the exit and the disk is current and unchanged.
    """
    full_intervals = run.deployment.plan.full_disk_intervals.get(node)
    if not full_intervals:
        return False
    boot_time = max((start for start in run.start_times[node] if start <= time), default=-math.inf)
    up_time = max([0.0, *(start for start, _ in run.up_intervals[node] if start <= time)])
    exit_time = max((end for _, end in run.up_intervals[node] if end <= boot_time), default=-math.inf)
    is_current = boot_time not in run.outdated_boots.get(node, ()) and boot_time < run.change_times.get(node, math.inf)
    # After an interrupted commit, a node cannot tell its disk from a copy that lacks a round that it has served.
    is_current &= not any(
        index == node and number <= exit_time < number + 1 for index, number in run.interrupted_commits
    )
    is_current &= not _lacks_reported_round(run, node, exit_time, boot_time)
    if is_current and run.has_answered(node, exit_time - STARTUP_ROUNDS, exit_time):
        return False
    is_outdated = any(boot_time >= outdated for outdated in run.outdated_boots.get(node, ()))
    ready_time = up_time + (run.schedule.catch_up_bound_rounds if is_outdated else STARTUP_ROUNDS)
    return not run.has_answered(node, boot_time, time) and any(
        start < ready_time and time < end + 2 * STARTUP_ROUNDS for start, end in full_intervals
    )


def _lacks_reported_round(run: Run, node: int, exit_time: float, boot_time: float) -> bool:
    """Return whether the checkpoint at `boot_time` is below a round that the node reported up to `exit_time`."""
    disks = [disk for disk in run.observations.disks if disk.node == node and disk.time <= boot_time]
    if not disks or (stored_round := disks[-1].checkpoint_round) is None:
        return False
    rounds, nodes, _, maxima = run.tables["reported"].T
    return bool((maxima[(nodes == node) & (rounds <= exit_time)] > stored_round).any())


def _is_stall_violation(run: Run, stall: Stall) -> bool:
    """A node cannot commit while it is down or while the testbed keeps its disk full.

    Its first commit on an empty or outdated disk waits for a neighbour's time, at most for the stated timeout.
    """
    for boot_time in run.outdated_boots.get(stall.node, ()):
        wait_rounds = STATED_CONTACT_ROUNDS if run.is_cut_off_start(stall.node, boot_time) else STATED_TIMEOUT_ROUNDS
        if 0 <= stall.end_time - boot_time <= wait_rounds + 2 * STARTUP_ROUNDS:
            return False
    full_intervals = run.deployment.plan.full_disk_intervals.get(stall.node, ())
    if any(start < stall.end_time and stall.start_time < end + STARTUP_ROUNDS for start, end in full_intervals):
        return False
    return bool(run.is_serving(stall.node, np.array([stall.start_time]), stall.end_time - stall.start_time)[0])
