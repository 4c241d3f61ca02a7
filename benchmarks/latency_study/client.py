"""An open-loop load generator for one client process."""

import asyncio
import gc
import time
from contextlib import aclosing
from typing import NamedTuple

import numpy as np
import tritonclient.http.aio as triton
import uvloop
from tritonclient.utils import InferenceServerException

from sheafmesh.config import parse_address
from sheafmesh.runtime.client import decode_inference_response, encode_inference_request
from sheafmesh.runtime.daemon.descriptors import reserve_descriptors
from sheafmesh.testbed.cluster.request_pool import encode_http_request

CONNECTIONS_PER_CLIENT = 500


class Outcome(NamedTuple):
    status: int
    latency_seconds: float
    send_delay_seconds: float
    due_time: float
    round: int
    input_index: int
    values: np.ndarray | None


class TritonSender:
    """The protocol's reference client. One process sends at most about 2,000 requests/s."""

    max_rate_hz = 1500

    def __init__(self, address, inputs):
        self._client, self._inputs = triton.InferenceServerClient(address, conn_limit=CONNECTIONS_PER_CLIENT), inputs
        self.aclose = self._client.close

    async def send_request(self, input_index):
        """Return the status, the round and the scores."""
        tensors = [
            triton.InferInput(name, [1, *array.shape[1:]], "FP32").set_data_from_numpy(array[input_index][None])
            for name, array in self._inputs.items()
        ]
        try:
            result = await self._client.infer("beam", tensors)
        except InferenceServerException as error:
            return int(error.status() or 0), -1, None
        return 200, int(result.get_response()["model_version"]), result.as_numpy("scores")[0]


class EncodedSender:
    """Sends requests that were encoded in advance, so that a few cores can saturate a node."""

    max_rate_hz = 5000

    def __init__(self, address, inputs):
        self._address, self._idle_streams, self._slots = address, [], asyncio.Semaphore(CONNECTIONS_PER_CLIENT)
        indices = range(len(next(iter(inputs.values()))))
        rows = [{name: array[index][None] for name, array in inputs.items()} for index in indices]
        self._requests = [encode_http_request("/v2/models/beam/infer", *encode_inference_request(row)) for row in rows]

    async def send_request(self, input_index):
        async with self._slots:
            idle = self._idle_streams
            reader, writer = idle.pop() if idle else await asyncio.open_connection(*parse_address(self._address))
            writer.write(self._requests[input_index])
            status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
            headers = dict(line.split(": ", 1) for line in lines)
            body = await reader.readexactly(int(headers["Content-Length"]))
            idle.append((reader, writer))
        if (status := int(status_line.split()[1])) != 200:
            return status, -1, None
        round_number, values = decode_inference_response(body, headers)
        return status, round_number, values[0]

    async def aclose(self):
        for _, writer in self._idle_streams:
            writer.close()


SENDERS = {"triton": TritonSender, "encoded": EncodedSender}


async def send_requests(sender_name, address, inputs, rate_hz, start_time, duration_seconds, seed):
    """Send Poisson requests on schedule, whether or not earlier ones were answered."""
    rng = np.random.default_rng(seed)
    due_times = start_time + np.sort(rng.uniform(0, duration_seconds, rng.poisson(rate_hz * duration_seconds)))
    input_count, outcomes = len(next(iter(inputs.values()))), []

    async def send_request(sender, due_time, input_index):
        send_delay = time.monotonic() - due_time
        try:
            status, round_number, values = await sender.send_request(input_index)
        except (OSError, EOFError, triton.aiohttp.ClientError):
            status, round_number, values = 0, -1, None
        outcomes.append(
            Outcome(status, time.monotonic() - due_time, send_delay, due_time, round_number, input_index, values)
        )

    async with aclosing(SENDERS[sender_name](address, inputs)) as sender, asyncio.TaskGroup() as group:
        for due_time, input_index in zip(due_times, rng.integers(input_count, size=len(due_times)), strict=True):
            while (delay_seconds := due_time - time.monotonic()) > 0:
                await asyncio.sleep(max(delay_seconds, 0.001))
            group.create_task(send_request(sender, due_time, int(input_index)))
    return outcomes


def run_client(*arguments):
    gc.disable()  # A collection in the client would be charged to the node.
    reserve_descriptors(2 * CONNECTIONS_PER_CLIENT)
    return uvloop.run(send_requests(*arguments))
