"""A prediction from its request body to its response body, whichever way the request came in."""

import asyncio
from collections.abc import Callable
from functools import partial

from aiohttp import web
from msgspec.structs import replace

from sheafmesh.data.readings import find_rows_with_readings
from sheafmesh.model.subset_heads import list_trained_sensors
from sheafmesh.node.status import ServedModel
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.http import tensors
from sheafmesh.runtime.http.batching import PredictionBatcher
from sheafmesh.runtime.http.middleware import Reply
from sheafmesh.storage.types import FloatArray

ReplyCallback = Callable[[Reply | BaseException], None]


class PredictionService:
    """Belongs to the HTTP thread. Of the node it reads only `served`, which is immutable and replaced atomically."""

    def __init__(self, driver: NodeDriver) -> None:
        self._node, self._config = driver.node, driver.config
        self._decoder = tensors.RequestDecoder(driver.config)
        self._batcher = PredictionBatcher(driver.config, lambda: driver.core_wait_rounds)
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
        self._batcher.submit_request(served.model, request, callback, partial(_encode_reply, served, request))

    def _load_served_model(self) -> None:
        if served := self._node.served:
            self._batcher.load_model(served.model)


def _encode_reply(served: ServedModel, request: tensors.InferenceRequest, values: FloatArray) -> Reply:
    return Reply(
        200,
        *tensors.encode_inference_response(request, values, served.round, served.is_in_sync_at(read_node_seconds())),
    )
