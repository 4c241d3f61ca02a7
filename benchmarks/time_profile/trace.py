"""Run `sheafmesh cluster` with timing probes in each node, and add their trace to the shard's record.

python -m benchmarks.time_profile.trace scenarios/district.toml --output runs/profile [CLUSTER OPTIONS]
"""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT, MKL_NUM_THREADS="1", CUDA_VISIBLE_DEVICES="")

import argparse
import multiprocessing
import signal
import sys
import tempfile
import time
from array import array
from collections.abc import Callable
from functools import partial
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from benchmarks.time_profile.events import COLUMN_COUNT, CPU_STATES, VALUE_COUNT, Kind, ShardTrace, save_trace
from sheafmesh.cli import main as run_command_line
from sheafmesh.node.core import Node
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.sync.log.builder import EntryBuilder
from sheafmesh.sync.log.contributor import Contributor
from sheafmesh.sync.log.entry import Entry
from sheafmesh.sync.log.holder import Holder
from sheafmesh.sync.log.schedule import compute_send_times
from sheafmesh.sync.log.state import FloodPosition, LogState
from sheafmesh.testbed.cluster import forkserver
from sheafmesh.testbed.cluster.shard import Shard
from sheafmesh.testbed.record.format import read_manifest

Method = Callable[..., Any]


def wrap_method(owner: object, name: str, probe: Method) -> None:
    """Replace a method by `probe`, which gets the original before the arguments."""
    method = getattr(owner, name)
    setattr(owner, name, lambda *arguments, **keywords: probe(method, *arguments, **keywords))


def get_hash_prefix(entry_hash: bytes) -> int:
    return int.from_bytes(entry_hash[:4], signed=True)


class NodeProbes:
    """Records one node process's events. Each commit appends them to `path`, so a kill loses under a round."""

    def __init__(self, shard: Shard, node_index: int, path: Path) -> None:
        self._epoch_unix_seconds = shard.deployment.fleet.epoch_unix_seconds
        self._round_seconds = shard.deployment.fleet.round_seconds
        self._sensors = sorted(shard.deployment.fleet.encoders)
        self._node_index, self._path = node_index, path
        self._values = array("i")
        self._sensor_indices: dict[LogState, int] = {}
        self._head_hashes: dict[int, bytes] = {}
        self._contributor_count = 0
        self._job_seconds: tuple[float, float, float] | None = None  # Its request, its start and its CPU time.
        self._committed_cpu_seconds = self._storage_seconds = 0.0

    def install_probes(self) -> None:
        self._add_event(Kind.START)
        wrap_method(Holder, "__init__", self._create_holder)
        wrap_method(LogState, "_update_role", self._update_role)
        wrap_method(LogState, "record_append", self._record_append)
        wrap_method(EntryBuilder, "build_entry", self._build_entry)
        wrap_method(Contributor, "_contribute_update", self._contribute_update)
        wrap_method(NodeDriver, "_train_on_leased_core", self._run_job)
        wrap_method(NodeDriver, "run_on_storage_thread", self._run_on_storage_thread)
        wrap_method(Node, "finish_job", partial(self._finish_job, Kind.JOB))
        wrap_method(Node, "finish_update_job", partial(self._finish_job, Kind.UPDATE))
        wrap_method(Node, "finish_commit", self._finish_commit)

    def _add_event(self, kind: Kind, *values: float) -> None:
        milliseconds = 1000 * (time.time() - self._epoch_unix_seconds)
        padding = [0] * (VALUE_COUNT - len(values))
        self._values.fromlist([self._node_index, kind, *map(round, (milliseconds, *values)), *padding])

    def _create_holder(self, method: Method, holder: Holder, sensor: str, context: Any, relay: Any, now: float) -> None:
        self._sensor_indices[relay.state] = self._sensors.index(sensor)
        method(holder, sensor, context, relay, now)

    def _update_role(self, method: Method, state: LogState) -> None:
        method(state)
        if state.is_at_head and state.position.is_flooded:
            sensor_index, head = self._sensor_indices[state], state.position.head
            if self._head_hashes.get(sensor_index) != head.hash:
                self._head_hashes[sensor_index] = head.hash
                depth = state.position.depth
                self._add_event(Kind.ENTRY, sensor_index, head.fields.round, depth, get_hash_prefix(head.hash))

    def _build_entry(self, method: Method, builder: EntryBuilder, *arguments: Any) -> Any:
        total = arguments[3]
        self._contributor_count = total.contributor_count if total else 0
        return method(builder, *arguments)

    def _record_append(self, method: Method, state: LogState, entry: Entry, *arguments: Any) -> None:
        fields, prefix = entry.fields, get_hash_prefix(entry.hash)
        self._add_event(Kind.APPEND, self._sensor_indices[state], self._contributor_count, len(fields.factor), prefix)
        slot_milliseconds = 1000 * fields.timing.slot_rounds * self._round_seconds
        self._add_event(Kind.PLAN, slot_milliseconds, fields.holder_count, get_hash_prefix(fields.parent), prefix)
        method(state, entry, *arguments)

    def _contribute_update(
        self, method: Method, contributor: Contributor, base: Entry, update: Any, snr: float, position: FloodPosition
    ) -> None:
        due_seconds = compute_send_times(base.fields, position.path_delay).last_time * self._round_seconds
        spare_milliseconds = 1000 * (self._epoch_unix_seconds + due_seconds - time.time())
        values = update.label_count, position.depth, spare_milliseconds, get_hash_prefix(base.hash)
        self._add_event(Kind.CONTRIBUTION, *values)
        method(contributor, base, update, snr, position)

    def _run_job(self, method: Method, driver: NodeDriver, job: Method) -> Any:
        request_seconds = time.monotonic()

        def run_timed_job() -> Any:
            start_seconds, cpu_seconds = time.monotonic(), time.process_time()
            result = job()
            self._job_seconds = request_seconds, start_seconds, time.process_time() - cpu_seconds
            return result

        return method(driver, run_timed_job)

    def _finish_job(self, kind: Kind, method: Method, node: Node, *arguments: Any) -> None:
        """A job ends when the node gets its result, which `job_seconds_range` delays."""
        if self._job_seconds is not None:
            (request_seconds, start_seconds, cpu_seconds), self._job_seconds = self._job_seconds, None
            durations = start_seconds - request_seconds, time.monotonic() - start_seconds, cpu_seconds
            self._add_event(kind, *(1000 * seconds for seconds in durations))
        method(node, *arguments)

    def _run_on_storage_thread(self, method: Method, driver: NodeDriver, function: Method, *arguments: Any) -> Any:
        def run_timed_function() -> Any:
            start_seconds = time.monotonic()
            try:
                return function(*arguments)
            finally:
                self._storage_seconds += time.monotonic() - start_seconds

        return method(driver, run_timed_function)

    def _finish_commit(self, method: Method, node: Node, now: float) -> None:
        method(node, now)
        cpu_seconds = time.process_time() - self._committed_cpu_seconds
        self._add_event(Kind.COMMIT, node.served is not None, 1000 * cpu_seconds, 1000 * self._storage_seconds)
        self._committed_cpu_seconds += cpu_seconds
        self._storage_seconds = 0.0
        values, self._values = self._values, array("i")
        with self._path.open("ab") as file:
            file.write(values.tobytes())


def run_cluster(trace_directory: Path) -> None:
    """Run the shard. The probes are installed after each node's fork, so the testbed's own processes have none."""

    def run_node(method: Method, shard: Shard, index: int, clock_offset_seconds: float) -> None:
        NodeProbes(shard, index, trace_directory / str(index)).install_probes()
        method(shard, index, clock_offset_seconds)

    wrap_method(forkserver, "_run_child", run_node)
    sys.argv[1:1] = ["cluster"]
    run_command_line()


def measure_machine(launcher: BaseProcess) -> list[list[float]]:
    """Return a reading for each second until `launcher` ends. Ctrl-C and SIGTERM end it, and keep the trace."""
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: launcher.terminate())
    readings = []
    while launcher.is_alive():
        percentages = psutil.cpu_times_percent(1.0)
        cpu_percentages = (getattr(percentages, name) for name in CPU_STATES)
        readings.append([time.time(), psutil.virtual_memory().percent, *cpu_percentages])
    return readings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", type=Path, required=True)
    output_directory = parser.parse_known_args()[0].output
    with tempfile.TemporaryDirectory() as trace_directory:
        launcher = multiprocessing.get_context("fork").Process(target=run_cluster, args=[Path(trace_directory)])
        launcher.start()
        machine = np.array(measure_machine(launcher))
        events = [np.fromfile(path, np.int32).reshape(-1, COLUMN_COUNT) for path in Path(trace_directory).iterdir()]
    if events:
        machine[:, 0] = 1000 * (machine[:, 0] - read_manifest(output_directory).epoch_unix_seconds)
        trace = ShardTrace(np.concatenate(events), machine.round().astype(np.int32), len(os.sched_getaffinity(0)))
        save_trace(output_directory, trace)
    sys.exit(launcher.exitcode)


if __name__ == "__main__":
    main()
