"""The HTTP thread. It has its own event loop, so no request waits for the node's work on an entry or a snapshot."""

import asyncio
import logging
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import asynccontextmanager, closing

import uvloop
from aiohttp import web

from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.manifest_agent import ManifestAgent
from sheafmesh.runtime.daemon.watchdog import feed_watchdog
from sheafmesh.runtime.http.api import build_application
from sheafmesh.runtime.http.connection import PredictionEndpoint
from sheafmesh.runtime.http.control_routes import list_control_routes
from sheafmesh.runtime.http.listener import ConnectionLimits, HttpListener, open_listening_socket
from sheafmesh.runtime.http.metrics import NodeMetrics
from sheafmesh.runtime.http.middleware import RequestGuard
from sheafmesh.runtime.http.predictions import PredictionService
from sheafmesh.runtime.http.tensors import format_node_header
from sheafmesh.runtime.tls import ServerCertificate
from sheafmesh.serving.feedback_state import FeedbackState

logger = logging.getLogger(__name__)

SHUTDOWN_TIMEOUT_SECONDS = 2.0

DriverSwitch = Callable[[NodeDriver, ManifestAgent | None], Awaitable[None]]


@asynccontextmanager
async def serve_http(
    driver: NodeDriver, token: str | None, agent: ManifestAgent | None = None
) -> AsyncIterator[DriverSwitch]:
    """Serve the node's API on a new thread for the duration of the context. If that thread fails, the node stops.

    The context's value replaces the driver. Connections stay open, and requests in progress end on the earlier driver.
    """
    server, stop_request = HttpServer(driver, agent, token), Future[None]()
    with open_listening_socket(driver.config.http_address) as listening_socket, ThreadPoolExecutor(1, "http") as thread:
        runner = asyncio.Runner(loop_factory=uvloop.new_event_loop)
        http_loop = runner.get_loop()

        def run_server() -> None:
            with runner:
                runner.run(server.run_until_stopped(listening_socket, stop_request))

        async def switch_driver(driver: NodeDriver, agent: ManifestAgent | None) -> None:
            await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(server.switch_driver(driver, agent), http_loop))

        result = asyncio.get_running_loop().run_in_executor(thread, run_server)
        result.add_done_callback(lambda _: server.driver.request_stop())
        try:
            yield switch_driver
        finally:
            stop_request.set_result(None)
            await result


class HttpServer:
    """Owns the connections, and passes each request to the application of the current driver."""

    _application: web.Server

    def __init__(self, driver: NodeDriver, agent: ManifestAgent | None, token: str | None) -> None:
        self.driver, self._agent = driver, agent
        self._certificate, self._feedback = ServerCertificate(driver.config), FeedbackState()
        self._guard = RequestGuard(token, NodeMetrics(driver), format_node_header(driver.config))

    async def run_until_stopped(self, listening_socket: socket.socket, stop_request: Future[None]) -> None:
        """Accept connections until `stop_request` is done."""
        server = web.Server(
            lambda request: self._application.request_handler(request),
            request_factory=lambda *arguments: self._application.request_factory(*arguments),
            access_log=None,
            logger=logger,
            auto_decompress=False,
        )
        runner = web.ServerRunner(server, shutdown_timeout=SHUTDOWN_TIMEOUT_SECONDS)
        await runner.setup()
        endpoint = PredictionEndpoint(self.driver.config.tasks, await self._start_application(), self._guard, server)
        self._endpoint = endpoint
        logger.addFilter(self._guard.filter_server_log)
        try:
            listener = HttpListener(
                listening_socket,
                endpoint.create_protocol,
                self._certificate.get_context,
                ConnectionLimits(),
                endpoint.list_active_descriptors,
            )
            with closing(endpoint), closing(listener):
                await asyncio.wrap_future(stop_request)
        finally:
            self._watchdog.cancel()
            await runner.cleanup()
            logger.removeFilter(self._guard.filter_server_log)

    async def switch_driver(self, driver: NodeDriver, agent: ManifestAgent | None) -> None:
        """Answer all later requests from `driver`."""
        self._watchdog.cancel()
        self.driver, self._agent, self._guard.metrics = driver, agent, NodeMetrics(driver)
        self._endpoint.replace_service(driver.config.tasks, await self._start_application())

    async def _start_application(self) -> PredictionService:
        self._feedback.apply_config(self.driver.config)
        service = PredictionService(self.driver, self._feedback)
        application = build_application(self.driver, service, self._guard, self._feedback)
        application.add_routes(list_control_routes(self.driver, self._agent))
        runner = web.AppRunner(application)  # It never owns a connection, so it needs no cleanup.
        await runner.setup()
        assert runner.server is not None
        self._application = runner.server
        self._watchdog: asyncio.Task[None] = asyncio.create_task(feed_watchdog(self.driver))
        return service
