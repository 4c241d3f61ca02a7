"""Runs one random fault schedule, and judges it by the report's checkers and by the log's invariants."""

import tempfile
import traceback
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from sheafmesh.node.checkpoint import get_layouts, restore_model
from sheafmesh.storage.types import Commit
from sheafmesh.sync.bound import compute_reconvergence_bound_rounds
from sheafmesh.testbed.checkers import find_violations
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.simulator.fault_limits import find_limit, is_fleet_before_epoch
from sheafmesh.testbed.simulator.fault_schedule import FAULT_ROUNDS, draw_scenario, get_stable_time, inject_faults
from sheafmesh.testbed.simulator.host import CrashPoint, Host
from sheafmesh.testbed.simulator.log_invariants import LogInvariants
from sheafmesh.testbed.simulator.observer import combine_observers
from sheafmesh.testbed.simulator.recording import RecordingObserver
from sheafmesh.testbed.simulator.runner import start_record
from sheafmesh.testbed.simulator.simulation import Simulation
from sheafmesh.testbed.simulator.timing import ErraticTiming

RESTORE_CHECK_INTERVAL_COMMITS = 11
MAX_PRINTED_FAILURE_COUNT = 4


@dataclass
class SeedResult:
    """`coverage` counts what the run exercised: event kinds, crash points, and the nodes' counters and refusals."""

    seed: int
    engine: str
    failures: list[str] = field(default_factory=list)
    coverage: Counter[str] = field(default_factory=Counter)

    def format_failures(self) -> str:
        """Return the first failures, under the command that reproduces them."""
        command = f"python benchmarks/fault_seeds.py --first-seed {self.seed} --seed-count 1 --engine {self.engine}"
        title = f"seed {self.seed} has {len(self.failures)} failures; reproduce them with: {command}"
        return "\n  ".join([title, *self.failures[:MAX_PRINTED_FAILURE_COUNT]])


class _FaultObserver(RecordingObserver):
    """Raises a node's errors. To keep a seed cheap it scores nothing, and searches one round for leaks."""

    def __init__(self, deployment: Deployment, output_directory: Path, result: SeedResult) -> None:
        super().__init__(deployment, output_directory)
        self._result = result
        self.trailing_rounds: set[tuple[int, int]] = set()
        schedule = self._models.schedule
        schedule.scored_weights = {}
        fault_rounds = [number for number in schedule.scored_rounds if number <= FAULT_ROUNDS]
        self._captured_round = fault_rounds[result.seed % len(fault_rounds)] - 1

    def observe_error(self, error: Exception) -> None:
        raise error

    def observe_crash(self, point: CrashPoint) -> None:
        self._result.coverage[f"crash.{point}"] += 1

    def observe_commit(self, host: Host, time: float, commit: Commit) -> None:
        super().observe_commit(host, time, commit)
        applied_rounds = {update.applied_round for update in commit.applied_updates}
        self.trailing_rounds.update((host.index, number) for number in applied_rounds if number + 2 <= time)

    def observe_served_round(self, host: Host, time: float) -> None:
        self._result.coverage["served_rounds"] += 1
        if self._result.coverage["served_rounds"] % RESTORE_CHECK_INTERVAL_COMMITS == 0 and not _is_served_durable(
            host
        ):
            self._result.failures.append(f"durability: at time {time:.2f}, {host.id} serves what its disk lacks")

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
        recording, invariants = _FaultObserver(deployment, output_directory, result), LogInvariants(deployment)
        observer = combine_observers(recording, invariants) if engine == "log" else recording
        simulation = Simulation(deployment, observer, timing=ErraticTiming(deployment.scenario.parameter_count))
        inject_faults(simulation)
        try:
            simulation.run_until(deployment.scenario.round_count)
        except Exception as error:
            result.failures.insert(0, "exception: " + "".join(traceback.format_exception(error, limit=-4)))
            return result
        finally:
            recording.finish_record(list(simulation.hosts.values()))
        run = Run([output_directory])
        if engine == "log" and not is_fleet_before_epoch(run):
            fleet, diameter_hops = deployment.fleet, deployment.scenario.node_count - 1
            bound_rounds = compute_reconvergence_bound_rounds(fleet, get_layouts(fleet), diameter_hops)
            invariants.check_convergence(get_stable_time(deployment.scenario), bound_rounds)
        result.failures += invariants.failures
        _judge_run(run, recording.trailing_rounds, result)
    return result


def _is_served_durable(host: Host) -> bool:
    """Return whether the disk restores, bit for bit, the round and the model that the node serves."""
    served, checkpoint = host.node.served if host.node else None, host.store.load_checkpoint()
    if served is None:
        return True
    restored = restore_model(host.config, checkpoint) if checkpoint and checkpoint.round == served.round else None
    if restored is None:
        return False
    expected, actual = ({**model.encoders, **model.private} for model in (served.model, restored))
    return expected.keys() == actual.keys() and all(np.array_equal(expected[key], actual[key]) for key in expected)


def _judge_run(run: Run, trailing_rounds: set[tuple[int, int]], result: SeedResult) -> None:
    result.coverage.update({name: int(total) for name, total in run.observations.totals.items()})
    for findings in find_violations(run).values():
        for finding in findings:
            if limit := find_limit(run, finding, trailing_rounds):
                result.coverage[f"limit.{limit}"] = 1
            else:
                subject = run.deployment.node_ids[finding.node]
                result.failures.append(f"{finding.kind}: in round {finding.round}, {subject} {finding.detail}")
