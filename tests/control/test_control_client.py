"""The upload of a weights file over a slow link."""

from sheafmesh.mesh.blobs import encode_blocks
from sheafmesh.runtime.client import REQUEST_TIMEOUT_SECONDS
from sheafmesh.runtime.control_client import ControlClient

# A quarter of the slowest link of a fleet, which training and predictions use too.
BYTES_PER_SECOND = 50_000 / 8


class RecordingClient:
    def __init__(self):
        self.bodies = []

    def request_json(self, method, path, body=None):
        self.bodies += [body] if method == "PUT" else []
        return {"files": {}}


def test_each_request_of_an_upload_arrives_within_its_timeout():
    client, content = RecordingClient(), bytes(2 * 2**20)

    ControlClient(client).put_file(content)

    assert b"".join(client.bodies) == b"".join(encode_blocks(content)[1])
    assert max(map(len, client.bodies)) <= BYTES_PER_SECOND * REQUEST_TIMEOUT_SECONDS
