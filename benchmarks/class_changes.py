"""Times the commands on a large store of a classification task, before and after a change of its classes.

    python benchmarks/class_changes.py [--command OTHER_VENV/bin/sheafmesh] [--rows 200000] [--classes 10] [--soft]

It prints one JSON object of seconds, and the size of the database. Each export must have the classes that were
ingested, or the exit status is 1.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from contextlib import chdir, suppress
from pathlib import Path

import numpy as np
import tomli_w

ADDRESS = "127.0.0.1:7463"
NODE_PATH = "fleet/nodes/n/node.toml"
READING_SIZE = 16
START_TIMEOUT_SECONDS = 600


class Benchmark:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.command = [arguments.command] if arguments.command else [sys.executable, "-m", "sheafmesh"]
        self.results: dict[str, float] = {}
        rng = np.random.default_rng(arguments.seed)
        self.names = [f"class-{index}" for index in range(arguments.classes)]
        self.indices = rng.integers(arguments.classes, size=arguments.rows)
        centers = 3 * rng.normal(size=(arguments.classes, READING_SIZE))
        readings = (centers[self.indices] + rng.normal(size=(arguments.rows, READING_SIZE))).astype(np.float32)
        labels = np.array(self.names)[self.indices]
        if arguments.soft:
            labels = 0.4 * rng.dirichlet(np.ones(arguments.classes), arguments.rows).astype(np.float32)
            labels[np.arange(arguments.rows), self.indices] += 0.6
        np.savez(
            "samples.npz", id=np.char.add("row-", np.arange(arguments.rows).astype(str)), radar=readings, kind=labels
        )

    def run_command(self, command_line: str, name: str | None = None) -> None:
        start_seconds = time.perf_counter()
        subprocess.run([*self.command, *command_line.split()], check=True, stdout=subprocess.DEVNULL)
        if name:
            self.results[name] = round(time.perf_counter() - start_seconds, 2)

    def enroll_classes(self, names: list[str]) -> None:
        table = tomllib.loads(Path("fleet/fleet.toml").read_text())
        table["tasks"] = {"kind": {"factory": "classification", "arguments": {"classes": names}}}
        Path("fleet/fleet.toml").write_text(tomli_w.dumps(table))
        Path("inventory.csv").write_text(
            f"id,address,http_address,sensors,tasks,neighbours\nn,{ADDRESS},{ADDRESS},radar,kind,"
        )
        self.run_command("enroll fleet inventory.csv")

    def verify_export(self, name: str, names: list[str]) -> None:
        self.run_command(f"samples export {NODE_PATH} --output export.npz", name)
        exported_names = np.array(names)[np.load("export.npz")["kind"].argmax(axis=1)]
        if not np.array_equal(exported_names, np.array(self.names)[self.indices]):
            sys.exit(f"{name}: the export has other classes than the ingested rows")

    def wait_until_ready(self, process: subprocess.Popen[bytes]) -> None:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        start_seconds = time.perf_counter()
        while process.poll() is None and time.perf_counter() - start_seconds < START_TIMEOUT_SECONDS:
            with suppress(OSError), opener.open(f"http://{ADDRESS}/v2/health/ready", timeout=5):
                self.results["ready_after_reordering"] = round(time.perf_counter() - start_seconds, 2)
                return
            time.sleep(0.1)
        sys.exit("the node did not become ready")

    def run_steps(self) -> None:
        self.run_command(f"init fleet --sensor radar={READING_SIZE} --round-seconds 2")
        self.enroll_classes(self.names)
        self.run_command(f"ingest {NODE_PATH} samples.npz", "ingest")
        self.results["database_mib"] = round(
            Path(NODE_PATH).with_name("data").joinpath("node.sqlite").stat().st_size / 2**20, 1
        )
        self.run_command(f"ingest {NODE_PATH} samples.npz", "repeated_ingest")
        self.run_command(f"samples list {NODE_PATH}", "list")
        self.verify_export("export", self.names)
        self.enroll_classes(reordered_names := self.names[::-1])
        self.verify_export("export_after_reordering", reordered_names)
        with subprocess.Popen([*self.command, "node", NODE_PATH], stderr=subprocess.DEVNULL) as process:
            try:
                self.wait_until_ready(process)
                self.verify_export("export_over_http", reordered_names)
            finally:
                process.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--command", help="The absolute path of another release's command.")
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--classes", type=int, default=10)
    parser.add_argument("--soft", action="store_true", help="Give each class of each label a probability above 0.")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, chdir(directory):
        benchmark = Benchmark(arguments)
        benchmark.run_steps()
    print(json.dumps(benchmark.results))


if __name__ == "__main__":
    main()
