"""Prediction requests that arrive in one event loop iteration share one forward pass.

A forward pass of a few rows is bound by reading the weights and by call overhead, so its cost grows slowly with the row
count. Batches form while the loop is busy. They are also spaced out in proportion to the time for which training has
waited for a core, so a busy machine delays requests before it delays the log.

A request that passes through a user's adapter, encoder or task has a pass of its own. No probe can show that such code
keeps rows apart for all readings: `if x.max() > 1: x = x / 255` does so for most.

A request waits in the kernel for at most one iteration, which reads all requests and then runs their batch. So the
limits on a batch bound the latency of answers and of refusals alike.
"""

import asyncio
import time
from collections import defaultdict, deque
from collections.abc import Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.model.acceleration import CALLS_BEFORE_RECORDING
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState
from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.http.tensors import InferenceRequest
from sheafmesh.storage.types import FloatArray

MAX_PENDING_REQUESTS = 256
MAX_PENDING_FLOPS = 2e9
MAX_PENDING_LARGE_REQUESTS = 16
# A request with more rows or more work runs on its own thread, so that it does not delay small requests.
MAX_INLINE_ROWS = 16
MAX_INLINE_FLOPS = 2.5e8
# The least time between two batches, for each round that the latest job has waited for a core.
BATCH_INTERVAL_SECONDS = 0.05

ResultCallback = Callable[[Any], None]
ResultEncoder = Callable[[FloatArray], Any]
_PendingRequest = tuple[ModelState, InferenceRequest, ResultCallback]


def _encode_result(encode: ResultEncoder, callback: ResultCallback, result: FloatArray | BaseException) -> None:
    callback(result if isinstance(result, BaseException) else encode(result))


class PredictionBatcher:
    """Runs predictions for the running event loop."""

    def __init__(self, config: NodeConfig, get_core_wait_rounds: Callable[[], float] = lambda: 0.0) -> None:
        self._get_core_wait_rounds = get_core_wait_rounds
        self._next_batch_time = 0.0
        self._recent_requests: deque[InferenceRequest] = deque(maxlen=CALLS_BEFORE_RECORDING)
        self._loop = asyncio.get_running_loop()
        self._predictor = Predictor(config)
        self._inline_predictor = Predictor(config, ThreadPoolExecutor(1, "recording"))
        self._pending: defaultdict[Hashable, list[_PendingRequest]] = defaultdict(list)
        self._pending_count, self._pending_flops = 0, 0.0
        self._last_key: Hashable = None
        self._last_row_flops, self._last_has_user_code = 0.0, False
        self._large_request_count = 0
        self._executor = ThreadPoolExecutor(1, "prediction")

    def check_capacity(self) -> None:
        """Raise `OverloadError` if the next batch is full. Call it before spending time on parsing."""
        if self._pending_count >= MAX_PENDING_REQUESTS or self._pending_flops >= MAX_PENDING_FLOPS:
            raise OverloadError(f"{self._pending_count} prediction requests are already waiting")

    def submit_request(
        self, model: ModelState, request: InferenceRequest, callback: ResultCallback, encode: ResultEncoder = np.asarray
    ) -> None:
        """Call `callback` later with `encode` of the (row_count, outputs) values, or with the forward pass's error."""
        if (key := (id(model), request.input_format, request.task)) != self._last_key:
            predictor, inputs = self._predictor.select_predictor(model, request.inputs)
            self._last_key, self._last_row_flops = key, predictor.get_row_cost(inputs).flops
            self._last_has_user_code = predictor.has_user_code(inputs, request.task)
        flops = request.row_count * self._last_row_flops
        if request.row_count > MAX_INLINE_ROWS or flops > MAX_INLINE_FLOPS:
            self._submit_to_thread(
                lambda: encode(self._predictor.predict(model, request.task, request.inputs)), callback
            )
            return
        if not self._pending:
            self._loop.call_later(self._next_batch_time - time.monotonic(), self._run_pending_requests)
        group_key = self._pending_count if self._last_has_user_code else (key, request.is_complete)
        self._pending[group_key].append((model, request, partial(_encode_result, encode, callback)))
        self._pending_count += 1
        self._pending_flops += flops

    def load_model(self, model: ModelState) -> None:
        """Repeat the latest request of each frequent format, so that no client waits for the check of `model`."""
        if len(self._recent_requests) == CALLS_BEFORE_RECORDING:
            for request in {(item.task, item.input_format): item for item in self._recent_requests}.values():
                with suppress(ValueError):
                    self._inline_predictor.predict(model, request.task, request.inputs, request.is_complete)
        self._recent_requests.clear()

    def _submit_to_thread(self, compute_result: Callable[[], Any], callback: ResultCallback) -> None:
        if self._large_request_count >= MAX_PENDING_LARGE_REQUESTS:
            raise OverloadError(f"{MAX_PENDING_LARGE_REQUESTS} large prediction requests are already waiting")
        self._large_request_count += 1
        future = self._loop.run_in_executor(self._executor, compute_result)
        future.add_done_callback(partial(self._finish_large_request, callback))

    def _finish_large_request(self, callback: ResultCallback, future: asyncio.Future[Any]) -> None:
        self._large_request_count -= 1
        callback(future.exception() or future.result())

    def _run_pending_requests(self) -> None:
        groups, self._pending, self._pending_count, self._pending_flops = self._pending, defaultdict(list), 0, 0.0
        self._next_batch_time = time.monotonic() + BATCH_INTERVAL_SECONDS * self._get_core_wait_rounds()
        for group in groups.values():
            self._run_group(group)

    def _run_group(self, group: list[_PendingRequest]) -> None:
        """Answer requests that have the same model and task, and readings of the same sensors and format."""
        model, request, callback = group[0]
        inputs = request.inputs
        self._recent_requests.append(request)
        if len(group) > 1:
            inputs = {sensor: np.concatenate([item.inputs[sensor] for _, item, _ in group]) for sensor in inputs}
        try:
            values = self._inline_predictor.predict(model, request.task, inputs, request.is_complete)
        except Exception as error:  # An encoder is the user's code, and may fail on only one of the requests.
            if len(group) == 1:
                callback(error)
            else:
                for pending in group:
                    self._run_group([pending])
            return
        offset = 0
        for _, request, callback in group:
            callback(values[offset : (offset := offset + request.row_count)])
