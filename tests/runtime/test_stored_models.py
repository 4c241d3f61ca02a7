"""Pinned, retained and saved models outlive the files, the paths and the samples with which they were stored."""

import shutil
import zlib
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import safetensors.torch
from msgspec.structs import replace

from sheafmesh.config import AdapterDefinition
from sheafmesh.config.loading import list_earlier_fleet_paths, load_fleet_definition
from sheafmesh.migrations.early_records import PIN_FILENAME
from sheafmesh.mixture.records import PINNED_RECORD
from sheafmesh.model.mlp import build_mlp_encoder
from sheafmesh.node.definition import compute_encoder_digests, describe_model
from sheafmesh.runtime.daemon.model_archive import LIMITS
from sheafmesh.runtime.daemon.weights_copies import update_weights_copies
from sheafmesh.runtime.evaluation import load_durable_model
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.types import Commit
from tests.node.lone_node import change_encoder
from tests.runtime.support import NodeProcess, build_config, wait_until
from tests.runtime.test_model_routes import predict_beams, restart_node
from tests.support import BEAM_COUNT


def build_pretrained_config(directory):
    config = build_config(directory, identity_file=str(directory / "identity.key"))
    return change_encoder(config, "radar", pretrained_weights=str(directory / "radar.safetensors"))


def save_pretrained_weights(config):
    radar = config.fleet.encoders["radar"]
    module = build_mlp_encoder(radar.input_shape, config.fleet.embedding_size, **radar.arguments)
    safetensors.torch.save_file(module.state_dict(), radar.pretrained_weights)
    return Path(radar.pretrained_weights)


@pytest.fixture
def pinned_node(tmp_path):
    (directory := tmp_path / "first").mkdir()
    save_pretrained_weights(config := build_pretrained_config(directory))
    with NodeProcess(config) as node:
        node.train_model()
        node.client.pin_model()
        yield node


def test_pin_outlives_its_weights_file(pinned_node, tmp_path):
    scores = predict_beams(pinned_node)[1]
    (tmp_path / "first" / "radar.safetensors").unlink()

    restart_node(pinned_node, fleet=change_encoder(pinned_node.config, "radar", pretrained_weights=None).fleet)

    np.testing.assert_array_equal(predict_beams(pinned_node)[1], scores)


@pytest.mark.parametrize("has_copies", [True, False], ids=["current", "release_0_3_0"])
def test_pin_moves_with_the_node_directory(pinned_node, tmp_path, has_copies):
    scores = predict_beams(pinned_node)[1]
    pinned_node.kill_process()
    for path in () if has_copies else tmp_path.glob("first/data/*.safetensors"):
        path.unlink()
    pinned_node.config = build_pretrained_config((tmp_path / "first").rename(tmp_path / "second"))

    assert load_durable_model(pinned_node.config)[1].private
    with NodeProcess(pinned_node.config) as node:
        node.wait_until_ready()
        np.testing.assert_array_equal(predict_beams(node)[1], scores)


def test_rollout_keeps_the_replaced_definition_outside_the_data_directory(pinned_node, tmp_path):
    fleet = pinned_node.config.fleet

    restart_node(pinned_node, fleet=replace(fleet, seed=1))

    (path,) = list_earlier_fleet_paths(tmp_path / "first")
    assert compute_encoder_digests(load_fleet_definition(path)) == compute_encoder_digests(fleet)


def test_copy_that_no_model_needs_is_deleted(pinned_node):
    unused_path = Path(pinned_node.config.data_directory, "pretrained-0000000000000000.safetensors")
    unused_path.touch()

    restart_node(pinned_node)

    assert not unused_path.exists()
    assert len(list(unused_path.parent.glob("*.safetensors"))) == 1


def test_unusable_pin_of_an_earlier_release_refuses_predictions_until_it_is_removed(pinned_node):
    pinned_node.kill_process()
    with DiskStore(pinned_node.config) as store:
        checkpoint = store.load_checkpoint()
        store.write_commit(Commit(checkpoint.round + 1, {"selection": None, "serving": None, PINNED_RECORD: None}, ()))
    record = checkpoint.records[PINNED_RECORD]
    Path(pinned_node.config.data_directory, PIN_FILENAME).write_bytes(zlib.crc32(record).to_bytes(4) + record)
    adapters = {"position": AdapterDefinition(input_shape=(2,), arguments={"offset": 0.5})}
    pinned_node.config = replace(pinned_node.config, adapters=adapters)
    for _ in range(2):
        pinned_node.kill_process()
        pinned_node.start_process()
        wait_until(lambda: pinned_node.client.get_status()["counters"].get("commits"))
        status = pinned_node.client.get_status()
        assert (status["is_ready"], status["pinned_round"] is None) == (False, False)

    pinned_node.client.remove_pin()

    assert pinned_node.client.get_status()["is_ready"]


def test_models_are_saved_under_a_steady_stream_of_corrections(tmp_path):
    with NodeProcess(build_config(tmp_path)) as node:
        node.train_model()
        due_round = wait_until(lambda: node.client.list_models()["models"])[-1]["round"] + LIMITS.interval_rounds
        labels = np.eye(BEAM_COUNT, dtype=np.float32)
        while (saved_round := node.client.list_models()["models"][-1]["round"]) < due_round:
            labels = np.roll(labels, 1, axis=0)
            node.client.relabel_samples(["0-0"], {"beam": labels[:1]})
            assert node.client.get_status()["round"] < due_round + 2 * LIMITS.interval_rounds

        assert saved_round < due_round + LIMITS.interval_rounds


@pytest.mark.parametrize(("free_fraction", "copy_count"), [(1.1, 0), (1.6, 1)])
def test_copy_of_a_weights_file_leaves_half_of_its_size_free(tmp_path, monkeypatch, free_fraction, copy_count):
    config = build_pretrained_config(tmp_path)
    free_bytes = free_fraction * save_pretrained_weights(config).stat().st_size
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free_bytes))
    (directory := Path(config.data_directory)).mkdir()

    update_weights_copies(config, [describe_model(config, compute_encoder_digests(config.fleet))], list)

    assert len(list(directory.iterdir())) == copy_count
