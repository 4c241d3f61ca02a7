import numpy as np
import pytest
import safetensors.torch
from msgspec.structs import replace

from sheafmesh.config import apply_overrides
from sheafmesh.model.mlp import build_mlp_encoder
from sheafmesh.node.checkpoint import decode_private, restore_model
from sheafmesh.node.core import Node
from sheafmesh.storage.memory import MemoryStore
from tests.support import AUTHORITY, CONFIG, create_samples

SENSOR_CHANGES = [
    (("position",), ("radar", "position")),
    (("radar", "position"), ("position",)),
    (("radar", "position"), ("position", "radar")),
]


def start_node(store, sensors, **fields):
    """Return a node with samples, which boots in round 5."""
    config = replace(CONFIG, sensors=sensors, **fields)
    unix_time = config.fleet.epoch_unix_seconds + 5.1 * config.fleet.round_seconds
    node = Node(config, AUTHORITY.issue_identity(config.id), store.load_checkpoint(), bytes(8), 0.0, unix_time)
    node.add_samples(create_samples(50)[1])
    return config, node


def commit_round(store, node):
    """Commit a trained round. A frozen stored model has a commit of its own first."""
    now = 0.8 * CONFIG.fleet.round_seconds
    if commit := node.take_commit(now):
        store.write_commit(commit)
        node.finish_commit(now)
        # A node whose round numbers lead mesh time skips some rounds.
        now = max(now + CONFIG.fleet.round_seconds, node._rounds.next_round_seconds + now)
    node.finish_job(node.take_job(now)(), now)
    store.write_commit(node.take_commit(now))
    node.finish_commit(now)


@pytest.mark.parametrize(("old_sensors", "new_sensors"), SENSOR_CHANGES, ids=["added", "removed", "reordered"])
def test_node_restarts_with_other_sensors_and_serves_under_a_new_round(old_sensors, new_sensors):
    store = MemoryStore()
    _, old_node = start_node(store, old_sensors)
    commit_round(store, old_node)
    old_rows = dict(zip(old_sensors, old_node.served.model.private["fusion"], strict=True))

    config, node = start_node(store, new_sensors)

    assert node.served is None
    is_added = len(new_sensors) > len(old_sensors)
    if not is_added:
        with pytest.raises(ValueError, match="has sensors"):
            restore_model(config, store.load_checkpoint())
    fusion = decode_private(config, store.load_checkpoint().records)["fusion"]
    for sensor, row in zip(new_sensors, fusion, strict=True):
        np.testing.assert_array_equal(row, old_rows.get(sensor, 0))
    commit_round(store, node)
    assert node.served.round > old_node.served.round
    assert tuple(restore_model(config, store.load_checkpoint()).encoders) == (old_sensors if is_added else new_sensors)


def test_previous_encoder_needs_its_weights_file_unless_the_rollout_is_immediate(tmp_path):
    store, radar, path = MemoryStore(), CONFIG.fleet.encoders["radar"], tmp_path / "radar.safetensors"
    module = build_mlp_encoder(radar.input_shape, CONFIG.fleet.embedding_size, **radar.arguments)
    safetensors.torch.save_file(module.state_dict(), path)
    fleet = replace(CONFIG.fleet, encoders={"radar": replace(radar, pretrained_weights=str(path))})
    commit_round(store, start_node(store, ("radar",), fleet=fleet)[1])
    assert start_node(store, ("radar",))[1].get_status(0.0).rollout.sensors == ("radar",)
    path.unlink()

    with pytest.raises(ValueError, match=r"cannot build the earlier radar encoder.*encoder\.rollout=immediate"):
        start_node(store, ("radar",))
    _, node = start_node(store, ("radar",), settings=apply_overrides(CONFIG.settings, ["encoder.rollout=immediate"]))
    commit_round(store, node)
    assert node.served.model.config is None
