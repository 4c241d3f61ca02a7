"""Only labels that a branch has learned from, and that are still stored, decide a fork."""

import pytest

from sheafmesh.storage.types import SampleSelection
from tests.sync.log.ledger_fleet import LedgerFleet
from tests.sync.log.support import get_encoder_statuses, get_relay, run_round
from tests.sync.log.test_forks import create_fleet


def test_node_that_has_deleted_all_its_samples_loses_against_a_trained_log():
    simulation = create_fleet(1, 2000, ("partition", "away", 0, 30), home_label_count=450)
    run_round(simulation, 22)
    simulation.hosts[1].edit_samples(lambda store: store.delete_samples(SampleSelection()))
    run_round(simulation, 40)
    assert "branch_switches" not in simulation.hosts[0].get_status().counters
    assert len({(status.entry_hash, status.trained_hash) for status in get_encoder_statuses(simulation).values()}) == 1


def test_labels_whose_budget_was_spent_on_a_lost_branch_are_no_evidence(contributor_counts):
    simulation = create_fleet(2, 100, ("partition", "away", 0, 60), home_label_count=450)
    run_round(simulation, 60)
    evidence = get_relay(simulation, 0).state.position.head.fields.progress.evidence
    contributor_counts.clear()
    run_round(simulation, 90)
    progress = get_relay(simulation, 0).state.position.head.fields.progress
    if max(contributor_counts) > 1:
        pytest.fail("the holders of the lost branch have not spent their budgets")
    assert progress.evidence < 1.1 * evidence


def compute_level(*phases):
    """Each of `phases` is a step count, and the holder's label count and withdrawn count."""
    fleet = LedgerFleet()
    for step_count, *holder in phases:
        fleet.run_steps(step_count, holder)
    return fleet.compute_key(fleet.tip).evidence_level


def test_branch_that_keeps_a_fifth_of_its_labels_outranks_a_smaller_one():
    assert compute_level((60, 5000, 0), (1, 1000, 4000)) > compute_level((60, 600, 0))


def test_deleted_labels_are_no_evidence_after_steps_on_fewer_labels():
    assert compute_level((60, 8000, 0), (60, 450, 8000)) < compute_level((60, 2000, 0))
