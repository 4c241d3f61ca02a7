"""Deleted and relabelled samples leave the shared encoder."""

import msgspec
import numpy as np
import pytest

from sheafmesh.migrations.logs import upgrade_logs
from sheafmesh.storage.types import SampleSelection
from sheafmesh.sync.log.deletion_tracker import TrackerRecord
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.log.ledger import Credit, Ledger
from tests.sync.log.ledger_fleet import LedgerFleet
from tests.sync.log.support import run_round
from tests.sync.log.test_forks import compute_distance, create_fleet, get_weights_after


def create_trained_fleet():
    fleet = LedgerFleet()
    fleet.run_steps(60, (400, 0))
    return fleet


def record_counts(fleet, label_count, withdrawn_count):
    deleted = fleet.survey_holder(0, label_count, withdrawn_count).deleted
    return deleted.weight if deleted else 0


def test_counter_adds_each_withdrawal_once_and_ignores_evictions():
    fleet = create_trained_fleet()
    counts = [(400, 0), (300, 0), (400, 0), (400, 200), (400, 200), (240, 360)]
    assert [record_counts(fleet, *item) for item in counts] == [0, 0, 0, 10, 10, 18]


def get_own_deletion(fleet):
    record = msgspec.msgpack.decode(fleet.records[0]["radar/deletions"], type=TrackerRecord)
    return record.deletions[-1].remaining_count, record.deletions[-1].total_count


@pytest.mark.parametrize(
    ("label_count", "withdrawn_count", "remaining_count"), [(0, 600, 0), (100, 500, 100), (400, 500, 100)]
)
def test_record_counts_deletions_beyond_the_learned_labels_but_the_survey_does_not(
    label_count, withdrawn_count, remaining_count
):
    fleet = create_trained_fleet()
    record_counts(fleet, 400, 200)
    assert record_counts(fleet, label_count, withdrawn_count) == 20
    assert get_own_deletion(fleet) == (remaining_count, withdrawn_count)


@pytest.mark.parametrize("stored", [(10.0, 400), (10.0, 400, 0)], ids=["version 2", "version 4"])
@pytest.mark.parametrize(("withdrawn_count", "expected_weight"), [(0, 0), (200, 10), (400, 20)])
def test_labels_that_an_earlier_release_contributed_can_be_deleted(stored, withdrawn_count, expected_weight):
    fleet = create_trained_fleet()
    converted_ledger = Ledger(Credit(label_count=fleet.tip.ledger.label_count, present_count=400))
    fleet.tip = msgspec.structs.replace(fleet.tip, ledger=converted_ledger)
    backup, fleet.records = fleet.tip, {0: upgrade_logs(None, {"radar/withdrawals": msgspec.msgpack.encode(stored)})}
    assert record_counts(fleet, 400 - withdrawn_count, withdrawn_count) == expected_weight
    fleet.run_steps(3, (400 - withdrawn_count, withdrawn_count))
    assert fleet.tip.ledger.label_count == pytest.approx(400 - withdrawn_count, abs=5)
    assert fleet.compute_key(backup) < fleet.compute_key(fleet.tip)


@pytest.mark.parametrize(
    ("label_count", "withdrawn_count", "expected_weight"),
    [(400, 200, 10), (300, 300, 15), (400, 300, 15)],
    ids=["unchanged", "deleted", "relabelled"],
)
def test_counter_survives_a_restart_and_finds_an_uncommitted_withdrawal(label_count, withdrawn_count, expected_weight):
    fleet = create_trained_fleet()
    record_counts(fleet, 400, 0)
    record_counts(fleet, 400, 200)
    assert record_counts(fleet, label_count, withdrawn_count) == expected_weight


@pytest.mark.parametrize("is_killed", [False, True])
def test_relabelling_is_counted_once_even_if_the_node_is_killed_before_its_next_commit(is_killed):
    simulation = create_fleet(1, 450, home_label_count=400)
    run_round(simulation, 8)
    host = simulation.hosts[0]
    sample_ids, samples = host.store.export_samples(SampleSelection(), limit=200)
    labels = {"beam": np.roll(samples.labels["beam"], 5, axis=1)}
    host.edit_samples(lambda store: store.relabel_samples(sample_ids, labels))
    for round_number in (12, 16):
        if is_killed:
            host.restart_process()
        run_round(simulation, round_number)
        (record,) = (value for key, value in host.store.load_checkpoint().records.items() if "/deletions" in key)
        assert msgspec.msgpack.decode(record, type=TrackerRecord).deletions[-1].total_count == 200


def test_encoder_trains_on_the_remaining_labels_after_a_holder_deletes_all_of_its_own():
    simulation = create_fleet(1, 450, home_label_count=3000)
    run_round(simulation, 30)
    simulation.hosts[0].edit_samples(lambda store: store.delete_samples(SampleSelection()))
    weights = get_weights_after(simulation, 31, index=1)
    assert compute_distance(get_weights_after(simulation, 60, index=1), weights) > 0.5


def test_withdrawn_labels_stop_counting_as_learned_until_steps_have_followed():
    reduced, relabelled = create_trained_fleet(), create_trained_fleet()
    reduced.run_steps(17, (100, 300))
    relabelled.run_steps(1, (400, 300))
    assert 95 < reduced.tip.ledger.label_count <= 100 < relabelled.tip.ledger.label_count < 140
    relabelled.run_steps(30, (400, 300))
    assert relabelled.tip.ledger.label_count == int(relabelled.tip.progress.evidence)


def test_entries_without_steps_or_surveys_restore_no_deleted_labels():
    fleet = create_trained_fleet()
    evidence = fleet.tip.progress.evidence
    fleet.append_entry(fleet.survey_holders((100, 300)), weight=0)
    fleet.append_entry(LabelSummary(), weight=0)
    assert (fleet.tip.progress.evidence, fleet.tip.ledger.label_count) == (evidence, 100)


@pytest.mark.parametrize("intermediate_count", [100, 400], ids=["deleted and refilled", "relabelled"])
def test_new_labels_of_a_holder_without_a_privacy_budget_count_only_once_it_contributes(intermediate_count):
    fleet = create_trained_fleet()
    fleet.run_steps(1, (intermediate_count, 300, 0.0))
    fleet.run_steps(30, (400, 300, 0.0))
    assert fleet.tip.ledger.label_count == 100
    fleet.run_steps(40, (400, 300))
    assert fleet.tip.ledger.label_count > 390


def test_survey_that_is_lost_or_repeated_restarts_the_schedule_once():
    fleet = create_trained_fleet()
    survey = fleet.survey_holders((100, 300))
    fleet.append_entry(survey, 10)
    retraining_round = fleet.tip.round
    for _ in range(50):
        fleet.append_entry(msgspec.structs.replace(survey, deleted=None), 10)
    fleet.append_entry(survey, 10)
    assert (fleet.tip.progress.retraining_round, fleet.tip.progress.step_count) == (retraining_round, 53)
