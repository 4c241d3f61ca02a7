"""A node that was promoted on trial returns to the original encoder, also after further definitions."""

import pytest
from msgspec.structs import replace

from sheafmesh.node.selection import Source
from tests.node.test_rollout import Fleet


@pytest.mark.parametrize("promotion_count", [1, 2])
def test_trial_node_returns_to_the_log_that_its_neighbours_have_kept(promotion_count):
    fleet = Fleet()
    trial = fleet.hosts[3]
    for layer_count in (1, 2):
        narrow = replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1] * layer_count})
        for host in fleet.hosts:
            fleet.change_encoders(host, radar=narrow)
        if layer_count <= promotion_count:
            trial.node.finish_rollout()
        expected_source = Source.SHARED if layer_count <= promotion_count else Source.RETAINED
        assert fleet.list_served_sources(trial, 12)[-1] == (expected_source,)

    for host in fleet.hosts:
        fleet.change_encoders(host)

    assert fleet.list_served_sources(trial, 20)[-1] == (Source.SHARED,)
