"""The shared encoder learns a large site whose holder joins after it has trained on another one."""

from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.progress import Progress
from tests.sync.log.radar_fleet import create_star, measure_accuracy, store_site_samples
from tests.sync.log.support import run_round


def test_neighbour_gains_from_the_largest_holder_although_that_starts_late():
    simulation = create_star(3)
    pole, late_roof, other_roof = simulation.hosts.values()
    for host, row_count, latent_index in ((pole, 60, 0), (late_roof, 4000, 0), (other_roof, 500, 2)):
        store_site_samples(host, row_count, latent_index)
    simulation.run_until(0.9)
    late_roof.kill_process()
    run_round(simulation, 15)
    late_roof.start_process()
    run_round(simulation, 40)
    assert measure_accuracy(pole) > 65


def advance_steps(progress, step_count, holder_weight, stored_weight):
    for _ in range(step_count):
        progress = LabelSummary(10 * holder_weight, holder_weight, stored_weight).advance_progress(progress, 1)
    return progress


def test_schedule_restarts_once_when_stored_labels_get_their_weight():
    distrusted = advance_steps(Progress(), 100, 50, 100)
    assert advance_steps(distrusted, 1, 100, 100).step_count < 10
    assert advance_steps(distrusted, 60, 100, 100).step_count > 60
    assert advance_steps(distrusted, 1, 100, 200).step_count > 90  # The survey counted each holder twice.
    assert advance_steps(advance_steps(distrusted, 50, 20, 20), 1, 50, 100).step_count > 140  # A partition healed.
