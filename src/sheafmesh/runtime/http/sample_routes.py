"""The HTTP routes under `/v1/samples`."""

import asyncio
import time
from collections.abc import Callable, Coroutine
from dataclasses import replace
from http import HTTPStatus
from typing import Annotated, Any, TypeVar, cast

from aiohttp import web
from msgspec import Meta

from sheafmesh.config import InputError, Section, convert_table
from sheafmesh.data.changes import load_changed_samples
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.http.bodies import read_body
from sheafmesh.runtime.http.keep_alive import wait_with_keep_alive
from sheafmesh.runtime.http.middleware import build_json_response
from sheafmesh.runtime.http.tensors import parse_json
from sheafmesh.runtime.samples import batches
from sheafmesh.runtime.samples.class_order import check_class_order
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.reader import NO_LIMIT
from sheafmesh.storage.sources import EqualRows, Source
from sheafmesh.storage.store import Store
from sheafmesh.storage.types import SampleSelection

ResultT = TypeVar("ResultT")


class _AdditionQuery(Section, frozen=True, kw_only=True):
    source: str | None = None
    first_row_index: int = 0
    equal_rows: str = "refuse"
    skip_rows: int = 0
    is_later_part: bool = False
    replaced_source: str | None = None
    file_id: int = 0
    first_differing_index: int = 0
    derive_ids: bool = False
    restore_deleted: bool = False
    class_order: str = ""

    def build_source(self) -> Source:
        return Source(
            name=self.source,
            first_row_index=self.first_row_index,
            equal_rows=cast(EqualRows, self.equal_rows),  # `Source` validates it.
            skipped_row_count=self.skip_rows,
            is_later_part=self.is_later_part,
            replaced_name=self.replaced_source,
            file_id=self.file_id,
            first_differing_index=self.first_differing_index,
        )


class _RelabellingQuery(Section, frozen=True, kw_only=True):
    dry_run: bool = False
    class_order: str = ""


class _SelectionQuery(Section, frozen=True, kw_only=True):
    id: list[str | int] | None = None
    since: float | str | None = None
    until: float | str | None = None

    def build_selection(self) -> SampleSelection:
        return batches.build_selection(self.id, self.since, self.until)


class _DeletionQuery(_SelectionQuery, frozen=True, kw_only=True):
    all: bool = False


class _PageQuery(_SelectionQuery, frozen=True, kw_only=True):
    offset: Annotated[int, Meta(ge=0, lt=2**63 - 1)] = 0
    limit: Annotated[int, Meta(ge=1, le=batches.MAX_SAMPLE_ROWS)] | None = None
    after: Annotated[int, Meta(ge=0, lt=2**63 - 1)] | None = None

    def build_selection(self) -> SampleSelection:
        return replace(super().build_selection(), after_sequence=self.after)


async def _read_query(request: web.Request, query_type: type[ResultT], has_json_body: bool = True) -> ResultT:
    """Return the parameters of the URL, and of the JSON body if there is one. None may have two values."""
    items: list[tuple[str, Any]] = [item for item in request.query.items() if item[0] != "id"]
    if has_json_body and (body := await read_body(request)):
        items += convert_table(parse_json(body), dict[str, Any], "request").items()
    table: dict[str, Any] = {"id": request.query.getall("id")} if "id" in request.query else {}
    for key, value in items:
        if table.setdefault(key, value) != value and value is not None:
            raise InputError(f"{key!a:.80} has two values, {table[key]!a:.80} and {value!a:.80}")
    return convert_table(table, query_type, "request", strict=False)


class SampleRoutes:
    """Each request runs on the storage thread, in order with the node's commits."""

    def __init__(self, driver: NodeDriver, get_write_slot: Callable[[], asyncio.Semaphore]) -> None:
        self._driver = driver
        self._config = driver.config
        self._get_write_slot = get_write_slot

    async def add_samples(self, request: web.Request) -> web.Response:
        query, body = await _read_query(request, _AdditionQuery, has_json_body=False), await read_body(request)
        class_counts = check_class_order(self._config, query.class_order)
        source = query.build_source()
        if has_source := query.derive_ids or source != Source():
            await self._complete_reading_index(request)

        def store_samples(store: Store) -> tuple[dict[str, int], Any]:
            keys, batch = batches.decode_samples(self._config, body, source if has_source else None, class_counts)
            settings = self._config.settings.storage
            receipt = store.add_samples(keys, batch, settings, time.time(), query.restore_deleted)
            samples = load_changed_samples(self._config, store, receipt)
            return batches.summarize_receipt(self._config, batch, receipt), samples

        async with self._get_write_slot():
            addition = self._driver.run_on_node_loop(self._driver.add_new_samples(store_samples))
            counts = await wait_with_keep_alive(request, addition)
        return build_json_response(counts)

    async def delete_samples(self, request: web.Request) -> web.Response:
        query = await _read_query(request, _DeletionQuery)
        selection = query.build_selection()
        if query.all != (selection == SampleSelection()):
            raise InputError("expected either all=true, or at least one of id, since and until")

        async def delete_and_erase() -> dict[str, object]:
            deleted_count = await self._driver.correct_samples(lambda store: store.begin_deletion(selection))
            await self._driver.erase_old_copies()
            return {"deleted_count": deleted_count}

        return await self._withdraw_samples(request, delete_and_erase)

    async def relabel_samples(self, request: web.Request) -> web.Response:
        query, body = await _read_query(request, _RelabellingQuery, has_json_body=False), await read_body(request)
        class_counts = check_class_order(self._config, query.class_order)
        settings = self._config.settings.storage
        if query.dry_run:
            added_bytes = await self._read_store(
                lambda store: store.measure_relabelling(*batches.decode_labels(self._config, body, class_counts))
            )
            manifest = self._driver.manifest
            counts = {"changed_count": 0, "sample_count": manifest.sample_count, "added_bytes": added_bytes}
            if settings.sample_overflow == "refuse":
                counts["available_bytes"] = settings.sample_limit_bytes - manifest.sample_bytes
            return build_json_response(counts)

        def relabel_stored_samples(store: Store) -> int:
            sample_ids, labels, label_ids = batches.decode_labels(self._config, body, class_counts)
            return store.relabel_samples(sample_ids, labels, settings, label_ids)

        async def relabel_and_erase() -> dict[str, object]:
            await self._driver.wait_for_readers()
            changed_count = await self._driver.correct_samples(relabel_stored_samples)
            try:
                await self._driver.erase_old_copies(waits_for_readers=True)
            except StorageError as error:  # An error status would claim that no label has changed.
                return {"changed_count": changed_count, "erasure_error": str(error)}
            return {"changed_count": changed_count}

        return await self._withdraw_samples(request, relabel_and_erase)

    async def list_samples(self, request: web.Request) -> web.Response:
        query = await _read_query(request, _PageQuery)
        page = query.build_selection(), query.offset, query.limit or batches.MAX_SAMPLE_ROWS
        summaries = await self._read_store(lambda store: batches.describe_samples(store.list_samples(*page)))
        return build_json_response({"samples": summaries})

    async def compare_rows(self, request: web.Request) -> web.Response:
        query, body = await _read_query(request, _AdditionQuery, has_json_body=False), await read_body(request)
        class_counts = check_class_order(self._config, query.class_order)
        source = query.build_source()
        await self._complete_reading_index(request)

        def check_part(store: Store) -> Source:
            batch = batches.decode_samples(self._config, body, source, class_counts)[1]
            return store.check_rows(source, batch, query.restore_deleted)

        return build_json_response({"source": (await self._read_store(check_part)).name})

    async def export_samples(self, request: web.Request) -> web.Response:
        query = await _read_query(request, _PageQuery)
        page = query.build_selection(), query.offset, query.limit or NO_LIMIT, batches.MAX_BODY_BYTES

        def export_page(store: Store) -> tuple[bytes, dict[str, str]]:
            sample_ids, batch = store.export_samples(*page, array_names=(*self._config.sensors, *self._config.tasks))
            last_samples = store.list_samples(SampleSelection(ids=sample_ids[-1:]))
            headers = {batches.LAST_SEQUENCE_HEADER: str(last_samples[0].sequence)} if last_samples else {}
            return batches.encode_export(self._config, sample_ids, batch), headers

        body, headers = await self._read_store(export_page)
        return web.Response(body=body, content_type="application/octet-stream", headers=headers)

    async def _complete_reading_index(self, request: web.Request) -> None:
        """Commits run between the steps, of which there are many after a long stream of samples with ids."""

        async def run_steps() -> None:
            while await self._driver.read_store(Store.extend_reading_index):
                pass

        if self._driver.manifest.indexed_sequence < self._driver.manifest.last_sequence:
            async with self._get_write_slot():
                await wait_with_keep_alive(request, self._driver.run_on_node_loop(run_steps()))

    async def _withdraw_samples(
        self, request: web.Request, withdraw: Callable[[], Coroutine[None, None, dict[str, object]]]
    ) -> web.Response:
        """Answer with the result of `withdraw`, which runs on the node's loop."""
        async with self._get_write_slot():
            result = await wait_with_keep_alive(request, self._driver.run_on_node_loop(withdraw()))
            status = HTTPStatus.ACCEPTED if "erasure_error" in result else HTTPStatus.OK
            return build_json_response({**result, "sample_count": self._driver.manifest.sample_count}, status)

    async def _read_store(self, read: Callable[[Store], ResultT]) -> ResultT:
        async with self._get_write_slot():
            return await self._driver.run_on_node_loop(self._driver.read_store(read))
