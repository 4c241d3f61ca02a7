"""Promise 2: each link's updates are applied at most once, in round order, and at most K rounds late.

`record.monitors.OrderingMonitor` checks each row of a node's durable applied-update table. A node that mislabels an
old update as a recent one passes that check, so the table is also compared with what the links delivered.
"""

from collections.abc import Iterable

import numpy as np

from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.record.format import Finding
from sheafmesh.testbed.record.merge import LINK_KEY_BASE

ROUND_KEY_BASE = 1 << 22
# A node's rounds and the testbed's may be this far out of phase.
CLOCK_TOLERANCE_ROUNDS = 1
# The rounds around a power loss in which a recorder may have missed deliveries.
UNRECORDED_ROUNDS = (0, 1, 2)


def check_duplicates(run: Run) -> Iterable[Finding]:
    """Return the updates that were applied twice."""
    return run.get_recorded_findings("duplicate")


def check_order(run: Run) -> Iterable[Finding]:
    """Return the updates that were applied after a later round's."""
    return run.get_recorded_findings("order")


def check_staleness(run: Run) -> Iterable[Finding]:
    """Find updates that were applied late, or although the link had delivered no datagram of the last K rounds."""
    findings = run.get_recorded_findings("stale")
    yield from findings
    if run.record.missing_shards:
        return
    known = {(finding.round, finding.node) for finding in findings}
    max_stale_rounds = run.scenario.max_stale_rounds
    rounds, links = run.tables["delivered"].T
    assumed = [
        part.link_keys * ROUND_KEY_BASE + part.last_round + offset
        for part in run.record.interrupted_parts
        for offset in UNRECORDED_ROUNDS
    ]
    deliveries = np.sort(np.concatenate([links * ROUND_KEY_BASE + rounds, *assumed]))
    rounds, links = run.tables["applied"].T
    keys = links * ROUND_KEY_BASE + rounds
    first = np.searchsorted(deliveries, keys - max_stale_rounds - CLOCK_TOLERANCE_ROUNDS)
    end = np.searchsorted(deliveries, keys + CLOCK_TOLERANCE_ROUNDS, side="right")
    for round_number, link in np.unique(run.tables["applied"][first == end], axis=0).tolist():
        sender, node = divmod(link, LINK_KEY_BASE)
        if (round_number, node) not in known:
            sender_id = run.deployment.node_ids[sender]
            detail = f"applied an update of {sender_id}, whose last {max_stale_rounds} rounds delivered no datagram"
            yield Finding("stale", round_number, node, detail)
