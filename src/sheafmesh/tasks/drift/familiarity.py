"""Tests whether rows lie where other rows lay. Only then can their labels contradict those.

A kernel's width is relative to the whole site, so it does not resolve a second lane. The spacing of the rows does.
"""

import numpy as np
from numpy.typing import NDArray

from sheafmesh.tasks.drift.neighbors import Indices, NeighborModel
from sheafmesh.tasks.features import compute_squared_distances

MAX_PROBE_COUNT = 256
RUN_ROW_COUNT = 16
NEIGHBOR_COUNT = 4
MIN_OTHER_ROW_COUNT = 16
MAX_MARGIN_ROW_COUNT = 32  # A change point is inexact, so the rows next to it may be of either side.
MAX_SPACING_RATIO = 2.0
MIN_SPACING = 0.02  # Of the root mean square distance between two rows. Repeats of a reading have none.


def are_rows_familiar(
    model: NeighborModel, rows: Indices, others: Indices, affected_rows: Indices | None = None
) -> bool:
    """Return whether the readings of most `rows` are about as near to their nearest of `others` as its neighbours are.

    All indices ascend. With `affected_rows`, a row counts only if its nearest is among those.
    """
    probes = rows[np.random.default_rng(0).permutation(len(rows))[:MAX_PROBE_COUNT]]
    if (result := _find_nearest_rows(model, rows, probes, others)) is None:
        return True
    nearest, is_familiar = result
    is_counted = np.isin(nearest, others if affected_rows is None else affected_rows)
    return bool(2 * np.count_nonzero(is_familiar & is_counted) > np.count_nonzero(is_counted))


def has_familiar_run(model: NeighborModel, rows: Indices, others: Indices, corrected: Indices) -> bool:
    """Return whether most of some consecutive `rows` are familiar, and closer to their nearest once `corrected`.

    The other `rows` may lie elsewhere, where they contradict nothing. Of many, only the first and the last count.
    """
    half_count = MAX_PROBE_COUNT // 2
    probes = np.union1d(rows[:half_count], rows[-half_count:])
    if (result := _find_nearest_rows(model, rows, probes, others)) is None:
        return False
    nearest, is_familiar = result
    before, after = (np.abs(outcomes[probes] - outcomes[nearest]) for outcomes in (model.outcomes, corrected))
    return bool(2 * np.convolve(is_familiar & (after < before), np.ones(RUN_ROW_COUNT)).max() > RUN_ROW_COUNT)


def _find_nearest_rows(
    model: NeighborModel, rows: Indices, probes: Indices, others: Indices
) -> tuple[Indices, NDArray[np.bool_]] | None:
    """Return the nearest of `others` to the `probes` of `rows`, and which are familiar. Too few rows give None."""
    points = model.kernel.points if model.kernel.sketches is None else model.kernel.sketches
    if not points.size or not len(rows):
        return None
    margin = min(len(rows), len(others), MAX_MARGIN_ROW_COUNT * 2) // 2
    if len(others := others[(others < rows[0] - margin) | (others > rows[-1] + margin)]) < MIN_OTHER_ROW_COUNT:
        return None
    distances = compute_squared_distances(points[probes], points[others])
    nearest = others[distances.argmin(axis=1)]
    spacings = compute_squared_distances(points[nearest], points[others])
    spacings[model.blocks[nearest, None] == model.blocks[others]] = np.inf
    spacings = np.partition(spacings, NEIGHBOR_COUNT - 1, axis=1)[:, NEIGHBOR_COUNT - 1].clip(min=MIN_SPACING**2)
    return nearest, distances.min(axis=1) <= MAX_SPACING_RATIO**2 * spacings
