"""The format of a shard's trace: one row of integers for each event of a node."""

import lzma
from collections.abc import Sequence
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from sheafmesh.testbed.record.format import RECORD_DIRECTORY_NAME

# In the record's directory, which is then all that has to be copied from a shard.
TRACE_PATH = Path(RECORD_DIRECTORY_NAME, "trace.xz")
Table = NDArray[np.int32]


class Kind(IntEnum):
    """An event's row is its node, its kind, its time in milliseconds since the epoch, and then these values."""

    START = 0
    ENTRY = 1  # A holder has the head: sensor index, the entry's round, hops from the sequencer, start of its hash.
    APPEND = 2  # Sensor index, contributors, bytes of the factor, start of the entry's hash.
    JOB = 3  # At its end: milliseconds of waiting for a core, of running, and of the process's CPU while it ran.
    COMMIT = 4  # Whether a model is served; milliseconds of CPU and on the storage thread since the last commit.
    UPDATE = 5  # Like JOB, for a cohort member's local steps between two rounds' jobs.
    CONTRIBUTION = 6  # Labels, hops from the sequencer, milliseconds until its sum is due, start of its entry's hash.
    PLAN = 7  # With an APPEND: the slot in milliseconds, surveyed holders, the starts of the parent's and its hash.


VALUE_COUNT = 4
COLUMN_COUNT = 3 + VALUE_COUNT
TIME_COLUMN = 2
CPU_STATES = ("user", "nice", "system", "softirq", "steal", "iowait")


class ShardTrace(NamedTuple):
    """`machine` has a row a second: the time in milliseconds, and percentages of the memory and of each CPU state."""

    events: Table
    machine: Table
    core_count: int


def save_trace(directory: Path, trace: ShardTrace) -> None:
    """Write the events by kind and time, so that one entry's hash repeats in adjacent rows."""
    events = trace.events[np.lexsort((trace.events[:, TIME_COLUMN], trace.events[:, 1]))]
    events[:, TIME_COLUMN] = np.diff(events[:, TIME_COLUMN], prepend=0)
    fields = _split_byte_planes(events), _split_byte_planes(trace.machine), trace.core_count
    (directory / TRACE_PATH).write_bytes(lzma.compress(msgspec.msgpack.encode(fields)))


def load_traces(directories: Sequence[Path]) -> list[ShardTrace]:
    """Return the trace of each shard that has one. A machine that was lost has none."""
    traces = []
    for path in filter(Path.exists, (directory / TRACE_PATH for directory in directories)):
        event_planes, machine_planes, core_count = msgspec.msgpack.decode(lzma.decompress(path.read_bytes()))
        events = _join_byte_planes(event_planes, COLUMN_COUNT)
        events[:, TIME_COLUMN] = events[:, TIME_COLUMN].cumsum()
        traces.append(ShardTrace(events, _join_byte_planes(machine_planes, 2 + len(CPU_STATES)), core_count))
    return traces


def _split_byte_planes(table: Table) -> bytes:
    return np.ascontiguousarray(table, "<i4").view(np.uint8).T.tobytes()


def _join_byte_planes(data: bytes, column_count: int) -> Table:
    return np.frombuffer(data, np.uint8).reshape(4 * column_count, -1).T.copy().view("<i4")
