"""Promise 3: a node's traffic stays within its budget, and its samples and heads never leave it."""

from collections.abc import Iterable

import numpy as np

from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.record.format import Finding, IntTable


def sum_sent_bytes(run: Run) -> tuple[int, IntTable]:
    """Return the first round with traffic, at most 0, and the (rounds, nodes) bytes that were sent from then on."""
    rounds, nodes, byte_counts = run.tables["sent"].T
    first_round = int(rounds.min(initial=0))
    last_round = int(rounds.max(initial=run.scenario.round_count - 1))
    totals = np.zeros((last_round - first_round + 1, run.scenario.node_count), np.int64)
    np.add.at(totals, (rounds - first_round, nodes), byte_counts)
    return first_round, totals


def check_budget(run: Run) -> Iterable[Finding]:
    """Find each node and round with more than `budget_bytes` at the link."""
    first_round, totals = sum_sent_bytes(run)
    budget_bytes = run.scenario.budget_bytes
    for row, node in np.argwhere(totals > budget_bytes).tolist():
        detail = f"sent {totals[row, node]} bytes; budget_bytes is {budget_bytes}"
        yield Finding("budget", first_round + row, node, detail)


def check_privacy(run: Run) -> Iterable[Finding]:
    """Return the leaks that `record.leaks` found in captured payloads."""
    return run.get_recorded_findings("privacy")
