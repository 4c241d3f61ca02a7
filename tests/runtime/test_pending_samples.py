"""The memory of the samples that wait for the next round is bounded."""

import asyncio
import math
from unittest.mock import AsyncMock, Mock

import pytest

from sheafmesh.config import Settings, StorageSettings
from sheafmesh.runtime import client as client_module
from sheafmesh.runtime.client import NodeClient, NodeRequestError
from sheafmesh.runtime.daemon import driver as driver_module
from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.http import feedback
from sheafmesh.runtime.server.feedback_groups import encode_arrays
from sheafmesh.storage.types import SampleSelection
from tests.runtime.support import build_config
from tests.runtime.test_erasure import run_driver
from tests.support import create_samples

SAMPLE_IDS, SAMPLES = create_samples(30)


def add_rows(driver, rows):
    def write(store):
        return None, store.add_samples(SAMPLE_IDS[rows], SAMPLES.select_rows(rows)).added

    return driver.add_new_samples(write)


def test_samples_beyond_the_limit_wait_for_the_next_round_or_are_refused_whole(tmp_path, monkeypatch):
    limit_bytes = SAMPLES.select_rows(slice(15)).count_bytes()
    config = build_config(tmp_path, settings=Settings(storage=StorageSettings(buffer_limit_bytes=limit_bytes)))
    monkeypatch.setattr(driver_module, "MIN_PENDING_SAMPLE_BYTES", 0)

    async def run_requests():
        async with run_driver(config) as driver:
            with monkeypatch.context() as patch:
                patch.setattr(driver.node, "_get_training_time", lambda: math.inf)
                patch.setattr(driver_module, "BACKPRESSURE_TIMEOUT_SECONDS", 0)
                await add_rows(driver, slice(10))
                await add_rows(driver, slice(10, 20))
                with pytest.raises(OverloadError, match="buffer_limit_bytes"):
                    await add_rows(driver, slice(20, 30))
                patch.setattr(driver_module, "BACKPRESSURE_TIMEOUT_SECONDS", 60)
                addition = asyncio.create_task(add_rows(driver, slice(20, 30)))
                assert not (await asyncio.wait([addition], timeout=0.3))[0]
                assert driver.manifest.sample_count == 20
                assert (
                    await driver.correct_samples(lambda store: store.begin_deletion(SampleSelection(since=1e12))) == 0
                )
            await addition
            assert driver.manifest.sample_count == 30

    asyncio.run(run_requests())


@pytest.mark.parametrize(("status", "timeout_seconds", "request_count"), [(429, 60, 3), (429, 0, 1), (507, 60, 1)])
def test_client_repeats_samples_only_after_429_and_until_its_timeout(
    monkeypatch, status, timeout_seconds, request_count
):
    client, error = NodeClient("http://127.0.0.1:1"), NodeRequestError("refused", status)
    monkeypatch.setattr(client, "request_json", request := Mock(side_effect=[error, error, {"added_count": 1}]))
    monkeypatch.setattr(client_module, "RETRY_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(client_module, "REQUEST_TIMEOUT_SECONDS", timeout_seconds)
    arrays = {"id": ["a"], "position": [[1.0, 2.0]], "beam": [0]}

    if request_count == 1:
        with pytest.raises(NodeRequestError, match="refused"):
            client.ingest(arrays)
    else:
        assert client.ingest(arrays) == {"added_count": 1}

    assert request.call_count == request_count


def test_samples_wait_for_the_first_job_until_a_timeout(tmp_path, monkeypatch):
    async def run_requests():
        job_end = asyncio.Event()
        monkeypatch.setattr(driver_module.NodeDriver, "_run_job", lambda *_: job_end.wait())
        async with run_driver(build_config(tmp_path)) as driver:
            await add_rows(driver, slice(10))
            monkeypatch.setattr(driver_module, "LATE_JOB_WAIT_SECONDS", None)
            addition = asyncio.create_task(add_rows(driver, slice(10, 20)))
            assert not (await asyncio.wait([addition], timeout=0.3))[0]
            job_end.set()
            await addition
            assert driver.manifest.sample_count == 20

    asyncio.run(run_requests())


def test_feedback_beyond_the_limit_is_refused(tmp_path, monkeypatch):
    config = build_config(tmp_path, settings=Settings(storage=StorageSettings(buffer_limit_bytes=1)))
    monkeypatch.setattr(driver_module, "MIN_PENDING_SAMPLE_BYTES", 0)
    monkeypatch.setattr(driver_module, "BACKPRESSURE_TIMEOUT_SECONDS", 0)
    table = {"labels": {"beam": [0]}, "sample_ids": [["feedback"]], "includes_best_beam": False, "beam_counts": {}}
    body = encode_arrays(table, {"position": SAMPLES.inputs["position"][:1]})
    monkeypatch.setattr(feedback, "read_body", AsyncMock(return_value=body))

    async def send_feedback():
        async with run_driver(config) as driver:
            with monkeypatch.context() as patch:
                patch.setattr(driver.node, "count_pending_sample_bytes", lambda: 1)
                with pytest.raises(OverloadError, match="buffer_limit_bytes"):
                    await feedback.FeedbackRoutes(driver, asyncio.Semaphore).add_feedback(Mock(query={}))
            assert driver.manifest.sample_count == 0

    asyncio.run(send_feedback())
