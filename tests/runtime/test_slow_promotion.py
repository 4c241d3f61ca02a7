"""A catch-up ends only in a commit, so a slow job must not make a promotion fail."""

import asyncio
from types import SimpleNamespace

import pytest

from sheafmesh.runtime.daemon import driver

JOB_ROUNDS = 20


@pytest.mark.parametrize(("required_commit_count", "expected"), [(2, None), (100, "catching up")])
def test_promotion_is_refused_only_after_a_job_that_began_after_its_deadline(
    monkeypatch, required_commit_count, expected
):
    clock = SimpleNamespace(now=0)
    monkeypatch.setattr(driver, "read_node_seconds", lambda: clock.now)

    async def poll_until(is_done):
        while not is_done():
            clock.now += 1

    node = SimpleNamespace(
        find_promotion_obstacle=lambda: "catching up" if clock.now // JOB_ROUNDS < required_commit_count else None,
        get_status=lambda now: SimpleNamespace(counters={"commits": now // JOB_ROUNDS}),
    )
    config = SimpleNamespace(fleet=SimpleNamespace(round_seconds=1))
    instance = SimpleNamespace(node=node, config=config, _poll_until=poll_until)

    assert asyncio.run(driver.NodeDriver.wait_until_promotable(instance)) == expected
