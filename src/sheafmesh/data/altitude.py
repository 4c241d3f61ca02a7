"""Ignores a drifting altitude after two horizontal coordinates, by giving it a very large scale.

At its own scale, a receiver's slow error of a few metres would tell the drives apart. A model would learn each drive
by it, and fail on later ones, whose altitude is new.
"""

from collections.abc import Callable

import numpy as np

from sheafmesh.data.frames import Float64Array, Statistics, find_coordinate_units
from sheafmesh.data.sites import MIN_ROW_COUNT, compute_points
from sheafmesh.data.stage import Frame
from sheafmesh.data.subsampling import subsample_rows

ALTITUDE_INDEX = 2
IGNORED_SCALE = 2.0**30
# A feature drifts if this fraction of its variance lies between blocks of consecutive rows. The second value holds
# for one that is already ignored.
BLOCK_COUNT = 4
MIN_DRIFT_FRACTIONS = (0.3, 0.05)
# It has no effect if a place's labels at distant altitudes agree significantly, and nearly as well as at similar ones.
MIN_AGREEMENT_RATIOS = (0.85, 0.75)
MIN_AGREEMENT_Z = 3.0
MAX_COMPARED_ROWS = 1_024
NEIGHBOR_COUNT = 4
MIN_LABELLED_ROW_COUNT = 3 * NEIGHBOR_COUNT
ADJACENT_FRACTION = 1 / 16  # Rows this close in time may be frames of one drive, which agree in any case.


def ignore_drifting_altitude(
    values: Float64Array,
    statistics: Statistics,
    get_targets: Callable[[], list[Float64Array]],
    current: Frame | None = None,
) -> Statistics:
    """Return `statistics` with `IGNORED_SCALE` for a third feature that drifts and does not explain the labels.

    `values` are in order of arrival, `get_targets` returns each task's centred targets, which are 0 without a
    label, and `current` is the frame in use.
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
    is_redundant = False
    for targets in get_targets():
        if len(rows := np.flatnonzero(targets.any(axis=1))) < MIN_LABELLED_ROW_COUNT:
            continue
        near, far = _compute_agreements(points[rows, :2], altitudes[rows], targets[rows])
        if far.sum() > MIN_AGREEMENT_RATIOS[is_ignored] * near.sum():
            is_redundant |= _is_significant(far)
        elif _is_significant(near - far):
            return statistics
    if not is_redundant:
        return statistics
    variance = statistics.variance.copy()
    variance.flat[ALTITUDE_INDEX] = IGNORED_SCALE**2
    return statistics._replace(variance=variance)


def _is_significant(products: Float64Array) -> bool:
    return bool(products.sum() > MIN_AGREEMENT_Z * np.linalg.norm(products))


def _compute_agreements(positions: Float64Array, altitudes: Float64Array, targets: Float64Array) -> list[Float64Array]:
    """Return the products of rows' `targets` with their horizontal neighbours', at similar and at distant altitudes."""
    rows = subsample_rows(np.arange(len(positions)), MAX_COMPARED_ROWS)
    is_adjacent = np.abs(rows[:, None] - rows) <= ADJACENT_FRACTION * len(positions)
    positions, altitudes, targets = positions[rows], altitudes[rows], targets[rows]
    differences, results = np.abs(altitudes[:, None] - altitudes), []
    for sort_keys in (differences, -differences):
        candidates = np.where(is_adjacent, np.inf, sort_keys).argsort(axis=1)[:, : len(rows) // 3]
        distances = np.square(positions[candidates] - positions[:, None]).sum(axis=2)
        neighbors = np.take_along_axis(candidates, distances.argsort(axis=1)[:, :NEIGHBOR_COUNT], axis=1)
        results.append(np.vecdot(targets, targets[neighbors].mean(axis=1)))
    return results
