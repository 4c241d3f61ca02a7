"""Forks end across relays whose links together take more than a round."""

import pytest

from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import cut_link, get_encoder_statuses

BOUND_ROUNDS = 16


def create_gap(label_counts, latency_ms, seed=0, relay_count=3):
    """Return a line of holders with `label_counts`, with the relays in its middle."""
    middle = len(label_counts) // 2
    nodes = [("camera", count) for count in label_counts]
    nodes[middle:middle] = [("radar", 0)] * relay_count
    common = {"node_count": 1, "packet_loss": 0, "latency_ms": latency_ms, "sample_rate_per_round": 0}
    groups = [
        common | {"name": f"n{index}", "sensor_sets": [sensor], "sample_count_range": [count] * 2}
        for index, (sensor, count) in enumerate(nodes)
    ]
    return create_simulation(group=groups, topologies={"main-area": "line"}, seed=seed)


def count_rounds_until_agreement(simulation, max_round_count=BOUND_ROUNDS + 1):
    for round_count in range(1, max_round_count):
        simulation.run_until(simulation.time + 1)
        statuses = get_encoder_statuses(simulation).values()
        if len({status.sequencer for status in statuses}) == 1 and all(status.is_in_sync for status in statuses):
            return round_count
    return max_round_count


@pytest.mark.parametrize("seed", range(3))
def test_holders_without_labels_join_a_trained_log(seed):
    simulation = create_gap([0, 0, 90, 0], 2000, seed)
    simulation.run_until(0.99)
    assert count_rounds_until_agreement(simulation) <= BOUND_ROUNDS


@pytest.mark.parametrize("label_count", [0, 600])
@pytest.mark.parametrize("heal_round", [3, 20])
def test_sides_that_grow_equally_agree_after_a_heal(label_count, heal_round):
    simulation = create_gap([label_count] * 2, 1500)
    cut_link(simulation, 1, 2)
    simulation.run_until(heal_round + 0.99)
    simulation.blocked_links = set()
    assert count_rounds_until_agreement(simulation) <= BOUND_ROUNDS
