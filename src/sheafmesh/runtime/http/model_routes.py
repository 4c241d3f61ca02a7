"""The routes under `/v1/models`, which choose the model that a node serves."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import Annotated

from aiohttp import web
from msgspec import Meta

from sheafmesh.config import InputError, Section, convert_table
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.model_archive import ModelArchive
from sheafmesh.runtime.daemon.publisher import ModelPublisher
from sheafmesh.runtime.daemon.reverts import RevertRequest
from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.http import tensors
from sheafmesh.runtime.http.bodies import read_body
from sheafmesh.runtime.http.keep_alive import ResultT, get_open_transport, wait_with_keep_alive
from sheafmesh.runtime.http.middleware import build_json_response
from sheafmesh.runtime.http.tensors import KEEP_ALIVE_HEADER

MAX_PENDING_CHANGES = 64


class _PinRequest(Section, frozen=True, kw_only=True):
    round: Annotated[int, Meta(ge=0)] | None = None


class ModelRoutes:
    """A change is answered after the next commit, which makes it durable. It takes no write slot while it waits."""

    def __init__(
        self, driver: NodeDriver, get_write_slot: Callable[[], asyncio.Semaphore], publisher: ModelPublisher
    ) -> None:
        self._publisher = publisher
        self._driver = driver
        self._get_write_slot = get_write_slot
        self._change_lock = asyncio.Lock()
        self._change_slots = asyncio.Semaphore(MAX_PENDING_CHANGES)

    async def list_models(self, request: web.Request) -> web.Response:
        async with self._get_write_slot():
            return build_json_response(await self._driver.run_on_node_loop(self._driver.list_models()))

    async def pin_model(self, request: web.Request) -> web.Response:
        body = await read_body(request)
        query = convert_table(tensors.parse_json(body) if body else {}, _PinRequest, "request")
        if query.round is None or await self._needs_served_model(query.round):
            await _wait_for_change(request, self._publisher.wait_for_overlap())
        pinned_round = await self._apply_change(request, partial(self._driver.pin_model, query.round))
        return build_json_response({"pinned_round": pinned_round})

    async def _needs_served_model(self, round_number: int) -> bool:
        """Return whether the node serves no model yet, and no saved one of `round_number` has every task's head."""
        driver = self._driver
        if driver.node.served:
            return False
        try:
            pinned = await driver.run_on_node_loop(
                driver.run_on_storage_thread(lambda: ModelArchive(driver.config).load_model(round_number, None))
            )
        except InputError:
            return True
        return any(task not in pinned.model.private for task in driver.config.tasks)

    async def remove_pin(self, request: web.Request) -> web.Response:
        await self._apply_change(request, self._driver.remove_pin)
        return build_json_response({"pinned_round": None})

    async def finish_rollout(self, request: web.Request) -> web.Response:
        driver = self._driver
        if obstacle := await _wait_for_change(request, driver.run_on_node_loop(driver.wait_until_promotable())):
            raise web.HTTPConflict(text=f"the node was not promoted: {obstacle}")
        if get_open_transport(request) is None:
            raise web.HTTPConflict(text="the node was not promoted: the client has disconnected")
        if refusal := await self._apply_change(request, driver.finish_rollout):
            raise web.HTTPConflict(text=refusal)
        await self._publisher.wait_until_published()
        self._publisher.end_overlap()  # After a reload, the model from before the promotion would answer.
        return build_json_response({})

    async def list_restore_points(self, request: web.Request) -> web.Response:
        return build_json_response(await self._driver.run_on_node_loop(self._driver.list_restore_points()))

    async def add_revert_order(self, request: web.Request) -> web.Response:
        order = convert_table(tensors.parse_json(await read_body(request)), RevertRequest, "request")
        await self._apply_change(request, partial(self._driver.add_revert_order, order))
        return build_json_response({})

    async def _apply_change(
        self, request: web.Request, change: Callable[[], Coroutine[None, None, ResultT]]
    ) -> ResultT:
        """Return the result of `change`, which runs on the node's loop after all earlier changes.

        Each takes a round, so one whose client has disconnected before its turn is dropped.
        """

        async def run_change() -> ResultT:
            if self._change_slots.locked():
                raise OverloadError(f"{MAX_PENDING_CHANGES} changes of the served model are already waiting")
            async with self._change_slots, self._change_lock:
                if get_open_transport(request) is None:
                    raise web.HTTPRequestTimeout(text="the client has disconnected before the change began")
                return await self._driver.run_on_node_loop(change())

        return await _wait_for_change(request, run_change())


async def _wait_for_change(request: web.Request, awaitable: Awaitable[ResultT]) -> ResultT:
    """Send interim responses only on request. The HTTP client of Node.js fails on an unrequested one."""
    return await (wait_with_keep_alive(request, awaitable) if KEEP_ALIVE_HEADER in request.headers else awaitable)
