"""A holder of a large encoder commits every round while a pass takes many, and stores no copy of the weights."""

from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.model import embeddings, pending_fit, stepped
from sheafmesh.model.rows import SensorRows
from sheafmesh.model.state import FITTED_KEY_PREFIX
from sheafmesh.node.checkpoint import restore_model
from sheafmesh.sync.log import builder
from tests.sync.log.radar_fleet import create_star, measure_accuracy, store_site_samples
from tests.sync.log.support import run_round

ROW_COUNT, ROUND_FLOPS, PASS_ROUNDS, SNAPSHOT_INTERVAL = 500, 5e11, 4, 5


@pytest.fixture
def simulation(monkeypatch):
    """Two holders whose passes take several rounds from round 3 on, in which the log has several snapshots."""
    monkeypatch.setattr(pending_fit, "MAX_COPIED_PARAMETER_COUNT", 0)
    monkeypatch.setattr(stepped, "MAX_PARAMETER_COUNT", 0)
    monkeypatch.setattr(builder, "CATCH_UP", replace(builder.CATCH_UP, max_snapshot_interval=SNAPSHOT_INTERVAL))
    monkeypatch.setattr(embeddings, "LIMITS", replace(embeddings.LIMITS, max_embedding_error=0))
    simulation = create_star(2)
    for host in simulation.hosts.values():
        store_site_samples(host, ROW_COUNT)
    run_round(simulation, 2)
    compute_rows = embeddings._SensorEmbeddings.refresh_rows

    def refresh_slowly(cache, rows, weights, scheduler, deadline, time_limit, _):
        with monkeypatch.context() as patch:
            patch.setattr(
                SensorRows, "count_flops", lambda _, items: len(items) / ROW_COUNT * PASS_ROUNDS * ROUND_FLOPS
            )
            compute_rows(cache, rows, weights, scheduler, deadline, time_limit, True)

    monkeypatch.setattr(embeddings._SensorEmbeddings, "refresh_rows", refresh_slowly)
    return simulation


def test_disk_holds_the_served_model_in_every_round_and_the_holder_still_learns(simulation):
    host, lags, stored_counts = simulation.hosts[0], [], []
    scores = [measure_accuracy(host)]
    for round_number in range(3, 50):
        run_round(simulation, round_number)
        served, checkpoint, status = host.node.served, host.store.load_checkpoint(), host.get_status().encoders["radar"]
        restored = restore_model(host.config, checkpoint)

        assert served.round == checkpoint.round == round_number
        np.testing.assert_array_equal(restored.encoders["radar"], served.model.encoders["radar"])
        assert FITTED_KEY_PREFIX + "radar" not in restored.private
        lags.append(status.trained_index - status.entry_index)
        stored_counts.append(sum("/chain/" in key for key in checkpoint.records))
        scores.append(measure_accuracy(host))

    assert max(lags[:15]) > SNAPSHOT_INTERVAL
    assert max(np.subtract(stored_counts, lags)) <= SNAPSHOT_INTERVAL + 1
    assert (np.maximum.accumulate(scores) - scores).max() < 3
    assert scores[-1] > scores[0] + 10


def test_restart_within_a_round_resumes_the_kept_entry(simulation):
    host = simulation.hosts[0]
    run_round(simulation, 9)
    expected, status = host.node.served, host.get_status().encoders["radar"]
    assert status.entry_index < status.trained_index

    host.kill_process()
    host.start_process()

    assert host.node.served.round == expected.round
    np.testing.assert_array_equal(host.node.served.model.encoders["radar"], expected.model.encoders["radar"])
