"""The fleets that a trial can run. Each advances to a time and returns the models that its nodes serve.

`LockstepFleet` favours the rivals. Its nodes run the production trainer and sheaf, but there are no headers, beacons,
losses, outages or restarts; routes are known at once; and a round's local update is mixed within that round.
"""

from collections.abc import Mapping

import numpy as np

from benchmarks.rivals.links import allocate_bytes, find_paths
from benchmarks.rivals.mixers import Mixer
from sheafmesh.model.state import EncoderUpdate, ModelState
from sheafmesh.node.checkpoint import get_initial_weights, get_layouts
from sheafmesh.node.learner import JobInput, Learner
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.gossip.replica import Replica, scale_update
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.seeding import derive_bytes
from sheafmesh.testbed.simulator.simulation import Simulation

# Payload bytes per node, as a share of the budget. The engines have about as much, but pay for headers from it.
PAYLOAD_BUDGET_SHARE = 0.75


class SimulatedFleet:
    """Production nodes on the simulator, with the scenario's links and faults."""

    def __init__(self, deployment: Deployment) -> None:
        self.simulation = Simulation(deployment)
        self.models: dict[int, ModelState] = {}

    def run_until(self, time: int) -> Mapping[int, ModelState]:
        self.simulation.run_until(time)
        for index, host in self.simulation.hosts.items():
            if host.node and host.node.served:
                self.models[index] = host.node.served.model
        return self.models


class LockstepFleet:
    """With `frozen_weights`, every node serves those encoders and trains only its heads and fusion."""

    def __init__(
        self, deployment: Deployment, mixer_type: type[Mixer], frozen_weights: Mapping[str, FloatArray] | None = None
    ) -> None:
        self.deployment, self.round, self.is_frozen = deployment, 0, frozen_weights is not None
        self.configs = [deployment.build_node_config(node.index) for node in deployment.city.nodes]
        seed = deployment.scenario.seed
        self.learners = [Learner(config, {}, seed << 20 | index) for index, config in enumerate(self.configs)]
        self.mixers = {sensor: mixer_type(layout) for sensor, layout in get_layouts(deployment.fleet).items()}
        self.replicas: dict[str, dict[int, Replica]] = {sensor: {} for sensor in self.mixers}
        for index, config in enumerate(self.configs):
            for sensor, initial in get_initial_weights(config).items():
                weights = frozen_weights[sensor] if frozen_weights else initial
                self.replicas[sensor][index] = Replica(self.mixers[sensor].layout, initial, weights, 0 * initial)
        self.neighbors: dict[int, list[int]] = {}
        self.projections: list[Mapping[str, bytes]] = [{} for _ in self.configs]
        self.models: dict[int, ModelState] = {}

    def run_until(self, time: int) -> Mapping[int, ModelState]:
        while self.round < time:
            self.update_links()
            previous_projections = list(self.projections)
            updates = [self.train_node(index, previous_projections) for index in range(len(self.configs))]
            for sensor in () if self.is_frozen else self.mixers:
                self.mix_sensor(sensor, updates)
            self.round += 1
        return self.models

    def update_links(self) -> None:
        city = self.deployment.city
        neighbors = {node.index: city.get_neighbors(node.index, self.round) for node in city.nodes}
        has_changed, self.neighbors = neighbors != self.neighbors, neighbors
        if self.is_frozen or not has_changed:
            return
        paths = {sensor: find_paths(neighbors, replicas) for sensor, replicas in self.replicas.items()}
        streams = {
            (sensor, stream): transmissions
            for sensor, mixer in self.mixers.items()
            for stream, transmissions in mixer.count_transmissions(paths[sensor]).items()
        }
        sizes = allocate_bytes(streams, PAYLOAD_BUDGET_SHARE * self.deployment.fleet.budget_bytes)
        for sensor, mixer in self.mixers.items():
            mixer.set_links(paths[sensor], {stream: size for (name, stream), size in sizes.items() if name == sensor})

    def train_node(self, index: int, projections: list[Mapping[str, bytes]]) -> Mapping[str, EncoderUpdate]:
        config, samples, node_ids = self.configs[index], self.deployment.samples, self.deployment.node_ids
        encoders = {sensor: self.replicas[sensor][index].weights for sensor in config.sensors}
        has_samples = samples.get_sample_range(index, self.round)
        neighbors = self.neighbors[index]
        job = JobInput(
            self.round,
            lambda: encoders,
            [samples.render_round_samples(index, self.round)] if has_samples else [],
            {node_ids[other]: derive_bytes(0, "link", *sorted((index, other))) for other in neighbors},
            {node_ids[other]: projections[other][config.id] for other in neighbors if config.id in projections[other]},
        )
        result = self.learners[index].run_round(job)
        self.models[index], self.projections[index] = result.training.model, result.projections
        return result.training.updates

    def mix_sensor(self, sensor: str, updates: list[Mapping[str, EncoderUpdate]]) -> None:
        mixer, replicas, movements = self.mixers[sensor], self.replicas[sensor], {}
        for index, replica in replicas.items():
            update = updates[index].get(sensor)
            movements[index] = scale_update(update) if update else np.zeros_like(replica.weights)
            mixer.label_counts[index] = update.label_count if update else 0
        vectors = {index: each.weights - each.initial_weights + movements[index] for index, each in replicas.items()}
        mixer.add_flows(vectors, movements, self.round)
        self.replicas[sensor] = {index: each.apply_movement(movements[index]) for index, each in replicas.items()}
