"""A fleet that release 0.5.0 enrolled, trained and published to opens whole. Never regenerate its archive."""

import json
import shutil
import subprocess
import sys
import tarfile
import tomllib
from pathlib import Path

import numpy as np
import pytest
import tomli_w
from msgspec.structs import replace
from typer.testing import CliRunner

from sheafmesh.cli import app
from sheafmesh.config import load_node_config
from sheafmesh.mesh.identity import Authority
from sheafmesh.migrations.database import open_store
from sheafmesh.migrations.fleets import upgrade_config
from sheafmesh.model.predictor import Predictor
from sheafmesh.runtime.client import create_client
from sheafmesh.runtime.evaluation import load_durable_model
from sheafmesh.runtime.keys import write_private_file
from tests.compatibility import samples
from tests.compatibility.test_release_0_1_0 import TEST_ARRAYS, TEST_INPUTS, test_samples_and_model_are_unchanged
from tests.runtime.support import NodeProcess, find_free_address, wait_until

__all__ = ["test_samples_and_model_are_unchanged"]

PUBLISHED_BUDGET_BYTES = 70_000


@pytest.fixture
def release():
    return "0.5.0"


@pytest.fixture
def root(tmp_path, release):
    with tarfile.open(Path(__file__).with_name(f"release-{release}.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path


def assert_model_is_unchanged(config, expected_path):
    expected, (round_number, model) = json.loads(expected_path.read_text()), load_durable_model(config)
    assert round_number == expected["round"]
    for sensor, expected_scores in expected["first_scores"].items():
        scores = Predictor(config).predict(model, "beam", {sensor: TEST_INPUTS[sensor][:4]})
        np.testing.assert_allclose(scores, expected_scores, atol=1e-4)
    with open_store(config) as store:
        assert store.load_sample_ids() == expected["sample_ids"]


def load_unlinked_config(directory):
    """Return the node's configuration with a free address and no peers."""
    address = find_free_address()
    return replace(load_node_config(directory / "node.toml"), listen_address=address, http_address=address, peers=())


@pytest.mark.parametrize("node_id", samples.NODE_IDS)
def test_applied_manifest_still_replaces_the_files(nodes, node_id):
    config = nodes[node_id][0]

    assert (config.fleet.budget_bytes, bool(config.is_mobile)) == (PUBLISHED_BUDGET_BYTES, node_id == "pole")


@pytest.mark.parametrize("node_id", samples.NODE_IDS)
def test_model_of_an_open_canary_or_a_pin_is_unchanged(root, node_id):
    directory = root / "changed" / "nodes" / node_id
    config = upgrade_config(load_node_config(directory / "node.toml"))

    assert config.fleet.encoders["radar"].arguments == {"hidden_sizes": [24 if node_id == "bus" else 1]}
    assert_model_is_unchanged(config, directory / "expected.json")


def test_backup_replaces_the_data_directory(root):
    config = upgrade_config(load_node_config(root / "nodes" / "roof" / "node.toml"))
    shutil.rmtree(config.data_directory)
    shutil.move(root / "backup" / "data", config.data_directory)

    assert_model_is_unchanged(config, root / "backup" / "expected.json")


@pytest.mark.parametrize("node_id", ["roof", "pole"], ids=["given ids", "derived ids"])
def test_repeated_ingest_undoes_no_correction(root, node_id):
    config_path = root / "corrected" / node_id / "node.toml"
    np.savez(root / "samples.npz", **samples.load_node_arrays(node_id))
    # The node's directory and the file had other paths.
    options = ["--installed", *["--equal-rows=skip"] * (node_id == "pole")]

    result = CliRunner().invoke(app, ["ingest", str(config_path), str(root / "samples.npz"), *options])

    assert result.exit_code == 0, result.output
    with open_store(load_node_config(config_path)) as store:
        beams = store.load_samples().labels["beam"].argmax(axis=1)
    expected = samples.load_node_arrays(node_id)["beam"].argmax(axis=1)
    expected[samples.REPLACED_BEAM_ROWS] = 0
    np.testing.assert_equal(beams, np.delete(expected, np.r_[samples.DELETED_ROWS, samples.PENDING_ROWS]))


@pytest.mark.parametrize(("state", "node_id"), [(".", "bus"), ("changed", "roof"), ("changed", "pole")])
def test_node_keeps_its_rollout_and_its_pin(root, state, node_id):
    directory = root / state / "nodes" / node_id
    expected = json.loads((directory / "expected.json").read_text())
    with NodeProcess(load_unlinked_config(directory)) as process:
        process.wait_until_ready()
        status, scores = process.client.get_status(), process.client.predict("beam", TEST_INPUTS)[1]

    assert (status["rollout"] is not None) == (state == "changed")
    assert (status["pinned_round"] is not None) == (node_id == "pole")
    assert samples.compute_accuracy(scores, TEST_ARRAYS) >= expected["accuracy"] - 5


def test_fleet_directory_publishes_to_a_node_that_keeps_the_earlier_changes(root):
    address, config_path = find_free_address(), root / "nodes" / "pole" / "node.toml"
    write_private_file(root / "operator" / "authority.key", bytes(32))
    table = tomllib.loads((path := root / "operator" / "fleet.toml").read_text())
    path.write_text(tomli_w.dumps(table | {"budget_bytes": PUBLISHED_BUDGET_BYTES + 1}))
    table = tomllib.loads(config_path.read_text()) | {"listen_address": address, "http_address": address, "peers": []}
    config_path.write_text(tomli_w.dumps(table))
    identity = Authority(bytes(32)).issue_identity("pole", bytes(32))
    write_private_file(config_path.with_name("identity.key"), identity.to_bytes())
    client = create_client(load_node_config(config_path))
    with subprocess.Popen([sys.executable, "-m", "sheafmesh", "node", config_path]) as process:
        try:
            wait_until(lambda: client.get_status()["is_ready"])
            result = CliRunner().invoke(app, ["publish", str(root / "operator"), "--via", str(config_path)])
            assert result.exit_code == 0, result.output
            wait_until(lambda: client.get_status()["manifest"]["applied_version"] == 2)
        finally:
            process.terminate()

    config = load_node_config(config_path)
    assert (config.fleet.budget_bytes, config.is_mobile) == (PUBLISHED_BUDGET_BYTES + 1, True)
