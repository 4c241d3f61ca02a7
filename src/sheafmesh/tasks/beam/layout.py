"""The columns of a beam task's labels and predictions, which are flat rows. It does not import PyTorch.

A row has one sweep for each horizon, or one without horizons. Labels and predictions both start with their sweeps:

    labels:       relative powers (sweeps, beams), and in a forecast task each sweep's peak power in dB (sweeps)
    predictions:  scores (sweeps, beams), and with `has_powers` the powers in dB (sweeps, beams)
"""

from typing import NamedTuple

import numpy as np

from sheafmesh.storage.types import FloatArray

POWERS_OUTPUT_NAME = "powers_db"


class BeamLayout(NamedTuple):
    """Without `horizons_seconds`, the user's arrays have no axis for the sweeps."""

    beam_count: int
    horizons_seconds: tuple[float, ...] = ()
    has_powers: bool = False

    @property
    def sweep_count(self) -> int:
        return len(self.horizons_seconds) or 1

    @property
    def score_count(self) -> int:
        return self.sweep_count * self.beam_count

    @property
    def sweep_axes(self) -> tuple[int, ...]:
        """The axes of a user's array between its rows and its beams."""
        return (self.sweep_count,) if self.horizons_seconds else ()

    @property
    def row_shape(self) -> tuple[int, ...]:
        """The shape of one row of a user's powers, and of each output."""
        return *self.sweep_axes, self.beam_count

    def select_sweeps(self, values: FloatArray) -> FloatArray:
        """Return the relative powers of labels, or the scores of predictions, as (rows, sweeps, beams)."""
        return values[:, : self.score_count].reshape(len(values), self.sweep_count, self.beam_count)

    def select_powers(self, predictions: FloatArray) -> FloatArray:
        """Return the predicted powers in dB as (rows, sweeps, beams)."""
        return self.select_sweeps(predictions[:, self.score_count :])

    def fill_horizons(self, sweeps: FloatArray) -> FloatArray:
        """Return all rows' `sweeps` as (rows, sweeps, beams), with the nearest labelled horizon for one that is not.

        A fit would answer that horizon with zeros.
        """
        values = sweeps.reshape(-1, self.sweep_count, self.beam_count)
        indices = np.flatnonzero(~np.isnan(values).all(axis=(0, 2)))
        if len(indices) in (0, self.sweep_count):
            return values
        horizons = np.array(self.horizons_seconds)
        return values[:, indices[np.abs(horizons[:, None] - horizons[indices]).argmin(axis=1)]]

    def select_main_sweeps(self, labels: FloatArray) -> FloatArray:
        """Return (rows, beams) of the first horizon with the most labels. The others mostly repeat its sweeps."""
        sweeps = self.select_sweeps(labels)
        return sweeps[:, np.isnan(sweeps).all(axis=2).sum(axis=0).argmin()]
