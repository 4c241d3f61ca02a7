"""A new node whose labels depend on other latent values than those that the shared encoder has learned."""

import pytest

from tests.sync.log.radar_fleet import create_star, measure_accuracy, store_site_samples
from tests.sync.log.support import run_round

JOIN_ROUND, SCORED_ROUND, SITE_LATENT_INDEX = 20, 35, 2


def score_new_node(is_linked):
    """Return the accuracy at SCORED_ROUND of a node with 1,000 labels, whose only possible neighbour has 10,000."""
    simulation = create_star(2, {"hidden_sizes": [4]}, neighbors=None if is_linked else [[], []])
    neighbor, host = simulation.hosts.values()
    store_site_samples(neighbor, 10_000 if is_linked else 0)
    run_round(simulation, 1)
    host.replace_disk()
    store_site_samples(host, 1000, SITE_LATENT_INDEX)
    run_round(simulation, JOIN_ROUND)
    host.start_process()
    run_round(simulation, SCORED_ROUND)
    return measure_accuracy(host, SITE_LATENT_INDEX)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-wipe-discards-local.md")
def test_new_node_scores_as_well_beside_a_neighbor_with_another_site_as_alone():
    assert score_new_node(is_linked=True) >= score_new_node(is_linked=False) - 2
