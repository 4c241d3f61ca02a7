"""Carries out a schedule's operations as an operator's client does, and checks those that a node acknowledged.

A request is repeated in each round until it is acknowledged, and again after the node's disk has been replaced. Then:

1. A pinned node gives the pinned model's answers, and an unpinned one names no pinned round.
2. A promoted node has ended its rollout by the end of the run.
3. A node that knows a revocation has no link to that key, and by the end every node of its component knows it.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np

from sheafmesh.config import FleetDefinition
from sheafmesh.mesh import revocation as mesh_revocation
from sheafmesh.model.predictor import Predictor
from sheafmesh.node.core import Node
from sheafmesh.node.saved_model import PinnedModel, save_model
from sheafmesh.storage.types import FloatArray, SampleBatch, SampleSelection
from sheafmesh.testbed.record.format import ProcessEventKind
from sheafmesh.testbed.seeding import derive_rng
from sheafmesh.testbed.simulator.host import FIRST_EXTRA_SAMPLE_NUMBER, Host
from sheafmesh.testbed.simulator.log_invariants import list_components
from sheafmesh.testbed.simulator.observer import Observer
from sheafmesh.testbed.simulator.operation_schedule import Correction, OperatedDeployment, Rollout
from sheafmesh.testbed.simulator.simulation import Simulation

PINNED_ROW_COUNT = 8
PINNED_OUTPUT_TOLERANCE = 1e-4


@dataclass
class _Request:
    """`send` returns whether the node accepted it. With `needs_commit`, only a later commit acknowledges it."""

    node: int
    send: Callable[[Host, Node], bool]
    needs_commit: bool = False
    is_sent: bool = False
    is_acknowledged: bool = False


class Operator(Observer):
    """Collects violations in `failures`. `acknowledgement_times` lists when each named request was acknowledged."""

    def __init__(self, deployment: OperatedDeployment) -> None:
        self.failures: list[str] = []
        self.acknowledgement_times: dict[str, list[float]] = {}
        self._deployment = deployment
        self._operations = deployment.operations
        self._requests: dict[str, _Request] = {}
        self._pinned_outputs: dict[str, FloatArray] = {}
        self._simulation: Simulation

    def schedule_operations(self, simulation: Simulation) -> None:
        """Make `simulation`, which this object observes, carry out the operations."""
        self._simulation, operations = simulation, self._operations
        if operations.rollout:
            self._schedule_rollout(operations.rollout)
        if pin := operations.pin:
            self._schedule_request(pin.start_time, "pin", _Request(pin.node, self._pin_model, needs_commit=True))
            self._schedule_request(pin.end_time, "unpin", _Request(pin.node, _remove_pin, needs_commit=True))
        if operations.correction:
            self._schedule_correction(operations.correction)
        if revocation := operations.revocation:
            send = partial(self._add_revocation, revocation.node)
            for component in list_components(self._deployment, self._deployment.scenario.round_count):
                if revocation.node not in component:
                    self._schedule_request(revocation.time, f"revocation {component[0]}", _Request(component[0], send))

    def observe_process_event(self, host: Host, time: float, kind: ProcessEventKind) -> None:
        for request in self._requests.values():
            if request.node == host.index and kind in ("exit", "unprovoked_exit"):
                request.is_sent = False

    def observe_disk(self, host: Host, time: float, is_disk_kept: bool) -> None:
        for request in self._requests.values():
            if request.node == host.index and not is_disk_kept:
                request.is_acknowledged = False

    def observe_failed_commit(self, host: Host) -> None:
        for request in self._requests.values():
            if request.node == host.index:
                request.is_sent = False

    def observe_served_round(self, host: Host, time: float) -> None:
        for name, request in self._requests.items():
            if request.node == host.index and request.is_sent and host.node and not host.node.has_pending_request:
                self._acknowledge_request(name)

    def observe_round(self, round_number: int, hosts: Sequence[Host]) -> None:
        for name, request in self._requests.items():
            self._simulation.schedule_call(round_number, request.node, partial(self._send_request, name))
        for host in hosts:
            if host.node is not None and not host.is_paused:
                self._check_pin(host, host.node)
                self._check_revocation(host, host.node)
                self._check_promotion(host)

    def _schedule_rollout(self, rollout: Rollout) -> None:
        old_fleet, new_fleet = self._deployment.list_fleets()
        for fleet, times in ((new_fleet, rollout.install_times), (old_fleet, rollout.undo_times)):
            for index, time in enumerate(times):
                self._simulation.schedule_call(time, index, partial(self._install_definition, index, fleet))
        for index, time in rollout.promotion_times.items():
            request = _Request(index, lambda host, node: node.finish_rollout(), needs_commit=True)
            self._schedule_request(time, "promotion", request)

    def _install_definition(self, index: int, fleet: FleetDefinition) -> None:
        self._deployment.fleets[index] = fleet
        if self._simulation.hosts[index].node is not None:
            self._simulation.hosts[index].restart_process()

    def _schedule_correction(self, correction: Correction) -> None:
        index, row_count = correction.node, correction.row_count
        batch = self._deployment.samples.render_validation_samples(index, 1, row_count)
        order = derive_rng(self._deployment.scenario.seed, "wrong labels").permutation(row_count)
        numbers = range(FIRST_EXTRA_SAMPLE_NUMBER, FIRST_EXTRA_SAMPLE_NUMBER + row_count)

        def store_wrong_batch(host: Host, node: Node) -> bool:
            if not host.is_disk_full:
                host.store_samples(numbers, SampleBatch(batch.inputs, batch.select_rows(order).labels))
            return not host.is_disk_full

        def correct_batch(host: Host, node: Node) -> bool:
            sample_ids = [str(number) for number in numbers]
            if host.is_disk_full:
                return False
            if sample_ids[0] not in host.store.load_sample_ids():
                return True  # The batch was never stored, or its disk is gone.
            if correction.kind == "deletion":
                host.edit_samples(lambda store: store.delete_samples(SampleSelection(ids=sample_ids)))
            else:
                host.edit_samples(lambda store: store.relabel_samples(sample_ids, batch.labels))
            return True

        self._schedule_request(correction.start_time, "mistake", _Request(index, store_wrong_batch))
        self._schedule_request(correction.end_time, "correction", _Request(index, correct_batch))

    def _schedule_request(self, time: float, name: str, request: _Request) -> None:
        def submit_request() -> None:
            self._requests.pop({"unpin": "pin", "correction": "mistake"}.get(name, name), None)
            self._requests[name] = request
            self._send_request(name)

        self._simulation.schedule_call(time, request.node, submit_request)

    def _send_request(self, name: str) -> None:
        request = self._requests.get(name)
        if request is None or request.is_sent or request.is_acknowledged:
            return
        host = self._simulation.hosts[request.node]

        def handle_request(node: Node) -> None:
            request.is_sent = request.send(host, node)
            if request.is_sent and not request.needs_commit:
                self._acknowledge_request(name)

        host.send_request(handle_request)

    def _acknowledge_request(self, name: str) -> None:
        self._requests[name].is_sent, self._requests[name].is_acknowledged = False, True
        self.acknowledgement_times.setdefault(name, []).append(self._simulation.time)

    def _is_acknowledged(self, name: str, host: Host) -> bool:
        request = self._requests.get(name)
        return request is not None and request.node == host.index and request.is_acknowledged

    def _pin_model(self, host: Host, node: Node) -> bool:
        if node.served is None:
            return False
        self._pinned_outputs = self._predict_pinned_rows(host, node)
        record = msgspec.msgpack.encode(save_model(host.config, node.served))
        node.set_pinned_model(PinnedModel.restore(host.config, record))
        return True

    def _add_revocation(self, revoked_index: int, host: Host, node: Node) -> bool:
        if not host.is_disk_full:
            host.add_revocation(mesh_revocation.Revocation(*self._deployment.sign_revocation(revoked_index)))
        return not host.is_disk_full

    def _predict_pinned_rows(self, host: Host, node: Node) -> dict[str, FloatArray]:
        assert node.served is not None
        inputs = self._deployment.samples.render_request_inputs(host.index, 0, PINNED_ROW_COUNT)
        return dict(Predictor(host.config).predict_tasks(node.served.model, inputs))

    def _check_pin(self, host: Host, node: Node) -> None:
        if node.served is None:
            return
        if self._is_acknowledged("unpin", host) and node.served.pinned_round is not None:
            self._add_failure("pin", host, "serves a model that was unpinned")
        if self._is_acknowledged("pin", host):
            outputs = self._predict_pinned_rows(host, node)
            if node.served.pinned_round is None or not all(
                np.allclose(outputs[task], expected, atol=PINNED_OUTPUT_TOLERANCE, equal_nan=True)
                for task, expected in self._pinned_outputs.items()
            ):
                self._add_failure("pin", host, "does not give the pinned model's answers")

    def _check_promotion(self, host: Host) -> None:
        rollout, status = self._operations.rollout, host.get_status()
        if self._is_acknowledged("promotion", host) and status and status.is_ready and not status.rollout:
            # The API answers a promotion only now.
            self.acknowledgement_times.setdefault("finished promotion", [self._simulation.time])
        is_due = rollout and not rollout.undo_times and self._is_last_round()
        if is_due and self._is_acknowledged("promotion", host) and status and status.rollout:
            self._add_failure("promotion", host, "has not ended the rollout that it was told to end")

    def _check_revocation(self, host: Host, node: Node) -> None:
        revocation, status = self._operations.revocation, host.get_status()
        if revocation is None or host.index == revocation.node or status is None:
            return
        revoked_id = self._deployment.node_ids[revocation.node]
        is_known = self._is_last_round() or f"revocation {host.index}" in self.acknowledgement_times
        if is_known and not len(node.revocations):
            self._add_failure("revocation", host, f"does not know that {revoked_id} is revoked")
        if len(node.revocations) and any(link.is_up and link.peer_id == revoked_id for link in status.links):
            self._add_failure("revocation", host, f"has a link to the revoked {revoked_id}")

    def _is_last_round(self) -> bool:
        return self._simulation.time >= self._deployment.scenario.round_count

    def _add_failure(self, kind: str, host: Host, detail: str) -> None:
        self.failures.append(f"{kind}: at time {self._simulation.time:.2f}, {host.id} {detail}")


def _remove_pin(host: Host, node: Node) -> bool:
    node.set_pinned_model(None)
    return True
