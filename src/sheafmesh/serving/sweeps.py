"""Chooses the beams of a partial sweep, so that feedback on them both finds the best beam and corrects the model.

A sweep of only the highest scores confirms whatever the model predicts, even where those beams are at the noise floor.
So most beams have ranks that are spread geometrically over the rest. journal/partial-sweeps.md has the figures.
"""

import math

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray

TOP_FRACTION = 3 / 8  # Of the sweep, for the highest scores.


def choose_sweep_beams(scores: FloatArray, sweep_size: int, rng: np.random.Generator) -> NDArray[np.int32]:
    """Return (rows, `sweep_size`) distinct beam indices by descending score. The size is at most the beam count."""
    row_count, beam_count = scores.shape
    sweep_size = min(sweep_size, beam_count)
    top_count = math.ceil(TOP_FRACTION * sweep_size)
    steps = np.arange(sweep_size - top_count)
    fractions = (steps + rng.random((row_count, 1))) / max(len(steps), 1)
    drawn = (top_count * (beam_count / top_count) ** fractions).astype(np.intp)
    # Subtracting the steps turns "distinct and ascending" into "non-decreasing".
    offsets = np.minimum(np.maximum.accumulate(drawn - steps, axis=1), beam_count - len(steps))
    order = (-scores).argsort(axis=1, kind="stable")
    drawn_beams = order[np.arange(row_count)[:, None], offsets + steps]
    return np.concatenate([order[:, :top_count], drawn_beams], axis=1, dtype=np.int32)
