"""A node that has spent its privacy budget on wrong labels, which are then corrected."""

from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.progress import PROGRESS_KEY
from sheafmesh.model.state import LogEvidence, TrainingPlan
from sheafmesh.node.checkpoint import encode_configuration
from sheafmesh.node.definition import compute_encoder_digests
from sheafmesh.node.local_model import LabelCoupler, LocalModel, SharedRound, count_earned_updates
from sheafmesh.storage.types import SampleBatch
from tests.model.support import build_config, create_encoders, create_trainer, train_model

CONFIG = build_config(("radar",), ("beam",), beam_count=8, radar=EncoderDefinition(input_shape=(256,)))
DIGESTS = compute_encoder_digests(CONFIG.fleet)
ROW_COUNT = 120


def create_samples(row_count, seed):
    rng = np.random.default_rng(seed)
    beams = rng.integers(8, size=row_count)
    readings = 0.5 * (np.arange(256) // 32 == beams[:, None]) + rng.normal(0, 0.7, (row_count, 256))
    return SampleBatch({"radar": readings}, {"beam": np.eye(8, dtype=np.float32)[beams]})


SAMPLES = create_samples(ROW_COUNT, 0)
CORRECTION = replace(SAMPLES, is_replacement=True, withdrawn_count=ROW_COUNT)
SHUFFLED = replace(SAMPLES, labels={"beam": np.random.default_rng(0).permutation(SAMPLES.labels["beam"])})


def train_local_model(*batches):
    """LOCAL trains on each of `batches` in turn, with a restart between them, beside a log that has learned nothing."""
    encoders, plan, records = create_encoders(CONFIG), TrainingPlan(evidence={"radar": LogEvidence(0, 0)}), {}
    for batch in batches:
        trainer, local = (
            create_trainer(CONFIG, batch),
            LocalModel(CONFIG, DIGESTS, records),
        )
        shared = trainer.train_round(encoders, {}, None, plan)
        for number in range(count_earned_updates(ROW_COUNT) + 2):
            shared_round = SharedRound(number, shared, encoders, plan, trainer.buffer, LabelCoupler({}), b"")
            result = local.train_round(shared_round, is_chosen=True, is_scored=True)
        records = local.encode_records(result) | encode_configuration(CONFIG, DIGESTS)
    return result.model


def measure_accuracy(model):
    samples = create_samples(1000, 1)
    picks = Predictor(CONFIG).predict(model, "beam", samples.inputs).argmax(axis=1)
    return np.mean(picks == samples.labels["beam"].argmax(axis=1))


def test_local_encoder_is_as_good_after_a_relabelling_as_without_the_mistake():
    corrected, expected = train_local_model(SHUFFLED, CORRECTION), train_local_model(SAMPLES)

    assert measure_accuracy(corrected) > measure_accuracy(expected) - 0.05
    # Refitted heads reach that accuracy even on an encoder that has memorised `SHUFFLED`.
    trained_distance = np.linalg.norm(expected.encoders["radar"] - create_encoders(CONFIG)["radar"])
    assert np.linalg.norm(corrected.encoders["radar"] - expected.encoders["radar"]) < 0.5 * trained_distance


def test_stepped_weights_start_anew_after_a_relabelling_of_a_stopped_node():
    model = train_model(CONFIG, SHUFFLED, 5)

    ages = [
        create_trainer(CONFIG, batch).train_round(model.encoders, model.private, None).model.private[PROGRESS_KEY][0]
        for batch in (SHUFFLED, CORRECTION)
    ]

    assert ages[0] > ages[1] == 0


def test_idle_local_model_starts_anew_after_a_relabelling():
    encoders, plan = create_encoders(CONFIG), TrainingPlan(evidence={"radar": LogEvidence(np.inf, np.inf)})

    def train_idle_model(*batches):
        trainer, local = create_trainer(CONFIG, batches[0]), LocalModel(CONFIG, DIGESTS, {})
        for index, batch in enumerate(batches):
            if index:
                trainer.add_samples(batch)
            shared = trainer.train_round(encoders, {}, None, plan)
            shared_round = SharedRound(index, shared, encoders, plan, trainer.buffer, LabelCoupler({}), b"")
            result = local.train_round(shared_round, is_chosen=False, is_scored=True, is_urgent=True)
        return result.model.encoders["radar"]

    corrected, expected = train_idle_model(SHUFFLED, CORRECTION), train_idle_model(SAMPLES)

    assert np.linalg.norm(corrected - expected) < 0.5 * np.linalg.norm(expected - encoders["radar"])


@pytest.mark.parametrize(("is_late", "expected_round_count"), [(False, 2), (True, count_earned_updates(ROW_COUNT))])
def test_serving_local_model_retrains_at_the_recovery_rate_unless_the_job_is_late(is_late, expected_round_count):
    encoders, plan = create_encoders(CONFIG), TrainingPlan(evidence={"radar": LogEvidence(np.inf, np.inf)})
    trainer, local = create_trainer(CONFIG, SHUFFLED), LocalModel(CONFIG, DIGESTS, {})

    def train_round():
        shared = trainer.train_round(encoders, {}, None, plan)
        shared_round = SharedRound(0, shared, encoders, plan, trainer.buffer, LabelCoupler({}), b"")
        local.train_round(shared_round._replace(is_late=lambda: is_late), is_chosen=True, is_scored=True)
        return local.is_retraining

    assert not train_round()
    trainer.add_samples(CORRECTION)

    states = [train_round() for _ in range(expected_round_count)]

    assert states == [True] * (expected_round_count - 1) + [False]
