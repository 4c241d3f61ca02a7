"""A promotion ends its rollout in the next commit, or changes nothing."""

import asyncio
from unittest.mock import AsyncMock

from msgspec.structs import replace

from sheafmesh.mixture.records import decode_selection
from sheafmesh.runtime.daemon import driver
from tests.node.test_slot_backup import delete_samples
from tests.node.test_slots import ROW_COUNT, create_pair
from tests.sync.log.support import run_round


def test_promotion_in_the_round_of_a_deletion_of_all_samples_is_refused(monkeypatch):
    simulation = create_pair()
    host, deployment = simulation.hosts[0], simulation.deployment
    run_round(simulation, 8)
    deployment.fleet = replace(deployment.fleet, seed=deployment.fleet.seed + 1)
    for item in simulation.hosts.values():
        item.restart_process()
    run_round(simulation, 17)
    assert host.get_status().rollout and host.node.find_promotion_obstacle() is None
    monkeypatch.setattr(driver, "read_node_seconds", host.read_clock)
    instance = AsyncMock(node=host.node)
    instance._wait_for_request_commit.side_effect = lambda: run_round(simulation, 18)

    delete_samples(host, ROW_COUNT)
    refusal = asyncio.run(driver.NodeDriver.finish_rollout(instance))

    selection = decode_selection(host.store.load_checkpoint().records)
    assert (selection.is_rollout_open, selection.is_promoted) == (True, False)
    assert "no labelled readings" in refusal
