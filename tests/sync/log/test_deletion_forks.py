"""Deleted labels decide no fork, whichever branch knows of the deletion. Node 0 is the `home` area."""

import random

import pytest

from sheafmesh.storage.types import SampleSelection
from sheafmesh.sync.log.builder import EntryBuilder
from sheafmesh.sync.log.entry import Entry, EntryFields
from sheafmesh.sync.log.ledger import Credit, Ledger
from sheafmesh.sync.log.order import BranchOrder
from tests.sync.log.radar_fleet import create_samples, create_star, store_site_samples
from tests.sync.log.support import cut_link, get_encoder_statuses, get_relay, run_round
from tests.sync.log.test_forks import create_fleet


def replace_samples(simulation, index, sample_count, round_number):
    """Delete all samples of a node after `round_number`, and store `sample_count` new ones."""
    run_round(simulation, round_number)
    host = simulation.hosts[index]
    host.edit_samples(lambda store: store.delete_samples(SampleSelection()))
    batch = simulation.deployment.samples.render_validation_samples(index, round_number, sample_count)
    host.store_samples(range(round_number * 10**5, round_number * 10**5 + sample_count), batch)


def get_head(simulation, index):
    return get_relay(simulation, index).state.position.head


def find_winners(simulation, heal_round):
    """Return the nodes whose term of before the heal all follow afterwards."""
    run_round(simulation, heal_round - 1)
    term_ids = {index: get_head(simulation, index).term_id for index, host in simulation.hosts.items() if host.node}
    run_round(simulation, heal_round + 12)
    assert len({(status.entry_hash, status.trained_hash) for status in get_encoder_statuses(simulation).values()}) == 1
    return [index for index, term_id in term_ids.items() if term_id == get_head(simulation, 0).term_id]


@pytest.mark.parametrize("cut_round", [0, 12], ids=["another_log", "same_log"])
def test_node_that_has_replaced_many_samples_by_few_loses(cut_round):
    simulation = create_fleet(1, 0, ("partition", "away", cut_round, 70), home_label_count=1200)
    replace_samples(simulation, 1, 4000, 14)
    replace_samples(simulation, 1, 450, 42)
    assert find_winners(simulation, 70) == [0]
    assert get_head(simulation, 0).fields.progress.retraining_round == 0


@pytest.mark.parametrize("fault", ["partition", "power_cut"])
def test_holder_that_missed_a_deletion_does_not_undo_the_retraining(fault):
    events = (fault, "away", 25, 70), ("power_cut", "home", 55, 57)
    simulation = create_fleet(1, 20, *events, home_label_count=3000)
    replace_samples(simulation, 0, 450, 30)
    assert find_winners(simulation, 70) == [0]
    assert get_head(simulation, 0).fields.ledger.label_count < 600


def test_entry_outranks_all_its_ancestors_through_deletions_and_elections(monkeypatch):
    entries, build_entry, generator = {}, EntryBuilder.build_entry, random.Random(0)

    def record_entry(*arguments):
        entry = build_entry(*arguments)
        return entries.setdefault(entry.hash, entry)

    monkeypatch.setattr(EntryBuilder, "build_entry", record_entry)
    simulation = create_fleet(1, 450, home_label_count=1500)
    for round_number in range(15, 70, 6):
        replace_samples(simulation, generator.randrange(2), generator.choice([30, 450, 1500]), round_number)
        run_round(simulation, round_number + generator.randrange(3))
        for host in simulation.hosts.values():
            host.restart_process()
    assert len({entry.fields.progress.retraining_round for entry in entries.values()}) > 2
    for entry in entries.values():
        ancestors, order = [entry], BranchOrder()
        while parent := entries.get(ancestors[-1].fields.parent):
            ancestors.append(parent)
        order.deletions.add_records(credit.deletion for item in ancestors for credit in item.fields.ledger.credits)
        for ancestor in ancestors[1:]:
            assert order.is_preferred(entry.summary, ancestor.summary)
            assert not order.is_preferred(ancestor.summary, entry.summary)


@pytest.mark.parametrize(("present_count", "is_winner"), [(2500, True), (20, False)])
def test_lead_over_a_rival_counts_only_while_its_labels_are_present(present_count, is_winner):
    young = Entry.create(
        EntryFields(term=1, ledger=Ledger(Credit(label_count=144, present_count=present_count), (), 2500))
    )
    trained = Entry.create(EntryFields(term=2, ledger=Ledger(Credit(label_count=900))))
    assert BranchOrder().is_preferred(young.summary, trained.summary) == is_winner


def test_budget_that_was_spent_after_a_fork_of_one_log_is_no_evidence_of_the_winner():
    simulation = create_fleet(2, 0, ("partition", "away", 10, 80), home_label_count=450)
    for index in (1, 2):
        replace_samples(simulation, index, 100, 12)
    run_round(simulation, 79)
    evidence = get_head(simulation, 0).fields.progress.evidence
    run_round(simulation, 110)
    assert get_head(simulation, 0).fields.progress.evidence < 1.1 * evidence


def test_budget_that_was_spent_before_a_fork_remains_evidence_after_a_snapshot():
    events = ("partition", "away", 45, 80), ("power_cut", "home", 50, 52)
    simulation = create_fleet(2, 100, *events, home_label_count=450)
    run_round(simulation, 44)
    label_count = get_head(simulation, 0).fields.progress.mean_label_count
    run_round(simulation, 115)
    assert get_head(simulation, 0).fields.progress.mean_label_count > 0.95 * label_count


@pytest.mark.parametrize(
    ("sample_count", "linked_round_count"),
    [
        pytest.param(0, 0, id="emptied"),
        pytest.param(450, 0, id="refilled"),
        pytest.param(450, 4, id="briefly_shared"),
        pytest.param(450, 9, id="half_learned"),
    ],
)
def test_deletion_after_the_fork_does_not_count_against_a_side_whose_main_holder_is_down(
    sample_count, linked_round_count
):
    simulation = create_star(3)
    pole, roof, bus = simulation.hosts.values()
    store_site_samples(pole, 20)
    store_site_samples(roof, 1200)
    run_round(simulation, 20)
    store_site_samples(bus, 3000, latent_index=2)
    run_round(simulation, 20 + linked_round_count)
    cut_link(simulation, pole.index, bus.index)
    run_round(simulation, 30)
    roof.kill_process()
    run_round(simulation, 48)
    bus.edit_samples(lambda store: store.delete_samples(SampleSelection()))
    if sample_count:
        bus.store_samples(range(3000, 3000 + sample_count), create_samples(sample_count, 7, 2))
    run_round(simulation, 56)
    term_id = get_relay(simulation, pole.index, "radar").state.position.head.term_id
    simulation.blocked_links.clear()
    run_round(simulation, 66)
    assert {get_relay(simulation, host.index, "radar").state.position.head.term_id for host in (pole, bus)} == {term_id}


@pytest.mark.parametrize("cut_round", [8, 22, 30, 31])
def test_holder_that_missed_a_deletion_loses_although_the_holder_that_retrained_is_down(cut_round):
    simulation = create_star(3)
    pole, roof, bus = simulation.hosts.values()
    for host, row_count in ((pole, 20), (roof, 3000), (bus, 20)):
        store_site_samples(host, row_count)
    run_round(simulation, cut_round)
    cut_link(simulation, pole.index, bus.index)
    run_round(simulation, 30)
    roof.edit_samples(lambda store: store.delete_samples(SampleSelection()))
    roof.store_samples(range(3000, 3450), create_samples(450, 7, 2))
    run_round(simulation, 50)
    roof.kill_process()
    run_round(simulation, 75)
    term_id = get_relay(simulation, pole.index, "radar").state.position.head.term_id
    simulation.blocked_links.clear()
    run_round(simulation, 85)
    assert {get_relay(simulation, host.index, "radar").state.position.head.term_id for host in (pole, bus)} == {term_id}
