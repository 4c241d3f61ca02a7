"""What the privacy budget does to a running log."""

from dataclasses import replace

import numpy as np

from sheafmesh.sync import cohort
from sheafmesh.sync.privacy import PrivacyAccount
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import get_log_weights, is_agreed, run_round


def create_fleet(*sample_counts):
    groups = [
        {"name": f"n{index}", "node_count": 1, "sensor_sets": ["camera"], "sample_count_range": [count, count]}
        for index, count in enumerate(sample_counts)
    ]
    return create_simulation(group=[group | {"packet_loss": 0} for group in groups], topologies={"main-area": "line"})


def measure_movement(simulation, first_round, last_round, index=0):
    """Return how far the node's shared weights move between the two rounds, over their norm."""
    weights = []
    for round_number in (first_round, last_round):
        run_round(simulation, round_number)
        weights.append(get_log_weights(simulation.hosts[index]))
    return np.linalg.norm(weights[1] - weights[0]) / np.linalg.norm(weights[0])


def test_holders_with_few_samples_agree_and_serve_without_changing_the_encoder():
    simulation = create_fleet(10, 20)
    assert measure_movement(simulation, 1, 12) == 0
    assert is_agreed(simulation)


def test_rare_members_reserve_a_charge_only_before_their_turns(monkeypatch):
    monkeypatch.setattr(cohort, "PARAMETERS", replace(cohort.PARAMETERS, member_count=2))
    simulation, allowed_snrs, limit_snr = create_fleet(*[60] * 12), [], PrivacyAccount.limit_snr
    run_round(simulation, 5)

    def record_snr(*arguments):
        allowed_snrs.append(limit_snr(*arguments))
        return allowed_snrs[-1]

    monkeypatch.setattr(PrivacyAccount, "limit_snr", record_snr)
    accounts = [host.node.log_engine._holders["camera"].ledger.account for host in simulation.hosts.values()]
    has_reservation = []
    for round_number in range(6, 12):
        run_round(simulation, round_number)
        has_reservation += [account.reserve_exposure() > account.exposure for account in accounts]

    assert np.mean(has_reservation) < 0.9
    assert len(allowed_snrs) >= 3
    assert all(allowed_snrs)


def test_wiped_holder_still_reports_the_weight_on_which_it_has_spent_its_budget():
    simulation = create_fleet(400, 34)
    host, spent_weights = simulation.hosts[1], []
    for round_number in (24, 40):
        run_round(simulation, round_number)
        spent_weights.append(host.node.log_engine._holders["camera"]._labels.spent_weight)
        host.replace_disk()
        host.start_process()
    assert spent_weights == [5, 5]


def test_a_holder_with_few_samples_relays_and_follows_the_log():
    simulation = create_fleet(100, 5, 100)
    assert measure_movement(simulation, 1, 12, index=1) > 0.1
    assert is_agreed(simulation)


def test_a_node_that_has_never_had_a_peer_trains_on_few_samples():
    assert measure_movement(create_fleet(10), 1, 12) > 0.1


def test_a_node_stays_protected_after_its_peers_are_removed():
    simulation = create_fleet(10, 10)
    run_round(simulation, 3)
    simulation.hosts[0].node.set_peers([], simulation.hosts[0].read_clock())
    assert measure_movement(simulation, 4, 20) == 0


def test_the_encoder_stops_changing_when_the_budgets_are_spent():
    simulation = create_fleet(35, 35)
    assert measure_movement(simulation, 1, 30) > 0.1
    assert measure_movement(simulation, 30, 45) == 0
    assert is_agreed(simulation)
