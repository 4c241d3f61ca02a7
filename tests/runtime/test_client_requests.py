"""What the Python client sends for its arguments."""

import io
import json

import numpy as np
import pytest

from sheafmesh.runtime import client as client_module
from sheafmesh.runtime.client import NodeClient, NodeRequestError
from sheafmesh.runtime.http import tensors
from sheafmesh.runtime.samples.arrays import convert_to_array


@pytest.mark.parametrize("status", [408, None])
def test_request_that_a_slow_link_cannot_carry_is_split(monkeypatch, status):
    monkeypatch.setattr(client_module, "REQUEST_TIMEOUT_SECONDS", 0)
    client, stored_ids, max_bytes = NodeClient("127.0.0.1:1"), [], 200_000 // 8 * 30

    def send_request(method, path, body, headers):
        if len(body) > max_bytes:
            raise NodeRequestError("timed out", status)
        stored_ids.extend(sample_ids := np.load(io.BytesIO(body))["id"])
        return json.dumps({"added_count": len(sample_ids)}), {}

    monkeypatch.setattr(client, "_send_request", send_request)
    arrays = {"id": range(300), "camera": np.zeros((300, 3, 32, 32), np.float32), "beam": [0] * 300}
    assert client.ingest(arrays) == {"added_count": 300}
    assert stored_ids == list(range(300))
    max_bytes = 0
    with pytest.raises(NodeRequestError):
        client.ingest(arrays)


def test_mostly_missing_readings_keep_their_shape(monkeypatch):
    client = NodeClient("127.0.0.1:1")

    def send_request(method, path, body, headers):
        if method == "GET":
            return json.dumps({"inputs": [{"name": "radar", "shape": [-1, 16]}]}), {}
        (tensor,) = json.loads(body[: int(headers[tensors.JSON_LENGTH_HEADER])])["inputs"]
        assert tensor["shape"][1:] == [16]
        header = json.dumps({"model_version": "1", "outputs": [tensor]}).encode()
        return header + bytes(tensor["parameters"]["binary_data_size"]), {tensors.JSON_LENGTH_HEADER: len(header)}

    monkeypatch.setattr(client, "_send_request", send_request)
    assert len(client.predict("beam", {"radar": [[1.0] * 16, *[None] * 19]})[1]) == 20


@pytest.mark.parametrize("convert", [lambda rows: rows, list, lambda rows: list(map(list, rows))])
def test_masked_values_are_missing(convert):
    rows = convert(np.ma.masked_equal([[1, 2], [-9999, 4]], -9999))
    np.testing.assert_array_equal(convert_to_array("position", rows), [[1, 2], [np.nan, 4]])


def test_masked_class_names_are_missing():
    assert convert_to_array("kind", np.ma.masked_equal(["bus", "?"], "?")).tolist() == ["bus", ""]
