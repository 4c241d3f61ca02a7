"""A `drift` event reaches its targets as declarations only if it `is_declared`."""

import pytest

from sheafmesh.testbed.scenario import parse_scenario
from sheafmesh.testbed.simulator.simulation import create_simulation

GROUP = {
    "name": "mast",
    "node_count": 1,
    "sensor_sets": ["position"],
    "task_sets": ["beam"],
    "sample_count_range": [200, 200],
    "sample_rate_per_round": 8,
}
DRIFT = {"kind": "drift", "round_range": [3, 3], "targets": ["mast"]}
SEED = 4  # Its drift turns the antenna by several beams.


@pytest.mark.parametrize("is_declared", [False, True])
def test_node_estimates_only_a_declared_drift(is_declared):
    simulation = create_simulation(
        seed=SEED, round_count=20, group=[GROUP], event=[DRIFT | {"is_declared": is_declared}]
    )

    simulation.run_until(8)

    host = simulation.hosts[0]
    shifts = [estimate.shifts["beam"] for estimate in host.get_status().site.estimates.values()]
    assert [abs(shift) > 2 for shift in shifts] == [True] * is_declared


def test_only_a_drift_can_be_declared():
    with pytest.raises(ValueError, match="'pause' cannot be declared"):
        parse_scenario({"group": [GROUP], "event": [DRIFT | {"kind": "pause", "is_declared": True}]})
