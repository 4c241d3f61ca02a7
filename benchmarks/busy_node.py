"""Measures the CPU time and the writes of three real nodes under the audit's clients, without faults.

The node with three sensors and two tasks is the busiest. The script also runs in a checkout of release 0.4.0.
"""

import argparse
import signal
import time
from pathlib import Path

import numpy as np
import psutil

from audit.clients import Workload
from audit.fleet import Fleet, Installation, enroll_fleet, find_free_ports
from audit.history import Recorder
from audit.proxy import LOOPBACK_HOST
from audit.scoring import request_scores

INVENTORY = {
    "west-roof": ("camera+position+radar", "beam+blockage", "west-pole+west-bus"),
    "west-bus": ("position+radar", "beam+blockage", ""),
    "west-pole": ("camera", "beam", "west-bus"),
}
WARM_UP_ROUND_COUNT = 14  # Both snapshots of the mixture exist by then.


def read_usage(process_id: int) -> np.ndarray:
    """Return the CPU seconds and the written bytes of a node's processes."""
    processes = [parent := psutil.Process(process_id), *parent.children()]
    return np.sum([(sum(item.cpu_times()[:2]), item.io_counters().write_bytes) for item in processes], axis=0)


def measure_fleet(fleet: Fleet, round_count: int) -> None:
    """Print each node's means over `round_count` rounds, and its last scores."""
    time.sleep(WARM_UP_ROUND_COUNT * fleet.round_seconds)
    starts = {node_id: read_usage(process.pid) for node_id, process in fleet.processes.items()}
    time.sleep(round_count * fleet.round_seconds)
    stops = {node_id: read_usage(process.pid) for node_id, process in fleet.processes.items()}
    for node_id, target in fleet.targets.items():
        cpu_seconds, written_bytes = (stops[node_id] - starts[node_id]) / round_count
        counters = target.last_status["reply"]["counters"]
        scores = request_scores(target.http_address, target.source, target.source.create_test_set())["reply"]["scores"]
        print(
            f"{node_id}: {cpu_seconds:.3f} CPU s and {written_bytes / 1e3:.0f} kB per round;",
            f"{counters.get('late_rounds', 0)} of {counters['commits']} commits late;",
            *(f"{task} {score:.1f}" for task, score in scores.items()),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--round-seconds", type=float, default=1.25)
    parser.add_argument("--round-count", type=int, default=16)
    options = parser.parse_args()
    options.output.mkdir(parents=True)
    recorder, directory, installation = Recorder(options.output), options.output / "fleet", Installation(INVENTORY)
    ports = dict(zip(INVENTORY, find_free_ports(len(INVENTORY)), strict=True))
    addresses = {node_id: f"{LOOPBACK_HOST}:{port}" for node_id, port in ports.items()}
    enroll_fleet(directory, installation, addresses, options.round_seconds)
    fleet = Fleet(directory, recorder, installation, ports, options.seed, "run")
    for target in fleet.targets.values():
        fleet.ingest_initial_batch(target)
    workload = Workload(list(fleet.targets.values()), recorder, fleet.round_seconds)
    try:
        try:
            fleet.start_nodes(*fleet.targets)
            measure_fleet(fleet, options.round_count)
        finally:
            workload.stop_clients()
        fleet.stop_nodes(signal.SIGTERM, *fleet.targets)
    finally:
        fleet.release_resources()


if __name__ == "__main__":
    main()
