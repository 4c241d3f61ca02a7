"""The format of a shard's trace: one row of integers for each event of a node."""

from collections.abc import Sequence
from enum import IntEnum
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

TRACE_FILENAME = "trace.npz"
Table = NDArray[np.int32]


class Kind(IntEnum):
    """An event's row is its node, its kind, its time in milliseconds since the epoch, and then these values."""

    START = 0
    ENTRY = 1  # A holder has the head: sensor index, the entry's round, hops from the sequencer, start of its hash.
    APPEND = 2  # Sensor index, contributors, bytes of the factor, start of the entry's hash.
    JOB = 3  # At its end: milliseconds of waiting for a core, of running, and of the process's CPU while it ran.
    COMMIT = 4  # Whether a model is served; milliseconds of CPU and on the storage thread since the last commit.


VALUE_COUNT = 4
COLUMN_COUNT = 3 + VALUE_COUNT
# Of a machine's cores, once a second, after the time in milliseconds since the epoch. The rest is idle.
MACHINE_COLUMNS = ("user", "nice", "system", "softirq", "steal", "iowait")


def save_trace(directory: Path, events: Table, machine_percentages: Table) -> None:
    """Write the events by kind and by column, which compresses better."""
    columns = np.ascontiguousarray(events[np.argsort(events[:, 1], kind="stable")].T)
    np.savez_compressed(directory / TRACE_FILENAME, columns=columns, machine=machine_percentages)


def load_traces(directories: Sequence[Path]) -> list[tuple[Table, Table]]:
    """Return each shard's events and machine readings."""
    files = [np.load(directory / TRACE_FILENAME) for directory in directories]
    return [(file["columns"].T, file["machine"]) for file in files]
