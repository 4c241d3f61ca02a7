"""An open-loop load generator on tritonclient, for one client process."""

import asyncio
import gc
import time
from typing import NamedTuple

import numpy as np
import tritonclient.http.aio as triton
import uvloop
from tritonclient.utils import InferenceServerException

from sheafmesh.runtime.daemon.descriptors import reserve_descriptors

CONNECTIONS_PER_CLIENT = 500


class Outcome(NamedTuple):
    status: int
    latency_seconds: float
    send_delay_seconds: float
    due_time: float
    round: int
    input_index: int
    values: np.ndarray | None


async def send_requests(address, inputs, rate_hz, start_time, duration_seconds, seed):
    """Send Poisson requests on schedule, whether or not earlier ones were answered."""
    rng = np.random.default_rng(seed)
    due_times = start_time + np.sort(rng.uniform(0, duration_seconds, rng.poisson(rate_hz * duration_seconds)))
    input_count, outcomes = len(next(iter(inputs.values()))), []

    async def send_request(client, due_time, input_index):
        send_delay = time.monotonic() - due_time
        tensors = [
            triton.InferInput(name, [1, *array.shape[1:]], "FP32").set_data_from_numpy(array[input_index][None])
            for name, array in inputs.items()
        ]
        try:
            result = await client.infer("beam", tensors)
            status, round_number = 200, int(result.get_response()["model_version"])
            values = result.as_numpy("scores")[0]
        except InferenceServerException as error:
            status, round_number, values = int(error.status() or 0), -1, None
        except (OSError, triton.aiohttp.ClientError):
            status, round_number, values = 0, -1, None
        outcomes.append(
            Outcome(status, time.monotonic() - due_time, send_delay, due_time, round_number, input_index, values)
        )

    async with (
        triton.InferenceServerClient(address, conn_limit=CONNECTIONS_PER_CLIENT) as client,
        asyncio.TaskGroup() as group,
    ):
        for due_time, input_index in zip(due_times, rng.integers(input_count, size=len(due_times)), strict=True):
            while (delay_seconds := due_time - time.monotonic()) > 0:
                await asyncio.sleep(max(delay_seconds, 0.001))
            group.create_task(send_request(client, due_time, int(input_index)))
    return outcomes


def run_client(*arguments):
    gc.disable()  # A collection in the client would be charged to the node.
    reserve_descriptors(2 * CONNECTIONS_PER_CLIENT)
    return uvloop.run(send_requests(*arguments))
