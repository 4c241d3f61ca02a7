"""The LOCAL candidate in place of a log that trained before the node's first peer, and of one that nobody trains."""

import dataclasses
from itertools import groupby, pairwise

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from benchmarks.reading_privacy.capture import ROUND_SECONDS, Case, VirtualMesh
from benchmarks.reading_privacy.situations import create_mesh, prepare_transcript, start_without_peers
from benchmarks.small_fleets import BEAM_COUNT, ENCODERS, draw_samples, run_fleet
from sheafmesh.config import EncoderDefinition, FleetDefinition, NodeConfig, Peer
from sheafmesh.mesh.identity import Authority
from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.export import export_model
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import LogEvidence, TrainingPlan
from sheafmesh.node.checkpoint import decode_local_model, get_initial_weights, restore_model
from sheafmesh.node.core import Node
from sheafmesh.node.definition import compute_encoder_digests
from sheafmesh.node.local_model import LabelCoupler, LocalModel, SharedRound
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import get_tasks
from tests.model.support import build_config, create_trainer, render_samples

SOLO_ROUND_COUNT = 12


def join_hub(sample_count, hub_sample_count, is_restarted=True, phase=0.0):
    """Return the mesh in the round of the leaf's first peer, the weights that the leaf served before, and its data."""
    case = Case("position", sample_count, seed=1)
    transcript = prepare_transcript(case)
    mesh = create_mesh(case, transcript)
    start_without_peers(mesh, transcript, SOLO_ROUND_COUNT + phase)
    weights = get_served_weights(mesh, "leaf")
    if is_restarted:
        mesh.start_node("leaf", transcript.stored)
    else:
        mesh._schedule_event(0, "leaf", lambda node, now: node.set_peers(transcript.config.peers, now))
    mesh.start_node("hub", transcript.public.select_rows(np.arange(hub_sample_count)))
    return mesh, weights, transcript


def get_served_weights(mesh, name):
    return mesh.nodes[name].served.model.encoders["position"]


def get_log_weights(mesh, name):
    return mesh.nodes[name]._engine._holders["position"]._weights.trained.replica.served_weights


def is_private(mesh, name):
    return mesh.nodes[name].get_status(mesh._now).encoders["position"].is_private


def start_pair(sample_count, hub_sample_count):
    """Return a mesh of two nodes that are peers from the start, and the leaf's data."""
    case = Case("position", sample_count, seed=1)
    transcript = prepare_transcript(case)
    mesh = create_mesh(case, transcript)
    mesh.start_node("leaf", transcript.stored)
    mesh.start_node("hub", transcript.public.select_rows(np.arange(hub_sample_count)))
    return mesh, transcript


def compute_distance(weights, reference):
    return np.linalg.norm(weights - reference) / np.linalg.norm(reference)


@pytest.mark.parametrize(("is_restarted", "phase"), [(True, 0.0), (False, 0.01), (False, 0.5), (False, 0.99)])
def test_private_encoder_never_reaches_the_peer_and_is_still_served_after_a_restart(is_restarted, phase):
    mesh, solo_weights, transcript = join_hub(10, 0, is_restarted, phase)
    initial_weights = create_initial_weights(transcript.config.fleet, "position")
    if not is_restarted:  # The round in which the peer arrives ends as it would without one.
        lone_mesh = create_mesh(Case("position", 10, seed=1), transcript)
        start_without_peers(lone_mesh, transcript, SOLO_ROUND_COUNT + 0.99)
        solo_weights = get_served_weights(lone_mesh, "leaf")

    mesh.run_until(18 * ROUND_SECONDS)
    np.testing.assert_array_equal(get_served_weights(mesh, "leaf"), solo_weights)
    mesh.run_until(36 * ROUND_SECONDS)
    weights = get_served_weights(mesh, "leaf")
    mesh.start_node("leaf", transcript.stored)
    mesh.run_until(45 * ROUND_SECONDS)

    np.testing.assert_array_equal(get_served_weights(mesh, "leaf"), weights)
    assert compute_distance(weights, initial_weights) > 0.1
    assert is_private(mesh, "leaf")
    assert not mesh.nodes["leaf"].served.is_in_sync
    np.testing.assert_array_equal(get_log_weights(mesh, "leaf"), get_log_weights(mesh, "hub"))
    assert compute_distance(get_log_weights(mesh, "hub"), initial_weights) < 0.05  # The rounding of a snapshot.
    restored = restore_model(transcript.config, mesh._checkpoints["leaf"])
    np.testing.assert_array_equal(restored.encoders["position"], weights)


def test_private_encoder_is_deleted_when_the_shared_log_has_learned_from_more_labels():
    mesh, _, _ = join_hub(10, 200)

    mesh.run_until(35 * ROUND_SECONDS)

    np.testing.assert_array_equal(get_served_weights(mesh, "leaf"), get_log_weights(mesh, "hub"))
    assert mesh.nodes["leaf"].served.is_in_sync
    records = mesh._checkpoints["leaf"].records
    assert not [key for key in records if "/private/" in key or key.startswith("local")]


def compute_squared_errors(config, model, samples):
    """Return the mean squared error of each task."""
    outputs = Predictor(config).predict_rows(model, samples.inputs)
    targets = {name: task.compute_targets(samples.labels[name]) for name, task in get_tasks(config).items()}
    return np.array([np.nanmean(np.square(outputs[name] - values)) for name, values in targets.items()])


def test_switch_from_local_to_shared_is_mixed_with_the_local_model():
    """SHARED is 4 points better. The 20 held-out rows cannot always show that, so a validation file ends the mix.

    The snapshot is about as good for blockage. Its weight is near `MIN_WEIGHT`, and may return if that costs under 1%.
    """
    mesh, _, transcript = join_hub(200, 200)
    served = []
    for round_number in range(SOLO_ROUND_COUNT + 2, 60):
        mesh.run_until(round_number * ROUND_SECONDS)
        served.append(mesh.nodes["leaf"].served)
        if [item.sources[0] for item in served].count("shared") == 1:
            mesh.start_node("leaf", transcript.stored)
            mesh.nodes["leaf"].set_validation_samples(transcript.control)

    before, after = next(pair for pair in pairwise(served) if pair[1].sources[0] == "shared")
    np.testing.assert_array_equal(after.model.members[-1].model.encoders["position"], before.model.encoders["position"])
    local_round = after.earlier_models[-1].round
    states = [(item.sources[0], local_round in [model.round for model in item.earlier_models]) for item in served]
    # A periodic snapshot of LOCAL may have that round too.
    states = [(source, is_mixed and source == "shared") for source, is_mixed in states]
    assert [state for state, _ in groupby(states)] == [("local", False), ("shared", True), ("shared", False)]
    assert after.sources == ("shared", "retained") and served[-1].sources == ("shared",)
    for item in served[states.index(("shared", False)) :]:
        if item.model.members:
            models = item.model, dataclasses.replace(item.model, members=())
            mixed, alone = (compute_squared_errors(transcript.config, model, transcript.control) for model in models)
            assert (mixed <= 1.01 * alone).all()


def test_encoder_is_shared_if_its_samples_need_no_budget():
    mesh, solo_weights, _ = join_hub(1000, 0)

    mesh.run_until(25 * ROUND_SECONDS)

    assert mesh.nodes["leaf"].served.is_in_sync
    assert compute_distance(get_log_weights(mesh, "hub"), solo_weights) < 0.7
    assert mesh.nodes["hub"]._engine.get_status()["position"].trained_index > 18


def test_nodes_that_send_no_updates_score_as_without_peers():
    alone, in_mesh = (run_fleet("features", 18, 1, has_peers) for has_peers in (False, True))

    assert in_mesh[-1] > alone[-1] - 3  # One seed varies by 2 points. Without a copy, the loss is 14.


def test_copy_changes_no_datagram(monkeypatch):
    def record_datagrams():
        datagrams, receive_datagram = [], Node.receive_datagram
        with monkeypatch.context() as patch:
            patch.setattr(Node, "receive_datagram", lambda *call: (datagrams.append(call[1]), receive_datagram(*call)))
            mesh, _ = start_pair(30, 10)
            mesh.run_until(20 * ROUND_SECONDS)
        return datagrams, is_private(mesh, "leaf")

    actual, has_copy = record_datagrams()
    monkeypatch.setattr(LocalModel, "train_round", lambda *_: None)
    expected, _ = record_datagrams()

    assert has_copy
    assert actual == expected


def test_copy_is_served_and_exported_until_a_peer_has_many_labels(tmp_path):
    mesh, transcript = start_pair(15, 15)
    mesh.run_until(15 * ROUND_SECONDS)
    mesh.start_node("leaf", transcript.stored)
    mesh.run_until(17 * ROUND_SECONDS)
    model = restore_model(transcript.config, mesh._checkpoints["leaf"])
    inputs = {"position": transcript.control.inputs["position"][:20]}
    expected = Predictor(transcript.config).predict(mesh.nodes["leaf"].served.model, "beam", inputs)

    export_model(transcript.config, model, tmp_path / "model.pt2")
    exported = torch.export.load(tmp_path / "model.pt2").module()({"position": torch.tensor(inputs["position"])})

    assert compute_distance(model.encoders["position"], get_log_weights(mesh, "leaf")) > 0.01
    np.testing.assert_array_equal(Predictor(transcript.config).predict(model, "beam", inputs), expected)
    np.testing.assert_allclose(exported["beam"], expected, atol=1e-4)
    mesh.nodes["hub"].add_samples(transcript.public.select_rows(np.arange(15, 1000)))
    mesh.run_until(35 * ROUND_SECONDS)
    assert not is_private(mesh, "leaf")


def test_rollout_of_one_sensor_keeps_the_local_encoder_of_another():
    authority, encoders = Authority(bytes(32)), {name: ENCODERS[name] for name in ("features", "position")}
    fleet = FleetDefinition(name="small", authority_key=authority.public_key, epoch_unix_seconds=0, encoders=encoders)
    fields = {"fleet": fleet, "sensors": tuple(encoders), "tasks": ("beam",), "beam_count": BEAM_COUNT}
    configs = {
        name: NodeConfig(id=name, peers=(Peer(id=peer, address=f"{peer}.invalid:1"),), **fields)
        for name, peer in ("ab", "ba")
    }
    mesh, samples = VirtualMesh(configs, authority, 1), {}
    for index, name in enumerate(configs):
        batches = [draw_samples(sensor, 18, 1, index) for sensor in encoders]
        samples[name] = SampleBatch(batches[0].inputs | batches[1].inputs, batches[0].labels)
        mesh.start_node(name, samples[name])
    mesh.run_until(35 * ROUND_SECONDS)
    weights = mesh.nodes["a"].served.model.encoders["features"]
    position = EncoderDefinition(input_shape=(2,), arguments={"hidden_sizes": [32]})
    configs["a"] = replace(configs["a"], fleet=replace(fleet, encoders=encoders | {"position": position}))

    mesh.start_node("a", samples["a"])
    mesh.run_until(37 * ROUND_SECONDS)
    np.testing.assert_array_equal(mesh.nodes["a"].served.model.encoders["features"], weights)
    digests = compute_encoder_digests(configs["a"].fleet)
    local = decode_local_model(configs["a"], digests, mesh._checkpoints["a"].records)[0]["features"].decode_weights()
    assert compute_distance(local, weights) < compute_distance(create_initial_weights(fleet, "features"), weights) / 2
    assert mesh.nodes["a"].finish_rollout()
    mesh.run_until(50 * ROUND_SECONDS)
    assert mesh.nodes["a"].served.sources == ("local",)


def test_no_copy_starts_beside_a_peer_with_many_labels():
    mesh, _ = start_pair(15, 1000)

    for round_number in range(2, 15):
        mesh.run_until(round_number * ROUND_SECONDS)
        assert not is_private(mesh, "leaf")
        assert not is_private(mesh, "hub")


@pytest.mark.parametrize(("is_late", "expected_rounds"), [(False, list(range(31, 66, 2))), (True, [47, 65])])
def test_late_jobs_postpone_an_idle_local_model_by_at_most_16_rounds(is_late, expected_rounds):
    config = build_config(("position",), ("beam",))
    trainer = create_trainer(config, render_samples(config, 20))
    result = trainer.train_round(get_initial_weights(config), {}, None)
    local = LocalModel(config, compute_encoder_digests(config.fleet), {})
    plan = TrainingPlan(evidence={"position": LogEvidence(1, np.inf)})
    shared = SharedRound(0, result, {}, plan, trainer.buffer, LabelCoupler({}), b"", is_late=lambda: is_late)

    assert [number for number in range(66) if local.train_round(shared, False, True)] == expected_rounds


@pytest.mark.parametrize(("row_count", "expected_rounds"), [(140, []), (160, [31])])
def test_small_node_beside_a_full_cohort_trains_no_idle_local_model(row_count, expected_rounds):
    config = build_config(("position",), ("beam",))
    trainer = create_trainer(config, render_samples(config, row_count))
    result = trainer.train_round(get_initial_weights(config), {}, None)
    local = LocalModel(config, compute_encoder_digests(config.fleet), {})
    evidence = {"position": LogEvidence(10**5, np.inf)}
    plan = TrainingPlan(evidence=evidence, full_cohort_sensors=frozenset(evidence))
    shared = SharedRound(0, result, {}, plan, trainer.buffer, LabelCoupler({}), b"")

    assert [number for number in range(40) if local.train_round(shared, False, True)] == expected_rounds


@pytest.mark.parametrize(("row_count", "expected_sensors"), [(40, {"radar"}), (160, {"position", "radar"})])
def test_small_node_returns_to_the_untrained_log_of_a_position_once_that_is_large(row_count, expected_sensors):
    config = build_config(("position", "radar"), ("beam",))
    trainer, weights = create_trainer(config, render_samples(config, row_count)), get_initial_weights(config)
    result = trainer.train_round(weights, {}, None)
    local, replaced_sensors = LocalModel(config, compute_encoder_digests(config.fleet), {}), []

    for is_sampled in (False, True):
        plan = TrainingPlan(evidence=dict.fromkeys(config.sensors, LogEvidence(0, 0, is_cohort_sampled=is_sampled)))
        local.train_round(SharedRound(0, result, weights, plan, trainer.buffer, LabelCoupler({}), b""), False, True)
        replaced_sensors.append(set(local.required_evidence))

    assert replaced_sensors == [{"position", "radar"}, expected_sensors]


def score_on_noisy_classes(peer_ids, seed):
    """Return the first node's top-1 on 8 Gaussian classes, whose 400 rows count as too few scenes for a budget."""
    rng, authority = np.random.default_rng(seed), Authority(bytes(32))
    classes = rng.integers(8, size=4000)
    readings = rng.normal(rng.normal(size=(8, 256))[classes], 3.5).astype(np.float32)
    samples = SampleBatch({"sensor": readings}, {"beam": np.eye(32, dtype=np.float32)[classes]})
    encoders = {"sensor": EncoderDefinition(input_shape=(256,))}
    fleet = FleetDefinition(name="test", authority_key=authority.public_key, epoch_unix_seconds=0, encoders=encoders)
    peers = {name: tuple(Peer(id=item, address=f"{item}.invalid:1") for item in ids) for name, ids in peer_ids.items()}
    configs = {
        name: NodeConfig(id=name, fleet=fleet, sensors=("sensor",), tasks=("beam",), peers=peers[name])
        for name in peers
    }
    mesh = VirtualMesh(configs, authority, 0)
    for index, name in enumerate(configs):
        mesh.start_node(name, samples.select_rows(slice(400 * index, 400 * index + 400)))
    mesh.run_until(25 * ROUND_SECONDS)
    served = mesh.nodes["a"].served
    assert bool(served.private_sensors) == bool(peers["a"])
    predictions = Predictor(configs["a"]).predict_rows(served.model, {"sensor": readings[800:]})
    return 100 * np.mean(predictions["beam"].argmax(axis=1) == classes[800:])


def test_node_without_a_privacy_budget_learns_as_well_as_a_node_without_peers():
    gains = [
        score_on_noisy_classes({"a": ["b"], "b": ["a"]}, seed) - score_on_noisy_classes({"a": []}, seed)
        for seed in range(2, 14)
    ]

    # Rounding alone moves one gain by 0.4, and their mean of -0.04 by 0.1. Without the outer optimizer it is -2.
    assert np.mean(gains) >= -0.5
