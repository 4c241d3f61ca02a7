"""A node that lists a sensor of which it has no readings."""

from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.model import head_trainer
from sheafmesh.model.head_trainer import START_ROUND_COUNT
from sheafmesh.model.progress import PROGRESS_KEY
from tests.model.support import build_config, create_encoders, create_trainer, render_samples

CONFIG = build_config(("radar", "lidar"), ("beam",))


@pytest.mark.parametrize(("sensor", "is_reset"), [("lidar", False), ("radar", True)])
def test_heads_start_anew_only_after_a_jump_of_an_encoder_with_readings(sensor, is_reset):
    samples = render_samples(CONFIG, 100)
    trainer = create_trainer(CONFIG, replace(samples, inputs={"radar": samples.inputs["radar"]}))
    encoders, private = create_encoders(CONFIG), {}
    for _ in range(3):
        private = trainer.train_round(encoders, private, None).model.private

    result = trainer.train_round(encoders | {sensor: -encoders[sensor]}, private, None)

    assert (result.model.private[PROGRESS_KEY][0] == 0) == is_reset


def test_readings_that_do_not_train_yet_leave_a_sensor_unused():
    samples = render_samples(CONFIG, 100)
    trainer = create_trainer(CONFIG, replace(samples, inputs={"radar": samples.inputs["radar"]}))
    encoders, private = create_encoders(CONFIG), {}
    for round_number in range(START_ROUND_COUNT + 3):
        if round_number == START_ROUND_COUNT:
            trainer.add_samples(render_samples(CONFIG, 5, seed=7))
        private = trainer.train_round(encoders, private, None).model.private

    result = trainer.train_round(encoders | {"lidar": -encoders["lidar"]}, private, None)

    assert result.model.private[PROGRESS_KEY][0] > 0


def test_encoders_do_not_train_on_the_newest_arrivals(monkeypatch):
    monkeypatch.setattr(head_trainer, "START_ROUND_COUNT", 1)
    encoders, initial = create_encoders(CONFIG), render_samples(CONFIG, 50)

    def compute_delta(arrivals):
        trainer = create_trainer(CONFIG, initial)
        private = trainer.train_round(encoders, {}, None).model.private
        trainer.add_samples(arrivals)
        return trainer.train_round(encoders, private, None).updates["radar"].delta

    untrained, trained = (
        [compute_delta(render_samples(CONFIG, count, seed)) for seed in (1, 2)]
        for count in (head_trainer.MAX_UNTRAINED_ROW_COUNT, head_trainer.MAX_UNTRAINED_ROW_COUNT + 1)
    )

    np.testing.assert_array_equal(*untrained)
    assert not np.array_equal(*trained)
