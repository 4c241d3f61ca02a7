"""Request bodies. Only an admitted request's body is decompressed, and only up to the size limit."""

import asyncio
import gzip
import io
import zlib
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from aiohttp import web
from aiohttp.http import HttpProcessingError

from sheafmesh.config import InputError
from sheafmesh.runtime.errors import OverloadError, SizeLimitError
from sheafmesh.runtime.samples.batches import MAX_BODY_BYTES

BODY_TIMEOUT_SECONDS = 30.0
SMALL_BODY_BYTES = 256 * 2**10
MAX_LARGE_BODIES = 8  # For predictions, and separately for the other routes, which wait for the trainer.


class BodySlot:
    """One request's claim on `large_slots`, the requests with over `SMALL_BODY_BYTES`, over HTTP or gRPC."""

    def __init__(self, large_slots: "set[BodySlot]", max_bytes: float = MAX_BODY_BYTES) -> None:
        self._large_slots, self._max_bytes = large_slots, max_bytes

    def reserve_bytes(self, size_bytes: int) -> None:
        """Raise unless the node can hold a body of at least `size_bytes` now."""
        if size_bytes > self._max_bytes:
            raise SizeLimitError(f"a body of {size_bytes} bytes or more exceeds the limit of {self._max_bytes} bytes")
        if size_bytes > SMALL_BODY_BYTES:
            if len(self._large_slots - {self}) >= MAX_LARGE_BODIES:
                raise OverloadError(f"{MAX_LARGE_BODIES} requests with large bodies are in progress")
            self._large_slots.add(self)

    def close(self) -> None:
        """End the claim, at the latest once a queue with limits of its own has the request."""
        self._large_slots.discard(self)


BODY_SLOT: web.RequestKey[BodySlot] = web.RequestKey("body_slot")


@asynccontextmanager
async def guard_body_read() -> AsyncIterator[None]:
    """Limit the duration of the context, and turn the errors of a transport or a decompression into refusals."""
    try:
        async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
            yield
    except TimeoutError:
        raise web.HTTPRequestTimeout(text=f"the body did not arrive within {BODY_TIMEOUT_SECONDS:g} s") from None
    except (web.RequestPayloadError, HttpProcessingError, OSError, EOFError, zlib.error) as error:
        raise InputError(f"cannot read the body: {' '.join(str(error).split()):.200}") from error


async def read_body(request: web.Request) -> bytes:
    """Return the complete, decompressed body, within the limit of its `BODY_SLOT`."""
    encoding, data = request.headers.get("Content-Encoding", "").lower(), bytearray()
    async with guard_body_read():
        async for chunk in request.content.iter_any():
            data += chunk
            request[BODY_SLOT].reserve_bytes(len(data))
        if encoding not in ("gzip", "deflate") or (not request.body_exists and request.content_length is None):
            return bytes(data)
        return await decompress_body(data, encoding, request[BODY_SLOT])


async def decompress_body(data: bytes | bytearray, encoding: str, slot: BodySlot) -> bytes:
    """Return the content of `data`, for which `slot` then has room. Call it within `guard_body_read`."""
    body = _decompress(data, encoding, SMALL_BODY_BYTES) if len(data) <= SMALL_BODY_BYTES else None
    if body is None or len(body) > SMALL_BODY_BYTES:
        slot.reserve_bytes(SMALL_BODY_BYTES + 1)
        body = await asyncio.to_thread(_decompress, data, encoding, MAX_BODY_BYTES)
    slot.reserve_bytes(len(body))
    return body


def _decompress(data: bytes | bytearray, encoding: str, max_bytes: int) -> bytes:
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
