"""The status names the manifest whose configuration the node runs."""

import asyncio
from unittest.mock import Mock

from sheafmesh.config.overlay import OverlayState, Trial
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
