"""A hub whose leaves' snapshots fit the usual reconvergence bound, although its heal does not."""

import pytest

from sheafmesh.mesh.budget import BudgetWindow, Priority
from sheafmesh.node.definition import get_layouts
from sheafmesh.sync.bound import compute_reconvergence_bound_rounds
from tests.sync.log.support import get_encoder_statuses, run_round
from tests.sync.log.test_hub_heal import HEAL_ROUND, create_healed_star

# 12 leaves miss the bound by as little as 2 rounds, which is too narrow a margin for a strict expected failure.
LEAF_COUNT = 14


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/hub-heal-exceeds-bound.md")
def test_hub_whose_snapshots_fit_the_usual_bound_heals_within_it():
    simulation = create_healed_star(LEAF_COUNT, leaf_row_count=0)
    fleet = simulation.deployment.fleet
    bound_rounds = compute_reconvergence_bound_rounds(fleet, get_layouts(fleet), 2)
    run_round(simulation, HEAL_ROUND + bound_rounds - 1)

    chain = simulation.hosts[0].node._engine._holders["radar"]._follower.chain
    copy_rounds = LEAF_COUNT * len(chain.snapshot) / BudgetWindow(fleet.budget_bytes, 1).get_free_bytes(Priority.BULK)
    if copy_rounds >= bound_rounds:
        pytest.fail(f"the snapshots need copy_rounds = {copy_rounds:.1f}, which exceeds bound_rounds = {bound_rounds}")

    assert (
        len({(status.entry_hash, status.trained_hash) for status in get_encoder_statuses(simulation, "radar").values()})
        == 1
    )
