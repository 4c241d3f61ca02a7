"""Upgrades a fleet of 20 node processes from an earlier release, node by node, and changes it under load.

    python -m benchmarks.fleet_upgrade OLD_VENV/bin/sheafmesh --output DIRECTORY

The earlier release enrolls and trains the fleet. It is then upgraded, gains a sensor, replaces an encoder, deletes bad
labels, revokes a node and has a bus change its address. The exit status is 1 if an acknowledged sample is lost, a
request fails outside its node's restart, or a score falls over 2 points below its value before the upgrade or before
the stage. A score is the mean of both tasks on 2,000 new samples of the node's site, taken over HTTP every 5 s.
"""

import argparse
import statistics
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from pathlib import Path

import numpy as np
import tomli_w

from audit.fleet import find_free_ports
from benchmarks.fleet_upgrade.nodes import TASKS, Node
from sheafmesh.runtime.client import SampleSelection
from sheafmesh.testbed.scenes import INPUT_SHAPES, draw_sites

COMMAND = [sys.executable, "-m", "sheafmesh"]
FLEET_SIZE = 20
SENSOR_SETS = ("camera", "camera+position", "position", "camera")
SAMPLE_COUNTS = (800, 30, 400, 100, 250)
LINK_OFFSETS = (1, 5)
MISLABELLED_INDEX, REVOKED_INDEX, BUS_INDEX = 0, 7, 13
RADAR_INDICES = range(0, FLEET_SIZE, 3)
MISLABELLED_ROW_COUNT = 300
ARRIVAL_FRACTION = 0.005  # Of a node's first samples, in each round of a rollout.
MAX_DROP_POINTS = 2.0
TRAINING_ROUNDS, SETTLING_ROUNDS, TIMEOUT_ROUNDS = 60, 15, 200


class Fleet:
    """Each stage returns a description of its result, or raises `RuntimeError`."""

    def __init__(self, old_command, directory, round_seconds, seed):
        self._old_command, self._directory, self._round_seconds = old_command, directory, round_seconds
        ports, node_ids = find_free_ports(2 * FLEET_SIZE + 1), [f"node-{index:02}" for index in range(FLEET_SIZE)]
        positions = np.random.default_rng(seed).uniform(size=(FLEET_SIZE, 2))
        sites = draw_sites(seed, "city", positions, yaw_noise_rad=0.03, codebook_count=1, node_ids=node_ids)
        self._spare_port = ports.pop()
        self.nodes = [
            Node(
                node_ids[index],
                directory / "nodes" / node_ids[index],
                ports.pop(),
                ports.pop(),
                SENSOR_SETS[index % len(SENSOR_SETS)].split("+"),
                sites[index],
                np.random.default_rng([seed, index]),
            )
            for index in range(FLEET_SIZE)
        ]
        self._members = list(self.nodes)
        self._mislabelled_ids = []

    def start_old_release(self):
        options = [f"--sensor={name}={'x'.join(map(str, INPUT_SHAPES[name]))}" for name in ("camera", "position")]
        subprocess.run(
            [*self._old_command, "init", self._directory, f"--round-seconds={self._round_seconds}", *options],
            check=True,
        )
        self._enroll_nodes(self._old_command)
        for node in self.nodes:
            node.start_process(self._old_command)
        for index, node in enumerate(self.nodes):
            node.wait_for_status(bool)
            node.add_samples(SAMPLE_COUNTS[index % len(SAMPLE_COUNTS)])
        self._mislabelled_ids = self.nodes[MISLABELLED_INDEX].add_samples(MISLABELLED_ROW_COUNT, is_mislabelled=True)
        self.wait_rounds(TRAINING_ROUNDS)

    def upgrade_release(self):
        self._restart_nodes()
        return self._wait_until("all encoders in sync", _is_in_sync)

    def add_sensor(self):
        self._set_encoder("radar", input_shape=INPUT_SHAPES["radar"])
        for index in RADAR_INDICES:
            self.nodes[index].sensors = [*self.nodes[index].sensors, "radar"]
        self._enroll_nodes(COMMAND)
        self._restart_nodes()
        for index in RADAR_INDICES:
            self.nodes[index].add_samples(SAMPLE_COUNTS[index % len(SAMPLE_COUNTS)])
        return self._wait_for_rollouts()

    def replace_encoder(self):
        self._set_encoder("camera", input_shape=INPUT_SHAPES["camera"], arguments={"hidden_sizes": [96, 96]})
        self._enroll_nodes(COMMAND)
        self._restart_nodes()
        return self._wait_for_rollouts()

    def delete_labels(self):
        node = self.nodes[MISLABELLED_INDEX]
        score = node.scores[-1][1]
        count = node.client.delete_samples(SampleSelection(ids=self._mislabelled_ids))
        node.sample_ids -= set(self._mislabelled_ids)
        self.wait_rounds(SETTLING_ROUNDS)
        return f"deleted {count} samples; {node.id} went from {score:.1f} to {node.scores[-1][1]:.1f} points"

    def revoke_node(self):
        revoked = self.nodes[REVOKED_INDEX]
        self._enroll_nodes(COMMAND, "--revoke", revoked.id)
        body = (self._directory / "revocations.json").read_bytes()
        urllib.request.urlopen(f"{self.nodes[0].client.url}/v1/revocations", body).close()
        self._members.remove(revoked)
        return self._wait_until(
            "no link to it is up",
            lambda status: not any(link["is_up"] for link in status["links"] if link["peer_id"] == revoked.id),
        )

    def move_bus(self):
        bus, address = self.nodes[BUS_INDEX], f"127.0.0.1:{self._spare_port}"
        table = tomllib.loads(bus.config_path.read_text())
        bus.config_path.write_text(tomli_w.dumps(table | {"listen_address": address}))
        bus.restart_process(COMMAND)
        self.wait_rounds(5)  # The links to the old address have timed out by then.
        return self._wait_until(
            "its links are up and all encoders in sync",
            lambda status: (
                _is_in_sync(status) and all(link["is_up"] for link in status["links"] if link["peer_id"] == bus.id)
            ),
        )

    def wait_rounds(self, round_count):
        time.sleep(round_count * self._round_seconds)

    def _wait_until(self, description, condition, run_round=lambda: None):
        for round_count in range(TIMEOUT_ROUNDS):
            statuses = [node.client.get_status() for node in self._members]
            if all(map(condition, statuses)):
                return f"{description} after {round_count} more rounds"
            run_round()
            self.wait_rounds(1)
        waiting = {status["id"]: status["rollout"] for status in statuses if not condition(status)}
        raise RuntimeError(f"expected {description} within {TIMEOUT_ROUNDS} rounds, but not on {waiting}")

    def _wait_for_rollouts(self):
        """The earlier release has trained on all earlier samples, so only new ones compare the models fairly."""
        return self._wait_until("all rollouts ended", lambda status: status["rollout"] is None, self._add_arrivals)

    def _add_arrivals(self):
        for index, node in enumerate(self.nodes):
            if row_count := node.rng.poisson(ARRIVAL_FRACTION * SAMPLE_COUNTS[index % len(SAMPLE_COUNTS)]):
                node.add_samples(row_count)

    def _restart_nodes(self):
        for node in self.nodes:
            node.restart_process(COMMAND)

    def _set_encoder(self, sensor, **fields):
        path = self._directory / "fleet.toml"
        table = tomllib.loads(path.read_text())
        table["encoders"][sensor] = fields
        path.write_text(tomli_w.dumps(table))

    def _enroll_nodes(self, command, *options):
        lines = ["id,address,http_address,sensors,tasks,neighbours,uplink_kbps"]
        for index, node in enumerate(self.nodes):
            neighbor_ids = [self.nodes[(index + offset) % FLEET_SIZE].id for offset in LINK_OFFSETS]
            lists = ",".join(map("+".join, (node.sensors, TASKS, neighbor_ids)))
            lines.append(f"{node.id},127.0.0.1:{node.port},127.0.0.1:{node.http_port},{lists},20000")
        (self._directory / "inventory.csv").write_text("\n".join(lines))
        subprocess.run([*command, "enroll", self._directory, self._directory / "inventory.csv", *options], check=True)


def _is_in_sync(status):
    return all(encoder["is_in_sync"] for encoder in status["encoders"].values())


def get_scores(nodes):
    return {node.id: statistics.mean(score for _, score in node.scores[-2:]) for node in nodes}


def run_stage(fleet, stage, first_scores):
    """Print the stage's figures, and return whether it has passed."""
    start_time, start_scores, has_passed = time.monotonic(), get_scores(fleet.nodes), True
    try:
        result = stage()
    except RuntimeError as error:
        result, has_passed = f"FAILED: {error}", False
    fleet.wait_rounds(SETTLING_ROUNDS)
    lowest = {node.id: min(score for at, score in node.scores if at > start_time) for node in fleet.nodes}
    drops = [max((scores[key] - lowest[key], key) for key in lowest) for scores in (start_scores, first_scores)]
    print(
        f"== {stage.__name__} ({time.monotonic() - start_time:.0f} s): {result}. Mean score "
        f"{statistics.mean(get_scores(fleet.nodes).values()):.1f}. Largest drop: {drops[0][0]:.1f} ({drops[0][1]}) "
        f"from before the stage, {drops[1][0]:.1f} ({drops[1][1]}) from before the upgrade.",
        flush=True,
    )
    return has_passed and max(drops)[0] <= MAX_DROP_POINTS


def report_load(nodes):
    """Print what happened to the requests and the samples, and return whether none was lost or failed."""
    lost_count = sum(len(node.sample_ids - {item["id"] for item in node.client.list_samples()}) for node in nodes)
    errors = [error for node in nodes for error in node.list_non_exempt_failures()]
    durations = [end - start for node in nodes for start, end in node.restarts]
    print(
        f"== Samples: {sum(len(node.sample_ids) for node in nodes)} acknowledged, {lost_count} lost. "
        f"Requests: {sum(node.request_count for node in nodes)}, of which {len(errors)} failed outside a restart. "
        f"Restarts: {len(durations)}, median {statistics.median(durations):.1f} s, longest {max(durations):.1f} s.",
        *errors[:5],
        sep="\n",
    )
    return not lost_count and not errors


def main():
    stage_names = ["upgrade_release", "add_sensor", "replace_encoder", "delete_labels", "revoke_node", "move_bus"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("old_command", help="The earlier release's `sheafmesh`.")
    parser.add_argument("--output", type=Path, required=True, help="A new directory for the fleet and its logs.")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--round-seconds", type=float, default=1.0)
    parser.add_argument("--stages", nargs="+", choices=stage_names, default=stage_names)
    arguments = parser.parse_args()
    fleet = Fleet([arguments.old_command], arguments.output, arguments.round_seconds, arguments.seed)
    stop_event = threading.Event()
    threads = [threading.Thread(target=node.run_load, args=(stop_event,), daemon=True) for node in fleet.nodes]
    try:
        fleet.start_old_release()
        for thread in threads:
            thread.start()
        while min(len(node.scores) for node in fleet.nodes) < 2:
            fleet.wait_rounds(1)
        first_scores = get_scores(fleet.nodes)
        print(f"== Earlier release: mean score {statistics.mean(first_scores.values()):.1f}.", flush=True)
        results = [run_stage(fleet, getattr(fleet, name), first_scores) for name in arguments.stages]
        stop_event.set()
        for thread in threads:
            thread.join()
        sys.exit(0 if report_load(fleet.nodes) and all(results) else 1)
    finally:
        for node in fleet.nodes:
            if node.process:
                node.process.kill()


main()
