"""Simulate scenarios over several seeds and print one Markdown row per run.

    python -m benchmarks.targets runs/targets scenarios/{district,city-1000}.toml --round-count 40

A run whose `report.json` is already in the output directory is not repeated.
"""

import argparse
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

from benchmarks.cluster_scale import write_short_scenario

# The score is compared from the last scored round before a heal to this many rounds after it.
HEAL_WINDOW_ROUNDS = 25


def run_scenario(path, seed, arguments):
    name = f"{path.absolute().parent.name}-{path.stem}"
    directory = arguments.output_directory / f"{name}-{seed}"
    if not (directory / "report.json").exists():
        if arguments.round_count:
            directory.mkdir(parents=True, exist_ok=True)
            path = write_short_scenario(path, arguments.round_count, directory)
        command = [sys.executable, "-m", "sheafmesh", "simulate", path]
        command += ["--output", directory, "--seed", str(seed), "--workers", str(arguments.workers)]
        command += [f"--set={override}" for override in arguments.set]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if not (directory / "report.json").exists():
            raise RuntimeError(f"{name} with seed {seed} exited with {result.returncode}: {result.stderr}")
    return json.loads((directory / "report.json").read_text())


def compute_score_drop(report, heal_round):
    """Return the largest fall of a group's score after a heal, in points."""
    before = [point for point in report["curve"] if point["round"] <= heal_round][-1]["group_scores"]
    after = [point for point in report["curve"] if 0 < point["round"] - heal_round <= HEAL_WINDOW_ROUNDS]
    drops = (
        before[group] - score for point in after for group, score in point["group_scores"].items() if group in before
    )
    return max([0, *drops])


def describe_run(report):
    group_gaps = [group["gap_closed"] for group in report["groups"].values() if group["gap_closed"] is not None]
    heals = [
        f"{heal['heal_rounds']} of {heal['bound_rounds']}, drop {compute_score_drop(report, heal['round']):.1f}"
        for heal in report["heals"]
    ]
    return {
        "scenario": report["name"],
        "seed": report["seed"],
        "mesh / local / central": " / ".join(f"{score:.1f}" for score in report["score"].values()),
        "rounds to target": report["rounds_to_target"],
        "rounds to AdamW target": report["rounds_to_adamw_target"],
        "worst group's gap closed": f"{min(group_gaps):.0%}" if group_gaps else None,
        "harm / central's": f"{report['worst_decile_harm']:.1f} / {report['central_worst_decile_harm']:.1f}",
        "heal rounds of bound": "; ".join(heals),
        "elections": report["election_count"],
        "violations": sum(report["violations"].values()),
        "failures": "; ".join(report["failures"]),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("scenarios", type=Path, nargs="+")
    parser.add_argument("--round-count", type=int, help="run only the first rounds, without the expectations")
    parser.add_argument("--seeds", type=int, nargs="+", default=[201, 202, 203])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--workers", type=int, default=1, help="processes per run")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    with ThreadPoolExecutor(max(1, arguments.cores // arguments.workers)) as pool:
        reports = pool.map(lambda run: run_scenario(*run, arguments), product(arguments.scenarios, arguments.seeds))
        for index, row in enumerate(map(describe_run, reports)):
            if index == 0:
                print("|", " | ".join(row), "|\n|" + " --- |" * len(row))
            print("|", " | ".join(map(str, row.values())), "|", flush=True)


if __name__ == "__main__":
    main()
