"""What a trainer learns and reports if rows repeat a scene, or are edited."""

from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.model import embeddings
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import TrainingPlan
from sheafmesh.model.trainer import Trainer
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.samples import concatenate_batches
from tests.model.support import build_config, create_encoders, create_trainer, run_rounds

CONFIG = build_config(("position",), ("beam",), position=EncoderDefinition(input_shape=(2,)))
ORIGIN = np.array([33.4, -111.9])


def create_samples(fractions, seed=0):
    """Return noisy coordinates and beam powers at `fractions` of a road."""
    rng = np.random.default_rng(seed)
    positions = ORIGIN + fractions[:, None] * [5e-4, 1e-4] + rng.normal(0, 1e-6, (len(fractions), 2))
    powers = np.exp(-np.square(np.arange(32) - 31 * fractions[:, None]) / 6) * rng.uniform(
        0.97, 1, (len(fractions), 32)
    )
    return SampleBatch({"position": positions}, {"beam": powers.astype(np.float32)})


def create_scattered_samples(row_count, seed=0):
    return create_samples(np.random.default_rng(seed).random(row_count), seed)


def train_samples(samples, round_count=8):
    return run_rounds(create_trainer(CONFIG, samples), create_encoders(CONFIG), round_count)[-1]


def measure_accuracy(model, samples, tolerance=1):
    picks = Predictor(CONFIG).predict(model, "beam", samples.inputs).argmax(axis=1)
    return np.mean(np.abs(picks - samples.labels["beam"].argmax(axis=1)) <= tolerance)


@pytest.mark.parametrize("parked_count", [2400, 4200])
def test_parked_vehicle_keeps_the_model_and_counts_once_in_the_score(parked_count):
    samples = concatenate_batches([create_scattered_samples(400), create_samples(np.full(parked_count, 0.5), 1)])

    result = train_samples(samples)

    assert measure_accuracy(result.model, create_scattered_samples(500, 9)) > 0.95
    assert result.task_scores["beam"].row_count < 100


@pytest.mark.parametrize("rare_fraction", [0, 0.03])
@pytest.mark.parametrize("is_shuffled", [False, True])
def test_fixed_stops_get_their_usual_beams_and_no_score(rare_fraction, is_shuffled):
    rng, stops = np.random.default_rng(0), np.tile(np.arange(30), 100)
    stops = rng.permutation(stops) if is_shuffled else stops
    positions, labels = np.stack([np.cos(stops / 4.8), np.sin(stops / 4.8)], axis=1), np.eye(32, dtype=np.float32)
    beams = np.where(rng.random(len(stops)) < rare_fraction, (stops + 16) % 32, stops)

    result = train_samples(SampleBatch({"position": positions}, {"beam": labels[beams]}))

    assert measure_accuracy(result.model, SampleBatch({"position": positions}, {"beam": labels[stops]}), 0) >= 0.9
    assert not result.task_scores


@pytest.mark.parametrize("is_restarted", [False, True])
def test_deletion_holds_out_no_row_that_has_trained(is_restarted):
    samples = replace(create_scattered_samples(300), sequences=np.arange(300))
    trainer = create_trainer(CONFIG, samples)
    before = run_rounds(trainer, create_encoders(CONFIG), 2)[-1]

    trainer = Trainer(CONFIG, 0, buffer=SampleBuffer(CONFIG, trainer.buffer.held_out)) if is_restarted else trainer
    trainer.add_samples(replace(samples.select_rows(slice(10, None)), is_replacement=True))
    after = trainer.train_round(before.model.encoders, before.model.private, None)

    np.testing.assert_array_equal(after.scored_rows["beam"].labels, before.scored_rows["beam"].labels)


def test_deletion_keeps_the_embeddings_of_the_other_rows():
    samples, encoders, plan = create_scattered_samples(300), create_encoders(CONFIG), TrainingPlan(is_frozen=True)
    trainer = create_trainer(CONFIG, samples)
    private = trainer.train_round(encoders, {}, None, plan).model.private

    trainer.add_samples(replace(samples.select_rows(slice(1, None)), is_replacement=True))
    with mock.patch.object(embeddings, "run_encoder", wraps=embeddings.run_encoder) as run_encoder:
        model = trainer.train_round(encoders, private, None, plan).model

    assert not run_encoder.called
    assert measure_accuracy(model, samples) > 0.95
