"""A fleet that release 0.1.0 enrolled and trained opens whole. Never regenerate its archive with a later release."""

import shutil
from contextlib import ExitStack

import numpy as np
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from sheafmesh.cli import app
from sheafmesh.config import TaskDefinition
from sheafmesh.data.held_out import HELD_OUT_RECORD, HeldOutState
from sheafmesh.data.loading import load_training_samples
from sheafmesh.migrations.database import open_store, open_store_reader
from sheafmesh.migrations.models import upgrade_checkpoint
from sheafmesh.model.kernel_head import has_kernel_head
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.trainer import Trainer
from sheafmesh.node.checkpoint import restore_model
from sheafmesh.storage.types import SampleSelection
from tests.compatibility import samples
from tests.runtime.support import NodeProcess, find_free_address, wait_until
from tests.storage.old_formats import validate_repeated_samples

TEST_ARRAYS = samples.load_test_arrays()
TEST_INPUTS = {sensor: TEST_ARRAYS[sensor].astype(np.float32) for sensor in ("position", "radar")}


@pytest.mark.parametrize("node_id", samples.NODE_IDS)
@pytest.mark.parametrize("open_database", [open_store, open_store_reader], ids=["rw", "ro"])
def test_samples_and_model_are_unchanged(nodes, node_id, open_database):
    config, expected = nodes[node_id]
    with open_database(config) as store:
        checkpoint, sample_ids, batch = store.load_checkpoint(), store.load_sample_ids(), store.load_samples()

    assert (checkpoint.round, sample_ids) == (expected["round"], expected["sample_ids"])
    arrays = samples.load_node_arrays(node_id)
    arrays["beam"] /= arrays["beam"].max(axis=1, keepdims=True)
    for name, values in {**batch.inputs, **batch.labels}.items():
        np.testing.assert_allclose(values, arrays[name], rtol=1e-6)
    assert {*batch.inputs, *batch.labels} == {*config.sensors, *config.tasks}
    model = restore_model(config, upgrade_checkpoint(config, checkpoint))
    for sensor, expected_scores in expected["first_scores"].items():
        scores = Predictor(config).predict(model, "beam", {sensor: TEST_INPUTS[sensor][:4]})
        np.testing.assert_allclose(scores, expected_scores, atol=1e-4)


@pytest.mark.parametrize("node_id", samples.NODE_IDS)
def test_first_fits_with_kernel_heads_keep_the_accuracy_of_the_stored_model(nodes, node_id):
    config, expected = nodes[node_id]
    with open_store_reader(config) as reader:
        checkpoint, batch = reader.load_checkpoint(), load_training_samples(config, reader)
    model, trainer = restore_model(config, upgrade_checkpoint(config, checkpoint, batch)), Trainer(config, 0)
    trainer.add_samples(batch)

    for _ in range(5):
        model = trainer.train_round(model.encoders, model.private, None).model
        scores = Predictor(config).predict(model, "beam", TEST_INPUTS)

        assert has_kernel_head(model.private)
        assert samples.compute_accuracy(scores, TEST_ARRAYS) >= expected["accuracy"] - 2


def test_only_samples_that_never_trained_stay_held_out(nodes, release):
    config, _ = nodes["roof"]
    with open_store_reader(config) as reader:
        checkpoint, batch = reader.load_checkpoint(), load_training_samples(config, reader)

    state = HeldOutState.decode_record(upgrade_checkpoint(config, checkpoint, batch).records[HELD_OUT_RECORD])

    expected_rows = [] if release == "0.1.0" else [11, 17, 26, 39, 58, 59, 87, 88, 89]
    assert np.flatnonzero(state.find_rows(batch.sequences)).tolist() == expected_rows
    assert state.next_sequence == batch.sequences[-1] + 1


@pytest.mark.parametrize("node_id", ["roof", "pole"], ids=["given ids", "derived ids"])
def test_repeated_ingest_adds_nothing(nodes, node_id, tmp_path):
    np.savez(tmp_path / "samples.npz", **samples.load_node_arrays(node_id))
    paths = tmp_path / "nodes" / node_id / "node.toml", tmp_path / "samples.npz"
    arguments = ["ingest", *map(str, paths)]
    if node_id == "pole":
        assert "--equal-rows=skip" in CliRunner().invoke(app, arguments).output
        arguments.append("--equal-rows=skip")
    output = CliRunner().invoke(app, arguments, catch_exceptions=False).output

    assert "Stored 0 samples" in output
    assert "120 were already there" in CliRunner().invoke(app, arguments[:3]).output


def test_upgraded_fleet_and_a_wiped_node_keep_their_accuracy(nodes):
    addresses = {node_id: find_free_address() for node_id in nodes}
    shutil.rmtree(nodes["pole"][0].data_directory)
    with ExitStack() as stack:
        processes = {}
        for node_id, (config, _) in nodes.items():
            peers = tuple(replace(peer, address=addresses[peer.id]) for peer in config.peers)
            config = replace(config, listen_address=addresses[node_id], http_address=addresses[node_id], peers=peers)
            processes[node_id] = stack.enter_context(NodeProcess(config))
        with open_store_reader(nodes["roof"][0]) as reader:
            processes["pole"].client.add_samples(reader.load_sample_ids(), reader.load_samples())
        for process in processes.values():
            process.wait_until_ready()
        client = processes["pole"].client
        last_round = client.get_status()["round"] + 16
        wait_until(lambda: client.get_status()["round"] >= last_round)
        scores = {node_id: process.client.predict("beam", TEST_INPUTS)[1] for node_id, process in processes.items()}

    for node_id, source_id in (("roof", "roof"), ("bus", "bus"), ("pole", "roof")):
        assert samples.compute_accuracy(scores[node_id], TEST_ARRAYS) >= nodes[source_id][1]["accuracy"] - 2, node_id


@pytest.mark.parametrize("node_id", ["roof", "pole"], ids=["given ids", "derived ids"])
def test_rows_with_a_new_task_are_the_samples_of_that_release(nodes, node_id):
    config, expected = nodes[node_id]
    tasks = {**config.fleet.tasks, "speed": TaskDefinition(factory="regression")}
    config = replace(config, fleet=replace(config.fleet, tasks=tasks), tasks=tuple(tasks))
    arrays = samples.load_node_arrays(node_id) | {"speed": np.ones(120)}
    with open_store(config) as store:
        store.delete_samples(SampleSelection(ids=expected["sample_ids"][:20]))
        receipt = store.add_samples(*validate_repeated_samples(config, arrays))
    assert (receipt.sample_count, receipt.extended_count, receipt.previously_deleted_count) == (100, 100, 20)
