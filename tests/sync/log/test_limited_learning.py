"""What the served encoder learns under the movement limit."""

import pytest

from sheafmesh.storage.types import SampleSelection
from tests.sync.log.radar_fleet import create_samples, create_star, probe_encoder, store_site_samples
from tests.sync.log.support import get_log_weights, run_round


@pytest.mark.parametrize("has_earlier_labels", [False, True], ids=["new_log", "retraining"])
def test_labels_that_arrive_after_many_empty_entries_are_learned_at_once(has_earlier_labels):
    simulation = create_star(2)
    roof = simulation.hosts[0]
    if has_earlier_labels:
        roof.store_samples(range(2000, 4000), create_samples(2000, 7, 2))
        run_round(simulation, 6)
        roof.edit_samples(lambda store: store.delete_samples(SampleSelection()))
    run_round(simulation, 28)
    store_site_samples(roof, 2000)
    run_round(simulation, 42)
    assert probe_encoder(roof, get_log_weights(roof, "radar"), 0) > 60
