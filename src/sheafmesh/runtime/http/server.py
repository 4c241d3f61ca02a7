"""The HTTP thread. It has its own event loop, so no request waits for the node's work on an entry or a snapshot."""

import asyncio
import logging
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AsyncExitStack, asynccontextmanager, closing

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

    The context's value replaces the driver. That closes the open connections, and new ones wait in the backlog.
    """
    certificate, feedback = ServerCertificate(driver.config), FeedbackState()
    with open_listening_socket(driver.config.http_address) as listening_socket, ThreadPoolExecutor(1, "http") as thread:

        @asynccontextmanager
        async def serve_driver(driver: NodeDriver, agent: ManifestAgent | None) -> AsyncIterator[None]:
            stop_request: Future[None] = Future()
            with listening_socket.dup() as own_socket:
                coroutine = _run_server(driver, agent, token, own_socket, certificate, feedback, stop_request)
                server = asyncio.get_running_loop().run_in_executor(thread, uvloop.run, coroutine)
                server.add_done_callback(lambda _: driver.request_stop())
                try:
                    yield
                finally:
                    stop_request.set_result(None)
                    await server

        async with AsyncExitStack() as current_server:

            async def switch_driver(driver: NodeDriver, agent: ManifestAgent | None) -> None:
                await current_server.aclose()
                await current_server.enter_async_context(serve_driver(driver, agent))

            await switch_driver(driver, agent)
            yield switch_driver


async def _run_server(
    driver: NodeDriver,
    agent: ManifestAgent | None,
    token: str | None,
    listening_socket: socket.socket,
    certificate: ServerCertificate,
    feedback: FeedbackState,
    stop_request: Future[None],
) -> None:
    guard = RequestGuard(token, NodeMetrics(driver), format_node_header(driver.config))
    feedback.apply_config(driver.config)
    service = PredictionService(driver, feedback)
    logger.addFilter(guard.filter_server_log)
    application = build_application(driver, service, guard, feedback)
    application.add_routes(list_control_routes(driver, agent))
    runner = web.AppRunner(
        application,
        access_log=None,
        logger=logger,
        auto_decompress=False,
        shutdown_timeout=SHUTDOWN_TIMEOUT_SECONDS,
    )
    await runner.setup()
    assert runner.server is not None
    watchdog = asyncio.create_task(feed_watchdog(driver))
    try:
        endpoint = PredictionEndpoint(driver.config.tasks, service, guard, runner.server)
        listener = HttpListener(
            listening_socket,
            endpoint.create_protocol,
            certificate.get_context,
            ConnectionLimits(),
            endpoint.list_active_descriptors,
        )
        with closing(endpoint), closing(listener):
            await asyncio.wrap_future(stop_request)
    finally:
        watchdog.cancel()
        await runner.cleanup()
        logger.removeFilter(guard.filter_server_log)
