"""A student encoder learns what a teacher computes on the node's readings."""

import numpy as np
import pytest
from torch import nn

from sheafmesh.config import VARIABLE_LENGTH, EncoderDefinition
from sheafmesh.model import distillation
from sheafmesh.model.distillation import Distillation
from sheafmesh.model.predictor import Predictor
from sheafmesh.storage.ragged import build_ragged
from sheafmesh.storage.types import SampleBatch
from tests.model.support import build_config, create_encoders, create_trainer, run_rounds
from tests.node.test_spent_holders import POLE_SITE, create_sweeps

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/earlier-model-serves-deleted-labels.md")
def test_accepted_student_is_as_accurate_as_its_teacher():
    """With heads on the same 30 rows, the teacher scores 89 to 93, and each accepted student 14 to 19 points less."""
    config = build_config(("radar",), ("beam",), beam_count=8, radar=EncoderDefinition(input_shape=(32,)))
    encoders, test_samples = create_encoders(config), create_sweeps(2000, 999, POLE_SITE)
    teacher_trainer = create_trainer(config, create_sweeps(2000, 0, POLE_SITE))
    teacher = run_rounds(teacher_trainer, encoders, 20)[-1].model.encoders["radar"]

    def measure_accuracy(weights, samples):
        model = run_rounds(create_trainer(config, samples), {"radar": weights}, 1)[-1].model
        beams = Predictor(config).predict_rows(model, test_samples.inputs)["beam"].argmax(axis=1)
        return 100 * np.mean(beams == test_samples.labels["beam"].argmax(axis=1))

    for seed in range(1, 6):
        run_rounds(trainer := create_trainer(config, samples := create_sweeps(30, seed, POLE_SITE)), encoders, 1)
        student = Distillation("radar", teacher, encoders["radar"])
        for _ in range(6):
            if (weights := student.train_round(trainer.training_set, bool)) is not None:
                assert measure_accuracy(weights, samples) > measure_accuracy(teacher, samples) - 5
