"""Folding: the subspace of a wide MLP's updates in which the hidden units of one group share their change.

With `group_count` groups, unit `i` of a hidden layer is in group `i % group_count`. For the matrix `S` whose rows are
the groups' indicator vectors at unit length, a layer's update `D` folds to `S D S^T`, and `F` unfolds to `S^T F S`.
The inputs, the outputs and the bias column are never folded. The weights themselves stay distinct, since their random
initial values differ. If an MLP `has_narrow_input`, group `i` is unit `i` alone, and the other units wait for a larger
count: the mean of several random units on such an input is nearly linear, and cannot resolve it.

One rank of a folded update has fewer values, so an entry of a given size has a higher rank. Both directions use only
elementwise IEEE operations in a fixed order, so they agree on every CPU. journal/folding.md has the measurements.
"""

import functools
from itertools import pairwise

import numpy as np

from sheafmesh.model.state import EncoderLayout, count_parameters, split_matrices
from sheafmesh.storage.types import FloatArray

_MAX_NARROW_COLUMN_COUNT = 32


class AxisFolding:
    """Folds the first axis of an array: `unit_count` units, followed by `bias_count` values that stay apart.

    With `has_single_units`, the units from `group_count` on are in no group.
    """

    def __init__(self, unit_count: int, group_count: int, bias_count: int, has_single_units: bool = False) -> None:
        self._unit_count, self._group_count = unit_count, min(unit_count, group_count)
        self._grouped_count = self._group_count if has_single_units else unit_count
        self.size, self.folded_size = unit_count + bias_count, self._group_count + bias_count
        unit_counts = np.bincount(np.arange(self._grouped_count) % self._group_count)
        self._scales = (1 / np.sqrt(np.append(unit_counts, [1] * bias_count)))[:, None].astype(np.float32)

    def fold_rows(self, matrix: FloatArray) -> FloatArray:
        """Return `S matrix`. It is `matrix` itself if each group has one unit."""
        if self.folded_size == self.size:
            return matrix
        units, folded = matrix[: self._grouped_count], np.zeros_like(matrix[: self.folded_size])
        for start in range(0, self._grouped_count, self._group_count):
            block = units[start : start + self._group_count]
            folded[: len(block)] += block
        folded[self._group_count :] = matrix[self._unit_count :]
        folded *= self._scales
        return folded

    def unfold_rows(self, folded: FloatArray, output: FloatArray | None = None) -> FloatArray:
        """Return `S^T folded`, in `output` if that is given."""
        output = np.empty_like(folded, shape=(self.size, folded.shape[1])) if output is None else output
        scaled, units = folded * self._scales, output[: self._grouped_count]
        for start in range(0, self._grouped_count, self._group_count):
            block = units[start : start + self._group_count]
            block[:] = scaled[: len(block)]
        output[self._grouped_count : self._unit_count] = 0
        output[self._unit_count :] = scaled[self._group_count :]
        return output

    def fold_columns(self, matrix: FloatArray) -> FloatArray:
        """Return `matrix S^T`."""
        return self.fold_rows(matrix.T).T

    def unfold_columns(self, folded: FloatArray) -> FloatArray:
        """Return `folded S`."""
        output = np.empty_like(folded, shape=(len(folded), self.size), order="C")
        self.unfold_rows(folded.T, output.T)
        return output


class Folding:
    """Folds the flat vectors of `layout` into those of `folded_layout`. A `group_count` of 0 folds nothing.

    `axes` has the folding of each matrix's rows and columns.
    """

    def __init__(self, layout: EncoderLayout, group_count: int) -> None:
        self.layout, self.group_count, self.axes = layout, group_count, []
        has_single_units = has_narrow_input(layout)
        for index, (row_count, column_count) in enumerate(layout):
            is_output, is_input = not group_count or index == len(layout) - 1, not group_count or index == 0
            rows = AxisFolding(row_count, row_count if is_output else group_count, 0, has_single_units)
            columns = (
                AxisFolding(column_count, column_count, 0)
                if is_input
                else AxisFolding(column_count - 1, group_count, 1, has_single_units)
            )
            self.axes.append((rows, columns))
        self.folded_layout = tuple((rows.folded_size, columns.folded_size) for rows, columns in self.axes)

    def fold_vector(self, vector: FloatArray) -> FloatArray:
        """Return the coordinates of the projection of `vector` onto the subspace."""
        if not self.group_count:
            return vector
        folded = np.empty(count_parameters(self.folded_layout), np.float32)
        matrices = split_matrices(vector, self.layout), split_matrices(folded, self.folded_layout)
        for (rows, columns), matrix, output in zip(self.axes, *matrices, strict=True):
            output[:] = columns.fold_columns(rows.fold_rows(matrix))
        return folded

    def unfold_vector(self, folded: FloatArray) -> FloatArray:
        """Return the vector in the subspace that has the coordinates `folded`. It has the same norm."""
        if not self.group_count:
            return folded
        vector = np.empty(count_parameters(self.layout), np.float32)
        matrices = split_matrices(folded, self.folded_layout), split_matrices(vector, self.layout)
        for (rows, columns), matrix, output in zip(self.axes, *matrices, strict=True):
            rows.unfold_rows(columns.unfold_columns(matrix), output)
        return vector


def count_foldable_units(layout: EncoderLayout) -> int:
    """Return the size of the widest hidden layer, or 0 unless each matrix takes the previous one's rows and a bias."""
    is_chain = all(column_count == row_count + 1 for (row_count, _), (_, column_count) in pairwise(layout))
    return max((row_count for row_count, _ in layout[:-1]), default=0) if is_chain else 0


def has_narrow_input(layout: EncoderLayout) -> bool:
    """Return whether an MLP expands a reading of a few values, such as a position, into many units.

    Such readings have little noise to overfit, and their hidden units are strongly correlated.
    """
    return layout[0][1] <= _MAX_NARROW_COLUMN_COUNT < count_foldable_units(layout)


@functools.lru_cache(maxsize=64)
def create_folding(layout: EncoderLayout, group_count: int) -> Folding:
    """Return the folding into `group_count` groups. Raise `ValueError` unless that is 0 or folds a hidden layer."""
    unit_count = count_foldable_units(layout)
    if group_count and not 0 < group_count < unit_count:
        raise ValueError(f"group_count={group_count} must be 0, or below the {unit_count} foldable units of the layout")
    return Folding(layout, group_count)
