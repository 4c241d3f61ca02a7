"""Only labels that a branch has learned from, and that are still stored, decide a fork."""

from sheafmesh.storage.types import SampleSelection
from tests.sync.log.support import get_encoder_statuses, run_round
from tests.sync.log.test_forks import create_fleet


def test_node_that_has_deleted_all_its_samples_loses_against_a_trained_log():
    simulation = create_fleet(1, 2000, ("partition", "away", 0, 30), home_label_count=450)
    run_round(simulation, 22)
    simulation.hosts[1].edit_samples(lambda store: store.delete_samples(SampleSelection()))
    run_round(simulation, 40)
    assert "branch_switches" not in simulation.hosts[0].get_status().counters
    assert len({status.entry_hash for status in get_encoder_statuses(simulation).values()}) == 1
