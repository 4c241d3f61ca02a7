"""Feedback by request id, and the outputs for a radio, on real node processes."""

import http.client
import json

import numpy as np
import pytest
import tritonclient.http as triton
from msgspec.structs import replace

from sheafmesh.config import Settings, StorageSettings
from sheafmesh.runtime.client import NodeRequestError, SampleSelection, encode_inference_request
from sheafmesh.runtime.http.tensors import JSON_LENGTH_HEADER, RequestDecoder, encode_inference_response
from sheafmesh.runtime.samples.batches import MAX_BODY_BYTES
from sheafmesh.serving.advice import describe_tasks
from tests.runtime.support import NodeProcess, build_config, wait_until
from tests.runtime.test_supervisor import SupervisedNode
from tests.support import CONFIG
from tests.tasks.test_partial_sweeps import create_sweeps

POSITIONS, POWERS = create_sweeps(400, 32)


def build_beam_config(directory):
    return build_config(directory, sensors=("position",), tasks=("beam",), beam_count=32)


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with NodeProcess(build_beam_config(tmp_path_factory.mktemp("node"))) as node:
        node.client.ingest({"position": POSITIONS, "beam": create_sweeps(400, 4)[1]})
        node.wait_until_ready()
        yield node


def get_error(function, *arguments, **options):
    with pytest.raises(NodeRequestError) as caught:
        function(*arguments, **options)
    return caught.value.status, str(caught.value)


def test_node_that_trained_on_partial_sweeps_picks_the_best_beam(node):
    positions, powers = create_sweeps(200, 32, seed=1)
    wait_until(lambda: node.client.evaluate({"position": positions, "beam": powers})["beam"]["top_3"] > 95)
    assert wait_until(lambda: node.client.get_status()["held_out_score"]) > 50


def test_feedback_is_durable_when_answered_and_starts_an_empty_node(tmp_path):
    with NodeProcess(build_beam_config(tmp_path)) as node:
        client = node.client
        for request_id in ("a", "b"):
            assert get_error(client.predict, "beam", {"position": POSITIONS[:100]}, request_id)[0] == 503
        sweeps = [{beam: row[beam] for beam in np.argsort(-row)[:8]} for row in POWERS[:99]]
        answer = client.send_feedback("a", {"beam": [*sweeps, None]})
        node.kill_process()
        node.start_process()
        samples = client.list_samples()
        assert [sample["id"] for sample in samples] == answer["sample_ids"]
        labels = np.array([sample["labels"]["beam"] for sample in samples], float)
        expected = create_sweeps(400, 8)[1][:99]
        np.testing.assert_allclose(10 * np.log10(labels), expected - np.nanmax(expected, 1, keepdims=True), atol=1e-4)
        assert get_error(client.send_feedback, "b", {"beam": POWERS[:100]})[0] == 404
        node.wait_until_ready()


def test_retry_stores_nothing_and_undoes_no_deletion(node):
    client = node.client
    client.predict("beam", {"position": POSITIONS[:2] + 0.001}, "retry")
    answers = [client.send_feedback("retry", {"beam": POWERS[:2]}) for _ in range(2)]
    assert [(answer["added_count"], answer["duplicate_count"]) for answer in answers] == [(2, 0), (0, 2)]
    status, message = get_error(client.send_feedback, "retry", {"beam": [None, 0]})
    assert (
        status,
        f"row 1: earlier feedback gave it another label; to replace that, relabel the sample "
        f"{answers[0]['sample_ids'][1]}" in message,
    ) == (409, True)
    client.delete_samples(SampleSelection(ids=answers[0]["sample_ids"]))
    assert client.send_feedback("retry", {"beam": POWERS[:2]})["previously_deleted_count"] == 2


def test_row_without_two_different_powers_counts_as_unusable(node):
    node.client.predict("beam", {"position": POSITIONS[:3]}, "flat")
    answer = node.client.send_feedback("flat", {"beam": [{1: -61}, {1: -70, 2: -70}, {1: -70, 2: -71}]})
    assert (answer["added_count"], answer["unusable_count"]) == (3, 2)
    node.client.delete_samples(SampleSelection(ids=answer["sample_ids"]))


def test_reused_id_is_refused(node):
    for row in range(2):
        node.client.predict("beam", {"position": POSITIONS[[row]]}, "reused")
    assert get_error(node.client.send_feedback, "reused", {"beam": [3]})[0] == 409


@pytest.mark.parametrize(
    ("fields", "status", "message"),
    [
        ({"id": "unknown"}, 404, "'unknown': no recent prediction request"),
        ({"id": 7}, 400, "id"),
        ({"labels": {}}, 400, "labels"),
        ({"labels": {"speed": [1, 2]}}, 400, "'speed' is not one of this node's tasks"),
        ({"labels": {"position": [[1, 2], [3, 4]]}}, 400, "'position' is not one of this node's tasks"),
        ({"labels": {"beam": [1]}}, 400, "1 items, expected one for each of the 2 request rows"),
        ({"labels": {"beam": [1, 32]}}, 400, "row 1: got 32"),
        ({"labels": {"beam": [{"1": -60}, {"32": -60}]}}, 400, "row 1: got the key '32'"),
        ({"labels": {"beam": [{"1": -60, "2": 3}, None]}}, 400, "power_unit"),
        ({"labels": {"beam": [{"1": "strong"}, None]}}, 400, "strong"),
        ({"labels": {"beam": [{"1": {"2": 3}}, [[1], 2]]}}, 400, "beam: row 0"),
        ({"labels": {"beam": [10**400, 1]}}, 400, "beam: row 0"),
        ({"labels": {"beam": [None, {}]}}, 400, "expected a label for at least one row"),
        ({"labels": {"beam": [{"1": "-61", "2": -70}, None]}}, 400, "got '-61' for the index 1"),
        ({"labels": {"beam": [True, 1]}}, 400, "row 0: got true"),
        ({"labels": {"beam": 3}}, 400, "labels.beam = 3: expected a list"),
        ({"powers": []}, 400, "powers"),
    ],
)
def test_bad_feedback_is_named_and_stores_nothing(node, fields, status, message):
    node.client.predict("beam", {"position": POSITIONS[:2]}, "bad")
    sample_count = len(node.client.list_samples())
    answer = node.send_request("POST", "/v1/feedback", json.dumps({"id": "bad", "labels": {"beam": [1, 2]}, **fields}))
    assert (answer[0], len(node.client.list_samples())) == (status, sample_count)
    assert message in json.loads(answer[1])["error"]


def test_only_sweeps_with_the_best_beam_calibrate_the_sets(tmp_path):
    with NodeProcess(build_beam_config(tmp_path)) as node:
        client, inputs = node.client, {"position": POSITIONS[:18]}
        client.ingest({"position": POSITIONS[100:], "beam": POWERS[100:]})
        node.wait_until_ready()
        partial = create_sweeps(400, 4)[1]
        for request_id, labels in [("partial", partial[:18]), ("full", POWERS[:18]), ("full", POWERS[:18])]:
            client.advise_beams("beam", inputs, request_id)
            client.send_feedback(request_id, {"beam": labels})
            assert client.advise_beams("beam", inputs).beam_set.all()
        client.advise_beams("beam", {"position": POSITIONS[18:100]}, "strongest")
        client.send_feedback("strongest", {"beam": partial[18:100]}, includes_best_beam=True)
        positions, powers = create_sweeps(300, 32, seed=1)
        advice = client.advise_beams("beam", {"position": positions}, tolerance_db=0)
        assert advice.beam_set[np.arange(300), powers.argmax(axis=1)].mean() > 0.85
        assert advice.beam_set.sum(axis=1).max() < 16


def test_readings_are_out_of_distribution_until_they_have_trained(node):
    client, distant = node.client, POSITIONS[:60] + 50
    advice = client.advise_beams("beam", {"position": [[0, 0.7], [50, 50.7], [np.nan, 0]]})
    assert advice.is_out_of_distribution.tolist() == [False, True, True]
    client.advise_beams("beam", {"position": distant}, "distant")
    sample_ids = client.send_feedback("distant", {"beam": POWERS[:60]})["sample_ids"]
    wait_until(lambda: not client.advise_beams("beam", {"position": distant}).is_out_of_distribution.any())
    client.delete_samples(SampleSelection(ids=sample_ids))
    wait_until(lambda: client.advise_beams("beam", {"position": distant}).is_out_of_distribution.all())


@pytest.mark.parametrize("is_binary", [False, True])
def test_standard_client_gets_the_requested_outputs(node, is_binary):
    position = triton.InferInput("position", [2, 2], "FP32").set_data_from_numpy(POSITIONS[:2].astype(np.float32))
    names = ("is_out_of_distribution", "sweep_beams", "scores", "beam_set")
    outputs = [triton.InferRequestedOutput(name, is_binary != (name == "scores")) for name in names]
    with triton.InferenceServerClient(node.config.http_address) as client:
        options = {"outputs": outputs, "request_id": f"triton {is_binary}", "parameters": {"sweep_size": 4}}
        result = client.infer("beam", [position], **options)
    is_outlier, beams, scores, beam_set = map(result.as_numpy, names)
    assert (result.get_response()["id"], is_outlier.tolist()) == (f"triton {is_binary}", [[False], [False]])
    np.testing.assert_array_equal(beams[:, :2], np.argsort(-scores)[:, :2])
    assert (beams.shape, beam_set.shape, beam_set.dtype) == ((2, 4), (2, 32), bool)


@pytest.mark.parametrize("options", [{"coverage": 95}, {"coverage": np.nan}, {"tolerance_db": -1}, {"sweep_size": 1}])
def test_bad_parameter_is_named(node, options):
    status, message = get_error(node.client.advise_beams, "beam", {"position": POSITIONS[:1]}, **options)
    assert status == 400
    assert next(iter(options)) in message


def test_cached_header_serves_each_request_with_its_own_id():
    decoder, readings = RequestDecoder(CONFIG, describe_tasks(CONFIG)), np.ones((1, 2), np.float32)
    for request_id in ["a", "longer", None, 'quoted "', "", "\N{DEGREE SIGN}", "b", None]:
        body, headers = encode_inference_request({"position": readings}, request_id)
        request = decoder.decode_request("beam", body, headers[JSON_LENGTH_HEADER])
        body, headers = encode_inference_response(request, np.ones((1, 4), np.float32), 1, True)
        assert json.loads(body[: int(dict(headers)[JSON_LENGTH_HEADER])]).get("id") == request_id
        assert request.is_complete or request_id not in ("longer", "b")


def test_rows_of_one_feedback_may_have_different_forms(node):
    node.client.predict("beam", {"position": POSITIONS[:4] + 0.003}, "forms")
    answer = node.client.send_feedback("forms", {"beam": [12, {9: -60, 10: -70}, None, POWERS[3]]})
    samples = node.client.list_samples(SampleSelection(ids=answer["sample_ids"]))
    labels = np.array([sample["labels"]["beam"] for sample in samples], float)
    assert np.nanargmax(labels, axis=1).tolist() == [12, 9, POWERS[3].argmax()]
    np.testing.assert_allclose(labels[1, 9:12], [1, 0.1, np.nan], rtol=1e-4)


def test_strongest_beam_alone_trains_and_calibrates_as_its_index(tmp_path):
    with NodeProcess(build_beam_config(tmp_path)) as node:
        client, best_beams = node.client, POWERS.argmax(axis=1)
        sweeps = [{int(beam): -60.0} for beam in best_beams]
        assert get_error(client.predict, "beam", {"position": POSITIONS[:300]}, "first")[0] == 503
        assert client.send_feedback("first", {"beam": sweeps[:300]}, includes_best_beam=True)["unusable_count"] == 0
        labels = [sample["labels"]["beam"] for sample in client.list_samples()]
        np.testing.assert_array_equal(labels, np.eye(32)[best_beams[:300]])
        node.wait_until_ready()
        client.advise_beams("beam", {"position": POSITIONS[300:390]}, "second")
        client.send_feedback("second", {"beam": sweeps[300:390]}, includes_best_beam=True)
        assert not client.advise_beams("beam", {"position": POSITIONS[390:]}, "third").beam_set.all()
        assert client.send_feedback("third", {"beam": sweeps[390:]})["unusable_count"] == 10


def test_feedback_that_a_full_store_refuses_still_calibrates(tmp_path):
    settings = Settings(storage=StorageSettings(sample_limit_bytes=20_000))
    with NodeProcess(replace(build_beam_config(tmp_path), settings=settings)) as node:
        client = node.client
        client.ingest({"position": POSITIONS[:60], "beam": POWERS[:60]})
        node.wait_until_ready()
        assert client.advise_beams("beam", {"position": POSITIONS[60:]}, "refused").beam_set.all()

        status, message = get_error(client.send_feedback, "refused", {"beam": POWERS[60:]})

        assert (status, "sample_limit_bytes" in message) == (507, True)
        assert len(client.list_samples()) == 60
        assert not client.advise_beams("beam", {"position": POSITIONS[:1]}).beam_set.all()


def test_feedback_for_a_request_of_the_largest_size_is_stored(tmp_path):
    row_count = 1024
    size = MAX_BODY_BYTES // (4 * row_count) - 1
    encoders = CONFIG.fleet.encoders | {"position": replace(CONFIG.fleet.encoders["position"], input_shape=(size,))}
    config = replace(build_beam_config(tmp_path), fleet=replace(CONFIG.fleet, encoders=encoders))
    with NodeProcess(config) as node:
        inputs = {"position": np.random.default_rng(0).random((row_count, size), np.float32)}
        assert get_error(node.client.predict, "beam", inputs, "large")[0] == 503

        assert node.client.send_feedback("large", {"beam": [3] * row_count})["added_count"] == row_count


def test_concurrent_feedback_shares_transactions_and_each_request_gets_its_own_answer(tmp_path):
    cases = [({"beam": [{1: -60.0, 2: -61.0 - index}]}, 200) for index in range(24)]
    cases += [({"beam": [{1: -60, 2: 3}]}, 400), ({"beam": [{}]}, 400), ({"beam": [5, 6]}, 400), ({"beam": [7]}, 200)]
    cases += [({"beam": [{1: -60.0, 2: -70.0}]}, 200), ({"beam": [{1: -60.0, 2: -75.0}]}, 409)]
    with SupervisedNode(tmp_path, sensors=("position",), tasks=("beam",), beam_count=32) as node:
        for index in range(len(cases)):
            get_error(node.client.predict, "beam", {"position": POSITIONS[[index]]}, str(index))
        for index in (28, 29):
            node.client.send_feedback(str(index), cases[28][0])
        connections = [http.client.HTTPConnection(node.config.http_address) for _ in cases]
        (trainer := node.find_child("trainer")).suspend()
        for index, (connection, (labels, _)) in enumerate(zip(connections, cases, strict=True)):
            connection.request("POST", "/v1/feedback", json.dumps({"id": str(index), "labels": labels}))
        node.send_request("GET", "/v2/health/live")
        trainer.resume()
        responses = [connection.getresponse() for connection in connections]
        answers = [json.loads(response.read()) for response in responses]
        node.kill_process()
        node.start_process()
        samples = {sample["id"]: sample for sample in node.client.list_samples()}

    assert [response.status for response in responses] == [status for _, status in cases]
    assert (answers[28]["added_count"], answers[28]["duplicate_count"]) == (0, 1)
    assert "row 0" in answers[24]["error"] and "row 0: earlier feedback" in answers[29]["error"]
    assert len(samples) == 27
    for index, answer in enumerate(answers[:24]):
        (sample_id,) = answer["sample_ids"]
        assert answer["added_count"] == 1
        assert samples[sample_id]["labels"]["beam"][2] == pytest.approx(10 ** (-(1 + index) / 10), rel=1e-4)
    assert len({answer["sample_count"] for answer in answers[:24]}) < 12
