"""Runs one random fault schedule, and evaluates it by the report's checkers and by the invariants."""

import tempfile
from collections.abc import Sequence
from dataclasses import replace
from math import floor, inf
from pathlib import Path
from typing import Any
from unittest.mock import patch

from sheafmesh.mesh.wire import open_captured_datagram
from sheafmesh.node.definition import get_layouts
from sheafmesh.sync.bound import compute_reconvergence_bound_rounds
from sheafmesh.sync.log import activation
from sheafmesh.sync.log.parameters import ACTIVATION
from sheafmesh.testbed.checkers import find_violations
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.format import ProcessEventKind
from sheafmesh.testbed.simulator.answer_invariants import check_answers
from sheafmesh.testbed.simulator.fault_limits import find_limit
from sheafmesh.testbed.simulator.fault_schedule import (
    FAULT_ROUNDS,
    Fault,
    draw_scenario,
    inject_faults,
    list_faults,
    list_quiet_times,
)
from sheafmesh.testbed.simulator.host import CrashPoint, Host, format_address
from sheafmesh.testbed.simulator.log_invariants import LogInvariants
from sheafmesh.testbed.simulator.observer import combine_observers
from sheafmesh.testbed.simulator.operation_schedule import OperatedDeployment, Operations, draw_operations
from sheafmesh.testbed.simulator.operator_client import Operator
from sheafmesh.testbed.simulator.publisher import PublishedDeployment, Publisher
from sheafmesh.testbed.simulator.recording import RecordingObserver
from sheafmesh.testbed.simulator.runner import start_record
from sheafmesh.testbed.simulator.seed_search import SeedResult, run_to_end
from sheafmesh.testbed.simulator.serving_invariants import ServingInvariants
from sheafmesh.testbed.simulator.simulation import Simulation
from sheafmesh.testbed.simulator.timing import ErraticTiming


class _FaultObserver(RecordingObserver):
    """Raises a node's errors. It scores every round and, to keep a seed cheap, searches only one for leaks."""

    def __init__(self, deployment: Deployment, output_directory: Path, result: SeedResult) -> None:
        super().__init__(deployment, output_directory)
        self._result = result
        self._crash_point: CrashPoint | None = None
        self.interrupted_commits: set[tuple[int, int]] = set()
        self._has_clock_steps = any(event.kind == "clock_step" for event in deployment.scenario.events)
        schedule = self._models.schedule
        schedule.scored_rounds = list(range(1, deployment.scenario.round_count + 1))
        fault_rounds = [number for number in schedule.periodic_rounds if number <= FAULT_ROUNDS]
        self._captured_round = fault_rounds[result.seed % len(fault_rounds)] - 1

    def observe_error(self, error: Exception) -> None:
        raise error

    def observe_crash(self, point: CrashPoint) -> None:
        self._result.coverage[f"crash.{point}"] += 1
        self._crash_point = point

    def observe_process_event(self, host: Host, time: float, kind: ProcessEventKind) -> None:
        super().observe_process_event(host, time, kind)
        if self._crash_point is CrashPoint.BEFORE_WRITE:
            self.interrupted_commits.add((host.index, floor(time)))
        self._crash_point = None

    def observe_datagram(self, sender: int, receiver: int, data: bytes, time: float, is_delivered: bool) -> None:
        super().observe_datagram(sender, receiver, data, time, is_delivered)
        # The applied updates of nodes that run behind the testbed are recorded in their rounds, so deliveries are too.
        if is_delivered and self._has_clock_steps:
            get_identity = self._deployment.get_identity
            mesh_time = open_captured_datagram(data, get_identity(sender), get_identity(receiver)).time
            if -inf < mesh_time < time - 1:
                self._recorder.record_delivery(self._node_ids[sender], self._node_ids[receiver], mesh_time)

    def _is_captured(self, sender_id: str, time: float) -> bool:
        return self._captured_round <= time < self._captured_round + 1


def run_seed(
    seed: int, engine: str, overrides: Sequence[str] = (), has_operations: bool = True, has_publications: bool = False
) -> SeedResult:
    """Simulate the seed's schedule under `encoder.sync=engine`, with default settings except for `overrides`.

    With `has_publications`, published manifests take the place of the other operations.
    """
    result = SeedResult(seed)
    scenario = draw_scenario(seed)
    # Under gossip, neighbours with different encoders cannot link, so there are no rollouts.
    operations = draw_operations(scenario) if has_operations and engine == "log" else Operations()
    overrides = [f"encoder.sync={engine}", *overrides]
    result.coverage.update(f"event.{event.kind}" for event in scenario.events)
    with tempfile.TemporaryDirectory() as directory:
        output_directory = Path(directory, "record")
        published = PublishedDeployment(scenario, overrides, Path(directory)) if has_publications else None
        deployment = published or OperatedDeployment(scenario, overrides, operations)
        result.coverage.update(
            f"operation.{kind}" for kind in (published.kinds if published else operations.list_kinds())
        )
        operations = deployment.operations
        start_record(deployment, "fault-schedule", output_directory)
        recording, serving = _FaultObserver(deployment, output_directory, result), ServingInvariants()
        log = LogInvariants(deployment, deployment.list_fleets()) if engine == "log" else None
        operator = Operator(deployment)
        publisher = Publisher(published, operator.acknowledgement_times) if published else None
        observer = combine_observers(recording, serving, operator, *filter(None, (log, publisher)))
        simulation = Simulation(deployment, observer, timing=ErraticTiming(deployment.scenario.parameter_count))
        link_faults = inject_faults(simulation, scenario)
        operator.schedule_operations(simulation)
        if publisher:
            publisher.simulation = simulation
        if not run_to_end(simulation, recording, result):
            return result
        result.failures += serving.failures + operator.failures
        result.coverage["served_rounds"] = serving.served_round_count
        peerless_nodes = {
            index for index in range(scenario.node_count) if not deployment.build_peers(index, 0, format_address)
        }
        revoked_nodes = {operations.revocation.node} if operations.revocation else set()
        waiting_nodes = peerless_nodes - operations.discovering_nodes | revoked_nodes
        change_times = operations.rollout.install_times if operations.rollout else ()
        if publisher:
            result.failures += publisher.failures
            change_times, link_faults = publisher.change_times, link_faults + publisher.list_faults()
        link_faults += operations.list_faults(operator.acknowledgement_times)
        run = Run([output_directory], waiting_nodes, change_times, recording.interrupted_commits, link_faults)
        _check_run(run, link_faults + list_faults(run), log, result)
        for finding in check_answers(run, operations, operator.acknowledgement_times):
            result.add_finding(run, finding)
    return result


def run_seed_with_early_delay(seed: int, **arguments: Any) -> SeedResult:
    """Return `run_seed` for logs whose activation delay grows from their first step on.

    Most schedules have their faults within a log's first 26 rounds, which otherwise have no delay.
    """
    with patch.object(activation, "ACTIVATION", replace(ACTIVATION, young_round_count=ACTIVATION.max_delay_rounds)):
        return run_seed(seed, **arguments)


def _check_run(run: Run, faults: list[Fault], log: LogInvariants | None, result: SeedResult) -> None:
    result.coverage.update({name: int(total) for name, total in run.observations.totals.items()})
    if log is not None:
        fleet, diameter_hops = run.deployment.fleet, run.scenario.node_count - 1
        bound_rounds = compute_reconvergence_bound_rounds(fleet, get_layouts(fleet), diameter_hops)
        log.check_convergence(list_quiet_times(run.scenario, faults, bound_rounds), bound_rounds)
        result.failures += log.failures
    for kind, findings in find_violations(run).items():
        for finding in findings if kind != "regression" else ():  # `check_answers` takes its place.
            if limit := find_limit(run, finding, faults, log):
                result.coverage[f"limit.{limit}"] = 1
            else:
                result.add_finding(run, finding)
