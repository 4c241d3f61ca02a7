"""Deleted and relabelled samples leave the shared encoder."""

import msgspec
import numpy as np
import pytest

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.storage.types import SampleSelection
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.log.withdrawals import WithdrawalCounter
from sheafmesh.sync.progress import UNITS, Progress
from tests.sync.log.support import run_round
from tests.sync.log.test_forks import compute_distance, create_fleet, get_weights_after


def record_counts(counter, label_count, withdrawn_count):
    return counter.record_update(EncoderUpdate(np.zeros(1, np.float32), label_count, withdrawn_count=withdrawn_count))


def test_counter_adds_each_withdrawal_once_and_ignores_evictions():
    counter = WithdrawalCounter("camera", {})
    counts = [(400, 0), (300, 0), (400, 0), (400, 200), (400, 200), (0, 600)]
    assert [record_counts(counter, *item) for item in counts] == [0, 0, 0, 10, 10, 30]


@pytest.mark.parametrize(
    ("label_count", "withdrawn_count", "expected_weight"),
    [(400, 200, 10), (100, 500, 25), (400, 500, 25)],
    ids=["unchanged", "deleted", "relabelled"],
)
def test_counter_survives_a_restart_and_finds_an_uncommitted_withdrawal(label_count, withdrawn_count, expected_weight):
    counter = WithdrawalCounter("camera", {})
    record_counts(counter, 400, 0)
    record_counts(counter, 400, 200)
    restarted = WithdrawalCounter("camera", counter.take_records())
    assert record_counts(restarted, label_count, withdrawn_count) == expected_weight


def test_counter_reads_a_record_without_the_withdrawn_count():
    counter = WithdrawalCounter("camera", {"camera/withdrawals": msgspec.msgpack.encode((10.0, 400))})
    assert record_counts(counter, 400, 200) == 20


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
        (record,) = (value for key, value in host.store.load_checkpoint().records.items() if "withdrawals" in key)
        assert msgspec.msgpack.decode(record)[0] == pytest.approx(200 / 400**0.5, rel=0.05)


def test_encoder_trains_on_the_remaining_labels_after_a_holder_deletes_all_of_its_own():
    simulation = create_fleet(1, 450, home_label_count=3000)
    run_round(simulation, 30)
    simulation.hosts[0].edit_samples(lambda store: store.delete_samples(SampleSelection()))
    weights = get_weights_after(simulation, 31, index=1)
    assert compute_distance(get_weights_after(simulation, 60, index=1), weights) > 0.5


def test_withdrawn_labels_stop_counting_as_learned_until_steps_have_followed():
    trained = Progress(30, 10 * UNITS, last_stored_weight=10, known_stored_weight=10)
    survey = LabelSummary(label_count=25, holder_weight=5, stored_weight=5, withdrawn_weight=5)

    stalled = LabelSummary().advance_progress(survey.advance_progress(trained, weight=0), weight=0)

    assert (stalled.evidence, stalled.valid_evidence) == (100, 25)
    progress = survey.advance_progress(stalled, weight=5)
    assert 25 < progress.valid_evidence < 30
    for _ in range(16):
        progress = survey.advance_progress(progress, weight=5)
    assert progress.valid_percentage == 100
    assert 25 < progress.valid_evidence < 30
    refilled = msgspec.structs.replace(survey, label_count=100, holder_weight=10, stored_weight=10)
    relabelled = refilled.advance_progress(trained, weight=0)
    for _ in range(17):
        relabelled = refilled.advance_progress(relabelled, weight=10)
    assert relabelled.valid_evidence == 100
