"""Which requests a node admits, and what a refused one may cost it."""

import gzip
import http.client
import ssl
import zlib
from contextlib import ExitStack, closing

import pytest
from msgspec.structs import replace

from sheafmesh.config import InputError
from sheafmesh.runtime.client import NodeClient, NodeRequestError, SampleSelection, create_client
from sheafmesh.runtime.http.bodies import MAX_LARGE_BODIES
from sheafmesh.runtime.keys import write_private_file
from tests.runtime.support import TIMEOUT_SECONDS, NodeProcess, build_config

TOKEN = "0123456789abcdef"
INFER_PATH = "/v2/models/beam/infer"
INFER_BODY = b'{"inputs": [{"name": "position", "shape": [1, 2], "datatype": "FP32", "data": [1, 2]}]}'


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with NodeProcess(build_config(tmp_path_factory.mktemp("node"))) as node:
        node.train_model()
        yield node


def open_connection(node):
    return closing(http.client.HTTPConnection(node.config.http_address, timeout=TIMEOUT_SECONDS))


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [
        ({"Host": "page.example:7400"}, 403),
        ({"Host": "127.0.0.1.page.example"}, 403),
        ({"Origin": "https://page.example"}, 403),
        ({"Origin": "http://203.0.113.1"}, 403),
        ({"Origin": "null"}, 403),
        ({"Host": "localhost:9000", "Origin": "http://localhost:3000"}, 200),
        ({"Host": "localhost.localdomain"}, 200),
        ({"Host": "[::1]:7400", "Origin": "http://[::1]"}, 200),
    ],
)
def test_node_without_a_token_refuses_web_pages(node, headers, expected_status):
    assert node.send_request("GET", "/v1/samples/export", None, headers)[0] == expected_status
    assert node.send_request("POST", INFER_PATH, INFER_BODY, headers)[0] == expected_status


@pytest.mark.parametrize("is_other_fleet", [False, True])
def test_client_of_another_node_is_refused(node, is_other_fleet):
    fields = {"fleet": replace(node.config.fleet, authority_key="0" * 64)} if is_other_fleet else {"id": "other"}
    client = create_client(replace(node.config, **fields))
    for call in (
        lambda: client.delete_samples(SampleSelection()),
        lambda: client.predict("beam", {"position": [[1, 2]]}),
        lambda: client.set_peers([]),
        client.pin_model,
        client.get_status,
    ):
        with pytest.raises(NodeRequestError, match="but the configuration is for node"):
            call()
    assert node.client.get_status()["sample_count"] == 200


def test_body_of_an_unauthorized_request_is_not_decompressed(tmp_path):
    """A server that decompressed this invalid stream would fail on it, and close the connection."""
    write_private_file(tmp_path / "token", TOKEN.encode())
    config = build_config(tmp_path, token_file=str(tmp_path / "token"))
    with NodeProcess(config) as node, open_connection(node) as connection:
        for _ in range(2):
            connection.request("POST", "/v1/samples", b"not gzip" * 100, {"Content-Encoding": "gzip"})
            response = connection.getresponse()
            assert (response.status, response.will_close) == (401, False)
            response.read()


def test_small_compressed_bodies_do_not_count_as_large(node):
    body = gzip.compress(INFER_BODY)
    with ExitStack() as resources:
        connections = [resources.enter_context(open_connection(node)) for _ in range(2 * MAX_LARGE_BODIES)]
        for connection in connections:
            connection.request("POST", INFER_PATH, None, {"Content-Encoding": "gzip", "Content-Length": len(body)})
        node.client.get_status()  # The node has now read the earlier connections' headers.
        for connection in connections:
            connection.send(body)
        assert {connection.getresponse().status for connection in connections} == {200}


@pytest.mark.parametrize("padding_bytes", [0, 500_000])
@pytest.mark.parametrize(("encoding", "window_bits"), [("gzip", 31), ("deflate", 15), ("deflate", -15)])
def test_complete_compressed_bodies_are_read(node, encoding, window_bits, padding_bytes):
    body = zlib.compress(b" " * padding_bytes + INFER_BODY, wbits=window_bits)
    assert node.send_request("POST", INFER_PATH, body, {"Content-Encoding": encoding})[0] == 200


def test_client_with_a_certificate_never_uses_plain_http():
    context = ssl.create_default_context()
    assert NodeClient("127.0.0.1:1", TOKEN, context).url == "https://127.0.0.1:1"
    with pytest.raises(InputError, match="expected https"):
        NodeClient("http://127.0.0.1:1", TOKEN, context)
