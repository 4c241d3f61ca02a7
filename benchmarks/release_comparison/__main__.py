"""Simulate scenarios without events under two releases and the gossip rivals, and print a line for each run.

    python -m benchmarks.release_comparison runs/comparison scenarios/district.toml=20 --seeds 1 2 3 \\
        --baseline-python OLD/.venv/bin/python

`current` is this checkout, and `baseline` the other installation. `gossip` is the gossip engine on the scenario's
links. `power` and `choco` run in lockstep on ideal links, and are scored in every fifth round. All rounds to the target
use this checkout's references. Results that are already in the output directory are reused.
"""

import argparse
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.rivals.comparison import find_crossing_round
from sheafmesh.testbed.report.expectations import TARGET_GAP_CLOSED

METHODS = ("references", "current", "baseline", "gossip", "power", "choco")
SCRIPT_PATH = Path(__file__).with_name("measure_curve.py")


class Case(NamedTuple):
    scenario_path: Path
    round_count: int
    seed: int

    def get_name(self) -> str:
        path = self.scenario_path
        return f"{path.absolute().parent.name if path.stem == 'scenario' else path.stem}-{self.round_count}-{self.seed}"

    def get_result_path(self, output_directory: Path, method: str) -> Path:
        return output_directory / f"{self.get_name()}-{method}.json"


def parse_scenario_argument(text: str) -> tuple[Path, int]:
    path, _, round_count = text.rpartition("=")
    return Path(path), int(round_count)


def run_method(case: Case, method: str, options: argparse.Namespace) -> int:
    """Return the exit status of the run, which is 124 after its timeout."""
    path = case.get_result_path(options.output_directory, method)
    if path.exists():
        return 0
    interpreter = options.baseline_python if method == "baseline" else sys.executable
    arguments = ["log" if method in ("current", "baseline") else method, *case, options.workers, path]
    command = ["timeout", options.timeout_seconds, interpreter, SCRIPT_PATH, *arguments]
    environment = os.environ | {"PYTHONPATH": str(SCRIPT_PATH.parents[2])}
    return subprocess.run(list(map(str, command)), env=environment, check=False).returncode


def read_curve(result: dict, system: str) -> dict[int, float]:
    return dict(sorted((int(number), points) for number, points in result[system].items()))


def interpolate_curve(curve: dict[int, float], round_number: int) -> float:
    return float(np.interp(round_number, list(curve), list(curve.values())))


def find_rounds_to_target(mesh: dict[int, float], local: dict[int, float], central: dict[int, float]) -> int | None:
    margins = {}
    for number, points in mesh.items():
        low, high = interpolate_curve(local, number), interpolate_curve(central, number)
        margins[number] = points - low - TARGET_GAP_CLOSED * (high - low)
    return find_crossing_round(margins, 0)


def describe_result(result: dict, references: dict | None, printed_rounds: list[int]) -> str:
    fields = []
    for system in result.keys() & {"mesh"} or ("local", "central"):
        curve = read_curve(result, system)
        fields += [system, *(f"{interpolate_curve(curve, number):.1f}" for number in printed_rounds)]
    if "mesh" in result and references:
        curves = read_curve(result, "mesh"), read_curve(references, "local"), read_curve(references, "central")
        fields += ["target", find_rounds_to_target(*curves) or "-"]
    fields += [f"{kind}={count}" for kind, count in result.get("violations", {}).items()]
    return " ".join(map(str, [*fields, f"({result['cpu_seconds']:.0f} CPU s)"]))


def print_case(case: Case, options: argparse.Namespace) -> None:
    paths = {method: case.get_result_path(options.output_directory, method) for method in METHODS}
    results = {method: json.loads(path.read_text()) for method, path in paths.items() if path.exists()}
    printed_rounds = [*(number for number in options.printed_rounds if number < case.round_count), case.round_count]
    print(f"{case.get_name()}, rounds", *printed_rounds)
    for method, result in results.items():
        print(f" {method}", describe_result(result, results.get("references"), printed_rounds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("scenarios", type=parse_scenario_argument, nargs="+", metavar="SCENARIO=ROUND_COUNT")
    parser.add_argument("--seeds", type=int, nargs="+", required=True)
    parser.add_argument("--methods", nargs="*", choices=METHODS, default=METHODS)
    parser.add_argument("--baseline-python", help="the interpreter of the other installation")
    parser.add_argument("--printed-rounds", type=int, nargs="*", default=[10, 30])
    parser.add_argument("--workers", type=int, default=8, help="processes per run")
    parser.add_argument("--parallel-run-count", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
    parser.add_argument("--timeout-seconds", type=int, default=0, help="for each run; default: none")
    options = parser.parse_args()
    if "baseline" in options.methods and not options.baseline_python:
        parser.error("--methods contains baseline, but --baseline-python is missing")
    options.output_directory.mkdir(parents=True, exist_ok=True)
    cases = [Case(*scenario, seed) for scenario, seed in product(options.scenarios, options.seeds)]
    runs = list(product(cases, options.methods))
    with ThreadPoolExecutor(options.parallel_run_count) as pool:
        statuses = list(pool.map(lambda run: run_method(*run, options), runs))
    for case in cases:
        print_case(case, options)
    for (case, method), status in zip(runs, statuses, strict=True):
        if status:
            print(f"{case.get_name()} {method} exited with {status}")
    sys.exit(any(statuses))


if __name__ == "__main__":
    main()
