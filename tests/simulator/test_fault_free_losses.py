"""A node that falls below its best score without a fault or a new label."""

import pytest

from audit.checks.regression import MAX_DROP_POINTS, _compute_drops
from tests.sync.log.radar_fleet import create_star, measure_accuracy, store_site_samples
from tests.sync.log.support import run_round

SITE_LATENT_INDEX = 2
SEED_COUNT = 8  # The size of a drop depends on the CPU's rounding. The first seed that exceeds the limit ends the test.


def measure_drop(seed):
    """Return the largest drop, by the audit's rule, of an unlinked node with 1,000 labels and two hidden units."""
    simulation, scores = create_star(2, {"hidden_sizes": [2]}, neighbors=[[], []], seed=seed), {}
    host = simulation.hosts[1]
    store_site_samples(host, 1000, SITE_LATENT_INDEX)
    for round_number in range(1, 41):
        run_round(simulation, round_number)
        if host.node.served:
            scores[round_number] = measure_accuracy(host, SITE_LATENT_INDEX)
    return max(_compute_drops(scores).values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/few-labels-fall-below-best.md")
def test_unlinked_node_with_a_narrow_encoder_keeps_its_best_score():
    for seed in range(SEED_COUNT):
        assert measure_drop(seed) <= MAX_DROP_POINTS
