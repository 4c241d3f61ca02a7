"""Prediction requests that arrive in one event loop iteration share one forward pass.

A forward pass of a few rows is bound by reading the weights and by call overhead, so its cost grows slowly with the row
count. No request waits for a batch to fill: batches form only while the loop is busy.
"""

import asyncio
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState
from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.http.admission import AdmissionLimit
from sheafmesh.runtime.http.tensors import InferenceRequest
from sheafmesh.storage.types import FloatArray
from sheafmesh.threads import BACKGROUND_NICENESS

MAX_PENDING_LARGE_REQUESTS = 16
# A request with more rows or more work runs on its own thread, so that it does not delay small requests.
MAX_INLINE_ROWS = 16
MAX_INLINE_FLOPS = 2.5e8

ResultCallback = Callable[[FloatArray | BaseException], None]


class _PendingRequest(NamedTuple):
    model: ModelState
    request: InferenceRequest
    callback: ResultCallback


class PredictionBatcher:
    """Runs predictions for the running event loop."""

    def __init__(self, config: NodeConfig) -> None:
        self._loop = asyncio.get_running_loop()
        self._predictor = Predictor(config)
        self._inline_predictor = Predictor(config, ThreadPoolExecutor(1, "recording", os.nice, (BACKGROUND_NICENESS,)))
        self._admission = AdmissionLimit(time.monotonic(), time.thread_time())
        self._pending: list[_PendingRequest] = []
        self._first_refusal_cpu_time: float | None = None
        self._large_request_count = 0
        self._executor = ThreadPoolExecutor(1, "prediction")

    def check_capacity(self) -> None:
        """Raise `OverloadError` if the next batch is full. Call it before spending time on parsing."""
        if len(self._pending) >= self._admission.get_limit(time.monotonic()):
            self._first_refusal_cpu_time = self._first_refusal_cpu_time or time.thread_time()
            raise OverloadError(f"{len(self._pending)} prediction requests are already waiting")

    def submit_request(self, model: ModelState, request: InferenceRequest, callback: ResultCallback) -> None:
        """Call `callback` later with the (row_count, outputs) values, or with the error of the forward pass."""
        predictor, inputs = self._predictor.select_predictor(model, request.inputs)
        flops = request.row_count * predictor.get_row_cost(inputs).flops
        if request.row_count > MAX_INLINE_ROWS or flops > MAX_INLINE_FLOPS:
            self._submit_to_thread(model, request, callback)
            return
        if not self._pending:
            self._loop.call_soon(self._run_pending_requests)
        self._pending.append(_PendingRequest(model, request, callback))

    def _submit_to_thread(self, model: ModelState, request: InferenceRequest, callback: ResultCallback) -> None:
        if self._large_request_count >= MAX_PENDING_LARGE_REQUESTS:
            raise OverloadError(f"{MAX_PENDING_LARGE_REQUESTS} large prediction requests are already waiting")
        self._large_request_count += 1
        future = self._loop.run_in_executor(
            self._executor, self._predictor.predict, model, request.task, request.inputs
        )
        future.add_done_callback(partial(self._finish_large_request, callback))

    def _finish_large_request(self, callback: ResultCallback, future: asyncio.Future[FloatArray]) -> None:
        self._large_request_count -= 1
        callback(future.exception() or future.result())

    def _run_pending_requests(self) -> None:
        refusal_seconds = time.thread_time() - self._first_refusal_cpu_time if self._first_refusal_cpu_time else 0.0
        batch, self._pending, self._first_refusal_cpu_time = self._pending, [], None
        groups: dict[object, list[_PendingRequest]] = {}
        for pending in batch:
            formats = [(sensor, rows.shape[1:], rows.dtype) for sensor, rows in pending.request.inputs.items()]
            groups.setdefault((id(pending.model), pending.request.task, *formats), []).append(pending)
        for group in groups.values():
            self._run_group(group)
        self._admission.record_batch(len(batch), time.monotonic(), time.thread_time(), refusal_seconds)

    def _run_group(self, group: list[_PendingRequest]) -> None:
        """Answer requests that have the same model and task, and readings of the same sensors and format."""
        model, request, _ = group[0]
        inputs = request.inputs
        if len(group) > 1:
            inputs = {sensor: np.concatenate([item.request.inputs[sensor] for item in group]) for sensor in inputs}
        try:
            values = self._inline_predictor.predict(model, request.task, inputs)
        except Exception as error:  # An encoder is the user's code, and may fail on only one of the requests.
            if len(group) == 1:
                group[0].callback(error)
            else:
                for pending in group:
                    self._run_group([pending])
            return
        offset = 0
        for pending in group:
            pending.callback(values[offset : offset + pending.request.row_count])
            offset += pending.request.row_count
