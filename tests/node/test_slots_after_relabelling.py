"""The earlier models of a node whose `local` encoders have trained on labels that are then corrected."""

import numpy as np

from sheafmesh.node.local_model import count_earned_updates
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import run_round

ROW_COUNT = 20  # Too few for a privacy budget, so the nodes serve `local`.
RELABELLING_ROUND = 30


def test_encoders_that_await_their_retraining_become_no_members():
    group = {"name": "small", "node_count": 2, "sensor_sets": ["radar"], "task_sets": ["beam"], "packet_loss": 0}
    simulation = create_simulation(round_count=200, group=[group | {"sample_count_range": [ROW_COUNT] * 2}])
    host, labels = simulation.hosts[0], {"beam": np.eye(ROW_COUNT, 32, dtype=np.float32)}
    run_round(simulation, RELABELLING_ROUND)

    host.edit_samples(lambda store: store.relabel_samples(store.load_sample_ids(), labels))
    run_round(simulation, RELABELLING_ROUND + count_earned_updates(ROW_COUNT) + 18)

    model = host.node.served.model
    assert model.members
    for member, _ in model.members:
        np.testing.assert_allclose(member.encoders["radar"], model.encoders["radar"], atol=1e-3)
