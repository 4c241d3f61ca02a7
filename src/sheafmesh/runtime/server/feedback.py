"""`POST /v1/feedback`, which labels the readings of a recent prediction request."""

import json
from collections.abc import Mapping
from http import HTTPStatus
from typing import Annotated, Any

import msgspec
import numpy as np
from aiohttp import web
from msgspec import Meta
from numpy.typing import NDArray

from sheafmesh.config import Section, convert_table
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.http.bodies import read_body
from sheafmesh.runtime.http.middleware import build_json_response
from sheafmesh.runtime.http.tensors import check_json_size, parse_json
from sheafmesh.runtime.server.proxy import ManagementProxy
from sheafmesh.serving import request_log
from sheafmesh.serving.feedback_state import FeedbackState
from sheafmesh.serving.request_log import LoggedRequest
from sheafmesh.storage.errors import StorageFullError


class _Feedback(Section, frozen=True, kw_only=True):
    """`labels` has, by task, one item for each row of the request."""

    id: str
    labels: Annotated[dict[str, Any], Meta(min_length=1)]
    includes_best_beam: bool = False


class FeedbackRoutes:
    """The labelled rows become samples, in one transaction, and then calibrate the beam sets, even on a full store."""

    def __init__(self, state: FeedbackState, proxy: ManagementProxy) -> None:
        self._state, self._proxy = state, proxy

    async def add_feedback(self, request: web.Request) -> web.StreamResponse:
        check_json_size(body := await read_body(request), "label fewer rows in one request")
        feedback = convert_table(parse_json(body), _Feedback, "request")
        entry = self._get_logged_request(feedback.id)
        sample_ids = self._state.request_log.list_sample_ids(entry)
        table = {"labels": feedback.labels, "sample_ids": sample_ids, "includes_best_beam": feedback.includes_best_beam}
        table["beam_counts"] = entry.beam_counts
        async with self._proxy.send_request(request, encode_arrays(table, entry.inputs)) as response:
            if response.status not in (HTTPStatus.OK, HTTPStatus.INSUFFICIENT_STORAGE):
                return await response.relay_to_client(request)
            answer, stored_labels = decode_arrays(await response.read_body())
        for task, labels in stored_labels.items():
            self._state.calibrate_beam_sets(entry, task, labels, feedback.includes_best_beam)
        if response.status != HTTPStatus.OK:
            raise StorageFullError(answer)
        return build_json_response(answer)

    def _get_logged_request(self, request_id: str) -> LoggedRequest:
        if (entry := self._state.request_log.get_request(request_id, read_node_seconds())) is None:
            raise web.HTTPNotFound(
                text=f"id = {request_id!a:.80}: no recent prediction request had it; the node keeps those of the last "
                f"{request_log.MAX_AGE_SECONDS:g} s since its start, up to {request_log.MAX_LOG_BYTES // 2**20} MiB"
            )
        if entry.is_ambiguous:
            raise web.HTTPConflict(
                text=f"id = {request_id!a:.80}: several requests with different readings had it; use unique ids"
            )
        return entry


def encode_arrays(table: Any, arrays: Mapping[str, NDArray[Any]]) -> bytes:
    """Return the body in which the server and the trainer exchange a JSON `table` and `arrays`."""
    parts = {name: (array.shape, array.dtype.str, array.tobytes()) for name, array in arrays.items()}
    return msgspec.msgpack.encode((json.dumps(table), parts))


def decode_arrays(body: bytes) -> tuple[Any, dict[str, NDArray[Any]]]:
    """Invert `encode_arrays`."""
    table, parts = msgspec.msgpack.decode(body)
    arrays = {name: np.frombuffer(data, dtype).reshape(shape).copy() for name, (shape, dtype, data) in parts.items()}
    return json.loads(table), arrays
