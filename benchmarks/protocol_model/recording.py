"""What a shard records at the start of each round. It reads the nodes' heads, and probes only contributions."""

import gc
import os
from collections import Counter, defaultdict
from pathlib import Path
from unittest import mock

import msgspec

from sheafmesh.mesh.wire import IP_UDP_HEADER_BYTES
from sheafmesh.sync.log.contributor import Contributor
from sheafmesh.testbed.simulator.observer import Observer

TICKS_PER_ROUND = 100
# A node is busy in a round in which it sends more than this fraction of its budget.
BUSY_FRACTION = 0.75


class EntryRecord(msgspec.Struct):
    """`cohort_weight` and `slot_rounds` are those of the step after the entry."""

    parent: str
    index: int
    round: int
    sequencer: str
    weight: int
    factor_bytes: int
    is_new_term: bool
    is_snapshot: bool
    surveyed_count: int
    contributor_count: int
    cohort_weight: int
    append_time: float
    slot_rounds: float


class LogRecord(msgspec.Struct):
    """One sensor's holders. Keys are entry hashes, and `arrivals` counts a head's holders by their tick of arrival."""

    entries: dict[str, EntryRecord] = {}
    arrivals: dict[str, dict[int, int]] = {}
    head_counts: dict[str, int] = {}
    tip_counts: dict[str, int] = {}
    target_tip_counts: dict[str, int] = {}  # Of the holders in the area that the partition cuts off.
    served_counts: dict[str, int] = {}
    target_served_counts: dict[str, int] = {}
    depth_sum: int = 0


class RoundRecord(msgspec.Struct):
    """`counts` and `node_bytes` are of the round before `round`."""

    round: int
    logs: dict[str, LogRecord]
    counts: dict[str, int]
    node_bytes: list[int]


class EventCounter(Observer):
    """An `EngineHost` adds its node's counters to `counts`."""

    def __init__(self):
        self.counts = Counter()


class Recorder(EventCounter):
    """Appends a `RoundRecord` to a file in `directory`. `get_engine` returns a host's `LogEngine`, or None."""

    def __init__(self, directory: Path, city, get_engine):
        super().__init__()
        self.node_bytes = Counter()
        self.node_traffic = defaultdict(Counter)
        self._directory, self._get_engine, self._city = directory, get_engine, city
        self._partition = next((event for event in city.scenario.events if event.kind == "partition"), None)
        self._positions = {}

    def count_members(self, stack):
        """Count each entry's contributions as `members/HASH`, until the `ExitStack` closes."""
        contribute_update = Contributor._contribute_update

        def count_member(contributor, base, *arguments):
            self.counts[f"members/{base.hash.hex()}"] += 1
            contribute_update(contributor, base, *arguments)

        stack.enter_context(mock.patch.object(Contributor, "_contribute_update", count_member))

    def observe_datagram(self, sender, receiver, data, time, is_delivered):
        self.node_bytes[sender] += len(data) + IP_UDP_HEADER_BYTES

    def observe_round(self, round_number, hosts):
        logs = defaultdict(LogRecord)
        for host in hosts:
            engine = self._get_engine(host)
            is_target = self._partition and self._city.is_target(self._partition, host.index, round_number)
            for sensor, holder in engine._holders.items() if engine else ():
                self._record_position(logs[sensor], (host.index, sensor), holder._state.position)
                tip = holder._follower.chain.tip
                self._record_entry(logs[sensor], tip)
                _increment(logs[sensor].tip_counts, tip.hash.hex())
                served_hash = holder._weights.committed_entry.hash.hex()
                _increment(logs[sensor].served_counts, served_hash)
                if is_target:
                    _increment(logs[sensor].target_served_counts, served_hash)
                    _increment(logs[sensor].target_tip_counts, tip.hash.hex())
        self._count_traffic()
        record = RoundRecord(round_number, logs, self.counts, [self.node_bytes[host.index] for host in hosts])
        with (self._directory / f"{round_number}-{os.getpid()}.json").open("wb") as file:
            file.write(msgspec.json.encode(record))
        self.counts.clear()
        self.node_bytes.clear()
        gc.freeze()  # Each full collection would otherwise visit all nodes' objects.

    def _count_traffic(self):
        for index, traffic in self.node_traffic.items():
            is_busy = self.node_bytes[index] > BUSY_FRACTION * self._city.scenario.budget_bytes
            for group in ("all", "busy") if is_busy else ("all",):
                self.counts[f"{group}/nodes"] += 1
                self.counts.update({f"{group}/{unit}/{name}": amount for (unit, name), amount in traffic.items()})
        self.node_traffic.clear()

    def _record_position(self, log, holder_key, position):
        head_hash = position.head.hash.hex()
        self._record_entry(log, position.head)
        _increment(log.head_counts, head_hash)
        log.depth_sum += position.depth
        if position.is_flooded and self._positions.get(holder_key) is not position:
            _increment(log.arrivals.setdefault(head_hash, {}), round(TICKS_PER_ROUND * position.arrival_time))
        self._positions[holder_key] = position

    def _record_entry(self, log, entry):
        fields = entry.fields
        if entry.hash.hex() not in log.entries:
            log.entries[entry.hash.hex()] = EntryRecord(
                parent=fields.parent.hex(),
                index=fields.index,
                round=fields.round,
                sequencer=fields.sequencer,
                weight=fields.weight,
                factor_bytes=len(fields.factor),
                is_new_term=fields.index == fields.term_start_index,
                is_snapshot=entry.is_snapshot,
                surveyed_count=fields.holder_count,
                contributor_count=fields.contributor_count,
                cohort_weight=fields.timing.cohort_weight,
                append_time=fields.append_time,
                slot_rounds=fields.timing.slot_rounds,
            )


def _increment(counts, key):
    counts[key] = counts.get(key, 0) + 1
