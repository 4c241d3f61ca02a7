"""While the previous trainer's model answers, only a saved model with every head is pinned at once."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from sheafmesh.config import InputError
from sheafmesh.runtime.http import model_routes
from tests.runtime.test_abandoned_promotion import create_request


@pytest.mark.parametrize(
    ("saved_model", "expected_calls"),
    [
        pytest.param(InputError("no such model is saved"), ["wait", "pin"], id="round of the status"),
        pytest.param(Mock(model=Mock(private={"beam": None})), ["wait", "pin"], id="missing head"),
        pytest.param(Mock(model=Mock(private={"beam": None, "blockage": None})), ["pin"], id="all heads"),
    ],
)
def test_pin_that_depends_on_the_served_model_waits_for_it(monkeypatch, saved_model, expected_calls):
    calls = []
    monkeypatch.setattr(model_routes, "read_body", AsyncMock(return_value=b'{"round": 7}'))
    monkeypatch.setattr(model_routes, "ModelArchive", lambda _: Mock(load_model=Mock(side_effect=[saved_model])))
    driver = Mock(
        node=Mock(served=None),
        config=Mock(tasks=("beam", "blockage")),
        run_on_node_loop=lambda coroutine: coroutine,
        run_on_storage_thread=asyncio.to_thread,
        pin_model=AsyncMock(side_effect=lambda _: calls.append("pin")),
    )
    publisher = Mock(wait_for_overlap=AsyncMock(side_effect=lambda: calls.append("wait")))

    asyncio.run(model_routes.ModelRoutes(driver, asyncio.Semaphore, publisher).pin_model(create_request()))

    assert calls == expected_calls
