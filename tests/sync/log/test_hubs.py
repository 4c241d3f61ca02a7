"""A relay with many children keeps them at the head, and still sends its sections."""

from collections import Counter
from itertools import count

import pytest

from sheafmesh.node.exchange import SHEAF_STREAM
from sheafmesh.testbed.simulator.observer import Observer
from sheafmesh.testbed.simulator.simulation import create_simulation


class SectionCounter(Observer):
    def __init__(self):
        self.counts = Counter()

    def observe_commit(self, host, time, commit):
        self.counts.update((item.peer_id, host.id) for item in commit.applied_updates if item.stream == SHEAF_STREAM)


def create_hub(leaf_count, other_count, sensors, observer=None, leaf_label_count=20):
    """Return a tree of the hub 0, its leaves, and a binary tree of other holders whose root has the most labels."""
    common = {"sensor_sets": [sensors], "packet_loss": 0, "sample_rate_per_round": 0}
    sizes = {
        "hub": (1, 600),
        "leaf": (leaf_count, leaf_label_count),
        "root": (min(1, other_count), 2000),
        "other": (other_count - 1, 0),
    }
    groups = [
        common | {"name": name, "node_count": node_count, "sample_count_range": [label_count] * 2}
        for name, (node_count, label_count) in sizes.items()
        if node_count > 0
    ]
    simulation = create_simulation(observer=observer, group=groups, parameter_count=24_000, budget_bytes=32_000)
    edges = [(0, index) for index in range(1, leaf_count + 1 + min(1, other_count))]
    edges += [(leaf_count + index // 2, leaf_count + index) for index in range(2, other_count + 1)]
    city = simulation.deployment.city
    city.get_neighbors = lambda index, time: [sum(edge) - index for edge in edges if index in edge]
    city.is_linked = lambda sender, receiver, time: True
    return simulation


def get_leaf_lag(simulation, leaf_count):
    hub, *leaves = (simulation.hosts[index].get_status().encoders for index in range(leaf_count + 1))
    return max(hub[sensor].trained_index - leaf[sensor].trained_index for leaf in leaves for sensor in hub)


def test_leaves_of_one_hub_in_a_larger_fleet_stay_at_the_head():
    simulation = create_hub(5, 24, "camera+lidar+position+radar")
    simulation.run_until(25.99)
    assert get_leaf_lag(simulation, 5) <= 2


def test_leaves_that_send_sums_catch_up_while_heads_wait_for_the_budget():
    simulation = create_hub(4, 20, "camera+lidar+position+radar", leaf_label_count=500)
    lagging_round_count = 0
    # The hub's overload starts in a round that depends on rounding, and then shrinks the entries.
    for round_number in count(3):
        simulation.run_until(round_number - 0.01)
        lagging_round_count += (is_lagging := get_leaf_lag(simulation, 4) > 4)
        assert lagging_round_count <= 10
        if round_number >= 28 and not is_lagging:
            break


@pytest.mark.parametrize("sensors", ["position+radar", "camera+lidar+position+radar"])
def test_sequencer_with_three_leaves_sends_sections_in_most_rounds(sensors):
    counter = SectionCounter()
    simulation = create_hub(3, 0, sensors, counter)
    simulation.run_until(15)
    counter.counts.clear()
    simulation.run_until(35)
    assert min(counter.counts["hub-0", f"leaf-{index}"] for index in range(3)) >= 15


def test_entries_fit_an_uplink_that_carries_less_than_the_budget():
    group = {"name": "n", "node_count": 2, "sensor_sets": ["camera"], "sample_count_range": [600] * 2}
    group |= {"uplink_kbps_range": [100, 100], "packet_loss": 0}
    simulation = create_simulation(group=[group], parameter_count=100_000, budget_bytes=400_000, round_seconds=1)
    simulation.run_until(25.99)
    indices = [host.get_status().encoders["camera"].trained_index for host in simulation.hosts.values()]
    assert max(indices) - min(indices) <= 2
    assert all(host.node.served.is_in_sync for host in simulation.hosts.values())
