"""An enrolled fleet of real processes in the working directory. Each runs from a copy of its directory."""

import json
import multiprocessing
import os
import shutil
import sys
import tomllib
from pathlib import Path

import pytest
import tomli_w

from sheafmesh.cli import main
from sheafmesh.config import load_node_config
from sheafmesh.runtime.client import connect_node
from sheafmesh.runtime.daemon.process import run_node
from tests.runtime.support import find_free_address, wait_until
from tests.support import BEAM_COUNT, create_samples

ROUND_SECONDS = 0.5


def run_deployed_node(config_path):
    """The node can import the modules in its own directory."""
    sys.path.insert(0, str(config_path.parent))
    os.dup2(os.open(config_path.with_name("log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
    run_node(load_node_config(config_path), config_path=config_path)


class RunningFleet:
    def __init__(self, monkeypatch, capsys):
        self._monkeypatch, self._capsys = monkeypatch, capsys
        self.processes, self.rows = {}, {}
        sensors = "--sensor radar=2x3 --sensor position=2"
        self.run_command(f"init fleet {sensors} --task beam --round-seconds {ROUND_SECONDS}")
        for sensor in ("radar", "position"):
            self.edit_encoder(sensor, arguments={"hidden_sizes": [16]})

    def run_command(self, command_line, expected_status=0):
        self._monkeypatch.setattr(sys, "argv", ["sheafmesh", *command_line.split()])
        with pytest.raises(SystemExit) as exit_info:
            main()
        output = self._capsys.readouterr()
        assert exit_info.value.code == expected_status, output
        return output.err if expected_status else output.out

    def edit_fleet(self, **values):
        path = Path("fleet/fleet.toml")
        path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | values))

    def edit_encoder(self, sensor, **values):
        encoders = tomllib.loads(Path("fleet/fleet.toml").read_text())["encoders"]
        self.edit_fleet(encoders=encoders | {sensor: encoders[sensor] | values})

    def add_row(self, node_id, sensors="position", neighbours="", group=""):
        self.rows[node_id] = f"{node_id},{find_free_address()},{sensors},beam,{neighbours},{group},{BEAM_COUNT},10000"

    def enroll_nodes(self):
        header = "id,address,sensors,tasks,neighbours,group,beam_count,uplink_kbps"
        Path("inventory.csv").write_text("\n".join([header, *self.rows.values()]))
        self.run_command("enroll fleet inventory.csv")

    def start_line(self, sensors_by_id, canary_ids=()):
        """Start nodes that are linked in a line, and wait until all serve."""
        for previous_id, (node_id, sensors) in zip(["", *sensors_by_id], sensors_by_id.items(), strict=False):
            self.add_row(node_id, sensors, previous_id, "canary" * (node_id in canary_ids))
        self.enroll_nodes()
        for node_id in sensors_by_id:
            self.deploy_node(node_id)
        for node_id in sensors_by_id:
            self.add_samples(node_id)
        wait_until(lambda: all(self.is_linked(i) and self.get_status(i)["is_ready"] for i in sensors_by_id))

    def deploy_node(self, node_id):
        shutil.copytree(Path("fleet/nodes", node_id), node_id)
        self.start_node(node_id)

    def start_node(self, node_id):
        context = multiprocessing.get_context("forkserver")
        context.set_forkserver_preload([run_node.__module__])
        self.processes[node_id] = context.Process(
            target=run_deployed_node, args=(Path(node_id, "node.toml").absolute(),)
        )
        self.processes[node_id].start()

    def kill_node(self, node_id):
        process = self.processes.pop(node_id)
        process.kill()
        process.join()

    def add_samples(self, node_id):
        sample_ids, batch = create_samples(200, seed=sum(node_id.encode()))
        client = self.connect(node_id)
        arrays = {sensor: batch.inputs[sensor] for sensor in client.config.sensors}
        wait_until(lambda: client.ingest({"id": sample_ids, "beam": batch.labels["beam"], **arrays}))

    def connect(self, node_id):
        return connect_node(Path(node_id, "node.toml"))

    def get_status(self, node_id):
        return self.connect(node_id).get_status()

    def is_linked(self, node_id):
        return all(link["is_up"] for link in self.get_status(node_id)["links"])

    def get_mesh_status(self, node_id):
        return json.loads(self.run_command(f"status {node_id}/node.toml --mesh --json"))

    def wait_for_manifest(self, version, node_ids=None, state="applied"):
        for node_id in node_ids or self.processes:
            expected = {"version": version, "state": state}.items()
            wait_until(lambda: expected <= self.get_status(node_id)["manifest"].items())  # noqa: B023
