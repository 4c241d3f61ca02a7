import numpy as np
import pytest
import torch

from sheafmesh.model.kernel_head import STEPPED_KEY_PREFIX
from sheafmesh.model.mlp import build_mlp_encoder
from sheafmesh.model.state import TrainingPlan, UpdateVerdict
from sheafmesh.model.verification import FAULTY_UPDATE_COUNT, VERIFICATION_INTERVAL
from tests.model.support import (
    CNN,
    build_config,
    build_position_config,
    create_encoders,
    create_trainer,
    render_samples,
)

ROUND_COUNT = FAULTY_UPDATE_COUNT + 2 * VERIFICATION_INTERVAL


class NegatedGradient(torch.nn.Module):
    def forward(self, embeddings):
        if embeddings.requires_grad:
            embeddings.register_hook(torch.neg)
        return embeddings


def build_reversing_encoder(input_shape, embedding_size):
    return torch.nn.Sequential(*build_mlp_encoder(input_shape, embedding_size), NegatedGradient())


def list_verdicts(config, transform_delta=np.positive, round_count=ROUND_COUNT):
    """Train from constant weights, as a holder does whose privacy budget is spent."""
    (sensor,), encoders = config.sensors, create_encoders(config)
    trainer, private, verdicts = create_trainer(config, render_samples(config, 64)), {}, []
    take_deltas = trainer._optimizer.take_deltas
    trainer._optimizer.take_deltas = lambda: {sensor: transform_delta(take_deltas()[sensor])}
    for _ in range(round_count):
        result = trainer.train_round(encoders, private, None, TrainingPlan(good_weights={sensor: None}))
        private = result.model.private
        verdicts.append(result.updates[sensor].verdict)
    return verdicts


def test_encoder_with_running_statistics_is_accepted():
    assert set(list_verdicts(build_config(("camera",), ("beam",), camera=CNN))) == {UpdateVerdict.ACCEPTED}


def test_steps_that_harm_only_at_full_length_are_withheld_but_never_faulty():
    delta_norms = []

    def negate_long_delta(delta):
        delta_norms.append(np.linalg.norm(delta))
        return -delta if delta_norms[-1] > delta_norms[0] / 2 else delta

    verdicts = list_verdicts(build_config(("camera",), ("beam",)), negate_long_delta)
    assert verdicts[0] is UpdateVerdict.HARMFUL
    assert UpdateVerdict.FAULTY not in verdicts
    assert min(delta_norms) < delta_norms[0] / 2 < max(delta_norms[2:])


def test_ascent_of_the_recomputed_gradient_is_faulty():
    verdicts = list_verdicts(build_config(("camera",), ("beam",)), np.negative)
    assert verdicts.index(UpdateVerdict.FAULTY) >= FAULTY_UPDATE_COUNT - 1
    assert verdicts[-1] is UpdateVerdict.FAULTY


def test_harmful_updates_that_follow_their_gradient_are_withheld_but_never_faulty():
    assert set(list_verdicts(build_position_config(build_reversing_encoder))) == {UpdateVerdict.HARMFUL}


def test_update_that_is_longer_than_its_steps_is_faulty_at_once():
    assert list_verdicts(build_config(("camera",), ("beam",)), lambda delta: 10 * delta, round_count=1) == [
        UpdateVerdict.FAULTY
    ]


@pytest.mark.parametrize("factor", [-1, 30])
def test_wrong_deltas_do_not_enter_the_stepped_weights(factor):
    config, plan = build_config(("radar",), ("beam",)), TrainingPlan(good_weights={"radar": None})
    trainer, encoders = create_trainer(config, render_samples(config, 200)), create_encoders(config)
    private = trainer.train_round(encoders, {}, None, plan).model.private
    expected_weights, take_deltas = private[STEPPED_KEY_PREFIX + "radar"], trainer._optimizer.take_deltas
    trainer._optimizer.take_deltas = lambda: {"radar": factor * take_deltas()["radar"]}
    for _ in range(VERIFICATION_INTERVAL - 1):
        private = trainer.train_round(encoders, private, None, plan).model.private
        np.testing.assert_array_equal(private[STEPPED_KEY_PREFIX + "radar"], expected_weights)
