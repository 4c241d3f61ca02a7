"""The share of a node's error that its newly arrived rows have."""

import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.samples import concatenate_batches
from tests.model.support import build_config, create_trainer, train_model

CONFIG = build_config(("radar",), ("beam",), beam_count=8, radar=EncoderDefinition(input_shape=(8,)))
ROW_COUNT, NEW_ROW_COUNT = 600, 30


def create_samples(row_count, seed, first_feature=0):
    readings = np.random.default_rng(seed).normal(size=(row_count, 8))
    beams = (np.arctan2(*readings.T[first_feature : first_feature + 2]) / np.pi * 4 + 4).astype(int)
    return SampleBatch({"radar": readings}, {"beam": np.eye(8, dtype=np.float32)[beams]})


@pytest.fixture(scope="module")
def model():
    return train_model(CONFIG, create_samples(ROW_COUNT, 0), 15)


def measure_novelty(trainer, model, private=None):
    result = trainer.train_round(model.encoders, model.private if private is None else private, None)
    return result.updates["radar"].novelty


def measure_arrival(model, batch):
    trainer = create_trainer(CONFIG, create_samples(ROW_COUNT, 0))
    assert measure_novelty(trainer, model) == 0
    trainer.add_samples(batch)
    novelty = measure_novelty(trainer, model)
    assert measure_novelty(trainer, model) == 0
    return novelty


def test_rows_that_the_encoders_cannot_predict_are_more_novel_than_their_number(model):
    usual, shifted = (measure_arrival(model, create_samples(NEW_ROW_COUNT, 1, feature)) for feature in (0, 4))

    assert usual > 0.5 * NEW_ROW_COUNT / ROW_COUNT
    assert shifted > 2 * usual


def test_rows_that_arrive_while_a_node_is_stopped_are_novel(model):
    batch = create_samples(NEW_ROW_COUNT, 1, first_feature=4)
    restarted = create_trainer(CONFIG, concatenate_batches([create_samples(ROW_COUNT, 0), batch]))

    assert 2 * NEW_ROW_COUNT / ROW_COUNT < measure_novelty(restarted, model) < 1


def test_rows_of_a_wiped_node_are_not_novel(model):
    assert measure_novelty(create_trainer(CONFIG, create_samples(ROW_COUNT, 0)), model, private={}) == 0
