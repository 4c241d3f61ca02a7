"""The checkers of the five promises and of availability: one module each, reading only the record of a run."""

from sheafmesh.testbed.checkers import agreement, availability, budget, durability, ordering, reconvergence, regression
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.record.format import Finding

CHECKERS = {
    "budget": budget.check_budget,
    "duplicate": ordering.check_duplicates,
    "order": ordering.check_order,
    "stale": ordering.check_staleness,
    "rollback": durability.check_rollbacks,
    "privacy": budget.check_privacy,
    "lost_sample": durability.check_lost_samples,
    "availability": availability.check_availability,
    "reconvergence": reconvergence.check_reconvergence,
    "agreement": agreement.check_agreement,
    "regression": regression.check_regression,
}


def find_violations(run: Run) -> dict[str, list[Finding]]:
    """Return the instances of each kind of violation, in round order."""
    return {kind: sorted(check(run)) for kind, check in CHECKERS.items()}
