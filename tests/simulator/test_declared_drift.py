"""A `drift` event reaches its targets as declarations only if it `is_declared`. Local experts follow any other."""

import pytest

from sheafmesh.testbed.scenario import parse_scenario
from sheafmesh.testbed.scoring import score_model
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


def test_undeclared_drift_is_followed_and_suspected_only_where_it_happened():
    def score_nodes(round_number):
        simulation.run_until(round_number)
        evaluations = (simulation.deployment.samples.get_evaluation(host.config, round_number) for host in hosts)
        return [
            score_model(host.config, host.node.served.model, evaluation.render_test_samples()).points
            for host, evaluation in zip(hosts, evaluations, strict=True)
        ]

    group = GROUP | {"sample_count_range": [400, 400]}
    groups, drift = [group, group | {"name": "pole"}], DRIFT | {"fraction": 0.5}
    simulation = create_simulation(seed=SEED, round_count=20, group=groups, event=[drift])
    hosts = list(simulation.hosts.values())
    (mast_points, pole_points), (later_mast_points, later_pole_points) = score_nodes(5), score_nodes(18)

    assert later_mast_points > mast_points + 30 and later_pole_points > pole_points - 2
    assert [host.get_status().site.suspected_move is not None for host in hosts] == [True, False]
    assert not hosts[1].get_status().site.changed_fractions.get("beam")


def test_only_a_drift_can_be_declared():
    with pytest.raises(ValueError, match="'pause' cannot be declared"):
        parse_scenario({"group": [GROUP], "event": [DRIFT | {"kind": "pause", "is_declared": True}]})
