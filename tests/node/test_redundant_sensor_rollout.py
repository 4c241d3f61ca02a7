"""A request may have only the sensor whose encoder a rollout replaces."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.scoring import score_model
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import run_round

ROW_COUNT = 1000
POSITION_ERRORS = {"radar": 0.15, "lidar": 0.02}


def create_samples(config, seed, sensors):
    """Each sensor's readings are linear in the user's position, whose bearing is the beam."""
    rng = np.random.default_rng(seed)
    points, inputs = rng.normal(size=(ROW_COUNT, 2)), {}
    for sensor in sensors:
        patterns = np.random.default_rng(9).normal(size=(2, *config.fleet.encoders[sensor].input_shape))
        inputs[sensor] = np.tensordot(rng.normal(points, POSITION_ERRORS[sensor]), patterns, 1).astype(np.float32)
    beams = (np.arctan2(*points.T) / np.pi * 4 + 4).astype(int)
    return SampleBatch(inputs, {"beam": np.eye(32, dtype=np.float32)[beams]})


@pytest.mark.parametrize("is_validated", [False, True])
def test_rollout_keeps_the_score_of_requests_with_only_the_replaced_sensor(is_validated):
    group = {"name": "all", "node_count": 2, "sensor_sets": ["radar+lidar"], "task_sets": ["beam"]}
    group |= {"sample_count_range": [0, 0], "packet_loss": 0}
    simulation = create_simulation(round_count=100, group=[group], topologies={"main-area": "line"})
    deployment, host = simulation.deployment, simulation.hosts[0]
    encoders = deployment.fleet.encoders

    def narrow_encoder(sensor):
        narrow = replace(encoders[sensor], arguments={"hidden_sizes": [1]})
        deployment.fleet = replace(deployment.fleet, encoders=encoders | {sensor: narrow})

    narrow_encoder("lidar")
    run_round(simulation, 1)
    for index, item in simulation.hosts.items():
        item.store_samples(range(ROW_COUNT), create_samples(item.config, index, item.config.sensors))
    samples = create_samples(host.config, 2, ["radar"])
    run_round(simulation, 6)
    expected = score_model(host.config, host.node.served.model, samples).points

    narrow_encoder("radar")  # The better lidar encoder keeps the gain far from 0.
    for item in simulation.hosts.values():
        item.kill_process()
        item.start_process()
    if is_validated:
        host.node.set_validation_samples(samples)
    run_round(simulation, 35)

    assert score_model(host.config, host.node.served.model, samples).points > expected - 10
