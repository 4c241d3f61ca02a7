"""Upgrades three running nodes by the changelog's steps, and checks that they keep their stored state.

    python -m benchmarks.fleet_upgrade.stored_state OLD.whl NEW.whl --output DIRECTORY

Build each wheel with `pip wheel --no-deps`. The earlier release ingests files with and without ids, trains, deletes,
relabels and pins, as far as it has those commands. The exit status is 1 if a sample is lost, changed, duplicated or
restored, a pinned prediction changes, a round decreases, or a score falls over 2 points below that before the upgrade.
"""

import argparse
import io
import json
import shutil
import sys
import time
import tomllib
import urllib.request
from pathlib import Path

import numpy as np
import tomli_w

from audit.fleet import find_free_ports
from benchmarks.fleet_upgrade.installed_node import CAMERA_SHAPE, RADAR_SIZE, Installation, InstalledNode

FILE_ROW_COUNTS = {"roof": 500, "pole": 150, "bus": 40}  # Of each of a node's two files.
DELETED_ROW_COUNT, RELABELLED_ROW_COUNT, APPENDED_ROW_COUNT = 3, 2, 5
TRAINING_ROUNDS, SETTLING_ROUNDS, TIMEOUT_ROUNDS = 40, 20, 100
MAX_DROP_POINTS = 2.0
MAX_PINNED_DIFFERENCE = 0.01  # Relative to the outputs' deviation. Release 0.2.0 served float16 weights.


def update_table(path, **fields):
    path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | fields))


def encode_reading(reading):
    """Return a key of `reading` in float32, which is all that release 0.1.0 stored."""
    return reading.astype(np.float32).tobytes()


def export_samples(node):
    with urllib.request.urlopen(f"{node.client.url}/v1/samples/export") as response:
        return dict(np.load(io.BytesIO(response.read())))


class Upgrade:
    def __init__(self, arguments):
        self._arguments, self._directory = arguments, arguments.output.resolve() / "city"
        self._operator = Installation(self._directory.with_name("operator"), arguments.old_wheel)
        self._has_corrections = "models" in self._operator.run_command("--help").split("Commands")[1].split()
        self._old_version = arguments.old_wheel.name.split("-")[1]
        sensors = ["radar", "camera"] if arguments.user_code else ["position", "profile"]
        tasks = ["beam", "heading"] if arguments.user_code else ["beam"]
        self.nodes = []
        for index, (node_id, port) in enumerate(zip(FILE_ROW_COUNTS, find_free_ports(3), strict=True)):
            installation = Installation(self._directory.with_name(node_id), arguments.old_wheel)
            rng = np.random.default_rng([arguments.seed, index])
            self.nodes.append(InstalledNode(node_id, self._directory, port, installation, sensors, tasks, rng))
        self.failures = []
        self._logs, self._expected_labels, self._rounds, self._first_scores, self._lowest_scores = {}, {}, {}, {}, {}
        self._pinned_outputs = self._pinned_round = None

    def check_condition(self, condition, description):
        if not condition:
            self.failures.append(description)
            print(f"FAILED: {description}", flush=True)

    def enroll_fleet(self):
        options = ["--sensor=position=2", f"--sensor=profile={RADAR_SIZE}"]
        self._operator.run_command("init", self._directory, "--round-seconds", self._arguments.round_seconds, *options)
        if self._arguments.user_code:
            encoders = {
                "radar": {"input_shape": [RADAR_SIZE], "factory": "user_code:RadarEncoder"},
                "camera": {"input_shape": CAMERA_SHAPE, "factory": "user_code:CameraEncoder"},
            }
            tasks = {"beam": {}, "heading": {"factory": "user_code:HeadingTask"}}
            update_table(self._directory / "fleet.toml", encoders=encoders, tasks=tasks)
        lines = ["id,address,sensors,tasks,neighbours,uplink_kbps"]
        for node, neighbor_id in zip(self.nodes, ("", *FILE_ROW_COUNTS), strict=False):
            lists = f"{'+'.join(node.sensors)},{'+'.join(node.tasks)}"
            lines.append(f"{node.id},127.0.0.1:{node.port},{lists},{neighbor_id},20000")
        (self._directory / "inventory.csv").write_text("\n".join(lines) + "\n")
        self._operator.run_command("enroll", self._directory, self._directory / "inventory.csv")
        if self._arguments.user_code:
            self.nodes[-1].has_adapter = True
            adapter = {"input_shape": [RADAR_SIZE], "factory": "user_code:MilliwattAdapter"}
            update_table(self.nodes[-1].config_path, adapters={"radar": adapter})

    def train_earlier_release(self):
        for node in self.nodes:
            row_count = FILE_ROW_COUNTS[node.id]
            keyed, self._logs[node.id] = node.create_samples(row_count), node.create_samples(row_count)
            self._expect_rows(node, keyed)
            self._expect_rows(node, self._logs[node.id])
            np.savez(node.directory / "keyed.npz", id=[f"frame-{index}" for index in range(row_count)], **keyed)
            np.savez(node.directory / "log.npz", **self._logs[node.id])
            self._ingest_files(node.installation, node, "keyed.npz", "log.npz")
        for node in self.nodes:
            node.start_process()
        for node in self.nodes:
            node.wait_until_ready()
        self.watch_fleet(TRAINING_ROUNDS)
        if self._has_corrections:
            for node in self.nodes:
                self._correct_samples(node)
            self.watch_fleet(SETTLING_ROUNDS)
            self._pinned_round = self.nodes[1].client.pin_model()
            self.watch_fleet(2)
            self._pinned_outputs = self.nodes[1].predict_test_rows()[1]
        self._first_scores = self.watch_fleet(5)
        self._lowest_scores.clear()

    def upgrade_nodes(self):
        for node in self.nodes:
            node.stop_process()
            shutil.copytree(node.directory / "data", self._directory.with_name(f"{node.id}-backup"))
            node.installation.install_wheel(self._arguments.new_wheel)
            node.start_process()
            node.wait_until_ready()
            self.watch_fleet(3)
        self._wait_until_in_sync()

    def use_earlier_client(self):
        for node in self.nodes:
            self._operator.run_command("status", node.config_path)
            self._ingest_files(self._operator, node, "keyed.npz")
            if self._old_version == "0.4.0":  # Its rows without ids are refused.
                self._ingest_files(self._operator, node, "log.npz", expected_status=1)
            else:
                self._append_to_log(node)
                self._ingest_files(self._operator, node, "log.npz")

    def ingest_grown_logs(self):
        self._operator.install_wheel(self._arguments.new_wheel)
        for node in self.nodes:
            if self._old_version < "0.5.0":
                self._ingest_files(node.installation, node, "log.npz", expected_status=2)
                self._append_to_log(node)
                node.installation.run_command(
                    "ingest", node.config_path, node.directory / "log.npz", "--equal-rows=skip"
                )
            self._append_to_log(node)
            self._ingest_files(node.installation, node, "keyed.npz", "log.npz")

    def convert_fleet_file(self):
        digests = self.nodes[0].client.get_status()["encoder_digests"]
        print(self._operator.run_command("upgrade", self._directory))
        for node in self.nodes:
            node.stop_process()
            node.start_process()
            node.wait_until_ready()
            status = node.client.get_status()
            self.check_condition(status["encoder_digests"] == digests, f"{node.id} has other encoder digests")
            self.check_condition(status["rollout"] is None, f"{node.id} has a rollout")
            self.watch_fleet(1)
        self._wait_until_in_sync()

    def publish_manifest(self):
        config_path = self.nodes[0].config_path
        self._operator.run_command("enroll", self._directory, self._directory / "inventory.csv")
        print(self._operator.run_command("publish", self._directory, "--via", config_path))
        self.watch_fleet(SETTLING_ROUNDS)
        summary = json.loads(self._operator.run_command("status", config_path, "--mesh", "--json"))
        self.check_condition(summary["node_count"] == len(self.nodes), f"the fleet's summary is {summary}")

    def remove_pin(self):
        if self._has_corrections:
            self._pinned_outputs = self._pinned_round = None
            self.nodes[1].client.remove_pin()
        self.watch_fleet(5)
        node = self.nodes[1]
        node.installation.run_command("export", node.config_path, "--output", node.directory / "model.pt2")

    def wipe_node(self):
        node = self.nodes[-1]
        node.installation.run_command("samples", "export", node.config_path, "--output", node.directory / "all.npz")
        node.stop_process()
        shutil.rmtree(node.directory / "data")
        self._ingest_files(node.installation, node, "all.npz")
        node.start_process()
        node.wait_until_ready()
        self._wait_until_in_sync()

    def watch_fleet(self, round_count):
        """Check each node's answers in each of `round_count` rounds, and return its mean score."""
        scores = {node.id: [] for node in self.nodes}
        for _ in range(round_count):
            for node in self.nodes:
                round_number, outputs, score = node.predict_test_rows()
                self.check_condition(round_number >= self._rounds.get(node.id, 0), f"the round of {node.id} decreased")
                self._rounds[node.id] = round_number
                scores[node.id].append(score)
                with (node.directory / "node.log").open("a") as log:
                    print(f"benchmark: round {round_number} scores {score:.1f}", file=log)
                self._lowest_scores[node.id] = min(score, self._lowest_scores.get(node.id, 100))
                if node is self.nodes[1] and self._pinned_outputs is not None:
                    difference = (abs(outputs - self._pinned_outputs) / outputs.std(axis=0).clip(0.1)).max()
                    self.check_condition(difference <= MAX_PINNED_DIFFERENCE, f"the pin's outputs moved {difference}")
            time.sleep(self._arguments.round_seconds)
        return {node_id: np.mean(values) for node_id, values in scores.items()}

    def check_state(self, stage_name):
        self.watch_fleet(1)
        for node in self.nodes:
            arrays, expected = export_samples(node), self._expected_labels[node.id]
            stored = sorted(
                zip(map(encode_reading, arrays[node.sensors[0]]), arrays["beam"].argmax(axis=1), strict=True)
            )
            description = f"{node.id} has {len(stored)} samples, which differ from the expected {len(expected)}"
            self.check_condition(stored == sorted(expected.items()), description)
        pinned_round = self.nodes[1].client.get_status()["pinned_round"]
        self.check_condition(pinned_round == self._pinned_round, f"pinned_round is {pinned_round}")
        drops = {key: round(float(self._first_scores[key] - score), 1) for key, score in self._lowest_scores.items()}
        self.check_condition(max(drops.values()) <= MAX_DROP_POINTS, "a score has dropped")
        print(f"== {stage_name}: largest drops {drops}, rounds {self._rounds}", flush=True)
        self._lowest_scores.clear()

    def run_stages(self):
        self.enroll_fleet()
        self.train_earlier_release()
        print("== Earlier release:", {key: round(float(score), 1) for key, score in self._first_scores.items()})
        stages = [self.upgrade_nodes, self.use_earlier_client, self.ingest_grown_logs, self.convert_fleet_file]
        for stage in (*stages, self.publish_manifest, self.remove_pin, self.wipe_node):
            try:
                stage()
            except RuntimeError as error:
                self.check_condition(False, str(error))
            self.check_state(stage.__name__)

    def _wait_until_in_sync(self):
        for _ in range(TIMEOUT_ROUNDS):
            encoders = [item for node in self.nodes for item in node.client.get_status()["encoders"].items()]
            sequencers = {(sensor, encoder["sequencer"]) for sensor, encoder in encoders}
            if len(sequencers) == len(dict(encoders)) and all(encoder["is_in_sync"] for _, encoder in encoders):
                return self.watch_fleet(SETTLING_ROUNDS)
            self.watch_fleet(1)
        raise RuntimeError(f"the encoders are not in sync after {TIMEOUT_ROUNDS} rounds: {encoders}")

    def _ingest_files(self, installation, node, *names, expected_status=0):
        paths = [node.directory / name for name in names]
        installation.run_command("ingest", node.config_path, *paths, expected_status=expected_status)

    def _expect_rows(self, node, arrays):
        labels = zip(map(encode_reading, arrays[node.sensors[0]]), arrays["beam"], strict=True)
        self._expected_labels.setdefault(node.id, {}).update(labels)

    def _append_to_log(self, node):
        rows = node.create_samples(APPENDED_ROW_COUNT)
        self._expect_rows(node, rows)
        self._logs[node.id] = {name: np.concatenate([array, rows[name]]) for name, array in self._logs[node.id].items()}
        np.savez(node.directory / "log.npz", **self._logs[node.id])

    def _correct_samples(self, node):
        """Delete the first and last stored rows, which are from both files, and relabel those beside them."""
        arrays, expected = export_samples(node), self._expected_labels[node.id]
        indices = [index for offset in range(DELETED_ROW_COUNT + RELABELLED_ROW_COUNT) for index in (offset, ~offset)]
        deleted, relabelled = indices[: 2 * DELETED_ROW_COUNT], indices[2 * DELETED_ROW_COUNT :]
        options = [f"--id={sample_id}" for sample_id in arrays["id"][deleted]]
        node.installation.run_command("samples", "delete", node.config_path, *options)
        labels = arrays["beam"][relabelled].argmax(axis=1) + 1
        np.savez(node.directory / "labels.npz", id=arrays["id"][relabelled], beam=labels)
        node.installation.run_command("samples", "relabel", node.config_path, node.directory / "labels.npz")
        readings = arrays[node.sensors[0]]
        expected.update(zip(map(encode_reading, readings[relabelled]), labels, strict=True))
        for reading in readings[deleted]:
            del expected[encode_reading(reading)]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("old_wheel", type=Path)
    parser.add_argument("new_wheel", type=Path)
    parser.add_argument("--output", type=Path, required=True, help="A new directory for the fleet and its logs.")
    parser.add_argument("--user-code", action="store_true", help="Use the encoders, adapter and task of user_code.py.")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--round-seconds", type=float, default=1.0)
    upgrade = Upgrade(parser.parse_args())
    try:
        upgrade.run_stages()
    finally:
        for node in upgrade.nodes:
            if node.process:
                node.stop_process()
    print(f"== {len(upgrade.failures)} checks failed.")
    sys.exit(bool(upgrade.failures))


if __name__ == "__main__":
    main()
