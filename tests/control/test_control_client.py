"""The upload of a weights file over a slow link, and the handover of revocations."""

from types import SimpleNamespace

from sheafmesh.mesh.blobs import encode_blocks
from sheafmesh.mesh.identity import MANIFEST_FORMAT
from sheafmesh.runtime.client import REQUEST_TIMEOUT_SECONDS
from sheafmesh.runtime.control_client import ControlClient

# A quarter of the slowest link of a fleet, which training and predictions use too.
BYTES_PER_SECOND = 50_000 / 8


class RecordingClient:
    def __init__(self):
        self.bodies = []

    def request_json(self, method, path, body=None):
        self.bodies += [body] if method == "PUT" else []
        return {"files": {}, "manifest_format": MANIFEST_FORMAT}


def test_each_request_of_an_upload_arrives_within_its_timeout():
    client, content = RecordingClient(), bytes(2 * 2**20)

    ControlClient(client).put_file(content)

    assert b"".join(client.bodies) == b"".join(encode_blocks(content)[1])
    assert max(map(len, client.bodies)) <= BYTES_PER_SECOND * REQUEST_TIMEOUT_SECONDS


def test_revocations_that_the_node_has_not_stored_are_reported(caplog):
    answer = {"added_count": 1, "revoked_count": 1, "is_durable": False}
    client = ControlClient(SimpleNamespace(url="http://127.0.0.1:1", request_json=lambda *_: answer))

    client.post_revocations(b"")
    answer["is_durable"] = True
    client.post_revocations(b"")

    assert caplog.text.count("stores them only once its disk has room") == 1
