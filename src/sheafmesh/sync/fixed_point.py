"""Low-rank matrices whose products and truncations are bit-identical on every CPU.

Each operand of a matrix product holds integers, and is short enough for float64 to sum 2^16 products exactly. The
order of summation is then irrelevant. All other operations are elementwise IEEE arithmetic.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.quantization import generate_uniform_noise

Integers = NDArray[np.float64]

_SHORT_BITS, _MEDIUM_BITS, _LONG_BITS = 14, 18, 22  # A product has a short and a long operand, or two medium ones.
_COLUMN_BLOCK_SIZE = 512  # Bounds the temporary float64 arrays.
_POWER_ITERATION_COUNT = 4
# A row within the span of the earlier ones leaves only rounding errors. With 2, the next rows then lose orthogonality.
_PROJECTION_COUNT = 4


class Term(NamedTuple):
    """The matrix `left^T diag(scales) right`. `left` is (rank, rows), and `right` is (rank, columns)."""

    left: NDArray[np.int16]
    right: NDArray[np.int16]
    scales: NDArray[np.float64]

    @staticmethod
    def create(left: FloatArray, right: FloatArray) -> "Term":
        """Return `left^T right`, with each row of both rounded to `_SHORT_BITS`."""
        (left_rows, left_units), (right_rows, right_units) = (
            _round_values(side, _SHORT_BITS, axis=1) for side in (left, right)
        )
        return Term(left_rows.astype(np.int16), right_rows.astype(np.int16), (left_units * right_units)[:, 0])


def sum_terms(terms: Sequence[Term], coefficients: Sequence[float], output: FloatArray) -> FloatArray:
    """Write the weighted sum of `terms` to the matrix `output`, and return that."""
    if not terms:
        output[:] = 0
        return output
    scales = np.concatenate([term.scales * value for term, value in zip(terms, coefficients, strict=True)])
    left, unit = _round_values(np.concatenate([term.left for term in terms]) * scales[:, None], _LONG_BITS)
    right = np.concatenate([term.right for term in terms])
    for start in range(0, right.shape[1], _COLUMN_BLOCK_SIZE):
        columns = slice(start, start + _COLUMN_BLOCK_SIZE)
        product = left.T @ right[:, columns].astype(np.float64)
        product += 0.0  # The sign of a zero sum depends on the order.
        np.multiply(product, unit, out=output[:, columns], casting="same_kind")
    return output


def find_row_basis(matrix: FloatArray, rank: int) -> FloatArray:
    """Return (rank, rows): orthonormal or zero rows that nearly span the leading left singular vectors of `matrix`."""
    values = _round_values(matrix, _SHORT_BITS)[0]
    gram = _round_values(values @ values.T, _LONG_BITS)[0]
    basis = _round_values(generate_uniform_noise("basis", rank * len(matrix)).reshape(rank, -1), _SHORT_BITS)[0]
    for _ in range(_POWER_ITERATION_COUNT):
        basis = _orthonormalize_rows(basis @ gram)
    return np.asarray(basis / 2**_SHORT_BITS + 0.0, np.float32)


def multiply_exactly(left: FloatArray, right: FloatArray) -> FloatArray:
    """Return `left @ right`, after rounding both to `_MEDIUM_BITS`."""
    (left_values, left_unit), (right_values, right_unit) = (_round_values(side, _MEDIUM_BITS) for side in (left, right))
    return np.asarray(left_values @ right_values * (left_unit * right_unit) + 0.0, np.float32)


def _orthonormalize_rows(rows: Integers) -> Integers:
    """Return the Gram-Schmidt basis, times 2^`_SHORT_BITS`."""
    basis, unit = np.zeros_like(rows), 2.0**_SHORT_BITS
    for index, row in enumerate(rows):
        for _ in range(_PROJECTION_COUNT):
            row = _round_values(row, _MEDIUM_BITS)[0]
            row -= np.rint(basis[:index] @ row / unit) @ basis[:index] / unit
        row = _round_values(row, _MEDIUM_BITS)[0]
        basis[index] = np.rint(row * (unit / max(float(np.sqrt(row @ row)), 1.0)))
    return basis


def _round_values(
    values: NDArray[Any], bit_count: int, axis: int | None = None
) -> tuple[Integers, NDArray[np.float64]]:
    """Return integers of magnitude up to 2^`bit_count`, and the power of two that each slice along `axis` is in."""
    peaks = np.maximum(values.max(axis, keepdims=True), -values.min(axis, keepdims=True))
    units = np.ldexp(1.0, np.frexp(peaks)[1] - bit_count)
    scaled = values / units
    return np.rint(scaled, out=scaled), units
