"""Buses carry entries across a partition, but no sums back."""

import pytest

from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import UNLIMITED_SAMPLE_COUNT, get_relay, run_round

pytestmark = pytest.mark.usefixtures("random_updates")

CENTRE_COUNT, WEST_COUNT, CUT_ROUND = 16, 5, 7
# That end of the west's line is too far from the bridge for a failover.
CENTRE_INDEX, WEST_INDEX = 0, CENTRE_COUNT + WEST_COUNT - 1


def run_partition(sequencer_index):
    """Return a simulation 12 rounds into a partition. A bus leaves each area in about every round."""
    keys = {"sensor_sets": ["camera"], "packet_loss": 0, "sample_count_range": [UNLIMITED_SAMPLE_COUNT] * 2}
    groups = [
        {"name": "centre-roadside", "node_count": CENTRE_COUNT, "areas": ["centre"], **keys},
        {"name": "west-roadside", "node_count": WEST_COUNT, "areas": ["west"], **keys},
        {"name": "buses", "node_count": 6, "areas": ["centre", "west"], "move_interval_rounds": 3, **keys},
    ]
    event = {"kind": "partition", "round_range": [CUT_ROUND, CUT_ROUND + 14], "targets": ["west"]}
    layout = {"bridges": [["centre", "west", 1]], "topologies": {"west": "line"}}
    simulation = create_simulation(["encoder.sync=log"], group=groups, event=[event], seed=1, **layout)
    simulation.run_until(-0.5)
    for index, host in simulation.hosts.items():
        host.node._engine._holders["camera"].restart_timeout(-2 if index == sequencer_index else 3)
    run_round(simulation, CUT_ROUND - 1)
    assert get_relay(simulation, sequencer_index).state.is_collecting
    run_round(simulation, CUT_ROUND + 12)
    return simulation


def test_majority_replaces_a_cut_off_sequencer():
    fields = get_relay(run_partition(WEST_INDEX), CENTRE_INDEX).state.position.head.fields

    assert fields.contributor_count >= CENTRE_COUNT


def test_minority_follows_the_entries_of_the_majority():
    simulation = run_partition(CENTRE_INDEX)
    centre_head, west_head = (get_relay(simulation, index).state.position.head for index in (CENTRE_INDEX, WEST_INDEX))

    assert west_head.is_in_term_of(centre_head)
    assert west_head.fields.round > CUT_ROUND + 6
