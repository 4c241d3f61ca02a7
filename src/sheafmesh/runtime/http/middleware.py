"""What every HTTP route shares: authentication, body limits, and errors as `{"error": message}`."""

import hmac
import logging
import re
import time
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler, Middleware

from sheafmesh.config import InputError, is_loopback_host
from sheafmesh.runtime.errors import (
    ConflictError,
    MisdirectedRequestError,
    OverloadError,
    PredictionError,
    SizeLimitError,
)
from sheafmesh.runtime.http.bodies import BODY_SLOT, BodySlot
from sheafmesh.runtime.http.local_users import check_client_user
from sheafmesh.runtime.http.tensors import JSON_HEADERS, NODE_HEADER, Headers
from sheafmesh.runtime.samples.batches import MAX_BODY_BYTES
from sheafmesh.storage.errors import (
    AmbiguousSampleError,
    SampleConflictError,
    SelectionSizeError,
    StorageError,
    StorageFullError,
    UnknownSampleError,
)

logger = logging.getLogger(__name__)

PUBLIC_ROUTES = frozenset({"live", "ready"})
LOG_INTERVAL_SECONDS = 10.0
# Most HTTP clients accept several encodings by default. A response is compressed only if exactly one is accepted.
RESPONSE_ENCODINGS = ("gzip", "deflate")

# The first matching type decides.
_ERROR_STATUSES: Mapping[type[Exception], int] = {
    ConflictError: 409,
    SizeLimitError: 413,
    SelectionSizeError: 413,
    MisdirectedRequestError: 421,
    InputError: 400,
    OverloadError: 429,
    UnknownSampleError: 404,
    SampleConflictError: 409,
    AmbiguousSampleError: 409,
    StorageFullError: 507,
    StorageError: 503,
    PredictionError: 500,
}

# Takes the route, the status and the duration in seconds.
RequestRecorder = Callable[[str, int, float], None]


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


def _is_local_host(authority: str) -> bool:
    """Return whether the author of a web page cannot own the host: an IP address, or a name outside the public DNS."""
    host = re.sub(r":[0-9]*\Z", "", authority.lower())
    return re.fullmatch(r"[0-9.]+|\[.*\]|[^.]*|(.*\.)?localhost(\.localdomain)?\.?", host) is not None


def _is_open_to_local_users(request: web.Request, route: str) -> bool:
    """Return whether the request neither reads samples nor changes the node."""
    return route in ("infer", "metadata") or (request.method in ("GET", "HEAD") and route != "samples_read")


def _is_loopback_origin(origin: str) -> bool:
    match = re.fullmatch(r"https?://\[?(.*?)\]?(:[0-9]+)?", origin)
    return match is not None and is_loopback_host(match[1])


class RequestGuard:
    """Admits requests, and counts and logs their outcomes. `node_header` is this node's value of `NODE_HEADER`."""

    def __init__(
        self,
        token: str | None,
        record_request: RequestRecorder,
        node_header: str = "",
        max_body_bytes: float = MAX_BODY_BYTES,
    ) -> None:
        self._node_header, self._max_body_bytes = node_header, max_body_bytes
        self._token = None if token is None else token.encode()
        self._record_request = record_request
        # Of the admitted requests that await their response, by `id`.
        self.active_requests: dict[int, web.Request] = {}
        self._large_prediction_slots: set[BodySlot] = set()
        self._other_large_slots: set[BodySlot] = set()
        self._next_log_times: dict[tuple[str, int], float] = {}

    def build_middleware(self, checks_users: bool = False) -> Middleware:
        """Return the aiohttp middleware. With `checks_users` and no token, other local users get only what is open."""

        @web.middleware
        async def guard_request(request: web.Request, handler: Handler) -> web.StreamResponse:
            start_time = time.perf_counter()
            route = request.match_info.route.name or "unknown"
            route = route.partition(".")[0]
            try:
                if route not in PUBLIC_ROUTES:
                    self.check_access(request.headers)
                if checks_users and self._token is None and not _is_open_to_local_users(request, route):
                    check_client_user(request)
                response = await self._call_handler(request, route, handler)
            except Exception as error:
                response = convert_reply(self.build_error_reply(route, error))
            has_client = response.prepared or request.transport is not None
            self.record_outcome(route, response.status, start_time, has_client)
            return response

        return guard_request

    def check_access(self, headers: Mapping[str, str]) -> None:
        """Raise unless `headers`, which are looked up in lower case, give access to all routes."""
        if self._token is not None:
            scheme, _, token = headers.get("authorization", "").partition(" ")
            if scheme.lower() != "bearer" or not hmac.compare_digest(token.encode(errors="replace"), self._token):
                raise web.HTTPUnauthorized(
                    text="expected the header 'Authorization: Bearer TOKEN' with the content of this node's token_file",
                    headers={"WWW-Authenticate": "Bearer"},
                )
        else:
            # A browser on this machine sends the requests of any web page.
            for name, is_allowed in (("host", _is_local_host), ("origin", _is_loopback_origin)):
                if name in headers and not is_allowed(headers[name]):
                    raise web.HTTPForbidden(
                        text=f"{name.title()} {headers[name]!a:.80} is not local, and this node has no token_file"
                    )
        if (expected := headers.get(NODE_HEADER.lower(), self._node_header)) != self._node_header:
            node_id, expected_id = (value.partition(" ")[0] for value in (self._node_header, expected))
            raise MisdirectedRequestError(
                f"this is node {node_id!r}, but the configuration is for node {expected_id!a:.80}"
                + " of another fleet" * (node_id == expected_id)
            )

    def create_body_slot(self, route: str) -> BodySlot:
        """Return the slot for the body of an admitted request. The caller must close it."""
        large_slots = self._large_prediction_slots if route == "infer" else self._other_large_slots
        return BodySlot(large_slots, self._max_body_bytes)

    def record_outcome(self, route: str, status: int, start_time: float, has_client: bool) -> None:
        """Count a request that began at the `perf_counter` `start_time`. An answer without a client counts as 408."""
        self._record_request(route, status if has_client or status >= 400 else 408, time.perf_counter() - start_time)

    async def _call_handler(self, request: web.Request, route: str, handler: Handler) -> web.StreamResponse:
        request[BODY_SLOT] = slot = self.create_body_slot(route)
        self.active_requests[id(request)] = request
        try:
            slot.reserve_bytes(request.content_length or 0)
            return await handler(request)
        finally:
            del self.active_requests[id(request)]
            slot.close()

    def filter_server_log(self, record: logging.LogRecord) -> bool:
        """Replace aiohttp's traceback for malformed HTTP, which quotes the request and so may hold the token."""
        error = record.exc_info[1] if record.exc_info else None
        if isinstance(error, HttpProcessingError | web.RequestPayloadError):
            self._log_refusal("unknown", 400, f"malformed HTTP ({type(error).__name__})")
            return False
        return True

    def _log_refusal(self, route: str, status: int, message: str, cause: BaseException | None = None) -> None:
        if time.monotonic() >= self._next_log_times.get((route, status), 0):
            self._next_log_times[route, status] = time.monotonic() + LOG_INTERVAL_SECONDS
            logger.warning("%s request refused with %d: %.300r", route, status, message, exc_info=cause)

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
        self._log_refusal(route, status, message, error if status == 500 else None)
        if status in (429, 503):
            headers["Retry-After"] = "1"
        return Reply(status, msgspec.json.encode({"error": message}), tuple(headers.items()))
