"""Runs one random fault schedule, and judges it by the report's checkers and by the log's invariants."""

import tempfile
import traceback
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from sheafmesh.testbed.checkers import find_violations
from sheafmesh.testbed.checkers.reconvergence import compute_disagreements
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.simulator.fault_schedule import FAULT_ROUNDS, draw_scenario, inject_faults
from sheafmesh.testbed.simulator.host import CrashPoint
from sheafmesh.testbed.simulator.recording import RecordingObserver
from sheafmesh.testbed.simulator.runner import start_record
from sheafmesh.testbed.simulator.simulation import Simulation
from sheafmesh.testbed.simulator.timing import ErraticTiming


@dataclass
class SeedResult:
    """`coverage` counts what the run exercised: event kinds, crash points, and the nodes' counters and refusals."""

    seed: int
    engine: str
    failures: list[str] = field(default_factory=list)
    coverage: Counter[str] = field(default_factory=Counter)

    def format_failures(self) -> str:
        """Return the failures, under the command that reproduces them."""
        command = f"python benchmarks/fault_seeds.py --first-seed {self.seed} --seed-count 1 --engine {self.engine}"
        return "\n  ".join([f"seed {self.seed} failed; reproduce it with: {command}", *self.failures])


class _FaultObserver(RecordingObserver):
    """Raises a node's errors. To keep a seed cheap it scores nothing, and searches one round for leaks."""

    def __init__(self, deployment: Deployment, output_directory: Path, result: SeedResult) -> None:
        super().__init__(deployment, output_directory)
        self._result = result
        schedule = self._models.schedule
        schedule.scored_weights = {}
        fault_rounds = [number for number in schedule.scored_rounds if number <= FAULT_ROUNDS]
        self._captured_round = fault_rounds[result.seed % len(fault_rounds)] - 1

    def observe_error(self, error: Exception) -> None:
        raise error

    def observe_crash(self, point: CrashPoint) -> None:
        self._result.coverage[f"crash.{point}"] += 1

    def _is_captured(self, sender_id: str, time: float) -> bool:
        return self._captured_round <= time < self._captured_round + 1


def run_seed(seed: int, engine: str) -> SeedResult:
    """Simulate the seed's schedule under `encoder.sync=engine`."""
    result = SeedResult(seed, engine)
    deployment = Deployment(draw_scenario(seed), [f"encoder.sync={engine}"])
    result.coverage.update(f"event.{event.kind}" for event in deployment.scenario.events)
    with tempfile.TemporaryDirectory() as directory:
        output_directory = Path(directory)
        start_record(deployment, "fault-schedule", output_directory)
        observer = _FaultObserver(deployment, output_directory, result)
        simulation = Simulation(deployment, observer, timing=ErraticTiming(deployment.scenario.parameter_count))
        inject_faults(simulation)
        try:
            simulation.run_until(deployment.scenario.round_count)
        except Exception as error:
            result.failures.append("exception: " + "".join(traceback.format_exception(error, limit=-4)))
        observer.finish_record(list(simulation.hosts.values()))
        if not result.failures:
            _judge_run(Run([output_directory]), result)
    return result


def _judge_run(run: Run, result: SeedResult) -> None:
    result.coverage.update({name: int(total) for name, total in run.observations.totals.items()})
    violations = find_violations(run)
    if result.engine == "log":
        for sensor, value in compute_disagreements(run)[run.scenario.round_count].items():
            if value > run.deployment.fleet.disagreement_threshold:
                result.failures.append(f"agreement: the {sensor} encoders end with a disagreement of {value:.3f}")
    else:
        # Only the log promises reconvergence; see journal/simulator.md for gossip's misses.
        result.coverage["reconvergence_misses"] += len(violations.pop("reconvergence"))
    for kind, findings in violations.items():
        for finding in findings:
            subject = "the fleet" if finding.node < 0 else run.deployment.node_ids[finding.node]
            result.failures.append(f"{kind}: in round {finding.round}, {subject} {finding.detail}")
