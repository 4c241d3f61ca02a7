"""Prediction requests that arrive in one event loop iteration share one forward pass.

A forward pass of a few rows is bound by reading the weights and by call overhead, so its cost grows slowly with the row
count. Batches form while the loop is busy. A pass runs the most specific program that takes its inputs, and goes to
the trainer if there is none.

A request that passes through a user's adapter, encoder or task has a pass of its own. No probe can show that such code
keeps rows apart for all readings: `if x.max() > 1: x = x / 255` does so for most.

A request waits in the kernel for at most one iteration, which reads all requests and then runs their batch. So the
limits on a batch bound the latency of answers and of refusals alike. A request that waits only for the trainer counts
against the limits of `TrainerLink` instead, so it delays and displaces no other.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Hashable, Mapping
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import numpy as np

from sheafmesh.executor.program import Program, Signature
from sheafmesh.runtime.errors import OverloadError, PredictionError
from sheafmesh.runtime.http.tensors import InferenceRequest
from sheafmesh.runtime.server.demand import DemandTracker
from sheafmesh.runtime.server.link import PredictionCallback, TrainerLink
from sheafmesh.runtime.server.publication import BATCH_CAPACITY, LoadedModel
from sheafmesh.storage.types import FloatArray, Readings

MAX_PENDING_REQUESTS = 256
MAX_PENDING_FLOPS = 2e9
MAX_PENDING_LARGE_REQUESTS = 16
# A request with more rows or more work goes to the trainer, where it is faster and delays no small request.
MAX_INLINE_ROWS = 16
MAX_INLINE_FLOPS = 2.5e8
# If the trainer takes longer, a program computes the same result, one chunk in each iteration.
HEDGE_DELAY_SECONDS = 0.25


class _PendingRequest(NamedTuple):
    model: LoadedModel
    request: InferenceRequest
    callback: PredictionCallback
    flops: float


class PredictionBatcher:
    """Runs predictions for the running event loop. Batches start at least `interval_seconds` apart.

    Each batch starts with `on_batch`, which must release all requests that its caller has reserved.
    """

    def __init__(self, link: TrainerLink, demand: DemandTracker, on_batch: Callable[[], None] = lambda: None) -> None:
        self._link, self._demand, self._on_batch, self._is_scheduled = link, demand, on_batch, False
        self._loop = asyncio.get_running_loop()
        self.interval_seconds = self._next_batch_time = 0.0
        self._pending: defaultdict[Hashable, list[_PendingRequest]] = defaultdict(list)
        self._pending_count, self._pending_flops = 0, 0.0
        self._large_tasks: set[asyncio.Task[None]] = set()
        self._large_request_lock = asyncio.Lock()

    def check_capacity(self) -> None:
        """Raise `OverloadError` if the next batch is full. Call it before spending time on parsing."""
        if self._pending_count >= MAX_PENDING_REQUESTS or self._pending_flops >= MAX_PENDING_FLOPS:
            raise OverloadError(f"{self._pending_count} prediction requests are already waiting")

    def submit_request(self, model: LoadedModel, request: InferenceRequest, callback: PredictionCallback) -> None:
        """Call `callback` later with the (row_count, outputs) values, or with the forward pass's error."""
        flops = model.description.count_flops(request.inputs)
        if request.row_count > MAX_INLINE_ROWS or flops > MAX_INLINE_FLOPS:
            self._submit_large_request(model, request, callback)
            return
        is_shared = model.description.can_share_pass(request.task, request.inputs)
        key = (model, request.input_format, request.task, request.is_complete) if is_shared else len(self._pending)
        self._pending[key].append(_PendingRequest(model, request, callback, flops))
        self.reserve_request(flops)

    def reserve_request(self, flops: float) -> None:
        """Count one request against the limits, and schedule the next batch."""
        if not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_later(self._next_batch_time - time.monotonic(), self._run_pending_requests)
        self._pending_count += 1
        self._pending_flops += flops

    def release_requests(self, request_count: int, flops: float) -> None:
        """Invert `request_count` calls of `reserve_request`."""
        self._pending_count -= request_count
        self._pending_flops -= request_count * flops

    def run_rows(
        self, model: LoadedModel, request: InferenceRequest, inputs: Mapping[str, Readings]
    ) -> FloatArray | None:
        """Return the values for `inputs` in the format of `request`, or None if they need the trainer."""
        program = self._select_program(model, request, len(next(iter(inputs.values()))))
        return _run_program(program, inputs) if program else None

    def _select_program(self, model: LoadedModel, request: InferenceRequest, row_count: int) -> Program | None:
        signature = Signature(request.input_format, request.is_complete, 1 if row_count == 1 else BATCH_CAPACITY)
        count_pass: Callable[[Signature], None] = self._demand.count_pass
        if model.description.awaits_programs or model.has_general_program(request.input_format):
            count_pass = partial(self._demand.count_rows, row_count=row_count, now=time.monotonic())
        count_pass(signature)
        if (program := model.get_program(request.task, signature)) is None and row_count > 1:
            count_pass(signature._replace(capacity=1))  # Several rows may be too large for a program.
        return program or model.find_substitute(request.task, signature)

    def _submit_large_request(
        self, model: LoadedModel, request: InferenceRequest, callback: PredictionCallback
    ) -> None:
        call_trainer = partial(
            self._link.request_prediction, model.description.round, request.task, request.inputs, True, 1, 0.0
        )
        signature = Signature(request.input_format, request.is_complete, BATCH_CAPACITY)
        if (program := model.find_substitute(request.task, signature)) is None:
            call_trainer(callback)
            return
        if len(self._large_tasks) >= MAX_PENDING_LARGE_REQUESTS:
            raise OverloadError(f"{MAX_PENDING_LARGE_REQUESTS} large prediction requests are already waiting")
        result: asyncio.Future[FloatArray | BaseException] = self._loop.create_future()
        call_trainer(result.set_result)
        self._large_tasks.add(task := self._loop.create_task(self._hedge_call(program, request, result, callback)))
        task.add_done_callback(self._large_tasks.remove)

    async def _hedge_call(
        self,
        program: Program,
        request: InferenceRequest,
        result: asyncio.Future[FloatArray | BaseException],
        callback: PredictionCallback,
    ) -> None:
        """Answer from `program`, unless the trainer's `result` is first or the program fails."""

        def is_answered() -> bool:
            return result.done() and isinstance(result.result(), np.ndarray | PredictionError | RuntimeError)

        await asyncio.wait([result], timeout=HEDGE_DELAY_SECONDS)
        if not is_answered():
            async with self._large_request_lock:
                chunks = []
                for start in range(0, request.row_count, program.capacity):
                    inputs = {name: rows[start : start + program.capacity] for name, rows in request.inputs.items()}
                    if is_answered() or (values := _run_program(program, inputs)) is None:
                        break
                    chunks.append(values)
                    await asyncio.sleep(0)
                else:
                    callback(np.concatenate(chunks))
                    return
        result.add_done_callback(lambda _: callback(result.result()))

    def _run_pending_requests(self) -> None:
        groups, self._pending = self._pending, defaultdict(list)
        self._next_batch_time, self._is_scheduled = time.monotonic() + self.interval_seconds, False
        self._on_batch()
        for group in groups.values():
            for item in group:
                self.release_requests(1, item.flops)
            self._run_group(group)

    def _run_group(self, group: list[_PendingRequest]) -> None:
        """Answer requests that have the same model and task, and readings of the same sensors and format."""
        model, request, *_ = group[0]
        inputs = request.inputs
        if len(group) > 1:
            inputs = {sensor: np.concatenate([item.request.inputs[sensor] for item in group]) for sensor in inputs}
        if (values := self.run_rows(model, request, inputs)) is not None:
            self._finish_group(group, values)
        else:
            finish_group, flops = partial(self._finish_group, group), sum(item.flops for item in group)
            self._link.request_prediction(
                model.description.round, request.task, inputs, False, len(group), flops, finish_group
            )

    def _finish_group(self, group: list[_PendingRequest], result: FloatArray | BaseException) -> None:
        if isinstance(result, PredictionError | RuntimeError) and len(group) > 1:
            for item in group:  # An encoder may fail on only one of the requests.
                self._run_group([item])
            return
        offset = 0
        for _, request, callback, _ in group:
            start, offset = offset, offset + request.row_count
            callback(result if isinstance(result, BaseException) else result[start:offset])


def _run_program(program: Program, inputs: Mapping[str, Readings]) -> FloatArray | None:
    """Return None on any error, which the trainer's module then reports."""
    with suppress(Exception):
        (values,) = program.run_steps(inputs)
        return values if np.isfinite(values).all() else None
    return None
