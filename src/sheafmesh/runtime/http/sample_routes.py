"""The HTTP routes under `/v1/samples`."""

import asyncio
import time
from collections.abc import Callable
from typing import Annotated, Any, TypeVar

from aiohttp import web
from msgspec import Meta

from sheafmesh.config import InputError, Section, convert_table
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.errors import SizeLimitError
from sheafmesh.runtime.http.middleware import build_json_response, read_body
from sheafmesh.runtime.http.tensors import parse_json
from sheafmesh.runtime.samples import batches
from sheafmesh.storage.store import Store
from sheafmesh.storage.types import SampleSelection

ResultT = TypeVar("ResultT")


class _AdditionQuery(Section, frozen=True, kw_only=True):
    derive_ids: bool = False
    restore_deleted: bool = False


class _SelectionQuery(Section, frozen=True, kw_only=True):
    id: list[str | int] | None = None
    since: float | str | None = None
    until: float | str | None = None

    def build_selection(self) -> SampleSelection:
        return batches.build_selection(self.id, self.since, self.until)


class _DeletionQuery(_SelectionQuery, frozen=True, kw_only=True):
    all: bool = False


class _PageQuery(_SelectionQuery, frozen=True, kw_only=True):
    offset: Annotated[int, Meta(ge=0)] = 0
    limit: Annotated[int, Meta(ge=1, le=batches.MAX_SAMPLE_ROWS)] = batches.MAX_SAMPLE_ROWS


async def _read_query(request: web.Request, query_type: type[ResultT], has_json_body: bool = True) -> ResultT:
    """Return the parameters of the URL, and of the JSON body if there is one."""
    table: dict[str, Any] = {
        key: request.query.getall(key) if key == "id" else request.query[key] for key in request.query
    }
    if has_json_body and (body := await read_body(request)):
        table |= convert_table(parse_json(body), dict[str, Any], "request")
    return convert_table(table, query_type, "request", strict=False)


class SampleRoutes:
    """Each request runs on the storage thread, in order with the node's commits."""

    def __init__(self, driver: NodeDriver, get_write_slot: Callable[[], asyncio.Semaphore]) -> None:
        self._driver = driver
        self._config = driver.config
        self._get_write_slot = get_write_slot

    async def add_samples(self, request: web.Request) -> web.Response:
        query, body = await _read_query(request, _AdditionQuery, has_json_body=False), await read_body(request)

        def store_samples(store: Store) -> tuple[dict[str, int], Any]:
            sample_ids, batch = batches.decode_samples(self._config, body, query.derive_ids)
            settings = self._config.settings.storage
            receipt = store.add_samples(sample_ids, batch, settings, time.time(), query.restore_deleted)
            return batches.summarize_receipt(self._config, batch, receipt), receipt.added

        async with self._get_write_slot():
            return build_json_response(await self._driver.run_on_node_loop(self._driver.add_samples(store_samples)))

    async def delete_samples(self, request: web.Request) -> web.Response:
        query = await _read_query(request, _DeletionQuery)
        selection = query.build_selection()
        if query.all != (selection == SampleSelection()):
            raise InputError("expected either all=true, or at least one of id, since and until")
        return await self._edit_samples("deleted_count", lambda store: store.delete_samples(selection))

    async def relabel_samples(self, request: web.Request) -> web.Response:
        body = await read_body(request)
        return await self._edit_samples(
            "changed_count", lambda store: store.relabel_samples(*batches.decode_labels(self._config, body))
        )

    async def list_samples(self, request: web.Request) -> web.Response:
        query = await _read_query(request, _PageQuery)
        selection, rows = query.build_selection(), slice(query.offset, query.offset + query.limit)
        summaries = await self._read_store(lambda store: batches.describe_samples(store.list_samples(selection, rows)))
        return build_json_response({"samples": summaries})

    async def export_samples(self, request: web.Request) -> web.Response:
        query = await _read_query(request, _PageQuery)
        selection, rows = query.build_selection(), slice(query.offset, query.offset + query.limit)

        def encode_page(store: Store) -> bytes:
            manifest = store.load_manifest()
            row_count = len(store.load_sample_ids(selection)[rows])
            max_row_count = batches.MAX_BODY_BYTES * manifest.sample_count // max(manifest.sample_bytes, 1)
            if row_count > max(max_row_count, 1):
                raise SizeLimitError(
                    f"{row_count} samples exceed the size limit; use offset with limit={max_row_count}"
                )
            return batches.encode_samples(*store.export_samples(selection, rows))

        return web.Response(body=await self._read_store(encode_page), content_type="application/octet-stream")

    async def _edit_samples(self, count_name: str, edit: Callable[[Store], int]) -> web.Response:
        async with self._get_write_slot():
            count = await self._driver.run_on_node_loop(self._driver.edit_samples(edit))
        return build_json_response({count_name: count, "sample_count": self._driver.manifest.sample_count})

    async def _read_store(self, read: Callable[[Store], ResultT]) -> ResultT:
        async with self._get_write_slot():
            return await self._driver.run_on_node_loop(self._driver.read_store(read))
