"""What a task provides to follow a change of its site."""

from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray

Indices = NDArray[np.intp]


class Rotations(Protocol):
    """The estimated effect of each declared move of the antenna. A row's period is the number of moves before it."""

    def list_shifts(self) -> list[float]:
        """Return the displacement at each move, in label columns."""

    def align_labels(self, labels: FloatArray, periods: Indices) -> FloatArray:
        """Return a copy of `labels` as the antenna would measure them after the last move."""


class LabelExperts(Protocol):
    """Rules that derive a row's target from its reference, which is the target that earlier rows nearby have.

    Expert `k < shift_count` is the reference after `shift_targets` by `k`, which is cyclic. The others are constants.
    """

    @property
    def shift_count(self) -> int:
        """At least 1, since expert 0 is the reference itself."""

    def compute_gains(self, targets: FloatArray, references: FloatArray) -> FloatArray:
        """Return how well each expert predicts each row, (rows, experts): about 1 if it is right, and 0 if not."""

    def shift_targets(self, targets: FloatArray, shifts: Indices) -> FloatArray:
        """Return each row of `targets` after its entry of `shifts`."""

    def number_runs(self, targets: FloatArray) -> Indices:
        """Return ascending numbers that are equal for consecutive rows with one label, as from a stuck receiver."""
