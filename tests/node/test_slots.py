"""The earlier models that a node with few labels averages with its current one."""

import msgspec
import numpy as np
import pytest
import torch
from msgspec.structs import replace

from sheafmesh.mixture.selection import Source
from sheafmesh.model.export import export_model
from sheafmesh.model.memory_plan import MAX_SLOT_COUNT
from sheafmesh.model.predictor import Predictor
from sheafmesh.node.checkpoint import restore_model
from sheafmesh.node.saved_model import PinnedModel, save_model
from sheafmesh.storage.types import SampleSelection
from sheafmesh.tasks.beam import task as beam_task
from sheafmesh.tasks.beam.rotation import BeamRotations, Turn
from sheafmesh.testbed.scoring import score_model
from sheafmesh.testbed.simulator.simulation import create_simulation
from sheafmesh.testbed.synthetic_samples import SyntheticSamples
from tests.sync.log.support import run_round

ROW_COUNT = 60
FULL_ROUND = 26  # The small node has all its members by then.


def create_pair(row_count=ROW_COUNT, **keys):
    """Return a small node beside a large one."""
    common = {"node_count": 1, "sensor_sets": ["radar+position"], "task_sets": ["beam"], "packet_loss": 0}
    counts = {"small": row_count, "large": 600}
    groups = [common | {"name": name, "sample_count_range": [count] * 2} for name, count in counts.items()]
    return create_simulation(round_count=200, group=groups, topologies={"main-area": "line"}, **keys)


def get_members(simulation, index=0):
    return [member.model for member in simulation.hosts[index].node.served.model.members]


def render_samples(simulation):
    return simulation.deployment.samples.render_validation_samples(0, 0, 1000)


def predict_beams(simulation, model, config=None):
    return Predictor(config or simulation.hosts[0].config).predict(model, "beam", render_samples(simulation).inputs)


def get_shared_model(simulation):
    return simulation.hosts[0].node._committed_result.training.model


@pytest.fixture
def simulation(trained_pair, prior_weights):
    simulation = trained_pair
    assert len(get_members(simulation)) == MAX_SLOT_COUNT
    return simulation


def test_answers_are_a_weighted_mean_also_on_disk_in_a_pin_and_in_an_export(simulation, tmp_path):
    host = simulation.hosts[0]
    served, members = host.node.served, get_members(simulation)
    weights = [member.weights["beam"][""] for member in served.model.members]
    outputs = [predict_beams(simulation, model) for model in (get_shared_model(simulation), *members)]
    expected = np.average(outputs, axis=0, weights=[1 - sum(weights), *weights])
    assert 0 < max(weights) <= 1 - sum(weights) + 1e-3
    assert not np.allclose(outputs[0], expected, atol=1e-3)

    record = msgspec.msgpack.encode(save_model(host.config, served))
    reordered = replace(host.config, sensors=host.config.sensors[::-1])
    export_model(host.config, served.model, tmp_path / "model.pt2")
    tensors = {sensor: torch.tensor(readings) for sensor, readings in render_samples(simulation).inputs.items()}

    for actual in (
        predict_beams(simulation, served.model),
        predict_beams(simulation, restore_model(host.config, host.store.load_checkpoint())),
        predict_beams(simulation, PinnedModel.restore(reordered, record).model, reordered),
        torch.export.load(tmp_path / "model.pt2").module()(tensors)["beam"],
    ):
        np.testing.assert_allclose(actual, expected, atol=1e-4)


def test_restart_keeps_the_members(simulation):
    expected = [predict_beams(simulation, member) for member in get_members(simulation)]

    simulation.hosts[0].restart_process()
    run_round(simulation, FULL_ROUND + 3)

    np.testing.assert_allclose(
        [predict_beams(simulation, item) for item in get_members(simulation)], expected, atol=0.02
    )


def count_sketches(model):
    parts = model, *(member.model for member in model.members)
    return {array.shape[0] for part in parts for key, array in part.private.items() if "/centres/" in key}


def test_deletion_removes_the_samples_sketches_from_the_members(simulation):
    host = simulation.hosts[0]
    saved = save_model(host.config, host.node.served)

    host.edit_samples(lambda store: store.delete_samples(SampleSelection(ids=store.load_sample_ids()[:3])))
    run_round(simulation, FULL_ROUND + 1)

    model = restore_model(host.config, host.store.load_checkpoint())
    assert model.members
    assert count_sketches(model) == {ROW_COUNT - 3}
    assert not count_sketches(saved.remove_kernel_heads().restore_state(host.config))


def test_relabelling_of_many_samples_removes_the_members(simulation):
    host, labels = simulation.hosts[0], {"beam": np.eye(ROW_COUNT // 2, 32, dtype=np.float32)}

    host.edit_samples(lambda store: store.relabel_samples(store.load_sample_ids()[: ROW_COUNT // 2], labels))
    run_round(simulation, FULL_ROUND + 1)

    assert not get_members(simulation)
    assert not restore_model(host.config, host.store.load_checkpoint()).members


def test_members_follow_a_declared_move(simulation, monkeypatch):
    def pick_beams():
        return np.array([predict_beams(simulation, member).argmax(axis=1) for member in get_members(simulation)])

    expected = (pick_beams() + 5) % 32
    monkeypatch.setattr(beam_task, "estimate_rotations", lambda *_: BeamRotations(np.arange(32), (Turn(5 / 32),)))
    monkeypatch.setattr(SyntheticSamples, "list_moves", lambda *_: [ROW_COUNT])
    run_round(simulation, FULL_ROUND + 1)

    assert np.mean(np.abs(pick_beams() - expected) <= 1) > 0.8


def test_rollout_keeps_the_replaced_model_and_a_snapshot_until_its_promotion(simulation):
    host, deployment = simulation.hosts[0], simulation.deployment
    expected = [member.encoders["radar"].tobytes() for member in get_members(simulation)]
    expected.append(get_shared_model(simulation).encoders["radar"].tobytes())
    deployment.fleet = replace(deployment.fleet, seed=deployment.fleet.seed + 1)
    for item in simulation.hosts.values():
        item.restart_process()
    run_round(simulation, FULL_ROUND + 9)
    assert host.node.served.sources == (Source.RETAINED,)
    (snapshot,), replaced = get_members(simulation), host.node.served.model
    assert snapshot.encoders["radar"].tobytes() in expected[:-1]
    assert replaced.encoders["radar"].tobytes() == expected[-1]

    assert host.node.finish_rollout()
    run_round(simulation, FULL_ROUND + 10)

    assert (host.node.served.sources, get_members(simulation)) == ((Source.SHARED,), [])


def test_members_do_not_withhold_the_gain_from_a_late_neighbour():
    simulation = create_pair(
        parameter_count=24_000, event=[{"kind": "join", "round_range": [0, 25], "targets": ["large"]}]
    )
    host, samples = simulation.hosts[0], render_samples(simulation)
    run_round(simulation, 25)
    assert get_members(simulation)
    alone_points = score_model(host.config, host.node.served.model, samples).points

    run_round(simulation, 65)

    models = host.node.served.model, get_shared_model(simulation)
    served_points, shared_points = (score_model(host.config, model, samples).points for model in models)
    assert served_points > shared_points - 2 > alone_points + 5


def test_new_sample_rewrites_only_the_members_heads(simulation):
    host = simulation.hosts[0]
    before = dict(host.store.load_checkpoint().records)

    host.store_samples(range(ROW_COUNT, ROW_COUNT + 1), render_samples(simulation).select_rows(slice(1)))
    run_round(simulation, FULL_ROUND + 1)

    written = b"".join(value for key, value in host.store.load_checkpoint().records.items() if value != before.get(key))
    member = get_members(simulation)[0]
    arrays = member.private["beam"], member.encoders["radar"], member.private["stepped/radar"]
    assert [array.tobytes() in written for array in arrays] == [True, False, False]
