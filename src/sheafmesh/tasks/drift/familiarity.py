"""Tests whether rows lie where other rows lay. Only then can their labels contradict those.

A kernel's width is relative to the whole site, so it does not resolve a second lane. The spacing of the rows does.
"""

import numpy as np

from sheafmesh.tasks.drift.neighbors import Indices, NeighborModel
from sheafmesh.tasks.features import compute_squared_distances

MAX_PROBE_COUNT = 256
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
    points = model.kernel.points if model.kernel.sketches is None else model.kernel.sketches
    if not points.size or not len(rows):
        return True
    margin = min(len(rows), len(others), MAX_MARGIN_ROW_COUNT * 2) // 2
    if len(others := others[(others < rows[0] - margin) | (others > rows[-1] + margin)]) < MIN_OTHER_ROW_COUNT:
        return True
    rows = rows[np.random.default_rng(0).permutation(len(rows))[:MAX_PROBE_COUNT]]
    distances = compute_squared_distances(points[rows], points[others])
    nearest = others[distances.argmin(axis=1)]
    is_counted = np.isin(nearest, others if affected_rows is None else affected_rows)
    distances, nearest = distances.min(axis=1)[is_counted], nearest[is_counted]
    spacings = compute_squared_distances(points[nearest], points[others])
    spacings[model.blocks[nearest, None] == model.blocks[others]] = np.inf
    spacings = np.partition(spacings, NEIGHBOR_COUNT - 1, axis=1)[:, NEIGHBOR_COUNT - 1].clip(min=MIN_SPACING**2)
    return bool(2 * np.count_nonzero(distances <= MAX_SPACING_RATIO**2 * spacings) > len(nearest))
