"""The findings that a schedule's faults force on any node that keeps answering, or that no promise covers.

A fault search counts them and does not fail. docs/guarantees.md gives the argument for each.
"""

from collections.abc import Sequence
from math import inf

import networkx as nx

from sheafmesh.testbed.checkers.availability import FAILED_REQUEST_DETAIL
from sheafmesh.testbed.checkers.reconvergence import HealOutcome, evaluate_heals
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.plan import RESTART_DELAY_ROUNDS
from sheafmesh.testbed.record.format import Finding
from sheafmesh.testbed.simulator.fault_schedule import Fault
from sheafmesh.testbed.simulator.log_invariants import LogInvariants


def find_limit(run: Run, finding: Finding, faults: Sequence[Fault], log: LogInvariants | None) -> str | None:
    """Return the name of the limit that explains `finding`, or None if it is a bug. `log` is None for other engines."""
    if finding.kind == "availability" and _is_catch_up_disturbed(run, finding, faults):
        return "fault_within_bound"
    if finding.kind != "reconvergence":
        return None
    if log is None:
        return "engine_without_bound"
    failed_heals = (heal for heal in evaluate_heals(run) if heal.verdict == "failed" and heal.round == finding.round)
    slowest_heal = max(failed_heals, key=lambda heal: inf if heal.heal_rounds is None else heal.heal_rounds)
    return "fault_within_bound" if _is_heal_disturbed(slowest_heal, faults) else None


def _is_heal_disturbed(heal: HealOutcome, faults: Sequence[Fault]) -> bool:
    """The end of a later fault starts a new bound, which `LogInvariants.check_convergence` evaluates."""
    bound_round = heal.round + (heal.bound_rounds or 0)
    # A restored disk's own restart ends less than a round after its heal.
    return any(start < bound_round and end > heal.round + RESTART_DELAY_ROUNDS for start, end, _ in faults)


def _is_catch_up_disturbed(run: Run, finding: Finding, faults: Sequence[Fault]) -> bool:
    """Return whether a node refused a request before it was first in sync, less than the bound after a fault.

    The fault must have lasted past the node's boot, and lie on a path to another holder of one of its sensors.
    """
    boot_time = max((time for time in run.outdated_boots.get(finding.node, ()) if time <= finding.round), default=None)
    if boot_time is None or finding.detail != FAILED_REQUEST_DETAIL:
        return False
    rounds, nodes, _, is_in_sync = run.tables["status"].T
    has_caught_up = is_in_sync[(nodes == finding.node) & (boot_time < rounds) & (rounds < finding.round)].any()
    earliest_time = max(boot_time, finding.round - run.schedule.catch_up_bound_rounds)
    path_nodes = _find_path_nodes(run, finding.node, finding.round)
    return not has_caught_up and any(
        start < finding.round and end > earliest_time and nodes <= path_nodes for start, end, nodes in faults
    )


def _find_path_nodes(run: Run, node: int, time: float) -> set[int]:
    city = run.deployment.city
    graph = nx.Graph({other.index: city.get_neighbors(other.index, time) for other in city.nodes})
    holders = {other.index for other in city.nodes if set(other.sensors) & set(city.nodes[node].sensors)} - {node}
    return {node}.union(*nx.all_simple_paths(graph, node, holders))
