"""The load generator's HTTP client for one node: encoded requests over a bounded pool of persistent connections.

It reads only what a node's prediction reply holds, because a general client takes several times the CPU per request
from the machine that it measures (journal/load-generator.md). Timeouts count calls of `advance_tick`, not seconds, so a
generator that is starved of CPU does not blame a node whose reply it has not read yet.
"""

import asyncio
import re
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from sheafmesh.runtime.client import decode_inference_response
from sheafmesh.runtime.http.tensors import JSON_LENGTH_HEADER

_CONTENT_LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)")
_JSON_LENGTH = re.compile(rb"\r\n" + JSON_LENGTH_HEADER.lower().encode() + rb": *(\d+)")


@dataclass(frozen=True)
class PoolLimits:
    """A request that finds every connection busy waits, and the wait counts toward its latency and its timeout."""

    connection_count: int = 64
    timeout_ticks: int = 50
    idle_ticks: int = 300  # Shorter than the node's own idle timeout, so that no request races with it.


class _Request(NamedTuple):
    data: bytes
    due_time: float
    start_tick: int


def encode_http_request(path: str, body: bytes, headers: Mapping[str, str]) -> bytes:
    """Return a complete POST request."""
    fields = {"Host": "127.0.0.1", "Content-Length": str(len(body)), **headers}
    return "\r\n".join([f"POST {path} HTTP/1.1", *map(": ".join, fields.items()), "", ""]).encode() + body


class RequestPool:
    """Calls `on_result(due_time, model_version, is_error)` for each request.

    A failure has version None. `is_error` marks one other than status 503: another status, a NaN or no answer.
    """

    def __init__(
        self, address: tuple[str, int], on_result: Callable[[float, int | None, bool], None], limits: PoolLimits
    ) -> None:
        self._address = address
        self._on_result = on_result
        self._limits = limits
        self._tick = 0
        self._waiting: deque[_Request] = deque()
        self._busy: dict[_Connection, _Request] = {}
        self._idle: dict[_Connection, int] = {}  # The tick of each one's last reply, oldest first.

    @property
    def is_idle(self) -> bool:
        """Whether every request has its result."""
        return not self._busy and not self._waiting

    def send_request(self, data: bytes, due_time: float) -> None:
        """Send the request now if a connection is free."""
        self._waiting.append(_Request(data, due_time, self._tick))
        self._dispatch_requests()

    def advance_tick(self) -> None:
        """Fail the requests that have timed out, and close the connections that have long been idle."""
        self._tick += 1
        expired_tick = self._tick - self._limits.timeout_ticks
        while self._waiting and self._waiting[0].start_tick < expired_tick:
            self._on_result(self._waiting.popleft().due_time, None, True)
        expired = [connection for connection, request in self._busy.items() if request.start_tick < expired_tick]
        expired += [
            connection for connection, tick in self._idle.items() if tick < self._tick - self._limits.idle_ticks
        ]
        for connection in expired:
            self.remove_connection(connection)

    def finish_request(self, connection: "_Connection", model_version: int | None, is_error: bool) -> None:
        """Take a connection's reply, and reuse the connection."""
        self._on_result(self._busy.pop(connection).due_time, model_version, is_error)
        self._idle[connection] = self._tick
        self._dispatch_requests()

    def remove_connection(self, connection: "_Connection", is_error: bool = True) -> None:
        """Close a connection, and fail its request if it has one."""
        connection.abort_connection()
        self._idle.pop(connection, None)
        if request := self._busy.pop(connection, None):
            self._on_result(request.due_time, None, is_error)
        self._dispatch_requests()

    def _dispatch_requests(self) -> None:
        while self._waiting and len(self._busy) < self._limits.connection_count:
            request = self._waiting.popleft()
            connection = self._idle.popitem()[0] if self._idle else _Connection(self, self._address)
            self._busy[connection] = request
            connection.write_request(request.data)


class _Connection(asyncio.Protocol):
    """Carries one request at a time."""

    def __init__(self, pool: RequestPool, address: tuple[str, int]) -> None:
        self._pool = pool
        self._transport: asyncio.Transport | None = None
        self._unsent = self._received = b""
        self._connecting = asyncio.create_task(self._connect(address))

    def write_request(self, data: bytes) -> None:
        if self._transport is None:
            self._unsent = data
        elif not self._transport.is_closing():  # Otherwise `connection_lost` follows.
            self._transport.write(data)

    def abort_connection(self) -> None:
        self._connecting.cancel()
        if self._transport is not None:
            self._transport.abort()

    def data_received(self, data: bytes) -> None:
        self._received += data
        head, separator, body = self._received.partition(b"\r\n\r\n")
        head = head.lower()
        content_length = _CONTENT_LENGTH.search(head)
        if not separator or not content_length or len(body) < int(content_length[1]):
            return
        self._received, model_version = b"", None
        if head.startswith(b"http/1.1 200") and (json_length := _JSON_LENGTH.search(head)):
            version, values = decode_inference_response(body, {JSON_LENGTH_HEADER: json_length[1].decode()})
            model_version = version if np.isfinite(values).all() else None
        is_error = model_version is None and not head.startswith(b"http/1.1 503")
        if b"\r\nconnection: close" in head and model_version is None:
            self._pool.remove_connection(self, is_error)
        else:
            self._pool.finish_request(self, model_version, is_error)

    def connection_lost(self, error: Exception | None) -> None:
        self._pool.remove_connection(self)

    async def _connect(self, address: tuple[str, int]) -> None:
        try:
            self._transport, _ = await asyncio.get_running_loop().create_connection(lambda: self, *address)
        except OSError:
            self._pool.remove_connection(self)
        else:
            self.write_request(self._unsent)
