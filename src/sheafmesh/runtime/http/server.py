"""The trainer's side of the API: it answers the server's management requests, and publishes the models."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, closing

from aiohttp import web

from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.manifest_agent import ManifestAgent
from sheafmesh.runtime.daemon.publisher import ModelPublisher
from sheafmesh.runtime.http.api import build_application
from sheafmesh.runtime.http.control_routes import list_control_routes
from sheafmesh.runtime.http.middleware import RequestGuard
from sheafmesh.runtime.http.tensors import RETRY_HEADER
from sheafmesh.runtime.server.application import Server
from sheafmesh.runtime.server.channels import Channels

SHUTDOWN_TIMEOUT_SECONDS = 2.0
# These describe the model that answers, which after a reload is at first the previous driver's.
_STATUS_PATHS = ("/v1/status", "/metrics")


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
        await api.set_driver(driver, agent)
        if not outlives_trainer:
            resources.enter_context(server.run_on_thread(lambda: loop.call_soon_threadsafe(api.driver.request_stop)))
        try:
            yield api
        finally:
            await api.close()


async def _wait_for_successor(driver: NodeDriver) -> NodeDriver | None:
    """Return None at once if `driver` runs."""
    return await asyncio.shield(driver.successor) if driver.stopped.done() else None


class TrainerApi:
    """Passes each request to the application of the current driver. Between two drivers, requests wait."""

    driver: NodeDriver
    _application: web.Server

    def __init__(self, channels: Channels, publisher: ModelPublisher) -> None:
        self._queue, self._publisher = channels.management, publisher
        self._loop, self._guard = asyncio.get_running_loop(), RequestGuard(None, lambda *_: None)
        self._status_application: web.Server | None = None
        self._server = web.Server(
            self._handle_request,
            request_factory=lambda *arguments: self._application.request_factory(*arguments),
            access_log=None,
        )
        self._opening_tasks: set[asyncio.Task[object]] = set()
        publisher.task.add_done_callback(self._check_publisher)

    async def set_driver(self, driver: NodeDriver, agent: ManifestAgent | None) -> None:
        """Answer all later requests from `driver`, except those that wait for `finish_overlap`."""
        application = build_application(driver, [self._guard.build_middleware()], self._publisher.limit_status)
        application.add_routes(list_control_routes(driver, agent))
        await (runner := web.AppRunner(application)).setup()  # It never owns a connection, so it needs no cleanup.
        assert runner.server is not None
        if self._status_application is None:
            self._status_application = runner.server
            self._loop.add_reader(self._queue.receiver, self._accept_connections)
        else:
            self._publisher.set_driver(driver)
            self.driver.successor.set_result(driver)
        self.driver, self._application = driver, runner.server

    def finish_overlap(self) -> None:
        """Let the current driver answer for the status and the metrics too."""
        self._status_application = self._application

    async def close(self) -> None:
        """Finish the requests in progress."""
        self._loop.remove_reader(self._queue.receiver)
        self.driver.successor.set_result(None)
        await self._server.shutdown(SHUTDOWN_TIMEOUT_SECONDS)

    def _check_publisher(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled():
            self.driver.update_node(task.result)

    def _accept_connections(self) -> None:
        while connection := self._queue.accept_connection():
            task = self._loop.create_task(self._loop.connect_accepted_socket(self._server, connection))
            self._opening_tasks.add(task)
            task.add_done_callback(self._opening_tasks.remove)

    async def _handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        driver, application = self.driver, self._application
        if request.path in _STATUS_PATHS:
            application = self._status_application or application
        elif await _wait_for_successor(driver):
            return await self._handle_request(request)
        response = await application.request_handler(request)
        if response.status == 503 and await _wait_for_successor(driver):
            response.headers[RETRY_HEADER] = "1"
        elif request.path.startswith("/v1/models"):
            await self._publisher.wait_until_published()
        return response
