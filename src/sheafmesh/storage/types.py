"""The values that a node stores."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float32]


@dataclass(frozen=True)
class SampleBatch:
    """Labelled samples. Every array has one row per sample; a row that holds a NaN is a missing reading or label.

    `inputs[sensor]` is (rows, *input_shape). `labels["beam"]` is (rows, beam_count) linear power with a row maximum
    of 1. `labels["blockage"]` is (rows, 8), 1 where the link is blocked at that horizon and otherwise 0.
    """

    inputs: Mapping[str, FloatArray]
    labels: Mapping[str, FloatArray]

    def __len__(self) -> int:
        return max((len(array) for array in self.inputs.values()), default=0)

    def select_rows(self, rows: NDArray[np.intp] | list[int] | slice) -> "SampleBatch":
        """Return the samples at the indices `rows`."""
        return SampleBatch(
            {sensor: array[rows] for sensor, array in self.inputs.items()},
            {task: array[rows] for task, array in self.labels.items()},
        )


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
