"""The routes under `/v1/mesh` and `/v1/manifest`, through which one node operates the fleet."""

import asyncio
import json
from typing import Annotated, Any

import msgspec
from aiohttp import web

from sheafmesh.config import convert_table
from sheafmesh.control.manifest import HEADER_BYTES, MAX_CONTENT_BYTES
from sheafmesh.control.survey import SURVEY, compute_interval_rounds
from sheafmesh.mesh.identity import MANIFEST_FORMAT
from sheafmesh.runtime.daemon.driver import POLL_INTERVAL_SECONDS, NodeDriver
from sheafmesh.runtime.daemon.manifest_agent import ManifestAgent
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.errors import SizeLimitError
from sheafmesh.runtime.fleet.revisions import describe_revision
from sheafmesh.runtime.http.bodies import read_body
from sheafmesh.runtime.http.history_routes import HistoryRoutes
from sheafmesh.runtime.http.keep_alive import wait_with_keep_alive
from sheafmesh.runtime.http.middleware import build_json_response
from sheafmesh.runtime.http.tensors import KEEP_ALIVE_HEADER
from sheafmesh.runtime.monitoring.mesh_status import describe_summary, render_mesh_metrics
from sheafmesh.runtime.server.metrics import CONTENT_TYPE


class _BlockQuery(msgspec.Struct):
    first_block: Annotated[int, msgspec.Meta(ge=0)] = 0


def list_control_routes(driver: NodeDriver, agent: ManifestAgent | None) -> list[web.RouteDef]:
    """Return the routes. Those of the manifest need an `agent`."""
    mesh = _MeshRoutes(driver)
    routes = [
        web.get("/v1/mesh", mesh.get_status, name="mesh.status"),
        web.get("/v1/mesh/metrics", mesh.get_metrics, name="mesh.metrics"),
        web.get("/v1/history", HistoryRoutes(driver).get_history, name="history"),
    ]
    if agent is not None:
        manifests = _ManifestRoutes(driver, agent)
        routes += [
            web.get("/v1/manifest", manifests.get_manifest, name="manifest.get"),
            web.put("/v1/manifest", manifests.put_manifest, name="manifest.put"),
            web.get("/v1/manifest/revision", manifests.get_revision, name="manifest.revision"),
            web.put("/v1/manifest/files/{id}", manifests.put_blocks, name="manifest.blocks"),
        ]
    return routes


class _MeshRoutes:
    def __init__(self, driver: NodeDriver) -> None:
        self._driver = driver

    async def get_status(self, request: web.Request) -> web.Response:
        summary = self._wait_for_status()
        is_kept_alive = KEEP_ALIVE_HEADER in request.headers
        return build_json_response(await (wait_with_keep_alive(request, summary) if is_kept_alive else summary))

    async def _wait_for_status(self) -> dict[str, Any]:
        """Return a summary from within the waves' interval before the call."""
        interval_rounds = compute_interval_rounds(self._driver.config.fleet.budget_bytes)
        round_seconds, start_seconds = self._driver.config.fleet.round_seconds, read_node_seconds()
        while (waited_rounds := (read_node_seconds() - start_seconds) / round_seconds) < 2 * SURVEY.lifetime_rounds:
            status = await self._driver.run_on_node_loop(self._request_status())
            if status and status["age_rounds"] <= interval_rounds + waited_rounds:
                return status
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        raise web.HTTPServiceUnavailable(text=f"no survey of the mesh has ended in {waited_rounds:.0f} rounds")

    async def get_metrics(self, request: web.Request) -> web.Response:
        """A scrape cannot wait for a survey, so it gets the latest summary and starts the next."""
        status = await self._driver.run_on_node_loop(self._request_status())
        return web.Response(body=render_mesh_metrics(status), headers={"Content-Type": CONTENT_TYPE})

    async def _request_status(self) -> dict[str, Any] | None:
        self._driver.verify_running()
        result = self._driver.node.control.request_summary(read_node_seconds())
        self._driver.update_node()
        return result and describe_summary(*result, self._driver.config.fleet.round_seconds)


class _ManifestRoutes:
    def __init__(self, driver: NodeDriver, agent: ManifestAgent) -> None:
        self._driver = driver
        self._agent = agent

    async def get_manifest(self, request: web.Request) -> web.Response:
        return build_json_response(await self._driver.run_on_node_loop(self._describe_manifest()))

    async def put_manifest(self, request: web.Request) -> web.Response:
        if len(document := await read_body(request)) > (limit_bytes := HEADER_BYTES + MAX_CONTENT_BYTES):
            raise SizeLimitError(f"a manifest of {len(document)} bytes exceeds the limit of {limit_bytes} bytes")
        await self._driver.run_on_node_loop(self._agent.add_document(document))
        return await self.get_manifest(request)

    async def get_revision(self, request: web.Request) -> web.Response:
        has_files = request.query.get("files") != "false"
        revision = await asyncio.to_thread(describe_revision, self._driver.config.fleet, has_files)
        # Unlike msgspec, `json` keeps an argument that is `inf` or `nan`.
        return web.json_response(text=json.dumps(msgspec.to_builtins(revision)))

    async def put_blocks(self, request: web.Request) -> web.Response:
        query = convert_table(dict(request.query), _BlockQuery, "query", strict=False)
        data = await read_body(request)
        await self._driver.run_on_node_loop(self._agent.add_blocks(request.match_info["id"], query.first_block, data))
        return build_json_response({})

    async def _describe_manifest(self) -> dict[str, Any]:
        node = self._driver.node
        manifest = node.control.distributor.manifest
        return msgspec.structs.asdict(node.manifest_status) | {
            "manifest_format": MANIFEST_FORMAT,
            "public_key": node.control.public_key,
            "document": manifest and manifest.encode_document(),
            "pending_link_removals": [key.hex() for key in self._agent.list_pending_removal_keys()],
            "files": {
                blob.info.id.hex(): {"block_count": blob.info.block_count, "stored_block_count": blob.stored_count}
                for blob in self._agent.list_files()
            },
        }
