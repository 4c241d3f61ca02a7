"""A member of a full cohort takes longer local steps, and still proposes a delta that its own checks accept."""

import numpy as np
import pytest

from sheafmesh.model import steps
from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.parameters import STEPS
from sheafmesh.model.state import TrainingPlan, UpdateVerdict
from sheafmesh.model.trainer import Trainer
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import parse_scenario

SENSORS = ("camera", "radar")


def create_trainer(row_count):
    group = {"name": "sites", "node_count": 2, "sensor_sets": ["+".join(SENSORS)]}
    deployment = Deployment(parse_scenario({"group": [group | {"sample_count_range": [row_count, row_count]}]}))
    trainer = Trainer(deployment.build_node_config(0), 0)
    trainer.add_samples(deployment.samples.render_round_samples(0, 0))
    return trainer, {sensor: create_initial_weights(deployment.fleet, sensor) for sensor in SENSORS}


def test_only_the_sensors_of_full_cohorts_take_longer_steps(monkeypatch):
    (trainer, weights), visited, compute_gradients = create_trainer(40), [], steps.compute_gradients
    monkeypatch.setattr(
        steps, "compute_gradients", lambda *items: visited.append(items[0]) or compute_gradients(*items)
    )
    plan = TrainingPlan(step_count=2, full_cohort_sensors=frozenset(["radar"]))

    updates = trainer.train_round(weights, {}, None, plan).updates

    norms = {sensor: np.linalg.norm(visited[1][sensor] - weights[sensor]) for sensor in SENSORS}
    expected = {"camera": STEPS.step_norm, "radar": STEPS.step_norm * STEPS.cohort_step_factor}
    assert norms == pytest.approx(expected, rel=1e-3)
    assert np.linalg.norm(updates["radar"].delta) <= 2 * STEPS.step_norm * STEPS.delta_scale


@pytest.mark.parametrize("row_count", [26, 150])
def test_updates_of_longer_steps_pass_the_holders_own_verification(row_count):
    (trainer, weights), private = create_trainer(row_count), {}
    plan = TrainingPlan(
        has_outer_optimizer=True, good_weights=dict.fromkeys(SENSORS), full_cohort_sensors=frozenset(SENSORS)
    )
    for _ in range(6):
        result = trainer.train_round(weights, private, None, plan)
        assert {update.verdict for update in result.updates.values()} == {UpdateVerdict.ACCEPTED}
        weights = {sensor: weights[sensor] + 0.3 * result.updates[sensor].delta for sensor in SENSORS}
        private = result.model.private
