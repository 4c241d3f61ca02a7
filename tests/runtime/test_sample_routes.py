import asyncio
import io
import json
import time
from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from sheafmesh.runtime import client as client_module
from sheafmesh.runtime.client import NodeClient, NodeRequestError, SampleSelection
from sheafmesh.runtime.daemon.erasure import build_erasure_error
from sheafmesh.runtime.http import sample_routes
from sheafmesh.runtime.http.middleware import RequestGuard
from sheafmesh.storage.errors import StorageFullError
from sheafmesh.storage.schema import Manifest
from tests.data.support import build_config as build_sensor_config
from tests.runtime.support import NodeProcess, build_config, wait_until

DEGREES = np.array([33.4197, -111.9286])


def create_arrays(row_count, seed=0):
    """Return plain lists: positions that differ by less than float32 resolves, and their quadrants."""
    offsets = np.random.default_rng(seed).uniform(-1, 1, (row_count, 2))
    return {"position": (DEGREES + 1e-6 * offsets).tolist(), "beam": ((offsets > 0) @ [1, 2]).tolist()}


@pytest.fixture
def node(tmp_path):
    with NodeProcess(build_config(tmp_path, sensors=("position",), tasks=("beam",))) as node:
        yield node


def measure_accuracy(node):
    return node.client.evaluate(create_arrays(500, seed=9))["beam"]["top_1"]


@pytest.mark.parametrize("correction", ["delete", "relabel"])
def test_node_recovers_from_wrong_labels_and_a_repeated_ingest_does_not_return_them(node, correction):
    arrays = create_arrays(600, seed=1)
    wrong_arrays = arrays | {"beam": [3 - beam for beam in arrays["beam"]]}
    node.client.ingest(create_arrays(200))
    selection = SampleSelection(since=time.time())
    assert node.client.ingest(wrong_arrays)["added_count"] == 600
    wait_until(lambda: measure_accuracy(node) < 30)

    if correction == "delete":
        assert node.client.delete_samples(selection) == 600
    else:
        sample_ids = [sample["id"] for sample in node.client.list_samples(selection)]
        assert node.client.relabel_samples(sample_ids, {"beam": arrays["beam"]}) == 600
    status = node.client.get_status()
    assert status["sample_count"] == (200 if correction == "delete" else 800)
    assert node.client.ingest(wrong_arrays)["previously_deleted_count"] == 600
    wait_until(lambda: measure_accuracy(node) > 90)
    wait_until(lambda: (node.client.get_status()["held_out_score"] or 0) > 75)
    node.kill_process()
    node.start_process()
    node.wait_until_ready()
    assert measure_accuracy(node) > 85


def test_routes_take_query_parameters(node):
    arrays = create_arrays(3) | {"id": ["a", "b", "007"]}
    node.client.ingest(arrays)

    (sample,) = json.loads(node.send_request("GET", "/v1/samples?since=1h&offset=1&limit=1")[1])["samples"]
    assert (sample["id"], sample["sensors"], np.argmax(sample["labels"]["beam"])) == (
        "b",
        ["position"],
        arrays["beam"][1],
    )
    exported = np.load(io.BytesIO(node.send_request("GET", "/v1/samples/export")[1]))
    assert exported["position"].tolist() == arrays["position"]
    assert node.client.ingest(exported)["duplicate_count"] == 3
    for query, expected_status in {"": 400, "?id=a&id=x": 404, "?since=yesterday": 400, "?ids=a": 400}.items():
        assert node.send_request("DELETE", f"/v1/samples{query}")[0] == expected_status, query
    assert json.loads(node.send_request("DELETE", "/v1/samples?id=a&id=007")[1]) == {
        "deleted_count": 2,
        "sample_count": 1,
    }


def test_unusable_rows_are_counted_and_errors_name_the_row_of_the_whole_input(node, monkeypatch):
    monkeypatch.setattr(client_module, "REQUEST_SIZE_BYTES", 1000)
    client, arrays = NodeClient(node.client.url), create_arrays(100) | {"id": list(range(100))}
    arrays["position"][:3] = [[1e13, 0], [np.nan, np.nan], None]
    arrays["beam"][3] = -1
    assert client.ingest(arrays)["unusable_count"] == 4
    arrays["beam"][77] = 3 - arrays["beam"][77]
    with pytest.raises(NodeRequestError, match="409: row 77: id '77'"):
        client.ingest(arrays)

    node.wait_until_ready()
    assert client.predict("beam", {"position": arrays["position"]})[1].shape == (100, 4)
    for value, expected_count in ((1, 0), (1e13, 1)):  # The second request takes the path for a repeated header.
        request = client_module.encode_inference_request({"position": np.array([[value, 0]], np.float32)})
        assert (
            b'"prior_row_count":%d' % expected_count in node.send_request("POST", "/v2/models/beam/infer", *request)[1]
        )


def test_equal_rows_in_several_requests_gain_a_new_task(tmp_path, monkeypatch):
    monkeypatch.setattr(client_module, "REQUEST_SIZE_BYTES", 1000)
    arrays = {"position": [[0.5, 0.5]] * 40, "beam": [3] * 40}
    blockages = (np.arange(40)[:, None] >> np.arange(8)) % 2
    with NodeProcess(build_config(tmp_path)) as node:
        assert node.client.ingest(arrays)["added_count"] == 40
        node.client.delete_samples(SampleSelection(ids=[sample["id"] for sample in node.client.list_samples()[30:]]))
        counts = node.client.ingest(arrays | {"blockage": blockages})

        assert (counts["added_count"], counts["extended_count"], counts["previously_deleted_count"]) == (0, 30, 10)
        assert [sample["labels"]["blockage"] for sample in node.client.list_samples()] == blockages[:30].tolist()
        wait_until(lambda: node.client.predict("blockage", {"position": [[0.5, 0.5]]}))


def test_clouds_are_sent_and_exported_without_padding(tmp_path):
    generator, fleet = np.random.default_rng(0), build_sensor_config((-1, 3)).fleet
    clouds = [generator.random((length, 3), np.float32) for length in [*range(100), 100_000]]
    with NodeProcess(build_config(tmp_path, fleet=fleet, sensors=("sensor",), tasks=("beam",))) as node:
        assert node.client.ingest({"sensor": clouds, "beam": np.arange(101) % 4})["unusable_count"] == 1
        assert NodeClient(node.client.url).ingest({"sensor": [np.zeros((0, 3))], "beam": [1]})["added_count"] == 1
        body = node.send_request("GET", "/v1/samples/export")[1]
        assert len(body) < 1.1 * sum(cloud.nbytes for cloud in clouds)
        assert node.client.ingest(np.load(io.BytesIO(body)))["duplicate_count"] == 102
        assert np.load(io.BytesIO(node.send_request("GET", "/v1/samples/export?limit=9")[1]))["sensor"].shape[1] == 8

        node.wait_until_ready()
        for cloud_count in (1, 1, 3):  # The second request repeats the header of the first.
            assert len(node.client.predict("beam", {"sensor": [clouds[0], clouds[-1], clouds[1]][:cloud_count]})[1])
        for data in ([], [[]]):
            request = {"inputs": [{"name": "sensor", "shape": [1, 0, 3], "datatype": "FP32", "data": data}]}
            assert b'"prior_row_count":1' in node.send_request("POST", "/v2/models/beam/infer", json.dumps(request))[1]


@pytest.mark.parametrize("error", [None, StorageFullError("the disk is full")])
def test_long_deletion_keeps_its_connection_and_has_its_own_status(monkeypatch, error):
    monkeypatch.setattr("sheafmesh.runtime.http.keep_alive.KEEP_ALIVE_SECONDS", 0.01)

    async def erase_old_copies():
        await asyncio.sleep(0.05)
        if error:
            raise build_erasure_error(error)

    driver = Mock(correct_samples=AsyncMock(return_value=7), erase_old_copies=erase_old_copies)
    driver.run_on_node_loop = lambda coroutine: coroutine
    driver.manifest = Manifest("node")

    async def send_deletions():
        application = web.Application(middlewares=[RequestGuard(None, Mock()).build_middleware()])
        application.router.add_delete(
            "/v1/samples", sample_routes.SampleRoutes(driver, asyncio.Semaphore).delete_samples
        )
        async with TestServer(application) as server:
            reader, writer = await asyncio.open_connection(server.host, server.port)
            writer.write(b"DELETE /v1/samples?all=true HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n")
            assert (await reader.read()).startswith(b"HTTP/1.1 100 Continue\r\n\r\n")
            writer.close()
            return await asyncio.to_thread(NodeClient(str(server.make_url(""))).delete_samples, SampleSelection())

    with (
        pytest.raises(NodeRequestError, match="507: the disk is full; the samples are changed")
        if error
        else nullcontext()
    ):
        assert asyncio.run(send_deletions()) == 7
