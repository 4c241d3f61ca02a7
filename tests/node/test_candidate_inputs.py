"""What the LOCAL and RETAINED candidates learn of the node and the mesh: declared changes, and lost forks."""

import dataclasses

import numpy as np
import pytest

from sheafmesh.config.site_changes import SiteChange
from sheafmesh.data.declared_changes import LocatedChange
from sheafmesh.model.network import NodeModel
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import LogEvidence
from sheafmesh.node import local_model
from sheafmesh.node.checkpoint import get_initial_weights
from sheafmesh.sync.log.engine import LogEngine
from tests.node.lone_node import change_fleet, create_noisy_samples


@pytest.mark.parametrize("sources", ["local", "retained", "lost_branch"])
def test_every_served_candidate_follows_a_declared_unit_without_new_samples(start_node, sources):
    lone = start_node(sources)
    inputs = create_noisy_samples(lone.config, 200, seed=2).inputs
    expected = Predictor(lone.config).predict(lone.run_rounds(2)[-1].model, "beam", inputs).argmax(axis=1)
    changes = (SiteChange(id=sensor, kind="unit", time=0, sensor=sensor, factor=100) for sensor in inputs)
    validation = create_noisy_samples(lone.config, 500, seed=1)
    scaled_inputs = {name: 100 * rows for name, rows in validation.inputs.items()}
    lone.node.set_validation_samples(dataclasses.replace(validation, inputs=scaled_inputs))
    lone.node.site_changes = [LocatedChange(change, 10**6) for change in changes]

    model = lone.run_rounds(2)[-1].model

    picks = Predictor(lone.config).predict(model, "beam", {name: 100 * rows for name, rows in inputs.items()}).argmax(1)
    assert np.mean(picks == expected) > 0.8


def test_status_scores_the_mixture_and_not_the_current_model(start_node):
    lone = start_node("lost_branch")
    accuracy = lone.measure_accuracy(lone.run_rounds(2)[-1].model)

    assert lone.node.get_status(lone.now).task_scores["beam"].metrics["top_1"] == pytest.approx(accuracy, abs=5)


def lose_fork(lone, monkeypatch):
    """Move the node to an untrained branch with far more evidence."""
    get_training_plan, start_training = LogEngine.get_training_plan, LogEngine.start_training
    lone.run_rounds(2)
    evidence = dict.fromkeys(lone.config.sensors, LogEvidence(1e6, 1e6, has_lost_fork=True))

    def start_on_other_branch(engine, time):
        get_weights = start_training(engine, time)
        return lambda: {**get_weights(), **get_initial_weights(change_fleet(lone.config, seed=1))}

    monkeypatch.setattr(LogEngine, "start_training", start_on_other_branch)
    monkeypatch.setattr(
        LogEngine, "get_training_plan", lambda engine: dataclasses.replace(get_training_plan(engine), evidence=evidence)
    )
    lone.run_rounds(1)
    evidence |= dict.fromkeys(lone.config.sensors, LogEvidence(1e6, 1e6))


def test_lost_branch_that_scores_better_serves_whatever_the_evidence_of_the_winner(start_node, monkeypatch):
    lone = start_node("shared")
    lose_fork(lone, monkeypatch)

    served_models = lone.run_rounds(12)

    assert {served.sources for served in served_models} == {("shared", "retained")}
    assert min(served.earlier_models[-1].weights["beam"] for served in served_models) > 0.99


def test_local_joins_a_lost_branch_once_it_scores_about_as_well(start_node, monkeypatch):
    monkeypatch.setattr(local_model, "LOCAL", local_model.LocalParameters(interval_round_range=(1, 1)))
    lone = start_node("shared")
    accuracy = lone.measure_accuracy(lone.run_rounds(2)[-1].model)
    lose_fork(lone, monkeypatch)

    served_models = lone.run_rounds(40)

    assert served_models[-1].sources[0] == "local"
    assert min(lone.measure_accuracy(served.model) for served in served_models) >= accuracy - 2


def test_current_model_without_weight_keeps_the_logs_encoders_and_is_not_run(start_node, monkeypatch):
    lone = start_node("lost_branch")
    model = lone.run_rounds(2)[-1].model
    inputs = create_noisy_samples(lone.config, 50, seed=2).inputs
    expected = Predictor(lone.config).predict(model.members[0].model, "beam", inputs)
    modules, compute_outputs = set(), NodeModel.compute_outputs
    monkeypatch.setattr(NodeModel, "compute_outputs", lambda *items: modules.add(items[0]) or compute_outputs(*items))

    actual = Predictor(lone.config).predict(model, "beam", inputs)

    np.testing.assert_allclose(actual, expected, atol=1e-5)
    assert [len(module.members) for module in modules] == [0]
    np.testing.assert_equal(dict(model.encoders), dict(lone.node._committed_result.training.model.encoders))
