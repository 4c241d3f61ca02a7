"""Each change in the table of docs/operations/rollouts.md, and its reversal, on a node that serves each source."""

import msgspec
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from sheafmesh.config import AdapterDefinition, Peer, TaskDefinition
from sheafmesh.migrations.fleets import upgrade_fleet
from sheafmesh.mixture.selection import SETTLING_ROUND_COUNT, Source
from sheafmesh.model.mlp import build_mlp_encoder
from sheafmesh.node import candidates
from sheafmesh.node import checkpoint as records
from sheafmesh.storage.types import Commit
from tests.node.lone_node import ENCODER, INPUT_SIZE, LONE_CONFIG, LoneNode, change_encoder, change_fleet

SERVED_SOURCES = ("shared", "local", "lost_branch", "retained", "pinned")
MAX_LOSS_POINTS = 2
CHANGED_DATA_LOSS_POINTS = {"removed_sensor": 5}  # The model loses readings.
ROUND_COUNT = SETTLING_ROUND_COUNT + 4
WEIGHTS_FILENAME = "documented-changes.safetensors"
REDEFINED_TASKS = LONE_CONFIG.fleet.tasks | {"beam": TaskDefinition(arguments={"drift_correction": False})}
CHANGES = {
    "foreign_encoder": lambda config: change_encoder(config, "sonar"),
    "added_sensor": lambda config: replace(config, sensors=(*config.sensors, "lidar")),
    "factory": lambda config: change_encoder(config, "radar", factory=f"{__name__}:build_scalar_encoder", arguments={}),
    "arguments": lambda config: change_encoder(config, "radar", arguments={"hidden_sizes": [1]}),
    "pretrained_weights": lambda config: change_encoder(config, "radar", pretrained_weights=WEIGHTS_FILENAME),
    "normalization": lambda config: change_encoder(config, "radar", normalization="none"),
    "seed": lambda config: change_fleet(config, seed=7),
    "embedding_size": lambda config: change_fleet(config, embedding_size=24),
    "format_version": lambda config: replace(config, fleet=upgrade_fleet(replace(config.fleet, format_version=2), {})),
    "input_shape": lambda config: replace(
        change_encoder(config, "radar", input_shape=(2 * INPUT_SIZE,)),
        adapters={"radar": AdapterDefinition(input_shape=(INPUT_SIZE,))},
    ),
    "removed_sensor": lambda config: replace(config, sensors=("position",)),
    "reordered_sensors": lambda config: replace(config, sensors=config.sensors[::-1]),
    "added_task": lambda config: replace(config, tasks=("beam", "blockage")),
    "removed_task": lambda config: change_fleet(config, tasks={"beam": TaskDefinition()}),
    "redefined_task": lambda config: change_fleet(config, tasks=REDEFINED_TASKS),
}


def build_scalar_encoder(input_shape, embedding_size):
    return torch.nn.Sequential(torch.nn.Linear(input_shape[0], 1), torch.nn.Linear(1, embedding_size))


@pytest.fixture
def weights_file(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    torch.manual_seed(0)
    module = build_mlp_encoder(ENCODER.input_shape, LONE_CONFIG.fleet.embedding_size, **ENCODER.arguments)
    safetensors.torch.save_file(module.state_dict(), WEIGHTS_FILENAME)


@pytest.mark.usefixtures("weights_file")
@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("sources", SERVED_SOURCES)
def test_no_answer_is_worse_after_a_change_or_its_reversal(start_node, sources, change):
    lone = start_node(sources)
    config, accuracy = lone.config, lone.measure_accuracy(lone.run_rounds(2)[-1].model)
    assert accuracy > 85

    for new_config in (CHANGES[change](config), config):
        lone.restart_node(new_config)
        models = [served.model for served in lone.run_rounds(ROUND_COUNT) if "beam" in served.model.private]

        if sources == "pinned" and change == "redefined_task" and new_config is not config:
            assert not models
        else:
            assert len(models) >= ROUND_COUNT - 2
            max_loss_points = CHANGED_DATA_LOSS_POINTS.get(change, MAX_LOSS_POINTS)
            assert min(map(lone.measure_accuracy, models)) >= accuracy - max_loss_points
            restored = records.restore_model(new_config, lone.store.load_checkpoint())
            assert lone.measure_accuracy(restored) == lone.measure_accuracy(models[-1])
    if change != "removed_sensor":  # Its reversal is the rollout of an added sensor.
        assert "+".join(lone.node.served.sources) == sources.replace("lost_branch", "shared+retained")


def test_reversal_resumes_local_after_the_rollout_has_preferred_shared(start_node, monkeypatch):
    lone = start_node("local")
    config, accuracy = lone.config, lone.measure_accuracy(lone.run_rounds(2)[-1].model)
    lone.restart_node(CHANGES["seed"](config))
    with monkeypatch.context() as patch:
        patch.setattr(candidates, "select_trained_source", lambda *_: Source.SHARED)
        lone.run_rounds(3)

    lone.restart_node(config)
    served = lone.run_rounds(3)[-1]

    assert served.sources == ("local",)
    assert lone.measure_accuracy(served.model) >= accuracy - MAX_LOSS_POINTS


def test_swap_of_one_sensor_serves_nothing_until_the_heads_are_refitted(start_node):
    lone = start_node("shared")
    lone.restart_node(replace(lone.config, sensors=("position", "lidar")))

    assert (lone.node.served, lone.node.take_commit(lone.now)) == (None, None)
    with pytest.raises(ValueError, match="needs radar readings"):
        records.restore_model(lone.config, lone.store.load_checkpoint())
    assert "retained" in lone.run_rounds(2)[0].sources


def test_swap_of_all_sensors_with_another_embedding_size_trains_a_new_model(start_node):
    lone = start_node("shared")
    lone.restart_node(change_fleet(replace(lone.config, sensors=("lidar",)), embedding_size=24))

    assert lone.run_rounds(2)[-1].model.private["fusion"].shape == (1, 25)


def test_change_during_the_catch_up_of_a_trained_node_opens_a_rollout():
    config = replace(LONE_CONFIG, peers=(Peer(id="absent", address="absent.invalid:7400"),))
    config = change_fleet(config, epoch_unix_seconds=-3600.0)
    lone = LoneNode(config)
    assert lone.run_rounds(12)
    for _ in range(6):  # Each start takes a round, so the disk becomes outdated.
        lone.restart_node(config)
    checkpoint = lone.store.load_checkpoint()
    waiting_states = msgspec.msgpack.encode(dict.fromkeys(config.sensors, "empty"))
    lone.store.write_commit(Commit(checkpoint.round + 1, {records.READINESS_RECORD: waiting_states}, ()))

    lone.restart_node(CHANGES["arguments"](config))

    assert lone.node.get_status(lone.now).rollout.sensors == ("radar",)
