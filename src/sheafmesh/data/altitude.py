"""Ignores a drifting altitude after two horizontal coordinates, by giving it a very large scale.

At its own scale, a receiver's slow error of a few metres would tell the drives apart. A model would learn each drive
by it, and fail on later ones, whose altitude is new.
"""

from collections.abc import Callable

import numpy as np

from sheafmesh.data.frames import Float64Array, Statistics, find_coordinate_units
from sheafmesh.data.sites import MIN_ROW_COUNT, compute_cell_residuals, compute_points
from sheafmesh.data.stage import Frame

ALTITUDE_INDEX = 2
IGNORED_SCALE = 2.0**30
# A feature drifts if this fraction of its variance lies between blocks of consecutive rows. The second value holds
# for one that is already ignored.
BLOCK_COUNT = 4
MIN_DRIFT_FRACTIONS = (0.3, 0.05)
MAX_EXPLAINED_FRACTION = 0.05  # Of the targets' variance, beyond what the coordinates explain.


def ignore_drifting_altitude(
    values: Float64Array, statistics: Statistics, get_targets: Callable[[], Float64Array], current: Frame | None = None
) -> Statistics:
    """Return `statistics` with `IGNORED_SCALE` for a third feature that drifts and does not explain the labels.

    `values` are in order of arrival, `get_targets` returns their centred targets, and `current` is the frame in use.
    """
    mean, deviation = statistics.mean.ravel(), np.sqrt(statistics.variance).ravel()
    if len(mean) <= ALTITUDE_INDEX or len(values) < MIN_ROW_COUNT or not statistics.find_world_coordinates().any():
        return statistics
    has_position = np.all(find_coordinate_units(np.abs(mean[:2]), deviation[:2]), axis=1).any() and deviation[:2].any()
    is_next_fix = np.abs(mean[:2] - mean[ALTITUDE_INDEX]).min() < 0.01 * abs(mean[ALTITUDE_INDEX])
    if is_next_fix or not has_position or not deviation[ALTITUDE_INDEX]:
        return statistics
    points = compute_points(values, statistics) - mean
    altitudes = points[:, ALTITUDE_INDEX] - points[:, ALTITUDE_INDEX].mean()
    is_ignored = current is not None and bool(current.scale.flat[ALTITUDE_INDEX] > IGNORED_SCALE / 2)
    drift_variance = np.var([block.mean() for block in np.array_split(altitudes, BLOCK_COUNT)])
    if drift_variance <= MIN_DRIFT_FRACTIONS[is_ignored] * altitudes.var():
        return statistics
    residuals = compute_cell_residuals(points[:, :2] / deviation[:2].max(), targets := get_targets())
    explained = np.square(altitudes @ residuals).sum() / (altitudes @ altitudes)
    if explained >= MAX_EXPLAINED_FRACTION * np.vdot(targets, targets):
        return statistics
    variance = statistics.variance.copy()
    variance.flat[ALTITUDE_INDEX] = IGNORED_SCALE**2
    return statistics._replace(variance=variance)
