"""A fork between two groups of holders that a line of relays connects over failing links."""

import pytest

from sheafmesh.testbed.record.schedule import Schedule
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import (
    UNLIMITED_SAMPLE_COUNT,
    create_line,
    cut_link,
    get_encoder_statuses,
    get_relay,
    run_round,
)

HEAL_ROUND = 35
SEEDS = (3, 22, 31, 46)
# Outages depend on the seed alone. With these, a link is up only while the relays boot, and then fails for long.
LATE_SEEDS = (3, 31)
LATE_HEAL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/heal-across-failing-links.md")


def create_relayed_line(seed, outage_fraction):
    holders = {"sensor_sets": ["camera"], "sample_count_range": [UNLIMITED_SAMPLE_COUNT] * 2}
    relays = holders | {"sensor_sets": ["radar"], "outage_fraction": outage_fraction, "mean_outage_seconds": 40}
    groups = [
        keys | {"name": name, "node_count": node_count}
        for name, node_count, keys in (("near", 3, holders), ("relay", 3, relays), ("far", 2, holders))
    ]
    event = {"kind": "power_cut", "round_range": [10, HEAL_ROUND], "targets": ["relay"], "fraction": 1.0}
    return create_simulation(group=groups, topologies={"main-area": "line"}, seed=seed, round_count=300, event=[event])


@pytest.mark.usefixtures("random_updates")
@pytest.mark.parametrize(
    ("outage_fraction", "seeds"), [(0, SEEDS), (0.2, (22, 46)), pytest.param(0.2, LATE_SEEDS, marks=LATE_HEAL)]
)
def test_both_ends_serve_a_common_entry_within_the_bound_of_a_heal(outage_fraction, seeds):
    for seed in seeds:
        simulation, near_hashes, far_hashes = create_relayed_line(seed, outage_fraction), set(), set()
        (heal,) = Schedule(simulation.deployment).heals

        for round_number in range(HEAL_ROUND, HEAL_ROUND + heal.bound_rounds + 1):
            simulation.run_until(round_number)
            near, *_, far = get_encoder_statuses(simulation).values()
            near_hashes |= {("trained", near.trained_hash), ("served", near.entry_hash)}
            far_hashes |= {("trained", far.trained_hash), ("served", far.entry_hash)}

        common_kinds = {kind for kind, _ in near_hashes & far_hashes}
        assert common_kinds == {"trained", "served"}, f"seed {seed} has two branches after {heal.bound_rounds} rounds"


@pytest.mark.usefixtures("random_updates")
def test_fork_ends_after_three_crossings_of_two_links_that_are_never_up_together():
    simulation = create_line(["camera", "camera", "camera", "radar", "radar", "camera"])
    near_link, far_link, near_hashes = (2, 3), (4, 5), set()
    run_round(simulation, 5)
    cut_link(simulation, *near_link)
    cut_link(simulation, *far_link)
    run_round(simulation, 35)

    for round_number, down_link in enumerate(([far_link] * 3 + [near_link] * 2) * 2, 36):
        simulation.blocked_links.clear()
        cut_link(simulation, *down_link)
        run_round(simulation, round_number)
        near_hashes.add(get_encoder_statuses(simulation)[0].trained_hash)

    assert get_encoder_statuses(simulation)[5].trained_hash in near_hashes


@pytest.mark.usefixtures("random_updates")
def test_relay_at_which_two_branches_meet_fetches_a_snapshot_for_the_holders_that_it_cannot_reach():
    simulation = create_line(["camera", "camera", "camera", "radar", "radar", "camera"])
    near_link, far_link, near_hashes = (2, 3), (4, 5), set()
    run_round(simulation, 5)
    cut_link(simulation, *near_link)
    run_round(simulation, 35)

    for round_number, down_link in enumerate([far_link] * 4 + [near_link] * 3, 36):
        simulation.blocked_links.clear()
        cut_link(simulation, *down_link)
        run_round(simulation, round_number)
        near_hashes.add(get_encoder_statuses(simulation)[0].trained_hash)

    assert get_encoder_statuses(simulation)[5].trained_hash in near_hashes


@pytest.mark.usefixtures("random_updates")
def test_relay_whose_other_link_is_down_stores_the_head_for_that_neighbor():
    simulation = create_line(["camera", "camera", "camera", "radar", "camera"])
    near_link, far_link = (2, 3), (3, 4)
    run_round(simulation, 5)
    for down_links, end_round in (([near_link, far_link], 25), ([far_link], 28), ([near_link], 30)):
        simulation.blocked_links.clear()
        for link in down_links:
            cut_link(simulation, *link)
        run_round(simulation, end_round)

    assert get_relay(simulation, 4).state.position.head.is_in_term_of(get_relay(simulation, 0).state.position.head)


@pytest.mark.usefixtures("random_updates")
def test_relay_with_a_single_link_fetches_no_head():
    simulation = create_line(["camera", "camera", "radar"])
    run_round(simulation, 20)
    assert get_relay(simulation, 2).state.position.head.index < 5
