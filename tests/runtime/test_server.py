"""The HTTP server in this process, without a trainer."""

import asyncio
from contextlib import asynccontextmanager
from functools import partial

import uvloop
from msgspec.structs import replace

from sheafmesh.runtime.server import application
from sheafmesh.runtime.server.listener import ConnectionLimits
from tests.runtime.support import TIMEOUT_SECONDS, find_free_address
from tests.support import CONFIG


@asynccontextmanager
async def run_server():
    """Yield a function that opens a connection."""
    server, stop_request = application.Server(replace(CONFIG, http_address=find_free_address())), asyncio.Event()
    server.listening_socket.listen()
    task = asyncio.create_task(server.run_until_stopped(stop_request.wait))
    try:
        async with asyncio.timeout(TIMEOUT_SECONDS):
            yield partial(asyncio.open_connection, *server.listening_socket.getsockname())
    finally:
        stop_request.set()
        await task
        server.close()


def test_malformed_requests_are_logged_once_and_without_their_content(caplog, monkeypatch):
    monkeypatch.setattr("sheafmesh.runtime.http.middleware.LOG_INTERVAL_SECONDS", TIMEOUT_SECONDS)

    async def send_requests():
        async with run_server() as connect:
            for _ in range(5):
                reader, writer = await connect()
                writer.write(b"GET /v1/status HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer secret-value\r\r\n\r\n")
                assert b" 400 " in await reader.readline()
                writer.close()

    uvloop.run(send_requests())
    assert len(caplog.records) == 1
    assert "secret-value" not in caplog.text


def test_idle_timeout_spares_a_request_in_progress(monkeypatch):
    monkeypatch.setattr(application, "ConnectionLimits", partial(ConnectionLimits, idle_timeout_seconds=2))

    async def send_slow_request():
        async with run_server() as connect:
            reader, writer = await connect()
            writer.write(b"POST /v2/repository/index HTTP/1.1\r\nHost: node\r\nContent-Length: 2\r\n\r\n{")
            idle_reader, _idle_writer = await connect()
            assert await idle_reader.read() == b""
            assert not reader.at_eof()
            writer.write(b"}")
            assert b" 200 " in await reader.readline()
            writer.close()

    uvloop.run(send_slow_request())
