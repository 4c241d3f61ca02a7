"""Whether a deletion counts for another branch depends on when the deleting branch last lost a holder."""

import pytest

from sheafmesh.storage.types import SampleSelection
from tests.sync.log.radar_fleet import create_samples, create_star, store_site_samples
from tests.sync.log.support import cut_link, get_relay, run_round


def get_head(simulation, host):
    return get_relay(simulation, host.index, "radar").state.position.head


def test_restart_on_a_cut_off_side_does_not_make_its_deletion_count_against_the_fleet():
    simulation = create_star(4, neighbors=[[1, 2], [0], [0, 3], [2]])
    pole, roof, *depots = simulation.hosts.values()
    store_site_samples(pole, 20)
    store_site_samples(roof, 1200)
    run_round(simulation, 15)
    cut_link(simulation, pole.index, depots[0].index)
    run_round(simulation, 24)
    roof.kill_process()
    store_site_samples(depots[0], 3000, latent_index=2)
    run_round(simulation, 42)
    depots[1].restart_process()
    run_round(simulation, 60)
    depots[0].edit_samples(lambda store: store.delete_samples(SampleSelection()))
    depots[0].store_samples(range(3000, 3450), create_samples(450, 7, 2))
    run_round(simulation, 68)
    term_id = get_head(simulation, pole).term_id
    simulation.blocked_links.clear()
    run_round(simulation, 78)
    assert {get_head(simulation, host).term_id for host in (pole, *depots)} == {term_id}


@pytest.mark.parametrize(
    ("is_cut_off", "has_second_deletion"),
    [
        (False, False),
        (True, False),
        (False, True),
    ],
)
def test_bystanders_backup_does_not_undo_a_deletion(is_cut_off, has_second_deletion):
    simulation = create_star(3)
    pole, roof, bystander = simulation.hosts.values()
    for host, row_count in ((pole, 20), (roof, 3000), (bystander, 20)):
        store_site_samples(host, row_count)
    run_round(simulation, 20)
    image = bystander.store.copy_image()
    run_round(simulation, 30)
    roof.edit_samples(lambda store: store.delete_samples(SampleSelection()))
    roof.store_samples(range(3000, 3450), create_samples(450, 7, 2))
    offset = 40 * has_second_deletion
    if has_second_deletion:
        run_round(simulation, 45)
        bystander.restart_process()
        run_round(simulation, 52)
        roof.store_samples(range(4000, 6500), create_samples(2500, 8, 4))
        run_round(simulation, 70)
        roof.edit_samples(lambda store: store.delete_samples(SampleSelection()))
        roof.store_samples(range(7000, 7450), create_samples(450, 9, 2))
    run_round(simulation, offset + 50)
    roof.kill_process()
    run_round(simulation, offset + 60)
    if is_cut_off:
        cut_link(simulation, pole.index, bystander.index)
    bystander.replace_disk(image)
    bystander.start_process()
    run_round(simulation, offset + 70)
    simulation.blocked_links.clear()
    run_round(simulation, offset + 75)
    assert max(get_head(simulation, host).fields.ledger.label_count for host in (pole, bystander)) < 600
