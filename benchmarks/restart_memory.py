"""The memory of a real node's three processes after reloads, and after kills of either child."""

import argparse
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import psutil
from latency_study.nodes import find_free_port

from sheafmesh.config import format_toml, read_toml
from sheafmesh.runtime.client import NodeClient, NodeRequestError, connect_node

COMMAND = Path(sys.executable).with_name("sheafmesh")
INPUT_SIZE, ROW_COUNT, TIMEOUT_SECONDS = 1024, 4000, 120


def run_command(directory: Path, *arguments: str) -> None:
    subprocess.run([COMMAND, *arguments], cwd=directory, check=True, stdout=subprocess.DEVNULL)


def wait_for_status(client: NodeClient, is_expected: Callable[[Any], object]) -> Any:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with suppress(NodeRequestError):
            if is_expected(status := client.get_status()):
                return status
        time.sleep(0.1)
    raise TimeoutError(f"the node had no expected status within {TIMEOUT_SECONDS} s")


def find_child(supervisor: psutil.Process, role: str) -> psutil.Process:
    return next(child for child in supervisor.children() if child.name() == f"sheaf-{role}")


def measure_node(directory: Path, supervisor: psutil.Process, step_count: int) -> None:
    """Print each process's anonymous RSS, two commits after each step."""
    client, generator = connect_node(directory / "node" / "node.toml"), np.random.default_rng(0)
    wait_for_status(client, bool)
    readings = generator.random((ROW_COUNT, INPUT_SIZE), np.float32)
    client.ingest({"id": np.arange(ROW_COUNT), "radar": readings, "beam": readings[:, :8].argmax(axis=1)})
    for action in ("reload", "server", "trainer"):
        for step in range(1, step_count + 1):
            if action == "reload":
                path = directory / "fleet" / "fleet.toml"
                path.write_text(format_toml(read_toml(path) | {"budget_bytes": 32_000 + step}))
                run_command(directory, "publish", "fleet", "--via", "node/node.toml")
                wait_for_status(client, lambda status, step=step: status["manifest"]["applied_version"] == step)
            else:
                find_child(supervisor, action).kill()
            target = wait_for_status(client, lambda status: status["is_ready"])["counters"].get("commits", 0) + 2
            wait_for_status(client, lambda status, target=target: status["counters"].get("commits", 0) >= target)
            client.predict("beam", {"radar": readings[:1]})
            processes = {role: find_child(supervisor, role) for role in ("server", "trainer")}
            usages = {role: item.memory_info() for role, item in ({"supervisor": supervisor} | processes).items()}
            sizes = (f"{role} {(usage.rss - usage.shared) // 2**20} MiB" for role, usage in usages.items())
            print(f"{action} {step}:", ", ".join(sizes), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--step-count", type=int, default=10)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory, address = Path(name), f"127.0.0.1:{find_free_port()}"
        run_command(directory, "init", "fleet", f"--sensor=radar={INPUT_SIZE}", "--round-seconds=1")
        rows = "id,address,http_address,sensors,tasks,neighbours", f"roof,{address},{address},radar,beam,"
        (directory / "inventory.csv").write_text("\n".join(rows))
        run_command(directory, "enroll", "fleet", "inventory.csv")
        shutil.copytree(directory / "fleet" / "nodes" / "roof", directory / "node")
        with subprocess.Popen([COMMAND, "node", "node/node.toml"], cwd=directory, stderr=subprocess.DEVNULL) as process:
            try:
                measure_node(directory, psutil.Process(process.pid), options.step_count)
            finally:
                process.terminate()


if __name__ == "__main__":
    main()
