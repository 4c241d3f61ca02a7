"""Open-loop prediction load: requests leave on a Poisson schedule, and are timed from when they were due.

Each of a slice's generators sends an equal fraction of every node's rate. A generator records its own delay, from a
request's due time until it handles the request, and skips a request rather than send it long after it was due.
"""

import asyncio
import ctypes
import math
import os
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial

import numpy as np

from sheafmesh.runtime.client import encode_inference_request
from sheafmesh.runtime.daemon.descriptors import reserve_descriptors
from sheafmesh.testbed.cluster.processes import libc
from sheafmesh.testbed.cluster.recording import BackgroundRecorder
from sheafmesh.testbed.cluster.request_pool import PoolLimits, RequestPool, encode_http_request
from sheafmesh.testbed.cluster.shard import LOOPBACK_HOST, Shard, Slice
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.recorder import Recorder
from sheafmesh.testbed.seeding import derive_rng


@dataclass(frozen=True)
class LoadParameters:
    """The limits of one generator process. `journal/load-generator.md` has the measurements."""

    rate_hz: float = 2_000.0  # Under a third of a core.
    max_delay_seconds: float = 1.0
    tick_seconds: float = 0.1
    distinct_input_count: int = 8
    # Requests are drawn and recorded in batches of about this size, so that neither delays the others for long.
    batch_size: int = 500
    gil_switch_seconds: float = 1e-4


PARAMETERS = LoadParameters()


def count_generators(deployment: Deployment, node_indices: list[int]) -> int:
    """Return the number of processes that the nodes' highest total request rate needs, at most one for each core."""
    surges = [event for event in deployment.scenario.events if event.kind == "surge"]
    times = {0, *(time for event in surges for time in (event.start_time, event.end_time))}
    peak_rate_hz = max(
        sum(deployment.plan.get_request_rate_hz(index, time) for index in node_indices) for time in times
    )
    return min(max(math.ceil(peak_rate_hz / PARAMETERS.rate_hz), 1), len(os.sched_getaffinity(0)))


class _Alarm:
    """A timer of the kernel's precision. The event loop's own timers would add up to 1 ms to each latency."""

    _ABSOLUTE_TIME = 1

    def __init__(self) -> None:
        self._descriptor = libc.timerfd_create(time.CLOCK_REALTIME, os.O_NONBLOCK)
        self._has_expired = asyncio.Event()
        asyncio.get_running_loop().add_reader(self._descriptor, self._handle_expiry)

    async def sleep_until(self, unix_seconds: float) -> None:
        """Return at `unix_seconds`. The event loop polls its sockets meanwhile, also if that time has passed."""
        self._has_expired.clear()
        specification = (ctypes.c_long * 4)(0, 0, *divmod(math.ceil(unix_seconds * 1e9), 10**9))
        if libc.timerfd_settime(self._descriptor, self._ABSOLUTE_TIME, specification, None):
            raise OSError(ctypes.get_errno(), f"timerfd_settime failed for unix_seconds = {unix_seconds}")
        await self._has_expired.wait()

    def _handle_expiry(self) -> None:
        os.read(self._descriptor, 8)
        self._has_expired.set()


class LoadGenerator:
    """Requests are encoded before the run, once for each interval between changes of the nodes' inputs."""

    def __init__(self, shard: Shard, nodes: Slice, rank: int, generator_count: int) -> None:
        sys.setswitchinterval(PARAMETERS.gil_switch_seconds)
        limits = PoolLimits(connection_count=max(PoolLimits.connection_count // generator_count, 1))
        reserve_descriptors(limits.connection_count * (len(nodes.node_indices) + 1))
        self._shard = shard
        self._rank, self._generator_count = rank, generator_count
        self._scenario = scenario = shard.deployment.scenario
        self._recorder = BackgroundRecorder(shard)
        city = shard.deployment.city
        self._node_indices = [index for index in nodes.node_indices if city.nodes[index].group.request_rate_hz > 0]
        self._pools = {
            index: RequestPool((LOOPBACK_HOST, shard.http_ports[index]), partial(self._record_result, index), limits)
            for index in self._node_indices
        }
        events = [event for event in scenario.events if event.kind in ("dead_sensor", "input_shift")]
        self._input_rounds = {0, *(time for event in events for time in (event.start_time, event.end_time))}
        self._requests = {
            (index, round_number): self._encode_requests(index, round_number)
            for index in self._node_indices
            for round_number in self._input_rounds
        }

    async def send_requests(self) -> None:
        """Send every request of the run, and wait for the last results."""
        shard = self._shard
        async with asyncio.TaskGroup() as tasks:
            ticks = tasks.create_task(self._advance_ticks())
            first_time = 0.0 if shard.loss_time is None else max(shard.get_time(), 0.0)
            alarm = _Alarm()
            for round_number in range(math.floor(first_time), self._scenario.round_count):
                for batch in self._draw_batches(round_number):
                    await self._send_batch([request for request in batch if request[0] >= first_time], alarm)
                    self._recorder.flush()
            await shard.sleep_until(self._scenario.round_count)
            while not all(pool.is_idle for pool in self._pools.values()):
                await asyncio.sleep(PARAMETERS.tick_seconds)
            ticks.cancel()
        self._recorder.close()

    async def _advance_ticks(self) -> None:
        while True:
            await asyncio.sleep(PARAMETERS.tick_seconds)
            for pool in self._pools.values():
                pool.advance_tick()

    async def _send_batch(self, batch: list[tuple[float, int, bytes]], alarm: _Alarm) -> None:
        fleet, delays_ms, wake_seconds = self._shard.deployment.fleet, [], -math.inf
        for due_time, index, data in batch:
            due_seconds = fleet.epoch_unix_seconds + due_time * fleet.round_seconds
            if due_seconds > wake_seconds:
                await alarm.sleep_until(due_seconds)
                wake_seconds = time.time()
            delay_seconds = time.time() - due_seconds
            delays_ms.append(1000 * delay_seconds)
            if delay_seconds <= PARAMETERS.max_delay_seconds:
                self._pools[index].send_request(data, due_time)
        skipped_count = sum(delay_ms > 1000 * PARAMETERS.max_delay_seconds for delay_ms in delays_ms)
        self._recorder.submit_call(Recorder.record_load_delays, delays_ms, skipped_count)

    def _encode_requests(self, index: int, round_number: int) -> list[bytes]:
        deployment = self._shard.deployment
        inputs = deployment.samples.render_request_inputs(index, round_number, PARAMETERS.distinct_input_count)
        tasks = deployment.city.nodes[index].tasks
        return [
            encode_http_request(
                f"/v2/models/{tasks[row % len(tasks)]}/infer",
                *encode_inference_request({sensor: array[row : row + 1] for sensor, array in inputs.items()}),
            )
            for row in range(PARAMETERS.distinct_input_count)
        ]

    def _draw_batches(self, round_number: int) -> Iterator[list[tuple[float, int, bytes]]]:
        """Yield one round's due times, nodes and requests, in time order. Rates are in real time at any speed."""
        deployment = self._shard.deployment
        rng = derive_rng(self._scenario.seed, "request times", *self._node_indices[:1], self._rank, round_number)
        rates_hz = [deployment.plan.get_request_rate_hz(index, round_number) for index in self._node_indices]
        mean_counts = np.multiply(rates_hz, deployment.fleet.round_seconds / self._generator_count)
        batch_count = math.ceil(mean_counts.sum() / PARAMETERS.batch_size)
        input_round = max(number for number in self._input_rounds if number <= round_number)
        for batch_index in range(batch_count):
            indices = rng.permutation(np.repeat(self._node_indices, rng.poisson(mean_counts / batch_count))).tolist()
            due_times = np.sort(round_number + (batch_index + rng.random(len(indices))) / batch_count).tolist()
            rows = rng.integers(PARAMETERS.distinct_input_count, size=len(indices)).tolist()
            yield [
                (due_time, index, self._requests[index, input_round][row])
                for due_time, index, row in zip(due_times, indices, rows, strict=True)
            ]

    def _record_result(self, index: int, due_time: float, model_version: int | None, is_error: bool) -> None:
        deployment, reply_time = self._shard.deployment, self._shard.get_time()
        latency_ms = 1000 * (reply_time - due_time) * deployment.fleet.round_seconds
        node_id = deployment.node_ids[index]
        self._recorder.submit_call(
            Recorder.record_request, node_id, due_time, latency_ms, model_version, reply_time, is_error
        )
