"""The recorder: it reduces observations of nodes as they arrive, and appends the result to one part.

Any process may record any observation, with one rule: a node's statuses go to one recorder, as do its applied updates
and its resource readings, because each is compared with the one before. A recorder is not thread-safe.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

from msgspec.structs import replace

from sheafmesh.node.status import NodeStatus
from sheafmesh.storage.types import AppliedUpdate
from sheafmesh.testbed.record.format import (
    ERROR_BIN,
    FAILURE_BIN,
    LATENCY_BIN_RATIO,
    MIN_LATENCY_MS,
    SLOTS_PER_ROUND,
    Block,
    DiskState,
    Finding,
    LogState,
    PartWriter,
    ProcessEvent,
    ProcessEventKind,
    encode_nodes,
    encode_table,
    read_manifest,
)
from sheafmesh.testbed.record.monitors import OrderingMonitor, ProgressMonitor, RollbackMonitor

STATUS_TABLE_INTERVAL_ROUNDS = 5


class Recorder:
    """Writes one part. Call `flush` once a round and `close` at the end. All times are testbed times, in rounds."""

    def __init__(self, output_directory: Path, node_ids: Sequence[str]) -> None:
        """`node_ids` lists the whole fleet in the scenario's order. The shard's manifest must exist."""
        manifest = read_manifest(output_directory)
        self.node_indices = {node_id: index for index, node_id in enumerate(node_ids)}
        self.block = Block()
        self._is_synced = manifest.mode == "cluster"
        self._writer = PartWriter(output_directory)
        self._ordering = OrderingMonitor(manifest.scenario["max_stale_rounds"])
        self._rollback = RollbackMonitor()
        self._progress = ProgressMonitor()
        self._link_indices: dict[tuple[str, str], int] = {}
        self._counters: dict[int, dict[str, int]] = {}
        self._sync_flags: dict[int, bool] = {}
        self._resources: dict[int, tuple[int, float, float, int]] = {}
        self._sent_bytes: Counter[tuple[int, int]] = Counter()
        self._file_bytes: Counter[tuple[int, int]] = Counter()
        self._request_counts: Counter[tuple[int, int, int]] = Counter()
        self._reported: dict[tuple[int, int], list[int]] = {}
        self._log_states: defaultdict[LogState, list[int]] = defaultdict(list)
        self._rows: defaultdict[str, set[tuple[int, ...]]] = defaultdict(set)

    def record_sent(self, sender_id: str, time: float, byte_count: int, is_file: bool = False) -> None:
        """Charge a datagram that left the sender, delivered or not. `byte_count` includes IP and UDP headers."""
        totals = self._file_bytes if is_file else self._sent_bytes
        totals[math.floor(time), self.node_indices[sender_id]] += byte_count

    def record_delivery(self, sender_id: str, receiver_id: str, sent_time: float) -> None:
        """Note that the link delivers a datagram. For a replayed one, `sent_time` is that of the original."""
        self._rows["delivered"].add((math.floor(sent_time), self._get_link_index(sender_id, receiver_id)))

    def record_process_event(self, node_id: str, time: float, kind: ProcessEventKind) -> None:
        """Note a start, exit, pause or resumption. An exit that the testbed or the user caused is a plain "exit"."""
        node = self.node_indices[node_id]
        self.block.process_events.append(ProcessEvent(time, node, kind))
        if kind == "start":
            self._counters.pop(node, None)

    def record_request(
        self,
        node_id: str,
        due_time: float,
        latency_ms: float,
        model_version: int | None,
        reply_time: float,
        is_error: bool = False,
    ) -> None:
        """Note a prediction request, also to a node that is down.

        `model_version` is None for a failure, and `is_error` marks a failure other than status 503. `latency_ms` counts
        from `due_time`; a simulation passes 0.
        """
        latency_bin = ERROR_BIN if is_error else FAILURE_BIN
        if model_version is not None:
            latency_bin = _get_latency_bin(latency_ms)
            self._record_reported_round(self.node_indices[node_id], model_version, due_time, reply_time)
        self._request_counts[self.node_indices[node_id], math.floor(due_time * SLOTS_PER_ROUND), latency_bin] += 1

    def record_load_delays(self, delays_ms: Iterable[float], skipped_count: int) -> None:
        """Note how late the load generator handled requests. It did not send `skipped_count` of them."""
        for latency_bin, count in Counter(map(_get_latency_bin, delays_ms)).items():
            self.add_total(f"load_delay.{latency_bin}", count)
        self.add_total("skipped_requests", skipped_count)

    def record_status(self, node_id: str, request_time: float, status: NodeStatus | None, reply_time: float) -> None:
        """Note a running node's status, once a round. `status` is None if the node did not answer."""
        node, round_number = self.node_indices[node_id], math.floor(request_time)
        self.block.stalls.extend(self._progress.check_status(node, request_time, status))
        if status is None:
            return
        if status.round is not None:
            self._record_reported_round(node, status.round, request_time, reply_time)
        self._add_log_states(node, round_number, status)
        self._add_counters(node, status)
        self.block.sequencers.extend(
            (round_number, node, sensor) for sensor, encoder in status.encoders.items() if encoder.sequencer == node_id
        )
        is_in_sync = all(encoder.is_in_sync for encoder in status.encoders.values())
        is_periodic = round_number % STATUS_TABLE_INTERVAL_ROUNDS in (0, STATUS_TABLE_INTERVAL_ROUNDS - 1)
        if is_periodic or self._sync_flags.get(node) != is_in_sync:
            self._sync_flags[node] = is_in_sync
            score = -1 if status.held_out_score is None else round(status.held_out_score)
            self._rows["status"].add((round_number, node, score, int(is_in_sync)))

    def record_applied_updates(self, node_id: str, time: float, updates: Iterable[AppliedUpdate]) -> None:
        """Note the new rows of the node's durable applied-update table, in order, each once."""
        node = self.node_indices[node_id]
        for update in updates:
            round_number = min(update.applied_round, math.floor(time))
            self.add_total("applied_updates", 1)
            self._rows["applied"].add((round_number, self._get_link_index(update.peer_id, node_id)))
            for kind, detail in self._ordering.check_update(node, update):
                self.block.findings.append(Finding(kind, round_number, node, detail))

    def record_acknowledged_samples(self, node_id: str, time: float, sample_indices: Iterable[int]) -> None:
        """Note that a node acknowledged samples. The testbed numbers each node's samples from 0."""
        node, slot = self.node_indices[node_id], math.ceil(time * SLOTS_PER_ROUND)
        self._rows["acknowledged"].update((node, slot, *bounds) for bounds in _find_ranges(sample_indices))

    def record_disk(
        self, node_id: str, time: float, checkpoint_round: int | None, sample_indices: Iterable[int], is_disk_kept: bool
    ) -> None:
        """Note a stopped node's durable state: before each restart, before samples are resupplied, and at the end.

        `is_disk_kept` is false if the testbed erased or replaced the disk since the node last ran.
        """
        node = self.node_indices[node_id]
        self.block.disks.append(DiskState(node, time, is_disk_kept, checkpoint_round, _find_ranges(sample_indices)))
        if not is_disk_kept:
            self._ordering.forget_node(node)

    def record_resources(
        self, node_id: str, time: float, process_id: int, pss_bytes: int, cpu_seconds: float, written_bytes: int
    ) -> None:
        """Note a reading of a node's process. `cpu_seconds` and `written_bytes` are totals since it started."""
        node = self.node_indices[node_id]
        self.add_total("pss_bytes", pss_bytes)
        self.add_total("pss_readings", 1)
        previous = self._resources.get(node)
        if previous is not None and previous[0] == process_id:
            self.add_total("resource_rounds", time - previous[1])
            self.add_total("cpu_seconds", cpu_seconds - previous[2])
            self.add_total("written_bytes", written_bytes - previous[3])
        self._resources[node] = (process_id, time, cpu_seconds, written_bytes)

    def add_total(self, name: str, amount: float) -> None:
        """Add to a fleet-wide sum. A simulation adds its number of OS processes to "simulator_processes"."""
        self.block.totals[name] = self.block.totals.get(name, 0) + amount

    def flush(self) -> None:
        """Append what was recorded since the last flush. In a cluster it is durable on return."""
        self._rows["sent"] = {(*key, count) for key, count in self._sent_bytes.items()}
        self._rows["file_sent"] = {(*key, count) for key, count in self._file_bytes.items()}
        self._rows["requests"] = {(*key, count) for key, count in self._request_counts.items()}
        self._rows["reported"] = {(*key, *bounds) for key, bounds in self._reported.items()}
        self.block.tables = {name: encode_table(rows) for name, rows in self._rows.items() if rows}
        self.block.log_states = [replace(state, nodes=encode_nodes(nodes)) for state, nodes in self._log_states.items()]
        self._log_states.clear()
        self._writer.append_block(self.block, self._is_synced)
        self.block = Block()
        for pending in (self._rows, self._sent_bytes, self._file_bytes, self._request_counts, self._reported):
            pending.clear()

    def close(self) -> None:
        """Flush, and mark the part as complete."""
        self.block.is_last = True
        self.flush()

    def _get_link_index(self, sender_id: str, receiver_id: str) -> int:
        index = self._link_indices.get((sender_id, receiver_id))
        if index is None:
            index = self._link_indices[sender_id, receiver_id] = len(self._link_indices)
            self.block.links.append((self.node_indices[sender_id], self.node_indices[receiver_id]))
        return index

    def _record_reported_round(self, node: int, reported_round: int, request_time: float, reply_time: float) -> None:
        """Keep the minimum by round of request and the maximum by round of reply; -1 stands for none."""
        bounds = self._reported.setdefault((math.floor(request_time), node), [reported_round, -1])
        bounds[0] = reported_round if bounds[0] < 0 else min(bounds[0], reported_round)
        bounds = self._reported.setdefault((math.floor(reply_time), node), [-1, reported_round])
        bounds[1] = max(bounds[1], reported_round)
        self.block.findings.extend(self._rollback.check_report(node, reported_round, request_time, reply_time))

    def _add_log_states(self, node: int, round_number: int, status: NodeStatus) -> None:
        is_late = status.counters.get("late_rounds", 0) > self._counters.get(node, {}).get("counter.late_rounds", 0)
        is_late |= status.round is not None and status.round - status.round_lead < round_number - 1
        for sensor, encoder in status.encoders.items():
            if encoder.entry_hash and encoder.trained_hash:
                hashes = encoder.entry_hash, encoder.trained_hash
                self._log_states[LogState(round_number, sensor, *hashes, encoder.needs_snapshot, is_late)].append(node)

    def _add_counters(self, node: int, status: NodeStatus) -> None:
        counters = {f"counter.{name}": count for name, count in status.counters.items()}
        counters |= {f"refusal.{name}": count for name, count in status.refusals.items()}
        previous = self._counters.get(node, {})
        if any(counters.get(name, 0) < count for name, count in previous.items()):
            previous = {}  # Counters decrease only in a new process.
        for name, count in counters.items():
            if count != previous.get(name, 0):
                self.add_total(name, count - previous.get(name, 0))
        self._counters[node] = counters


def _get_latency_bin(latency_ms: float) -> int:
    return min(math.ceil(math.log(max(latency_ms / MIN_LATENCY_MS, 1.0), LATENCY_BIN_RATIO)), FAILURE_BIN - 1)


def _find_ranges(indices: Iterable[int]) -> list[tuple[int, int]]:
    """Return the half-open ranges whose union is `indices`."""
    ranges: list[tuple[int, int]] = []
    for index in sorted(set(indices)):
        first = ranges.pop()[0] if ranges and ranges[-1][1] == index else index
        ranges.append((first, index + 1))
    return ranges
