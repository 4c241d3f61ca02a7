"""Promise 3: a node's traffic stays within its budget, and its samples and heads never leave it."""

from collections.abc import Iterable

import numpy as np

from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.record.format import Finding, IntTable


def sum_sent_bytes(run: Run, table_name: str = "sent") -> tuple[int, IntTable]:
    """Return the first round with traffic, at most 0, and the (rounds, nodes) bytes that were sent from then on."""
    rounds, nodes, byte_counts = run.tables[table_name].T
    first_round = int(rounds.min(initial=0))
    last_round = int(rounds.max(initial=run.scenario.round_count - 1))
    totals = np.zeros((last_round - first_round + 1, run.scenario.node_count), np.int64)
    np.add.at(totals, (rounds - first_round, nodes), byte_counts)
    return first_round, totals


def check_budget(run: Run) -> Iterable[Finding]:
    """Find each node and round with more than `budget_bytes` at the link, or more than `file_budget_bytes` of files."""
    for table_name, key in (("sent", "budget_bytes"), ("file_sent", "file_budget_bytes")):
        first_round, totals = sum_sent_bytes(run, table_name)
        budget_bytes = getattr(run.scenario, key) or 0
        for row, node in np.argwhere(totals > budget_bytes).tolist():
            yield Finding("budget", first_round + row, node, f"sent {totals[row, node]} bytes; {key} is {budget_bytes}")


def check_privacy(run: Run) -> Iterable[Finding]:
    """Return the leaks that `record.leaks` found in captured payloads."""
    return run.get_recorded_findings("privacy")
