"""Restoring the earlier definition resumes the model that served, also after a trial or the loss of a sensor."""

import pytest
from msgspec.structs import replace

from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.storage.types import Commit
from sheafmesh.sync.records import get_engine_digest
from tests.node.lone_node import change_encoder, change_fleet, fix_comparisons

MAX_LOSS_POINTS = 2


def narrow_encoders(config):
    for sensor in config.sensors:
        config = change_encoder(config, sensor, arguments={"hidden_sizes": [1]})
    return config


@pytest.fixture
def lone(start_node, monkeypatch):
    """A node with too few labels to compare two models."""
    lone = start_node("shared")
    fix_comparisons(monkeypatch, Comparison())
    return lone


def test_node_that_was_promoted_on_trial_returns_to_the_earlier_encoders(lone):
    config, accuracy = lone.config, lone.measure_accuracy(lone.run_rounds(2)[-1].model)
    lone.restart_node(narrow_encoders(config))
    lone.run_rounds(3)
    lone.node.finish_rollout()
    lone.run_rounds(2)
    lone.restart_node(lone.config)
    assert lone.measure_accuracy(lone.run_rounds(3)[-1].model) < accuracy - 20

    lone.restart_node(config)
    served = lone.run_rounds(3)[-1]

    assert served.sources == ("shared",)
    assert lone.measure_accuracy(served.model) >= accuracy - MAX_LOSS_POINTS
    lone.restart_node(narrow_encoders(config))
    assert lone.run_rounds(3)[-1].sources == ("retained",)


def test_rollback_withdraws_encoders_that_score_better_and_a_second_trial_is_compared(lone, monkeypatch):
    config, trial_config = lone.config, change_fleet(lone.config, seed=5)
    fix_comparisons(monkeypatch, Comparison(30, 5, 300, 50, 5), 0.5)
    lone.restart_node(trial_config)
    assert lone.run_rounds(14)[-1].sources == ("shared",)

    fix_comparisons(monkeypatch, Comparison(-30, 5, 300, -50, 5), 2)
    lone.restart_node(config)
    assert lone.run_rounds(3)[-1].sources == ("shared",)

    lone.restart_node(trial_config)
    assert lone.run_rounds(3)[-1].sources == ("retained",)


def test_third_definition_after_a_promotion_is_compared(lone):
    lone.restart_node(change_fleet(lone.config, seed=5))
    lone.run_rounds(3)
    lone.node.finish_rollout()
    lone.run_rounds(2)

    lone.restart_node(narrow_encoders(lone.config))

    assert lone.run_rounds(3)[-1].sources == ("retained",)


@pytest.mark.parametrize("is_undone", [True, False], ids=["undone", "sensor_restored"])
def test_retained_model_regains_a_sensor_that_the_node_had_lost(lone, is_undone):
    config, accuracy = lone.config, lone.measure_accuracy(lone.run_rounds(2)[-1].model)
    for _ in range(2):
        lone.restart_node(replace(narrow_encoders(config), sensors=("position",)))
        lone.run_rounds(3)

    lone.restart_node(config if is_undone else narrow_encoders(config))
    served = lone.run_rounds(3)[-1]

    assert (served.sources, tuple(served.model.encoders)) == (("shared" if is_undone else "retained",), config.sensors)
    assert lone.measure_accuracy(served.model) >= accuracy - MAX_LOSS_POINTS


@pytest.mark.parametrize("cause", ["another_change", "lost_records"])
def test_return_after_a_promotion_is_compared_if_the_earlier_log_is_gone(lone, cause):
    config = lone.config
    lone.restart_node(change_fleet(config, seed=5))
    lone.run_rounds(3)
    lone.node.finish_rollout()
    lone.run_rounds(2)
    if cause == "another_change":
        lone.restart_node(narrow_encoders(lone.config))
        lone.run_rounds(3)
    else:
        stored = lone.store.load_checkpoint()
        changes = dict.fromkeys(filter(get_engine_digest, stored.records))
        lone.store.write_commit(Commit(stored.round + 1, changes, ()))

    lone.restart_node(config)

    assert lone.run_rounds(3)[-1].sources == ("retained",)
