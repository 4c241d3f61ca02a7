"""A queue of rows in one array."""

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import Readings

GROWTH_FACTOR = 1.25


class Column:
    """Appends rows and drops the oldest in amortised constant time. It never writes to a row that `values` returned.

    The dtype widens to hold every row.
    """

    def __init__(self, row_shape: tuple[int, ...], dtype: type[np.generic] = np.float32) -> None:
        self._array: Readings = np.empty((0, *row_shape), dtype)
        self._start = self._stop = 0

    @property
    def values(self) -> Readings:
        """The rows, oldest first."""
        return self._array[self._start : self._stop]

    def keep_rows(self, rows: NDArray[np.intp]) -> None:
        """Remove all but the ascending `rows`."""
        is_suffix = len(rows) > 0 and rows[0] == len(self.values) - len(rows)
        if is_suffix and not self._array.dtype.hasobject:  # Only a copy releases the dropped rows of a ragged array.
            self._start += int(rows[0])
        else:
            self._array, self._start, self._stop = self.values[rows], 0, len(rows)

    def append_rows(self, rows: Readings) -> None:
        """Append `rows`, which the caller must not write to afterwards."""
        old, dtype = self.values, np.result_type(self.values, rows)
        if not len(old):
            self._array, self._start, self._stop = rows, 0, len(rows)
            return
        if dtype != old.dtype or self._stop + len(rows) > len(self._array):
            self._array = np.empty((int(GROWTH_FACTOR * (len(old) + len(rows))), *old.shape[1:]), dtype)
            self._start, self._stop = 0, len(old)
            self._array[: len(old)] = old
        self._array[self._stop : self._stop + len(rows)] = rows
        self._stop += len(rows)
