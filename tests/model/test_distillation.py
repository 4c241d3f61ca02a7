"""A student encoder learns what a teacher computes on the node's readings."""

import numpy as np
import pytest
from torch import nn

from sheafmesh.config import VARIABLE_LENGTH, EncoderDefinition
from sheafmesh.model import distillation
from sheafmesh.model.distillation import Distillation
from sheafmesh.storage.ragged import build_ragged
from sheafmesh.storage.types import SampleBatch
from tests.model.support import build_config, create_encoders, create_trainer, run_rounds

ROW_COUNT = 200


def build_normalized_encoder(input_shape, embedding_size):
    return nn.Sequential(nn.Linear(input_shape[0], 32), nn.BatchNorm1d(32), nn.ReLU(), nn.Linear(32, embedding_size))


def distill_trained_encoder(definition, row_count=ROW_COUNT, is_late=bool):
    """Return the results of each round of the distillation of a trained encoder into its initial weights."""
    config, rng = build_config(("radar",), ("beam",), beam_count=4, radar=definition), np.random.default_rng(0)
    readings = rng.normal(size=(row_count, 4)).astype(np.float32)
    labels = np.eye(4, dtype=np.float32)[readings.argmax(axis=1)]
    if definition.input_shape[0] == VARIABLE_LENGTH:
        readings = build_ragged([np.tile(row, (rng.integers(3, 6), 1)) for row in readings])
    trainer, encoders = (
        create_trainer(config, SampleBatch({"radar": readings}, {"beam": labels})),
        create_encoders(config),
    )
    teacher = run_rounds(trainer, encoders, 4)[-1].model.encoders["radar"]
    student = Distillation("radar", teacher, encoders["radar"])
    return [student.train_round(trainer.training_set, is_late) for _ in range(6)]


@pytest.mark.parametrize(
    "definition",
    [
        EncoderDefinition(input_shape=(4,)),
        EncoderDefinition(input_shape=(VARIABLE_LENGTH, 4)),
        EncoderDefinition(input_shape=(4,), factory=f"{__name__}:build_normalized_encoder"),
    ],
    ids=["default", "variable_length", "batch_normalization"],
)
def test_student_is_returned_once_after_its_last_step(definition):
    assert [weights is not None for weights in distill_trained_encoder(definition)] == [False] * 3 + [
        True,
        False,
        False,
    ]


def test_late_round_takes_one_step(monkeypatch):
    monkeypatch.setattr(distillation, "STEP_COUNT", 6)
    monkeypatch.setattr(distillation, "MAX_ERROR_FRACTION", np.inf)

    results = distill_trained_encoder(EncoderDefinition(input_shape=(4,)), is_late=lambda: True)

    assert [weights is not None for weights in results] == [False] * 5 + [True]


def test_student_that_differs_on_the_held_out_rows_is_rejected(monkeypatch, caplog):
    monkeypatch.setattr(distillation, "STEP_COUNT", 1)

    assert distill_trained_encoder(EncoderDefinition(input_shape=(4,))) == [None] * 6
    assert caplog.text.count("of the embeddings' variance") == 1


def test_encoder_that_raises_ends_the_distillation(monkeypatch, caplog):
    monkeypatch.setattr(distillation, "run_training_pass", lambda *_: 1 / 0)

    assert distill_trained_encoder(EncoderDefinition(input_shape=(4,))) == [None] * 6
    assert caplog.text.count("ZeroDivisionError") == 1


def test_no_student_is_returned_without_enough_held_out_rows():
    assert distill_trained_encoder(EncoderDefinition(input_shape=(4,)), row_count=15) == [None] * 6
