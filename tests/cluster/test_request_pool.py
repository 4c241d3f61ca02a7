"""The load generator's client, against a loopback server that answers as each request's body says."""

import asyncio
import json
import socket

import numpy as np
import uvloop
from aiohttp import web

from sheafmesh.runtime.http.tensors import JSON_LENGTH_HEADER
from sheafmesh.testbed.cluster.load import count_generators
from sheafmesh.testbed.cluster.request_pool import PoolLimits, RequestPool, encode_http_request
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import parse_scenario

OUTPUT = {"name": "beam", "datatype": "FP32", "shape": [1, 100_000], "parameters": {"binary_data_size": 400_000}}
HEADER = json.dumps({"model_version": "7", "outputs": [OUTPUT]}).encode()


async def answer_request(request):
    behaviour = await request.text()
    if behaviour == "hang":
        await asyncio.Event().wait()
    if behaviour == "disconnect":
        request.transport.abort()
    values = np.full(100_000, np.nan if behaviour == "nan" else 1, "<f4").tobytes()
    status = 503 if behaviour == "error" else 200
    return web.Response(status=status, body=HEADER + values, headers={JSON_LENGTH_HEADER: str(len(HEADER))})


async def collect_results(behaviours, is_listening=True):
    """Return each request's result and the ticks that had passed by then. Ticks pass only while a request hangs."""
    results, tick_count = {}, 0
    runner = web.ServerRunner(web.Server(answer_request, handler_cancellation=True))
    await runner.setup()
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        if is_listening:
            await web.SockSite(runner, listener).start()
        limits = PoolLimits(connection_count=2, timeout_ticks=3)
        pool = RequestPool(
            listener.getsockname(),
            lambda rank, version, is_error: results.update({rank: (version, is_error, tick_count)}),
            limits,
        )
        for rank, behaviour in enumerate(behaviours):
            pool.send_request(encode_http_request("/", behaviour.encode(), {}), rank)
        async with asyncio.timeout(30):
            while not pool.is_idle:
                await asyncio.sleep(0.01)
                if behaviours[min(set(range(len(behaviours))) - set(results), default=0)] == "hang":
                    tick_count += 1
                    pool.advance_tick()
        await runner.cleanup()
    return [results[rank] for rank in range(len(behaviours))]


def test_only_a_finite_answer_succeeds_and_a_failure_does_not_affect_later_requests():
    results = uvloop.run(collect_results(["answer", "nan", "error", "disconnect", *["answer"] * 5]))
    assert [version for version, _, _ in results] == [7, None, None, None, *[7] * 5]
    assert [is_error for _, is_error, _ in results] == [False, True, False, True, *[False] * 5]


def test_requests_in_flight_and_waiting_time_out_by_ticks():
    assert uvloop.run(collect_results(["hang", "hang", "answer"])) == [(None, True, 4)] * 3


def test_a_refused_connection_is_a_failure():
    assert uvloop.run(collect_results(["answer"] * 5, is_listening=False)) == [(None, True, 0)] * 5


def test_generators_scale_with_the_peak_rate(monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(8))
    groups = [{"name": "a", "node_count": 4, "request_rate_hz": 100}]
    for factor, expected in ((1, 1), (12, 3), (1000, 8)):
        events = [{"kind": "surge", "round_range": [5, 6], "targets": ["a"], "factor": factor}]
        assert (
            count_generators(Deployment(parse_scenario({"group": groups, "event": events})), [0, 1, 2, 3]) == expected
        )
