"""`GET /v1/history`: the past figures and events of this node, or of any other through the mesh."""

import asyncio
from typing import Annotated, Any

import msgspec
from aiohttp import web

from sheafmesh.config import InputError, Name, Section, convert_table
from sheafmesh.control.history_queries import QUERIES
from sheafmesh.history.pages import MAX_TIME, Page
from sheafmesh.history.store import MAX_MINUTE_COUNT
from sheafmesh.runtime.daemon.driver import POLL_INTERVAL_SECONDS, NodeDriver
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.http.keep_alive import wait_with_keep_alive
from sheafmesh.runtime.http.middleware import build_json_response
from sheafmesh.runtime.http.tensors import KEEP_ALIVE_HEADER
from sheafmesh.runtime.samples.batches import parse_time


class _HistoryQuery(Section, frozen=True, kw_only=True):
    node: Name | None = None
    since: str = "24h"
    until: str = str(MAX_TIME)
    max_row_count: Annotated[int, msgspec.Meta(ge=2, le=MAX_MINUTE_COUNT)] = 1_500


class HistoryRoutes:
    def __init__(self, driver: NodeDriver) -> None:
        self._driver = driver

    async def get_history(self, request: web.Request) -> web.Response:
        query = convert_table(dict(request.query), _HistoryQuery, "query", strict=False)
        since, until = (int(min(parse_time(name, getattr(query, name)), MAX_TIME)) for name in ("since", "until"))
        if since >= until:
            raise InputError(f"since = {query.since!r:.80} is not before until = {query.until!r:.80}")
        node_id = query.node or self._driver.config.id
        result = self._driver.run_on_node_loop(self._read_page(node_id, since, until, query.max_row_count))
        page = await (wait_with_keep_alive(request, result) if KEEP_ALIVE_HEADER in request.headers else result)
        return build_json_response(describe_page(node_id, page))

    async def _read_page(self, node_id: str, since: int, until: int, max_row_count: int) -> Page:
        driver, control = self._driver, self._driver.node.control
        driver.verify_running()
        if node_id == driver.config.id:
            return control.history.store.read_page(since, until, max_row_count) if control.history.store else Page()
        if (pending := control.request_history(node_id, since, until, read_node_seconds())) is None:
            raise OverloadError(f"{QUERIES.max_burst_count} requests for other nodes' histories are already open")
        driver.update_node()
        while pending.page is None:
            if read_node_seconds() >= pending.deadline * driver.config.fleet.round_seconds:
                raise web.HTTPGatewayTimeout(
                    text=f"node {node_id!r} has not answered in {QUERIES.timeout_rounds:g} rounds; it is stopped or "
                    "cut off, or the fleet has no such id"
                )
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            driver.verify_running()
        return pending.page


def describe_page(node_id: str, page: Page) -> dict[str, Any]:
    """Return the JSON object. docs/operations/history.md explains its fields."""
    return {
        "node": node_id,
        "step_minutes": page.step_minutes,
        "rows": page.list_rows(),
        "events": [event._asdict() for event in sorted(page.events, key=lambda event: event.time)],
        "omitted_event_count": page.omitted_event_count,
    }
