"""Upgrades a running fleet of two areas from release 0.5.1, one area at a time, and changes its classes meanwhile.

    python -m benchmarks.fleet_upgrade.areas OLD_VENV/bin/sheafmesh --output DIRECTORY

The earlier release trains the fleet, publishes a renaming, and corrects samples. The exit status is 1 if a node loses
a sample, a label or over 2 points of accuracy, if a node of the earlier release accepts a new manifest, or if the
upgraded fleet does not agree on its manifest and its encoder.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
import tomllib
from contextlib import chdir, suppress
from pathlib import Path

import numpy as np
import tomli_w

from audit.fleet import find_free_ports
from sheafmesh.runtime.client import NodeClient, NodeRequestError

NEW_COMMAND = [sys.executable, "-m", "sheafmesh"]
AREAS = (("a1", "a2"), ("b1", "b2"))
NEIGHBOURS = {"a1": "", "a2": "a1", "b1": "a2", "b2": "b1"}
ROW_COUNTS = {"a1": 600, "a2": 40, "b1": 300, "b2": 40}
READING_SIZE, TEST_ROW_COUNT, CORRECTED_ROW_COUNT = 16, 2_000, 5
TRAINING_ROUNDS, TIMEOUT_ROUNDS = 30, 90
MAX_DROP_POINTS = 2.0
# Each class keeps its number through all renamings.
CLASS_NUMBERS = {"car": 0, "bus": 1, "coach": 1, "van": 2, "truck": 2}


def create_vehicles(rng, row_count):
    numbers = rng.integers(3, size=row_count)
    readings = rng.normal(size=(row_count, READING_SIZE)) + 2.5 * np.eye(READING_SIZE)[numbers]
    return readings.astype(np.float32), numbers


def run_command(command, command_line, expected_status=0):
    result = subprocess.run([*command, *command_line.split()], capture_output=True, text=True, check=False)
    if result.returncode != expected_status:
        raise RuntimeError(f"{command_line} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout + result.stderr


class Fleet:
    """Each stage raises `RuntimeError` if it fails. `classes` has the list of each manifest's version."""

    def __init__(self, old_command, round_seconds, seed):
        self.old_command, self.round_seconds, self.rng = old_command, round_seconds, np.random.default_rng(seed)
        self.ports = dict(zip(NEIGHBOURS, find_free_ports(len(NEIGHBOURS)), strict=True))
        self.clients = {node_id: NodeClient(f"127.0.0.1:{port}") for node_id, port in self.ports.items()}
        self.processes, self.classes, self.expected = {}, {}, {}
        self.test_readings, self.test_numbers = create_vehicles(self.rng, TEST_ROW_COUNT)

    def start_old_release(self):
        run_command(self.old_command, f"init fleet --sensor radar={READING_SIZE} --round-seconds {self.round_seconds}")
        self._edit_classes(0, ["car", "bus", "van"])
        lines = [f"{i},127.0.0.1:{port},127.0.0.1:{port},radar,kind,{NEIGHBOURS[i]}" for i, port in self.ports.items()]
        Path("inventory.csv").write_text("\n".join(["id,address,http_address,sensors,tasks,neighbours", *lines]))
        run_command(self.old_command, "enroll fleet inventory.csv")
        for node_id, row_count in ROW_COUNTS.items():
            shutil.copytree(f"fleet/nodes/{node_id}", node_id)
            readings, numbers = create_vehicles(self.rng, row_count)
            np.savez("samples.npz", id=np.arange(row_count), radar=readings, kind=numbers)
            run_command(self.old_command, f"ingest {node_id}/node.toml samples.npz")
            self._start_process(node_id, self.old_command)
        self._wait_until("all nodes are ready", NEIGHBOURS, lambda status: status["is_ready"])
        run_command(self.old_command, "backup b1/node.toml --output backup")

    def change_old_release(self):
        for version, classes in enumerate((["car", "coach", "van"], ["van", "car", "coach"]), 1):
            self._edit_classes(version, classes)
            run_command(self.old_command, "publish fleet --via a1/node.toml")
            self._wait_for_manifest(NEIGHBOURS, version)
        np.savez("labels.npz", id=np.arange(CORRECTED_ROW_COUNT), kind=np.array(["coach"] * CORRECTED_ROW_COUNT))
        run_command(self.old_command, "samples relabel b1/node.toml labels.npz")
        run_command(self.old_command, f"samples delete b1/node.toml --id {CORRECTED_ROW_COUNT}")
        time.sleep(TRAINING_ROUNDS * self.round_seconds)
        self.expected = {node_id: self._describe_node(node_id) for node_id in NEIGHBOURS}

    def upgrade_first_area(self):
        self._upgrade_nodes(AREAS[0])

    def publish_during_upgrade(self):
        self._edit_classes(3, ["truck", "coach", "car"])
        self._expect_refusal("publish fleet --via a1/node.toml", 2, "class_ids")
        self._edit_classes(3, ["truck", "coach", "car"], class_ids={"truck": "van"})
        self._expect_refusal("publish fleet --via b1/node.toml", 1, "manifest format 1")
        run_command(NEW_COMMAND, "publish fleet --via a1/node.toml")
        self._wait_for_manifest(AREAS[0], 3)
        with suppress(NodeRequestError):
            self.clients["b1"].request_json("PUT", "/v1/manifest", Path("fleet/published.manifest").read_bytes())
            raise RuntimeError("a node of the earlier release has accepted the new manifest")

    def upgrade_second_area(self):
        self._upgrade_nodes(AREAS[1])
        self._wait_for_manifest(NEIGHBOURS, 3)
        self._wait_until("the encoders are in sync", NEIGHBOURS, lambda item: item["encoders"]["radar"]["is_in_sync"])

    def restore_old_backup(self):
        self._stop_process("b1")
        shutil.rmtree("b1/data")
        shutil.copytree("backup", "b1/data")
        self._start_process("b1", NEW_COMMAND)
        self._wait_for_manifest(["b1"], 3)

    def verify_nodes(self):
        """Return each node's accuracy in points."""
        points = {}
        for node_id, (expected_labels, expected_points) in self.expected.items():
            labels, points[node_id] = self._describe_node(node_id)
            if labels != expected_labels:
                raise RuntimeError(f"node {node_id} has other samples or labels than before the upgrade")
            if points[node_id] < expected_points - MAX_DROP_POINTS:
                raise RuntimeError(f"node {node_id} has {points[node_id]} points, and had {expected_points}")
        return points

    def stop_processes(self):
        for node_id in list(self.processes):
            self._stop_process(node_id)

    def _describe_node(self, node_id):
        """Return the class number of each sample, and the accuracy."""
        client = self.clients[node_id]
        names = self.classes[client.get_status()["manifest"]["applied_version"]]
        numbers = np.array([CLASS_NUMBERS[name] for name in names])
        samples = client.request_json("GET", "/v1/samples")["samples"]
        labels = {sample["id"]: numbers[np.argmax(sample["labels"]["kind"])] for sample in samples}
        predictions = client.predict("kind", {"radar": self.test_readings})[1]
        return labels, round(100 * float(np.mean(numbers[predictions.argmax(axis=1)] == self.test_numbers)), 1)

    def _edit_classes(self, version, classes, **arguments):
        table = tomllib.loads(Path("fleet/fleet.toml").read_text())
        table["tasks"] = {"kind": {"factory": "classification", "arguments": {"classes": classes, **arguments}}}
        Path("fleet/fleet.toml").write_text(tomli_w.dumps(table))
        self.classes[version] = classes

    def _expect_refusal(self, command_line, expected_status, expected_text):
        if expected_text not in (output := run_command(NEW_COMMAND, command_line, expected_status)):
            raise RuntimeError(f"{command_line}: expected {expected_text!r} in {output!r}")

    def _upgrade_nodes(self, node_ids):
        for node_id in node_ids:
            self._stop_process(node_id)
            self._start_process(node_id, NEW_COMMAND)
            self._wait_until(f"node {node_id} is ready", [node_id], lambda status: status["is_ready"])

    def _start_process(self, node_id, command):
        with Path(f"{node_id}.log").open("a") as log:
            arguments, environment = [*command, "node", f"{node_id}/node.toml"], os.environ | {"OMP_NUM_THREADS": "1"}
            self.processes[node_id] = subprocess.Popen(arguments, stderr=log, env=environment)

    def _stop_process(self, node_id):
        process = self.processes.pop(node_id)
        process.terminate()
        process.wait()

    def _wait_for_manifest(self, node_ids, version):
        def has_applied(status):
            manifest = status["manifest"]
            return status["is_ready"] and (manifest["applied_version"], manifest["state"]) == (version, "applied")

        self._wait_until(f"manifest {version} is applied", node_ids, has_applied)

    def _wait_until(self, description, node_ids, condition):
        for _ in range(TIMEOUT_ROUNDS):
            with suppress(NodeRequestError):
                if all(condition(self.clients[node_id].get_status()) for node_id in node_ids):
                    return
            time.sleep(self.round_seconds)
        raise RuntimeError(f"expected within {TIMEOUT_ROUNDS} rounds: {description}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("old_command", type=Path)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--round-seconds", type=float, default=2.0)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    fleet = Fleet([arguments.old_command.absolute()], arguments.round_seconds, arguments.seed)
    stages = (
        *(fleet.start_old_release, fleet.change_old_release, fleet.upgrade_first_area),
        *(fleet.publish_during_upgrade, fleet.upgrade_second_area, fleet.restore_old_backup),
    )
    arguments.output.mkdir(parents=True)
    with chdir(arguments.output):
        try:
            for stage in stages:
                stage()
                print(f"{stage.__name__}: {json.dumps(fleet.verify_nodes())}", flush=True)
        except RuntimeError as error:
            sys.exit(f"FAILED: {error}")
        finally:
            fleet.stop_processes()


if __name__ == "__main__":
    main()
