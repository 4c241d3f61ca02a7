"""Only a node that has never served answers with its own model during a long catch-up."""

import pytest

from tests.node.test_readiness import TIMEOUT_ROUNDS, list_served_models, wait_until_ready
from tests.sync.log.radar_fleet import create_star, measure_accuracy, store_site_samples
from tests.sync.log.support import block_downloads

START_ROUND = 20


def start_leaf_without_downloads(has_served, has_external_record=False, is_encoder_large=True):
    """Return a hub's leaf that starts with an empty disk and 400 labels, and the link model's own method."""
    simulation = create_star(2, {"hidden_sizes": [280, 280]}, budget_bytes=6400) if is_encoder_large else create_star(2)
    hub, leaf = simulation.hosts.values()
    store_site_samples(hub, 1000)
    if not has_served:
        simulation.blocked_links |= {(0, 1), (1, 0)}
    simulation.run_until(START_ROUND)
    simulation.blocked_links.clear()
    transmit_datagram = block_downloads(simulation)
    leaf.replace_disk()
    if not has_external_record:
        leaf.external_record = None
    leaf.start_process()
    store_site_samples(leaf, 400)
    return simulation, leaf, transmit_datagram


def test_new_node_serves_its_own_model_from_the_timeout_until_it_has_caught_up():
    simulation, leaf, transmit_datagram = start_leaf_without_downloads(has_served=False)
    assert not any(list_served_models(simulation, leaf, START_ROUND + TIMEOUT_ROUNDS - 0.1))
    wait_until_ready(simulation, [leaf], 2)
    assert measure_accuracy(leaf) > 35  # Chance is 12.5.
    leaf.kill_process()
    leaf.start_process()
    wait_until_ready(simulation, [leaf], 1.2)
    assert all(model and not model.is_in_sync for model in list_served_models(simulation, leaf, 34))
    assert not leaf.get_status().encoders["radar"].is_in_sync
    simulation.links.transmit_datagram = transmit_datagram
    assert all(list_served_models(simulation, leaf, 64))
    assert leaf.get_status().encoders["radar"].is_in_sync


@pytest.mark.parametrize(
    ("has_served", "has_external_record"),
    [(True, True), (True, False), (False, True)],
    ids=["wiped", "set up again from its enrolled files", "wiped and unknown to its neighbour"],
)
def test_identity_that_has_run_before_catches_up_first(has_served, has_external_record):
    simulation, leaf, transmit_datagram = start_leaf_without_downloads(has_served, has_external_record)
    simulation.hosts[0].restart_process()
    assert not any(list_served_models(simulation, leaf, START_ROUND + 2 * TIMEOUT_ROUNDS))
    simulation.links.transmit_datagram = transmit_datagram
    assert min(wait_until_ready(simulation, [leaf], 30)) > START_ROUND


@pytest.mark.parametrize("has_external_record", [False, True])
@pytest.mark.parametrize("has_served", [False, True])
def test_any_node_with_a_small_encoder_catches_up_first(has_served, has_external_record):
    simulation, leaf, transmit_datagram = start_leaf_without_downloads(
        has_served, has_external_record, is_encoder_large=False
    )
    simulation.hosts[0].restart_process()
    assert not any(list_served_models(simulation, leaf, START_ROUND + 2 * TIMEOUT_ROUNDS))
    simulation.links.transmit_datagram = transmit_datagram
    assert min(wait_until_ready(simulation, [leaf], 12)) > START_ROUND
