"""A fleet without new labels takes no steps, and new labels at one node resume them at all."""

from unittest import mock

import pytest

from sheafmesh.model import trainer
from sheafmesh.sync import freshness, plan
from tests.sync.log.radar_fleet import create_samples, create_star, measure_accuracy, store_site_samples
from tests.sync.log.support import get_relay, is_agreed, run_round


@pytest.fixture
def step_spy(monkeypatch):
    """Is called for each series of steps on a shared encoder. The fleet converges within 25 rounds."""
    monkeypatch.setattr(freshness, "PARAMETERS", freshness.FreshnessParameters(decay_update_count=4))
    monkeypatch.setattr(plan, "PARAMETERS", plan.PlanParameters(averaged_step_count=4))
    monkeypatch.setattr(trainer, "scale_step_count", spy := mock.Mock(wraps=trainer.scale_step_count))
    return spy


def list_entries(simulation, round_numbers):
    return [
        run_round(simulation, number) or get_relay(simulation, 0, "radar").state.position.head.fields
        for number in round_numbers
    ]


@pytest.mark.parametrize("row_count", [26, 420], ids=["spent_budgets", "converged"])
def test_steps_end_without_new_labels_and_resume_with_them(step_spy, row_count):
    simulation = create_star(2)
    for host in simulation.hosts.values():
        store_site_samples(host, row_count)
    run_round(simulation, 25)
    accuracy, hosts = measure_accuracy(simulation.hosts[0]), simulation.hosts
    step_spy.reset_mock()

    assert not any(entry.factor for entry in list_entries(simulation, range(26, 31)))
    assert not step_spy.called

    hosts[1].restart_process()

    assert not any(entry.factor for entry in list_entries(simulation, range(31, 45)))
    assert is_agreed(simulation, "radar")
    assert measure_accuracy(hosts[0]) > accuracy - 2

    hosts[1].store_samples(range(1000, 1400), create_samples(400, 7, 0))
    run_round(simulation, 47)
    step_spy.reset_mock()

    assert all(entry.factor for entry in list_entries(simulation, range(48, 52)))
    assert step_spy.call_count == 4 * len(hosts)
