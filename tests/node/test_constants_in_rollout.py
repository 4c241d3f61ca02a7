"""A serving node stays up when another holder of a rollout's log has other constants."""

import pytest
from msgspec.structs import replace

from sheafmesh.migrations.models import upgrade_checkpoint
from sheafmesh.mixture.selection import Source
from sheafmesh.model import encoders
from tests.model.test_constants import ProjectingEncoder
from tests.node.test_fleet_constants import FlatProjectingEncoder, start_with_constants
from tests.sync.log.support import create_line


@pytest.fixture
def simulation():
    yield create_line(["radar", "radar", "radar"], sample_count=200)
    encoders._build_prototype.cache_clear()


def test_promoted_node_serves_its_retained_model_until_its_constants_agree(simulation, monkeypatch):
    simulation.run_until(10.5)
    deployment, (*others, host) = simulation.deployment, simulation.hosts.values()
    factory = f"{FlatProjectingEncoder.__module__}:{FlatProjectingEncoder.__name__}"
    radar = replace(deployment.fleet.encoders["radar"], factory=factory, arguments={}, normalization="auto")
    deployment.fleet = replace(deployment.fleet, encoders=deployment.fleet.encoders | {"radar": radar})
    for item in others:
        item.kill_process()
        item.start_process()
    simulation.run_until(25.5)
    for item in others:
        item.node.finish_rollout()
    simulation.run_until(30.5)

    host.kill_process()
    start_with_constants(host, monkeypatch, skipped_draw_count=1)
    host.node.finish_rollout()
    simulation.run_until(45.5)

    status = host.get_status()
    assert (status.served_sources, status.encoders["radar"].is_in_sync) == ((Source.RETAINED,), False)
    with monkeypatch.context() as patch:
        patch.setattr(ProjectingEncoder, "skipped_draw_count", 2)
        encoders._build_prototype.cache_clear()
        upgrade_checkpoint(host.config, host.store.load_checkpoint())
    host.kill_process()
    start_with_constants(host, monkeypatch)
    host.node.finish_rollout()
    simulation.run_until(60.5)
    assert host.get_status().rollout is None
