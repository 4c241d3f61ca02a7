"""The candidates of whole nodes in the simulator: training alone, lost forks, pins and deleted labels."""

import msgspec
import numpy as np
import pytest
import torch

from sheafmesh.mixture.comparison import select_trained_source
from sheafmesh.mixture.selection import Source
from sheafmesh.model import served_head
from sheafmesh.model.export import export_model
from sheafmesh.model.predictor import Predictor
from sheafmesh.node import candidates, local_model
from sheafmesh.node.checkpoint import restore_model
from sheafmesh.node.saved_model import PinnedModel, save_model
from sheafmesh.storage.types import SampleBatch
from sheafmesh.sync.log.engine import LogEngine
from sheafmesh.testbed.checkers.regression import MAX_LOSS_POINTS
from sheafmesh.testbed.scoring import score_model
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import is_agreed, run_round
from tests.sync.log.test_forks import TRAINED_ROUND, create_fleet


def create_line(*sample_counts, seed=0):
    common = {"node_count": 1, "sensor_sets": ["radar"], "task_sets": ["beam"]}
    groups = [common | {"name": f"g{i}", "sample_count_range": [count] * 2} for i, count in enumerate(sample_counts)]
    return create_simulation(seed=seed, round_count=400, group=groups, topologies={"main-area": "line"})


def render_samples(simulation, row_count):
    return simulation.deployment.samples.render_validation_samples(0, 0, row_count)


@pytest.fixture
def untrained_log(monkeypatch):
    """No update reaches the log. The node has no peers, so label evidence does not favour LOCAL."""
    monkeypatch.setattr(served_head, "compute_source_weights", lambda *_: {})  # A kernel head would hide the encoder.
    finish_training = LogEngine.finish_training
    monkeypatch.setattr(LogEngine, "finish_training", lambda self, _, time: finish_training(self, {}, time))


@pytest.mark.usefixtures("untrained_log")
@pytest.mark.parametrize(("sample_count", "validation_row_count"), [(2000, 0), (500, 1000)])
def test_node_that_is_much_worse_in_the_mesh_serves_local_also_after_a_restart(sample_count, validation_row_count):
    simulation = create_line(sample_count)
    host, test_samples = simulation.hosts[0], render_samples(simulation, 1000)
    run_round(simulation, 30)
    if validation_row_count:
        host.node.set_validation_samples(test_samples)
    shared_points = score_model(host.config, host.node.served.model, test_samples).points

    run_round(simulation, 70)
    assert host.node.served.sources == (Source.LOCAL,)
    host.kill_process()
    host.start_process()
    if validation_row_count:
        host.node.set_validation_samples(test_samples)
    run_round(simulation, 72)

    assert (host.node.served.sources, host.node.served.is_in_sync) == ((Source.LOCAL,), False)
    assert host.get_status().encoders["radar"].is_private
    assert score_model(host.config, host.node.served.model, test_samples).points > shared_points + 5


def test_gain_is_reported_once_local_has_trained_and_is_positive_beside_a_rich_peer(monkeypatch):
    monkeypatch.setattr(local_model, "LOCAL", local_model.LocalParameters(interval_round_range=(1, 1)))
    simulation = create_line(100, 3000)
    host = simulation.hosts[0]
    run_round(simulation, 20)
    assert host.get_status().mesh_gain is None
    host.node.set_validation_samples(render_samples(simulation, 1000))

    run_round(simulation, 45)

    gain = host.get_status().mesh_gain
    assert gain.points > gain.margin
    assert host.node.served.sources == (Source.SHARED,)


def train_lone_node(seed, monkeypatch):
    """Return the node's last status, and the gains over LOCAL of its shared and its served model on new rows."""
    simulation, local_results, comparisons = create_line(500, seed=seed), [], []
    host, train_round = simulation.hosts[0], local_model.LocalModel.train_round

    def record_result(*arguments):
        local_results.append(train_round(*arguments))
        return local_results[-1]

    def record_comparison(previous, gain, *arguments):
        comparisons.append(gain)
        return select_trained_source(previous, gain, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(local_model.LocalModel, "train_round", record_result)
        patch.setattr(candidates, "select_trained_source", record_comparison)
        run_round(simulation, 45)
        assert host.get_status().mesh_gain is None  # 500 rows need more than 45 updates.
        run_round(simulation, 110)

    # The status has 45 held-out rows, each worth 2.2 points, so the gain itself is measured on new rows.
    status, samples = host.get_status(), render_samples(simulation, 2_000)
    models = local_results[-1].model, host.node._committed_result.training.model, host.node.served.model
    local_points, shared_points, served_points = (score_model(host.config, model, samples).points for model in models)
    if status.served_sources != (Source.SHARED,):
        assert any(gain.points < -gain.margin for gain in comparisons)
        assert served_points > shared_points - MAX_LOSS_POINTS
    return status, np.array([shared_points, served_points]) - local_points


def test_gain_is_near_zero_for_a_node_that_trains_alone(monkeypatch):
    """Both candidates are equally good, so one draw may exceed its 95% margin, and select LOCAL, by chance."""
    monkeypatch.setattr(local_model, "LOCAL", local_model.LocalParameters(interval_round_range=(1, 1)))

    statuses, gains = zip(*(train_lone_node(seed, monkeypatch) for seed in range(5)), strict=True)

    assert sum(Source.LOCAL not in status.served_sources for status in statuses) >= 3
    assert np.abs(np.mean(gains, axis=0)).max() < 2
    is_within_margin = [
        np.abs(status.mesh_gain.points - np.array([0, *measured_gains])).max() < status.mesh_gain.margin
        for status, measured_gains in zip(statuses, gains, strict=True)
    ]
    assert sum(is_within_margin) >= 4


@pytest.mark.usefixtures("untrained_log")
def test_expensive_encoder_has_no_idle_local_candidate(monkeypatch):
    monkeypatch.setattr(local_model, "LOCAL", local_model.LocalParameters(max_forward_round_fraction=1e-12))
    simulation = create_line(2000)
    run_round(simulation, 70)

    assert simulation.hosts[0].node.served.sources == (Source.SHARED,)


@pytest.mark.parametrize(("first_round", "is_blended"), [(0, True), (TRAINED_ROUND, False)], ids=["apart", "anchored"])
def test_loser_blends_with_its_branch_only_if_the_winner_trained_apart(first_round, is_blended, tmp_path, monkeypatch):
    # LOCAL leads the winner by about its margin, so rounding would decide whether it becomes the current model.
    monkeypatch.setattr(local_model, "LOCAL", local_model.LocalParameters(max_forward_round_fraction=0))
    simulation = create_fleet(2, 300, ("partition", "away", first_round, 70))
    host, blends = simulation.hosts[0], []
    inputs, predictor = render_samples(simulation, 50).inputs, Predictor(host.config)
    for round_number in range(71, 92):
        run_round(simulation, round_number)
        if Source.RETAINED in (served := host.node.served).sources:
            blends.append(served)
            restored = restore_model(host.config, host.store.load_checkpoint())
            np.testing.assert_equal(*(predictor.predict_tasks(model, inputs) for model in (restored, served.model)))
            assert (served.sources, served.is_in_sync) == ((Source.SHARED, Source.RETAINED), False)
            if len(blends) == 2:
                host.kill_process()
                host.start_process()

    assert len(blends) >= 10 if is_blended else not blends
    assert is_agreed(simulation)
    assert all(encoder.is_in_sync for encoder in host.get_status().encoders.values())
    assert host.node.served.is_in_sync == (Source.RETAINED not in host.node.served.sources)
    for served in blends[:1]:
        pinned = PinnedModel.restore(host.config, msgspec.msgpack.encode(save_model(host.config, served)))
        export_model(host.config, pinned.model, tmp_path / "model.pt2")
        outputs = torch.export.load(tmp_path / "model.pt2").module()({"camera": torch.tensor(inputs["camera"])})
        for name, expected in predictor.predict_tasks(served.model, inputs).items():
            np.testing.assert_allclose(outputs[name], expected, atol=1e-4)
            assert not np.allclose(expected, predictor.predict(served.model.members[-1].model, name, inputs), atol=1e-3)


def test_pin_takes_effect_with_its_commit_and_is_dropped_with_a_failed_one():
    simulation = create_line(200)
    host = simulation.hosts[0]
    run_round(simulation, 3)
    pinned = PinnedModel.restore(host.config, msgspec.msgpack.encode(save_model(host.config, host.node.served)))

    host.node.set_pinned_model(pinned)
    host.is_disk_full = True
    run_round(simulation, 4)
    host.is_disk_full = False
    run_round(simulation, 5)
    assert (host.node.has_pending_request, host.node.served.sources) == (False, (Source.SHARED,))

    host.node.set_pinned_model(pinned)
    run_round(simulation, 6)
    host.kill_process()
    host.start_process()
    run_round(simulation, 8)
    assert (host.node.served.round, host.node.served.pinned_round) == (8, 3)
    np.testing.assert_equal(dict(host.node.served.model.encoders), dict(pinned.model.encoders))


def test_node_without_labels_serves_nothing():
    simulation = create_line(200, 200)
    host = simulation.hosts[0]
    run_round(simulation, 5)

    host.node.add_samples(SampleBatch({}, {}, is_replacement=True), 0)
    run_round(simulation, 7)

    assert host.node.served is None
    assert restore_model(host.config, host.store.load_checkpoint()) is None
