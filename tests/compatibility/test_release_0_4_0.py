"""A fleet that release 0.4.0 enrolled and trained passes the checks of release 0.1.0. Never regenerate its archive."""

import json
import tarfile
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import load_node_config
from sheafmesh.migrations.fleets import upgrade_config
from sheafmesh.model.predictor import Predictor
from sheafmesh.runtime.evaluation import load_durable_model
from sheafmesh.runtime.fleet.upgrade import upgrade_directory
from tests.compatibility import samples
from tests.compatibility.test_release_0_1_0 import (
    TEST_ARRAYS,
    TEST_INPUTS,
    test_only_samples_that_never_trained_stay_held_out,
    test_repeated_ingest_adds_nothing,
    test_rows_with_a_new_task_are_the_samples_of_that_release,
    test_samples_and_model_are_unchanged,
    test_upgraded_fleet_and_a_wiped_node_keep_their_accuracy,
)
from tests.runtime.support import NodeProcess, find_free_address, wait_until

__all__ = [
    "test_only_samples_that_never_trained_stay_held_out",
    "test_repeated_ingest_adds_nothing",
    "test_rows_with_a_new_task_are_the_samples_of_that_release",
    "test_samples_and_model_are_unchanged",
    "test_upgraded_fleet_and_a_wiped_node_keep_their_accuracy",
]


@pytest.fixture
def release():
    return "0.4.0"


@pytest.fixture(params=[False, True], ids=["earlier files", "converted files"])
def changed_node(request, node_id, tmp_path):
    """A node in an open rollout to a worse radar encoder, and what 0.4.0 read from it. `pole` is also pinned."""
    with tarfile.open(Path(__file__).with_name("release-0.4.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    directory = tmp_path / "changed" / node_id
    if request.param:
        assert len(upgrade_directory(directory, {})) == 2
    return load_node_config(directory / "node.toml"), json.loads((directory / "expected.json").read_text())


@pytest.mark.parametrize("node_id", samples.NODE_IDS)
def test_model_of_an_open_rollout_or_a_pin_is_unchanged(changed_node):
    config, expected = upgrade_config(changed_node[0]), changed_node[1]

    round_number, model = load_durable_model(config)

    assert round_number == expected["round"]
    for sensor, expected_scores in expected["first_scores"].items():
        scores = Predictor(config).predict(model, "beam", {sensor: TEST_INPUTS[sensor][:4]})
        np.testing.assert_allclose(scores, expected_scores, atol=1e-4)
    accuracy = samples.compute_accuracy(Predictor(config).predict(model, "beam", TEST_INPUTS), TEST_ARRAYS)
    assert accuracy == pytest.approx(expected["accuracy"], abs=0.25)


@pytest.mark.parametrize("node_id", ["roof", "pole"])
def test_node_keeps_its_rollout_and_its_pin_through_two_starts(changed_node, node_id):
    (config, expected), address = changed_node, find_free_address()
    config = replace(config, listen_address=address, http_address=address, peers=())
    for _ in range(2):
        with NodeProcess(config) as process:
            process.wait_until_ready()
            last_round = process.client.get_status()["round"] + 3
            wait_until(lambda: process.client.get_status()["round"] >= last_round)  # noqa: B023
            status, scores = process.client.get_status(), process.client.predict("beam", TEST_INPUTS)[1]
            radar_scores = process.client.predict("beam", {"radar": TEST_INPUTS["radar"][:4]})[1]

        assert status["rollout"] is not None
        assert (status["pinned_round"] is not None) == (node_id == "pole")
        assert samples.compute_accuracy(scores, TEST_ARRAYS) >= expected["accuracy"] - 2
        if node_id == "pole":
            np.testing.assert_allclose(radar_scores, expected["first_scores"]["radar"], atol=1e-4)
