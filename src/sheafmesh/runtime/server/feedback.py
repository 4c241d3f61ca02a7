"""`POST /v1/feedback`, which labels the readings of a recent prediction request."""

import asyncio
from typing import Annotated, Any

from aiohttp import web
from msgspec import Meta

from sheafmesh.config import Section, convert_table
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.http.bodies import read_body
from sheafmesh.runtime.http.tensors import check_json_size, parse_json
from sheafmesh.runtime.server.feedback_groups import FeedbackGrouper, PendingFeedback
from sheafmesh.runtime.server.proxy import ManagementProxy
from sheafmesh.serving import request_log
from sheafmesh.serving.feedback_state import FeedbackState
from sheafmesh.serving.request_log import LoggedRequest


class _Feedback(Section, frozen=True, kw_only=True):
    """`labels` has, by task, one item for each row of the request."""

    id: str
    labels: Annotated[dict[str, Any], Meta(min_length=1)]
    includes_best_beam: bool = False


class FeedbackRoutes:
    """The labelled rows become samples, in one transaction, and then calibrate the beam sets, even on a full store."""

    def __init__(self, state: FeedbackState, proxy: ManagementProxy) -> None:
        self._state, self._grouper = state, FeedbackGrouper(state, proxy)

    async def add_feedback(self, request: web.Request) -> web.Response:
        check_json_size(body := await read_body(request), "label fewer rows in one request")
        feedback = convert_table(parse_json(body), _Feedback, "request")
        entry = self._get_logged_request(feedback.id)
        pending = PendingFeedback(
            request.rel_url.raw_path_qs,
            entry,
            self._state.request_log.list_sample_ids(entry),
            feedback.labels,
            feedback.includes_best_beam,
            len(body) + entry.size_bytes,
            asyncio.get_running_loop().create_future(),
        )
        self._grouper.submit_feedback(pending)
        return await pending.response

    def _get_logged_request(self, request_id: str) -> LoggedRequest:
        log = self._state.request_log
        if (entry := log.get_request(request_id, read_node_seconds())) is None:
            raise web.HTTPNotFound(
                text=f"id = {request_id!a:.80}: no recent prediction request had it; the node keeps those of the last "
                f"{request_log.MAX_AGE_SECONDS:g} s since its start, up to {log.limit_bytes // 2**20} MiB"
            )
        if entry.is_ambiguous:
            raise web.HTTPConflict(
                text=f"id = {request_id!a:.80}: several requests with different readings had it; use unique ids"
            )
        return entry
