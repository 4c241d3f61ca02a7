from dataclasses import replace

import msgspec
import numpy as np

from sheafmesh.model.encoders import get_encoder_layout
from sheafmesh.node.checkpoint import restore_model
from sheafmesh.sync.log import chain
from sheafmesh.sync.outer import Replica
from sheafmesh.sync.snapshot import encode_snapshot
from sheafmesh.testbed.record.replays import ModelRestorer
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import run_round

ROUND_COUNT = 10


def test_restorer_applies_each_entry_once_and_still_shows_a_differing_snapshot(monkeypatch):
    group = {"name": "poles", "node_count": 3, "sensor_sets": ["position"], "task_sets": ["beam"], "packet_loss": 0}
    simulation, cases = create_simulation(round_count=ROUND_COUNT + 1, group=[group]), []
    for round_number in range(3, ROUND_COUNT + 1):
        run_round(simulation, round_number)
        cases += [(host.config, host.store.load_checkpoint()) for host in simulation.hosts.values()]
    expected = [restore_model(*case).encoders["position"] for case in cases]
    calls, apply_entry, restorer = [], chain.apply_entry, ModelRestorer()
    monkeypatch.setattr(chain, "apply_entry", lambda *arguments: calls.append(arguments) or apply_entry(*arguments))

    np.testing.assert_array_equal([restorer.restore_model(*case).encoders["position"] for case in cases], expected)
    assert 5 < len(calls) <= ROUND_COUNT + 1

    config, checkpoint = cases[-1]
    key = next(key for key in checkpoint.records if "/chain/" in key).rpartition("/")[0] + "/base"
    snapshot = encode_snapshot(Replica.create(-expected[-1]), get_encoder_layout(config.fleet, "position"))
    records = {**checkpoint.records, key: msgspec.msgpack.encode((chain.GENESIS.data, snapshot))}
    weights = restorer.restore_model(config, faulty := replace(checkpoint, records=records)).encoders["position"]
    np.testing.assert_array_equal(weights, restore_model(config, faulty).encoders["position"])
    assert not np.allclose(weights, expected[-1], atol=0.01)
