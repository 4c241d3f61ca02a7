"""Prediction requests that arrive in one event loop iteration share one forward pass.

A forward pass of a few rows is bound by reading the weights and by call overhead, so its cost is nearly independent
of the row count. No request waits for a batch to fill: batches form only while the loop is busy.
"""

import asyncio
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.serving import PreparedModel
from sheafmesh.node.status import ServedModel
from sheafmesh.runtime.tensors import InferenceRequest
from sheafmesh.storage.types import FloatArray

MAX_PENDING_REQUESTS = 256
MAX_PENDING_LARGE_REQUESTS = 16
# A request with more rows runs on its own thread, so that it does not delay small requests and datagrams.
MAX_INLINE_ROWS = 16


class OverloadError(Exception):
    """A bounded queue is full. The client may retry."""


class _PendingRequest(NamedTuple):
    served: ServedModel
    request: InferenceRequest
    future: asyncio.Future[FloatArray]


class PredictionBatcher:
    """Runs predictions for the event loop."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._predictor = Predictor(config)
        self._prepared: PreparedModel | None = None
        self._pending: list[_PendingRequest] = []
        self._large_request_count = 0
        self._executor = ThreadPoolExecutor(1, "prediction")

    def check_capacity(self) -> None:
        """Raise `OverloadError` if the next batch is full. Call it before spending time on parsing."""
        if len(self._pending) >= MAX_PENDING_REQUESTS:
            raise OverloadError(f"{MAX_PENDING_REQUESTS} prediction requests are already waiting")

    async def predict(self, served: ServedModel, request: InferenceRequest) -> FloatArray:
        """Return the (row_count, outputs) values of `served` for `request`."""
        loop = asyncio.get_running_loop()
        if request.row_count > MAX_INLINE_ROWS:
            return await self._predict_on_thread(served, request)
        if not self._pending:
            loop.call_soon(self._run_pending_requests)
        self._pending.append(_PendingRequest(served, request, loop.create_future()))
        return await self._pending[-1].future

    async def _predict_on_thread(self, served: ServedModel, request: InferenceRequest) -> FloatArray:
        if self._large_request_count >= MAX_PENDING_LARGE_REQUESTS:
            raise OverloadError(f"{MAX_PENDING_LARGE_REQUESTS} requests above {MAX_INLINE_ROWS} rows are waiting")
        self._large_request_count += 1
        try:
            return await asyncio.get_running_loop().run_in_executor(
                self._executor, self._predictor.predict, served.model, request.task, request.inputs
            )
        finally:
            self._large_request_count -= 1

    def _run_pending_requests(self) -> None:
        groups: dict[object, list[_PendingRequest]] = defaultdict(list)
        for pending in self._pending:
            if not pending.future.cancelled():
                groups[id(pending.served), pending.request.task, frozenset(pending.request.inputs)].append(pending)
        self._pending = []
        for group in groups.values():
            try:
                self._run_group(group)
            except Exception as error:  # An encoder is the user's code; its failure belongs to these requests.
                for pending in group:
                    pending.future.set_exception(error)

    def _run_group(self, group: list[_PendingRequest]) -> None:
        """Answer requests that have the same model, task and sensors."""
        served, request, _ = group[0]
        inputs = request.inputs
        if len(group) > 1:
            inputs = {sensor: np.concatenate([item.request.inputs[sensor] for item in group]) for sensor in inputs}
        if self._prepared is None or self._prepared.model is not served.model:
            self._prepared = PreparedModel(self._config, served.model)
        values = self._prepared.predict(request.task, inputs)
        offset = 0
        for pending in group:
            pending.future.set_result(values[offset : offset + pending.request.row_count])
            offset += pending.request.row_count
