"""Request bodies. Only an admitted request's body is decompressed, and only up to the size limit."""

import asyncio
import gzip
import io
import zlib
from collections.abc import Callable

from aiohttp import web
from aiohttp.http import HttpProcessingError

from sheafmesh.config import InputError
from sheafmesh.runtime.errors import SizeLimitError
from sheafmesh.runtime.samples.batches import MAX_BODY_BYTES

BODY_TIMEOUT_SECONDS = 30.0
SMALL_BODY_BYTES = 256 * 2**10
# Counts the request among those with over `SMALL_BODY_BYTES`, or raises `OverloadError`. It is idempotent.
RESERVE_LARGE_BODY: web.RequestKey[Callable[[], None]] = web.RequestKey("reserve_large_body")
# Ends that, once a queue with limits of its own has the request.
RELEASE_LARGE_BODY: web.RequestKey[Callable[[], None]] = web.RequestKey("release_large_body")


def check_body_size(request: web.Request, size_bytes: int) -> None:
    """Raise unless the node can hold a body of at least `size_bytes` now."""
    if size_bytes > MAX_BODY_BYTES:
        raise SizeLimitError(f"a body of {size_bytes} bytes or more exceeds the limit of {MAX_BODY_BYTES} bytes")
    if size_bytes > SMALL_BODY_BYTES:
        request[RESERVE_LARGE_BODY]()


async def read_body(request: web.Request) -> bytes:
    """Return the complete, decompressed body, of at most `MAX_BODY_BYTES`."""
    encoding = request.headers.get("Content-Encoding", "").lower()
    try:
        async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
            data = bytearray()
            async for chunk in request.content.iter_any():
                data += chunk
                check_body_size(request, len(data))
        if encoding not in ("gzip", "deflate") or (not request.body_exists and request.content_length is None):
            return bytes(data)
        body = _decompress(data, encoding, SMALL_BODY_BYTES) if len(data) <= SMALL_BODY_BYTES else None
        if body is None or len(body) > SMALL_BODY_BYTES:
            request[RESERVE_LARGE_BODY]()
            body = await asyncio.to_thread(_decompress, data, encoding, MAX_BODY_BYTES)
    except TimeoutError:
        raise web.HTTPRequestTimeout(text=f"the body did not arrive within {BODY_TIMEOUT_SECONDS:g} s") from None
    except (web.RequestPayloadError, HttpProcessingError, OSError, EOFError, zlib.error) as error:
        raise InputError(f"cannot read the body: {' '.join(str(error).split()):.200}") from error
    check_body_size(request, len(body))
    return body


def _decompress(data: bytearray, encoding: str, max_bytes: int) -> bytes:
    """Return the content of a complete stream, or its first `max_bytes` + 1 bytes."""
    if not data:
        raise EOFError(f"the {encoding} stream is empty")
    if encoding == "gzip":
        return gzip.GzipFile(fileobj=io.BytesIO(data)).read(max_bytes + 1)
    # Some clients omit the zlib wrapper (RFC 9110, 8.4.1.2).
    decompressor = zlib.decompressobj(zlib.MAX_WBITS if data[0] & 0xF == zlib.DEFLATED else -zlib.MAX_WBITS)
    content = decompressor.decompress(data, max_bytes + 1)
    if len(content) <= max_bytes and (not decompressor.eof or decompressor.unused_data):
        raise EOFError("the deflate stream does not end with the body")
    return content
