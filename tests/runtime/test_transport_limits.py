"""One table of limits for HTTP and gRPC, with stalled and abandoning clients. Afterwards every slot is free."""

import asyncio
import gzip
import resource
import socket
import zlib
from collections import Counter
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from unittest.mock import Mock, patch

import grpc
import pytest
import uvloop
from aiohttp import web

from sheafmesh.config import InputError
from sheafmesh.runtime.errors import SizeLimitError
from sheafmesh.runtime.http import bodies
from sheafmesh.runtime.http.bodies import MAX_LARGE_BODIES, SMALL_BODY_BYTES
from sheafmesh.runtime.http.middleware import Reply, RequestGuard
from sheafmesh.runtime.http.tensors import JSON_LENGTH_HEADER
from sheafmesh.runtime.samples.batches import MAX_BODY_BYTES
from sheafmesh.runtime.server import listener
from sheafmesh.runtime.server.connection import PredictionEndpoint
from sheafmesh.runtime.server.grpc_messages import MAX_FIELD_COUNT, MESSAGES, parse_request
from sheafmesh.runtime.server.grpc_service import SERVICE_NAME, serve_grpc
from sheafmesh.runtime.server.inference_routes import InferenceRoutes
from sheafmesh.runtime.server.listener import ConnectionLimits, HttpListener, Port, bind_socket
from tests.runtime.support import TIMEOUT_SECONDS

TOKEN = "0123456789abcdef"
REPLY_BODY = b'{"outputs": [], "parameters": {}}'
REPLY = Reply(200, REPLY_BODY, ((JSON_LENGTH_HEADER, str(len(REPLY_BODY))),))
MESSAGE = b"\x0a\x04beam"
DATA, HEADERS, RST_STREAM, SETTINGS, WINDOW_UPDATE = 0, 1, 3, 4, 8
# SETTINGS_INITIAL_WINDOW_SIZE = 0, with which the server can send no message.
CLOSED_WINDOW = b"\0\4\0\0\0\0"

parametrize_transport = pytest.mark.parametrize("transport", ["http", "grpc"])


def encode_frame(frame_type, flags, stream_id, payload):
    return len(payload).to_bytes(3) + bytes([frame_type, flags]) + stream_id.to_bytes(4) + payload


def encode_call(headers, data, stream_id=1, method="ModelInfer"):
    fields = {":method": "POST", ":scheme": "http", ":path": f"/{SERVICE_NAME}/{method}", ":authority": "a"}
    fields |= {"content-type": "application/grpc", "te": "trailers"} | headers
    block = b"".join(
        b"\0" + "".join(chr(len(text)) + text for text in item).encode("latin-1") for item in fields.items()
    )
    parts = (encode_frame(DATA, 0, stream_id, data[start : start + 8192]) for start in range(0, len(data), 8192))
    return encode_frame(HEADERS, 4, stream_id, block) + b"".join(parts)


def encode_preface(settings=b""):
    return (
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS, 0, 0, settings) + encode_frame(SETTINGS, 1, 0, b"")
    )


async def wait_until(predicate):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not predicate():
            await asyncio.sleep(0.01)


async def wait_for_close(reader):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        with suppress(ConnectionError):
            await reader.read()


async def wait_for_reset(reader, stream_id):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            head = await reader.readexactly(9)
            await reader.readexactly(int.from_bytes(head[:3]))
            if (head[3], int.from_bytes(head[5:])) == (RST_STREAM, stream_id):
                return


class GuardedServer:
    """Both transports with one guard. Each prediction succeeds at once, unless `service` is changed."""

    def __init__(self):
        self.statuses, self.writers = Counter(), []
        self.guard = RequestGuard(TOKEN, lambda _route, status, _seconds: self.statuses.update([status]))
        self.service = Mock(submit_request=Mock(side_effect=lambda submission: submission.callback(REPLY)))
        self.sockets = {transport: bind_socket("127.0.0.1:0") for transport in ("http", "grpc")}

    async def open_connection(self, transport, data):
        reader, writer = await asyncio.open_connection(*self.sockets[transport].getsockname())
        self.writers.append(writer)
        writer.write(data)
        return reader

    async def start_request(self, transport, body=MESSAGE, size_bytes=None, token=TOKEN, encoding=None):
        """Send `body` as the start of a request of `size_bytes`."""
        size_bytes, headers = size_bytes or len(body), {"authorization": f"Bearer {token}"}
        if transport == "grpc":
            headers |= {"grpc-encoding": encoding} if encoding else {}
            data = encode_preface() + encode_call(headers, bytes([bool(encoding)]) + size_bytes.to_bytes(4) + body)
        else:
            headers |= {"host": "a", "content-length": size_bytes} | (
                {"content-encoding": encoding} if encoding else {}
            )
            lines = ["POST /v2/models/beam/infer HTTP/1.1", *(f"{key}: {value}" for key, value in headers.items())]
            data = "\r\n".join([*lines, "", ""]).encode("latin-1") + body
        return await self.open_connection(transport, data)

    async def take_statuses(self, count):
        await wait_until(lambda: self.statuses.total() >= count)
        statuses, self.statuses = self.statuses, Counter()
        return statuses

    def count_large_bodies(self):
        return len(self.guard._large_prediction_slots)

    def close_clients(self):
        for writer in self.writers:
            writer.transport.abort()


@asynccontextmanager
async def run_server(**limit_fields):
    server, limits, certificate = GuardedServer(), ConnectionLimits(**limit_fields), Mock(get_context=lambda: None)
    application = web.Application(middlewares=[server.guard.build_middleware()])
    application.add_routes(InferenceRoutes(Mock(), server.service).list_routes())
    await (runner := web.AppRunner(application, auto_decompress=False, shutdown_timeout=0.1)).setup()
    endpoint = PredictionEndpoint(server.service, server.guard, runner.server)
    async with AsyncExitStack() as stack:
        stack.push_async_callback(runner.cleanup)
        grpc_ports = await stack.enter_async_context(
            serve_grpc(server.sockets["grpc"], certificate, limits, server.guard, Mock(), server.service)
        )
        port = Port(server.sockets["http"], endpoint.create_protocol, lambda: None, endpoint.list_active_descriptors)
        stack.enter_context(closing(HttpListener([port, *grpc_ports], limits)))
        stack.callback(server.close_clients)
        yield server
        server.close_clients()
        relay = grpc_ports[0].create_protocol.__self__
        await wait_until(
            lambda: (
                not (server.count_large_bodies() or server.guard.active_requests or endpoint.connections or relay.calls)
            )
        )


def run_scenario(scenario, **limit_fields):
    async def run_with_server():
        async with run_server(**limit_fields) as server:
            await scenario(server)

    uvloop.run(run_with_server())


@parametrize_transport
@pytest.mark.parametrize(
    ("fields", "expected_status"),
    [
        pytest.param({}, 200, id="plain"),
        pytest.param({"body": gzip.compress(MESSAGE), "encoding": "gzip"}, 200, id="gzip"),
        pytest.param({"body": zlib.compress(MESSAGE), "encoding": "deflate"}, 200, id="deflate"),
        pytest.param({"body": b"", "size_bytes": 100, "token": "wrong"}, 401, id="no token and no body"),
        pytest.param({"body": b"", "size_bytes": MAX_BODY_BYTES + 1}, 413, id="stated size"),
        pytest.param({"body": gzip.compress(bytes(MAX_BODY_BYTES + 1)), "encoding": "gzip"}, 413, id="expanded size"),
        pytest.param({"body": gzip.compress(MESSAGE)[:-9], "encoding": "gzip"}, 400, id="truncated gzip"),
    ],
)
def test_request_gets_its_status(transport, fields, expected_status):
    async def send_request(server):
        await server.start_request(transport, **fields)
        assert await server.take_statuses(1) == {expected_status: 1}

    run_scenario(send_request)


@parametrize_transport
def test_stalled_body_times_out(transport, monkeypatch):
    monkeypatch.setattr(bodies, "BODY_TIMEOUT_SECONDS", 0.1)

    async def stall_bodies(server):
        for size_bytes in (100, SMALL_BODY_BYTES + 1):
            await server.start_request(transport, size_bytes=size_bytes)
        assert await server.take_statuses(2) == {408: 2}
        assert not server.count_large_bodies()

    run_scenario(stall_bodies)


@parametrize_transport
@pytest.mark.parametrize("token", [TOKEN, "wrong"])
def test_stalled_requests_displace_no_other(transport, token):
    async def stall_requests(server):
        for _ in range(300):
            await server.start_request(transport, size_bytes=100, token=token)
        await server.start_request(transport)
        await wait_until(lambda: server.statuses[200])

    run_scenario(stall_requests)


@parametrize_transport
def test_both_transports_share_the_limit_on_large_bodies(transport):
    async def stall_large_bodies(server):
        for index in range(MAX_LARGE_BODIES):
            await server.start_request(("http", "grpc")[index % 2], size_bytes=SMALL_BODY_BYTES + 1)
        await wait_until(lambda: server.count_large_bodies() == MAX_LARGE_BODIES)
        await server.start_request(transport, size_bytes=SMALL_BODY_BYTES + 1)
        await server.start_request(transport, gzip.compress(bytes(SMALL_BODY_BYTES + 1)), encoding="gzip")
        await server.start_request(transport)
        assert await server.take_statuses(3) == {429: 2, 200: 1}

    run_scenario(stall_large_bodies)


@parametrize_transport
@pytest.mark.parametrize("encoding", [None, "gzip"])
def test_abandoned_request_is_not_counted_as_a_success(transport, encoding):
    async def abandon_request(server):
        (submit_request := server.service.submit_request).side_effect = None
        await server.start_request(transport, gzip.compress(MESSAGE) if encoding else MESSAGE, encoding=encoding)
        await wait_until(lambda: submit_request.called)
        server.close_clients()
        await server.start_request(transport, token="wrong")  # The server has then seen the earlier disconnect.
        await wait_until(lambda: server.statuses[401])
        submit_request.call_args.args[0].callback(REPLY)
        assert await server.take_statuses(2) == {401: 1, 408: 1}

    run_scenario(abandon_request)


@parametrize_transport
def test_idle_connection_is_closed_and_a_waiting_request_is_not(transport):
    async def leave_connections_idle(server):
        (submit_request := server.service.submit_request).side_effect = None
        await server.start_request(transport)
        await wait_until(lambda: submit_request.called)
        for data in (b"", encode_preface() if transport == "grpc" else b"GET /"):
            await wait_for_close(await server.open_connection(transport, data))
        submit_request.call_args.args[0].callback(REPLY)
        assert await server.take_statuses(1) == {200: 1}

    run_scenario(leave_connections_idle, idle_timeout_seconds=2)


@parametrize_transport
def test_grpc_connections_give_way_at_the_descriptor_limit(transport):
    async def fill_descriptors(server):
        with patch.object(listener, "resource", Mock(resource, getrlimit=lambda _: (48, 48))):
            readers = [await server.open_connection("grpc", b"") for _ in range(12)]
            await wait_for_close(readers[0])
            await server.start_request(transport)
            assert await server.take_statuses(1) == {200: 1}

    run_scenario(fill_descriptors, idle_timeout_seconds=1000)


@pytest.mark.parametrize("limit_fields", [{"max_count": 4}, {"idle_timeout_seconds": 2}], ids=str)
def test_grpc_call_with_an_unread_response_is_reset(limit_fields):
    async def stall_responses(server):
        calls = [encode_call({}, bytes(5), stream_id, "ServerLive") for stream_id in range(1, 11, 2)]
        reader = await server.open_connection("grpc", encode_preface(CLOSED_WINDOW) + b"".join(calls))
        reset = asyncio.ensure_future(wait_for_reset(reader, 1))
        for stream_id in range(11, 2000, 2):  # Further calls keep the connection from being idle.
            if (await asyncio.wait([reset], timeout=0.2))[0]:
                break
            server.writers[0].write(encode_call({}, bytes(5), stream_id, "ServerLive"))
        await reset

    run_scenario(stall_responses, **limit_fields)


def test_grpc_client_sends_large_messages_and_expires_calls():
    async def send_calls(server):
        async with grpc.aio.insecure_channel("{}:{}".format(*server.sockets["grpc"].getsockname())) as channel:
            method, metadata = (
                channel.unary_unary(f"/{SERVICE_NAME}/ModelInfer"),
                [("authorization", f"Bearer {TOKEN}")],
            )
            request = MESSAGES["InferRequest"](inputs=[{}], raw_input_contents=[bytes(range(256)) * 50_000])
            for compression in (grpc.Compression.NoCompression, grpc.Compression.Gzip, grpc.Compression.Deflate):
                await method(request.SerializeToString(), metadata=metadata, compression=compression)
                assert server.service.submit_request.call_args.args[0].body.endswith(request.raw_input_contents[0])
            server.service.submit_request.side_effect = None
            with pytest.raises(grpc.RpcError, match="DEADLINE_EXCEEDED"):
                await method(MESSAGE, metadata=metadata, timeout=2)
            assert await server.take_statuses(4) == {200: 3, 408: 1}

    run_scenario(send_calls)


def test_malformed_grpc_metadata_is_not_logged(caplog):
    async def send_malformed_token(server):
        await server.start_request("grpc", token=f"{TOKEN}\xa0")
        assert await server.take_statuses(1) == {401: 1}

    run_scenario(send_malformed_token)
    assert TOKEN not in caplog.text


@pytest.mark.parametrize(
    "fields",
    [
        {"inputs": [{}] * 2 * MAX_FIELD_COUNT},
        {"outputs": [{"parameters": [{}] * 2 * MAX_FIELD_COUNT}]},
        {"raw_input_contents": [b""] * 2 * MAX_FIELD_COUNT},
        {"id": "a" * 2**21},
    ],
    ids=lambda fields: next(iter(fields)),
)
def test_grpc_request_is_measured_before_it_is_parsed(fields):
    with pytest.raises(SizeLimitError, match="apart from its tensor data"):
        parse_request("InferRequest", MESSAGES["InferRequest"](**fields).SerializeToString())


def test_tensor_data_has_only_the_limit_of_the_body():
    request = MESSAGES["InferRequest"](
        inputs=[{"contents": {"fp32": [0.5] * 2**19}}], raw_input_contents=[bytes(2**21)]
    )
    data = request.SerializeToString()
    assert parse_request("InferRequest", data) == request
    with pytest.raises(InputError, match="not a valid protobuf"):
        parse_request("InferRequest", data[:-1])


def test_idle_check_survives_a_transport_that_has_lost_its_protocol():
    """uvloop clears the protocol of a TLS transport one iteration before `connection_lost`."""

    async def list_descriptors():
        endpoint = PredictionEndpoint(Mock(), RequestGuard(None, Mock()), Mock())
        endpoint.create_protocol().connection_made(Mock(get_protocol=lambda: None))
        return endpoint.list_active_descriptors()

    assert asyncio.run(list_descriptors()) == set()


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="the machine has no IPv6")
def test_ipv6_socket_accepts_ipv4_clients():
    with bind_socket("[::ffff:127.0.0.1]:0") as listening_socket:
        listening_socket.listen()
        with socket.create_connection(("127.0.0.1", listening_socket.getsockname()[1])) as connection:
            assert connection.getpeername()[1] == listening_socket.getsockname()[1]


def test_grpc_client_may_send_many_messages_within_one_round_trip():
    call_count, headers = 100, {"authorization": f"Bearer {TOKEN}"}
    message = MESSAGES["InferRequest"](model_name="beam", id="a" * 40_000).SerializeToString()
    data = b"\0" + len(message).to_bytes(4) + message

    async def send_burst(server):
        reader, window_bytes = await server.open_connection("grpc", encode_preface()), 2**16 - 1
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while window_bytes < call_count * len(data):
                head = await reader.readexactly(9)
                payload = await reader.readexactly(int.from_bytes(head[:3]))
                window_bytes += int.from_bytes(payload) if (head[3], head[5:]) == (WINDOW_UPDATE, bytes(4)) else 0
        server.writers[0].write(b"".join(encode_call(headers, data, 2 * index + 1) for index in range(call_count)))
        assert await server.take_statuses(call_count) == {200: call_count}

    run_scenario(send_burst)
