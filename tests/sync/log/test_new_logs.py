from dataclasses import replace

import pytest

from sheafmesh.sync import cohort
from sheafmesh.sync.log.order import BranchOrder
from sheafmesh.sync.log.parameters import ENTRIES
from sheafmesh.testbed.deployment import Deployment
from tests.sync.log.radar_fleet import create_star, store_site_samples
from tests.sync.log.support import create_engine_line, create_line, cut_link, get_relay, run_round


@pytest.mark.parametrize("heal_round", [14, 17])
def test_trained_log_wins_against_an_older_log_without_labels(heal_round):
    simulation = create_star(2)
    labelled = simulation.hosts[1]
    simulation.run_until(0.9)
    labelled.kill_process()
    run_round(simulation, 9)
    cut_link(simulation, 0, 1)
    labelled.start_process()
    store_site_samples(labelled, 2000)
    run_round(simulation, heal_round)
    head = get_relay(simulation, 1, "radar").state.position.head
    if not head.fields.progress.evidence:
        pytest.fail(f"the log has no evidence in round {heal_round}")
    simulation.blocked_links.clear()
    run_round(simulation, heal_round + 6)
    assert get_relay(simulation, 0, "radar").state.position.head.fields.log_nonce == head.fields.log_nonce


def test_log_with_a_sampled_cohort_outranks_a_pair_that_has_more_entries_and_less_evidence(request, monkeypatch):
    pair = create_star(2)
    store_site_samples(pair.hosts[0], 100)
    run_round(pair, 7)
    pair_head = get_relay(pair, 0, "radar").state.position.head
    request.getfixturevalue("random_updates")
    monkeypatch.setattr(cohort, "PARAMETERS", replace(cohort.PARAMETERS, member_count=8))
    city = create_line(["camera"] * 12)
    run_round(city, 4)
    head = get_relay(city, 0).state.position.head

    assert head.index < pair_head.index
    assert head.fields.progress.evidence > pair_head.fields.progress.evidence > 0
    assert BranchOrder().is_preferred(head.summary, pair_head.summary)


@pytest.mark.usefixtures("engine_hosts")
def test_log_with_long_steps_outranks_a_pair_of_its_age_that_has_more_entries(monkeypatch):
    pair = create_engine_line(["camera"] * 2, sample_counts=[20, 20])
    pair.run_until(7.5)
    monkeypatch.setattr(Deployment, "draw_min_job_rounds", lambda *_: 1.5)
    fleet = create_engine_line(["camera"] * 4)
    fleet.run_until(7.5)
    pair_head, head = (simulation.hosts[0].engine._holders["camera"].head for simulation in (pair, fleet))

    assert head.index <= ENTRIES.new_log_rounds < pair_head.index
    assert BranchOrder().is_preferred(head.summary, pair_head.summary)
