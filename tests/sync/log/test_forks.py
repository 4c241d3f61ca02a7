"""Which branch wins a fork, and how far a side with few labels moves the encoder. Node 0 is the `home` area."""

import numpy as np
import pytest

from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import count_served_encoders, get_log_weights, is_agreed, run_round

TRAINED_ROUND = 30


def create_fleet(away_node_count, away_label_count, *events, home_label_count=400, away_labels_per_round=0):
    """Each event is (kind, area, first round, last round)."""
    common = {"sensor_sets": ["camera"], "packet_loss": 0}
    home = {"name": "rich", "areas": ["home"], "node_count": 1, "sample_count_range": [home_label_count] * 2}
    away = {"name": "poor", "areas": ["away"], "node_count": away_node_count}
    away |= {"sample_count_range": [away_label_count] * 2, "sample_rate_per_round": away_labels_per_round}
    return create_simulation(
        round_count=1000,
        bridges=[["home", "away", 1]],
        group=[common | home, common | away],
        event=[{"kind": kind, "targets": [area], "round_range": rounds} for kind, area, *rounds in events],
    )


def get_weights_after(simulation, round_number, index=0):
    run_round(simulation, round_number)
    return get_log_weights(simulation.hosts[index])


def compute_distance(weights, reference):
    """Return the distance over the norm of `reference`. It exceeds 0.8 between unrelated logs."""
    return np.linalg.norm(weights - reference) / np.linalg.norm(reference)


@pytest.mark.parametrize(("node_count", "label_count"), [(1, 0), (2, 20)], ids=["empty_node", "poor_pair"])
def test_log_that_runs_while_the_fleet_is_off_does_not_replace_its_encoder(node_count, label_count):
    events = ("power_cut", "home", TRAINED_ROUND + 1, 250), ("join", "away", 0, TRAINED_ROUND + 1)
    simulation = create_fleet(node_count, label_count, *events)
    trained_weights = get_weights_after(simulation, TRAINED_ROUND)
    run_round(simulation, 262)
    statuses = [host.get_status() for host in simulation.hosts.values()]
    assert len({status.encoders["camera"].entry_hash for status in statuses}) == 1
    assert "branch_switches" not in statuses[0].counters
    assert compute_distance(get_weights_after(simulation, 262), trained_weights) < 0.4


def test_survivor_with_few_labels_keeps_the_fleet_encoder():
    simulation = create_fleet(1, 20, ("power_cut", "home", TRAINED_ROUND + 1, 400))
    anchor = get_weights_after(simulation, TRAINED_ROUND + 5, index=1)
    assert compute_distance(get_weights_after(simulation, 400, index=1), anchor) < 0.15
    run_round(simulation, 412)
    assert is_agreed(simulation)


def test_survivor_trains_the_encoder_again_once_it_has_new_labels():
    event = ("power_cut", "home", TRAINED_ROUND + 1, 400)
    simulation = create_fleet(1, 20, event, home_label_count=200, away_labels_per_round=3)
    weights = get_weights_after(simulation, 70, index=1)
    assert compute_distance(get_weights_after(simulation, 200, index=1), weights) > 0.3


def test_side_with_more_labels_wins_against_one_with_more_nodes():
    simulation = create_fleet(8, 15, ("partition", "away", 0, TRAINED_ROUND))
    run_round(simulation, TRAINED_ROUND + 12)
    assert is_agreed(simulation)
    assert "branch_switches" not in simulation.hosts[0].get_status().counters


@pytest.mark.parametrize(("age_rounds", "is_pilot_replaced"), [(4, False), (25, True)])
def test_district_with_more_labels_replaces_a_pilot_only_after_it_has_trained(age_rounds, is_pilot_replaced):
    simulation = create_fleet(2, 1000, ("join", "away", 0, 50 - age_rounds), ("partition", "away", 0, 50))
    run_round(simulation, 62)
    assert is_agreed(simulation)
    assert count_served_encoders(simulation) == 1
    assert ("branch_switches" in simulation.hosts[0].get_status().counters) == is_pilot_replaced
