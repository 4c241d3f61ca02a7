"""Deleted and relabelled samples leave the shared encoder."""

import msgspec
import numpy as np
import pytest

from sheafmesh.storage.types import SampleSelection
from sheafmesh.sync.log.deletion_tracker import TrackerRecord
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
