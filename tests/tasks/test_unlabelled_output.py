"""A regression output that no sample labels has no value to answer."""

import json

import numpy as np
import torch

from sheafmesh.config import load_node_config
from tests.runtime.support import NodeProcess, wait_until
from tests.tasks.test_commands import CONFIG_PATH, run_command, write_inventory  # noqa: F401


def test_output_is_answered_with_nan_until_it_has_labels(run_command):  # noqa: F811
    run_command("init", "fleet", "--sensor=position=2", "--round-seconds=0.25", "--task=rate=regression(output_size=3)")
    write_inventory(["rate"])
    run_command("enroll", "fleet", "inventory.csv")
    positions = np.random.default_rng(0).random((200, 2), np.float32)
    rates = np.c_[positions, np.zeros(200)]
    request = {"inputs": [{"name": "position", "datatype": "FP32", "shape": [1, 2], "data": [0.5, 0.5]}]}

    with NodeProcess(load_node_config(CONFIG_PATH)) as node:

        def predict_rates(row_count):
            return node.client.predict("rate", {"position": positions[:row_count]})[1]

        node.client.ingest({"position": positions[:100], "rate": rates[:100] * (1, np.nan, 1)})
        wait_until(lambda: node.client.get_status()["counters"].get("commits", 0) >= 4)
        wait_until(lambda: node.client.get_status()["is_ready"])
        answers = np.concatenate([predict_rates(row_count) for row_count in (200, 1, 1, 1)])
        _, body = node.send_request("POST", "/v2/models/rate/infer", json.dumps(request).encode())
        run_command("export", CONFIG_PATH, "--output", "model.pt2")
        exported = torch.export.load("model.pt2").module()({"position": torch.from_numpy(positions)})["rate"]
        test_samples = {"position": positions, "rate": positions[:, [0, 1, 0]] * (1, 100, 0)}
        np.savez("test.npz", **test_samples)
        evaluation = json.loads(run_command("evaluate", CONFIG_PATH, "test.npz", "--json").out)["tasks"]["rate"]

        for metrics in (node.client.evaluate(test_samples)["rate"], evaluation["metrics"]):
            assert 45 < metrics["score"] <= 50  # Of the two outputs that vary, one is not answered.
            assert metrics["rmse"] < 0.1
        assert (np.isnan(answers) == [False, True, False]).all()
        assert (exported.isnan().numpy() == [False, True, False]).all()
        assert json.loads(body)["outputs"][0]["data"][1:] == [None, 0]

        node.client.ingest({"position": positions[100:], "rate": rates[100:]})
        wait_until(lambda: np.abs(predict_rates(200) - rates).mean() < 0.1)
