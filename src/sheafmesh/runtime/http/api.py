"""The management routes of a node, which its trainer answers. docs/reference/api.md is their reference."""

import asyncio
from contextlib import suppress

from aiohttp import web

from sheafmesh.config import Peer, Section, convert_table
from sheafmesh.node.status import NodeStatus
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.daemon.publisher import ModelPublisher
from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.fleet.revocations import decode_revocations, encode_revocations
from sheafmesh.runtime.http import tensors
from sheafmesh.runtime.http.bodies import read_body
from sheafmesh.runtime.http.feedback import FeedbackRoutes
from sheafmesh.runtime.http.metrics import NodeMetrics
from sheafmesh.runtime.http.middleware import (
    build_json_response,
)
from sheafmesh.runtime.http.model_routes import ModelRoutes
from sheafmesh.runtime.http.sample_routes import SampleRoutes
from sheafmesh.runtime.http.site_routes import SiteRoutes
from sheafmesh.runtime.server.metrics import CONTENT_TYPE

MAX_PENDING_WRITES = 64
STATUS_TIMEOUT_SECONDS = 3.0  # After this wait for a compilation, a status has the round of the published model.


class PeerList(Section, frozen=True, kw_only=True):
    """The body of `PUT /v1/peers` and of the answer to `GET /v1/peers`."""

    peers: tuple[Peer, ...]


def list_management_routes(driver: NodeDriver, publisher: ModelPublisher) -> list[web.RouteDef]:
    """Return the routes that `driver` answers. Each has a unique name."""
    management = ManagementRoutes(driver, NodeMetrics(driver), publisher)
    samples = SampleRoutes(driver, management.get_write_slot)
    feedback = FeedbackRoutes(driver, management.get_write_slot)
    models = ModelRoutes(driver, management.get_write_slot, publisher)
    site = SiteRoutes(driver, management.get_write_slot)
    return [
        web.get("/v1/status", management.get_status, name="status"),
        web.post("/v1/samples", samples.add_samples, name="samples"),
        web.post("/v1/feedback", feedback.add_feedback, name="feedback"),
        web.get("/v1/samples", samples.list_samples, name="samples_read.list"),
        web.get("/v1/samples/export", samples.export_samples, name="samples_read.export"),
        web.post("/v1/samples/compare", samples.compare_rows, name="samples_read.compare"),
        web.get("/v1/samples/hashes", _refuse_earlier_client, name="samples_read.hashes"),
        web.delete("/v1/samples", samples.delete_samples, name="samples_edit.delete"),
        web.patch("/v1/samples", samples.relabel_samples, name="samples_edit.relabel"),
        web.get("/v1/models", models.list_models, name="models.list"),
        web.put("/v1/models/pin", models.pin_model, name="models.pin"),
        web.delete("/v1/models/pin", models.remove_pin, name="models.unpin"),
        web.post("/v1/models/promote", models.finish_rollout, name="models.promote"),
        web.get("/v1/models/restore-points", models.list_restore_points, name="models.restore_points"),
        web.post("/v1/models/revert", models.add_revert_order, name="models.revert"),
        web.get("/v1/site-changes", site.list_changes, name="site-changes.list"),
        web.put("/v1/site-changes/{id}", site.declare_change, name="site-changes.declare"),
        web.delete("/v1/site-changes/{id}", site.withdraw_change, name="site-changes.withdraw"),
        web.get("/v1/peers", management.get_peers, name="peers.get"),
        web.put("/v1/peers", management.set_peers, name="peers.put"),
        web.get("/v1/revocations", management.get_revocations, name="revocations.get"),
        web.post("/v1/revocations", management.add_revocations, name="revocations.post"),
        web.get("/metrics", management.get_metrics, name="metrics"),
    ]


async def _refuse_earlier_client(_: web.Request) -> web.Response:
    """A client of 0.4.0 asks this before it sends rows without ids. After a 404, it derives ids that lose rows."""
    raise web.HTTPGone(text="a client of release 0.4.0 cannot send rows without ids to this node; upgrade the client")


class ManagementRoutes:
    """Status, metrics, peers and revocations. What touches the node runs on the node's event loop."""

    def __init__(self, driver: NodeDriver, metrics: NodeMetrics, publisher: ModelPublisher) -> None:
        self._driver = driver
        self._metrics = metrics
        self._publisher = publisher
        self._write_slots = asyncio.Semaphore(MAX_PENDING_WRITES)

    async def get_status(self, request: web.Request) -> web.Response:
        return build_json_response(await self._driver.run_on_node_loop(self._read_status()))

    async def get_metrics(self, request: web.Request) -> web.Response:
        status = await self._driver.run_on_node_loop(self._read_status())
        headers = {"Content-Type": CONTENT_TYPE}
        if not status.is_ready and status.round is not None:
            headers[tensors.ROUND_HEADER] = str(status.round)
        return web.Response(body=self._metrics.render_metrics(status), headers=headers)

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
        """The server replaces its round and its readiness by those of the model that answers."""
        status = self._driver.node.get_status(read_node_seconds())
        with suppress(TimeoutError):
            async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
                await self._publisher.wait_until_published()
        return status

    def get_write_slot(self) -> asyncio.Semaphore:
        """Return the semaphore that bounds the requests that wait for the storage thread."""
        if self._write_slots.locked():
            raise OverloadError(f"{MAX_PENDING_WRITES} writes are already waiting for the disk")
        return self._write_slots
