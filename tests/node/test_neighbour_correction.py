"""A small node recovers once its neighbour has replaced wrong labels."""

from sheafmesh.storage.types import SampleSelection
from tests.sync.log.radar_fleet import create_samples, create_star, measure_accuracy, store_site_samples


def score_small_node(has_wrong_labels):
    simulation = create_star(2)
    large_host, small_host = simulation.hosts.values()
    simulation.run_until(2)
    store_site_samples(small_host, 60)
    if has_wrong_labels:
        large_host.store_samples(range(1000, 4000), create_samples(3000, 7, latent_index=10))
    simulation.run_until(30)
    large_host.edit_samples(lambda store: store.delete_samples(SampleSelection()))
    store_site_samples(large_host, 600)
    simulation.run_until(110)
    return measure_accuracy(small_host)


def test_small_node_scores_as_well_as_without_its_neighbours_mistake():
    assert score_small_node(has_wrong_labels=True) >= score_small_node(has_wrong_labels=False) - 2
