"""A node that lists a sensor of which it has no readings."""

from dataclasses import replace

import pytest

from sheafmesh.model.progress import PROGRESS_KEY
from sheafmesh.tasks.drift import tracking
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
    for round_number in range(tracking.PARAMETERS.start_round_count + 3):
        if round_number == tracking.PARAMETERS.start_round_count:
            trainer.add_samples(render_samples(CONFIG, 5, seed=7))
        private = trainer.train_round(encoders, private, None).model.private

    result = trainer.train_round(encoders | {"lidar": -encoders["lidar"]}, private, None)

    assert result.model.private[PROGRESS_KEY][0] > 0
