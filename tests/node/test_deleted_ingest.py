"""A node ingests the labels of another site by mistake, and deletes them 16 rounds later."""

import pytest

from audit.checks.regression import MAX_DROP_POINTS
from sheafmesh.storage.types import SampleSelection
from tests.sync.log.radar_fleet import create_samples, create_star, measure_accuracy
from tests.sync.log.support import run_round

ROW_COUNT, WRONG_ROW_COUNT = 1000, 1600
INGEST_ROUND, DELETION_ROUND, STABLE_ROUND, LAST_ROUND = 36, 52, 76, 100


def measure_lasting_loss(seed):
    """Return the points that the node has lost. From the ingest, its link is up and down for 4 rounds in turn."""
    simulation = create_star(2, seed=seed)
    host, neighbor = simulation.hosts.values()
    host.store_samples(range(ROW_COUNT), create_samples(ROW_COUNT, 10 * seed, 0))
    neighbor.store_samples(range(300), create_samples(300, 10 * seed + 1, 0))
    simulation.deployment.city.is_linked = lambda _sender, _receiver, time: (
        not INGEST_ROUND <= time < STABLE_ROUND or (time - INGEST_ROUND) % 8 < 4
    )
    run_round(simulation, INGEST_ROUND)
    earlier_points = measure_accuracy(host)

    host.store_samples(range(ROW_COUNT, ROW_COUNT + WRONG_ROW_COUNT), create_samples(WRONG_ROW_COUNT, 5, 2))
    run_round(simulation, DELETION_ROUND)
    host.edit_samples(lambda store: store.delete_samples(SampleSelection(ids=store.load_sample_ids()[ROW_COUNT:])))
    run_round(simulation, LAST_ROUND)
    return earlier_points - measure_accuracy(host)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/deleted-ingest-leaves-lower-score.md")
def test_node_regains_its_score_after_the_deletion_of_a_wrong_ingest():
    for seed in (2, 3, 4, 0):  # Each loses 4 to 7 points. The first one above the limit ends the test.
        assert measure_lasting_loss(seed) <= MAX_DROP_POINTS
