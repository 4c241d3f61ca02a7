"""The routes of the Open Inference Protocol. docs/reference/api.md is their reference."""

import asyncio
from collections.abc import Iterator
from importlib.metadata import version
from typing import Any

from aiohttp import web
from msgspec import Struct

from sheafmesh.config import convert_table
from sheafmesh.runtime.http import tensors
from sheafmesh.runtime.http.bodies import BODY_SLOT, read_body
from sheafmesh.runtime.http.middleware import RESPONSE_ENCODINGS, Reply, build_json_response, convert_reply
from sheafmesh.runtime.samples.class_order import check_class_order
from sheafmesh.runtime.server.models import ModelRepository
from sheafmesh.runtime.server.predictions import PredictionService, Submission

SERVER_METADATA = {
    "name": "sheafmesh",
    "version": version("sheafmesh"),
    "extensions": ["binary_tensor_data", "classification", "model_configuration"],
}


class _IndexQuery(Struct):
    ready: bool = False


def _build_closing_response(body: Any, status: int = 200) -> web.Response:
    """Close the connection too, so that the predictions which follow a health or metadata request avoid aiohttp."""
    response = build_json_response(body, status)
    response.force_close()
    return response


class InferenceRoutes:
    """The Open Inference Protocol. A model is a task, and its only version is the durable round."""

    def __init__(self, models: ModelRepository, service: PredictionService) -> None:
        self._models, self._service = models, service

    def list_routes(self) -> Iterator[web.RouteDef]:
        """Yield the routes. A route's name, up to a dot, is its label in the metrics."""
        for suffix, path in (("latest", "/v2/models/{task}"), ("versioned", "/v2/models/{task}/versions/{version}")):
            yield web.post(f"{path}/infer", self.run_inference, name=f"infer.{suffix}")
            yield web.get(path, self.get_model_metadata, name=f"metadata.{suffix}")
            yield web.get(f"{path}/ready", self.get_model_readiness, name=f"model_ready.{suffix}")
            yield web.get(f"{path}/config", self.get_model_configuration, name=f"config.{suffix}")
        yield web.get("/v2", self.get_server_metadata, name="metadata.server")
        yield web.get("/v2/health/live", self.get_liveness, name="live")
        yield web.get("/v2/health/ready", self.get_readiness, name="ready")
        yield web.post("/v2/repository/index", self.list_models, name="metadata.index")

    async def get_liveness(self, request: web.Request) -> web.Response:
        return _build_closing_response({"live": True})

    async def get_readiness(self, request: web.Request) -> web.Response:
        is_ready = self._models.are_all_ready()
        return _build_closing_response({"ready": is_ready}, 200 if is_ready else 503)

    async def get_server_metadata(self, request: web.Request) -> web.Response:
        return _build_closing_response(SERVER_METADATA)

    async def list_models(self, request: web.Request) -> web.Response:
        body = await read_body(request)
        query = convert_table(tensors.parse_json(body) if body else {}, _IndexQuery, "request")
        states = self._models.list_model_states()
        return _build_closing_response([state for state in states if state["state"] == "READY" or not query.ready])

    async def get_model_readiness(self, request: web.Request) -> web.Response:
        self._models.get_served_model(task := self._get_task(request))
        return _build_closing_response({"name": task, "ready": True})

    async def get_model_metadata(self, request: web.Request) -> web.Response:
        task = self._get_task(request)
        check_class_order(self._models.get_schema(task).config, request.query.get("class_order", ""))
        return _build_closing_response(self._models.build_metadata(task))

    async def get_model_configuration(self, request: web.Request) -> web.Response:
        metadata = self._models.build_metadata(task := self._get_task(request))
        inputs, outputs = (
            [{"name": item["name"], "data_type": "TYPE_FP32", "dims": item["shape"][1:]} for item in metadata[key]]
            for key in ("inputs", "outputs")
        )
        header = {"name": task, "platform": "sheafmesh", "max_batch_size": tensors.MAX_BATCH_ROWS}
        optional_inputs = [item | {"optional": True} for item in inputs]
        return _build_closing_response(header | {"input": optional_inputs, "output": outputs})

    async def run_inference(self, request: web.Request) -> web.Response:
        body, path = await read_body(request), request.match_info
        json_length = request.headers.get(tensors.JSON_LENGTH_HEADER)
        results: asyncio.Queue[Reply | BaseException] = asyncio.Queue(1)
        class_order = request.query.get("class_order", "")
        self._service.submit_request(
            Submission(path["task"], body, json_length, results.put_nowait, path.get("version"), class_order)
        )
        request[BODY_SLOT].close()
        if not isinstance(result := await results.get(), Reply):
            raise result
        response = convert_reply(result)
        if request.headers.get("Accept-Encoding") in RESPONSE_ENCODINGS:
            response.enable_compression()
        return response

    def _get_task(self, request: web.Request) -> str:
        """Return the model that the path names, and check its version if the path has one."""
        self._models.get_schema(task := request.match_info["task"])
        if "version" in request.match_info:
            self._models.get_served_model(task, request.match_info["version"])
        return task
