"""One simulated machine: a disk that outlives crashes, a clock, and a process that drives a `Node` as the daemon does.

Times are testbed times, in rounds. The node sees only `now`: monotonic seconds with the host's own origin and rate.
A store transaction is atomic and durable, so the only unsynced write that a crash can lose is a commit in progress.
"""

import math
import random
from collections import deque
from collections.abc import Callable
from enum import StrEnum
from functools import partial
from typing import Protocol, TypeVar

from sheafmesh.data.declared_changes import LocatedChange
from sheafmesh.data.loading import load_training_samples
from sheafmesh.mesh.blobs import MemoryBlobStore
from sheafmesh.mesh.revocation import Revocation
from sheafmesh.model.reservoir import MAX_ROW_RATE_HZ
from sheafmesh.model.state import UpdateResult
from sheafmesh.node.core import JobResult, Node
from sheafmesh.node.slot_backup import decode_backup
from sheafmesh.node.status import NodeStatus
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.store import Store
from sheafmesh.storage.types import Commit, SampleBatch
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.faulty_compute import inject_faulty_compute
from sheafmesh.testbed.samples import describe_move
from sheafmesh.testbed.seeding import derive_seed
from sheafmesh.testbed.simulator.observer import Observer
from sheafmesh.testbed.simulator.timing import Timing

MAX_CLOCK_RATE_ERROR = 20e-6
MAX_WALL_CLOCK_ERROR_ROUNDS = 0.002
SOCKET_BUFFER_DATAGRAMS = 256
MIN_UPDATE_BYTES = 256
MAX_TIMERS_PER_INSTANT = 1000
# Above the numbers of a scenario's own samples.
FIRST_EXTRA_SAMPLE_NUMBER = 10**9

_Result = TypeVar("_Result")


class CrashPoint(StrEnum):
    """The points of receive, train, commit and send at which a process can be made to die."""

    AFTER_RECEIVE = "after_receive"
    AFTER_UPDATE = "after_update"
    """After receiving a datagram that is too large to be a hello."""
    DURING_TRAINING = "during_training"
    AFTER_TRAINING = "after_training"
    BEFORE_WRITE = "before_write"
    AFTER_WRITE = "after_write"
    """The commit is durable, but the node has not been told."""
    AFTER_COMMIT = "after_commit"
    """The round is reported, but its projections have not been sent."""
    BEFORE_SEND = "before_send"
    AFTER_SEND = "after_send"
    BEFORE_ACKNOWLEDGEMENT = "before_acknowledgement"
    """Samples are durable, but the client has no reply."""


class _InjectedCrashError(Exception):
    """Unwinds the process at its armed crash point."""


class Environment(Protocol):
    """What a host needs from the simulation."""

    deployment: Deployment
    observer: Observer
    timing: Timing
    time: float

    def schedule_call(self, time: float, index: int, callback: Callable[[], None]) -> None: ...

    def send_datagram(self, sender: int, address: str, data: bytes) -> None: ...


def format_address(index: int) -> str:
    """Return the simulated address of node `index`. No socket is ever opened for it."""
    return f"{index}.invalid:7400"


class Host:
    """`node` is the running process, or None while the host is down."""

    def __init__(self, environment: Environment, index: int) -> None:
        self._environment = environment
        self._deployment = deployment = environment.deployment
        self._rng = random.Random(derive_seed(deployment.scenario.seed, "host", index))
        self.index = index
        self.id = deployment.node_ids[index]
        self.config = deployment.build_node_config(index)
        self.store = MemoryStore()
        self.snapshot_store = MemoryBlobStore()
        self.node: Node | None = None
        self.crash_point: CrashPoint | None = None
        self.is_paused = False
        self.is_disk_full = False
        self.clock_offset_seconds = 0.0
        """An error of the wall clock beyond the plan's, for tests."""
        self.external_record: bytes | None = None
        self._power_loss_count = 0
        """Outlives `replace_disk`, as the file beside a node's identity does."""
        self.slot_backup: bytes | None = None
        """Outlives `replace_disk` too."""
        self._pending_record = b""
        self._revocations: list[Revocation] = []
        self._is_disk_kept = True
        self._next_sample_round = 0
        self._pending_commit: Commit | None = None
        self._backlog: deque[Callable[[Node], None]] = deque()
        self._seconds_per_round = deployment.fleet.round_seconds * (1 + self._rng.uniform(-1, 1) * MAX_CLOCK_RATE_ERROR)
        self._origin_seconds = self._rng.uniform(1e3, 1e5)
        self._min_job_rounds = deployment.draw_min_job_rounds(index)
        self._now = -math.inf
        self._timer = math.inf
        self._immediate_timer_count = 0

    def get_status(self) -> NodeStatus | None:
        """Return the node's status, or None if it is down or paused."""
        return self.node.get_status(self.read_clock()) if self.node and not self.is_paused else None

    def is_answering_in_sync(self) -> bool:
        """Return whether an answer would now have `encoders_in_sync`."""
        served = self.node.served if self.node and not self.is_paused else None
        return served is not None and served.is_in_sync_at(self.read_clock())

    def start_process(self) -> None:
        """Boot from the disk, unless the process is running."""
        if self.node is not None:
            return
        deployment, time = self._deployment, self._environment.time
        self.report_disk()
        unix_time = self._read_wall_clock(self._rng.uniform(-1, 1) * MAX_WALL_CLOCK_ERROR_ROUNDS)
        self.config = deployment.build_node_config(self.index)
        config = deployment.build_node_config(self.index, deployment.build_peers(self.index, time, format_address))
        identity, checkpoint = deployment.get_identity(self.index), self.store.load_checkpoint()
        boot_id, now = self._rng.randbytes(8), self.read_clock()
        self.node = Node(
            config,
            identity,
            checkpoint,
            boot_id,
            now,
            unix_time,
            None,
            self.external_record,
            host_boot_id=str(self._power_loss_count),
            snapshot_store=self.snapshot_store,
        )
        self.node.restore_slots(decode_backup(self.slot_backup) if self.slot_backup else ())
        inject_faulty_compute(self.node, deployment.city, self.index)
        self.node.revocations.add_revocations(self._revocations, self._now)
        self._environment.observer.observe_process_event(self, time, "start")
        self.node.add_samples(load_training_samples(config, self.store), self.store.load_manifest().sample_count)
        self._run_step(self._ingest_samples)

    def kill_process(self, loses_unsynced_writes: bool = False, is_provoked: bool = True) -> None:
        """End the process. A commit in progress may still reach the disk, unless `loses_unsynced_writes`."""
        self._power_loss_count += loses_unsynced_writes
        if loses_unsynced_writes:
            self.snapshot_store = MemoryBlobStore()
        if self.node is None:
            return
        self._environment.observer.observe_process_event(
            self, self._environment.time, "exit" if is_provoked else "unprovoked_exit"
        )
        if self._pending_commit and not loses_unsynced_writes and not self.is_disk_full and self._rng.random() < 0.5:
            self._store_commit(self._pending_commit)
        self.node, self._pending_commit, self.is_paused, self._timer = None, None, False, math.inf
        self._backlog.clear()

    def restart_process(self, is_provoked: bool = True) -> None:
        """Kill the process, and start it again when the plan says: normally one round later."""
        environment = self._environment
        self.kill_process(is_provoked=is_provoked)
        restart_time = self._deployment.plan.get_restart_time(self.index, environment.time)
        environment.schedule_call(restart_time, self.index, self.start_process)

    def arm_crash(self, point: CrashPoint | None) -> None:
        """Make the process die and restart when it next reaches `point`. None disarms."""
        self.crash_point = point

    def pause_process(self) -> None:
        """Stop the process as SIGSTOP does. Its clock runs on, and its socket buffer fills."""
        if self.node is not None and not self.is_paused:
            self._environment.observer.observe_process_event(self, self._environment.time, "pause")
            self.is_paused = True

    def resume_process(self) -> None:
        """Continue a paused process."""
        if not self.is_paused:
            return
        self.is_paused = False
        self._environment.observer.observe_process_event(self, self._environment.time, "resume")
        while self._backlog:
            self._run_step(self._backlog.popleft())

    def replace_disk(self, image: bytes | None = None) -> None:
        """Kill the process and replace its disk by an empty one, or by a result of `store.copy_image()`."""
        self.kill_process(loses_unsynced_writes=True)
        self.report_disk()
        self.store.close()
        self.store, self._is_disk_kept, self._next_sample_round = MemoryStore(image), False, 0

    def report_disk(self) -> None:
        """Show the disk to the observer."""
        self._environment.observer.observe_disk(self, self._environment.time, self._is_disk_kept)
        self._is_disk_kept = True

    def update_peers(self) -> None:
        """Give the node its current neighbours."""

        def set_peers(node: Node) -> None:
            node.set_peers(self._deployment.build_peers(self.index, self._environment.time, format_address), self._now)

        self._run_step(set_peers)

    def supply_samples(self) -> None:
        """Offer the samples that have arrived and that this disk has not acknowledged."""
        if not self.is_paused:
            self._run_step(self._ingest_samples)

    def supply_requests(self, round_number: int) -> None:
        """Offer the readings of the round's requests, if the node trains on requests."""
        if self.node and self.node.reservoir_sensors and not self.is_paused:
            rate_hz = min(self._deployment.plan.get_request_rate_hz(self.index, round_number), MAX_ROW_RATE_HZ)
            if row_count := round(rate_hz * self.config.fleet.round_seconds):
                inputs = self._deployment.samples.render_request_inputs(self.index, round_number, row_count)
                self.node.add_request_readings(inputs)

    def store_samples(self, numbers: range, batch: SampleBatch) -> None:
        """Store samples besides the scenario's, also while the host is down."""
        added = self.store.add_samples([str(number) for number in numbers], batch, self.config.settings.storage).added
        self._run_step(lambda node: node.add_samples(added))

    def edit_samples(self, edit: Callable[[Store], int]) -> None:
        """Call `edit`, which returns the number of samples that it changed, and replace the node's samples."""
        if edit(self.store):
            batch, sample_count = (
                load_training_samples(self.config, self.store),
                self.store.load_manifest().sample_count,
            )
            self._run_step(lambda node: node.add_samples(batch, sample_count))

    def add_revocation(self, revocation: Revocation) -> None:
        """Give the running node a revocation. Like those that it learns from peers, it outlives the disk's content."""

        def enforce_revocation(node: Node) -> None:
            node.revocations.add_revocations([revocation], self._now)

        self._run_step(enforce_revocation)

    def send_request(self, handle_request: Callable[[Node], None]) -> None:
        """Run an API request's handler in the process. The request is lost if the node is down or paused."""
        if not self.is_paused:
            self._run_step(handle_request)

    def receive_datagram(self, data: bytes, source_address: str | None = None) -> None:
        """Deliver a datagram to the socket."""

        def deliver_datagram(node: Node) -> None:
            node.receive_datagram(data, self._now, source_address)
            self._check_crash(CrashPoint.AFTER_RECEIVE)
            if len(data) >= MIN_UPDATE_BYTES:
                self._check_crash(CrashPoint.AFTER_UPDATE)

        if len(self._backlog) < SOCKET_BUFFER_DATAGRAMS:
            self._run_step(deliver_datagram)

    def read_clock(self) -> float:
        """Return the monotonic seconds that the process sees."""
        self._now = max(self._now, self._origin_seconds + self._environment.time * self._seconds_per_round)
        return self._now

    def _read_wall_clock(self, error_rounds: float = 0.0) -> float:
        deployment, time = self._deployment, self._environment.time
        unix_time = deployment.fleet.epoch_unix_seconds + (time + error_rounds) * deployment.fleet.round_seconds
        return unix_time + (self.clock_offset_seconds + deployment.plan.get_clock_offset_seconds(self.index, time))

    def _run_step(self, step: Callable[[Node], None], node: Node | None = None) -> None:
        """Give the process one input and carry out its outputs. `node` limits the step to that incarnation."""
        if self.node is None or (node is not None and node is not self.node):
            return
        if self.is_paused:
            self._backlog.append(step)
            return
        self.read_clock()
        try:
            step(self.node)
            if self.node is not None:  # The step may have stopped the process.
                self._drain_outputs(self.node)
        except _InjectedCrashError:
            self.restart_process()
        except Exception as error:
            time = self._environment.time
            error.add_note(f"in node {self.id} at time {time:.4f} with seed {self._deployment.scenario.seed}")
            self._environment.observer.observe_error(error)
            self.restart_process(is_provoked=False)

    def _schedule_step(self, time: float, step: Callable[[Node], None]) -> None:
        self._environment.schedule_call(time, self.index, partial(self._run_step, step, self.node))

    def _drain_outputs(self, node: Node) -> None:
        environment, now = self._environment, self._now
        if len(node.revocations) > len(self._revocations) and not self.is_disk_full:
            self._revocations = node.revocations.list_revocations()
        while datagrams := node.datagrams_to_send(now):
            for data, address in datagrams:
                self._check_crash(CrashPoint.BEFORE_SEND)
                environment.send_datagram(self.index, address, data)
                self._check_crash(CrashPoint.AFTER_SEND)
        if job := node.take_job(now):
            self._start_job(job, self._finish_job)
        if update_job := node.take_update_job(now):
            self._start_job(update_job, self._finish_update_job)
        if commit := node.take_commit(now):
            self._pending_commit, self._pending_record = commit, node.create_external_record(self._read_wall_clock())
            finish_time = environment.timing.draw_commit_time(environment.time, self._rng)
            self._schedule_step(finish_time, partial(self._finish_commit, commit))
        timer = node.get_timer()
        if timer < self._timer:
            self._timer = timer
            time = max(environment.time, (timer - self._origin_seconds) / self._seconds_per_round)
            self._schedule_step(time, partial(self._handle_timer, timer))
        self._immediate_timer_count = self._immediate_timer_count + 1 if timer <= now else 0
        if self._immediate_timer_count > MAX_TIMERS_PER_INSTANT:
            raise RuntimeError(f"get_timer stays at {timer}, which is not after now = {now}")

    def _handle_timer(self, timer: float, node: Node) -> None:
        if timer == self._timer:
            self._timer, self._now = math.inf, max(self._now, timer)
            node.handle_timer(self._now)

    def _start_job(self, job: Callable[[], _Result], finish_job: Callable[[_Result, Node], None]) -> None:
        """An update job is given the time of a whole round's job."""
        environment = self._environment
        run_time, finish_time = environment.timing.draw_job_times(environment.time, self._rng)
        finish_time = max(finish_time, environment.time + self._min_job_rounds)

        def run_job(node: Node) -> None:
            self._check_crash(CrashPoint.DURING_TRAINING)
            self._schedule_step(max(finish_time, environment.time), partial(finish_job, job()))

        self._schedule_step(run_time, run_job)

    def _finish_update_job(self, result: UpdateResult, node: Node) -> None:
        node.finish_update_job(result, self._now)
        self._environment.observer.observe_updates(self, self._environment.time, result)
        self._check_crash(CrashPoint.AFTER_TRAINING)

    def _finish_job(self, result: JobResult, node: Node) -> None:
        node.finish_job(result, self._now)
        self._environment.observer.observe_training(self, self._environment.time, result.training)
        self._check_crash(CrashPoint.AFTER_TRAINING)

    def _finish_commit(self, commit: Commit, node: Node) -> None:
        self._pending_commit = None
        if not self.is_disk_full:
            self.external_record = self._pending_record
        self._check_crash(CrashPoint.BEFORE_WRITE)
        if self.is_disk_full:
            node.fail_commit("database or disk is full", self._now)
            self._environment.observer.observe_failed_commit(self)
            return
        self._store_commit(commit)
        self._check_crash(CrashPoint.AFTER_WRITE)
        node.finish_commit(self._now)
        self._environment.observer.observe_served_round(self, self._environment.time)
        self._check_crash(CrashPoint.AFTER_COMMIT)

    def _store_commit(self, commit: Commit) -> None:
        self.external_record = self._pending_record
        self.store.write_commit(commit)
        if self.node and (backup := self.node.get_slot_backup()) is not None:
            self.slot_backup = backup
        self._environment.observer.observe_commit(self, self._environment.time, commit)

    def _ingest_samples(self, node: Node) -> None:
        samples, time = self._deployment.samples, self._environment.time
        while self._next_sample_round <= max(time, 0) and not self.is_disk_full:
            if numbers := samples.get_sample_range(self.index, self._next_sample_round):
                batch = samples.render_round_samples(self.index, self._next_sample_round)
                receipt = self.store.add_samples(
                    [str(number) for number in numbers], batch, self.config.settings.storage
                )
                self._check_crash(CrashPoint.BEFORE_ACKNOWLEDGEMENT)
                if len(receipt.added):
                    node.add_samples(receipt.added)
                self._environment.observer.observe_acknowledgement(self, time, numbers)
            self._next_sample_round += 1
        node.site_changes = [
            LocatedChange(describe_move(count), sequence + 1)
            for count in samples.list_moves(self.index, self._next_sample_round - 1)
            if (sequence := self.store.find_last_sequence([str(count - 1)])) is not None
        ]

    def _check_crash(self, point: CrashPoint) -> None:
        if self.crash_point is point:
            self.crash_point = None
            self._environment.observer.observe_crash(point)
            raise _InjectedCrashError
