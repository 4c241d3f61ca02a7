"""A prediction from its request body to its response body, whichever way the request came in."""

import asyncio
import math
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

from aiohttp import web
from msgspec.structs import replace
from numpy.typing import NDArray

from sheafmesh.data.readings import find_rows_with_readings
from sheafmesh.model.subset_heads import list_trained_sensors
from sheafmesh.node.status import ServedModel
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.http import tensors
from sheafmesh.runtime.http.batching import PredictionBatcher
from sheafmesh.runtime.http.middleware import Reply
from sheafmesh.serving import advice
from sheafmesh.serving.feedback_state import FeedbackState
from sheafmesh.serving.outliers import ReferenceCache, SensorReference
from sheafmesh.serving.request_log import LoggedRequest
from sheafmesh.storage.types import FloatArray

ReplyCallback = Callable[[Reply | BaseException], None]


class PredictionService:
    """Belongs to the HTTP thread. It reads only `served` and `reading_sketches`, which are replaced atomically."""

    def __init__(self, driver: NodeDriver, feedback: FeedbackState) -> None:
        self._node, self._config = driver.node, driver.config
        self._decoder = tensors.RequestDecoder(driver.config)
        self._batcher = PredictionBatcher(driver.config, lambda: driver.core_wait_rounds)
        self._feedback = feedback
        self._references = ReferenceCache(lambda: driver.reading_sketches)
        driver.on_new_model = partial(asyncio.get_running_loop().call_soon_threadsafe, self._load_served_model)

    def get_served_model(self, task: str) -> ServedModel:
        """Return the durable model, or raise a 503 error if it has no head for `task`."""
        served = self._node.served
        if served is None or not served.has_task(task):
            reason = "the node is catching up with its peers, or no round with its labels is durable yet"
            raise web.HTTPServiceUnavailable(text=f"model {task} is not ready: {reason}")
        return served

    def submit_request(
        self,
        task: str,
        body: bytes,
        json_length: str | None,
        callback: ReplyCallback,
        served: ServedModel | None = None,
    ) -> None:
        """Raise the reason for a refusal, or call `callback` later. `served` defaults to the latest model."""
        self._batcher.check_capacity()
        request = self._decoder.decode_request(task, body, json_length)
        # A request that finds no model is logged too, so that a new node can learn from feedback alone.
        entry = (
            self._feedback.request_log.add_request(request.id, request.inputs, read_node_seconds())
            if request.id
            else None
        )
        served = served or self.get_served_model(task)
        sensors = set(list_trained_sensors(served.model.private, task, served.model.encoders))
        if sensors.isdisjoint(request.inputs):
            reason = f"the served model takes only {', '.join(sorted(sensors))}, on which it has trained"
            raise web.HTTPServiceUnavailable(
                text=f"model {task} is not ready for {', '.join(request.inputs)}: {reason}"
            )
        if not request.inputs.keys() <= sensors:
            inputs = {sensor: rows for sensor, rows in request.inputs.items() if sensor in sensors}
            request = replace(request, missing_row_count=int((~find_rows_with_readings(self._config, inputs)).sum()))
        encode: Callable[[FloatArray], Reply] = partial(_encode_reply, served, request)
        if options := request.advice_request:
            threshold, references = math.inf, {}
            if advice.BEAM_SET in options.outputs:
                threshold = self._feedback.calibrators[task].get_threshold(options.target)
            if advice.IS_OUT_OF_DISTRIBUTION in options.outputs:
                references = {name: item for name, item in self._references.get_references().items() if name in sensors}
            encode = partial(self._encode_advice, served, request, threshold, references)
        if entry and task in self._feedback.calibrators:
            encode = partial(_log_and_encode, entry, task, encode)
        self._batcher.submit_request(served.model, request, callback, encode)

    def _encode_advice(
        self,
        served: ServedModel,
        request: tensors.InferenceRequest,
        threshold: float,
        references: Mapping[str, SensorReference],
        values: FloatArray,
    ) -> Reply:
        assert request.advice_request is not None
        outputs = advice.compute_advice(
            self._config, request.advice_request, threshold, references, request.inputs, values
        )
        return _encode_reply(served, request, values, outputs)

    def _load_served_model(self) -> None:
        self._feedback.request_log.remove_expired_requests(read_node_seconds())
        if self._references.is_used:
            asyncio.get_running_loop().run_in_executor(None, self._references.refresh_references)
        if served := self._node.served:
            self._batcher.load_model(served.model)


def _log_and_encode(
    entry: LoggedRequest, task: str, encode: Callable[[FloatArray], Reply], values: FloatArray
) -> Reply:
    if task not in entry.predictions and not entry.is_ambiguous:
        entry.predictions[task] = values.copy()  # A view would keep the whole batch in memory.
    return encode(values)


def _encode_reply(
    served: ServedModel,
    request: tensors.InferenceRequest,
    values: FloatArray,
    advice_outputs: Mapping[str, NDArray[Any]] | None = None,
) -> Reply:
    is_in_sync = served.is_in_sync_at(read_node_seconds())
    return Reply(200, *tensors.encode_inference_response(request, values, served.round, is_in_sync, advice_outputs))
