"""A node's results, its baseline and its sensors' faults."""

import dataclasses

import msgspec
import numpy as np
import pytest
import safetensors.torch
import torch

from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.model.encoders import get_encoder
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState, TrainingPlan
from sheafmesh.model.trainer import Trainer
from sheafmesh.node import checkpoint
from sheafmesh.node.live_score import LiveScores
from sheafmesh.node.problems import explain_low_score
from sheafmesh.node.results import baseline
from sheafmesh.node.results.comparison import ComparisonWindow
from sheafmesh.node.results.estimates import TallyWindow
from sheafmesh.node.results.measurement import ResultMeter
from sheafmesh.node.results.sensors import find_sensor_faults
from sheafmesh.serving.outcomes import Tally
from sheafmesh.storage.types import SampleBatch
from tests.node.lone_node import LONE_CONFIG, LoneNode, change_encoder, change_fleet, create_noisy_samples
from tests.support import CONFIG, create_samples


@pytest.fixture(autouse=True)
def start_baseline_early(monkeypatch):
    parameters = dataclasses.replace(baseline.BASELINE, start_round_count=1, first_update_count=8)
    monkeypatch.setattr(baseline, "BASELINE", parameters)


def create_sweeps(row_count, seed):
    """The wrong beams are 10 dB weaker."""
    batch = create_noisy_samples(LONE_CONFIG, row_count, seed)
    return SampleBatch(batch.inputs, {"beam": batch.labels["beam"].clip(min=0.1)})


class MeteredTrainer:
    """Serves a model whose encoders stay untrained, so the baseline must be better."""

    def __init__(self, config=LONE_CONFIG):
        self.trainer, self.meter = Trainer(config, 0), ResultMeter(config)
        self.model, self.round = ModelState(checkpoint.get_initial_weights(config), {}), 0
        self.trainer.add_samples(create_sweeps(200, seed=0))

    def run_rounds(self, round_count, create_batch=lambda seed: create_sweeps(16, seed)):
        for _ in range(round_count):
            self.round += 1
            self.trainer.add_samples(create_batch(self.round))
            served = self.model if self.model.private else None
            plan = TrainingPlan(is_frozen=True)
            self.model = self.trainer.train_round(self.model.encoders, self.model.private, None, plan).model
            result = self.meter.measure_round(self.round, self.trainer, served, LiveScores(), is_busy=False)
        return result


def test_node_without_peers_gains_nothing_and_reports_its_own_loss():
    lone = LoneNode()
    for seed in range(3, 35):
        lone.node.add_samples(create_sweeps(16, seed))
        lone.run_rounds(1)
    status = lone.node.get_status(lone.now)
    test = create_sweeps(2000, seed=100)
    picks = Predictor(lone.config).predict(lone.node.served.model, "beam", test.inputs).argmax(axis=1)
    loss_db = np.mean(-10 * np.log10(test.labels["beam"][np.arange(2000), picks]))
    served, gains = status.results.served, status.results.gain
    assert abs(served["power_loss_db"].mean - loss_db) < 1.5 * served["power_loss_db"].margin < 1
    assert gains.keys() == {"score", "power_loss_db", "beam_set_size", "coverage"}
    assert abs(gains["score"].mean) < gains["score"].margin < 15
    assert status.mesh_gain.points == gains["score"].mean


def test_worse_served_model_has_negative_gains_until_its_labels_are_withdrawn():
    node = MeteredTrainer()
    gains = node.run_rounds(33).comparison.gain
    assert gains["score"].mean < -gains["score"].margin
    assert gains["power_loss_db"].mean == pytest.approx(gains["score"].mean / 10, abs=1e-3)
    replacement = dataclasses.replace(create_sweeps(300, 0), is_replacement=True, withdrawn_count=400)
    result = node.run_rounds(1, lambda seed: replacement)
    assert not result.comparison.gain
    assert result.baseline_state.value in ("waiting", "training")


def test_fit_of_several_rounds_is_paired_with_the_baseline_of_its_first_round(monkeypatch):
    node, pairs = MeteredTrainer(), []
    monkeypatch.setattr(baseline.Baseline, "train_round", lambda *_: ModelState({}, {"round": node.round}))
    monkeypatch.setattr(Trainer, "has_pending_fit", property(lambda _: node.round in (3, 4)))
    monkeypatch.setattr(
        ComparisonWindow, "set_models", lambda _, served, model: pairs.append((node.round, model.private["round"]))
    )
    node.run_rounds(7)
    assert pairs == [(3, 2), (6, 3), (7, 6)]


def test_partial_sweeps_are_not_compared():
    def create_partial_sweeps(seed):
        batch = create_sweeps(16, seed)
        batch.labels["beam"][:, 0] = np.nan
        return batch

    result = MeteredTrainer().run_rounds(25, create_partial_sweeps)
    assert (result.baseline_state.value, result.comparison.gain) == ("trained", {})


def test_baseline_does_no_work_without_new_labels():
    assert MeteredTrainer().run_rounds(5, lambda seed: create_sweeps(0, seed)).baseline_state.value == "waiting"


def test_nodes_of_a_large_fleet_start_their_baselines_in_turn_and_then_finish_them(monkeypatch):
    monkeypatch.setattr(baseline.Baseline, "_fit_model", fit_without_training)
    trainer, first_rounds = MeteredTrainer(), []
    trainer.run_rounds(1)
    baselines = [
        baseline.Baseline(msgspec.structs.replace(LONE_CONFIG, id=f"pole-{index}"), float) for index in range(80)
    ]
    training_counts = []
    for round_number in range(90):
        trainer.trainer.add_samples(create_sweeps(4, round_number))
        models = [item.train_round(trainer.trainer, is_busy=False, is_fleet_large=True) for item in baselines]
        training_counts.append(sum(item.state.value == "training" for item in baselines))
        first_rounds += [round_number] * any(models)
    assert first_rounds[0] <= 10
    assert max(training_counts) <= 20
    assert {item.state.value for item in baselines} == {"trained"}


def fit_without_training(self, shared, is_frozen):
    self._update_count += 1
    return ModelState({}, {}), True


def test_costly_baseline_spreads_its_work_over_rounds():
    node = MeteredTrainer(change_fleet(LONE_CONFIG, round_seconds=5e-4))
    assert node.run_rounds(12).baseline_state.value == "training"


def test_margin_covers_the_mean_of_correlated_rows():
    rng, covered_count = np.random.default_rng(0), 0
    for _ in range(200):
        window = TallyWindow()
        for round_number in range(60):  # All rows of a round are equal.
            window.add_round(round_number, {"power_loss_db": Tally(50, 50 * rng.normal(5, 1))})
        estimate = window.estimate_figures()["power_loss_db"]
        covered_count += abs(estimate.mean - 5) < estimate.margin
    assert 180 <= covered_count < 200


def test_window_expires_when_the_feedback_stops():
    window = TallyWindow()
    for round_number in range(400):
        window.add_round(round_number, {"coverage": Tally(1, 100)} if round_number < 20 else {})
        assert bool(window.estimate_figures()) or round_number != 19
    assert not window.estimate_figures()


@pytest.mark.parametrize(
    ("case", "expected_kind"), [("stuck", "stuck"), ("silent", "silent"), ("parked", None), ("repaired", None)]
)
def test_sensor_faults(case, expected_kind):
    batch, buffer = create_samples(150)[1], SampleBuffer(CONFIG)
    batch.inputs["position"][100 : 140 if case == "repaired" else None] = np.nan if case == "silent" else 0.5
    for labels in batch.labels.values() if case == "parked" else ():
        labels[100:] = labels[100]
    buffer.add_samples(batch)
    faults = msgspec.to_builtins(find_sensor_faults(CONFIG, buffer))
    assert faults == ({"position": {"kind": expected_kind, "row_count": 50}} if expected_kind else {})
    previous = find_sensor_faults(CONFIG, buffer)
    buffer.add_samples(dataclasses.replace(batch.select_rows(slice(100, None)), is_replacement=True))
    assert find_sensor_faults(CONFIG, buffer, previous) == previous


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        ({"sensor_faults": {"position": {"kind": "stuck", "row_count": 50}}}, "position is stuck"),
        ({"live_score_drop": 40.0}, "contradict the earlier ones"),
        ({"sample_count": 30, "mesh_gain": {"points": 12.0, "margin": 5.0}}, "only 30 labels; the mesh adds 12"),
        ({}, "radar may not explain its 5,000 labels"),
        ({"live_score": 95.0}, "None"),
        ({"live_score": 70.0, "live_score_margin": 15.0}, "None"),
    ],
)
def test_cause_of_a_low_score(fields, expected_text):
    status = {"is_ready": True, "encoders": {}, "sensors": ["radar"], "sample_count": 5000, "live_score": 40.0}
    assert expected_text in str(explain_low_score(status | fields))


def test_costly_pretrained_encoder_keeps_its_weights_in_the_baseline(tmp_path):
    config = LONE_CONFIG
    encoder = get_encoder(config.fleet, "position")
    encoder.bind(checkpoint.get_initial_weights(config)["position"])
    state = {
        name: tensor.clone(memory_format=torch.contiguous_format)
        for name, tensor in encoder.module.state_dict().items()
    }
    safetensors.torch.save_file(state, tmp_path / "weights")
    for sensor in config.sensors:
        config = change_encoder(config, sensor, pretrained_modules=("",), pretrained_weights=str(tmp_path / "weights"))
    node = MeteredTrainer(change_fleet(config, round_seconds=2e-5))

    result = node.run_rounds(25)

    assert result.baseline_state.value == "pretrained"
    assert abs(result.comparison.gain["score"].mean) <= result.comparison.gain["score"].margin
