"""The table that compares the log engine with its rivals."""

import json
import subprocess
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path
from statistics import mean

from benchmarks.rivals.mixers import MIXERS
from benchmarks.rivals.trial import Trial, run_trials
from benchmarks.rivals.tuning import TUNED_CONSTANTS

REPORT_SEEDS = (101, 102, 103)
LAST_ROUND = 150
REPORTED_ROUNDS = (30, 50, 100, LAST_ROUND)
LABELS = {
    "log": "log engine",
    "gossip": "PowerGossip, the gossip engine",
    "power": "PowerGossip, ideal links",
    "choco": "CHOCO-SGD, ideal links",
    "whole": "whole encoders, ideal links",
    "frozen": "pretrained and frozen, ideal links",
}
RIVALS = ("gossip", *MIXERS)
LOCKSTEP_METHODS = (*MIXERS, "frozen")

Curve = Mapping[int, float]


def load_report(engine: str, scenario: Path, seed: int, output_directory: Path, process_count: int) -> dict:
    """Return the report of `sheafmesh simulate`, which runs unless its report exists."""
    run_directory = output_directory / f"{engine}-{scenario.stem}-{seed}"
    if not (run_directory / "report.json").exists():
        options = f"--seed {seed} --set encoder.sync={engine} --workers {process_count}".split()
        # Status 1 reports a missed expectation, and the report is still complete.
        subprocess.run([sys.executable, "-m", "sheafmesh", "simulate", scenario, "--output", run_directory, *options])
    return json.loads((run_directory / "report.json").read_text())


def list_trials(scenario: Path, seeds: Sequence[int]) -> list[Trial]:
    return [
        Trial(method, str(scenario), seed, REPORTED_ROUNDS, TUNED_CONSTANTS.get(method, {}))
        for method in LOCKSTEP_METHODS
        for seed in seeds
    ]


def find_crossing_round(curve: Curve, score: float) -> int | None:
    """Return the first scored round from which `curve` stays at or above `score`."""
    last_round_below = max((number for number in curve if curve[number] < score), default=0)
    return min((number for number in curve if number > last_round_below), default=None)


def print_comparison(scenario: Path, seeds: Sequence[int], output_directory: Path, process_count: int) -> None:
    curves: dict[str, dict[int, Curve]] = {method: {} for method in LABELS}
    references = {}
    for result in run_trials(list_trials(scenario, seeds), output_directory, process_count):
        curves[result.trial.method][result.trial.seed] = result.scores
    for seed in seeds:
        for engine in ("gossip", "log"):
            report = load_report(engine, scenario, seed, output_directory, process_count)
            curves[engine][seed] = {point["round"]: point["score"] or 0.0 for point in report["curve"]}
        references[seed] = report["score"]

    def compute_gap_closed(method: str, seed: int) -> float:
        local, central = references[seed]["local"], references[seed]["central"]
        return (curves[method][seed][LAST_ROUND] - local) / (central - local)

    local, central = (mean(scores[name] for scores in references.values()) for name in ("local", "central"))
    print(f"{scenario.stem}, seeds {', '.join(map(str, seeds))}: local {local:.1f}, central {central:.1f}\n")
    print("| method |", *(f"round {number} |" for number in REPORTED_ROUNDS), "gap closed, by seed |", end="")
    print(" log reaches its final score at round |\n" + "| --- " * (3 + len(REPORTED_ROUNDS)) + "|")
    for method, label in LABELS.items():
        scores = [f"{mean(curve[number] for curve in curves[method].values()):.1f}" for number in REPORTED_ROUNDS]
        gaps = ", ".join(f"{compute_gap_closed(method, seed):.2f}" for seed in seeds)
        rounds = [find_crossing_round(curves["log"][seed], curves[method][seed][LAST_ROUND]) for seed in seeds]
        crossings = "" if method == "log" else ", ".join(str(number or "never") for number in rounds)
        print(f"| {' | '.join([label, *scores, gaps, crossings])} |")
    print()
    for seed in seeds:
        rival = max(RIVALS, key=lambda method: curves[method][seed][LAST_ROUND])
        crossing = find_crossing_round(curves["log"][seed], curves[rival][seed][LAST_ROUND])
        speedup = f"{LAST_ROUND / crossing:.1f}x sooner" if crossing else "never"
        gap_ratio = compute_gap_closed("log", seed) / compute_gap_closed(rival, seed)
        print(f"seed {seed}: best rival {rival}; log reaches its score {speedup}, and closes {gap_ratio:.2f}x its gap")
