"""A node that was promoted on trial returns to the original encoder, also after further definitions."""

import msgspec
import pytest
from msgspec.structs import replace

from sheafmesh.migrations.models import upgrade_checkpoint
from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.mixture.records import SELECTION_RECORD
from sheafmesh.mixture.selection import Source
from sheafmesh.storage.types import Commit
from tests.node.lone_node import change_encoder, fix_comparisons


@pytest.mark.parametrize("promotion_count", [1, 2])
def test_trial_node_returns_to_the_log_that_its_neighbours_have_kept(trained_fleet, promotion_count):
    fleet = trained_fleet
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


def test_node_that_an_earlier_release_promoted_returns_to_the_earlier_encoders(start_node, monkeypatch):
    lone = start_node("shared")
    fix_comparisons(monkeypatch, Comparison())
    config = lone.config
    lone.restart_node(change_encoder(config, "radar", arguments={"hidden_sizes": [1]}))
    lone.node.finish_rollout()
    promoted = lone.run_rounds(4)[-1]
    assert promoted.sources == (Source.SHARED,)
    record = msgspec.msgpack.encode({"trained_source": "shared", "is_rollout_open": False})
    lone.store.write_commit(Commit(promoted.round + 1, {"selection": record, SELECTION_RECORD: None}, ()))
    upgraded = upgrade_checkpoint(lone.config, lone.store.load_checkpoint())
    lone.store.write_commit(Commit(upgraded.round, upgraded.records, ()))
    lone.restart_node(lone.config)
    lone.run_rounds(3)

    lone.restart_node(config)

    assert lone.run_rounds(3)[-1].sources == (Source.SHARED,)


def test_trial_node_that_is_wiped_does_not_serve_the_rejected_encoder(trained_fleet):
    fleet = trained_fleet
    trial, narrow = fleet.hosts[3], replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]})
    for host in fleet.hosts:
        fleet.change_encoders(host, radar=narrow)
    trial.node.finish_rollout()
    assert fleet.list_served_sources(trial, 9)[-1] == (Source.SHARED,)

    trial.replace_disk()
    trial.start_process()

    assert set(fleet.list_served_sources(trial, 36)) == {(), (Source.RETAINED,)}
