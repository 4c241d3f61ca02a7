import pytest

from tests.sync.log.radar_fleet import create_star, store_site_samples
from tests.sync.log.support import cut_link, get_relay, run_round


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
