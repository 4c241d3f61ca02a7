"""An operator's changes in a fault schedule: each passes on the real node, and fails with a planted bug."""

import dataclasses

import numpy as np
import pytest

from sheafmesh.mesh.revocation import RevocationSet
from sheafmesh.node.core import Node
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.scenario import parse_scenario
from sheafmesh.testbed.simulator import fault_search
from sheafmesh.testbed.simulator.fault_schedule import draw_scenario
from sheafmesh.testbed.simulator.host import Host
from sheafmesh.testbed.simulator.operation_schedule import (
    Correction,
    Operations,
    Pin,
    Revocation,
    Rollout,
    draw_operations,
)
from sheafmesh.testbed.sizing import MIN_PARAMETER_COUNT
from tests.model.support import remove_kernel_heads

GROUP = {"node_count": 1, "sensor_sets": ["radar"], "task_sets": ["beam"], "sample_count_range": [500, 500]}
CORRECTIONS = {
    "deletion": {"correction": Correction("deletion", 0, 12, 15, 1500)},
    "relabelling": {"correction": Correction("relabelling", 0, 12, 15, 1500)},
    "deletion after a promotion": {
        "rollout": Rollout("reseeded", "radar", [6, 7], [], {0: 10}),
        "correction": Correction("deletion", 0, 22, 25, 1500),
    },
}


@pytest.fixture
def list_failure_kinds(monkeypatch):
    """Return a function that runs a line of nodes with the given operations, and no other fault."""

    def run_operations(node_names="ab", **operations):
        keys = {"round_count": 40, "parameter_count": MIN_PARAMETER_COUNT, "topologies": {"main-area": "line"}}
        scenario = parse_scenario(keys | {"group": [GROUP | {"name": name} for name in node_names]})
        monkeypatch.setattr(fault_search, "draw_scenario", lambda seed: scenario)
        monkeypatch.setattr(fault_search, "draw_operations", lambda scenario: Operations(**operations))
        monkeypatch.setattr(fault_search, "inject_faults", lambda simulation, scenario: [])
        return {failure.partition(":")[0] for failure in fault_search.run_seed(0, "log").failures}

    return run_operations


@pytest.fixture
def mirror_wrong_labels(monkeypatch):
    """Make a correction's wrong labels those of the mirrored beams, which cost over 40 points while they train.

    Random labels cost 3 or 12 points, depending on rounding, and the checker's limit is 6.5.
    """
    store_samples = Host.store_samples

    def store_mirrored_samples(host, numbers, batch):
        correct = host._deployment.samples.render_validation_samples(host.index, 1, len(numbers))
        store_samples(host, numbers, SampleBatch(batch.inputs, {"beam": correct.labels["beam"][:, ::-1].copy()}))

    monkeypatch.setattr(Host, "store_samples", store_mirrored_samples)


def plant_lost_correction(monkeypatch):
    """Apply corrections to the store, but not to the trainer."""
    monkeypatch.setattr(Host, "edit_samples", lambda host, edit: edit(host.store))


def test_every_kind_of_operation_is_drawn():
    kinds = {kind for seed in range(100) for kind in draw_operations(draw_scenario(seed)).list_kinds()}
    rollouts = {"reseeded", "wider", "narrow", "promotion", "undone_rollout"}
    assert kinds == {"pin", "deletion", "relabelling", "revocation", "discovery", *rollouts}


def test_pin_that_is_ignored_is_found(list_failure_kinds, monkeypatch):
    assert list_failure_kinds(pin=Pin(0, 8, 16)) == set()
    monkeypatch.setattr(Node, "set_pinned_model", lambda node, pinned: None)
    assert list_failure_kinds(pin=Pin(0, 8, 16)) == {"pin"}


def test_promotion_that_is_ignored_is_found(list_failure_kinds, monkeypatch):
    rollout = Rollout("narrow", "radar", [12, 13], [], {0: 16})
    assert list_failure_kinds(rollout=rollout) == set()
    monkeypatch.setattr(Node, "finish_rollout", lambda node: True)
    assert list_failure_kinds(rollout=rollout) == {"promotion"}


@pytest.mark.usefixtures("mirror_wrong_labels")
def test_loss_long_after_a_promotion_is_found(list_failure_kinds, monkeypatch):
    assert list_failure_kinds(**CORRECTIONS["deletion after a promotion"]) == set()
    plant_lost_correction(monkeypatch)
    assert list_failure_kinds(**CORRECTIONS["deletion after a promotion"]) == {"answers"}


def test_revocation_that_does_not_spread_over_a_discovered_link_is_found(list_failure_kinds, monkeypatch):
    operations = {"revocation": Revocation(2, 10), "discovering_nodes": {0}}
    assert list_failure_kinds("abc", **operations) == set()
    monkeypatch.setattr(RevocationSet, "receive_payload", lambda *arguments: None)
    assert "revocation" in list_failure_kinds("abc", **operations)


@pytest.mark.usefixtures("mirror_wrong_labels")
@pytest.mark.parametrize("kind", ["deletion", "relabelling"])
def test_correction_that_does_not_reach_the_trainer_is_found(list_failure_kinds, monkeypatch, kind):
    assert list_failure_kinds(**CORRECTIONS[kind]) == set()
    plant_lost_correction(monkeypatch)
    assert list_failure_kinds(**CORRECTIONS[kind]) == {"answers"}


@pytest.mark.parametrize("kind", CORRECTIONS)
def test_correction_of_random_labels_breaks_no_promise(list_failure_kinds, kind):
    assert list_failure_kinds(**CORRECTIONS[kind]) == set()


def test_wrong_model_in_a_single_round_is_found(list_failure_kinds, monkeypatch):
    finish_commit = Node.finish_commit

    def reverse_weights(model):
        encoders = {sensor: np.flip(weights).copy() for sensor, weights in model.encoders.items()}
        members = tuple(member._replace(model=reverse_weights(member.model)) for member in model.members)
        # A kernel head has stepped weights of its own, which would hide the reversed ones.
        private = remove_kernel_heads(model).private
        return dataclasses.replace(model, encoders=encoders, private=private, members=members)

    def serve_round_22_with_reversed_weights(node, now):
        finish_commit(node, now)
        if node.served and node.served.round == 22:
            node.served = dataclasses.replace(node.served, model=reverse_weights(node.served.model))

    monkeypatch.setattr(Node, "finish_commit", serve_round_22_with_reversed_weights)
    assert "answers" in list_failure_kinds()
