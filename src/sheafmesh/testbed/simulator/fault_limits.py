"""The combinations of faults under which no node can keep a promise, or a checker cannot judge it.

A fault search counts them and does not fail.
"""

from sheafmesh.testbed.checkers.run import STARTUP_ROUNDS, Run
from sheafmesh.testbed.record.format import DiskState, Finding


def find_limit(run: Run, finding: Finding, trailing_rounds: set[tuple[int, int]]) -> str | None:
    """Return the name of the limit that explains `finding`, or None if it is a bug.

    `trailing_rounds` holds each (node, round) whose applied updates were committed over a round later in testbed time.
    """
    boots = [disk for disk in run.observations.disks if disk.node == finding.node and disk.time < finding.round + 1]
    if finding.kind == "rollback" and any(_is_history_lost(run, boot) for boot in boots):
        return "lost_disk_and_wrong_clock"
    if finding.kind == "availability" and _is_before_epoch(run, boots, finding.round):
        return "empty_disk_and_clock_before_epoch"
    if finding.kind == "availability" and is_fleet_before_epoch(run):
        return "fleet_before_epoch"
    is_delivery_check = finding.kind == "stale" and finding not in run.observations.findings
    if is_delivery_check and (finding.node, finding.round) in trailing_rounds:
        return "mesh_time_behind"
    # The bound of a heal assumes usable links from then on, but a schedule injects faults that the checker cannot see.
    # `LogInvariants.check_convergence` judges the bound from the end of all faults. Gossip has no such bound.
    return "faults_within_bound" if finding.kind == "reconvergence" else None


def is_fleet_before_epoch(run: Run) -> bool:
    """Return whether two nodes with empty disks could corroborate a time that stays before the epoch all run."""
    boots = (boot for boot in run.observations.disks if boot.checkpoint_round is None)
    return len({boot.node for boot in boots if _get_clock_error_rounds(run, boot) < -run.scenario.round_count}) >= 2


def _is_history_lost(run: Run, boot: DiskState) -> bool:
    """A node that lost its disk has only clocks to bound what it reported: one was ahead then, or is behind now."""
    rounds, nodes, _, maxima = run.tables["reported"].T
    was_ahead = ((nodes == boot.node) & (rounds <= boot.time) & (maxima > rounds)).any()
    return not boot.is_disk_kept and (was_ahead or _get_clock_error_rounds(run, boot) < 0)


def _is_before_epoch(run: Run, boots: list[DiskState], round_number: int) -> bool:
    """Return whether the node had no durable round, and a wall clock by which it had not yet trained for a round."""
    boot = max((boot for boot in boots if boot.time <= round_number), key=lambda boot: boot.time, default=None)
    if boot is None or boot.checkpoint_round is not None:
        return False
    return round_number + _get_clock_error_rounds(run, boot) < STARTUP_ROUNDS <= round_number


def _get_clock_error_rounds(run: Run, boot: DiskState) -> float:
    return run.deployment.plan.get_clock_offset_seconds(boot.node, boot.time) / run.scenario.round_seconds
