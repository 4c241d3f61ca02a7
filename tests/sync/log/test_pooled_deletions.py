"""A holder in the ledger's pool has no deletion record that a branch applies, so only its surveys report deletions."""

import pytest

from tests.sync.log.radar_fleet import create_samples, create_star, store_site_samples
from tests.sync.log.support import run_round
from tests.sync.log.test_restored_deletions import delete_all_samples, get_tip_fields

LOST_DELETION = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/partition-loses-small-deletion.md"
)


@pytest.mark.parametrize(
    "cut_rounds", [pytest.param((), id="linked"), pytest.param(range(21, 32), id="cut off", marks=LOST_DELETION)]
)
def test_deletion_of_a_fifth_of_the_weight_but_not_of_the_labels_starts_a_retraining(cut_rounds):
    simulation = create_star(3)
    simulation.deployment.city.is_linked = lambda *link: int(link[2]) not in cut_rounds or 1 not in link[:2]
    for host, row_count, latent_index in zip(simulation.hosts.values(), (2400, 450, 40), (2, 0, 2), strict=True):
        store_site_samples(host, row_count, latent_index)
    large_holder, small_holder, _ = simulation.hosts.values()
    run_round(simulation, 21)

    delete_all_samples(small_holder)
    small_holder.store_samples(range(3000, 3100), create_samples(100, 7, 2))
    run_round(simulation, max(cut_rounds, default=21) + 10)

    assert get_tip_fields(large_holder).progress.retraining_round > 21
