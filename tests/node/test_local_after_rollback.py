"""A node that served `local` is promoted to a worse encoder, which is then withdrawn."""

from msgspec.structs import replace

from sheafmesh.mixture.selection import Source
from sheafmesh.node import local_trial
from tests.node.test_unexplained_site import SCORED_ROUND, SITE_LATENT_INDEX, start_new_node
from tests.sync.log.radar_fleet import measure_accuracy
from tests.sync.log.support import run_round


def restart_with_fleet(simulation, host, fleet):
    original, simulation.deployment.fleet = simulation.deployment.fleet, fleet
    host.kill_process()
    host.start_process()
    simulation.deployment.fleet = original


def test_node_regains_its_score_after_the_rollback_of_a_promoted_encoder(monkeypatch):
    monkeypatch.setattr(local_trial, "LARGE_LOSS_POINTS", 100.0)  # An early trial then ignores the lead of `local`.
    simulation, host = start_new_node()
    run_round(simulation, SCORED_ROUND)
    fleet, expected_score = simulation.deployment.fleet, measure_accuracy(host, SITE_LATENT_INDEX)
    assert Source.LOCAL in host.node.served.sources
    radar = replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]})
    restart_with_fleet(simulation, host, replace(fleet, encoders={"radar": radar}))
    run_round(simulation, SCORED_ROUND + 10)
    assert host.node.finish_rollout()
    run_round(simulation, SCORED_ROUND + 15)

    restart_with_fleet(simulation, host, fleet)
    run_round(simulation, SCORED_ROUND + 27)

    assert Source.LOCAL in host.node.served.sources
    assert measure_accuracy(host, SITE_LATENT_INDEX) >= expected_score - 5
