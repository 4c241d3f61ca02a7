"""A restored store deletes again what was deleted after its backup. The log must not count that twice."""

import pytest

from sheafmesh.storage.types import SampleSelection
from tests.sync.log.radar_fleet import create_samples, create_star, store_site_samples
from tests.sync.log.support import run_round


def get_tip_fields(host):
    return host.node._engine._holders["radar"]._follower.chain.tip.fields


def delete_all_samples(host):
    host.edit_samples(lambda store: store.delete_samples(SampleSelection()))


def create_trained_star(cut_rounds=()):
    simulation = create_star(3)
    simulation.deployment.city.is_linked = lambda *link: int(link[2]) not in cut_rounds or 1 not in link[:2]
    for host, row_count, latent_index in zip(simulation.hosts.values(), (60, 1000, 40), (2, 0, 2), strict=True):
        store_site_samples(host, row_count, latent_index)
    run_round(simulation, 12)
    return simulation


@pytest.mark.parametrize("cut_rounds", [(), range(30, 42)], ids=["linked", "cut off"])
def test_deletion_that_a_restored_store_repeats_starts_no_second_retraining(cut_rounds):
    simulation = create_trained_star(cut_rounds)
    pole, roof, _ = simulation.hosts.values()
    image = roof.store.copy_image()
    delete_all_samples(roof)
    run_round(simulation, 15)
    roof.store_samples(range(3000, 4000), create_samples(1000, 7, 2))
    run_round(simulation, 30)
    before = get_tip_fields(pole)
    assert before.progress.retraining_round > 0

    roof.replace_disk(image)
    delete_all_samples(roof)
    roof.start_process()
    run_round(simulation, 54)

    for host in simulation.hosts.values():
        assert get_tip_fields(host).progress.retraining_round == before.progress.retraining_round
        assert get_tip_fields(host).ledger.label_count >= before.ledger.label_count


@pytest.mark.parametrize("is_restored", [False, True])
def test_first_deletion_in_a_stopped_store_starts_a_retraining(is_restored):
    simulation = create_trained_star()
    pole, roof, _ = simulation.hosts.values()
    image = roof.store.copy_image()
    run_round(simulation, 20)
    roof.replace_disk(image) if is_restored else roof.kill_process()
    run_round(simulation, 30)

    delete_all_samples(roof)
    roof.start_process()
    run_round(simulation, 42)

    assert get_tip_fields(pole).progress.retraining_round >= 30
    assert get_tip_fields(pole).ledger.label_count <= 100


def test_deletion_beyond_those_that_a_restored_store_repeats_is_recorded():
    simulation = create_trained_star()
    pole, roof, _ = simulation.hosts.values()
    image = roof.store.copy_image()
    sample_ids, _ = roof.store.export_samples(SampleSelection(), limit=50)
    roof.edit_samples(lambda store: store.delete_samples(SampleSelection(ids=sample_ids)))
    run_round(simulation, 20)
    assert get_tip_fields(pole).progress.retraining_round == 0

    roof.replace_disk(image)
    delete_all_samples(roof)
    roof.start_process()
    run_round(simulation, 34)

    assert get_tip_fields(pole).progress.retraining_round >= 20
    assert get_tip_fields(pole).ledger.label_count <= 100


@pytest.mark.parametrize("is_wiped", [True, False], ids=["wiped", "restored"])
def test_deletion_that_no_neighbour_has_heard_of_outlasts_the_disk(is_wiped):
    simulation = create_trained_star(range(13, 19))
    pole, roof, _ = simulation.hosts.values()
    image = roof.store.copy_image()
    run_round(simulation, 13)
    delete_all_samples(roof)
    run_round(simulation, 17)

    roof.replace_disk(None if is_wiped else image)
    delete_all_samples(roof)
    roof.start_process()
    run_round(simulation, 32)

    assert get_tip_fields(pole).progress.retraining_round >= 19
    assert get_tip_fields(pole).ledger.label_count <= 100


def test_wipe_starts_no_retraining_and_hides_no_later_deletion():
    simulation = create_trained_star()
    pole, roof, _ = simulation.hosts.values()
    delete_all_samples(roof)
    run_round(simulation, 15)
    roof.store_samples(range(3000, 4000), create_samples(1000, 7, 2))
    run_round(simulation, 24)
    retraining_round = get_tip_fields(pole).progress.retraining_round

    roof.replace_disk()
    roof.start_process()
    store_site_samples(roof, 1000, 2)
    run_round(simulation, 36)
    assert get_tip_fields(pole).progress.retraining_round == retraining_round > 0

    delete_all_samples(roof)
    run_round(simulation, 42)
    assert get_tip_fields(pole).progress.retraining_round >= 36
