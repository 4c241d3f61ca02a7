"""Low-rank factors of encoder updates. A relay needs only the layout, not the weights.

A basis holds orthonormal rows `P` (rank x rows) and `Q` (rank x columns) for each matrix `D` of the layout. The factor
of `D` is the pair `A = Q D^T`, `B = P D`, which is linear in `D`, so factors on one basis add. The next basis
orthonormalises an entry's factor, `P' = orth(A)` and `Q' = orth(B)`: two interleaved PowerSGD iterations (Vogels et
al., 2019), which keep every entry the same size. A matrix that is smaller than its factor is sent whole.
"""

import functools
import math
from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.model.state import EncoderLayout, count_parameters, split_matrices
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.quantization import (
    compute_overhead_bytes,
    decode_blocks,
    encode_blocks_within,
    generate_uniform_noise,
)

Factor = FloatArray

# Bound on the root mean square of a delta of weight 1.
MAX_DELTA_RMS = 0.02
LATE_DISCOUNT = 0.25
# Rank is worth more than precision, down to the rate at which the sums' quantisation noise takes over.
_BITS_PER_VALUE = 2.0
# Each hop adds that noise in proportion to its sum, so a sum gets more bytes for each doubling of its contributors.
_SUM_GROWTH_PER_DOUBLING = 0.25
_MAX_SUM_BYTES_RATIO = 2.2
_MAX_RANK = 128
# A matrix's rank is proportional to cost^-exponent, where the cost of one rank is rows + columns values.
_RANK_COST_EXPONENT = 0.6
_LEVEL_GROWTH = 1.03
# An encoded factor starts with its shape's level and a tag.
_HEADER_BYTES = 2
# Projection on both sides and the noise of 100 requantisations can each raise a sum's norm.
_NORM_TOLERANCE = 8.0
_BASIS_GRID = 2.0**12
_BASIS_NOISE = 0.02


class Subspace(NamedTuple):
    """`P` and `Q` of one matrix. Their elements are multiples of 2^-12."""

    left: FloatArray
    right: FloatArray


@dataclass(frozen=True)
class FactorShape:
    """The ranks of one `level`, and the quantiser's blocks: `A`, `B`, or a whole matrix.

    A whole matrix has rank 0. `required_bytes` is the least target size for which this shape is chosen.
    """

    level: int
    ranks: tuple[int, ...]
    block_sizes: NDArray[np.int64]
    value_count: int
    required_bytes: int


@dataclass(frozen=True, eq=False)
class Basis:
    """What entry `index` determines from its factor's `parts`. The next entry's factor takes at most `max_bytes`."""

    index: int
    max_bytes: int
    shape: FactorShape
    layout: EncoderLayout
    parts: Sequence[tuple[FloatArray, ...]]

    @functools.cached_property
    def subspaces(self) -> tuple[Subspace | None, ...]:
        """The subspace of each matrix, or None if it is whole. A relay needs them only for a late sum."""
        subspaces: list[Subspace | None] = []
        for matrix_index, (sizes, rank, part) in enumerate(zip(self.layout, self.shape.ranks, self.parts, strict=True)):
            sides = (
                orthonormalize_rows(
                    part[side] if len(part) == 2 else None, rank, size, f"{self.index}/{matrix_index}/{side}"
                )
                for side, size in enumerate(sizes)
            )
            subspaces.append(Subspace(*sides) if rank else None)
        return tuple(subspaces)


class FactorCodec:
    """Projects, converts and encodes the updates of one encoder layout. It has no mutable state."""

    def __init__(self, layout: EncoderLayout) -> None:
        self.layout = layout
        self.parameter_count = count_parameters(layout)
        self.max_sum_norm = _NORM_TOLERANCE * MAX_DELTA_RMS * math.sqrt(self.parameter_count)  # Per unit of weight.
        self._shapes = _list_factor_shapes(layout)
        self.minimum_bytes = self._shapes[0].required_bytes

    def derive_basis(self, encoded_factor: bytes, index: int, target_bytes: int) -> Basis:
        """Return the basis that follows entry `index`, whose factor is `encoded_factor` (empty if it has none)."""
        max_bytes = max(target_bytes, self.minimum_bytes)
        shape = self._shapes[bisect_right(self._shapes, max_bytes, key=lambda shape: shape.required_bytes) - 1]
        parts: list[tuple[FloatArray, ...]] = [()] * len(self.layout)
        if encoded_factor:
            parts = self.split_factor(*self._decode(encoded_factor))
        return Basis(index, max_bytes, shape, self.layout, parts)

    def project(self, delta: FloatArray, basis: Basis) -> Factor:
        """Return the factor of the flat `delta`."""
        pieces: list[FloatArray] = []
        for matrix, subspace in zip(split_matrices(delta, self.layout), basis.subspaces, strict=True):
            pieces += [matrix] if subspace is None else [subspace.right @ matrix.T, subspace.left @ matrix]
        return join_arrays(pieces)

    def reproject(self, factor: Factor, source_basis: Basis, target_basis: Basis) -> Factor:
        """Return the factor on `target_basis` of the smallest delta that has `factor` on `source_basis`.

        It is scaled by `LATE_DISCOUNT` for each entry between the bases. A late sum lies in the directions that its
        own round's entry has already stepped along, so a majority of such sums at full weight would stall training.
        """
        pieces: list[FloatArray] = []
        parts = self.split_factor(factor, source_basis.shape)
        for part, source, target in zip(parts, source_basis.subspaces, target_basis.subspaces, strict=True):
            if source is None:
                pieces += part if target is None else (target.right @ part[0].T, target.left @ part[0])
                continue
            left, right = _factorize_captured_part(part[0], part[1], source)
            if target is None:
                pieces.append(left.T @ right)
            else:
                pieces += [target.right @ right.T @ left, target.left @ left.T @ right]
        return join_arrays(pieces) * np.float32(LATE_DISCOUNT ** abs(target_basis.index - source_basis.index))

    def compute_residual(self, delta: FloatArray, basis: Basis) -> FloatArray:
        """Return the part of the flat `delta` that is orthogonal to all that its factor on `basis` captures."""
        residual = np.zeros_like(delta)
        matrices = split_matrices(delta, self.layout), split_matrices(residual, self.layout)
        for matrix, output, subspace in zip(*matrices, basis.subspaces, strict=True):
            if subspace is not None:
                left, right = _factorize_captured_part(subspace.right @ matrix.T, subspace.left @ matrix, subspace)
                np.subtract(matrix, left.T @ right, out=output)
        return residual

    def encode_sum(
        self, factor: Factor, basis: Basis, contributor_count: int = 1, free_bytes: float = math.inf
    ) -> bytes:
        """Return `factor` with an error of zero mean. It exceeds `basis.max_bytes` only within `free_bytes`."""
        ratio = min(1 + _SUM_GROWTH_PER_DOUBLING * math.log2(max(1, contributor_count)), _MAX_SUM_BYTES_RATIO)
        max_bytes = max(basis.max_bytes, int(min(ratio * basis.max_bytes, free_bytes)))
        codes = encode_blocks_within(factor, basis.shape.block_sizes, max_bytes - _HEADER_BYTES)
        return bytes([basis.shape.level, 0]) + codes

    def encode_step(self, factor: Factor, basis: Basis, tag: int) -> bytes:
        """Return an entry's `factor` and the byte `tag` in at most `basis.max_bytes`, without dither."""
        max_bytes = basis.max_bytes - _HEADER_BYTES
        codes = encode_blocks_within(factor, basis.shape.block_sizes, max_bytes, is_dithered=False)
        return bytes([basis.shape.level, tag]) + codes

    def decode_sum(self, data: bytes, basis: Basis, weight: int) -> Factor:
        """Invert `encode_sum`. Raise `ValueError` unless contributions of total `weight` can sum to the result."""
        factor = self.decode_factor(data, basis)
        norm = float(np.linalg.norm(factor))
        max_norm = weight * self.max_sum_norm
        if norm > max_norm:
            raise ValueError(f"factor norm {norm:.3g} exceeds {max_norm:.3g}, the limit for weight={weight}")
        return factor

    def decode_factor(self, data: bytes, basis: Basis) -> Factor:
        """Invert `encode_sum` or `encode_step`, with no limit on the norm."""
        factor, shape = self._decode(data)
        if shape.level != basis.shape.level:
            raise ValueError(f"factor has rank level {shape.level}, but its basis has level {basis.shape.level}")
        return factor

    def split_factor(self, factor: Factor, shape: FactorShape) -> list[tuple[FloatArray, ...]]:
        """Return views of `factor` for each matrix: `(A, B)`, or `(D,)` if it is whole."""
        parts, offset = [], 0
        for (rows, columns), rank in zip(self.layout, shape.ranks, strict=True):
            layout = ((rank, rows), (rank, columns)) if rank else ((rows, columns),)
            size = rank * (rows + columns) if rank else rows * columns
            parts.append(tuple(split_matrices(factor[offset : offset + size], layout)))
            offset += size
        return parts

    def _decode(self, data: bytes) -> tuple[Factor, FactorShape]:
        level = int.from_bytes(data[:1])
        if level >= len(self._shapes):
            raise ValueError(f"factor has rank level {level}, but the layout has only {len(self._shapes)} levels")
        shape = self._shapes[level]
        return decode_blocks(data[_HEADER_BYTES:], shape.block_sizes), shape


def get_tag(encoded_factor: bytes) -> int:
    """Return the `tag` of a valid result of `FactorCodec.encode_step`."""
    return encoded_factor[1]


def join_arrays(arrays: list[FloatArray]) -> FloatArray:
    """Return the flat concatenation of `arrays`."""
    return np.concatenate([array.ravel() for array in arrays], dtype=np.float32)


def _factorize_captured_part(
    left_factor: FloatArray, right_factor: FloatArray, subspace: Subspace
) -> tuple[FloatArray, FloatArray]:
    """Return `L` and `R` with `L^T R = A^T Q + P^T (B - B Q^T Q)`, the smallest matrix that has the factor `(A, B)`."""
    remainder = right_factor - right_factor @ subspace.right.T @ subspace.right
    return np.concatenate([left_factor, subspace.left]), np.concatenate([subspace.right, remainder])


@functools.lru_cache(maxsize=32)
def _list_factor_shapes(layout: EncoderLayout) -> tuple[FactorShape, ...]:
    """Return at most 256 shapes of increasing size, from rank 1 to `_MAX_RANK`, indexed by level."""
    costs = [rows + columns for rows, columns in layout]
    # Rounding keeps the last bit of the C library's `pow` from changing a rank.
    shares = [round((min(costs) / cost) ** _RANK_COST_EXPONENT, 3) for cost in costs]
    shapes: list[FactorShape] = []
    scale = 1.0
    while scale <= _MAX_RANK:
        ranks: list[int] = []
        sizes: list[int] = []
        for (rows, columns), share in zip(layout, shares, strict=True):
            rank = max(1, round(scale * share))
            is_whole = rank * (rows + columns) >= rows * columns
            ranks.append(0 if is_whole else rank)
            sizes += [rows * columns] if is_whole else [rank * rows, rank * columns]
        required_bytes = (
            _HEADER_BYTES + compute_overhead_bytes(len(sizes)) + math.ceil(sum(sizes) * _BITS_PER_VALUE / 8)
        )
        # A matrix that becomes whole has fewer blocks, so a shape can be cheaper than its predecessors.
        shapes = [shape for shape in shapes if shape.required_bytes < required_bytes]
        shapes.append(FactorShape(len(shapes), tuple(ranks), np.array(sizes, np.int64), sum(sizes), required_bytes))
        scale *= _LEVEL_GROWTH
    return tuple(shapes)


def orthonormalize_rows(vectors: FloatArray | None, rank: int, size: int, seed: str) -> FloatArray:
    """Return `rank` orthonormal rows whose leading ones span `vectors`, on a grid that hides QR's rounding errors.

    Seeded noise fills the missing rows and keeps the decomposition well conditioned when `vectors` is degenerate.
    """
    rows = generate_uniform_noise(seed, rank * size).reshape(rank, size).astype(np.float64)
    if vectors is not None:
        leading = vectors[:rank].astype(np.float64)
        scales = np.maximum(np.abs(leading).mean(axis=1, keepdims=True), 1e-30)
        rows[: len(leading)] = _BASIS_NOISE * rows[: len(leading)] + leading / scales
    orthonormal, triangular = np.linalg.qr(rows.T)
    orthonormal *= np.copysign(_BASIS_GRID, np.diagonal(triangular))
    return np.ascontiguousarray(np.rint(orthonormal.T) / _BASIS_GRID, np.float32)
