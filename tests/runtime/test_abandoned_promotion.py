"""A change of the served model may wait for longer than a client's timeout."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.http.model_routes import MAX_PENDING_CHANGES, ModelRoutes


def create_routes(**methods):
    return ModelRoutes(
        Mock(run_on_node_loop=lambda coroutine: coroutine, **methods),
        asyncio.Semaphore,
        AsyncMock(end_overlap=Mock()),
    )


def create_request(headers=None):
    return make_mocked_request("POST", "/", headers, transport=Mock(is_closing=Mock(return_value=False)))


def test_promotion_is_not_applied_after_its_client_has_disconnected():
    request, finish_rollout = create_request(), AsyncMock(return_value=None)

    async def wait_until_promotable():
        request.transport.is_closing.return_value = True

    routes = create_routes(wait_until_promotable=wait_until_promotable, finish_rollout=finish_rollout)
    with pytest.raises(web.HTTPConflict):
        asyncio.run(routes.finish_rollout(request))

    finish_rollout.assert_not_called()


@pytest.mark.parametrize(
    ("route", "slow_method"),
    [
        ("finish_rollout", "wait_until_promotable"),
        ("finish_rollout", "finish_rollout"),
        ("pin_model", "pin_model"),
        ("remove_pin", "remove_pin"),
    ],
)
@pytest.mark.parametrize("headers", [{"Sheafmesh-Keep-Alive": "true"}, {}])
def test_waiting_change_sends_interim_responses(monkeypatch, route, slow_method, headers):
    request, wait = create_request(headers), asyncio.wait
    monkeypatch.setattr(asyncio, "wait", lambda tasks, timeout: wait(tasks, timeout=0))
    monkeypatch.setattr("sheafmesh.runtime.http.model_routes.read_body", AsyncMock(return_value=b""))
    results = {"wait_until_promotable": None, "finish_rollout": None, "pin_model": 1, "remove_pin": None}

    async def return_slowly(*_):
        for _ in range(20):
            await asyncio.sleep(0)
        return results[slow_method]

    methods = {name: AsyncMock(return_value=result) for name, result in results.items()} | {slow_method: return_slowly}
    response = asyncio.run(getattr(create_routes(**methods), route)(request))

    assert response.status == 200
    if headers:
        request.transport.write.assert_called_with(b"HTTP/1.1 100 Continue\r\n\r\n")
    else:
        request.transport.write.assert_not_called()


def test_abandoned_changes_are_dropped_and_waiting_ones_have_a_limit():
    async def abandon_changes():
        remove_pin = AsyncMock(side_effect=(is_committed := asyncio.Event()).wait)
        routes, requests = create_routes(remove_pin=remove_pin), [create_request() for _ in range(MAX_PENDING_CHANGES)]
        results = asyncio.gather(*map(routes.remove_pin, requests), return_exceptions=True)
        await asyncio.sleep(0)
        with pytest.raises(OverloadError):
            await asyncio.wait_for(routes.remove_pin(create_request()), 10)
        for request in requests[:-1]:
            request.transport.is_closing.return_value = True
        is_committed.set()
        assert [result.status for result in await results] == [200, *[408] * (MAX_PENDING_CHANGES - 2), 200]
        assert remove_pin.call_count == 2

    asyncio.run(abandon_changes())
