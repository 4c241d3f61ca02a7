"""The gRPC form of the inference protocol, through its reference client."""

import socket
from contextlib import closing, suppress

import grpc
import numpy as np
import psutil
import pytest
import tritonclient.grpc as triton
from msgspec.structs import replace
from tritonclient.utils import InferenceServerException

from sheafmesh.config import InputError, load_node_config, parse_address, validate_node_config
from sheafmesh.runtime.keys import load_node_token, write_private_file
from sheafmesh.runtime.server.application import Server
from tests.cli.test_upgrades import enroll_addresses
from tests.runtime.support import NodeProcess, find_free_address, wait_until
from tests.runtime.test_supervisor import SupervisedNode, has_ended
from tests.support import CONFIG, poll_until

HTTP2_SETTINGS_FRAME_TYPE = 4
POSITIONS = np.array([[-0.8, -0.8], [0.8, -0.8], [-0.8, 0.8], [np.nan, np.nan]], np.float32)


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with SupervisedNode(tmp_path_factory.mktemp("node"), grpc_address=find_free_address()) as node:
        node.train_model()
        node.client.pin_model()
        yield node


@pytest.fixture
def client(node):
    with closing(triton.InferenceServerClient(node.config.grpc_address)) as client:
        yield client


def create_inputs(name="position"):
    return [triton.InferInput(name, POSITIONS.shape, "FP32").set_data_from_numpy(POSITIONS)]


def test_predictions_and_metadata_equal_those_over_http(node, client):
    outputs = list(map(triton.InferRequestedOutput, ("sweep_beams", "scores", "beam_set")))
    result = client.infer("beam", create_inputs(), outputs=outputs, request_id="a", parameters={"sweep_size": 3})

    expected = node.client.predict("beam", {"position": POSITIONS})[1]
    np.testing.assert_allclose(result.as_numpy("scores"), expected, atol=1e-4)
    assert (result.as_numpy("sweep_beams").shape, result.as_numpy("beam_set").dtype) == ((4, 3), np.bool_)
    assert (result.get_response().id, result.get_response().parameters["prior_row_count"].int64_param) == ("a", 1)
    assert node.send_request("POST", "/v1/feedback", b'{"id": "a", "labels": {"beam": [0, 1, 2, null]}}')[0] == 200
    classes = client.infer("beam", create_inputs(), outputs=[triton.InferRequestedOutput("scores", 1)])
    assert classes.as_numpy("scores")[2, 0].endswith(b":2")
    assert client.is_server_live() and client.is_server_ready() and client.is_model_ready("beam")
    assert not client.is_model_ready("sonar") and not client.is_model_ready("beam", "-1")
    assert client.get_server_metadata().name == "sheafmesh"
    assert [list(tensor.shape) for tensor in client.get_model_metadata("beam").inputs] == [[-1, 2, 3], [-1, 2]]


def test_string_parameters_equal_numeric_ones(client):
    outputs = list(map(triton.InferRequestedOutput, ("sweep_beams", "beam_set")))
    parameters = {"coverage": 0.5, "tolerance_db": 2.5, "sweep_size": 3}
    expected = client.infer("beam", create_inputs(), outputs=outputs, parameters=parameters)
    strings = {name: str(value) for name, value in parameters.items()}
    result = client.infer("beam", create_inputs(), outputs=outputs, parameters=strings)

    assert result.as_numpy("sweep_beams").shape == (4, 3)
    np.testing.assert_array_equal(result.as_numpy("beam_set"), expected.as_numpy("beam_set"))


@pytest.mark.parametrize("value", ["0.3", "nan", "most"])
def test_bad_string_parameter_is_named(client, value):
    with pytest.raises(InferenceServerException, match=f"INVALID_ARGUMENT.*parameters.coverage = '?{value}"):
        client.infer("beam", create_inputs(), parameters={"coverage": value})


@pytest.mark.parametrize(
    ("task", "sensor", "version", "expected_message"),
    [
        ("sonar", "position", "", "NOT_FOUND.*unknown model 'sonar'"),
        ("beam", "position", "-1", "NOT_FOUND.*has only version"),
        ("beam", "radar", "", r"INVALID_ARGUMENT.*radar: shape \[4, 2\]"),
    ],
)
def test_bad_request_gets_its_status_and_message(client, task, sensor, version, expected_message):
    with pytest.raises(InferenceServerException, match=expected_message):
        client.infer(task, create_inputs(sensor), version)


def test_new_server_takes_typed_contents(node):
    (server := node.find_child("server")).kill()
    wait_until(lambda: has_ended(server))
    tensor = {"name": "position", "datatype": "FP64", "shape": [1, 2], "contents": {"fp64_contents": [0.8, -0.8]}}
    request = triton.service_pb2.ModelInferRequest(model_name="beam", inputs=[tensor])

    with grpc.insecure_channel(node.config.grpc_address) as channel:
        response = triton.service_pb2_grpc.GRPCInferenceServiceStub(channel).ModelInfer(
            request, 60, wait_for_ready=True
        )

    assert np.frombuffer(response.raw_output_contents[0], "<f4").argmax() == 1


def test_port_accepts_connections_between_two_servers(node):
    (supervisor := psutil.Process(node.process.pid)).suspend()
    try:
        wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED)
        (server := node.find_child("server")).kill()
        wait_until(lambda: has_ended(server))
        connection = socket.create_connection(parse_address(node.config.grpc_address), 60)
    finally:
        supervisor.resume()

    with connection:
        connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        assert connection.recv(9)[3] == HTTP2_SETTINGS_FRAME_TYPE


def test_token_and_tls_apply(tmp_path):
    enroll_addresses(tmp_path, [find_free_address()], "--tls")
    write_private_file(tmp_path / "token", b"0123456789abcdef")
    config = load_node_config(tmp_path / "nodes/n0/node.toml")
    config = replace(config, grpc_address=find_free_address(), token_file=str(tmp_path / "token"))
    options = {"ssl": True, "root_certificates": next(tmp_path.rglob("ca.crt"))}
    with NodeProcess(config), closing(triton.InferenceServerClient(config.grpc_address, **options)) as client:
        assert poll_until(client.is_server_live, 60, (InferenceServerException,))
        with pytest.raises(InferenceServerException, match="UNAUTHENTICATED"):
            client.infer("beam", create_inputs())
        assert client.get_server_metadata({"authorization": f"Bearer {load_node_token(config)}"}).name == "sheafmesh"


def test_public_address_requires_a_token():
    with pytest.raises(InputError, match=r"grpc_address = '0.0.0.0:8001' is not a loopback"):
        validate_node_config(replace(CONFIG, grpc_address="0.0.0.0:8001"))


def test_new_server_keeps_the_certificate_during_a_renewal(tmp_path):
    enroll_addresses(tmp_path, [find_free_address()], "--tls")
    config = replace(load_node_config(tmp_path / "nodes/n0/node.toml"), grpc_address=find_free_address())
    options = {"ssl": True, "root_certificates": next(tmp_path.rglob("ca.crt"))}
    with closing(server := Server(config)):
        (tmp_path / "nodes/n0/tls.crt").unlink()
        with server.run_on_thread(), closing(triton.InferenceServerClient(config.grpc_address, **options)) as client:
            assert poll_until(client.is_server_live, 60, (InferenceServerException,))


def test_failed_handshakes_write_nothing_to_stderr(tmp_path, capfd):
    enroll_addresses(tmp_path, [find_free_address()], "--tls")
    config = replace(load_node_config(tmp_path / "nodes/n0/node.toml"), grpc_address=find_free_address())
    options = {"ssl": True, "root_certificates": next(tmp_path.rglob("ca.crt"))}
    with closing(server := Server(config)), server.run_on_thread():
        with closing(triton.InferenceServerClient(config.grpc_address, **options)) as client:
            assert poll_until(client.is_server_live, 60, (InferenceServerException,))
        capfd.readouterr()
        for _ in range(20):
            with socket.create_connection(parse_address(config.grpc_address), 60) as connection:
                connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
                with suppress(ConnectionError), connection.makefile("rb") as stream:
                    stream.read()
        assert "handshake" not in capfd.readouterr().err.lower()
