"""The values that a node stores."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float32]
# Rows of any integer or float dtype; `data/readings.py` describes them.
Readings = NDArray[Any]
# By classification task, the id of the part of a merged class that each row names, or an empty string.
LabelIds = Mapping[str, NDArray[np.str_]]
NO_LABEL_IDS: LabelIds = {}


@dataclass(frozen=True)
class SampleBatch:
    """Labelled samples. Every array has one row per sample, and NaN marks what is missing.

    `inputs[sensor]` is (rows, *input_shape). `labels[task]` has the task's stored form. A batch with `is_replacement`
    holds all of a node's samples, and takes the place of those that it was given before. Its
    `withdrawn_count` is the store's `withdrawn_sample_count`. Of those, `unrelated_withdrawal_counts[sensor]`
    had no reading of that sensor.

    An export's `class_ids[task]` has the id of each column of a classification task's labels.

    `sequences` are the rows' arrival numbers, if they come from a store. They ascend, and none is ever reused.
    That store has evicted all samples before `first_stored_sequence`.
    """

    inputs: Mapping[str, Readings]
    labels: Mapping[str, FloatArray]
    is_replacement: bool = False
    withdrawn_count: int = 0
    sequences: NDArray[np.int64] | None = None
    first_stored_sequence: int = 0
    unrelated_withdrawal_counts: Mapping[str, int] = field(default_factory=dict)
    class_ids: Mapping[str, tuple[str, ...]] = field(default_factory=dict)
    label_ids: LabelIds = field(default_factory=dict)

    def __len__(self) -> int:
        return max((len(array) for array in self.inputs.values()), default=0)

    @property
    def array_names(self) -> tuple[str, ...]:
        """The sorted names of the sensors and the tasks."""
        return tuple(sorted({*self.inputs, *self.labels}))

    def count_bytes(self) -> int:
        """Return the memory of the arrays, with the rows of ragged ones."""
        arrays = (*self.inputs.values(), *self.labels.values())
        return sum(sum(row.nbytes for row in array) if array.dtype.hasobject else array.nbytes for array in arrays)

    def select_rows(self, rows: NDArray[np.intp] | list[int] | slice) -> "SampleBatch":
        """Return the samples at the indices `rows`."""
        return SampleBatch(
            {sensor: array[rows] for sensor, array in self.inputs.items()},
            {task: array[rows] for task, array in self.labels.items()},
            sequences=None if self.sequences is None else self.sequences[rows],
            label_ids={task: ids[rows] for task, ids in self.label_ids.items()},
        )


@dataclass(frozen=True, kw_only=True)
class SampleSelection:
    """The stored samples that meet every given condition. Arrival times are Unix seconds, `since` <= time < `until`."""

    ids: Sequence[str] | None = None
    since: float | None = None
    until: float | None = None
    after_sequence: int | None = None


class SampleSummary(NamedTuple):
    """A stored sample without its readings. `arrival_time` is 0 if it is unknown."""

    id: str
    arrival_time: float
    sensors: tuple[str, ...]
    labels: Mapping[str, FloatArray]
    sequence: int  # Orders the samples, and does not change when others are removed.
    # By task, the probability of each id of a label that does not train, because the task does not list all its ids.
    unlisted_labels: Mapping[str, Mapping[str, float]] = {}


class AppliedUpdate(NamedTuple):
    """A neighbour's update of `update_round` that this node applied in `applied_round`."""

    peer_id: str
    stream: str
    update_round: int
    applied_round: int


@dataclass(frozen=True)
class Commit:
    """One transaction: the round number, the changed records (None deletes one) and the updates applied, in order."""

    round: int
    records: Mapping[str, bytes | None]
    applied_updates: tuple[AppliedUpdate, ...]


@dataclass(frozen=True)
class Checkpoint:
    """The durable state after the latest commit."""

    round: int
    records: Mapping[str, bytes]
