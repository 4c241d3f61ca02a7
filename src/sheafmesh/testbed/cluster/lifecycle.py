"""The life of one node's processes: the plan's actions, applied one at a time, and restarts after other exits."""

import asyncio
import math
import os
import signal
import sys
from collections.abc import Coroutine
from dataclasses import dataclass

from sheafmesh.config import format_toml
from sheafmesh.storage.files import replace_file
from sheafmesh.testbed.cluster import disks
from sheafmesh.testbed.cluster.agent import NodeAgent
from sheafmesh.testbed.cluster.forkserver import LOG_FILENAME, ForkClient
from sheafmesh.testbed.cluster.processes import send_signal
from sheafmesh.testbed.cluster.recording import BackgroundRecorder
from sheafmesh.testbed.cluster.shard import Shard
from sheafmesh.testbed.plan import ActionKind
from sheafmesh.testbed.record.format import ProcessEventKind
from sheafmesh.testbed.record.recorder import Recorder

# An exit that the supervisor did not cause is noticed only after the kernel has torn the process down.
EXIT_DETECTION_SECONDS = 0.1
# The daemon exits with 0 on SIGTERM, unless the signal arrives before its handler is installed.
_PROVOKED_EXIT_CODES = (0, -signal.SIGKILL, -signal.SIGTERM)


@dataclass(frozen=True)
class SliceServices:
    """What the nodes of a slice share in the supervisor."""

    shard: Shard
    proxy_port: int
    forks: ForkClient
    recorder: BackgroundRecorder
    tasks: asyncio.TaskGroup


class NodeLifecycle:
    """Applies `submit_action` calls in order, each idempotently, as `plan.py` specifies."""

    def __init__(self, services: SliceServices, index: int, agent: NodeAgent) -> None:
        self._services = services
        self._shard = shard = services.shard
        self._index = index
        self._id = shard.deployment.node_ids[index]
        self._agent = agent
        self._row = shard.table[index]
        self._data_directory = shard.get_data_directory(index)
        self._lock = asyncio.Lock()
        self._process_id = 0
        self._exit_task: asyncio.Task[None] | None = None
        self._restart_task: asyncio.Task[None] | None = None
        self._process_tasks: list[asyncio.Task[None]] = []
        self._write_trigger: int | None = None
        self._has_started = shard.loss_time is not None
        self._is_kill_expected = False
        self._is_disk_full = False

    def submit_action(self, kind: ActionKind, copy_index: int = 0) -> None:
        """Apply `kind` after the actions that were submitted before it."""
        self._services.tasks.create_task(self._apply_in_order(kind, copy_index))

    async def record_host_loss(self, loss_time: float) -> None:
        """Record that the node died with the shard's previous launcher."""
        self._record_event("exit", loss_time)
        await self._agent.skip_stored_updates()

    async def stop_node(self) -> None:
        """End the node for good and record its disk. Its row stays as it was at the end of the last round."""
        async with self._lock:
            await self._kill_process()
            if self._restart_task is not None:
                self._restart_task.cancel()
            await self._agent.inspect_disk()

    async def _apply_in_order(self, kind: ActionKind, copy_index: int) -> None:
        async with self._lock:
            await self._apply_action(kind, copy_index)

    async def _apply_action(self, kind: ActionKind, copy_index: int) -> None:
        copy_directory = self._shard.get_node_directory(self._index) / f"data-copy-{copy_index}"
        match kind:
            case ActionKind.START:
                await self._start_process()
            case ActionKind.KILL:
                await self._kill_process()
            case ActionKind.POWER_CUT:
                await self._kill_process()
                page_count = await asyncio.to_thread(disks.discard_unsynced_writes, self._data_directory)
                self._services.recorder.submit_call(Recorder.add_total, "discarded_pages", page_count)
            case ActionKind.WIPE | ActionKind.RESTORE_DISK:
                await self._kill_process()
                await self._agent.inspect_disk()
                source = copy_directory if kind is ActionKind.RESTORE_DISK else None
                await asyncio.to_thread(disks.replace_directory, self._data_directory, source)
                await self._agent.note_replaced_disk()
            case ActionKind.COPY_DISK:
                await asyncio.to_thread(disks.copy_database, self._data_directory, copy_directory)
            case ActionKind.FILL_DISK | ActionKind.FREE_DISK:
                self._is_disk_full = kind is ActionKind.FILL_DISK
                if self._process_id:
                    disks.set_disk_full(self._process_id, self._is_disk_full)
            case ActionKind.PAUSE | ActionKind.RESUME:
                self._set_paused(kind is ActionKind.PAUSE)
            case ActionKind.SET_PEERS:
                self._agent.peers_changed.set()
            case ActionKind.ARM_CRASH_AFTER_UPDATE:
                self._row["is_crash_armed"] = self._process_id != 0
            case ActionKind.ARM_CRASH_IN_CHECKPOINT:
                if self._process_id and self._write_trigger is None and self._data_directory.exists():
                    self._write_trigger = disks.arm_kill_on_write(self._data_directory, self._process_id)
            case ActionKind.DISARM_CRASH:
                self._disarm_crash()
            case ActionKind.KILL_IF_SEQUENCER:
                status = await self._agent.fetch_status() if self._process_id and not self._row["is_paused"] else None
                if status is not None and any(encoder.sequencer == self._id for encoder in status.encoders.values()):
                    send_signal(self._process_id, signal.SIGKILL)

    async def _start_process(self) -> None:
        shard, services = self._shard, self._services
        if self._process_id or shard.is_stopping[0]:
            return
        if self._has_started:
            await self._agent.inspect_disk()
        config = shard.build_node_config(self._index, services.proxy_port)
        await asyncio.to_thread(replace_file, shard.get_config_path(self._index), format_toml(config).encode())
        time = shard.get_time()
        clock_offset_seconds = shard.deployment.plan.get_clock_offset_seconds(self._index, time) / shard.options.speed
        self._process_id, exited = await services.forks.start_node(self._index, clock_offset_seconds)
        self._record_event("start", time := shard.get_time())
        self._row["start_time"], self._row["process_id"] = time, self._process_id
        self._row["start_count"] += 1
        self._is_kill_expected = False
        self._exit_task = services.tasks.create_task(self._handle_exit(exited))
        self._start_process_task(self._supply_node())
        self._start_process_task(self._agent.supply_peers(None if self._has_started else config.peers))
        self._start_process_task(self._agent.watch_node(self._process_id))
        self._has_started = True

    def _start_process_task(self, coroutine: Coroutine[None, None, None]) -> None:
        self._process_tasks.append(self._services.tasks.create_task(coroutine))

    async def _supply_node(self) -> None:
        await self._agent.wait_until_live()
        # A file size limit also forbids what a full disk allows, such as reopening the database, so it is set late.
        disks.set_disk_full(self._process_id, self._is_disk_full)
        await self._agent.supply_samples()

    async def _kill_process(self) -> None:
        if self._process_id and self._exit_task is not None:
            self._is_kill_expected = True
            self._record_event("exit", self._shard.get_time())
            send_signal(self._process_id, signal.SIGKILL)
            await self._exit_task

    async def _handle_exit(self, exited: asyncio.Future[int]) -> None:
        exit_code = await exited
        shard = self._shard
        self._process_id = 0
        if not shard.is_stopping[0]:
            self._row["process_id"], self._row["is_ready"], self._row["is_paused"] = 0, False, False
        self._disarm_crash()
        while self._process_tasks:
            self._process_tasks.pop().cancel()
        is_provoked = exit_code in _PROVOKED_EXIT_CODES
        if self._is_kill_expected and is_provoked:
            return
        time = shard.get_time()
        exit_time = max(time - EXIT_DETECTION_SECONDS / shard.deployment.fleet.round_seconds, self._row["start_time"])
        self._record_event("exit" if is_provoked else "unprovoked_exit", math.nextafter(exit_time, math.inf))
        if not is_provoked:
            log_path = shard.get_node_directory(self._index) / LOG_FILENAME
            print(f"node {self._id} exited with code {exit_code} at time {time:.2f}; see {log_path}", file=sys.stderr)
        if self._restart_task is not None:
            self._restart_task.cancel()
        restart_time = shard.deployment.plan.get_restart_time(self._index, time)
        self._restart_task = self._services.tasks.create_task(self._restart_process(restart_time))

    async def _restart_process(self, restart_time: float) -> None:
        await self._shard.sleep_until(restart_time)
        self.submit_action(ActionKind.START)

    def _set_paused(self, is_paused: bool) -> None:
        if self._process_id and is_paused != self._row["is_paused"]:
            self._row["is_paused"] = is_paused
            self._record_event("pause" if is_paused else "resume", self._shard.get_time())
            send_signal(self._process_id, signal.SIGSTOP if is_paused else signal.SIGCONT)

    def _disarm_crash(self) -> None:
        self._row["is_crash_armed"] = False
        if self._write_trigger is not None:
            os.close(self._write_trigger)
            self._write_trigger = None

    def _record_event(self, kind: ProcessEventKind, time: float) -> None:
        self._services.recorder.submit_call(Recorder.record_process_event, self._id, time, kind)
