"""A member of a full cohort takes longer local steps, and still proposes a delta that its own checks accept."""

import numpy as np
import pytest

from sheafmesh.model import gradients, stepped, steps
from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.fusion import FUSION_KEY
from sheafmesh.model.parameters import LIMITS, STEPS
from sheafmesh.model.state import TrainingPlan, UpdatePlan, UpdateVerdict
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
        steps, "compute_gradients", lambda *items, **keys: visited.append(items[0]) or compute_gradients(*items, **keys)
    )
    plan = TrainingPlan(step_count=2, full_cohort_sensors=frozenset(["radar"]))

    updates = trainer.train_round(weights, {}, None, plan).updates

    norms = {sensor: np.linalg.norm(visited[1][sensor] - weights[sensor]) for sensor in SENSORS}
    expected = {"camera": STEPS.step_norm, "radar": STEPS.step_norm * STEPS.cohort_step_factor}
    assert norms == pytest.approx(expected, rel=1e-3)
    assert np.linalg.norm(updates["radar"].delta) <= 2 * STEPS.step_norm * STEPS.delta_scale


@pytest.mark.parametrize(
    ("full_cohort_sensors", "unneeded_sensors", "is_whole"),
    [(["radar"], [], True), ([], [], False), (["radar"], ["radar"], False)],
)
def test_only_a_member_of_a_full_cohort_steps_a_costly_encoder_on_all_its_rows(
    monkeypatch, full_cohort_sensors, unneeded_sensors, is_whole
):
    monkeypatch.setitem(vars(LIMITS), "step_flops", 1.0)
    monkeypatch.setattr(stepped, "MAX_PARAMETER_COUNT", 0)
    (trainer, weights), row_counts, compute_gradients = create_trainer(100), set(), steps.compute_gradients

    def record_row_count(weights, batches, *arguments, **keywords):
        row_counts.add(len(batches[0].is_present))
        return compute_gradients(weights, batches, *arguments, **keywords)

    monkeypatch.setattr(steps, "compute_gradients", record_row_count)
    plan = TrainingPlan(
        full_cohort_sensors=frozenset(full_cohort_sensors), unneeded_sensors=frozenset(unneeded_sensors)
    )

    trainer.train_round(weights, {}, None, plan)

    assert row_counts == {len(trainer.training_set.indices) if is_whole else LIMITS.min_step_rows}


@pytest.mark.parametrize("unneeded_sensors", [("camera",), SENSORS])
def test_unneeded_sensors_report_their_labels_without_a_delta_and_the_fusion_still_learns(
    monkeypatch, unneeded_sensors
):
    monkeypatch.setattr(stepped, "MAX_PARAMETER_COUNT", 0)
    trainer, weights = create_trainer(40)
    plan = TrainingPlan(good_weights=dict.fromkeys(SENSORS), unneeded_sensors=frozenset(unneeded_sensors))

    result = trainer.train_round(weights, {}, None, plan)

    for sensor in SENSORS:
        assert len(result.updates[sensor].delta) == (0 if sensor in unneeded_sensors else len(weights[sensor]))
        assert result.updates[sensor].label_count == 40
    assert result.model.private[FUSION_KEY].any()


def test_stepped_weights_get_their_steps_although_no_log_needs_them():
    results = []
    for unneeded_sensors in ((), SENSORS):
        trainer, weights = create_trainer(40)
        results.append(
            trainer.train_round(weights, {}, None, TrainingPlan(unneeded_sensors=frozenset(unneeded_sensors)))
        )

    assert stepped.has_stepped_weights(results[0].model.private)
    np.testing.assert_equal(*(dict(result.model.private) for result in results))


def test_fixed_encoder_runs_once_in_a_series_on_one_batch_and_the_delta_is_the_same(monkeypatch):
    compute_gradients, run_training_pass = steps.compute_gradients, gradients.run_training_pass
    pass_counts, deltas = [], []

    def count_pass(*arguments):
        pass_counts[-1] += 1
        return run_training_pass(*arguments)

    for keywords in ({}, {"fixed_outputs": None}):
        trainer, weights = create_trainer(40)
        last_updates = {"radar": trainer.train_round(weights, {}, None).updates["radar"]}
        pass_counts.append(0)
        with monkeypatch.context() as patch:
            patch.setattr(gradients, "run_training_pass", count_pass)
            patch.setattr(
                steps,
                "compute_gradients",
                lambda *items, extra=keywords, **keys: compute_gradients(*items, **keys | extra),
            )
            deltas.append(trainer.train_updates(UpdatePlan(weights, 10, last_updates, {}))["radar"].delta)

    assert pass_counts[0] == pass_counts[1] // 2 + 1 > 2
    np.testing.assert_array_equal(*deltas)


def test_update_job_moves_only_the_encoders_that_need_a_delta(monkeypatch):
    (trainer, weights), stepped_sensors, compute_gradients = create_trainer(40), set(), steps.compute_gradients
    last_updates = {"radar": trainer.train_round(weights, {}, None).updates["radar"]}

    def record_sensors(*arguments, **keywords):
        result = compute_gradients(*arguments, **keywords)
        stepped_sensors.update(result.encoders)
        return result

    monkeypatch.setattr(steps, "compute_gradients", record_sensors)

    updates = trainer.train_updates(UpdatePlan(weights, 10, last_updates, {}))

    assert stepped_sensors == updates.keys() == {"radar"}
    assert updates["radar"].delta.any()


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
