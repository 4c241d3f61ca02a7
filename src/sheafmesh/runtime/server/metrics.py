"""The Prometheus metrics of the server, which a scrape gets after those of the trainer."""

import asyncio
import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from itertools import accumulate

from aiohttp import web
from prometheus_client import CollectorRegistry, Metric, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.http.tensors import ROUND_HEADER
from sheafmesh.runtime.server.models import ModelRepository
from sheafmesh.runtime.server.proxy import ManagementProxy

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
TRAINER_TIMEOUT_SECONDS = 5.0  # Half of Prometheus's default for a scrape.
LATENCY_BUCKETS_SECONDS = (0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.1, 1.0, math.inf)


class ServerMetrics(Collector):
    """It belongs to the server's event loop, so its counters need no lock."""

    def __init__(self, proxy: ManagementProxy, models: ModelRepository) -> None:
        self._models = models
        self._round: int | None = None
        self._proxy, self._is_trainer_up = proxy, False
        self._registry = CollectorRegistry()
        # increase() misses the first event of a series that did not exist before it.
        initial_keys = [*(("infer", status) for status in (200, 429, 500, 503)), ("samples", 503), ("samples", 507)]
        self._request_counts = Counter(dict.fromkeys(initial_keys, 0))
        self._latency_counts, self._latency_seconds = [0] * len(LATENCY_BUCKETS_SECONDS), 0.0
        ProcessCollector("sheafmesh_server", registry=self._registry)
        self._registry.register(self)

    def record_request(self, route: str, status: int, duration_seconds: float) -> None:
        """Count one answered request."""
        self._request_counts[route, status] += 1
        if route == "infer" and status == 200:
            self._latency_counts[bisect_left(LATENCY_BUCKETS_SECONDS, duration_seconds)] += 1
            self._latency_seconds += duration_seconds

    async def get_metrics(self, request: web.Request) -> web.Response:
        """Answer `GET /metrics`, without the trainer's metrics if they do not arrive in time."""
        body, trainer_round = b"", None
        with suppress(TimeoutError, OverloadError, web.HTTPServiceUnavailable):
            async with asyncio.timeout(TRAINER_TIMEOUT_SECONDS), self._proxy.send_request(request, b"") as response:
                body = await response.read_body() if response.status == 200 else b""
                trainer_round = int(response.headers[ROUND_HEADER]) if ROUND_HEADER in response.headers else None
        self._is_trainer_up, self._round = bool(body), self._models.get_round(trainer_round) if body else None
        return web.Response(body=body + generate_latest(self._registry), headers={"Content-Type": CONTENT_TYPE})

    def collect(self) -> Iterator[Metric]:
        """Yield the current values; prometheus_client calls this."""
        requests = CounterMetricFamily("sheafmesh_http_requests", "Answered HTTP requests.", labels=["route", "status"])
        for (route, code), count in self._request_counts.items():
            requests.add_metric([route, str(code)], count)
        yield requests
        description = "Time from the start of a prediction's handler to its response."
        buckets = zip(map(floatToGoString, LATENCY_BUCKETS_SECONDS), accumulate(self._latency_counts), strict=True)
        yield HistogramMetricFamily("sheafmesh_prediction_seconds", description, list(buckets), self._latency_seconds)
        yield GaugeMetricFamily("sheafmesh_trainer_up", "1 if the trainer answered this scrape.", self._is_trainer_up)
        if self._is_trainer_up:
            description = "1 if the node answers predictions for every task."
            yield GaugeMetricFamily("sheafmesh_ready", description, self._models.are_all_ready())
        if self._round is not None:
            yield GaugeMetricFamily("sheafmesh_round", "The durable round.", self._round)
