"""The Open Inference Protocol over gRPC. A request is translated to its HTTP form, so both have the same rules."""

import asyncio
import json
import secrets
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, closing, suppress
from pathlib import Path
from typing import Any

import grpc
import numpy as np
from google.protobuf.message import DecodeError

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.runtime.http.middleware import PUBLIC_ROUTES, Reply, RequestGuard
from sheafmesh.runtime.http.tensors import JSON_LENGTH_HEADER, NUMPY_TYPES
from sheafmesh.runtime.samples.batches import MAX_BODY_BYTES
from sheafmesh.runtime.server.batching import MAX_PENDING_REQUESTS
from sheafmesh.runtime.server.grpc_messages import MESSAGES
from sheafmesh.runtime.server.inference_routes import SERVER_METADATA
from sheafmesh.runtime.server.listener import BACKLOG
from sheafmesh.runtime.server.models import ModelRepository
from sheafmesh.runtime.server.predictions import PredictionService, Submission
from sheafmesh.runtime.tls import ServerCertificate

SERVICE_NAME = "inference.GRPCInferenceService"
SHUTDOWN_TIMEOUT_SECONDS = 0.5
RELAY_CHUNK_BYTES = 2**18
_STATUS_CODES = {
    400: grpc.StatusCode.INVALID_ARGUMENT,
    401: grpc.StatusCode.UNAUTHENTICATED,
    403: grpc.StatusCode.PERMISSION_DENIED,
    404: grpc.StatusCode.NOT_FOUND,
    413: grpc.StatusCode.RESOURCE_EXHAUSTED,
    421: grpc.StatusCode.FAILED_PRECONDITION,
    429: grpc.StatusCode.RESOURCE_EXHAUSTED,
    503: grpc.StatusCode.UNAVAILABLE,
}


@asynccontextmanager
async def serve_grpc(
    listening_socket: socket.socket,
    config: NodeConfig,
    certificate: ServerCertificate,
    guard: RequestGuard,
    models: ModelRepository,
    service: PredictionService,
) -> AsyncIterator[None]:
    """Serve the connections of `listening_socket` for the duration of the context.

    grpcio cannot adopt a socket, and a port of its own would refuse connections between two server processes. So it
    listens on an abstract Unix socket, to which each connection is relayed with its TLS intact.
    """
    socket_name = f"sheafmesh-grpc-{secrets.token_hex(16)}"

    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, asyncio.CancelledError):
            (connection := socket.socket(socket.AF_UNIX)).setblocking(False)
            connection.connect(f"\0{socket_name}")  # uvloop cannot connect to an abstract name.
            grpc_reader, grpc_writer = await asyncio.open_unix_connection(sock=connection)
            await asyncio.gather(_copy_stream(reader, grpc_writer), _copy_stream(grpc_reader, writer))

    server = grpc.aio.server(
        handlers=[grpc.method_handlers_generic_handler(SERVICE_NAME, _Methods(guard, models, service).list_handlers())],
        options=[("grpc.max_receive_message_length", MAX_BODY_BYTES)],
        maximum_concurrent_rpcs=MAX_PENDING_REQUESTS,
    )
    if config.tls:
        server.add_secure_port(f"unix-abstract:{socket_name}", _create_credentials(config, certificate))
    else:
        server.add_insecure_port(f"unix-abstract:{socket_name}")
    await server.start()
    try:
        with closing(await asyncio.start_server(relay_connection, sock=listening_socket, backlog=BACKLOG)):
            yield
    finally:
        await server.stop(SHUTDOWN_TIMEOUT_SECONDS)


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(OSError):
        while (data := await reader.read(RELAY_CHUNK_BYTES)) and not writer.is_closing():
            writer.write(data)
            await writer.drain()


def _create_credentials(config: NodeConfig, certificate: ServerCertificate) -> Any:
    """The files are read again whenever `certificate` has accepted a change of them."""
    loaded_context = None

    def read_changed_files() -> Any:
        nonlocal loaded_context
        if config.tls is None or (context := certificate.get_context()) is loaded_context:
            return None
        loaded_context, paths = context, (config.tls.key_file, config.tls.certificate_file)
        return grpc.ssl_server_certificate_configuration([tuple(Path(path).read_bytes() for path in paths)])

    return grpc.dynamic_ssl_server_credentials(read_changed_files(), read_changed_files)


class _Methods:
    """Each method returns the fields of its response."""

    def __init__(self, guard: RequestGuard, models: ModelRepository, service: PredictionService) -> None:
        self._guard, self._models, self._service = guard, models, service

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
        async def handle_call(data: bytes, context: Any) -> Any:
            start_time, status = time.perf_counter(), 200
            try:
                if route not in PUBLIC_ROUTES:
                    self._guard.check_access(dict(context.invocation_metadata()))
                return MESSAGES[response_type](**await method(_parse_message(request_type, data))).SerializeToString()
            except Exception as error:
                status, body, _ = self._guard.build_error_reply(route, error)
                return await context.abort(
                    _STATUS_CODES.get(status, grpc.StatusCode.INTERNAL), json.loads(body)["error"]
                )
            finally:
                self._guard.record_request(route, status, time.perf_counter() - start_time)

        return grpc.unary_unary_rpc_method_handler(handle_call)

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


def _parse_message(message_type: str, data: bytes) -> Any:
    try:
        return MESSAGES[message_type].FromString(data)
    except DecodeError as error:
        raise InputError(f"the request is not a valid protobuf message: {error}") from error


def _convert_parameters(entries: Any) -> dict[str, Any]:
    """Outputs are always raw, so the parameters of the binary tensor extension do not apply."""
    entries = (entry for entry in entries if not str(entry.key).startswith("binary_data"))
    return {str(entry.key): value for entry in entries for _, value in entry.value.ListFields()}


def _encode_contents(tensor: Any) -> bytes:
    """An unknown datatype gives no bytes, and the decoder then names it."""
    values = [value for _, field_values in tensor.contents.ListFields() for value in field_values]
    try:
        return np.array(values, NUMPY_TYPES[tensor.datatype]).tobytes() if tensor.datatype in NUMPY_TYPES else b""
    except (OverflowError, ValueError) as error:
        raise InputError(f"{tensor.name!a:.80}: contents: {error}") from error


def _convert_request(request: Any) -> tuple[bytes, str]:
    """Return the HTTP body with binary tensors, and the value of its `JSON_LENGTH_HEADER`."""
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
