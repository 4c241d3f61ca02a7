"""A large encoder releases its parameters between passes, and computes what a small one does."""

import threading
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from sheafmesh.model import cost, prototype
from sheafmesh.model.encoders import Encoder, get_encoder, get_prototype
from sheafmesh.model.gradients import compute_gradients
from sheafmesh.model.parameter_memory import release_parameters, suspend_parameters
from sheafmesh.model.pass_lock import PassLock, yield_to_job
from sheafmesh.model.preconditioner import Preconditioner
from tests.model.support import CNN, build_config, create_encoders, create_trainer, render_samples

TIMEOUT_SECONDS = 60


def create_large_encoder(monkeypatch, config):
    monkeypatch.setattr(prototype, "LIMITS", replace(prototype.LIMITS, large_parameter_count=0))
    return Encoder(get_prototype(config.fleet, "camera"), is_releasable=True)


@pytest.mark.parametrize("pretrained_modules", [None, ("0",)], ids=["new", "fine_tuned"])
def test_gradient_is_unchanged_although_the_pass_pauses_at_each_chunk(monkeypatch, pretrained_modules):
    config = build_config(("camera",), camera=msgspec.structs.replace(CNN, pretrained_modules=pretrained_modules))
    trainer, weights = create_trainer(config, render_samples(config, 12)), create_encoders(config)
    fusion = trainer.train_round(weights, {}, None).model.private["fusion"]
    monkeypatch.setattr(cost, "LIMITS", replace(cost.LIMITS, chunk_activation_bytes=1))
    rows, pause_sums = trainer.training_set.sensors["camera"], []
    rows.has_pixel_noise, batch = False, trainer.training_set.load_batch(trainer.training_set.indices)
    weights = {"camera": weights["camera"] + np.float32(0.01)}
    expected = compute_gradients(weights, [batch], [fusion])
    encoder = create_large_encoder(monkeypatch, config)

    def pause_pass():
        with suspend_parameters():
            pause_sums.append(float(encoder.parameters[0].detach().abs().sum()))

    monkeypatch.setattr(rows, "get_encoder", lambda: encoder)
    monkeypatch.setattr("sheafmesh.model.recomputation.yield_to_job", pause_pass)
    actual = compute_gradients(weights, [batch], [fusion])

    assert len(pause_sums) > 4 and not any(pause_sums)
    np.testing.assert_array_equal(actual.encoders["camera"], expected.encoders["camera"])
    np.testing.assert_array_equal(actual.buffer_changes["camera"], expected.buffer_changes["camera"])


def test_released_encoder_binds_the_same_weights_again(monkeypatch):
    config = build_config(("camera",), camera=CNN)
    weights, small = create_encoders(config)["camera"], get_encoder(config.fleet, "camera")
    large = create_large_encoder(monkeypatch, config)
    for encoder in (small, large):
        encoder.bind(weights)
    release_parameters()
    assert not large.parameters[0].any()

    large.bind(weights)
    assert all(first.equal(second) for first, second in zip(small.parameters, large.parameters, strict=True))


def test_steps_and_job_never_compute_at_once():
    lock, state = PassLock(True, TIMEOUT_SECONDS), {"count": 0, "is_in_chunk": False, "is_stopped": False}
    has_progress = threading.Event()

    def take_steps():
        while not state["is_stopped"]:
            state["is_in_chunk"], state["count"] = True, state["count"] + 1
            has_progress.set()
            threading.Event().wait(0.001)
            state["is_in_chunk"] = False
            yield_to_job()

    (thread := threading.Thread(target=lock.run_steps, args=[take_steps])).start()
    try:
        with lock.hold_for_job():
            for _ in range(5):
                has_progress.clear()
                assert not state["is_in_chunk"] and not has_progress.wait(0.01)
                with lock.lend_to_steps():
                    assert has_progress.wait(TIMEOUT_SECONDS)
    finally:
        state["is_stopped"] = True
        thread.join()


def test_half_precision_momentum_gives_nearly_the_same_directions():
    gradients = np.random.default_rng(0).normal(0, 3e-4, (5, 100_000)).astype(np.float32)
    results = []
    for is_half_precision in (False, True):
        preconditioner, directions = Preconditioner((), "cpu", is_half_precision), gradients.copy()
        for index, direction in enumerate(directions):
            preconditioner.transform_gradient(direction, is_last_step=index == len(directions) - 1)
        results.append(directions)
    assert 0 < np.linalg.norm(results[1] - results[0]) < 1e-3 * np.linalg.norm(results[0])
