"""Detects an input shift, such as nightfall, in the readings of a node's samples."""

import numpy as np
from numpy.typing import NDArray

from sheafmesh.data.subsampling import subsample_rows

MIN_SHIFT_DEVIATIONS = 2.0  # At most a quarter of any rows is this far from their mean.
MAX_POPULATION_ROW_COUNT = 256


def count_shifted_rows(sketches: NDArray[np.float64], max_row_count: int) -> int:
    """Return how many of the newest readings of one sensor's `sketches`, up to `max_row_count`, are all outliers."""
    rows = np.flatnonzero(~np.isnan(sketches[:, :1]).all(axis=1))
    population = sketches[subsample_rows(rows, MAX_POPULATION_ROW_COUNT)]
    if not population.size:
        return 0
    distances = np.square(sketches[rows[-max_row_count:]] - population.mean(axis=0)).sum(axis=1)
    is_outlier = distances > MIN_SHIFT_DEVIATIONS**2 * population.var(axis=0).sum()
    return int(np.logical_and.accumulate(is_outlier[::-1]).sum())
