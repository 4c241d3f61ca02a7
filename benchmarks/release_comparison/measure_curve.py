"""Write one method's fleet-mean points by round as JSON.

    python measure_curve.py METHOD SCENARIO ROUND_COUNT SEED WORKER_COUNT OUTPUT_PATH

The method `log` also runs under release 0.5.1, so it imports nothing else of this checkout.
"""

import json
import os
import resource
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

import msgspec
import numpy as np

from sheafmesh.allocator import configure_allocator
from sheafmesh.testbed.checkers import find_violations
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.schedule import Schedule
from sheafmesh.testbed.report.reference_rounds import train_references
from sheafmesh.testbed.scenario import Expectations, load_scenario
from sheafmesh.testbed.simulator.runner import run_simulation


def average_points(points_by_node: dict[int, float], weights: dict[int, float]) -> float:
    return float(np.average(list(points_by_node.values()), weights=[weights[index] for index in points_by_node]))


def simulate_engine(deployment: Deployment, worker_count: int) -> dict:
    with tempfile.TemporaryDirectory() as directory:
        run_simulation(deployment, "comparison", Path(directory), worker_count, lambda _: None)
        run, points = Run([Path(directory)]), defaultdict(dict)
        for score in run.observations.scores:
            points[score.round][score.node] = score.metrics["points"]
        return {
            "mesh": {number: average_points(nodes, run.schedule.scored_weights) for number, nodes in points.items()},
            "violations": {kind: len(findings) for kind, findings in find_violations(run).items() if findings},
        }


def measure_references(deployment: Deployment) -> dict:
    references, weights = train_references(deployment), Schedule(deployment).scored_weights
    return {
        system: {
            number: average_points({index: nodes[index][system]["points"] for index in weights}, weights)
            for number, nodes in references.items()
        }
        for system in ("local", "central")
    }


def run_lockstep_rival(method: str, scenario_path: str, deployment: Deployment, worker_count: int) -> dict:
    from benchmarks.rivals.trial import Trial, run_trial
    from benchmarks.rivals.tuning import TUNED_CONSTANTS

    rounds = tuple(Schedule(deployment).periodic_rounds)
    trial = Trial(method, scenario_path, deployment.scenario.seed, rounds, TUNED_CONSTANTS[method])
    return {"mesh": run_trial(trial, worker_count).scores}


def main() -> None:
    method, scenario_path, round_count, seed, worker_count, output_path = sys.argv[1:]
    configure_allocator()
    scenario = load_scenario(Path(scenario_path), int(seed))
    scenario = msgspec.structs.replace(scenario, round_count=int(round_count), expect=Expectations())
    deployment = Deployment(scenario, ["encoder.sync=gossip"] if method == "gossip" else [])
    process_count = min(int(worker_count), scenario.node_count)
    if method == "references":
        result = measure_references(deployment)
    elif method in ("log", "gossip"):
        result = simulate_engine(deployment, process_count)
    else:
        result = run_lockstep_rival(method, scenario_path, deployment, process_count)
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    result["cpu_seconds"] = sum(usage.ru_utime + usage.ru_stime for usage in usages)
    Path(output_path).write_text(json.dumps(result))


if __name__ == "__main__":
    main()
