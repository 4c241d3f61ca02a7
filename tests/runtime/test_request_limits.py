"""The limits on requests in progress, with handlers that wait until all requests have started."""

import asyncio
from collections import Counter
from unittest import mock

from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from sheafmesh.runtime.http.api import MAX_PENDING_WRITES, ManagementRoutes
from sheafmesh.runtime.http.bodies import MAX_LARGE_BODIES, SMALL_BODY_BYTES
from sheafmesh.runtime.http.middleware import RequestGuard
from sheafmesh.runtime.http.sample_routes import SampleRoutes
from tests.support import CONFIG

EXCESS_COUNT = 3


def count_burst_statuses(handler, request_count, body_bytes):
    """Return the statuses of two successive bursts, each of `request_count` concurrent requests."""
    guard_request = RequestGuard(None, mock.Mock()).build_middleware()

    def create_request():
        request = make_mocked_request("POST", "/", {"Content-Length": str(body_bytes)})
        request.match_info.route.name = "samples"
        return request

    async def send_bursts():
        bursts = ([guard_request(create_request(), handler) for _ in range(request_count)] for _ in range(2))
        return [Counter(response.status for response in await asyncio.gather(*burst)) for burst in bursts]

    return asyncio.run(send_bursts())


async def answer_after_one_iteration(request):
    await asyncio.sleep(0)
    return web.Response()


def test_large_bodies_past_the_limit_get_429_and_small_ones_do_not():
    request_count = MAX_LARGE_BODIES + EXCESS_COUNT
    large, small = (
        count_burst_statuses(answer_after_one_iteration, request_count, SMALL_BODY_BYTES + excess) for excess in (1, 0)
    )
    assert large == [{200: MAX_LARGE_BODIES, 429: EXCESS_COUNT}] * 2
    assert small == [{200: request_count}] * 2


def test_writes_past_the_limit_get_429():
    async def discard_write(coroutine):
        coroutine.close()
        await asyncio.sleep(0)

    driver = mock.Mock(run_on_node_loop=discard_write, config=CONFIG)
    routes = SampleRoutes(driver, ManagementRoutes(driver, mock.Mock(), mock.Mock()).get_write_slot)
    with mock.patch("sheafmesh.runtime.http.sample_routes.read_body", mock.AsyncMock(return_value=b"")):
        statuses = count_burst_statuses(routes.add_samples, MAX_PENDING_WRITES + EXCESS_COUNT, 1)
    assert statuses == [{200: MAX_PENDING_WRITES, 429: EXCESS_COUNT}] * 2
