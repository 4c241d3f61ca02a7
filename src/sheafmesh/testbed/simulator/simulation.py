"""A discrete-event simulation of some or all of a scenario's nodes, in one process.

Determinism: a node's events are ordered by (time, source, the source's sequence number), and a source's numbers
depend only on its own history. So a node sees the same inputs in the same order however the fleet is sharded.

In a test:

    simulation = create_simulation(group=[{"name": "n", "node_count": 4}], topologies={"main-area": "line"})
    simulation.run_until(10)
    simulation.hosts[2].replace_disk()
    simulation.hosts[2].start_process()
    simulation.blocked_links.add((0, 1))
    simulation.run_until(20)
    assert simulation.hosts[2].get_status().round == 19
"""

import heapq
import math
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Any, NamedTuple

from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.links import LinkModel
from sheafmesh.testbed.plan import BOOT_TIME, ActionKind
from sheafmesh.testbed.scenario import parse_scenario
from sheafmesh.testbed.simulator.host import CrashPoint, Host, format_address
from sheafmesh.testbed.simulator.observer import Observer
from sheafmesh.testbed.simulator.timing import Timing
from sheafmesh.testbed.sizing import MIN_PARAMETER_COUNT

# Sources that precede every node at one instant: first the round boundary, then the plan.
_ROUND_SOURCE = -2
_PLAN_SOURCE = -1


class Datagram(NamedTuple):
    """A datagram in flight. The first three fields order its arrival."""

    arrival_time: float
    sender: int
    sequence: int
    receiver: int
    data: bytes


class Simulation:
    """Runs the hosts in `node_indices`, by default all, through the scenario's plan.

    A round's samples arrive `sample_delay_rounds` after its start, which must be less than 1.
    """

    def __init__(
        self,
        deployment: Deployment,
        observer: Observer | None = None,
        node_indices: Iterable[int] | None = None,
        timing: Timing | None = None,
        sample_delay_rounds: float = 0.0,
    ) -> None:
        self.deployment = deployment
        self.observer = observer or Observer()
        self.timing = timing or Timing(deployment.scenario.parameter_count)
        self.links = LinkModel(deployment.city)
        self.time, self._sample_delay_rounds = BOOT_TIME, sample_delay_rounds
        indices = range(len(deployment.node_ids)) if node_indices is None else sorted(node_indices)
        self.hosts = {index: Host(self, index) for index in indices}
        self.blocked_links: set[tuple[int, int]] = set()
        """(sender, receiver) pairs on which every datagram is lost, besides what the scenario does."""
        self.outgoing: list[Datagram] = []
        """Datagrams for other shards, which the caller removes."""
        self._queue: list[tuple[float, int, int, Callable[[], None]]] = []
        self._sequences = dict.fromkeys([_ROUND_SOURCE, _PLAN_SOURCE, *indices], 0)
        self._disk_images: dict[tuple[int, int], bytes] = {}
        self.schedule_call(0, _ROUND_SOURCE, partial(self._start_round, 0))
        for time, kind, index, copy_index in deployment.plan.actions:
            if index in self.hosts:
                self.schedule_call(time, _PLAN_SOURCE, partial(self.apply_action, kind, index, copy_index))

    def get_next_time(self) -> float:
        """Return the time of the next event."""
        return self._queue[0][0] if self._queue else math.inf

    def run_until(self, end_time: float) -> None:
        """Process the events up to and including `end_time`, which may be past the scenario's `round_count`."""
        queue = self._queue
        while queue and queue[0][0] <= end_time:
            self.time, _, _, callback = heapq.heappop(queue)
            callback()
        self.time = max(self.time, end_time)

    def schedule_call(self, time: float, index: int, callback: Callable[[], None]) -> None:
        """Call `callback` at `time`, on behalf of node `index`."""
        heapq.heappush(self._queue, (time, index, self._take_sequence(index), callback))

    def send_datagram(self, sender: int, address: str, data: bytes) -> None:
        """Pass a datagram through the link model."""
        receiver = int(address.partition(".")[0])
        arrival_times = self.links.transmit_datagram(sender, receiver, len(data), self.time)
        if (sender, receiver) in self.blocked_links:
            arrival_times = ()
        self.observer.observe_datagram(sender, receiver, data, self.time, bool(arrival_times))
        for arrival_time in arrival_times:
            if self.links.is_reachable(sender, receiver, arrival_time):
                datagram = Datagram(arrival_time, sender, self._take_sequence(sender), receiver, data)
                (self.schedule_arrival if receiver in self.hosts else self.outgoing.append)(datagram)

    def schedule_arrival(self, datagram: Datagram) -> None:
        """Deliver a datagram to one of this shard's hosts at its arrival time."""
        arrival_time, sender, sequence, receiver, data = datagram
        deliver: Callable[[], None] = partial(self.hosts[receiver].receive_datagram, data, format_address(sender))
        heapq.heappush(self._queue, (arrival_time, sender, sequence, deliver))

    def apply_action(self, kind: ActionKind, index: int, copy_index: int = 0) -> None:
        """Do one step of a plan to node `index`, now."""
        host = self.hosts[index]
        match kind:
            case ActionKind.START:
                host.start_process()
            case ActionKind.KILL | ActionKind.POWER_CUT:
                host.kill_process(loses_unsynced_writes=kind is ActionKind.POWER_CUT)
            case ActionKind.WIPE:
                host.replace_disk()
            case ActionKind.COPY_DISK:
                self._disk_images[index, copy_index] = host.store.copy_image()
            case ActionKind.RESTORE_DISK:
                host.replace_disk(self._disk_images[index, copy_index])
            case ActionKind.FILL_DISK | ActionKind.FREE_DISK:
                host.is_disk_full = kind is ActionKind.FILL_DISK
                host.supply_samples()
            case ActionKind.PAUSE:
                host.pause_process()
            case ActionKind.RESUME:
                host.resume_process()
            case ActionKind.SET_PEERS:
                host.update_peers()
            case ActionKind.ARM_CRASH_AFTER_UPDATE:
                host.arm_crash(CrashPoint.AFTER_UPDATE)
            case ActionKind.ARM_CRASH_IN_CHECKPOINT:
                is_durable = (index + math.floor(self.time)) % 2
                host.arm_crash(CrashPoint.AFTER_WRITE if is_durable else CrashPoint.BEFORE_WRITE)
            case ActionKind.DISARM_CRASH:
                host.arm_crash(None)
            case ActionKind.KILL_IF_SEQUENCER:
                status = host.get_status()
                if status and any(encoder.sequencer == host.id for encoder in status.encoders.values()):
                    host.restart_process()

    def _start_round(self, round_number: int) -> None:
        self.schedule_call(round_number + 1, _ROUND_SOURCE, partial(self._start_round, round_number + 1))
        self.observer.observe_round(round_number, list(self.hosts.values()))
        for host in self.hosts.values():
            if self._sample_delay_rounds:
                self.schedule_call(round_number + self._sample_delay_rounds, _ROUND_SOURCE, host.supply_samples)
            else:
                host.supply_samples()
            host.supply_requests(round_number)

    def _take_sequence(self, source: int) -> int:
        self._sequences[source] += 1
        return self._sequences[source]


def create_simulation(overrides: Sequence[str] = (), observer: Observer | None = None, **keys: Any) -> Simulation:
    """Return a simulation of the scenario with these top-level `keys`, by default with the smallest model."""
    scenario = parse_scenario({"parameter_count": MIN_PARAMETER_COUNT} | keys)
    return Simulation(Deployment(scenario, overrides), observer)
