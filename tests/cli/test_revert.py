"""`sheafmesh models revert` and its routes, on a real node."""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest

from sheafmesh.config import load_node_config
from sheafmesh.runtime.client import NodeRequestError
from sheafmesh.storage.types import SampleBatch
from tests.runtime.support import NodeProcess, find_free_address, wait_until

CONFIG_PATH = "fleet/nodes/a/node.toml"


def test_revert_needs_the_authority_and_a_restore_point_and_is_durable(run_command):
    header = "id,address,sensors,tasks,beam_count,neighbours"
    Path("inventory.csv").write_text(f"{header}\na,{find_free_address()},position,beam,4,\n")
    run_command("enroll fleet inventory.csv")
    positions = np.random.default_rng(0).uniform(size=(40, 2)).astype(np.float32)
    batch = SampleBatch(
        {"position": positions}, {"beam": np.eye(4, dtype=np.float32)[(4 * positions[:, 0]).astype(int)]}
    )
    with NodeProcess(load_node_config(CONFIG_PATH)) as node:
        node.client.add_samples(np.arange(40), batch)
        point = wait_until(lambda: node.client.list_restore_points()["position"]["points"])[0]
        assert f"position: {point['round']}" in run_command(f"models restore-points {CONFIG_PATH}")
        command = f"models revert {CONFIG_PATH} --round {point['round']}"
        assert f"its oldest is of round {point['round']}" in run_command(f"models revert {CONFIG_PATH} --round 0", 2)
        assert "--sensor radar: the node holds only" in run_command(f"{command} --sensor radar", 2)
        shutil.move("fleet/authority.key", "authority.key")
        assert "authority.key" in run_command(command, 2)
        order_round = node.client.list_restore_points()["position"]["next_order_round"]
        for sensor, entry_id, message in (
            ("position", point["entry_id"], "did not sign"),
            ("position", [1, 2, 3], "no such restore point"),
            ("radar", point["entry_id"], "sensor = 'radar'"),
        ):
            with pytest.raises(NodeRequestError, match=message) as error:
                node.client.add_revert_order(sensor, order_round, entry_id, bytes(64))
            assert error.value.status == 400
        assert node.send_request("POST", "/v1/models/revert", json.dumps({"sensor": "position"}))[0] == 400
        assert "ordered_reverts" not in node.client.get_status()["counters"]

        assert f"back to round {point['round']}" in run_command(f"{command} --fleet .")
        assert node.client.get_status()["counters"]["ordered_reverts"] == 1
        commit_count = node.client.get_status()["counters"]["commits"]
        wait_until(lambda: node.client.get_status()["counters"]["commits"] > commit_count)
        node.kill_process()
        node.start_process()
        assert node.client.list_restore_points()["position"]["applied_order_round"] >= order_round
