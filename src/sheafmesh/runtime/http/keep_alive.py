"""Interim responses during a long request, so that neither end's timeout closes its connection."""

import asyncio
from collections.abc import Awaitable
from typing import TypeVar

from aiohttp import HttpVersion11, web

KEEP_ALIVE_SECONDS = 15.0

ResultT = TypeVar("ResultT")


def get_open_transport(request: web.Request) -> asyncio.Transport | None:
    """Return the transport of `request`, or None if its client has disconnected."""
    return request.transport if request.transport and not request.transport.is_closing() else None


async def wait_with_keep_alive(request: web.Request, awaitable: Awaitable[ResultT]) -> ResultT:
    """Return the result of `awaitable`, and send `100 Continue` every `KEEP_ALIVE_SECONDS` until then."""
    task = asyncio.ensure_future(awaitable)
    while not (await asyncio.wait([task], timeout=KEEP_ALIVE_SECONDS))[0]:
        if request.version >= HttpVersion11 and (transport := get_open_transport(request)):
            # Python's `http.client` skips only this interim status, and takes 102 as final.
            transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
    return task.result()
