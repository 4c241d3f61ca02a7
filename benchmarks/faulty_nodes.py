"""Simulate `district` with faulty nodes, or search fault-free fleets for false reverts and quarantines.

    python -m benchmarks.faulty_nodes district --seeds 201 202 203 --cases none rooftop fleet
    python -m benchmarks.faulty_nodes fault-free --seed-count 120

Exit status 1 means that the healthy nodes lost more than a point, or that a fault-free fleet had a finding.
"""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

import argparse
import itertools
import logging
import multiprocessing
import random
import sys
import tempfile
import tomllib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from rich.console import Console

from sheafmesh.testbed.checkers import find_violations
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.cluster.capacity import measure_machine, verify_capacity
from sheafmesh.testbed.cluster.launcher import run_shard
from sheafmesh.testbed.cluster.options import ClusterOptions
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import SENSORS, Scenario, parse_scenario
from sheafmesh.testbed.scoring import score_model
from sheafmesh.testbed.simulator.simulation import Simulation
from sheafmesh.testbed.sizing import MIN_PARAMETER_COUNT

DISTRICT_PATH = Path(__file__).parents[1] / "scenarios" / "district.toml"
GROUPS = ["rooftops", "centre-roadside", "harbour-roadside", "buses"]
FAULT_ROUND = 8
MAX_LOSS_POINTS = 1.0
# A rooftop has the most labels, and is the likeliest sequencer. An event without a role corrupts all three.
CASES = {
    "none": [],
    "rooftop": [{"targets": GROUPS[:1], "fraction": 0.25, "factor": -1}],
    "rooftop-large": [{"targets": GROUPS[:1], "fraction": 0.25, "factor": -10}],
    "rooftop-off": [{"targets": GROUPS[:1], "fraction": 0.25, "kind": "power_cut"}],  # What its labels are worth.
    "relays": [{"targets": GROUPS, "fraction": 0.05, "factor": -1, "role": "relay"}],
    "sequencers": [{"targets": GROUPS, "factor": -1, "role": "sequencer"}],
    "fleet": [{"targets": GROUPS, "fraction": 0.05, "factor": -1}],
    "fleet-large": [{"targets": GROUPS, "fraction": 0.05, "factor": -10}],
}
FINDING_COUNTERS = ("reverts", "quarantines", "refused_sums", "replica_drifts")


def run_simulation(simulation: Simulation) -> tuple[dict[str, int], dict[int, set[str]]]:
    """Return the nonzero `FINDING_COUNTERS`, and the faults by node index. A restart resets a node's counters."""
    counts, faults = Counter(), {}
    for round_number in range(1, simulation.deployment.scenario.round_count + 1):
        simulation.run_until(round_number)
        for index, host in simulation.hosts.items():
            if status := host.get_status():
                counts |= Counter({(index, name): status.counters.get(name, 0) for name in FINDING_COUNTERS})
                for finding in status.faults.values():
                    if finding.quarantine:
                        faults.setdefault(index, set()).add(finding.quarantine.value)
    totals = Counter()
    for (_, name), count in counts.items():
        totals[name] += count
    return dict(totals), faults


def create_district(seed: int, case: str, round_count: int) -> Scenario:
    """Return `district` with only the events of `case`."""
    events = [{"kind": "faulty_compute", "round_range": [FAULT_ROUND, round_count - 1], **keys} for keys in CASES[case]]
    keys = tomllib.loads(DISTRICT_PATH.read_text()) | {"seed": seed, "round_count": round_count, "event": events}
    return parse_scenario({key: value for key, value in keys.items() if key != "expect"})


def run_district_processes(job: tuple[int, str], round_count: int) -> tuple[dict[int, float], set[int], str]:
    """Return `run_district` for real processes. Faulty sequencers count as healthy, since the record names none."""
    scenario = create_district(*job, round_count)
    with tempfile.TemporaryDirectory() as directory:
        options = ClusterOptions(name="district", output_directory=Path(directory))
        verify_capacity(scenario, options, measure_machine())
        run_shard(scenario, options, Console(quiet=True))
        run = Run([Path(directory)])
    scores = {item.node: item.metrics["points"] for item in run.observations.scores if item.round == round_count}
    violations = {kind: len(findings) for kind, findings in find_violations(run).items() if findings}
    return (
        scores,
        set(run.deployment.city.draw_targets(0) if job[1] != "sequencers" and scenario.events else ()),
        f"violations {violations}",
    )


def run_district(job: tuple[int, str], round_count: int) -> tuple[dict[int, float], set[int], str]:
    """Return the serving nodes' final scores, the faulty nodes and a description of the findings."""
    deployment = Deployment(create_district(*job, round_count), ())
    case, events = job[1], deployment.scenario.events
    counts, faults = run_simulation(simulation := Simulation(deployment))
    faulty_indices = set(faults if case == "sequencers" else deployment.city.draw_targets(0) if events else ())
    scores = {}
    for index, host in simulation.hosts.items():
        if host.node and host.node.served:
            samples = deployment.samples.get_evaluation(host.config, round_count - 1).render_test_samples()
            scores[index] = score_model(host.config, host.node.served.model, samples).points
    return scores, faulty_indices, f"faulty {sorted(faulty_indices)}, quarantined {faults}, {counts}"


def compare_districts(seeds: list[int], cases: list[str], round_count: int, worker_count: int, is_real: bool) -> bool:
    """Print each case's loss against the fault-free run of its seed, and return whether all are small."""
    jobs, is_passed = list(itertools.product(seeds, dict.fromkeys(["none", *cases]))), True
    with ProcessPoolExecutor(worker_count, max_tasks_per_child=1) as pool:
        results = pool.map(partial(run_district_processes if is_real else run_district, round_count=round_count), jobs)
        for (seed, case), (scores, faulty_indices, findings) in zip(jobs, results, strict=True):
            if case == "none":
                expected_scores = scores
            indices = (scores.keys() & expected_scores.keys()) - faulty_indices
            score, expected = (np.mean([item[index] for index in indices]) for item in (scores, expected_scores))
            is_passed &= expected - score <= MAX_LOSS_POINTS
            print(f"seed {seed} {case}: {score:.2f} ({score - expected:+.2f}); {findings}", flush=True)
    return is_passed


def draw_fleet(seed: int) -> Scenario:
    """Return a fleet without faulty nodes. Half have enough holders to vote, and most have a harmless event."""
    rng = random.Random(seed)
    sensor, other_sensor = rng.sample(SENSORS, 2)
    common = {"task_sets": rng.sample(["beam", "blockage", "beam+blockage"], rng.randint(1, 2))}
    small_group = {
        "name": "small",
        "node_count": rng.randint(12, 16) if seed % 2 else rng.randint(1, 5),
        "sensor_sets": [sensor] * 3 + [f"{sensor}+{other_sensor}"] * rng.randint(0, 1),
        "sample_count_range": rng.choice(((18, 40), (20, 100), (60, 150))),
        "sample_rate_per_round": rng.choice((0, 0, 0.5)),
    }
    large_group = {"name": "large", "node_count": 1, "sensor_sets": [sensor], "sample_count_range": (100, 900)}
    event = rng.choice(
        (
            None,
            {"kind": "join", "round_range": [0, rng.randint(8, 20)], "targets": ["large"]},
            {"kind": "drift", "round_range": [14, 18], "targets": ["small", "large"], "fraction": 0.5},
            {"kind": "partition", "round_range": [8, 20], "targets": ["large"]},
        )
    )
    return parse_scenario(
        {
            "seed": seed,
            "round_count": 36,
            "parameter_count": rng.choice((MIN_PARAMETER_COUNT, 6_000, 24_000)),
            "group": [small_group | common, large_group | common],
            "event": [event] if event else [],
        }
    )


def run_fault_free_fleet(seed: int) -> tuple[int, dict[str, int]]:
    """Return `seed` and its findings. Without a privacy budget, even small holders train on their rows for good."""
    overrides = ["encoder.privacy=off"] if seed % 3 == 0 else []
    return seed, run_simulation(Simulation(Deployment(draw_fleet(seed), overrides)))[0]


def search_fault_free_fleets(seeds: range, worker_count: int) -> bool:
    """Print each fleet's findings, and return whether there are none."""
    failure_count = 0
    with multiprocessing.get_context("fork").Pool(worker_count) as pool:
        for seed, counts in pool.imap_unordered(run_fault_free_fleet, seeds):
            failure_count += bool(counts)
            print(f"seed {seed}: {counts or 'no finding'}", flush=True)
    print(f"{failure_count} of {len(seeds)} fleets have a finding")
    return not failure_count


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=("district", "fault-free"))
    parser.add_argument("--seeds", nargs="+", type=int, default=[201, 202, 203])
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--round-count", type=int, default=30)
    parser.add_argument("--processes", action="store_true", help="run real nodes; each worker needs 3 cores")
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--seed-count", type=int, default=120)
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    logging.disable(logging.CRITICAL)
    if arguments.mode == "district":
        sys.exit(
            not compare_districts(
                arguments.seeds, arguments.cases, arguments.round_count, arguments.workers, arguments.processes
            )
        )
    seed_range = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    sys.exit(not search_fault_free_fleets(seed_range, arguments.workers))
