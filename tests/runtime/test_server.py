"""The HTTP server in this process, on a mock of the node."""

import asyncio
from concurrent.futures import Future
from contextlib import asynccontextmanager
from functools import partial
from threading import current_thread
from unittest.mock import MagicMock, Mock

import uvloop

from sheafmesh.runtime.http import batching, server
from sheafmesh.runtime.http.listener import ConnectionLimits, open_listening_socket
from tests.runtime.support import TIMEOUT_SECONDS, find_free_address
from tests.support import CONFIG


@asynccontextmanager
async def serve_mock_node():
    """Yield a function that opens a connection."""
    listening_socket, stop_request = open_listening_socket(find_free_address()), Future()
    http_server = server.HttpServer(Mock(config=CONFIG), None, None)
    task = asyncio.create_task(http_server.run_until_stopped(listening_socket, stop_request))
    try:
        async with asyncio.timeout(TIMEOUT_SECONDS):
            yield partial(asyncio.open_connection, *listening_socket.getsockname())
    finally:
        stop_request.set_result(None)
        await task


def test_malformed_requests_are_logged_once_and_without_their_content(caplog, monkeypatch):
    monkeypatch.setattr("sheafmesh.runtime.http.middleware.LOG_INTERVAL_SECONDS", TIMEOUT_SECONDS)

    async def send_requests():
        async with serve_mock_node() as connect:
            for _ in range(5):
                reader, writer = await connect()
                writer.write(b"GET /v1/status HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer secret-value\r\r\n\r\n")
                assert b" 400 " in await reader.readline()
                writer.close()

    uvloop.run(send_requests())
    assert len(caplog.records) == 1
    assert "secret-value" not in caplog.text


def test_idle_timeout_spares_a_request_in_progress(monkeypatch):
    monkeypatch.setattr(server, "ConnectionLimits", partial(ConnectionLimits, idle_timeout_seconds=2))

    async def send_slow_request():
        async with serve_mock_node() as connect:
            reader, writer = await connect()
            writer.write(b"PUT /v1/peers HTTP/1.1\r\nHost: node\r\nContent-Length: 2\r\n\r\n{")
            idle_reader, _idle_writer = await connect()
            assert await idle_reader.read() == b""
            assert not reader.at_eof()
            writer.write(b"}")
            assert b" 400 " in await reader.readline()
            writer.close()

    uvloop.run(send_slow_request())


def test_large_response_is_encoded_outside_the_event_loop(monkeypatch):
    predictor = MagicMock()
    predictor.select_predictor.return_value = predictor, {}
    predictor.get_row_cost.return_value.flops = 1.0
    monkeypatch.setattr(batching, "Predictor", Mock(return_value=predictor))

    async def find_encoding_thread():
        result, request = asyncio.Future(), Mock(row_count=batching.MAX_INLINE_ROWS + 1)
        batching.PredictionBatcher(CONFIG).submit_request(
            Mock(), request, result.set_result, lambda _: current_thread()
        )
        return await result

    assert uvloop.run(find_encoding_thread()).name.startswith("prediction")
