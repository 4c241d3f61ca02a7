"""The status names the manifest whose configuration the node runs."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from sheafmesh.config.overlay import Overlay, OverlayState, Trial
from sheafmesh.runtime.daemon.manifest_agent import AGENT, AgentEnvironment, ManifestAgent
from tests.support import CONFIG


def test_reverted_manifest_is_on_trial_until_the_reload():
    previous, applied, clock = Mock(version=1), Mock(version=2), Mock(return_value=0)
    trials = Mock(state=OverlayState(applied=applied, trial=Trial(previous=previous, had_links=True)))
    trials.revert_trial.side_effect = lambda *_: setattr(trials, "state", OverlayState(applied=previous))
    driver = Mock(config=CONFIG)
    control = driver.node.control
    control.configure_mock(link_removals=(), replaced_digests=(), distributor=Mock(manifest=None))
    control.has_live_peers.return_value, control.validate_peer_addresses.return_value = False, []
    agent = ManifestAgent(driver, trials, AgentEnvironment(clock))

    clock.return_value = (AGENT.trial_timeout_rounds + 1) * CONFIG.fleet.round_seconds
    asyncio.run(agent.poll_manifest())

    driver.request_successor.assert_called_once()
    assert (driver.node.manifest_status.state, driver.node.manifest_status.applied_version) == ("trial", 2)


@pytest.mark.parametrize("relayed", [{"lagging_digests": ("replaced",)}, {"awaited_file_ids": ("00",)}])
def test_cut_off_node_keeps_relaying_a_replaced_log_until_its_links_have_returned(relayed):
    """Notices and requests for files expire on such a node, although other holders may still run that log."""
    manifest, clock, driver = Mock(), Mock(return_value=0), Mock(config=CONFIG)
    manifest.header.encode_id.return_value = "id"
    applied = Overlay(version=1, manifest_id="id", fleet={}, node={}, **relayed)
    control = driver.node.control
    control.configure_mock(link_removals=(), replaced_digests=(), distributor=Mock(manifest=manifest, files=()))
    agent = ManifestAgent(driver, Mock(state=OverlayState(applied=applied)), AgentEnvironment(clock))
    agent._prepare_manifest, agent._apply_manifest = AsyncMock(), AsyncMock()

    def poll_rounds(round_count, has_live_peers):
        control.has_live_peers.return_value = has_live_peers
        for _ in range(int(round_count)):
            clock.return_value += CONFIG.fleet.round_seconds
            asyncio.run(agent.poll_manifest())

    poll_rounds(1, True)
    poll_rounds(40, False)
    poll_rounds(AGENT.demand_timeout_rounds - 1, True)
    agent._apply_manifest.assert_not_called()
    assert driver.node.manifest_status.state == "applied"

    poll_rounds(2, True)
    agent._apply_manifest.assert_called()
