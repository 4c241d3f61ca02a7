"""Without a manifest, the promotion of a draft on one holder must not force it on the others."""

import pytest
from msgspec.structs import replace

from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.mixture.selection import Source
from tests.node.lone_node import fix_comparisons
from tests.node.test_rollout import Fleet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A holder that serves a draft is taken for a rollback.")
def test_draft_that_one_holder_has_promoted_is_still_compared_on_the_others(monkeypatch):
    fix_comparisons(monkeypatch, Comparison(-50, 5, 300), 2, min_row_count=10)
    fleet = Fleet()
    first, draft = fleet.hosts[0].config.fleet, replace(fleet.encoders["radar"], arguments={"hidden_sizes": [96]})
    earlier_fleets = (replace(first, encoders=first.encoders | {"radar": draft}), first)
    deployment, build_config = fleet.simulation.deployment, fleet.simulation.deployment.build_node_config
    deployment.build_node_config = lambda *items: replace(build_config(*items), earlier_fleets=earlier_fleets)
    for host in fleet.hosts:
        fleet.change_encoders(host, radar=draft)

    fleet.hosts[1].node.finish_rollout()

    assert fleet.list_served_sources(fleet.hosts[0], 35)[-1] == (Source.RETAINED,)
