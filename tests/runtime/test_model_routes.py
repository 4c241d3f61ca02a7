"""Pins and rollouts on a running node."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import AdapterDefinition, InputError
from sheafmesh.migrations.models import upgrade_checkpoint
from sheafmesh.mixture.records import decode_selection
from sheafmesh.model.predictor import Predictor
from sheafmesh.runtime.client import NodeRequestError
from sheafmesh.runtime.daemon.model_archive import ModelArchive, select_rounds
from sheafmesh.runtime.evaluation import load_durable_model, load_validation_samples
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import Checkpoint, SampleBatch, SampleSelection
from tests.runtime.support import NodeProcess, build_config, wait_until
from tests.support import create_samples

TEST_SAMPLES = create_samples(200, seed=9)[1]
PROGRAM_TOLERANCE = 1e-4  # The server accepts a program that is this close to PyTorch, over the largest result.


def predict_beams(node):
    return node.client.predict("beam", TEST_SAMPLES.inputs)


def compute_accuracy(scores):
    return np.mean(scores.argmax(axis=1) == TEST_SAMPLES.labels["beam"].argmax(axis=1))


def wait_for_status(node, **fields):
    wait_until(lambda: fields.items() <= node.client.get_status().items())


def restart_node(node, **fields):
    node.kill_process()
    node.config = replace(node.config, **fields)
    node.start_process()
    node.wait_until_ready()


def replace_radar_encoder(fleet):
    radar = replace(fleet.encoders["radar"], arguments={"hidden_sizes": [2]})
    return replace(fleet, encoders=fleet.encoders | {"radar": radar})


@pytest.fixture
def node(tmp_path):
    with NodeProcess(build_config(tmp_path)) as node:
        node.train_model()
        yield node


def test_earlier_model_serves_under_advancing_rounds_through_a_kill_and_a_new_encoder(node):
    (saved, *_) = wait_until(lambda: node.client.list_models()["models"])
    sample_ids, batch = create_samples(600, seed=1)
    node.client.add_samples(sample_ids, SampleBatch(batch.inputs, {"beam": batch.labels["beam"][:, ::-1]}))
    wait_until(lambda: compute_accuracy(predict_beams(node)[1]) < 0.5)

    assert node.client.pin_model(saved["round"]) == saved["round"]
    assert node.client.get_status()["pinned_round"] == saved["round"]
    first_round, scores = predict_beams(node)
    assert compute_accuracy(scores) > 0.8

    node.client.pin_model()
    restart_node(node, fleet=replace_radar_encoder(node.config.fleet))
    wait_until(lambda: predict_beams(node)[0] >= first_round + 3)
    np.testing.assert_array_equal(predict_beams(node)[1], scores)
    durable_scores = Predictor(node.config).predict(load_durable_model(node.config)[1], "beam", TEST_SAMPLES.inputs)
    np.testing.assert_allclose(durable_scores, scores, atol=PROGRAM_TOLERANCE * np.abs(scores).max())
    assert f"sheafmesh_pinned_round {saved['round']}".encode() in node.send_request("GET", "/metrics")[1]

    node.client.remove_pin()
    restart_node(node)
    assert node.client.get_status()["pinned_round"] is None
    assert compute_accuracy(predict_beams(node)[1]) < 0.5


def test_bad_requests_change_nothing(node):
    for body, message in ((b'{"round": 123456789}', b"no such model"), (b'{"round": "x"}', b"round"), (b"{", b"JSON")):
        status, answer = node.send_request("PUT", "/v1/models/pin", body)
        assert (status, message in answer) == (400, True), answer
    assert node.send_request("POST", "/v1/models/promote")[0] == 409
    assert node.client.list_models()["pinned_round"] is None


def test_acknowledged_pin_is_the_durable_model_after_a_kill(node):
    pinned_round = node.client.pin_model()
    scores = predict_beams(node)[1]
    node.kill_process()

    with open_reader(node.config.data_directory) as reader:
        assert decode_selection(reader.load_checkpoint().records).pinned_round == pinned_round
    durable_scores = Predictor(node.config).predict(load_durable_model(node.config)[1], "beam", TEST_SAMPLES.inputs)
    np.testing.assert_allclose(durable_scores, scores, atol=PROGRAM_TOLERANCE * np.abs(scores).max())


def test_pinned_model_does_not_serve_behind_another_adapter(node):
    (saved, *_) = wait_until(lambda: node.client.list_models()["models"])
    node.client.pin_model()
    node.kill_process()
    adapter = AdapterDefinition(input_shape=node.config.get_input_shape("position"), arguments={"offset": -10.0})
    node.config = replace(node.config, adapters={"position": adapter})
    node.start_process()
    wait_until(lambda: node.client.get_status()["counters"].get("commits"))

    with pytest.raises(NodeRequestError, match="503"):
        predict_beams(node)
    with pytest.raises(ValueError, match=r"adapters\.position has changed"):
        load_durable_model(node.config)
    node.client.remove_pin()
    node.wait_until_ready()
    with pytest.raises(NodeRequestError, match=r"400.*adapters\.position has changed"):
        node.client.pin_model(saved["round"])


@pytest.mark.parametrize("is_deletion", [True, False], ids=["deletion", "relabelling"])
@pytest.mark.parametrize("state", ["running", "stopped", "killed_after_the_transaction"])
def test_correction_erases_the_sketches_in_saved_models(node, state, is_deletion):
    (entry, *_) = wait_until(lambda: node.client.list_models()["models"])
    archive = ModelArchive(node.config)

    def list_kernel_keys():
        return [key for key in archive.load_model(entry["round"], None).model.private if key.startswith("kernel/")]

    assert list_kernel_keys()
    selection = SampleSelection(ids=(node.client.list_samples(SampleSelection())[0]["id"],))
    labels = {"beam": np.ones_like(TEST_SAMPLES.labels["beam"][:1])}
    if state != "running":
        node.kill_process()
    with DiskStore(node.config) if state == "killed_after_the_transaction" else open_node(node.config) as target:
        assert (target.delete_samples(selection) if is_deletion else target.relabel_samples(selection.ids, labels)) == 1
    if state == "killed_after_the_transaction":
        node.start_process()
        wait_until(lambda: node.client.get_status()["counters"].get("commits"))

    assert not list_kernel_keys()
    assert archive.list_models()[0].unix_time == entry["unix_time"]
    model = archive.load_model(entry["round"], None).model
    assert compute_accuracy(Predictor(node.config).predict(model, "beam", TEST_SAMPLES.inputs)) > 0.8


def test_damaged_pin_of_an_earlier_release_is_reported(tmp_path):
    config = build_config(tmp_path)
    path = Path(config.data_directory, "pinned.model")
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(b"not a model")

    with pytest.raises(ValueError, match=r"damaged; delete .*pinned\.model"):
        upgrade_checkpoint(config, Checkpoint(1, {"definition": b""}))


def test_validation_file_gives_the_status_score(tmp_path):
    labels = TEST_SAMPLES.labels["beam"].copy()
    labels[100:] = labels[100:, ::-1]
    np.savez(path := tmp_path / "validation.npz", **TEST_SAMPLES.inputs, beam=labels)
    with NodeProcess(build_config(tmp_path, validation_file=str(path))) as node:
        node.train_model()
        score = node.client.get_status()["task_scores"]["beam"]

    assert score["row_count"] == 200
    assert 40 < score["metrics"]["top_1"] < 60


def test_validation_file_without_labels_is_refused(tmp_path):
    np.savez(path := tmp_path / "validation.npz", **TEST_SAMPLES.inputs)

    with pytest.raises(InputError, match=r"validation_file.*label"):
        load_validation_samples(build_config(tmp_path), str(path))


def test_added_sensor_is_ignored_until_the_rollout_ends(tmp_path):
    with NodeProcess(build_config(tmp_path, sensors=("position",))) as node:
        sample_ids, batch = create_samples(100)
        node.client.add_samples(sample_ids, SampleBatch({"position": batch.inputs["position"]}, batch.labels))
        node.wait_until_ready()
        restart_node(node, sensors=("radar", "position"))
        radar = {"radar": TEST_SAMPLES.inputs["radar"]}

        assert compute_accuracy(predict_beams(node)[1]) > 0.8
        with pytest.raises(NodeRequestError, match=r"503.*takes only position"):
            node.client.predict("beam", radar)

        node.client.add_samples(*create_samples(100, seed=1))
        node.client.finish_rollout()
        wait_for_status(node, rollout=None)
        assert wait_until(lambda: compute_accuracy(node.client.predict("beam", radar)[1]) > 0.8)
        assert node.client.get_status()["sample_count"] == 200


def test_archive_keeps_models_of_all_ages():
    rounds = []
    for round_number in range(0, 300_000, 30):
        rounds = select_rounds([*rounds, round_number], 12)
    ages = rounds[-1] - np.array(rounds[:-1])

    assert len(rounds) == 12
    assert ages[-1] <= 120
    assert (ages[:-1] / ages[1:]).max() < 8
