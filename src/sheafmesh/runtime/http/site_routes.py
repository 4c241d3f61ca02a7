"""The routes under `/v1/site-changes`."""

import asyncio
import time
from collections.abc import Callable
from typing import Any

import msgspec
from aiohttp import web

from sheafmesh.config import InputError, Section, convert_table
from sheafmesh.config.site_changes import SiteChange
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.http.bodies import read_body
from sheafmesh.runtime.http.middleware import build_json_response
from sheafmesh.runtime.http.tensors import parse_json
from sheafmesh.runtime.samples.batches import build_selection, parse_time
from sheafmesh.storage.types import SampleSelection


class _DeclarationRequest(Section, frozen=True, kw_only=True):
    kind: str
    time: float | str | None = None
    first_sample_id: str | int | None = None
    sensor: str | None = None
    factor: float | None = None


class SiteRoutes:
    """A declaration or a withdrawal is answered once it is durable, and applies from the next round."""

    def __init__(self, driver: NodeDriver, get_write_slot: Callable[[], asyncio.Semaphore]) -> None:
        self._driver = driver
        self._get_write_slot = get_write_slot

    async def list_changes(self, request: web.Request) -> web.Response:
        async with self._get_write_slot():
            return build_json_response(await self._driver.run_on_node_loop(self._describe_site()))

    async def declare_change(self, request: web.Request) -> web.Response:
        body = convert_table(parse_json(await read_body(request)), _DeclarationRequest, "request")
        if body.time is not None and body.first_sample_id is not None:
            raise InputError("expected at most one of time and first_sample_id")
        sample_ids = build_selection(None if body.first_sample_id is None else [body.first_sample_id], None, None).ids
        unix_time = time.time() if body.time is None else parse_time("time", body.time)
        fields = {"kind": body.kind, "time": unix_time, "sensor": body.sensor, "factor": body.factor}
        change = convert_table({"id": request.match_info["id"], **fields}, SiteChange, "request")

        async def declare() -> Any:
            self._driver.verify_running()
            keeper = self._driver.site_changes
            await keeper.add_change(change, sample_ids[0] if sample_ids else None, body.time is not None)
            self._driver.node.site_changes = keeper.located_changes
            return next(item for item in self._describe_changes() if item["id"] == change.id)

        async with self._get_write_slot():
            return build_json_response(await self._driver.run_on_node_loop(declare()))

    async def withdraw_change(self, request: web.Request) -> web.Response:
        change_id = request.match_info["id"]

        async def withdraw() -> bool:
            self._driver.verify_running()
            has_existed = await self._driver.site_changes.withdraw_change(change_id)
            self._driver.node.site_changes = self._driver.site_changes.located_changes
            return has_existed

        async with self._get_write_slot():
            if not await self._driver.run_on_node_loop(withdraw()):
                raise web.HTTPNotFound(text=f"no declaration has the id {change_id!a:.80}")
        return build_json_response({})

    def _describe_changes(self) -> list[dict[str, Any]]:
        estimates = self._driver.node.get_status(read_node_seconds()).site.estimates
        return [
            {
                **msgspec.structs.asdict(item.change),
                "previous_sample_id": next(reversed(item.previous_sample_ids), None),
                "is_published": item.is_published,
                "estimate": estimates.get(item.change.id),
            }
            for item in self._driver.site_changes.declarations
        ]

    async def _describe_site(self) -> dict[str, Any]:
        site, suspected_move = self._driver.node.get_status(read_node_seconds()).site, None
        if site.suspected_move:
            selection = SampleSelection(after_sequence=site.suspected_move.first_sequence - 1)
            for sample in await self._driver.read_store(lambda store: store.list_samples(selection, limit=1)):
                first_sample = {"first_sample_id": sample.id, "time": sample.arrival_time}
                suspected_move = msgspec.structs.asdict(site.suspected_move) | first_sample
        return {
            "changes": self._describe_changes(),
            "changed_fractions": site.changed_fractions,
            "suspected_move": suspected_move,
        }
