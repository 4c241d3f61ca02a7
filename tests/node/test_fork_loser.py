"""A node with 700 labels loses a fork to a log with four times as many, from a site with other features."""

from tests.sync.log.radar_fleet import create_star, measure_accuracy, store_site_samples
from tests.sync.log.support import cut_link, run_round

MAX_DROP_POINTS = 2 + 100 / 700**0.5


def test_loser_keeps_its_accuracy():
    simulation = create_star(3, seed=7)
    hub, main, loser = simulation.hosts.values()
    store_site_samples(hub, 60)
    store_site_samples(main, 3000)
    run_round(simulation, 4)
    cut_link(simulation, hub.index, loser.index)
    store_site_samples(loser, 700, latent_index=2)
    accuracies = []
    for round_number in range(39, 57):
        run_round(simulation, round_number)
        simulation.blocked_links.clear()
        accuracies.append(measure_accuracy(loser, latent_index=2))
    assert min(accuracies) > accuracies[0] - MAX_DROP_POINTS
