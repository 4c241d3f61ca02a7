"""Evenly spread subsets of rows. A constant stride would select only some of several interleaved streams."""

import numpy as np
from numpy.typing import NDArray

# Fixed, so that a subset changes only at its end while rows are appended.
_OFFSET_FRACTIONS = np.random.default_rng(0).random(2**14)


def select_spread_indices(row_count: int, stride: int) -> NDArray[np.intp]:
    """Return one index, at a pseudo-random offset, from each block of `stride` of `row_count` rows."""
    starts = np.arange(0, row_count, stride)
    fractions = np.resize(_OFFSET_FRACTIONS, len(starts))
    return starts + (fractions * np.minimum(stride, row_count - starts)).astype(np.intp)


def subsample_rows(rows: NDArray[np.intp], max_count: int) -> NDArray[np.intp]:
    """Return up to `max_count` of `rows`, in their order."""
    return rows[select_spread_indices(len(rows), max(-(-len(rows) // max_count), 1))]
