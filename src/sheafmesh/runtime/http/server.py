"""The trainer's side of the API: it answers the server's management requests, and publishes the models."""

import asyncio
import math
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, closing
from typing import cast

from aiohttp import web
from aiohttp.typedefs import Handler

from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.manifest_agent import ManifestAgent
from sheafmesh.runtime.daemon.publisher import ModelPublisher
from sheafmesh.runtime.errors import NodeStoppingError
from sheafmesh.runtime.http.api import list_management_routes
from sheafmesh.runtime.http.control_routes import list_control_routes
from sheafmesh.runtime.http.middleware import RequestGuard
from sheafmesh.runtime.http.tensors import RETRY_HEADER
from sheafmesh.runtime.server.application import Server
from sheafmesh.runtime.server.channels import Channels

SHUTDOWN_TIMEOUT_SECONDS = 2.0
# A stopping driver answers these too.
_STATUS_ROUTES = ("status", "metrics")


@asynccontextmanager
async def serve_http(
    driver: NodeDriver, channels: Channels | None = None, agent: ManifestAgent | None = None
) -> AsyncIterator["TrainerApi"]:
    """Serve the API through the server of `channels`, or else through a new thread, whose failure stops the node."""
    loop, outlives_trainer = asyncio.get_running_loop(), channels is not None
    with ExitStack() as resources:
        if channels is None:
            server = resources.enter_context(closing(Server(driver.config)))
            channels = server.channels
        api = TrainerApi(channels, resources.enter_context(closing(ModelPublisher(channels, driver, outlives_trainer))))
        await api.start_serving(driver, agent)
        del driver, agent  # This frame lasts as long as the process, and a reload must free them.
        if not outlives_trainer:
            resources.enter_context(server.run_on_thread(lambda: loop.call_soon_threadsafe(api.driver.request_stop)))
        try:
            yield api
        finally:
            await api.close()


class TrainerApi:
    """Passes each request to the handlers of the current driver. Between two drivers, requests wait.

    One application serves all drivers, since aiohttp keeps an application's handlers in a global cache.
    """

    driver: NodeDriver
    _server: web.Server

    def __init__(self, channels: Channels, publisher: ModelPublisher) -> None:
        self._queue, self._publisher = channels.management, publisher
        self._loop = asyncio.get_running_loop()
        self._handlers: dict[str, Handler] = {}
        self._driver_change, self._is_closed = asyncio.Event(), False
        self._opening_tasks: set[asyncio.Task[object]] = set()
        publisher.task.add_done_callback(self._check_publisher)

    async def start_serving(self, driver: NodeDriver, agent: ManifestAgent | None) -> None:
        """Accept requests, and answer them from the first `driver`."""
        # The server has applied the size limit, and has then added the request's readings to any feedback.
        guard = RequestGuard(None, lambda *_: None, max_body_bytes=math.inf)
        application = web.Application(middlewares=[guard.build_middleware()])
        for route in self._replace_handlers(driver, agent):
            application.add_routes([web.route(route.method, route.path, self._handle_request, **route.kwargs)])
        await (runner := web.AppRunner(application, access_log=None)).setup()  # `close` ends its connections.
        assert runner.server is not None
        self._server = runner.server
        self._loop.add_reader(self._queue.receiver, self._accept_connections)

    async def finish_publishing(self) -> None:
        """Let the server have the stopped driver's last model and its programs, before a reload or the exit."""
        await self._publisher.finish_publishing()

    def set_driver(self, driver: NodeDriver, agent: ManifestAgent | None) -> None:
        """Answer all later requests from `driver`."""
        self._replace_handlers(driver, agent)
        self._publisher.set_driver(driver)
        self._driver_change.set()

    async def close(self) -> None:
        """Finish the requests in progress."""
        self._loop.remove_reader(self._queue.receiver)
        self._is_closed = True
        self._driver_change.set()
        await self._server.shutdown(SHUTDOWN_TIMEOUT_SECONDS)

    def _replace_handlers(self, driver: NodeDriver, agent: ManifestAgent | None) -> list[web.RouteDef]:
        routes = list_management_routes(driver, self._publisher) + list_control_routes(driver, agent)
        self._handlers = {route.kwargs["name"]: cast(Handler, route.handler) for route in routes}
        self.driver, driver.wait_for_successor = driver, self._wait_for_running_driver
        return routes

    async def _wait_for_running_driver(self) -> NodeDriver | None:
        """Return None if the process ends first."""
        while self.driver.stopped.done():
            if self._is_closed:
                return None
            self._driver_change.clear()
            await self._driver_change.wait()
        return self.driver

    def _check_publisher(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled():
            self.driver.update_node(task.result)

    def _accept_connections(self) -> None:
        while connection := self._queue.accept_connection():
            task = self._loop.create_task(self._loop.connect_accepted_socket(self._server, connection))
            self._opening_tasks.add(task)
            task.add_done_callback(self._opening_tasks.remove)

    async def _handle_request(self, request: web.Request) -> web.StreamResponse:
        """Only a `NodeStoppingError` makes the server repeat a request. Any other error may follow a write."""
        if (route_name := str(request.match_info.route.name)) in _STATUS_ROUTES:
            return await self._handlers[route_name](request)
        if await self._wait_for_running_driver() is None:
            raise NodeStoppingError
        try:
            response = await self._handlers[route_name](request)
        except NodeStoppingError:
            if await self._wait_for_running_driver() is None:
                raise
            return web.Response(status=503, headers={RETRY_HEADER: "1"})
        if route_name.startswith("models."):
            await self._publisher.wait_until_published()
        return response
