"""The served encoder keeps up with arriving labels."""

import pytest

from sheafmesh.storage.types import SampleSelection
from tests.sync.log.radar_fleet import create_samples, create_star, probe_encoder, store_site_samples
from tests.sync.log.support import get_log_weights, get_relay, run_round


def get_replica(simulation):
    return get_relay(simulation, 0, "radar")._participant._weights.trained.replica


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


def test_served_weights_keep_up_with_a_label_stream_without_faults():
    simulation = create_star(2)
    for round_number in range(42):
        run_round(simulation, round_number)
        rows = range(15 * round_number, 15 * round_number + 15)
        simulation.hosts[0].store_samples(rows, create_samples(len(rows), round_number, 0))
        if round_number == 22:
            start_weights = get_replica(simulation).served_weights

    replica = get_replica(simulation)
    served_change, trained_change = replica.served_weights - start_weights, replica.weights - start_weights
    assert served_change @ trained_change > 0.65 * trained_change @ trained_change
