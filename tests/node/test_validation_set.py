"""A `validation_file` in a rollout, with all of the node's sensors or only some."""

import pytest
from msgspec.structs import replace

from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.scoring import score_model
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.node.lone_node import LONE_CONFIG, LoneNode, create_noisy_samples
from tests.node.test_redundant_sensor_rollout import ROW_COUNT, create_samples
from tests.sync.log.support import run_round


@pytest.mark.parametrize("validated_sensors", [["radar", "lidar"], ["lidar"]])
def test_validation_samples_do_not_hide_the_loss_of_one_sensor(validated_sensors):
    group = {"name": "all", "node_count": 1, "sensor_sets": ["radar+lidar"], "task_sets": ["beam"]}
    simulation = create_simulation(round_count=100, group=[group | {"sample_count_range": [0, 0]}])
    deployment, host = simulation.deployment, simulation.hosts[0]
    encoders = deployment.fleet.encoders

    def restart_with_narrow_encoder(sensor):
        narrow = replace(encoders[sensor], arguments={"hidden_sizes": [1]})
        deployment.fleet = replace(deployment.fleet, encoders=encoders | {sensor: narrow})
        host.kill_process()
        host.start_process()

    restart_with_narrow_encoder("lidar")
    run_round(simulation, 1)
    host.store_samples(range(ROW_COUNT), create_samples(host.config, 0, host.config.sensors))
    samples = create_samples(host.config, 2, ["radar"])
    run_round(simulation, 6)
    expected = score_model(host.config, host.node.served.model, samples).points

    restart_with_narrow_encoder("radar")
    host.node.set_validation_samples(create_samples(host.config, 3, validated_sensors))
    run_round(simulation, 30)

    assert score_model(host.config, host.node.served.model, samples).points > expected - 10
    assert host.get_status().rollout


def test_validation_samples_with_only_an_added_sensor_leave_the_comparison_to_the_held_out_rows():
    lone = LoneNode()
    lone.run_rounds(3)
    lone.restart_node(replace(LONE_CONFIG, sensors=("lidar", *LONE_CONFIG.sensors)))
    samples = create_noisy_samples(lone.config, 500, seed=1)
    lone.node.set_validation_samples(SampleBatch({"lidar": samples.inputs["lidar"]}, samples.labels))

    lone.run_rounds(4)

    assert 0 < lone.node.get_status(lone.now).rollout.row_count < 200
