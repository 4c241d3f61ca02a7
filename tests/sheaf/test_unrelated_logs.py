"""Head sections are in the space of their encoders, so those of two unrelated logs must not mix."""

from sheafmesh.testbed.scoring import score_model
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import run_round

HEAL_ROUND = 30


def test_small_winner_of_a_fork_keeps_its_score_through_the_heal():
    common = {"sensor_sets": ["radar"], "task_sets": ["beam"], "packet_loss": 0}
    sides = ("rich", "home", 1, 2000), ("small", "home", 2, 16), ("far", "away", 3, 300)
    groups = [
        common | {"name": name, "areas": [area], "node_count": node_count, "sample_count_range": [row_count] * 2}
        for name, area, node_count, row_count in sides
    ]
    event = {"kind": "partition", "targets": ["away"], "round_range": [0, HEAL_ROUND]}
    simulation = create_simulation(
        seed=1, parameter_count=50_000, round_count=100, group=groups, bridges=[["home", "away", 2]], event=[event]
    )
    hosts = {host.config.id: host for host in simulation.hosts.values()}
    host, points = hosts["small-1"], []
    samples = simulation.deployment.samples.render_validation_samples(host.index, 0, 1000)

    for round_number in range(HEAL_ROUND, HEAL_ROUND + 10):
        run_round(simulation, round_number)
        points.append(score_model(host.config, host.node.served.model, samples).points)

    assert not hosts["far-0"].get_status().encoders["radar"].sequencer.startswith("far")
    assert min(points) > points[0] - 2
