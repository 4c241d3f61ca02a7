"""A job that is late or incomplete never replaces a better served model, unless that one has learned deleted labels."""

from dataclasses import replace

import numpy as np
import pytest
import torch
from torch import nn

from sheafmesh.model.export import export_model
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.scheduling import NominalScheduler
from sheafmesh.model.state import FITTED_KEY_PREFIX, LogEvidence, TrainingPlan
from sheafmesh.model.stepped import has_stepped_weights
from sheafmesh.model.trainer import WITHDRAWALS_KEY
from tests.model.sequences import build_sequence_config, draw_sequences, score_sequences
from tests.model.support import create_encoders, create_trainer

MAX_FALL_POINTS = 2


class PassClock(NominalScheduler):
    """Only the evaluation passes of `SlowEncoder` take time: `pass_rounds` each, and `row_rounds` for each row."""

    time = pass_rounds = row_rounds = 0.0

    def start_job(self):
        super().start_job()
        PassClock.time = 0.0

    def get_time(self):
        return PassClock.time


class SlowEncoder(nn.Module):
    def __init__(self, input_shape, embedding_size):
        super().__init__()
        self.layers, self.output = nn.Sequential(nn.Linear(4, 32), nn.GELU()), nn.Linear(32, embedding_size)

    def forward(self, readings):
        if not self.training:
            PassClock.time += PassClock.pass_rounds + len(readings) * PassClock.row_rounds
        return self.output(self.layers(readings).mean(dim=1))


class SlowNode:
    """Applies a third of each update, as a log does on average, and records each round's score and job time."""

    def __init__(self):
        PassClock.pass_rounds = PassClock.row_rounds = 0.0
        self.config = build_sequence_config(SlowEncoder)
        self.trainer = create_trainer(self.config, draw_sequences(600), PassClock(10))
        self.encoders, self.private = create_encoders(self.config), {}
        self.scores, self.job_times = [], []

    def run_rounds(self, round_count, plan=None):
        for _ in range(round_count):
            result = self.trainer.train_round(self.encoders, self.private, None, plan, may_defer_fit=True)
            self.job_times.append(PassClock.time)
            self.model, self.private = result.model, result.model.private
            self.scores.append(score_sequences(self.config, self.model))
            self.encoders = {name: self.encoders[name] + update.delta / 3 for name, update in result.updates.items()}

    def start_deferred_fit(self):
        self.run_rounds(2)
        PassClock.row_rounds = 0.01
        self.run_rounds(3)
        assert FITTED_KEY_PREFIX + "radar" in self.private

    def compute_largest_fall(self):
        return (np.maximum.accumulate(self.scores) - self.scores).max()


@pytest.mark.parametrize(("pass_rounds", "row_rounds"), [(0.35, 0), (0, 0.002)])
def test_slow_passes_cost_no_accuracy_and_the_node_still_improves_in_timely_rounds(pass_rounds, row_rounds):
    node = SlowNode()
    node.run_rounds(1)
    PassClock.pass_rounds, PassClock.row_rounds = pass_rounds, row_rounds

    node.run_rounds(45)

    assert node.compute_largest_fall() < MAX_FALL_POINTS
    assert node.scores[-1] > node.scores[0] + 5 and has_stepped_weights(node.private)
    assert max(node.job_times[4:]) < 1


@pytest.mark.parametrize("row_counts", [[1000], [200] * 20], ids=["ingest", "stream"])
def test_rows_that_arrive_faster_than_they_are_encoded_cost_no_accuracy(row_counts):
    node = SlowNode()
    node.run_rounds(8)
    PassClock.row_rounds, fitted_heads = 0.0015, []

    for index in range(20):
        if index < len(row_counts):
            node.trainer.add_samples(draw_sequences(row_counts[index], seed=10 + index))
        node.run_rounds(1)
        fitted_heads.append(node.private["speed"])

    assert node.compute_largest_fall() < MAX_FALL_POINTS
    assert fitted_heads[-1] is not fitted_heads[0]


def test_heads_that_have_learned_deleted_labels_are_replaced_within_the_round():
    node = SlowNode()
    node.start_deferred_fit()
    samples, earlier = node.trainer.buffer.samples, node.private
    node.trainer.add_samples(replace(samples.select_rows(range(1, 600)), is_replacement=True, withdrawn_count=1))

    node.run_rounds(1)

    assert node.private["speed"] is not earlier["speed"] and node.private[WITHDRAWALS_KEY] > earlier[WITHDRAWALS_KEY]
    assert FITTED_KEY_PREFIX + "radar" not in node.private and node.job_times[-1] < 2


def test_weights_of_a_lost_branch_are_not_kept():
    node = SlowNode()
    node.start_deferred_fit()

    node.run_rounds(1, TrainingPlan(evidence={"radar": LogEvidence(600, 600, has_lost_fork=True)}))

    assert FITTED_KEY_PREFIX + "radar" not in node.private and node.compute_largest_fall() < MAX_FALL_POINTS


def test_export_has_the_weights_of_the_last_complete_fit(tmp_path):
    node, inputs = SlowNode(), draw_sequences(8, seed=5).inputs
    node.start_deferred_fit()
    PassClock.row_rounds = 0.0

    export_model(node.config, node.model, tmp_path / "model.pt2")

    actual = torch.export.load(tmp_path / "model.pt2").module()({"radar": torch.from_numpy(inputs["radar"])})
    np.testing.assert_allclose(actual["speed"], Predictor(node.config).predict(node.model, "speed", inputs), atol=1e-3)


def test_large_encoder_without_a_log_waits_for_its_pass_in_place_of_storing_a_copy(monkeypatch):
    monkeypatch.setattr("sheafmesh.model.pending_fit.MAX_COPIED_PARAMETER_COUNT", 1000)
    node = SlowNode()
    node.run_rounds(2)
    PassClock.row_rounds = 0.01

    node.run_rounds(3)

    assert FITTED_KEY_PREFIX + "radar" not in node.private and min(node.job_times[2:]) > 1
    assert node.compute_largest_fall() < MAX_FALL_POINTS and node.scores[-1] > node.scores[1]


def test_encoder_counts_as_slow_only_if_its_fastest_pass_misses_the_deadline():
    fast_node = SlowNode()
    fast_node.start_deferred_fit()
    slow_node, PassClock.row_rounds = SlowNode(), 0.001

    slow_node.run_rounds(1)

    assert slow_node.trainer.is_user_code_slow() and not fast_node.trainer.is_user_code_slow()
