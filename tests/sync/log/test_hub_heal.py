"""A hub sends each of its leaves its own copy of a snapshot."""

import pytest

from sheafmesh.node.definition import get_layouts
from sheafmesh.sync.bound import compute_reconvergence_bound_rounds
from tests.sync.log.radar_fleet import create_star, store_site_samples
from tests.sync.log.support import cut_link, get_encoder_statuses, get_relay, run_round

LEAF_COUNT, HEAL_ROUND = 8, 45


def create_healed_star():
    simulation = create_star(LEAF_COUNT + 1, {"hidden_sizes": [280, 280]})
    store_site_samples(simulation.hosts[0], 800)
    for index in range(LEAF_COUNT):
        store_site_samples(simulation.hosts[index + 1], 450)
    run_round(simulation, 14)
    for index in range(LEAF_COUNT):
        cut_link(simulation, 0, index + 1)
    run_round(simulation, HEAL_ROUND - 1)
    simulation.blocked_links.clear()
    return simulation


def test_new_entries_leave_most_of_the_budget_to_the_backlog_of_many_leaves():
    simulation = create_healed_star()
    run_round(simulation, HEAL_ROUND + 8)
    factor_bytes = get_relay(simulation, 0, "radar").state.position.head.fields.next_factor_bytes
    assert LEAF_COUNT * factor_bytes < 0.1 * simulation.deployment.fleet.budget_bytes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the bound allows for two copies of a snapshot")
def test_leaves_of_a_hub_catch_up_within_the_bound():
    simulation = create_healed_star()
    fleet = simulation.deployment.fleet
    run_round(simulation, HEAL_ROUND + compute_reconvergence_bound_rounds(fleet, get_layouts(fleet), 2) - 1)
    assert len({status.entry_hash for status in get_encoder_statuses(simulation, "radar").values()}) == 1
