"""Group commit: the feedback that arrives during one write shares the next conversion and transaction.

Invariants:
- One group is at the trainer at a time, and the requests of a single client never wait for others.
- A request is answered only after the transaction with its samples is durable.
- A request gets the answer that it would get alone. Only requests of one format share a group, and a refused group is
  halved until the refusal is of one request.
"""

import asyncio
import json
import time
from collections import deque
from collections.abc import Callable, Hashable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any

import msgspec
import numpy as np
from aiohttp import web
from numpy.typing import NDArray

from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.http.middleware import build_json_response
from sheafmesh.runtime.server.proxy import ManagementProxy, TrainerAbsentError
from sheafmesh.serving.feedback_state import FeedbackState
from sheafmesh.serving.request_log import LoggedRequest
from sheafmesh.storage.errors import StorageFullError
from sheafmesh.storage.types import FloatArray

MAX_PENDING_REQUESTS, MAX_PENDING_BYTES = 1024, 2**26
MAX_GROUP_BYTES = 2**22  # A round's commit may wait for one group.
# After a write with concurrent clients, the next waits until as many have a request again, but at most this multiple of
# its duration. Writes then leave most of the trainer's time to its job, and clients that are all waiting lose no time.
MAX_PAUSE_RATIO, MAX_PAUSE_SECONDS = 2.0, 0.05
# One request of a group can cause these, and the group has then stored nothing.
_REQUEST_ERROR_STATUSES = frozenset(
    {HTTPStatus.BAD_REQUEST, HTTPStatus.CONFLICT, HTTPStatus.INTERNAL_SERVER_ERROR, HTTPStatus.INSUFFICIENT_STORAGE}
)
_NUMBER_TYPES = frozenset({int, float, type(None)})


@dataclass(eq=False)
class PendingFeedback:
    """One request. `labels` has, by task, one item for each row of `entry`, and is not validated yet."""

    path: str  # With the query.
    entry: LoggedRequest
    sample_ids: list[str]
    labels: Mapping[str, Any]
    includes_best_beam: bool
    size_bytes: int
    response: asyncio.Future[web.Response]

    def describe_format(self) -> Hashable:
        """Return a value that requests share only if the conversion of one's rows cannot depend on the other's."""
        if not all(isinstance(rows, list) and len(rows) == len(self.sample_ids) for rows in self.labels.values()):
            return self
        readings = tuple((name, rows.shape[1:], rows.dtype) for name, rows in self.entry.inputs.items())
        forms = tuple((name, frozenset(map(_describe_label_form, rows))) for name, rows in self.labels.items())
        return self.path, self.includes_best_beam, tuple(self.entry.beam_counts.items()), readings, forms


def _describe_label_form(label: Any, may_have_horizons: bool = True) -> Hashable:
    """An array's dtype follows from all its values, so booleans, strings and numbers must stay apart."""
    if isinstance(label, dict):
        return dict, frozenset(map(type, label.values())) - _NUMBER_TYPES
    if isinstance(label, list):
        types = frozenset(map(type, label)) - _NUMBER_TYPES
        has_horizons = not types.isdisjoint((dict, list)) and may_have_horizons
        return len(label), frozenset(_describe_label_form(item, False) for item in label) if has_horizons else types
    return "number" if type(label) in _NUMBER_TYPES else type(label).__name__


class FeedbackGrouper:
    """Belongs to the server's event loop."""

    def __init__(self, state: FeedbackState, proxy: ManagementProxy) -> None:
        self._state, self._proxy = state, proxy
        self._queues: dict[Hashable, deque[PendingFeedback]] = {}  # By format, in the order of their turns.
        self._pending_count = self._pending_bytes = 0
        self._has_arrival = asyncio.Event()
        self._task: asyncio.Task[None] | None = None

    def submit_feedback(self, feedback: PendingFeedback) -> None:
        """Resolve `feedback.response` later, or raise `OverloadError`."""
        if self._pending_count >= MAX_PENDING_REQUESTS or self._pending_bytes >= MAX_PENDING_BYTES:
            raise OverloadError(
                f"{self._pending_count} feedback requests of {self._pending_bytes} bytes are already waiting "
                "for the disk"
            )
        self._queues.setdefault(feedback.describe_format(), deque()).append(feedback)
        self._pending_count += 1
        self._pending_bytes += feedback.size_bytes
        self._has_arrival.set()
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._store_groups())

    async def _store_groups(self) -> None:
        while self._queues:
            group, start_time = self._take_group(), time.monotonic()
            try:
                await self._store_group(group)
            except Exception as error:
                # The queued requests would otherwise wait for a second timeout.
                while isinstance(error, TrainerAbsentError) and self._queues:
                    group += self._take_group()
                for feedback in group:
                    if not feedback.response.done():
                        feedback.response.set_exception(error)
            if (client_count := len(group) + self._pending_count) > 1:
                pause_seconds = min(MAX_PAUSE_RATIO * (time.monotonic() - start_time), MAX_PAUSE_SECONDS)
                await self._wait_for_clients(client_count, pause_seconds)

    async def _wait_for_clients(self, client_count: int, timeout_seconds: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while self._pending_count < client_count and self._pending_bytes < MAX_GROUP_BYTES:
                    self._has_arrival.clear()
                    await self._has_arrival.wait()

    def _take_group(self) -> list[PendingFeedback]:
        queue = self._queues.pop(key := next(iter(self._queues)))
        group, size_bytes = list[PendingFeedback](), 0
        while queue and (not group or size_bytes + queue[0].size_bytes <= MAX_GROUP_BYTES):
            size_bytes += queue[0].size_bytes
            group.append(queue.popleft())
        if queue:
            self._queues[key] = queue
        self._pending_count -= len(group)
        self._pending_bytes -= size_bytes
        return group

    async def _store_group(self, group: Sequence[PendingFeedback]) -> None:
        response, body = await self._proxy.send_group(group[0].path, _encode_group(group))
        status = response.status
        if status in _REQUEST_ERROR_STATUSES and len(group) > 1:
            await self._store_group(group[: len(group) // 2])
            await self._store_group(group[len(group) // 2 :])
        elif status == HTTPStatus.OK:
            answers, labels = decode_arrays(body)
            self._calibrate_beam_sets(group, labels)
            _resolve_responses(group, lambda index: build_json_response(answers[index]))
        elif status == HTTPStatus.INSUFFICIENT_STORAGE:
            message, labels = decode_arrays(body)
            self._calibrate_beam_sets(group, labels)
            if not group[0].response.done():
                group[0].response.set_exception(StorageFullError(message))
        else:
            _resolve_responses(group, lambda _: response.create_response(body))

    def _calibrate_beam_sets(self, group: Sequence[PendingFeedback], labels: Mapping[str, FloatArray]) -> None:
        includes_best_beam = group[0].includes_best_beam
        for task in labels.keys() & self._state.calibrators.keys():
            is_calibrating, stop = self._state.find_calibrating_rows(task, labels[task], includes_best_beam), 0
            for feedback in group:
                rows = slice(stop, stop := stop + len(feedback.sample_ids))
                self._state.record_outcomes(feedback.entry, task, labels[task][rows], includes_best_beam)
                if any(is_calibrating[rows]):
                    self._state.calibrate_beam_sets(feedback.entry, task, labels[task][rows], includes_best_beam)


def _resolve_responses(group: Sequence[PendingFeedback], create_response: Callable[[int], web.Response]) -> None:
    for index, feedback in enumerate(group):
        if not feedback.response.done():  # A stopping server cancels its handlers.
            feedback.response.set_result(create_response(index))


def _encode_group(group: Sequence[PendingFeedback]) -> bytes:
    first = group[0]
    labels, inputs = first.labels, first.entry.inputs
    if len(group) > 1:
        labels = {task: [label for item in group for label in item.labels[task]] for task in labels}
        inputs = {sensor: np.concatenate([item.entry.inputs[sensor] for item in group]) for sensor in inputs}
    table = {
        "labels": labels,
        "sample_ids": [item.sample_ids for item in group],
        "includes_best_beam": first.includes_best_beam,
        "beam_counts": first.entry.beam_counts,
    }
    return encode_arrays(table, inputs)


def encode_arrays(table: Any, arrays: Mapping[str, NDArray[Any]]) -> bytes:
    """Return the body in which the server and the trainer exchange a JSON `table` and `arrays`."""
    parts = {name: (array.shape, array.dtype.str, array.tobytes()) for name, array in arrays.items()}
    return msgspec.msgpack.encode((json.dumps(table), parts))


def decode_arrays(body: bytes) -> tuple[Any, dict[str, NDArray[Any]]]:
    """Invert `encode_arrays`."""
    table, parts = msgspec.msgpack.decode(body)
    arrays = {name: np.frombuffer(data, dtype).reshape(shape).copy() for name, (shape, dtype, data) in parts.items()}
    return json.loads(table), arrays
