"""How much a node's new rows differ from what the served encoders have learned, by their leave-one-out errors.

The *novelty* of a round's new rows is their share of all rows' error. It sets how fast the shared encoders move
(`sync/freshness.py`). A row's *surprise* is its error on arrival over the mean error of the older half of the rows.
The steps draw a run of surprising rows more often, since a batch would otherwise have too few of them for its head,
and ever fewer as the node ages. journal/streams.md has the measurements.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sheafmesh.model.state import RowIndices

Float64Array = NDArray[np.float64]


@dataclass(frozen=True)
class SurpriseParameters:
    """A row's weight is the mean surprise of `run_row_count` rows around it over `usual_surprise`, and at least 1."""

    run_row_count: int = 32  # One outlier raises no weight by much.
    usual_surprise: float = 2.0  # The encoders have memorised the older rows, so any new row has a larger error.
    max_surprise: float = 16.0
    decay_round_count: int = 64  # The time constant of a surprise's decay.


PARAMETERS = SurpriseParameters()


class NoveltyTracker:
    """Call `start_round` and then `record_errors` in each round. After a restart, all rows have equal weights."""

    def __init__(self) -> None:
        self._surprises = np.zeros(0)
        self._is_new = np.zeros(0, np.bool_)

    def follow_rows(self, indices: RowIndices, row_count: int) -> None:
        """The rows of the last round, or of the stored model, have moved to `indices`, or to -1 if they were removed.

        Without any earlier row, as after a wipe, no row is new: the shared encoders may have learned them all.
        """
        surprises, first_new_row = np.zeros(row_count), int(indices.max(initial=-1)) + 1
        if len(indices) == len(self._surprises):
            surprises[indices[indices >= 0]] = self._surprises[indices >= 0]
        self._surprises, self._is_new = surprises, np.arange(row_count) >= (first_new_row or row_count)

    def compute_row_weights(self) -> Float64Array | None:
        """Return how often the steps should draw each row, or None if equally often."""
        if self._surprises.max(initial=0) <= PARAMETERS.usual_surprise:
            return None
        window = np.ones(min(PARAMETERS.run_row_count, len(self._surprises))) / PARAMETERS.run_row_count
        weights = np.maximum(np.convolve(self._surprises, window, "same") / PARAMETERS.usual_surprise, 1)
        return weights if weights.max() > 1 else None

    def record_errors(self, row_errors: Float64Array) -> float:
        """Take each row's error, which is 0 if no head is fitted on it, and return the novelty of the new rows."""
        is_new, self._is_new = self._is_new, np.zeros_like(self._is_new)
        self._surprises *= 1 - 1 / PARAMETERS.decay_round_count
        old_errors = row_errors[~is_new & (row_errors > 0)]
        if not (0 < (total := float(row_errors.sum())) < np.inf):
            return 0.0
        if len(old_errors):
            usual_error = old_errors[: -(-len(old_errors) // 2)].mean()
            self._surprises[is_new] = np.minimum(row_errors[is_new] / usual_error, PARAMETERS.max_surprise)
        return float(row_errors[is_new].sum()) / total
