"""Only labels that a branch has learned from, and that are still stored, decide a fork."""

import pytest

from sheafmesh.storage.types import SampleSelection
from sheafmesh.sync.log.entry import Entry, EntryFields
from sheafmesh.sync.progress import Progress
from tests.sync.log.support import get_encoder_statuses, get_relay, run_round
from tests.sync.log.test_forks import create_fleet


def test_node_that_has_deleted_all_its_samples_loses_against_a_trained_log():
    simulation = create_fleet(1, 2000, ("partition", "away", 0, 30), home_label_count=450)
    run_round(simulation, 22)
    simulation.hosts[1].edit_samples(lambda store: store.delete_samples(SampleSelection()))
    run_round(simulation, 40)
    assert "branch_switches" not in simulation.hosts[0].get_status().counters
    assert len({status.entry_hash for status in get_encoder_statuses(simulation).values()}) == 1


def test_labels_whose_budget_was_spent_on_a_lost_branch_are_no_evidence():
    simulation = create_fleet(2, 100, ("partition", "away", 0, 60), home_label_count=450)
    run_round(simulation, 60)
    evidence = get_relay(simulation, 0).state.position.head.fields.progress.evidence
    run_round(simulation, 90)
    progress = get_relay(simulation, 0).state.position.head.fields.progress
    if get_relay(simulation, 0).state.position.head.fields.mean_contributor_count != 1:
        pytest.fail("the holders of the lost branch have not spent their budgets")
    assert progress.evidence < 1.1 * evidence


def train_branch(progress, label_count, withdrawn_weight=0):
    weight = int(label_count**0.5)
    for _ in range(60):
        progress = progress.record_step(weight, weight, weight, withdrawn_weight).record_labels(label_count)
    return progress


def get_evidence_level(progress):
    return Entry.create(EntryFields(progress=progress)).order.evidence_level


def test_branch_that_keeps_a_fifth_of_its_labels_outranks_a_smaller_one():
    reduced = train_branch(Progress(), 5000).record_withdrawals(int(0.8 * 5000**0.5))
    assert get_evidence_level(reduced) > get_evidence_level(train_branch(Progress(), 600))


def test_deleted_labels_are_no_evidence_after_steps_on_fewer_labels():
    refilled = train_branch(train_branch(Progress(), 8000), 450, withdrawn_weight=int(8000**0.5))
    assert get_evidence_level(refilled) < get_evidence_level(train_branch(Progress(), 2000))
