"""A selection means exactly one set of samples, and paging returns all of it."""

import gzip
import io
import json
import zlib

import numpy as np
import pytest

from sheafmesh.config import InputError
from sheafmesh.runtime import client as client_module
from sheafmesh.runtime.client import NodeRequestError, SampleSelection
from sheafmesh.runtime.samples.batches import MAX_SAMPLE_ROWS, build_selection, encode_samples
from sheafmesh.storage.errors import SelectionSizeError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.types import SampleBatch
from tests.runtime.support import NodeProcess, build_config
from tests.support import CONFIG


@pytest.fixture
def node(tmp_path):
    with NodeProcess(build_config(tmp_path, sensors=("position",), tasks=("beam",))) as node:
        yield node


def ingest_rows(node, row_count):
    sample_ids = list(map(str, range(row_count)))
    positions = np.random.default_rng(0).random((row_count, 2))
    node.client.ingest({"id": sample_ids, "position": positions, "beam": np.zeros(row_count, int)})
    return sample_ids


@pytest.mark.parametrize(
    "text", ["1801021512000", "1801021512000000", "2027-01-08+13:00", "2027-01-08-05:00", "2027-01-08T14.5", "nan"]
)
def test_time_that_is_not_iso_8601_or_seconds_is_refused(text):
    with pytest.raises(InputError, match="expected a time"):
        build_selection(None, text, None)


@pytest.mark.parametrize(
    "text", ["2025-03-01T14:00Z", "2025-03-01 15:00:00.000+01:00", "20250301T090000-0500", "1740837600"]
)
def test_spellings_of_one_time_agree(text):
    assert build_selection(None, text, None).since == 1740837600


def test_unclear_deletion_removes_nothing(node):
    ingest_rows(node, 10)
    body = b'{"id": ["7"]}'
    for query, content, encoding in [
        ("id=3", body, ""),
        ("since=1s&since=1h", None, ""),
        ("since=1h", gzip.compress(body)[:10], "gzip"),
        ("since=1h", gzip.compress(body)[:-4], "gzip"),
        ("since=1h", zlib.compress(body)[:2], "deflate"),
        ("since=1h", b"", "gzip"),
        ("since=1h", rb'{"id": ["\ud800"]}', ""),
    ]:
        status, answer = node.send_request("DELETE", f"/v1/samples?{query}", content, {"Content-Encoding": encoding})
        assert status == 400, (query, content, answer)
    for selection in (SampleSelection(since=float("nan"), until=9e9), SampleSelection(ids="17")):
        with pytest.raises(NodeRequestError, match="expected"):
            node.client.delete_samples(selection)
    assert node.client.delete_samples(SampleSelection(ids=[])) == 0

    _, answer = node.send_request("DELETE", "/v1/samples?id=7", b'{"id": null, "since": "1h", "until": null}')
    assert json.loads(answer) == {"deleted_count": 1, "sample_count": 9}


def test_more_samples_than_one_request_takes(node, monkeypatch):
    sample_ids = ingest_rows(node, MAX_SAMPLE_ROWS + 50)
    assert np.load(io.BytesIO(node.send_request("GET", "/v1/samples/export")[1]))["id"].tolist() == sample_ids

    for last_id, cause in (("unknown", "404"), ("0", "'0'")):
        with pytest.raises(NodeRequestError, match=cause):
            node.client.relabel_samples([*sample_ids, last_id], {"beam": np.ones(len(sample_ids) + 1, int)})
    assert np.argmax(node.client.list_samples(SampleSelection(ids=["0"]))[0]["labels"]["beam"]) == 0

    send_request = node.client._send_request

    def remove_oldest_after_request(*arguments):
        answer = send_request(*arguments)
        node.send_request("DELETE", "/v1/samples?id=0")
        return answer

    monkeypatch.setattr(node.client, "_send_request", remove_oldest_after_request)
    assert [sample["id"] for sample in node.client.list_samples()] == sample_ids


def test_export_names_the_start_of_its_next_page(node):
    ingest_rows(node, 5)
    _, headers = node.client._send_request("GET", "/v1/samples/export?limit=3", None, {})
    node.client.delete_samples(SampleSelection(ids=["0", "2"]))
    _, body = node.send_request("GET", f"/v1/samples/export?after={headers['Sheafmesh-Last-Sequence']}")
    assert np.load(io.BytesIO(body))["id"].tolist() == ["3", "4"]


def test_long_id_list_is_split_and_checked_first(node, monkeypatch):
    monkeypatch.setattr(client_module, "MAX_ID_LIST_BYTES", 30)
    sample_ids = ingest_rows(node, 40)
    with pytest.raises(NodeRequestError, match="404"):
        node.client.delete_samples(SampleSelection(ids=[*sample_ids, "unknown"]))
    assert [sample["id"] for sample in node.client.list_samples(SampleSelection(ids=sample_ids[::-1]))] == sample_ids
    assert node.client.delete_samples(SampleSelection(ids=[*sample_ids, "0"])) == 40


def test_size_limit_of_an_export_counts_widened_rows():
    readings = np.ones((100, 1000))
    readings[-1] = 0.1
    store, batch = MemoryStore(), SampleBatch({"camera": readings}, {"beam": np.ones((100, 4), np.float32)})
    store.add_samples(list(map(str, range(100))), batch, CONFIG.settings.storage, 1.0)
    with pytest.raises(SelectionSizeError, match="limit=99"):
        store.export_samples(SampleSelection(), max_bytes=200_000)
    assert len(encode_samples(*store.export_samples(SampleSelection(), limit=99, max_bytes=200_000))) < 200_000


@pytest.mark.parametrize(
    "sample_ids", [[2**63 + 5, 7], (2**127, "a"), np.array([2**70, 1], object), range(2**63 - 1, 2**63 + 1)]
)
def test_client_stores_integer_ids_of_any_size(node, sample_ids):
    node.client.ingest({"id": sample_ids, "position": np.eye(2), "beam": [0, 1]})
    assert [row["id"] for row in node.client.list_samples(SampleSelection())] == list(map(str, sample_ids))


def test_running_node_takes_every_time_that_a_stopped_one_takes(node):
    ingest_rows(node, 3)
    for early_time in ("0001-01-02", "1970-01-01T00:00:00.000001Z", "1971-01-01"):
        assert node.client.delete_samples(build_selection(None, None, early_time)) == 0
    for late_time in ("2300-01-01", "9999-12-31T23:59-05:00"):
        assert len(node.client.list_samples(build_selection(None, "1971-01-01", late_time))) == 3
    for number in (2025, 1.8e12):  # A year, and milliseconds.
        with pytest.raises(NodeRequestError, match="expected a time"):
            node.client.delete_samples(SampleSelection(until=number))


def test_split_deletion_accepts_deleted_ids_and_a_retry(node, monkeypatch):
    monkeypatch.setattr(client_module, "MAX_ID_LIST_BYTES", 30)
    sample_ids = ingest_rows(node, 40)
    selections = [SampleSelection(ids=ids) for ids in (sample_ids[-1:], sample_ids[1:], sample_ids[1:])]
    assert list(map(node.client.delete_samples, selections)) == [1, 38, 0]
