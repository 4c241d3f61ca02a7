"""A trained fleet in the simulator, whose nodes can change their encoders."""

import numpy as np
from msgspec.structs import replace

from sheafmesh.mixture.records import decode_selection
from sheafmesh.node.checkpoint import restore_model
from sheafmesh.testbed.simulator.simulation import create_simulation

TRAINED_ROUND = 30


def list_arrays(model):
    return dict(model.encoders), dict(model.private), [(list_arrays(item), weights) for item, weights in model.members]


class Fleet:
    """A line of three nodes with 400 samples each, and a fourth with 12."""

    def __init__(self, **group_keys):
        groups = [
            {"name": name, "node_count": count, "sensor_sets": ["radar"], "sample_count_range": [rows, rows]}
            | group_keys
            for name, count, rows in (("large", 3, 400), ("small", 1, 12))
        ]
        self.simulation = create_simulation(group=groups, topologies={"main-area": "line"})
        self.hosts, deployment = list(self.simulation.hosts.values()), self.simulation.deployment
        self.encoders = deployment.fleet.encoders
        self._changes, build_config = {}, deployment.build_node_config

        def build_changed_config(index, *arguments):
            config = build_config(index, *arguments)
            return replace(config, fleet=replace(config.fleet, encoders=self.encoders | self._changes.get(index, {})))

        deployment.build_node_config = build_changed_config
        self.simulation.run_until(TRAINED_ROUND + 0.99)

    def restart_node(self, host, **encoders):
        self.change_encoders(host, **encoders)
        self.run_rounds(1)

    def change_encoders(self, host, **encoders):
        self._changes[host.index] = encoders
        host.config = self.simulation.deployment.build_node_config(host.index)
        host.kill_process()
        host.start_process()

    def list_served_sources(self, host, round_count):
        """Return what `host` serves after each of the next rounds; it is empty while the node refuses."""
        sources = []
        for _ in range(round_count):
            self.simulation.run_until(self.simulation.time + 1)
            sources.append(host.get_status().served_sources)
        return sources

    def run_rounds(self, round_count):
        """Every node serves what its disk holds after each round."""
        for _ in range(round_count):
            self.simulation.run_until(self.simulation.time + 1)
            for host in self.hosts:
                served, checkpoint = host.node.served, host.store.load_checkpoint()
                assert served.round == checkpoint.round
                assert served.sources == decode_selection(checkpoint.records).sources
                restored = restore_model(host.config, checkpoint)
                np.testing.assert_equal(list_arrays(restored), list_arrays(served.model))

    def get_rollouts(self):
        return [host.get_status().rollout for host in self.hosts]

    def finish_rollouts(self, max_round_count):
        for _ in range(max_round_count):
            if not any(self.get_rollouts()):
                return
            self.run_rounds(1)
        raise AssertionError(self.get_rollouts())
