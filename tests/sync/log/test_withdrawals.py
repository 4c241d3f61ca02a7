"""Deleted and relabelled samples leave the shared encoder."""

import numpy as np
import pytest

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.storage.types import SampleBatch
from sheafmesh.sync.log.withdrawals import WithdrawalCounter
from tests.sync.log.support import run_round
from tests.sync.log.test_forks import compute_distance, create_fleet, get_weights_after


def record_counts(counter, label_count, withdrawn_count):
    return counter.record_update(EncoderUpdate(np.zeros(1, np.float32), label_count, withdrawn_count=withdrawn_count))


def test_counter_adds_each_withdrawal_once_and_ignores_evictions():
    counter = WithdrawalCounter("camera", {})
    counts = [(400, 0), (300, 0), (400, 0), (400, 200), (400, 200), (0, 600)]
    assert [record_counts(counter, *item) for item in counts] == [0, 0, 0, 10, 10, 30]


@pytest.mark.parametrize(("label_count", "expected_weight"), [(400, 10), (100, 25)], ids=["unchanged", "deleted"])
def test_counter_survives_a_restart_and_finds_a_deletion_that_was_not_committed(label_count, expected_weight):
    counter = WithdrawalCounter("camera", {})
    record_counts(counter, 400, 0)
    record_counts(counter, 400, 200)
    assert record_counts(WithdrawalCounter("camera", counter.take_records()), label_count, 0) == expected_weight


def test_encoder_trains_on_the_remaining_labels_after_a_holder_deletes_all_of_its_own():
    simulation = create_fleet(1, 450, home_label_count=3000)
    run_round(simulation, 30)
    host = simulation.hosts[0]
    empty = host.store.load_samples().select_rows(slice(0))
    host.node.add_samples(SampleBatch(empty.inputs, empty.labels, is_replacement=True), 0)
    weights = get_weights_after(simulation, 31, index=1)
    assert compute_distance(get_weights_after(simulation, 60, index=1), weights) > 0.5
