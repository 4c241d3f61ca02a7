import gzip
import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import tritonclient.http as triton
from prometheus_client.parser import text_string_to_metric_families
from tritonclient.utils import InferenceServerException, np_to_triton_dtype

from sheafmesh.runtime.client import encode_inference_request, encode_samples
from sheafmesh.runtime.samples.batches import MAX_BODY_BYTES
from sheafmesh.storage.types import SampleBatch
from tests.runtime.support import NodeProcess, build_config, wait_until
from tests.support import create_samples

INFER_PATH = "/v2/models/beam/infer"
RAW_HEADERS = {"Inference-Header-Content-Length": "0"}
POSITIONS = np.array([[-0.8, -0.8], [0.8, -0.8], [-0.8, 0.8], [0.8, 0.8]], np.float32)


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with NodeProcess(build_config(tmp_path_factory.mktemp("node"))) as process:
        process.train_model()
        yield process


@pytest.fixture
def client(node):
    with triton.InferenceServerClient(node.config.http_address) as triton_client:
        yield triton_client


def build_input(name, array, is_binary=True):
    tensor = triton.InferInput(name, array.shape, np_to_triton_dtype(array.dtype))
    return tensor.set_data_from_numpy(array, binary_data=is_binary)


def test_tritonclient_reads_health_and_metadata(client):
    assert client.is_server_live()
    assert client.is_server_ready()
    assert client.is_model_ready("beam")
    assert not client.is_model_ready("weather")
    assert "binary_tensor_data" in client.get_server_metadata()["extensions"]
    metadata = client.get_model_metadata("blockage")
    assert metadata["inputs"][0] == {"name": "radar", "datatype": "FP32", "shape": [-1, 2, 3]}
    assert metadata["outputs"] == [{"name": "probabilities", "datatype": "FP32", "shape": [-1, 8]}]
    assert client.get_model_config("beam")["output"][0]["dims"] == [4]
    assert [model["state"] for model in client.get_model_repository_index()] == ["READY", "READY"]


@pytest.mark.parametrize("is_binary", [True, False])
@pytest.mark.parametrize("compression", [None, "gzip", "deflate"])
@pytest.mark.parametrize("numpy_type", [np.float16, np.float32, np.float64])
def test_tritonclient_gets_the_best_beams_from_a_durable_round(node, client, is_binary, compression, numpy_type):
    round_before = node.client.get_status()["round"]
    result = client.infer(
        "beam",
        [build_input("position", POSITIONS.astype(numpy_type), is_binary)],
        outputs=[triton.InferRequestedOutput("scores", is_binary)],
        request_id="request-1",
        request_compression_algorithm=compression,
        response_compression_algorithm=compression,
    )
    assert result.as_numpy("scores").argmax(axis=1).tolist() == [0, 1, 2, 3]
    assert result.get_response()["id"] == "request-1"
    assert round_before <= int(result.get_response()["model_version"]) <= node.client.get_status()["round"]


@pytest.mark.parametrize("is_binary", [True, False])
def test_classification_ranks_beams(client, is_binary):
    outputs = [triton.InferRequestedOutput("scores", is_binary, class_count=2)]
    labels = client.infer("beam", [build_input("position", POSITIONS)], outputs=outputs).as_numpy("scores")
    assert labels.shape == (4, 2)
    assert [int(label.split(":")[1]) for label in labels[:, 0].astype(str)] == [0, 1, 2, 3]


@pytest.mark.parametrize("is_binary", [True, False])
def test_nan_reading_is_a_missing_sensor(client, is_binary):
    positions = POSITIONS.copy()
    positions[0] = np.nan
    radar = np.full((4, 2, 3), np.nan, np.float32)
    result = client.infer("beam", [build_input("radar", radar, is_binary), build_input("position", positions)])
    assert np.isfinite(result.as_numpy("scores")).all()
    assert result.as_numpy("scores")[1:].argmax(axis=1).tolist() == [1, 2, 3]
    assert result.get_response()["parameters"]["prior_row_count"] == 1


def test_tritonclient_shows_the_error_message(client):
    with pytest.raises(InferenceServerException, match=r"\[404\].*only version"):
        client.infer("beam", [build_input("position", POSITIONS)], model_version="latest")
    with pytest.raises(InferenceServerException, match=r"\[400\] radar: shape \[4, 2\]"):
        client.infer("beam", [build_input("radar", POSITIONS)])


def test_concurrent_requests_get_their_own_rows(node):
    def predict_beams(index):
        expected = np.resize(np.roll(range(4), index), 1 + index % 20)
        return node.client.predict("beam", {"position": POSITIONS[expected]})[1].argmax(axis=1) == expected

    with ThreadPoolExecutor(8) as pool:
        assert np.concatenate(list(pool.map(predict_beams, range(200)))).all()


@pytest.mark.parametrize(
    ("method", "path", "body", "headers", "expected_status"),
    [
        ("POST", INFER_PATH, b"{", {}, 400),
        ("POST", INFER_PATH, b'{"inputs": [{"\\ud800": 1}]}', {}, 400),
        ("POST", INFER_PATH, b"{}", {"Inference-Header-Content-Length": "99"}, 400),
        ("POST", INFER_PATH, b"{}", {"Content-Encoding": "gzip"}, 400),
        ("POST", INFER_PATH, b" " * (2**20 + 1), {}, 413),
        ("POST", INFER_PATH, None, {"Content-Length": str(MAX_BODY_BYTES + 1)}, 413),
        ("POST", "/v1/samples", gzip.compress(bytes(MAX_BODY_BYTES + 1)), {"Content-Encoding": "gzip"}, 413),
        ("POST", "/v1/samples", b"a,b\n1,2", {}, 400),
        ("POST", "/v1/samples", encode_samples(["0-0"], create_samples(1, seed=1)[1]), {}, 409),
        ("PUT", "/v1/peers", b'{"peers": [{"id": "node-b", "address": "no-port"}]}', {}, 400),
        ("PUT", "/v1/peers", b'{"peers": [{"id": "node-a", "address": "127.0.0.1:1"}]}', {}, 400),
        ("PUT", "/v1/peers", b'{"\\ud800": []}', {}, 400),
        ("GET", INFER_PATH, None, {}, 405),
        ("GET", "/unknown", None, {}, 404),
    ],
    ids=lambda value: str(value)[:24] if not isinstance(value, bytes) else f"{len(value)}-bytes",
)
def test_bad_request_gets_a_json_error_and_harms_nothing(node, method, path, body, headers, expected_status):
    status, content = node.send_request(method, path, body, headers)
    assert (status, list(json.loads(content))) == (expected_status, ["error"])
    node_status = node.client.get_status()
    assert (node_status["sample_count"], node_status["links"], node_status["is_ready"]) == (200, [], True)


def test_metrics_count_requests(node):
    def get_metrics():
        families = text_string_to_metric_families(node.send_request("GET", "/metrics")[1].decode())
        return {sample.name: sample.value for family in families for sample in family.samples}

    before = get_metrics()
    node.send_request("POST", INFER_PATH, *encode_inference_request({"position": POSITIONS}))
    assert get_metrics()["sheafmesh_prediction_seconds_count"] == before["sheafmesh_prediction_seconds_count"] + 1
    assert (before["sheafmesh_samples"], before["sheafmesh_ready"]) == (200, 1)
    wait_until(lambda: get_metrics()["sheafmesh_round"] > before["sheafmesh_round"])


def test_a_server_with_an_untrained_model_is_not_ready_and_takes_raw_binary_requests(tmp_path):
    with NodeProcess(build_config(tmp_path, sensors=("position",))) as process:
        sample_ids, batch = create_samples(200)
        labelled = SampleBatch({"position": batch.inputs["position"]}, {"beam": batch.labels["beam"]})
        process.client.add_samples(sample_ids, labelled)
        wait_until(lambda: process.send_request("GET", "/v2/models/beam/ready")[0] == 200)
        assert process.send_request("GET", "/v2/health/ready")[0] == 503
        beam, blockage = json.loads(process.send_request("POST", "/v2/repository/index")[1])
        assert (beam["state"], beam["reason"], blockage["state"]) == ("READY", "", "UNAVAILABLE")
        assert "labels" in blockage["reason"]
        ready_models = json.loads(process.send_request("POST", "/v2/repository/index", b'{"ready": true}')[1])
        assert [model["name"] for model in ready_models] == ["beam"]

        status, body = process.send_request("POST", INFER_PATH, POSITIONS.tobytes(), RAW_HEADERS)
        assert status == 200
        assert np.frombuffer(body[-64:], "<f4").reshape(4, 4).argmax(axis=1).tolist() == [0, 1, 2, 3]
        assert process.send_request("POST", INFER_PATH, POSITIONS.tobytes()[:-4], RAW_HEADERS)[0] == 400


def test_a_raw_binary_request_is_ambiguous_with_two_sensors(node):
    status, body = node.send_request("POST", INFER_PATH, POSITIONS.tobytes(), RAW_HEADERS)
    assert status == 400 and b"radar, position" in body
