"""Finds samples that were stored again.

journal/sample-buffer.md has the measurements.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import SampleBatch

Matrix = NDArray[np.float64]
Digests = NDArray[np.uint64]

# A label or a reading with this many distinct values is a measurement, which does not recur by chance.
_MEASURED_VALUE_COUNT = 8
# So is any reading with a fraction among up to this many, where `recall_head.py` also answers the stops of a route.
MAX_RECALLED_ROW_COUNT = 192
# Other samples that all recur may be copies, or such stops. This many of each serve both,
_MAX_AMBIGUOUS_REPEATS = 3
# unless the node has fewer distinct readings than this, which are then the codes of some states.
_MIN_COPIED_READING_COUNT = 16
# Rows are copied together. A reading that recurs this many times as often as the median one is a state of the site.
_MAX_COPY_RATIO = 8


def rank_rows(groups: NDArray[np.integer], priorities: NDArray[np.number] | None = None) -> NDArray[np.intp]:
    """Return each row's rank among those with its value of `groups`, by ascending `priorities` or newest first."""
    order = np.lexsort((-np.arange(len(groups)) if priorities is None else priorities, groups))
    ranks = np.empty(len(groups), np.intp)
    ranks[order] = np.arange(len(groups)) - groups[order].searchsorted(groups[order])
    return ranks


def find_copied_rows(
    reading_digests: Digests, label_digests: Digests, samples: SampleBatch, sketches: Iterable[Matrix]
) -> NDArray[np.bool_]:
    """Return which rows are an earlier one that was stored again. They would outweigh the heads' regularisation.

    If any reading occurs with different labels, readings recur by nature, as on a fixed route, and no row is a copy.
    """
    _, first_rows, inverse = np.unique(reading_digests, return_index=True, return_inverse=True)
    is_copy = np.zeros(len(inverse), np.bool_)
    if len(first_rows) < len(inverse) and np.array_equal(label_digests, label_digests[first_rows[inverse]]):
        is_copy = _find_measured_rows(samples, sketches, first_rows)[inverse]
        for readings in samples.inputs.values() if len(first_rows) <= MAX_RECALLED_ROW_COUNT else ():
            is_copy |= np.array([(readings[row] > np.floor(readings[row])).any() for row in first_rows])[inverse]
        if len(first_rows) >= _MIN_COPIED_READING_COUNT and np.median(np.bincount(inverse)) > _MAX_AMBIGUOUS_REPEATS:
            is_copy |= rank_rows(inverse, np.arange(len(inverse))) >= _MAX_AMBIGUOUS_REPEATS
        is_copy[first_rows] = False
        if np.count_nonzero(~is_copy) > MAX_RECALLED_ROW_COUNT:  # No recall head would answer such a state.
            counts = np.bincount(inverse)
            is_copy &= (counts <= _MAX_COPY_RATIO * np.median(counts))[inverse]
    return is_copy


def find_possible_stops(
    samples: SampleBatch, sketches: Iterable[Matrix], copy_counts: NDArray[np.intp]
) -> NDArray[np.intp]:
    """Return the recalled rows that may be the stops of a route. Their held-out predictions are never served."""
    rows = np.flatnonzero(copy_counts * (len(samples) <= MAX_RECALLED_ROW_COUNT))
    return rows[~_find_measured_rows(samples, sketches, rows)]


def _find_measured_rows(samples: SampleBatch, sketches: Iterable[Matrix], rows: NDArray[np.intp]) -> NDArray[np.bool_]:
    is_measured = np.zeros(len(rows), np.bool_)
    arrays: list[NDArray[np.floating]] = [*samples.labels.values(), *sketches]
    for values in arrays:
        value_counts = 1 + np.count_nonzero(np.diff(np.sort(np.abs(values[rows]).astype(np.float32))) > 0, axis=1)
        is_measured |= value_counts >= _MEASURED_VALUE_COUNT
    return is_measured


def compute_squared_distances(points: Matrix, probes: NDArray[np.intp]) -> Matrix:
    """Return those of the rows at `probes` from all rows."""
    distances, squared_norms = -2 * points[probes] @ points.T, np.square(points).sum(axis=1)
    distances += squared_norms
    distances += squared_norms[probes, None]
    return np.maximum(distances, 0, out=distances)


def locate_rows(earlier_keys: Digests, keys: Digests) -> NDArray[np.intp]:
    """Return the index of each of `earlier_keys` among `keys`, or -1."""
    indices = np.full(len(earlier_keys), -1)
    _, earlier_rows, rows = np.intersect1d(earlier_keys, keys, return_indices=True)
    indices[earlier_rows] = rows
    return indices
