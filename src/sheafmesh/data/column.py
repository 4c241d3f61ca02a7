"""A queue of rows in one array."""

import numpy as np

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

    def get_dtype(self, rows: Readings) -> np.dtype[np.generic]:
        """Return the dtype after `append_rows(rows)`."""
        return np.result_type(self.values if self._stop > self._start else rows, rows)

    def drop_rows(self, row_count: int) -> None:
        """Remove the oldest `row_count` rows."""
        self._start += row_count
        if row_count and self._array.dtype.hasobject:  # The copy releases the dropped rows of a ragged array.
            self._array, self._start, self._stop = self.values.copy(), 0, len(self.values)

    def append_rows(self, rows: Readings) -> None:
        """Append `rows`, which the caller must not write to afterwards."""
        old, dtype = self.values, self.get_dtype(rows)
        if not len(old):
            self._array, self._start, self._stop = rows, 0, len(rows)
            return
        if dtype != old.dtype or self._stop + len(rows) > len(self._array):
            self._array = np.empty((int(GROWTH_FACTOR * (len(old) + len(rows))), *old.shape[1:]), dtype)
            self._start, self._stop = 0, len(old)
            self._array[: len(old)] = old
        self._array[self._stop : self._stop + len(rows)] = rows
        self._stop += len(rows)
