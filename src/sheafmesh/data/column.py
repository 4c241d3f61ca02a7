"""A queue of rows in one array."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from sheafmesh.data.mapped_rows import is_mapped, map_rows
from sheafmesh.storage.types import Readings

GROWTH_FACTOR = 1.25


class Column:
    """Appends rows and drops the oldest in amortised constant time. It never writes to a row that `values` returned.

    Appended rows are copied only by `values` or `keep_rows`, so the array never has to hold those that are dropped in
    between. The dtype widens to hold every row. Large rows are copied only once (`mapped_rows.py`).
    """

    def __init__(self, row_shape: tuple[int, ...], dtype: type[np.generic] = np.float32) -> None:
        self._array: Readings = np.empty((0, *row_shape), dtype)
        self._start = self._stop = 0
        self._appended: list[Readings] = []

    @property
    def values(self) -> Readings:
        """The rows, oldest first."""
        if self._appended:
            self._copy_appended_rows()
        return self._array[self._start : self._stop]

    def append_rows(self, rows: Readings) -> None:
        """Append `rows`, which the caller must not write to afterwards."""
        self._appended.append(rows)

    def compute_row_bytes(self) -> NDArray[np.intp]:
        """Return the memory that each row takes in `values`."""
        parts = self._list_parts()
        if (dtype := _find_common_dtype(parts)).hasobject:
            return np.array([row.nbytes for part in parts for row in part], np.intp)
        return np.full(sum(map(len, parts)), dtype.itemsize * math.prod(parts[0].shape[1:]))

    def keep_rows(self, rows: NDArray[np.intp]) -> None:
        """Remove all but the ascending `rows`."""
        parts = self._list_parts()
        starts, dtype = np.cumsum([0, *map(len, parts)]), _find_common_dtype(parts)
        if self._map_rows(rows.tolist()):
            return
        is_suffix = len(rows) > 0 and rows[0] == starts[-1] - len(rows)
        # Only a copy releases the dropped rows of a ragged array.
        if is_suffix and rows[0] < self._stop - self._start and not dtype.hasobject:
            self._start += int(rows[0])
            return
        array, bounds = np.empty((len(rows), *parts[0].shape[1:]), dtype), rows.searchsorted(starts)
        for part, start, first, last in zip(parts, starts, bounds, bounds[1:], strict=False):
            # With `out` and this mode, `take` needs no temporary copy.
            part.astype(dtype, copy=False).take(rows[first:last] - start, axis=0, out=array[first:last], mode="clip")
        self._array, self._start, self._stop, self._appended = array, 0, len(rows), []

    def reorder_rows(self, rows: NDArray[np.intp]) -> None:
        """Keep only `rows`, in that order."""
        self._array, self._start, self._stop = self.select_rows(rows), 0, len(rows)

    def select_rows(self, rows: NDArray[np.intp]) -> Readings:
        """Return `values[rows]`."""
        values = self.values
        mapped = map_rows([values], rows.tolist(), values.dtype) if is_mapped(values) else None
        return values[rows] if mapped is None else mapped

    def _map_rows(self, rows: Sequence[int]) -> bool:
        """Keep `rows` in a mapped array if they suit one, and return whether they do."""
        parts = self._list_parts()
        if (array := map_rows(parts, rows, _find_common_dtype(parts))) is not None:
            self._array, self._start, self._stop, self._appended = array, 0, len(rows), []
        return array is not None

    def _list_parts(self) -> list[Readings]:
        """Return the arrays that have rows, or one without any."""
        old = self._array[self._start : self._stop]
        return [part for part in (old, *self._appended) if len(part)] or [old]

    def _copy_appended_rows(self) -> None:
        if self._map_rows(range(sum(map(len, self._list_parts())))):
            return
        parts, has_rows, self._appended = self._list_parts(), self._stop > self._start, []
        row_count, dtype = sum(map(len, parts)), _find_common_dtype(parts)
        if len(parts) == 1:
            self._array, self._start, self._stop = parts[0], 0, row_count
            return
        if has_rows and dtype == self._array.dtype and self._start + row_count <= len(self._array):
            parts = parts[1:]
        else:
            self._array = np.empty((int(GROWTH_FACTOR * row_count), *parts[0].shape[1:]), dtype)
            self._start = self._stop = 0
        np.concatenate(parts, out=self._array[self._stop : self._start + row_count])
        self._stop = self._start + row_count


def _find_common_dtype(parts: list[Readings]) -> np.dtype[np.generic]:
    return np.result_type(*{part.dtype for part in parts})
