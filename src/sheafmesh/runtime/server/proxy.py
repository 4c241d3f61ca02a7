"""Passes management requests to the trainer's HTTP application. Each client's has a connection of its own."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, suppress
from http import HTTPStatus
from typing import NamedTuple

from aiohttp import HttpVersion11, web

from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.http.bodies import read_body
from sheafmesh.runtime.http.keep_alive import get_open_transport
from sheafmesh.runtime.http.tensors import KEEP_ALIVE_HEADER, RETRY_HEADER
from sheafmesh.runtime.server.channels import ConnectionQueue
from sheafmesh.runtime.server.link import TRAINER_TIMEOUT_SECONDS, open_trainer_stream, probe_trainer

MAX_PENDING_REQUESTS = 128
DISCONNECT_POLL_SECONDS = 0.1
PROBE_INTERVAL_SECONDS = 1.0
GROUP_IDLE_TIMEOUT_SECONDS = 0.25  # A trainer that stops waits for the open connections.
CHUNK_BYTES = 2**16
CLIENT_TIMEOUT_SECONDS = 75.0  # For a client that does not read its response, as for an idle connection.
_CONNECTION_HEADERS = frozenset({"Connection", "Date", "Server", "Transfer-Encoding"})
_INTERRUPTION_MESSAGE = "the node's trainer has stopped during the request, which may have taken effect"

_Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class TrainerAbsentError(web.HTTPServiceUnavailable):
    """No trainer has accepted a connection within the timeout."""


class TrainerResponse(NamedTuple):
    """A response whose body is still in `reader`."""

    status: int
    headers: dict[str, str]
    reader: asyncio.StreamReader

    async def iterate_chunks(self) -> AsyncIterator[bytes]:
        """Yield the body in parts, or raise `EOFError` if it is truncated."""
        if "Transfer-Encoding" in self.headers:
            while size_bytes := int(await self.reader.readuntil(b"\r\n"), 16):
                yield (await self.reader.readexactly(size_bytes + 2))[:-2]
        for remaining_bytes in range(int(self.headers.get("Content-Length", 0)), 0, -CHUNK_BYTES):
            yield await self.reader.readexactly(min(remaining_bytes, CHUNK_BYTES))

    async def read_body(self) -> bytes:
        """Return the whole body."""
        return b"".join([chunk async for chunk in self.iterate_chunks()])

    def create_response(self, body: bytes) -> web.Response:
        """Return a client's response with the result of `read_body`."""
        return web.Response(status=self.status, headers=self._select_headers(), body=body)

    def _select_headers(self) -> dict[str, str]:
        return {name: value for name, value in self.headers.items() if name not in _CONNECTION_HEADERS}

    async def relay_to_client(self, request: web.Request) -> web.StreamResponse:
        """Return the response to `request`. A long body is sent as it arrives."""
        response = web.StreamResponse(status=self.status, headers=self._select_headers())
        if request.method == "HEAD":
            return response
        if int(self.headers.get("Content-Length", CHUNK_BYTES)) < CHUNK_BYTES:
            return self.create_response(await self.read_body())
        try:
            await response.prepare(request)
            async for chunk in self.iterate_chunks():
                async with asyncio.timeout(CLIENT_TIMEOUT_SECONDS):
                    await response.write(chunk)
        except (OSError, EOFError):
            if request.transport:
                request.transport.abort()  # The client must not take a part for the whole.
        return response


class ManagementProxy:
    """`on_response` runs before a client gets a response, so that predictions are never behind what it says."""

    def __init__(self, queue: ConnectionQueue, on_response: Callable[[], None]) -> None:
        self._queue, self._on_response = queue, on_response
        self._slots = asyncio.Semaphore(MAX_PENDING_REQUESTS)
        self._group_stream: _Stream | None = None
        self._idle_timer: asyncio.TimerHandle | None = None

    async def forward_request(self, request: web.Request) -> web.StreamResponse:
        """Answer `request` with the trainer's response."""
        async with self.send_request(request, await read_body(request)) as response:
            return await response.relay_to_client(request)

    @asynccontextmanager
    async def send_request(
        self, request: web.Request, body: bytes, timeout_seconds: float = TRAINER_TIMEOUT_SECONDS
    ) -> AsyncIterator[TrainerResponse]:
        """Yield the trainer's response to `request` with `body`."""
        if self._slots.locked():
            raise OverloadError(f"{MAX_PENDING_REQUESTS} requests are already waiting for the trainer")
        lines = [f"{request.method} {request.rel_url.raw_path_qs} HTTP/1.1"]
        lines += [f"{KEEP_ALIVE_HEADER}: 1"] * (KEEP_ALIVE_HEADER in request.headers)
        async with self._slots, self._exchange_messages(lines, body, timeout_seconds, request) as response:
            yield response

    @asynccontextmanager
    async def _exchange_messages(
        self, lines: list[str], body: bytes, timeout_seconds: float, request: web.Request
    ) -> AsyncIterator[TrainerResponse]:
        """Send the head `lines` and `body` on a new connection, and again if a reload has refused them."""
        while True:
            reader, writer = await self._open_stream(timeout_seconds)
            with closing(writer):
                _verify_client(request)
                watchers = _close_after_client(request, writer), self._close_after_silence(writer)
                tasks = list(map(asyncio.create_task, watchers))
                try:
                    writer.writelines([_encode_head([*lines, "Connection: close"], body), body])
                    response = await _read_final_head(request, reader)
                    tasks[0].cancel()
                    if RETRY_HEADER not in response.headers:
                        self._on_response()
                        yield response
                        return
                except (ConnectionError, EOFError) as error:
                    _verify_client(request)
                    raise web.HTTPServiceUnavailable(text=_INTERRUPTION_MESSAGE) from error
                finally:
                    for task in tasks:
                        task.cancel()

    async def send_group(self, path: str, body: bytes) -> tuple[TrainerResponse, bytes]:
        """Return the response to a POST on behalf of several clients, and its body. Calls must not overlap.

        They share one connection, since opening one takes as long as a write to the disk.
        """
        if self._idle_timer:
            self._idle_timer.cancel()
        while True:
            if self._group_stream is None or self._group_stream[0].at_eof() or self._group_stream[1].is_closing():
                self.close()
                self._group_stream = await self._open_stream(TRAINER_TIMEOUT_SECONDS)
            (reader, writer), is_reusable = self._group_stream, False
            watcher = asyncio.create_task(self._close_after_silence(writer))
            try:
                writer.writelines([_encode_head([f"POST {path} HTTP/1.1"], body), body])
                response = await _read_final_head(None, reader)
                response_body = await response.read_body()
                is_reusable = response.status == HTTPStatus.OK  # The trainer may close it after an error.
            except (ConnectionError, EOFError) as error:
                error_type = TrainerAbsentError if watcher.done() else web.HTTPServiceUnavailable
                raise error_type(text=_INTERRUPTION_MESSAGE) from error
            finally:
                watcher.cancel()
                if not is_reusable:
                    self.close()
            if RETRY_HEADER not in response.headers:
                self._idle_timer = asyncio.get_running_loop().call_later(GROUP_IDLE_TIMEOUT_SECONDS, self.close)
                self._on_response()
                return response, response_body

    def close(self) -> None:
        """Close the connection of `send_group`."""
        if self._group_stream is not None:
            self._group_stream[1].close()
            self._group_stream = None

    async def _open_stream(self, timeout_seconds: float) -> _Stream:
        try:
            async with asyncio.timeout(timeout_seconds):
                return await open_trainer_stream(self._queue)
        except (OSError, EOFError) as error:
            raise TrainerAbsentError(text="the node's trainer is starting or has stopped") from error

    async def _close_after_silence(self, writer: asyncio.StreamWriter) -> None:
        """A request may take any time while the trainer's event loop runs, but not while it is paused or hangs."""
        with suppress(TimeoutError):
            async with asyncio.timeout(TRAINER_TIMEOUT_SECONDS) as timeout:
                while True:
                    await asyncio.sleep(PROBE_INTERVAL_SECONDS)
                    with suppress(OSError, EOFError):
                        await probe_trainer(self._queue)
                        timeout.reschedule(asyncio.get_running_loop().time() + TRAINER_TIMEOUT_SECONDS)
        writer.transport.abort()


def _encode_head(lines: list[str], body: bytes) -> bytes:
    fields = "Host: trainer", f"Content-Length: {len(body)}"
    return "\r\n".join([*lines, *fields, "", ""]).encode(errors="surrogateescape")


def _verify_client(request: web.Request) -> None:
    if get_open_transport(request) is None:
        raise web.HTTPRequestTimeout(text="the client has disconnected before the response")


async def _close_after_client(request: web.Request, writer: asyncio.StreamWriter) -> None:
    """Pass the client's disconnection to the trainer."""
    while get_open_transport(request):
        await asyncio.sleep(DISCONNECT_POLL_SECONDS)
    writer.transport.abort()


async def _read_final_head(request: web.Request | None, reader: asyncio.StreamReader) -> TrainerResponse:
    """Pass interim responses to the client."""
    while (head := await reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 100"):
        if request is not None and request.version >= HttpVersion11 and (transport := get_open_transport(request)):
            transport.write(head)
    status_line, *lines = head.decode().strip().split("\r\n")
    return TrainerResponse(int(status_line.split()[1]), dict(line.split(": ", 1) for line in lines), reader)
