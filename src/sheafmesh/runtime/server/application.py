"""Assembles the server, and runs it as a process or as a thread."""

import asyncio
import logging
import os
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import (
    AbstractAsyncContextManager,
    AsyncExitStack,
    ExitStack,
    closing,
    contextmanager,
    nullcontext,
    suppress,
)
from functools import partial

import uvloop
from aiohttp import web

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.runtime.daemon.cpu_quota import limit_default_executor
from sheafmesh.runtime.http.middleware import RequestGuard
from sheafmesh.runtime.http.tensors import format_node_header
from sheafmesh.runtime.keys import load_node_token
from sheafmesh.runtime.server.channels import Channels, ConnectionQueue
from sheafmesh.runtime.server.connection import PredictionEndpoint
from sheafmesh.runtime.server.demand import EXPIRY_INTERVAL_SECONDS, DemandTracker
from sheafmesh.runtime.server.feedback import FeedbackRoutes
from sheafmesh.runtime.server.inference_routes import InferenceRoutes
from sheafmesh.runtime.server.link import OutcomeReport, TrainerLink, probe_trainer
from sheafmesh.runtime.server.listener import ConnectionLimits, HttpListener, Port, bind_socket
from sheafmesh.runtime.server.metrics import ServerMetrics
from sheafmesh.runtime.server.models import ModelRepository
from sheafmesh.runtime.server.predictions import PredictionService
from sheafmesh.runtime.server.proxy import ManagementProxy
from sheafmesh.runtime.server.status import get_status
from sheafmesh.runtime.server.watchdog import feed_watchdog, notify_watchdog
from sheafmesh.runtime.tls import ServerCertificate
from sheafmesh.serving.outcomes import OutcomeLog

logger = logging.getLogger(__name__)

SHUTDOWN_TIMEOUT_SECONDS = 0.5
PROBE_INTERVAL_SECONDS = 0.25
OUTCOME_INTERVAL_SECONDS = 1.0
# The first part of a path under /v1, which is also its label in the metrics.
MANAGEMENT_RESOURCES = ("status", "models", "peers", "revocations", "mesh", "history", "manifest", "site-changes")


class Server:
    """Holds the ports and the `channels`, for any number of successive runs. Raises `InputError` if it cannot start."""

    def __init__(self, config: NodeConfig) -> None:
        self._config, self._token, self._certificate = config, load_node_token(config), ServerCertificate(config)
        self._grpc_certificate = ServerCertificate(config, alpn_protocols=["h2"])
        self._serve_grpc = _import_grpc_service(config)
        with ExitStack() as ports:
            self.listening_socket = ports.enter_context(bind_socket(config.http_address))
            self._grpc_socket = None
            if config.grpc_address is not None:
                self._grpc_socket = ports.enter_context(bind_socket(config.grpc_address, "grpc_address"))
            self.channels = Channels()
            self.close_ports = ports.pop_all().close

    def close(self) -> None:
        """Release the ports and the channels."""
        self.close_ports()
        self.channels.close()

    @contextmanager
    def run_on_thread(self, on_failure: Callable[[], object] = lambda: None) -> Iterator[None]:
        """Serve for the duration of the context, whose exit raises the error of a server that has failed."""
        stop_request = Future[None]()
        self.listening_socket.listen()
        with ThreadPoolExecutor(1, "server") as thread:
            result = thread.submit(uvloop.run, self.run_until_stopped(lambda: asyncio.wrap_future(stop_request)))
            result.add_done_callback(lambda _: stop_request.done() or on_failure())
            try:
                yield
            finally:
                stop_request.set_result(None)
                result.result()

    async def run_until_stopped(
        self, wait_for_stop: Callable[[], Awaitable[object]], notify: Callable[[], None] = notify_watchdog
    ) -> None:
        """Accept connections until `wait_for_stop` returns. `notify` must make the main process feed the watchdog."""
        limit_default_executor()
        models = ModelRepository(self.channels.mailbox)
        link = TrainerLink(self.channels.links, models.handle_trainer_exit)
        demand = DemandTracker(link.request_programs, models.list_demanded_signatures())
        link.request_programs(models.list_demanded_signatures())
        service = PredictionService(models, link, demand)
        proxy = ManagementProxy(self.channels.management, models.load_publication)
        metrics = ServerMetrics(proxy, models)
        guard = RequestGuard(self._token, metrics.record_request, format_node_header(self._config))
        application = web.Application(middlewares=[guard.build_middleware(checks_users=True)])
        application.add_routes(
            [
                *InferenceRoutes(models, service).list_routes(),
                web.post("/v1/feedback", FeedbackRoutes(models.feedback, proxy).add_feedback, name="feedback"),
                web.get("/metrics", metrics.get_metrics, name="metrics"),
                web.get("/v1/status", partial(get_status, proxy, models), name="status.get", allow_head=False),
                *_list_management_routes(proxy),
            ]
        )
        runner = web.AppRunner(
            application,
            access_log=None,
            logger=logger,
            auto_decompress=False,
            shutdown_timeout=SHUTDOWN_TIMEOUT_SECONDS,
        )
        await runner.setup()
        assert runner.server is not None
        endpoint = PredictionEndpoint(service, guard, runner.server)
        logger.addFilter(guard.filter_server_log)
        try:
            limits, get_context = ConnectionLimits(), self._certificate.get_context
            port = Port(self.listening_socket, endpoint.create_protocol, get_context, endpoint.list_active_descriptors)
            with closing(models), closing(endpoint), closing(proxy):
                grpc_service = self._serve_grpc(
                    self._grpc_socket, self._grpc_certificate, limits, guard, models, service
                )
                async with AsyncExitStack() as stack:
                    ports = [port, *await stack.enter_async_context(grpc_service)]
                    stack.enter_context(closing(HttpListener(ports, limits)))
                    group = await stack.enter_async_context(asyncio.TaskGroup())
                    loops = (
                        link.run_until_cancelled(),
                        feed_watchdog(self.channels.management, notify),
                        _expire_demand(demand),
                        _report_outcomes(models.feedback.outcomes, link),
                        _probe_during_withdrawals(self.channels.management, models),
                    )
                    tasks = list(map(group.create_task, loops))
                    await wait_for_stop()
                    for task in tasks:
                        task.cancel()
        finally:
            await runner.cleanup()
            logger.removeFilter(guard.filter_server_log)


def _import_grpc_service(config: NodeConfig) -> Callable[..., AbstractAsyncContextManager[list[Port]]]:
    if config.grpc_address is None:
        return lambda *_: nullcontext([])
    # grpcio's core writes a line for each bad connection straight to stderr, which may block. It reads this at import.
    os.environ.setdefault("GRPC_VERBOSITY", "NONE")
    try:
        from sheafmesh.runtime.server.grpc_service import serve_grpc
    except ImportError as error:
        raise InputError(f"grpc_address = {config.grpc_address!r} needs sheafmesh's extra 'grpc': {error}") from error
    return serve_grpc


def _list_management_routes(proxy: ManagementProxy) -> list[web.RouteDef]:
    """A route's name, up to a dot, is its label in the metrics. The trainer refuses unknown paths and methods."""
    forward = proxy.forward_request
    return [
        web.post("/v1/samples", forward, name="samples"),
        web.delete("/v1/samples", forward, name="samples_edit.delete"),
        web.patch("/v1/samples", forward, name="samples_edit.relabel"),
        web.route("*", "/v1/{path:samples.*}", forward, name="samples_read"),
        *(web.route("*", f"/v1/{{path:{name}.*}}", forward, name=name) for name in MANAGEMENT_RESOURCES),
        web.route("*", "/v1/{path:.*}", forward, name="unknown"),
    ]


async def _probe_during_withdrawals(queue: ConnectionQueue, models: ModelRepository) -> None:
    """A paused or hung trainer keeps its link open, so only a probe tells it from a slow one."""
    while await models.has_withdrawal.wait():
        with suppress(OSError, EOFError):
            await probe_trainer(queue)
            models.record_trainer_response()
        await asyncio.sleep(PROBE_INTERVAL_SECONDS)


async def _report_outcomes(outcomes: OutcomeLog, link: TrainerLink) -> None:
    while True:
        await asyncio.sleep(OUTCOME_INTERVAL_SECONDS)
        if tallies := outcomes.take_tallies():
            link.send_sample(OutcomeReport(tallies))


async def _expire_demand(demand: DemandTracker) -> None:
    while True:
        await asyncio.sleep(EXPIRY_INTERVAL_SECONDS)
        demand.expire_signatures()
