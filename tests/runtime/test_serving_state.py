"""What a node reports about a model that serves only some of its tasks or sensors, or that does not serve yet."""

import json
from contextlib import contextmanager

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import Peer
from sheafmesh.node.readiness import Readiness
from sheafmesh.runtime.evaluation import load_durable_model
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.types import Commit, SampleBatch
from tests.node.lone_node import LONE_CONFIG, LoneNode, change_fleet
from tests.runtime.support import NodeProcess, build_config, find_free_address
from tests.runtime.test_model_routes import replace_radar_encoder, restart_node
from tests.support import create_samples


@pytest.fixture(scope="module")
def extended_node(tmp_path_factory):
    with start_extended_node(tmp_path_factory.mktemp("node")) as node:
        yield node


@contextmanager
def start_extended_node(directory):
    """A node with only beam labels, in the rollout of a radar of which it has no readings."""
    with NodeProcess(build_config(directory, sensors=("position",))) as node:
        sample_ids, batch = create_samples(100)
        node.client.add_samples(
            sample_ids, SampleBatch({"position": batch.inputs["position"]}, {"beam": batch.labels["beam"]})
        )
        node.wait_until_ready()
        restart_node(node, sensors=("radar", "position"))
        yield node


def test_ready_metric_is_0_while_a_task_has_no_model(extended_node):
    assert extended_node.send_request("GET", "/v2/health/ready")[0] == 503
    assert b"\nsheafmesh_ready 0" in extended_node.send_request("GET", "/metrics")[1]
    assert extended_node.client.get_status()["unavailable_tasks"] == ["blockage"]


def test_row_with_only_an_added_sensor_counts_as_a_prior_row(extended_node):
    inputs = create_samples(3)[1].inputs
    inputs["position"][1:] = np.nan
    tensors = [
        {"name": name, "shape": rows.shape, "datatype": "FP32", "parameters": {"binary_data_size": rows.nbytes}}
        for name, rows in inputs.items()
    ]
    header = json.dumps({"inputs": tensors}).encode()
    body = header + b"".join(rows.tobytes() for rows in inputs.values())

    _, answer = extended_node.send_request(
        "POST", "/v2/models/beam/infer", body, {"Inference-Header-Content-Length": str(len(header))}
    )

    assert json.loads(answer)["parameters"]["prior_row_count"] == 2


def test_model_of_a_node_that_is_catching_up_is_not_exported(tmp_path):
    config = replace(LONE_CONFIG, data_directory=str(tmp_path), peers=(Peer(id="absent", address="absent.invalid:1"),))
    lone = LoneNode(change_fleet(config, epoch_unix_seconds=-3600.0))
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(Readiness, "is_catching_up", True)
        assert not lone.run_rounds(10)
    checkpoint = lone.store.load_checkpoint()
    with DiskStore(lone.config) as store:
        store.write_commit(Commit(checkpoint.round, dict(checkpoint.records), ()))

    with pytest.raises(ValueError, match="serves no model"):
        load_durable_model(lone.config)


def test_promotion_without_readings_of_the_added_sensor_ends_the_rollout_and_ignores_it(tmp_path):
    with start_extended_node(tmp_path) as node:
        node.client.finish_rollout()

        assert node.client.get_status()["rollout"] is None
        node.client.pin_model()
        inputs = create_samples(3)[1].inputs
        expected = node.client.predict("beam", {"position": inputs["position"]})[1]
        np.testing.assert_allclose(node.client.predict("beam", inputs)[1], expected, atol=1e-5)


def test_promotion_during_the_catch_up_is_answered_when_the_rollout_has_ended(tmp_path):
    with NodeProcess(build_config(tmp_path)) as node:
        node.train_model()
        absent_peer = Peer(id="node-b", address=find_free_address())
        restart_node(node, fleet=replace_radar_encoder(node.config.fleet), peers=(absent_peer,))

        node.client.finish_rollout()

        assert node.client.get_status()["rollout"] is None
