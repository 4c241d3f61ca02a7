"""A connection for as long as it carries only plain prediction requests.

aiohttp spends two tasks, a dozen objects and four event loop iterations on a request, which is more than a forward pass
at 0.1M parameters and most of the cost of a refusal (journal/serving.md). This protocol answers the one form of request
that is frequent: HTTP/1.1, keep-alive, an authorised `POST /v2/models/TASK/infer` with a small, uncompressed body of
stated length. At the start of any other request it hands the connection and the unread bytes to aiohttp, permanently.
So it never rejects a request's framing, and no byte is consumed by both parsers.
"""

import asyncio
import re
import time
from email.utils import formatdate
from functools import lru_cache
from http.client import responses
from typing import NamedTuple, cast

from aiohttp import web

from sheafmesh.runtime.errors import MisdirectedRequestError
from sheafmesh.runtime.http.bodies import SMALL_BODY_BYTES
from sheafmesh.runtime.http.middleware import RESPONSE_ENCODINGS, Reply, RequestGuard
from sheafmesh.runtime.http.tensors import JSON_LENGTH_HEADER, Headers
from sheafmesh.runtime.server.predictions import PredictionService, Submission

MAX_HEAD_BYTES = 4096
MAX_CACHED_HEADS = 64
# After this wait for the rest of a request, aiohttp's timeout for the body applies.
PARTIAL_REQUEST_TIMEOUT_SECONDS = 1.0

_HEAD_END = b"\r\n\r\n"
_HEAD_PATTERN = re.compile(rb"POST /v2/models/(\w+)/infer HTTP/1\.1((?:\r\n[\w-]+:[ -~]*)+)")
_UNSUPPORTED_HEADERS = frozenset({"transfer-encoding", "content-encoding", "expect", "upgrade"})


class _Head(NamedTuple):
    task: str
    body_bytes: int
    json_length: str | None


class PredictionEndpoint:
    """What the connections of one listener share. `fallback` creates aiohttp's protocol."""

    def __init__(self, service: PredictionService, guard: RequestGuard, fallback: web.Server) -> None:
        self.service = service
        self.guard = guard
        self.fallback = fallback
        self.connections: dict[asyncio.Transport, _PredictionConnection] = {}
        self.parse_head = lru_cache(MAX_CACHED_HEADS)(self._parse_head)

    def create_protocol(self) -> asyncio.Protocol:
        """Return the protocol of a new connection."""
        return _PredictionConnection(self)

    def list_active_descriptors(self) -> set[int]:
        """Return the sockets with a request in progress, which has timeouts of its own."""
        transports = [request.transport for request in self.guard.active_requests.values()]
        transports += [transport for transport, connection in self.connections.items() if connection.is_active]
        sockets = (item.get_extra_info("socket") for item in transports if item and not item.is_closing())
        return {item.fileno() for item in sockets if item}

    def close(self) -> None:
        """Close the connections that aiohttp does not own."""
        for transport in list(self.connections):
            transport.close()

    def _parse_head(self, data: bytes) -> _Head | None:
        """Return the meaning of a request line and its headers, or None if they are for aiohttp."""
        if (match := _HEAD_PATTERN.fullmatch(data)) is None:
            return None
        task, fields = match[1].decode(), [line.partition(":") for line in match[2].decode().split("\r\n")[1:]]
        headers = {name.lower(): value.strip() for name, _, value in fields}
        try:
            self.guard.check_access(headers)
        except (web.HTTPException, MisdirectedRequestError):
            return None
        length = headers.get("content-length", "")
        is_plain = (
            "host" in headers
            and len(headers) == len(fields)
            and _UNSUPPORTED_HEADERS.isdisjoint(headers)
            and headers.get("connection", "keep-alive").lower() == "keep-alive"
            and headers.get("accept-encoding") not in RESPONSE_ENCODINGS
            and length.isdigit()
            and int(length) <= SMALL_BODY_BYTES
        )
        return _Head(task, int(length), headers.get(JSON_LENGTH_HEADER.lower())) if is_plain else None


@lru_cache(MAX_CACHED_HEADS)
def _encode_head(status: int, body_bytes: int, unix_seconds: int, headers: Headers) -> bytes:
    fields = [("Date", formatdate(unix_seconds, usegmt=True)), *headers, ("Content-Length", body_bytes)]
    lines = [f"HTTP/1.1 {status} {responses[status]}", *(f"{name}: {value}" for name, value in fields), "", ""]
    return "\r\n".join(lines).encode()


class _PredictionConnection(asyncio.Protocol):
    """At most one request is in progress, and `_buffer` starts at the first byte of the next."""

    def __init__(self, endpoint: PredictionEndpoint) -> None:
        self._endpoint = endpoint
        self._loop = asyncio.get_running_loop()
        self._buffer = b""
        self._start_time: float | None = None
        self._timer: asyncio.TimerHandle | None = None

    @property
    def is_active(self) -> bool:
        return self._start_time is not None or self._timer is not None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._endpoint.connections[self._transport] = self

    def connection_lost(self, error: Exception | None) -> None:
        self._release_transport()

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        if self._start_time is None:
            self._start_request()
        else:
            self._transport.pause_reading()

    def _start_request(self) -> None:
        endpoint, buffer = self._endpoint, self._buffer
        head_bytes = buffer.find(_HEAD_END, 0, MAX_HEAD_BYTES)
        if head_bytes < 0 and len(buffer) < MAX_HEAD_BYTES:
            self._wait_for_data()
            return
        head = endpoint.parse_head(buffer[:head_bytes]) if head_bytes >= 0 else None
        body_offset = head_bytes + len(_HEAD_END)
        # aiohttp also takes over from a client that pipelines its requests or does not read its responses.
        if head is None or len(buffer) > body_offset + head.body_bytes or self._transport.get_write_buffer_size():
            self._delegate_to_aiohttp()
        elif len(buffer) < body_offset + head.body_bytes:
            self._wait_for_data()
        else:
            self._cancel_timer()
            self._buffer, self._start_time = b"", time.perf_counter()
            submission = Submission(head.task, buffer[body_offset:], head.json_length, self._send_reply)
            endpoint.service.submit_request(submission)

    def _send_reply(self, result: Reply | BaseException) -> None:
        guard = self._endpoint.guard
        status, body, headers = result if isinstance(result, Reply) else guard.build_error_reply("infer", result)
        assert self._start_time is not None
        guard.record_outcome("infer", status, self._start_time, has_client=not self._transport.is_closing())
        self._start_time = None
        if self._transport.is_closing():
            return
        self._transport.write(_encode_head(status, len(body), int(time.time()), headers) + body)
        if self._buffer:
            self._transport.resume_reading()
            self._delegate_to_aiohttp()

    def _wait_for_data(self) -> None:
        if self._timer is None:
            self._timer = self._loop.call_later(PARTIAL_REQUEST_TIMEOUT_SECONDS, self._delegate_to_aiohttp)

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _release_transport(self) -> None:
        self._cancel_timer()
        self._endpoint.connections.pop(self._transport, None)

    def _delegate_to_aiohttp(self) -> None:
        self._release_transport()
        if not self._transport.is_closing():
            protocol = self._endpoint.fallback()
            self._transport.set_protocol(protocol)
            protocol.connection_made(self._transport)
            protocol.data_received(self._buffer)
