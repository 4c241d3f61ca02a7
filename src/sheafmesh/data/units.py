"""Finds the readings that a sensor gave in another unit, or from another origin, than its newest ones.

No frame resolves both kinds, so the earlier kind does not train. It stays in the buffer and the store, and the rule has
no state: if the sensor returns to the earlier unit, those readings train again.

A parked vehicle, a slow drive and a distant road also differ from the other readings. The labels tell them from a
change of unit, after which other readings explain the same range of labels (journal/unit-changes.md).
"""

import math
from collections.abc import Callable, Iterator

import numpy as np
from numpy.typing import NDArray

from sheafmesh.data import frames
from sheafmesh.data.duplicates import Matrix, compute_squared_distances
from sheafmesh.data.frames import Statistics
from sheafmesh.data.scenes import Indices
from sheafmesh.data.sites import MIN_GAIN_Z, MIN_ROW_COUNT
from sheafmesh.storage.ragged import build_ragged, is_ragged
from sheafmesh.storage.types import Readings

CENTRE_ROW_COUNT = 15
MIN_LABEL_SPREAD_RATIO = 0.5  # Of the rows in the newest unit to the others.
_MAX_TESTED_ROW_COUNT = 512
_BLOCK_COUNT = 8  # Consecutive rows are correlated, so a row's neighbour is taken from another block.


def find_outdated_readings(
    sketches: Matrix, labels: Matrix, compute_statistics: Callable[[Indices], Statistics | None]
) -> NDArray[np.bool_]:
    """Return which rows, oldest first, are in an earlier unit. `sketches` are NaN for a missing reading.

    `labels` are sketches too. `compute_statistics` takes the indices of some rows.
    """
    rows, is_outdated = np.flatnonzero(~np.isnan(sketches[:, :1]).all(axis=1)), np.zeros(len(sketches), np.bool_)
    for run in _list_deviating_runs(sketches[rows]) if len(rows) >= 2 * MIN_ROW_COUNT else ():
        earlier, current = (_select_spaced_rows(part) for part in (rows[run], np.delete(rows, run)))
        if (
            _compute_spread(labels[current]) >= MIN_LABEL_SPREAD_RATIO * _compute_spread(labels[earlier])
            and _need_own_readings(sketches, labels, current, earlier)
            and _need_own_frames(compute_statistics(current), compute_statistics(earlier))
        ):
            is_outdated[rows[run]] = True
            break
    return is_outdated


def remove_readings(readings: Readings, is_removed: NDArray[np.bool_]) -> Readings:
    """Return a copy of `readings` in which the rows of `is_removed` are missing."""
    if is_ragged(readings):
        missing = np.full((1, *readings[0].shape[1:]), np.nan, np.float16)
        return build_ragged([missing if flag else row for row, flag in zip(readings, is_removed, strict=True)])
    return np.where(is_removed.reshape(-1, *[1] * (readings.ndim - 1)), np.float16("nan"), readings)


def _list_deviating_runs(points: Matrix) -> Iterator[slice]:
    """Yield the run that is furthest from the newest `points`, and then the one that is closest to the oldest.

    The first is in a larger unit or from another origin, and the second in a smaller unit.
    """
    for sign, centre_points in ((1, points[-CENTRE_ROW_COUNT:]), (-1, points[:CENTRE_ROW_COUNT])):
        distances = np.linalg.norm(points - np.median(centre_points, axis=0), axis=1)
        levels = sign * np.log(distances.clip(min=distances.min(where=distances > 0, initial=1e30)))
        sums = np.append(0, np.cumsum(levels - levels.mean()))
        stop = int(np.argmax(sums - np.minimum.accumulate(sums)))
        run = slice(int(sums[: stop + 1].argmin()), stop)
        if stop < len(points) and MIN_ROW_COUNT <= stop - run.start <= len(points) - MIN_ROW_COUNT:
            # Half the ratio leaves the decision to `_need_own_frames`, and still spares most rounds the label tests.
            ratio = math.exp(np.median(levels[run]) - np.median(np.delete(levels, run)))
            if ratio > frames.PARAMETERS.outlier_ratio / 2:
                yield run


def _select_spaced_rows(rows: Indices) -> Indices:
    return rows[:: -(-len(rows) // _MAX_TESTED_ROW_COUNT)]


def _compute_spread(labels: Matrix) -> float:
    """Return the sum of the principal deviations. Unlike the variance, it grows with the number of classes."""
    return float(np.linalg.norm(labels - labels.mean(axis=0), "nuc")) / math.sqrt(len(labels))


def _need_own_readings(points: Matrix, labels: Matrix, current: Indices, earlier: Indices) -> bool:
    """Return whether the nearest `current` readings explain those rows' labels, and twice as well as `earlier` ones."""
    rows, count = np.append(current, earlier), len(current)
    distances = compute_squared_distances(points[rows] - points[current].mean(axis=0), np.arange(count))
    blocks = np.arange(count) * _BLOCK_COUNT // count
    distances[:, :count][blocks == blocks[:, None]] = np.inf
    centred = labels[rows] - labels[current[0]]  # Equal labels are then exactly 0.
    centred -= centred[:count].mean(axis=0)
    own_products = np.vecdot(centred[:count], centred[distances[:, :count].argmin(axis=1)])
    earlier_products = np.vecdot(centred[:count], centred[count + distances[:, count:].argmin(axis=1)])
    return bool(own_products.sum() > max(MIN_GAIN_Z * np.linalg.norm(own_products), 2 * earlier_products.sum()))


def _need_own_frames(first: Statistics | None, second: Statistics | None) -> bool:
    """Return whether the readings behind one of the statistics are outliers of the other's."""
    if first is None or second is None:
        return False
    low, high = sorted(float(item.variance.mean()) for item in (first, second))
    return bool(high + np.square(first.mean - second.mean).mean() > frames.PARAMETERS.outlier_ratio**2 * low)
