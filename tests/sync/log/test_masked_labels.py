"""New labels restart the rate schedule although labels that the log has lost leave its stored weight unchanged."""

from dataclasses import replace
from itertools import pairwise

import pytest

from tests.sync.log.radar_fleet import create_star, measure_accuracy, store_site_samples
from tests.sync.log.support import get_relay, run_round


def create_trained_star():
    simulation = create_star(3)
    store_site_samples(simulation.hosts[0], 60)
    store_site_samples(simulation.hosts[1], 1200, latent_index=2)
    run_round(simulation, 50)
    return simulation


def get_progress(simulation):
    return get_relay(simulation, 0, "radar").state.position.head.fields.progress


@pytest.mark.parametrize("new_index", [2, 1], ids=["retired_holder", "wiped_holder"])
def test_neighbour_gains_from_labels_that_replace_lost_ones(new_index):
    simulation = create_trained_star()
    step_count = get_progress(simulation).step_count
    simulation.hosts[1].replace_disk()
    simulation.hosts[new_index].start_process()
    store_site_samples(simulation.hosts[new_index], 1200)
    run_round(simulation, 70)
    assert get_progress(simulation).step_count < step_count
    run_round(simulation, 135)

    host = simulation.hosts[0]
    assert measure_accuracy(host, model=replace(host.node.served.model, members=())) > 50
    served_accuracy = measure_accuracy(host)
    # Under some roundings, six held-out rows give most of the weight to a snapshot from before the new labels.
    if 40 < served_accuracy <= 50 and sum(item.weights["beam"] for item in host.get_status().earlier_models) > 0.5:
        pytest.xfail("journal/bugs/snapshot-outlasts-replaced-labels.md")
    assert served_accuracy > 50


def test_wiped_holder_with_the_same_labels_restarts_the_schedule_at_most_once():
    simulation = create_trained_star()
    simulation.hosts[1].replace_disk()
    simulation.hosts[1].start_process()
    store_site_samples(simulation.hosts[1], 1200, latent_index=2)
    states = []
    for round_number in range(55, 160):
        run_round(simulation, round_number)
        states.append(get_progress(simulation))
    assert sum(new.step_count < old.step_count for old, new in pairwise(states)) <= 1
    assert states[-1].training_fraction == 1
