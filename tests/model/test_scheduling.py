import threading

import numpy as np
import pytest
from torch import nn

from sheafmesh.model.encoders import build_mlp_encoder, get_prototype
from sheafmesh.model.parameters import LIMITS, STEPS
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.scheduling import ThreadScheduler
from sheafmesh.model.trainer import Trainer
from sheafmesh.testbed.scoring import score_model
from tests.model.support import (
    build_position_config,
    create_encoders,
    create_trainer,
    remove_kernel_heads,
    render_samples,
    run_rounds,
    train_model,
)
from tests.runtime.support import wait_until

step_permits = threading.Semaphore(0)
training_row_counts, pass_row_counts = [], []


class ObservedEncoder(nn.Module):
    """A training pass waits for a permit if `is_blocking`. `copy_count` inflates the activations of a row."""

    def __init__(self, input_shape, embedding_size, is_blocking=False, copy_count=1):
        super().__init__()
        self.is_blocking, self.copy_count = is_blocking, copy_count
        self.layers = build_mlp_encoder(input_shape, embedding_size)

    def forward(self, readings):
        if self.training and self.is_blocking:
            assert step_permits.acquire(timeout=60)
        (training_row_counts if self.training else pass_row_counts).append(len(readings))
        return self.layers(readings[:, None].repeat(1, self.copy_count, 1, 1)[:, 0])


def build_heavy_config(rows_per_round):
    """Return a node whose round is as long as a forward pass of `rows_per_round` rows."""
    flops = get_prototype(build_position_config(ObservedEncoder).fleet, "position").cost.flops
    return build_position_config(
        ObservedEncoder, round_seconds=rows_per_round * flops / LIMITS.nominal_flops_per_second
    )


def test_cost_counts_operations_and_activations():
    cost = get_prototype(build_position_config(build_mlp_encoder).fleet, "position").cost

    assert cost.activation_bytes == 4 * (12 + 4 * 64 + 48)
    assert cost.flops == pytest.approx(2 * (12 * 64 + 64 * 64 + 64 * 48) + 4 * cost.activation_bytes)


def test_no_pass_exceeds_the_memory_limit_however_few_parameters_the_encoder_has():
    config = build_position_config(ObservedEncoder, copy_count=LIMITS.chunk_activation_bytes // 48 // 12)
    samples = render_samples(config, 40)
    training_row_counts.clear(), pass_row_counts.clear()

    Predictor(config).predict_tasks(train_model(config, samples, 1), samples.inputs)

    assert 2 <= max(training_row_counts) <= 12 and max(pass_row_counts) <= 12


def test_round_ends_while_a_step_runs_and_a_later_round_has_its_result():
    config = build_position_config(ObservedEncoder, round_seconds=0.1, is_blocking=True)
    scheduler = ThreadScheduler(config.fleet.round_seconds)
    trainer, encoders = create_trainer(config, render_samples(config, 50), scheduler), create_encoders(config)
    try:
        blocked_results = run_rounds(trainer, encoders, 3)
        step_permits.release(STEPS.step_count)
        updates = wait_until(lambda: run_rounds(trainer, encoders, 1)[0].updates)
    finally:
        scheduler.stop_steps()
        step_permits.release()

    assert all("beam" in blocked.model.private and not blocked.updates for blocked in blocked_results)
    assert np.linalg.norm(updates["position"].delta) > STEPS.step_norm * STEPS.delta_scale / 10


def test_encoder_whose_step_takes_several_rounds_still_learns():
    config = build_heavy_config(rows_per_round=40)
    samples, test_samples = render_samples(config, 300), render_samples(config, 1000, seed=1)
    training_row_counts.clear()

    results = run_rounds(create_trainer(config, samples), create_encoders(config), 400)

    assert sum(training_row_counts) * 3 == pytest.approx(400 * 40, rel=0.1)
    before, after = (score_model(config, remove_kernel_heads(results[i].model), test_samples).points for i in (0, -1))
    assert after > before + 10
    served_before, served_after = (score_model(config, results[i].model, test_samples).points for i in (0, -1))
    assert served_after > max(served_before, before + 10)


@pytest.mark.parametrize("is_serving", [True, False])
def test_heads_of_a_heavy_encoder_follow_a_change_of_weights(is_serving, monkeypatch):
    config = build_heavy_config(rows_per_round=600)
    samples, test_samples = render_samples(config, 1000), render_samples(config, 1000, seed=1)
    model = train_model(build_position_config(ObservedEncoder), samples, 30)
    monkeypatch.setattr("sheafmesh.model.cost.Cost.get_chunk_rows", lambda cost: 50)
    trainer = create_trainer(config, samples)
    result = trainer.train_round(create_encoders(config), {}, None)
    first_points = score_model(config, result.model, test_samples).points

    for _ in range(6 if is_serving else 1):
        pass_row_counts.clear()
        result = trainer.train_round(
            model.encoders, result.model.private, None, is_serving=is_serving, may_defer_fit=is_serving
        )
        assert sum(pass_row_counts) <= 250 or not is_serving
        points = score_model(config, result.model, test_samples).points
        assert points >= first_points

    assert points > score_model(config, model, test_samples).points - 2


def test_job_that_waited_long_for_a_core_takes_no_longer_series_than_usual():
    scheduler, counts = ThreadScheduler(round_seconds=10), [STEPS.step_count // 2, 2 * STEPS.step_count]
    assert list(map(scheduler.limit_step_count, counts)) == counts

    scheduler.core_wait_seconds = 5

    assert list(map(scheduler.limit_step_count, counts)) == [counts[0], STEPS.step_count]


def test_optional_fits_are_late_once_a_step_waits_for_the_job():
    scheduler = ThreadScheduler(round_seconds=10**6)
    trainer = Trainer(build_position_config(ObservedEncoder), 0, scheduler)
    assert not trainer.is_late()

    scheduler.has_awaited_update = True

    assert trainer.is_late()


def test_machine_counts_as_busy_for_some_jobs_after_a_wait_for_a_core():
    scheduler, flags = ThreadScheduler(round_seconds=10), []
    for wait_seconds in (0.001, 1, 0, 0, 0, 0):
        scheduler.core_wait_seconds = wait_seconds
        scheduler.start_job()
        flags.append(scheduler.is_machine_busy())

    assert flags == [False, True, True, True, True, False]
