"""What the nodes serve after a large deletion that one large holder misses."""

import numpy as np
import pytest

from sheafmesh.storage.types import SampleSelection
from tests.sync.log.radar_fleet import create_samples, create_star, measure_accuracy, probe_encoder, store_site_samples
from tests.sync.log.support import run_round

DELETED_SITE, KEPT_SITE, CORRECTED_SITE = 0, 2, 4


def probe_deleted_site(host):
    """Return the best score that any served encoder has on the deleted site. The initial weights have 22 to 26."""
    model = host.node.served.model
    models = [model, *(member.model for member in model.members)]
    return max(probe_encoder(host, item.encoders["radar"], DELETED_SITE) for item in models)


@pytest.fixture(scope="module")
def returned_holder():
    """Return the hosts, the absent holder's earlier accuracy, and its accuracies by round after its return."""
    simulation = create_star(3)
    pole, roof, other_roof = hosts = simulation.hosts.values()
    for host, row_count, site in ((pole, 20, KEPT_SITE), (roof, 3000, DELETED_SITE), (other_roof, 3000, KEPT_SITE)):
        store_site_samples(host, row_count, site)
    run_round(simulation, 25)
    accuracy = measure_accuracy(other_roof, KEPT_SITE)
    assert min(map(probe_deleted_site, hosts)) > 75
    other_roof.kill_process()
    run_round(simulation, 32)
    roof.edit_samples(lambda store: store.delete_samples(SampleSelection()))
    roof.store_samples(range(3000, 4000), create_samples(1000, 7, CORRECTED_SITE))
    run_round(simulation, 62)
    assert max(map(probe_deleted_site, (pole, roof))) < 30

    other_roof.start_process()
    accuracies = {}
    for round_number in range(63, 100):
        run_round(simulation, round_number)
        if round_number == 75:
            other_roof.restart_process()
        elif other_roof.node.served:
            accuracies[round_number] = measure_accuracy(other_roof, KEPT_SITE)
    return hosts, accuracy, accuracies


def test_absent_holder_has_trained_its_local_model_when_its_earlier_model_leaves(returned_holder):
    hosts, accuracy, accuracies = returned_holder

    # Whether LOCAL then beats the retrained log significantly depends on rounding. The restart was 24 rounds ago.
    assert list(hosts)[2].node._selector.trainer._local.update_count > 24
    assert np.mean([value for round_number, value in accuracies.items() if round_number >= 92]) > accuracy - 3.5


def test_absent_holder_keeps_its_accuracy_until_the_log_has_relearned_and_then_no_node_serves_the_deleted_labels(
    returned_holder,
):
    hosts, accuracy, accuracies = returned_holder

    assert min(accuracies) < 72
    assert min(value for round_number, value in accuracies.items() if round_number < 86) > accuracy - 2
    assert min(accuracies.values()) > accuracy - 6
    assert max(map(probe_deleted_site, hosts)) < 30
