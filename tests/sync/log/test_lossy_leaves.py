"""Leaves whose backlog never drains must not keep the fleet from learning."""

from sheafmesh.sync.log.upload import Upload
from tests.sync.log.radar_fleet import create_star, store_site_samples
from tests.sync.log.support import get_relay, run_round


def test_endless_backlog_defers_no_early_step_and_later_ones_only_for_a_limited_time(monkeypatch):
    simulation = create_star(2)
    store_site_samples(simulation.hosts[0], 450)
    monkeypatch.setattr(Upload, "count_backlog_bytes", lambda upload: 10 * simulation.deployment.fleet.budget_bytes)

    missed_counts = set()
    for round_number in (5, 30, 55):
        run_round(simulation, round_number)
        head = get_relay(simulation, 0, "radar").state.position.head
        missed_counts.add(round_number - head.fields.progress.step_count)

    assert len(missed_counts) == 1
