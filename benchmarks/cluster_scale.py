"""Runs `sheafmesh cluster` and prints what it costs: start-up time, resources per node, and the testbed's own load.

python benchmarks/cluster_scale.py scenarios/city-1000.toml --output runs/scale [--round-count 20] [CLUSTER OPTIONS]
"""

import argparse
import json
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil

from sheafmesh.config import format_toml
from sheafmesh.runtime.client import NodeClient, NodeRequestError
from sheafmesh.testbed.record.merge import load_record
from sheafmesh.testbed.scenario import SYNTHETIC_CITY_KEYS, Expectations, load_scenario

POLL_INTERVAL_SECONDS = 0.5
CPU_INTERVAL_SECONDS = 5.0
REPORT_FIELDS = (
    *("node_count", "score", "gap_closed", "rounds_to_target", "max_round_bytes", "memory_mib_per_node"),
    *("cpu_seconds_per_round", "disk_bytes_per_round", "late_round_share", "p99_ms"),
)


def write_short_scenario(path: Path, round_count: int, output_directory: Path) -> Path:
    """Write the scenario's first `round_count` rounds, without its expectations."""
    scenario = load_scenario(path)
    events = tuple(event for event in scenario.events if event.end_time <= round_count)
    scenario = msgspec.structs.replace(scenario, round_count=round_count, events=events, expect=Expectations())
    short_path = output_directory / path.name
    omitted_keys = SYNTHETIC_CITY_KEYS if scenario.dataset else ()
    table = {key: value for key, value in msgspec.to_builtins(scenario).items() if key not in omitted_keys}
    short_path.write_text(format_toml(table))
    return short_path


def is_ready(url: str) -> bool:
    with suppress(NodeRequestError):
        return bool(NodeClient(url).get_status()["is_ready"])
    return False


def wait_until_serving(launcher: subprocess.Popen[bytes], node_list_path: Path) -> None:
    while launcher.poll() is None and not node_list_path.exists():
        time.sleep(POLL_INTERVAL_SECONDS)
    for node in json.loads(node_list_path.read_text()):
        while launcher.poll() is None and node["pid"] and not is_ready(node["url"]):
            time.sleep(POLL_INTERVAL_SECONDS)


def measure_testbed_cores(launcher: subprocess.Popen[bytes]) -> dict[str, float]:
    """Return the mean cores that each kind of testbed process has used, once the launcher has exited."""
    readings: dict[psutil.Process, tuple[str, float]] = {}
    while launcher.poll() is None:
        with suppress(psutil.Error):
            for worker in psutil.Process(launcher.pid).children():
                cpu_seconds = sum(worker.cpu_times()[:2])
                readings[worker] = (worker.name(), cpu_seconds / (time.time() - worker.create_time()))
        time.sleep(CPU_INTERVAL_SECONDS)
    cores: Counter[str] = Counter()
    for name, core_count in readings.values():
        cores[name] += core_count
    return {name: round(cores[f"sheafmesh-{name}"], 2) for name in ("links", "super", "load", "copy", "score")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--round-count", type=int, help="Run only this many rounds.")
    arguments, cluster_options = parser.parse_known_args()
    output_directory, scenario_path = arguments.output, arguments.scenario
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / "nodes.json").unlink(missing_ok=True)
    if arguments.round_count:
        scenario_path = write_short_scenario(scenario_path, arguments.round_count, output_directory)

    start_seconds = time.monotonic()
    command = [sys.executable, "-m", "sheafmesh", "cluster", scenario_path, "--output", output_directory]
    with subprocess.Popen([*command, *cluster_options]) as launcher:
        wait_until_serving(launcher, output_directory / "nodes.json")
        serving_seconds = time.monotonic() - start_seconds
        testbed_cores = measure_testbed_cores(launcher)
    report = json.loads((output_directory / "report.json").read_text())
    totals = Counter(load_record([output_directory]).observations.totals)
    figures = {name: report[name] for name in REPORT_FIELDS} | {
        "violations": {kind: count for kind, count in report["violations"].items() if count},
        "all_serving_seconds": round(serving_seconds, 1),
        "testbed_cores": testbed_cores,
        "late_datagram_share": totals["emulator_late_datagrams"] / totals["emulator_datagrams"],
        "overflowed_datagrams": totals["emulator_overflowed_datagrams"],
        "late_checkpoints": totals["late_checkpoints"],
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
