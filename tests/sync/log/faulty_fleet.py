from functools import partial

import numpy as np

from sheafmesh.sync import outer
from sheafmesh.sync.engine import FaultStatus
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import get_encoder_statuses


def get_findings(simulation, index):
    return simulation.hosts[index].get_status().faults.get("camera", FaultStatus())


def get_holder(simulation, index):
    return simulation.hosts[index].node.log_engine._holders["camera"]


def get_digests(simulation):
    return {index: get_holder(simulation, index)._weights.trained.replica.digest for index in simulation.hosts}


def get_faults(simulation):
    findings = {index: get_findings(simulation, index) for index in simulation.hosts}
    return {index: status.quarantine for index, status in findings.items() if status.quarantine}


def get_sequencer_index(simulation):
    return next(index for index, status in get_encoder_statuses(simulation).items() if status.depth == 0)


def create_fleet(holder_count, topology="geometric", **keys):
    """Return holders that contribute in every round, with few enough rows for quick rounds."""
    group = {"name": "n", "node_count": holder_count, "sensor_sets": ["camera"], "packet_loss": 0}
    group |= {"sample_count_range": [48, 48]}
    return create_simulation(["encoder.privacy=off"], group=[group], topologies={"main-area": topology}, **keys)


def corrupt_replay(simulation, index, monkeypatch):
    """Make one node's expansion of entries wrong, and return the function that repairs it."""
    weights = get_holder(simulation, index)._weights
    start_replay, expand_factor = weights.start_replay, outer.expand_factor

    def replay_with_wrong_product(replay_chain):
        with monkeypatch.context() as context:
            context.setattr(outer, "expand_factor", lambda *arguments: expand_factor(*arguments) + np.float32(0.1))
            return replay_chain()

    weights.start_replay = lambda chain: partial(replay_with_wrong_product, start_replay(chain))
    return partial(delattr, weights, "start_replay")
