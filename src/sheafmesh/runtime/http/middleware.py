"""What every HTTP route shares: authentication, body limits, and errors as `{"error": message}`."""

import asyncio
import hmac
import logging
import time
from collections.abc import Mapping
from typing import Any, NamedTuple

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler, Middleware

from sheafmesh.config import InputError
from sheafmesh.model.failures import EncoderError
from sheafmesh.runtime.errors import OverloadError, SizeLimitError
from sheafmesh.runtime.http.metrics import NodeMetrics
from sheafmesh.runtime.http.tensors import JSON_HEADERS, Headers
from sheafmesh.runtime.samples.batches import MAX_BODY_BYTES
from sheafmesh.storage.errors import (
    SampleConflictError,
    SelectionSizeError,
    StorageError,
    StorageFullError,
    UnknownSampleError,
)

logger = logging.getLogger(__name__)

PUBLIC_ROUTES = frozenset({"live", "ready"})
BODY_TIMEOUT_SECONDS = 30.0
# At most MAX_LARGE_BODIES bodies above SMALL_BODY_BYTES, or of unknown size, are in memory at a time.
SMALL_BODY_BYTES = 256 * 2**10
MAX_LARGE_BODIES = 8
LOG_INTERVAL_SECONDS = 10.0
# Most HTTP clients accept several encodings by default. A response is compressed only if exactly one is accepted.
RESPONSE_ENCODINGS = ("gzip", "deflate")

# The first matching type decides.
_ERROR_STATUSES: Mapping[type[Exception], int] = {
    SizeLimitError: 413,
    SelectionSizeError: 413,
    InputError: 400,
    OverloadError: 429,
    UnknownSampleError: 404,
    SampleConflictError: 409,
    StorageFullError: 507,
    StorageError: 503,
    EncoderError: 500,
}


class Reply(NamedTuple):
    """A response. `headers` lacks Content-Length, and holds nothing that the client wrote."""

    status: int
    body: bytes
    headers: Headers


def convert_reply(reply: Reply) -> web.Response:
    """Return `reply` as aiohttp's response."""
    return web.Response(status=reply.status, body=reply.body, headers=reply.headers)


def build_json_response(body: Any, status: int = 200) -> web.Response:
    """Return `body` as a JSON response."""
    return web.Response(body=msgspec.json.encode(body), status=status, content_type="application/json")


async def read_body(request: web.Request) -> bytes:
    """Return the decompressed body, of at most `MAX_BODY_BYTES`."""
    try:
        if request.content.is_eof():
            return await request.read()
        return await asyncio.wait_for(request.read(), BODY_TIMEOUT_SECONDS)
    except TimeoutError:
        raise web.HTTPRequestTimeout(text=f"the body did not arrive within {BODY_TIMEOUT_SECONDS:g} s") from None
    except (web.RequestPayloadError, HttpProcessingError, ConnectionError) as error:
        raise InputError(f"cannot read the body: {' '.join(str(error).split()):.200}") from error


class RequestGuard:
    """Admits requests, and counts and logs their outcomes."""

    def __init__(self, token: str | None, metrics: NodeMetrics) -> None:
        self._token = None if token is None else token.encode()
        self.metrics = metrics
        self._large_body_count = 0
        self._next_log_times: dict[tuple[str, int], float] = {}

    def build_middleware(self) -> Middleware:
        """Return the aiohttp middleware."""

        @web.middleware
        async def guard_request(request: web.Request, handler: Handler) -> web.StreamResponse:
            start_time = time.perf_counter()
            route = request.match_info.route.name or "unknown"
            route = route.partition(".")[0]
            try:
                if route not in PUBLIC_ROUTES:
                    self._check_token(request)
                response = await self._call_handler(request, handler)
            except Exception as error:
                response = convert_reply(self.build_error_reply(route, error))
            self.metrics.record_request(route, response.status, time.perf_counter() - start_time)
            return response

        return guard_request

    def is_authorized(self, authorization: str) -> bool:
        """Return whether this value of the Authorization header gives access to all routes."""
        if self._token is None:
            return True
        scheme, _, token = authorization.partition(" ")
        return scheme.lower() == "bearer" and hmac.compare_digest(token.encode(errors="replace"), self._token)

    def _check_token(self, request: web.Request) -> None:
        if not self.is_authorized(request.headers.get("Authorization", "")):
            raise web.HTTPUnauthorized(
                text="expected the header 'Authorization: Bearer TOKEN' with the content of this node's token_file",
                headers={"WWW-Authenticate": "Bearer"},
            )

    async def _call_handler(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        size_bytes = request.content_length
        if size_bytes is not None and size_bytes > MAX_BODY_BYTES:
            raise SizeLimitError(f"Content-Length {size_bytes} exceeds the limit of {MAX_BODY_BYTES} bytes")
        is_size_unknown = request.body_exists and (size_bytes is None or "Content-Encoding" in request.headers)
        if not is_size_unknown and (size_bytes or 0) <= SMALL_BODY_BYTES:
            return await handler(request)
        if is_size_unknown and request.content.is_eof() and request.content.total_bytes <= SMALL_BODY_BYTES:
            return await handler(request)
        if self._large_body_count >= MAX_LARGE_BODIES:
            raise OverloadError(f"{MAX_LARGE_BODIES} requests with large bodies are in progress")
        self._large_body_count += 1
        try:
            return await handler(request)
        finally:
            self._large_body_count -= 1

    def build_error_reply(self, route: str, error: BaseException) -> Reply:
        """Return the response to a request that failed with `error`, and log it at a limited rate."""
        headers = dict(JSON_HEADERS)
        if isinstance(error, web.HTTPException):
            status, message = error.status, error.text or error.reason
            headers |= {name: error.headers[name] for name in ("Allow", "WWW-Authenticate") if name in error.headers}
        else:
            status = next((status for kind, status in _ERROR_STATUSES.items() if isinstance(error, kind)), 500)
            is_internal = not isinstance(error, tuple(_ERROR_STATUSES))
            message = "internal error; see the node's log" if is_internal else str(error)
        message = message.encode(errors="backslashreplace").decode()
        if time.monotonic() >= self._next_log_times.get((route, status), 0):
            self._next_log_times[route, status] = time.monotonic() + LOG_INTERVAL_SECONDS
            cause = error if status == 500 else None
            logger.warning("%s request refused with %d: %.300r", route, status, message, exc_info=cause)
        if status in (429, 503):
            headers["Retry-After"] = "1"
        return Reply(status, msgspec.json.encode({"error": message}), tuple(headers.items()))
