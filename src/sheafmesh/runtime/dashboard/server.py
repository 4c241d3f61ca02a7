"""Serves the page, and passes its requests to one node.

A survey of a large fleet takes up to 8 rounds. So the server asks for summaries all the time, and pages never wait.
"""

import asyncio
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any, TypeVar

from aiohttp import web

from sheafmesh.config import InputError, Name, Section, convert_table
from sheafmesh.pages.rendering import assemble_page
from sheafmesh.runtime.client import NodeRequestError
from sheafmesh.runtime.control_client import ControlClient
from sheafmesh.runtime.dashboard.sites import read_sites
from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.http.middleware import RequestGuard, build_json_response
from sheafmesh.runtime.samples.batches import parse_time

SCRIPT_NAMES = ("fleet.js", "fleet_map.js", "history.js", "page.js")
MAX_OPEN_HISTORY_COUNT = 16
HISTORY_ROW_COUNT = 300
POLL_INTERVAL_SECONDS = 2.0
_SHUTDOWN_TIMEOUT_SECONDS = 0.1

ResultT = TypeVar("ResultT")


class _HistoryQuery(Section, frozen=True, kw_only=True):
    node: Name
    since: str


class Dashboard:
    """With a `token`, each request for data needs it. `connect_node` is called for each request to the node."""

    def __init__(self, directory: Path, connect_node: Callable[[], ControlClient], token: str | None) -> None:
        self._directory, self._connect_node, self._token = directory, connect_node, token
        self._page = assemble_page(__package__, SCRIPT_NAMES)
        self._summary: tuple[dict[str, Any], float] | None = None  # With the monotonic second of its arrival.
        self._error: str | None = None
        self._history_slots = asyncio.Semaphore(MAX_OPEN_HISTORY_COUNT)

    def serve_forever(self, listening_socket: socket.socket) -> None:
        """Return after SIGINT or SIGTERM."""
        guard = RequestGuard(self._token, lambda *_: None)
        application = web.Application(middlewares=[guard.build_middleware()])
        application.add_routes(
            [
                web.get("/", self._get_page, name="live"),  # The guard leaves this name public. The page has no data.
                web.get("/api/sites", self._get_sites, name="sites"),
                web.get("/api/mesh", self._get_summary, name="mesh"),
                web.get("/api/history", self._get_history, name="history"),
            ]
        )
        threading.Thread(target=self._poll_summaries, daemon=True).start()
        web.run_app(
            application,
            sock=listening_socket,
            print=None,
            access_log=None,
            shutdown_timeout=_SHUTDOWN_TIMEOUT_SECONDS,
        )

    async def _get_page(self, request: web.Request) -> web.Response:
        return web.Response(text=self._page, content_type="text/html", headers={"X-Frame-Options": "DENY"})

    async def _get_sites(self, request: web.Request) -> web.Response:
        response = build_json_response(await asyncio.to_thread(read_sites, self._directory))
        response.enable_compression()
        return response

    async def _get_summary(self, request: web.Request) -> web.Response:
        """Answer with the last summary, and with the reason if the last request for one has failed."""
        summary = None
        if latest := self._summary:
            summary = latest[0] | {"age_seconds": latest[0]["age_seconds"] + time.monotonic() - latest[1]}
        return build_json_response({"summary": summary, "error": self._error})

    def _poll_summaries(self) -> None:
        while True:
            try:
                self._summary, self._error = (self._connect_node().get_mesh_status(), time.monotonic()), None
            except (InputError, NodeRequestError, OSError) as error:
                self._error = str(error)
            time.sleep(POLL_INTERVAL_SECONDS)

    async def _get_history(self, request: web.Request) -> web.Response:
        query = convert_table(dict(request.query), _HistoryQuery, "query")
        since = parse_time("since", query.since)
        if self._history_slots.locked():
            raise OverloadError(f"{MAX_OPEN_HISTORY_COUNT} requests for histories are already open")

        def fetch_history() -> Any:
            return self._connect_node().get_history(query.node, since, None, HISTORY_ROW_COUNT)

        try:
            async with self._history_slots:
                return build_json_response(await _run_on_daemon_thread(fetch_history))
        except NodeRequestError as error:
            return build_json_response({"error": str(error)}, 502)


async def _run_on_daemon_thread(function: Callable[[], ResultT]) -> ResultT:
    """An executor would delay the exit until the node has answered, which can take many rounds."""
    future = Future[ResultT]()

    def resolve_future() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    future.set_running_or_notify_cancel()
    threading.Thread(target=resolve_future, daemon=True).start()
    return await asyncio.wrap_future(future)
