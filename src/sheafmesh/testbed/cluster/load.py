"""Open-loop prediction load: requests leave on a Poisson schedule, and are timed from when they were due."""

import asyncio
import math
from contextlib import suppress
from typing import NamedTuple

import aiohttp
import numpy as np

from sheafmesh.runtime.client import decode_inference_response, encode_inference_request
from sheafmesh.runtime.descriptors import reserve_descriptors
from sheafmesh.testbed.cluster.recording import BackgroundRecorder
from sheafmesh.testbed.cluster.shard import Shard, Slice
from sheafmesh.testbed.record.recorder import Recorder
from sheafmesh.testbed.seeding import derive_rng

REQUEST_TIMEOUT_SECONDS = 5.0
KEEPALIVE_SECONDS = 60.0
DISTINCT_INPUT_COUNT = 8
# Further requests wait for a connection, and the wait counts toward their latency.
MAX_CONNECTIONS_PER_NODE = 64


class _Request(NamedTuple):
    url: str
    body: bytes
    headers: dict[str, str]


class LoadGenerator:
    """Requests are encoded before the run, once for each interval between changes of the nodes' inputs."""

    def __init__(self, shard: Shard, nodes: Slice) -> None:
        reserve_descriptors(MAX_CONNECTIONS_PER_NODE * (len(nodes.node_indices) + 1))
        self._shard = shard
        self._scenario = scenario = shard.deployment.scenario
        self._recorder = BackgroundRecorder(shard)
        city = shard.deployment.city
        self._node_indices = [index for index in nodes.node_indices if city.nodes[index].group.request_rate_hz > 0]
        events = [event for event in scenario.events if event.kind == "dead_sensor"]
        self._input_rounds = {0, *(time for event in events for time in (event.start_time, event.end_time))}
        self._requests = {
            (index, round_number): self._encode_requests(index, round_number)
            for index in self._node_indices
            for round_number in self._input_rounds
        }

    async def send_requests(self) -> None:
        """Send every request of the run, and wait for the last answers."""
        shard = self._shard
        connector = aiohttp.TCPConnector(
            limit=0, limit_per_host=MAX_CONNECTIONS_PER_NODE, keepalive_timeout=KEEPALIVE_SECONDS
        )
        timeout = aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_SECONDS)
        first_time = 0.0 if shard.loss_time is None else max(shard.get_time(), 0.0)
        async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session, asyncio.TaskGroup() as tasks:
            for round_number in range(math.floor(first_time), self._scenario.round_count):
                for due_time, index, request in self._draw_requests(round_number):
                    if due_time >= first_time:
                        await shard.sleep_until(due_time)
                        tasks.create_task(self._send_request(session, index, request, due_time))
                self._recorder.flush()
            await shard.sleep_until(self._scenario.round_count)
        self._recorder.close()

    def _encode_requests(self, index: int, round_number: int) -> list[_Request]:
        deployment = self._shard.deployment
        inputs = deployment.samples.render_request_inputs(index, round_number, DISTINCT_INPUT_COUNT)
        tasks = deployment.city.nodes[index].tasks
        return [
            _Request(
                f"{self._shard.get_url(index)}/v2/models/{tasks[row % len(tasks)]}/infer",
                *encode_inference_request({sensor: array[row : row + 1] for sensor, array in inputs.items()}),
            )
            for row in range(DISTINCT_INPUT_COUNT)
        ]

    def _draw_requests(self, round_number: int) -> list[tuple[float, int, _Request]]:
        """Return one round's due times, nodes and requests, in time order. Rates are in real time at any speed."""
        deployment = self._shard.deployment
        rng = derive_rng(self._scenario.seed, "request times", *self._node_indices[:1], round_number)
        rates_hz = [deployment.plan.get_request_rate_hz(index, round_number) for index in self._node_indices]
        indices = np.repeat(self._node_indices, rng.poisson(np.multiply(rates_hz, deployment.fleet.round_seconds)))
        due_times = np.sort(round_number + rng.random(len(indices))).tolist()
        rows = rng.integers(DISTINCT_INPUT_COUNT, size=len(indices)).tolist()
        input_round = max(number for number in self._input_rounds if number <= round_number)
        return [
            (due_time, index, self._requests[index, input_round][row])
            for due_time, index, row in zip(due_times, rng.permutation(indices).tolist(), rows, strict=True)
        ]

    async def _send_request(
        self, session: aiohttp.ClientSession, index: int, request: _Request, due_time: float
    ) -> None:
        model_version = None
        with suppress(aiohttp.ClientError, TimeoutError):
            async with session.post(request.url, data=request.body, headers=request.headers) as response:
                body = await response.read()
            if response.ok:
                version, values = decode_inference_response(body, response.headers)
                model_version = version if np.isfinite(values).all() else None
        deployment, reply_time = self._shard.deployment, self._shard.get_time()
        latency_ms = 1000 * (reply_time - due_time) * deployment.fleet.round_seconds
        node_id = deployment.node_ids[index]
        self._recorder.submit_call(Recorder.record_request, node_id, due_time, latency_ms, model_version, reply_time)
