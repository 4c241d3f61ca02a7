"""The routes under `/v1/models`, which choose the model that a node serves."""

import asyncio
from collections.abc import Callable
from typing import Annotated

from aiohttp import web
from msgspec import Meta

from sheafmesh.config import Section, convert_table
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.http import tensors
from sheafmesh.runtime.http.bodies import read_body
from sheafmesh.runtime.http.middleware import build_json_response


class _PinRequest(Section, frozen=True, kw_only=True):
    round: Annotated[int, Meta(ge=0)] | None = None


class ModelRoutes:
    """A change is answered after the next commit, which makes it durable. It takes no write slot while it waits."""

    def __init__(self, driver: NodeDriver, get_write_slot: Callable[[], asyncio.Semaphore]) -> None:
        self._driver = driver
        self._get_write_slot = get_write_slot
        self._change_lock = asyncio.Lock()

    async def list_models(self, request: web.Request) -> web.Response:
        async with self._get_write_slot():
            return build_json_response(await self._driver.run_on_node_loop(self._driver.list_models()))

    async def pin_model(self, request: web.Request) -> web.Response:
        body = await read_body(request)
        query = convert_table(tensors.parse_json(body) if body else {}, _PinRequest, "request")
        async with self._change_lock:
            pinned_round = await self._driver.run_on_node_loop(self._driver.pin_model(query.round))
        return build_json_response({"pinned_round": pinned_round})

    async def remove_pin(self, request: web.Request) -> web.Response:
        async with self._change_lock:
            await self._driver.run_on_node_loop(self._driver.remove_pin())
        return build_json_response({"pinned_round": None})

    async def finish_rollout(self, request: web.Request) -> web.Response:
        if obstacle := await self._driver.run_on_node_loop(self._driver.wait_until_promotable()):
            raise web.HTTPConflict(text=f"the node was not promoted: {obstacle}")
        async with self._change_lock:
            is_open = await self._driver.run_on_node_loop(self._driver.finish_rollout())
        if not is_open:
            raise web.HTTPConflict(text="the node has no rollout in progress")
        return build_json_response({})
