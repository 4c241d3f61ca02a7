"""The Open Inference Protocol over gRPC. A request is translated to its HTTP form, so both have the same rules."""

import asyncio
import json
import logging
import secrets
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, closing
from itertools import chain
from typing import Any

import grpc
import numpy as np
from aiohttp import web

from sheafmesh.config import InputError
from sheafmesh.runtime.errors import SizeLimitError
from sheafmesh.runtime.http.bodies import BodySlot, decompress_body, guard_body_read
from sheafmesh.runtime.http.middleware import PUBLIC_ROUTES, Reply, RequestGuard
from sheafmesh.runtime.http.tensors import JSON_LENGTH_HEADER, NUMPY_TYPES
from sheafmesh.runtime.samples.batches import MAX_BODY_BYTES
from sheafmesh.runtime.server.grpc_messages import MESSAGES, parse_request
from sheafmesh.runtime.server.grpc_relay import (
    CALL_HEADER,
    DESCRIPTORS_PER_CONNECTION,
    MAX_FRAME_BYTES,
    Call,
    GrpcRelay,
)
from sheafmesh.runtime.server.inference_routes import SERVER_METADATA
from sheafmesh.runtime.server.listener import ConnectionLimits, Port
from sheafmesh.runtime.server.models import ModelRepository
from sheafmesh.runtime.server.predictions import PredictionService, Submission
from sheafmesh.runtime.tls import ServerCertificate

SERVICE_NAME = "inference.GRPCInferenceService"
SHUTDOWN_TIMEOUT_SECONDS = 0.5
# What a call may send before its handler reads it, and so before its token is checked.
STREAM_WINDOW_BYTES = 2**16
_GZIP_MAGIC = b"\x1f\x8b"
_STATUS_CODES = {
    400: grpc.StatusCode.INVALID_ARGUMENT,
    401: grpc.StatusCode.UNAUTHENTICATED,
    403: grpc.StatusCode.PERMISSION_DENIED,
    404: grpc.StatusCode.NOT_FOUND,
    408: grpc.StatusCode.DEADLINE_EXCEEDED,
    413: grpc.StatusCode.RESOURCE_EXHAUSTED,
    421: grpc.StatusCode.FAILED_PRECONDITION,
    429: grpc.StatusCode.RESOURCE_EXHAUSTED,
    503: grpc.StatusCode.UNAVAILABLE,
}


@asynccontextmanager
async def serve_grpc(
    listening_socket: socket.socket,
    certificate: ServerCertificate,
    limits: ConnectionLimits,
    guard: RequestGuard,
    models: ModelRepository,
    service: PredictionService,
) -> AsyncIterator[list[Port]]:
    """Run grpcio on an abstract Unix socket, and yield the port that relays `listening_socket` to it."""
    socket_name = f"sheafmesh-grpc-{secrets.token_hex(16)}"
    options = {
        "grpc.max_receive_message_length": -1,  # `BodySlot` refuses a message by its prefix, and counts the refusal.
        "grpc.per_message_decompression": 0,
        "grpc.max_connection_idle_ms": round(1000 * limits.idle_timeout_seconds),
        "grpc.http2.bdp_probe": 0,
        "grpc.http2.lookahead_bytes": STREAM_WINDOW_BYTES,
        "grpc.http2.max_frame_size": MAX_FRAME_BYTES,
        "grpc.server.max_pending_requests": limits.max_count,
        "grpc.server.max_pending_requests_hard_limit": limits.max_count,
    }
    logging.getLogger("grpc._cython.cygrpc").addFilter(_filter_grpc_log)
    with closing(relay := GrpcRelay(socket_name, limits)):
        handlers = _Methods(relay, guard, models, service).list_handlers()
        server = grpc.aio.server(
            handlers=[grpc.method_handlers_generic_handler(SERVICE_NAME, handlers)], options=list(options.items())
        )
        server.add_insecure_port(f"unix-abstract:{socket_name}")
        await server.start()
        try:
            callbacks = relay.create_protocol, certificate.get_context, relay.list_active_descriptors
            yield [Port(listening_socket, *callbacks, DESCRIPTORS_PER_CONNECTION)]
        finally:
            await server.stop(SHUTDOWN_TIMEOUT_SECONDS)


def _filter_grpc_log(record: logging.LogRecord) -> bool:
    """Drop grpcio's tracebacks of single calls. They quote metadata such as the token, and have no rate limit."""
    return not record.exc_info


class _Methods:
    """Each method returns the fields of its response."""

    def __init__(
        self, relay: GrpcRelay, guard: RequestGuard, models: ModelRepository, service: PredictionService
    ) -> None:
        self._relay, self._guard, self._models, self._service = relay, guard, models, service

    def list_handlers(self) -> dict[str, Any]:
        methods = {
            "ServerLive": (self._get_liveness, "live", "Empty", "Flag"),
            "ServerReady": (self._get_readiness, "ready", "Empty", "Flag"),
            "ServerMetadata": (self._get_server_metadata, "metadata", "Empty", "ServerMetadata"),
            "ModelReady": (self._get_model_readiness, "model_ready", "ModelReference", "Flag"),
            "ModelMetadata": (self._get_model_metadata, "metadata", "ModelReference", "ModelMetadata"),
            "ModelInfer": (self._run_inference, "infer", "InferRequest", "InferResponse"),
        }
        return {name: self._build_handler(*arguments) for name, arguments in methods.items()}

    def _build_handler(
        self, method: Callable[[Any], Awaitable[dict[str, Any]]], route: str, request_type: str, response_type: str
    ) -> Any:
        async def run_method(call: Call, context: Any) -> dict[str, Any]:
            call.is_active = True
            try:
                with closing(slot := self._guard.create_body_slot(route)):
                    request = parse_request(request_type, await _read_message(call, context, slot))
                # No other task runs before the method has passed the request to a queue with limits of its own.
                return await method(request)
            finally:
                call.is_active, call.last_sent_time = False, asyncio.get_running_loop().time()

        async def handle_call(_messages: Any, context: Any) -> Any:
            start_time, status, call = time.perf_counter(), 408, None  # grpcio cancels the handler of an expired call.
            try:
                metadata = dict(context.invocation_metadata())
                if route not in PUBLIC_ROUTES:
                    self._guard.check_access(metadata)
                if (call := self._relay.calls.get(metadata.get(CALL_HEADER, ""))) is None:
                    raise web.HTTPRequestTimeout(text="the call has ended")
                # A public method has no arguments, so nothing is read without the token.
                fields = await (method(None) if route in PUBLIC_ROUTES else run_method(call, context))
                response, status = MESSAGES[response_type](**fields).SerializeToString(), 200
                return response
            except Exception as error:
                status, body, _ = self._guard.build_error_reply(route, error)
                return await context.abort(
                    _STATUS_CODES.get(status, grpc.StatusCode.INTERNAL), json.loads(body)["error"]
                )
            finally:
                has_client = call is not None and _has_client(call, context)
                self._guard.record_outcome(route, status, start_time, has_client)

        # A unary handler would start only once grpcio holds the whole message. On the wire, both are the same.
        return grpc.stream_unary_rpc_method_handler(handle_call)

    async def _get_liveness(self, request: Any) -> dict[str, Any]:
        return {"value": True}

    async def _get_readiness(self, request: Any) -> dict[str, Any]:
        return {"value": self._models.are_all_ready()}

    async def _get_server_metadata(self, request: Any) -> dict[str, Any]:
        return SERVER_METADATA | {"extensions": ["classification"]}

    async def _get_model_readiness(self, request: Any) -> dict[str, Any]:
        version = {item["name"]: item.get("version") for item in self._models.list_model_states()}.get(request.name)
        return {"value": version is not None and request.version in ("", version)}

    async def _get_model_metadata(self, request: Any) -> dict[str, Any]:
        metadata = self._models.build_metadata(request.name)
        if request.version:
            self._models.get_served_model(request.name, request.version)
        return metadata

    async def _run_inference(self, request: Any) -> dict[str, Any]:
        results: asyncio.Queue[Reply | BaseException] = asyncio.Queue(1)
        body, json_length = _convert_request(request)
        version = request.model_version or None
        self._service.submit_request(Submission(request.model_name, body, json_length, results.put_nowait, version))
        if not isinstance(result := await results.get(), Reply):
            raise result
        return _convert_reply(result)


def _has_client(call: Call, context: Any) -> bool:
    return call.is_open and context.time_remaining() != 0


def _verify_call(call: Call, context: Any) -> None:
    if not _has_client(call, context):
        raise web.HTTPRequestTimeout(text="the call has expired or was cancelled within its message")


async def _read_message(call: Call, context: Any, slot: BodySlot) -> bytes:
    """Return the call's first message. Until `slot` has room for it, flow control keeps it at the client."""
    async with guard_body_read():
        try:
            is_compressed, size_bytes = await call.read_prefix()
        except EOFError:
            _verify_call(call, context)
            raise
        slot.reserve_bytes(size_bytes)
        if not isinstance(data := await context.read(), bytes):
            _verify_call(call, context)
            raise EOFError(f"the call ended within its message of {size_bytes} bytes")
        encoding = "gzip" if data.startswith(_GZIP_MAGIC) else "deflate"
        return await decompress_body(data, encoding, slot) if is_compressed else data


def _convert_parameters(entries: Any) -> dict[str, Any]:
    """Outputs are always raw, so the parameters of the binary tensor extension do not apply."""
    entries = (entry for entry in entries if not str(entry.key).startswith("binary_data"))
    return {str(entry.key): value for entry in entries for _, value in entry.value.ListFields()}


def _count_content_bytes(tensor: Any) -> int:
    value_count = sum(len(values) for _, values in tensor.contents.ListFields())
    return value_count * np.dtype(NUMPY_TYPES.get(tensor.datatype, "u1")).itemsize


def _encode_contents(tensor: Any) -> bytes:
    """An unknown datatype gives no bytes, and the decoder then names it."""
    values = chain.from_iterable(field_values for _, field_values in tensor.contents.ListFields())
    try:
        return np.fromiter(values, NUMPY_TYPES[tensor.datatype]).tobytes() if tensor.datatype in NUMPY_TYPES else b""
    except (OverflowError, ValueError) as error:
        raise InputError(f"{tensor.name!a:.80}: contents: {error}") from error


def _convert_request(request: Any) -> tuple[bytes, str]:
    """Return the HTTP body with binary tensors, and the value of its `JSON_LENGTH_HEADER`."""
    if (size_bytes := sum(map(_count_content_bytes, request.inputs))) > MAX_BODY_BYTES:
        raise SizeLimitError(f"contents of {size_bytes} bytes exceed the limit of {MAX_BODY_BYTES} bytes")
    parts = list(request.raw_input_contents or map(_encode_contents, request.inputs))
    if len(parts) != len(request.inputs):
        raise InputError(f"raw_input_contents has {len(parts)} items, but there are {len(request.inputs)} inputs")
    if request.raw_input_contents and any(tensor.contents.ListFields() for tensor in request.inputs):
        raise InputError("expected either raw_input_contents or the contents of each input, not both")
    inputs = [
        {
            "name": tensor.name,
            "datatype": tensor.datatype,
            "shape": list(tensor.shape),
            "parameters": _convert_parameters(tensor.parameters) | {"binary_data_size": len(part)},
        }
        for tensor, part in zip(request.inputs, parts, strict=True)
    ]
    header = ({"id": request.id} if request.id else {}) | {
        "inputs": inputs,
        "outputs": [
            {"name": item.name, "parameters": _convert_parameters(item.parameters)} for item in request.outputs
        ],
        "parameters": _convert_parameters(request.parameters) | {"binary_data_output": True},
    }
    json_data = json.dumps(header, default=repr).encode()  # A string that is not UTF-8 arrives as bytes.
    return b"".join([json_data, *parts]), str(len(json_data))


def _convert_reply(reply: Reply) -> dict[str, Any]:
    offset = int(dict(reply.headers)[JSON_LENGTH_HEADER])
    fields, parts = json.loads(reply.body[:offset]), []
    for output in fields["outputs"]:
        parts.append(reply.body[offset : (offset := offset + output.pop("parameters")["binary_data_size"])])
    entries = [{"key": key, "value": {type(value).__name__: value}} for key, value in fields["parameters"].items()]
    return {**fields, "parameters": entries, "raw_output_contents": parts}
