"""A node that retains its LOCAL in an open rollout, through the loss of its disk."""

import pytest
from msgspec.structs import replace

from sheafmesh.mixture.selection import Source
from tests.node.test_unexplained_site import SITE_LATENT_INDEX, start_new_node
from tests.sync.log.radar_fleet import measure_accuracy, store_site_samples
from tests.sync.log.support import run_round


@pytest.mark.parametrize("first_row_count", [1000, 400])
def test_wiped_node_regains_the_score_of_its_retained_local_model(first_row_count):
    simulation, host = start_new_node()
    run_round(simulation, 60)
    deployment, first_fleet = simulation.deployment, simulation.deployment.fleet
    build_config, narrow = (
        deployment.build_node_config,
        replace(first_fleet.encoders["radar"], arguments={"hidden_sizes": [1]}),
    )
    deployment.build_node_config = lambda *items: replace(
        build_config(*items), fleet=replace(first_fleet, encoders={"radar": narrow}), earlier_fleets=(first_fleet,)
    )
    for item in simulation.hosts.values():
        item.config = deployment.build_node_config(item.index)
        item.kill_process()
        item.start_process()
    run_round(simulation, 70)
    earlier_accuracy = measure_accuracy(host, SITE_LATENT_INDEX)
    assert host.node.served.sources == (Source.RETAINED,)

    host.replace_disk()
    host.start_process()
    run_round(simulation, 75)
    store_site_samples(host, first_row_count, SITE_LATENT_INDEX)
    if first_row_count < 1000:
        run_round(simulation, 85)
        store_site_samples(host, 1000, SITE_LATENT_INDEX)
    run_round(simulation, 95)
    host.kill_process()
    host.start_process()
    run_round(simulation, 102)

    assert measure_accuracy(host, SITE_LATENT_INDEX) >= earlier_accuracy - 4
