"""Runs the operations of `test_random_upgrades.py` with any release: python run_operations.py DIRECTORY

It reads `operations.json` and writes `scores.npy`, which has the stored model's outputs for `requests.npy`.
"""

import json
import os
import subprocess
import sys
import time
import tomllib
import urllib.request
from contextlib import suppress
from pathlib import Path

import numpy as np
import tomli_w
from typer.testing import CliRunner

from sheafmesh.cli import app
from sheafmesh.config import load_node_config
from sheafmesh.model.predictor import Predictor
from sheafmesh.node.checkpoint import restore_model
from sheafmesh.storage.reader import open_reader

CONFIG_PATH = "fleet/nodes/roof/node.toml"
TIMEOUT_SECONDS = 180


def run_command(*arguments):
    result = CliRunner().invoke(app, arguments, catch_exceptions=False)
    assert result.exit_code == 0, result.output


def set_encoder(fields):
    table = tomllib.loads((path := Path("fleet/fleet.toml")).read_text())
    table["encoders"]["position"] |= fields
    path.write_text(tomli_w.dumps(table))
    run_command("enroll", "fleet", "inventory.csv")


def correct_sample(position, beam, command, *options):
    """Apply `command` to the first sample with `position` and, unless it is None, the best `beam`."""
    with open_reader(load_node_config(CONFIG_PATH).data_directory) as reader:
        sample_ids, batch = reader.load_sample_ids(), reader.load_samples()
    is_match = (batch.inputs["position"].astype("f4") == np.float32(position)).all(axis=1)
    if beam is not None:
        is_match &= batch.labels["beam"][:, beam] == 1
    run_command("samples", command, CONFIG_PATH, f"--id={sample_ids[np.flatnonzero(is_match)[0]]}", *options)


def run_node(commit_count):
    url, deadline = f"http://{load_node_config(CONFIG_PATH).http_address}/v1/status", time.monotonic() + TIMEOUT_SECONDS
    opener, rounds = urllib.request.build_opener(urllib.request.ProxyHandler({})), set()
    with subprocess.Popen([sys.executable, "-m", "sheafmesh", "node", CONFIG_PATH]) as process:
        try:
            while len(rounds) < commit_count:
                assert process.poll() is None
                assert time.monotonic() < deadline
                with suppress(OSError), opener.open(url, timeout=TIMEOUT_SECONDS) as response:
                    if (status := json.load(response))["is_ready"]:
                        rounds.add(status["round"])
                time.sleep(0.05)
        finally:
            process.terminate()


def save_scores():
    with open_reader((config := load_node_config(CONFIG_PATH)).data_directory) as reader:
        model = restore_model(config, reader.load_checkpoint())
    np.save("scores.npy", Predictor(config).predict(model, "beam", {"position": np.load("requests.npy")}))


os.chdir(sys.argv[1])
for name, *arguments in json.loads(Path("operations.json").read_text()):
    globals()[name](*arguments)
