"""The HTTP routes of a node. docs/api.md is their reference."""

import asyncio
from collections.abc import Iterator
from importlib.metadata import version
from typing import Any

from aiohttp import web
from msgspec import Struct

from sheafmesh.config import Peer, Section, convert_table
from sheafmesh.node.status import NodeStatus, ServedModel
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.fleet.revocations import decode_revocations, encode_revocations
from sheafmesh.runtime.http import tensors
from sheafmesh.runtime.http.bodies import read_body
from sheafmesh.runtime.http.feedback import FeedbackRoutes
from sheafmesh.runtime.http.metrics import CONTENT_TYPE, NodeMetrics
from sheafmesh.runtime.http.middleware import (
    RESPONSE_ENCODINGS,
    Reply,
    RequestGuard,
    build_json_response,
    convert_reply,
)
from sheafmesh.runtime.http.model_routes import ModelRoutes
from sheafmesh.runtime.http.predictions import PredictionService
from sheafmesh.runtime.http.sample_routes import SampleRoutes
from sheafmesh.runtime.samples.batches import MAX_BODY_BYTES
from sheafmesh.runtime.samples.class_order import check_class_order
from sheafmesh.serving.feedback_state import FeedbackState
from sheafmesh.tasks import get_tasks

MAX_PENDING_WRITES = 64
PACKAGE_VERSION = version("sheafmesh")


class PeerList(Section, frozen=True, kw_only=True):
    """The body of `PUT /v1/peers` and of the answer to `GET /v1/peers`."""

    peers: tuple[Peer, ...]


class _IndexQuery(Struct):
    ready: bool = False


def build_application(
    driver: NodeDriver, service: PredictionService, guard: RequestGuard, feedback_state: FeedbackState
) -> web.Application:
    """Return the node's HTTP application. A route's name, up to a dot, is its label in the metrics."""
    inference = InferenceRoutes(driver, service)
    management = ManagementRoutes(driver, guard.metrics)
    samples = SampleRoutes(driver, management.get_write_slot)
    feedback = FeedbackRoutes(driver, feedback_state, management.get_write_slot)
    models = ModelRoutes(driver, management.get_write_slot)
    application = web.Application(client_max_size=MAX_BODY_BYTES, middlewares=[guard.build_middleware()])
    for suffix, path in (("latest", "/v2/models/{task}"), ("versioned", "/v2/models/{task}/versions/{version}")):
        application.add_routes(
            [
                web.post(f"{path}/infer", inference.run_inference, name=f"infer.{suffix}"),
                web.get(path, inference.get_model_metadata, name=f"metadata.{suffix}"),
                web.get(f"{path}/ready", inference.get_model_readiness, name=f"model_ready.{suffix}"),
                web.get(f"{path}/config", inference.get_model_configuration, name=f"config.{suffix}"),
            ]
        )
    application.add_routes(
        [
            web.get("/v2", inference.get_server_metadata, name="metadata.server"),
            web.get("/v2/health/live", inference.get_liveness, name="live"),
            web.get("/v2/health/ready", inference.get_readiness, name="ready"),
            web.post("/v2/repository/index", inference.list_models, name="metadata.index"),
            web.get("/v1/status", management.get_status, name="status"),
            web.post("/v1/samples", samples.add_samples, name="samples"),
            web.post("/v1/feedback", feedback.add_feedback, name="feedback"),
            web.get("/v1/samples", samples.list_samples, name="samples_read.list"),
            web.get("/v1/samples/export", samples.export_samples, name="samples_read.export"),
            web.post("/v1/samples/compare", samples.compare_rows, name="samples_read.compare"),
            web.delete("/v1/samples", samples.delete_samples, name="samples_edit.delete"),
            web.patch("/v1/samples", samples.relabel_samples, name="samples_edit.relabel"),
            web.get("/v1/models", models.list_models, name="models.list"),
            web.put("/v1/models/pin", models.pin_model, name="models.pin"),
            web.delete("/v1/models/pin", models.remove_pin, name="models.unpin"),
            web.post("/v1/models/promote", models.finish_rollout, name="models.promote"),
            web.get("/v1/models/restore-points", models.list_restore_points, name="models.restore_points"),
            web.post("/v1/models/revert", models.add_revert_order, name="models.revert"),
            web.get("/v1/peers", management.get_peers, name="peers.get"),
            web.put("/v1/peers", management.set_peers, name="peers.put"),
            web.get("/v1/revocations", management.get_revocations, name="revocations.get"),
            web.post("/v1/revocations", management.add_revocations, name="revocations.post"),
            web.get("/metrics", management.get_metrics, name="metrics"),
        ]
    )
    return application


def _build_closing_response(body: Any, status: int = 200) -> web.Response:
    """Close the connection too, so that the predictions which follow a health or metadata request avoid aiohttp."""
    response = build_json_response(body, status)
    response.force_close()
    return response


class InferenceRoutes:
    """The Open Inference Protocol. A model is a task, and its only version is the durable round."""

    def __init__(self, driver: NodeDriver, service: PredictionService) -> None:
        self._node = driver.node
        self._config = driver.config
        self._service = service

    async def get_liveness(self, request: web.Request) -> web.Response:
        return _build_closing_response({"live": True})

    async def get_readiness(self, request: web.Request) -> web.Response:
        is_ready = all(model["state"] == "READY" for model in self._describe_models())
        return _build_closing_response({"ready": is_ready}, 200 if is_ready else 503)

    async def get_server_metadata(self, request: web.Request) -> web.Response:
        extensions = ["binary_tensor_data", "classification", "model_configuration"]
        return _build_closing_response({"name": "sheafmesh", "version": PACKAGE_VERSION, "extensions": extensions})

    async def list_models(self, request: web.Request) -> web.Response:
        body = await read_body(request)
        query = convert_table(tensors.parse_json(body) if body else {}, _IndexQuery, "request")
        models = self._describe_models()
        return _build_closing_response([model for model in models if model["state"] == "READY" or not query.ready])

    async def get_model_readiness(self, request: web.Request) -> web.Response:
        task = self._get_task(request)
        self._service.get_served_model(task)
        return _build_closing_response({"name": task, "ready": True})

    async def get_model_metadata(self, request: web.Request) -> web.Response:
        task = self._get_task(request)
        check_class_order(self._config, request.query.get("class_order", ""))
        inputs, outputs = (
            [{"name": name, "datatype": "FP32", "shape": [-1, *shape]} for name, shape in shapes.items()]
            for shapes in self._get_tensor_shapes(task)
        )
        versions = [] if (served := self._node.served) is None else [str(served.round)]
        return _build_closing_response(
            {"name": task, "versions": versions, "platform": "sheafmesh", "inputs": inputs, "outputs": outputs}
        )

    async def get_model_configuration(self, request: web.Request) -> web.Response:
        task = self._get_task(request)
        input_shapes, output_shapes = self._get_tensor_shapes(task)
        configuration: dict[str, Any] = {
            "name": task,
            "platform": "sheafmesh",
            "max_batch_size": tensors.MAX_BATCH_ROWS,
        }
        configuration["input"] = [
            {"name": name, "data_type": "TYPE_FP32", "dims": shape, "optional": True}
            for name, shape in input_shapes.items()
        ]
        configuration["output"] = [
            {"name": name, "data_type": "TYPE_FP32", "dims": shape} for name, shape in output_shapes.items()
        ]
        return _build_closing_response(configuration)

    async def run_inference(self, request: web.Request) -> web.Response:
        body = await read_body(request)
        task = self._get_task(request)
        json_length = request.headers.get(tensors.JSON_LENGTH_HEADER)
        results: asyncio.Queue[Reply | BaseException] = asyncio.Queue(1)
        self._service.submit_request(task, body, json_length, results.put_nowait, self._get_version(request, task))
        if not isinstance(result := await results.get(), Reply):
            raise result
        response = convert_reply(result)
        if request.headers.get("Accept-Encoding") in RESPONSE_ENCODINGS:
            response.enable_compression()
        return response

    def _describe_models(self) -> Iterator[dict[str, str]]:
        for task in self._config.tasks:
            try:
                version = str(self._service.get_served_model(task).round)
                yield {"name": task, "version": version, "state": "READY", "reason": ""}
            except web.HTTPServiceUnavailable as error:
                yield {"name": task, "state": "UNAVAILABLE", "reason": str(error.text)}

    def _get_task(self, request: web.Request) -> str:
        """Return the model that the path names, and check its version if the path has one."""
        task = request.match_info["task"]
        if task not in self._config.tasks:
            raise web.HTTPNotFound(text=f"unknown model {task!a:.80}; this node has {', '.join(self._config.tasks)}")
        self._get_version(request, task)
        return task

    def _get_version(self, request: web.Request, task: str) -> ServedModel | None:
        """Return the model of the version in the path, or None if the path has no version."""
        if (requested_version := request.match_info.get("version")) is None:
            return None
        served = self._service.get_served_model(task)
        if requested_version != str(served.round):
            raise web.HTTPNotFound(
                text=f"model {task} has only version {served.round}, the durable round, "
                f"not {requested_version!a:.80}; omit the version to get the latest"
            )
        return served

    def _get_tensor_shapes(self, task: str) -> tuple[dict[str, tuple[int, ...]], dict[str, tuple[int, ...]]]:
        """Return the shapes of one row of the inputs and of the output, by tensor name."""
        input_shapes = {sensor: self._config.get_input_shape(sensor) for sensor in self._config.sensors}
        definition = get_tasks(self._config)[task]
        return input_shapes, {definition.output_name: (int(definition.output_size),)}


class ManagementRoutes:
    """Status, metrics, peers and revocations. What touches the node runs on the node's event loop."""

    def __init__(self, driver: NodeDriver, metrics: NodeMetrics) -> None:
        self._driver = driver
        self._metrics = metrics
        self._write_slots = asyncio.Semaphore(MAX_PENDING_WRITES)

    async def get_status(self, request: web.Request) -> web.Response:
        return build_json_response(await self._driver.run_on_node_loop(self._read_status()))

    async def get_metrics(self, request: web.Request) -> web.Response:
        status = await self._driver.run_on_node_loop(self._read_status())
        return web.Response(body=self._metrics.render_metrics(status), headers={"Content-Type": CONTENT_TYPE})

    async def get_peers(self, request: web.Request) -> web.Response:
        return build_json_response(PeerList(peers=self._driver.peers))

    async def set_peers(self, request: web.Request) -> web.Response:
        peer_list = convert_table(tensors.parse_json(await read_body(request)), PeerList, "request")
        async with self.get_write_slot():
            await self._driver.run_on_node_loop(self._driver.set_peers(peer_list.peers))
        return build_json_response(peer_list)

    async def get_revocations(self, request: web.Request) -> web.Response:
        body = await self._driver.run_on_node_loop(self._encode_revocations())
        return web.Response(body=body, content_type="application/json")

    async def add_revocations(self, request: web.Request) -> web.Response:
        body = await read_body(request)
        tensors.check_json_size(body, "send the revocations in parts")
        revocations = decode_revocations(body)
        async with self.get_write_slot():
            *counts, is_durable = await self._driver.run_on_node_loop(self._driver.add_revocations(revocations))
        answer = dict(zip(("added_count", "revoked_count"), counts, strict=True))
        return build_json_response(answer | {"is_durable": is_durable}, 200 if is_durable else 202)

    async def _encode_revocations(self) -> bytes:
        return encode_revocations(self._driver.node.revocations.list_revocations())

    async def _read_status(self) -> NodeStatus:
        return self._driver.node.get_status(read_node_seconds())

    def get_write_slot(self) -> asyncio.Semaphore:
        """Return the semaphore that bounds the requests that wait for the storage thread."""
        if self._write_slots.locked():
            raise OverloadError(f"{MAX_PENDING_WRITES} writes are already waiting for the disk")
        return self._write_slots
