"""Low-rank factors of encoder updates. A relay needs only the layout, not the weights.

A basis holds orthonormal rows `P` (rank x rows) and `Q` (rank x columns) for each matrix `D` of the layout. The factor
of `D` is the pair `A = Q D^T`, `B = P D`, which is linear in `D`, so factors on one basis add. The next basis
orthonormalises an entry's factor, `P' = orth(A)` and `Q' = orth(B)`: two interleaved PowerSGD iterations (Vogels et
al., 2019), which keep every entry the same size. A matrix that is smaller than its factor is sent whole.

The first entries of a wide MLP's log fold each `D` first (`model/folding.py`), and everything above is then of the
folded matrices.
"""

import functools
import math
from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.model.folding import Folding, count_foldable_units, create_folding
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
# An encoded factor starts with its shape's level and a tag. A folded one has the base-2 logarithm of its group count
# plus `_FOLDED_MARK` in place of the level, which follows the tag.
_FOLDED_MARK = 224
# Layers of this size have ranks enough, and fewer groups learn less.
MIN_GROUP_COUNT = 128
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
    """The ranks of one `level` of a `folding`, and the quantiser's blocks: `A`, `B`, or a whole matrix.

    A whole matrix has rank 0. `required_bytes` is the least target size for which this shape is chosen.
    """

    folding: Folding
    level: int
    ranks: tuple[int, ...]
    block_sizes: NDArray[np.int64]
    value_count: int
    required_bytes: int

    @property
    def layout(self) -> EncoderLayout:
        """The sizes of the matrices that the factor describes."""
        return self.folding.folded_layout


@dataclass(frozen=True, eq=False)
class Basis:
    """What entry `index` determines from its factor's `parts`. The next entry's factor takes at most `max_bytes`."""

    index: int
    max_bytes: int
    shape: FactorShape
    parts: Sequence[tuple[FloatArray, ...]]

    @property
    def layout(self) -> EncoderLayout:
        """The sizes of the matrices that the subspaces are of."""
        return self.shape.layout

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
        self.minimum_bytes = _list_factor_shapes(layout, 0)[0].required_bytes

    def derive_basis(self, encoded_factor: bytes, index: int, target_bytes: int, group_count: int = 0) -> Basis:
        """Return the basis that follows entry `index`, whose factor is `encoded_factor` (empty if it has none).

        `group_count` is 0 or a result of `choose_group_count`. Raise `ValueError` for any other.
        """
        max_bytes = max(target_bytes, self.minimum_bytes)
        shapes = _list_factor_shapes(self.layout, group_count)
        shape = shapes[max(0, bisect_right(shapes, max_bytes, key=lambda shape: shape.required_bytes) - 1)]
        parts: list[tuple[FloatArray, ...]] = [()] * len(self.layout)
        if encoded_factor:
            factor, previous_shape = self._decode(encoded_factor)
            parts = self.split_factor(factor, previous_shape)
            parts = _refold_parts(parts, previous_shape.folding, shape.folding)
        return Basis(index, max_bytes, shape, parts)

    def choose_group_count(self, min_group_count: int, step_count: int, target_bytes: float) -> int:
        """Return the group count for the step after `step_count` steps of `target_bytes`, or 0 for no folding.

        It is the greatest power of two for which those steps have had a value for each parameter of the folded
        encoder, and at least `min_group_count`.
        """
        value_count = step_count * target_bytes * 8 / _BITS_PER_VALUE
        group_count, unit_count = min_group_count, count_foldable_units(self.layout)
        while group_count < unit_count:
            larger = create_folding(self.layout, 2 * group_count if 2 * group_count < unit_count else 0)
            if count_parameters(larger.folded_layout) > value_count:
                return group_count
            group_count *= 2
        return 0

    def project(self, delta: FloatArray, basis: Basis) -> Factor:
        """Return the factor of the flat `delta`."""
        pieces: list[FloatArray] = []
        matrices = split_matrices(basis.shape.folding.fold_vector(delta), basis.layout)
        for matrix, subspace in zip(matrices, basis.subspaces, strict=True):
            pieces += [matrix] if subspace is None else [subspace.right @ matrix.T, subspace.left @ matrix]
        return join_arrays(pieces)

    def reproject(self, factor: Factor, source_basis: Basis, target_basis: Basis) -> Factor:
        """Return the factor on `target_basis` of the smallest delta that has `factor` on `source_basis`.

        It is scaled by `LATE_DISCOUNT` for each entry between the bases. A late sum lies in the directions that its
        own round's entry has already stepped along, so a majority of such sums at full weight would stall training.
        It is 0 if the bases differ in their folding.
        """
        if source_basis.layout != target_basis.layout:
            return np.zeros(target_basis.shape.value_count, np.float32)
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
        """Return the part of `delta` that its factor on `basis` does not capture. Both have the basis's folding."""
        residual = np.zeros_like(delta)
        matrices = split_matrices(delta, basis.layout), split_matrices(residual, basis.layout)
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
        header = encode_header(basis.shape.folding.group_count, basis.shape.level)
        return header + encode_blocks_within(factor, basis.shape.block_sizes, max_bytes - len(header))

    def encode_step(self, factor: Factor, basis: Basis, tag: int) -> bytes:
        """Return an entry's `factor` and the byte `tag` in at most `basis.max_bytes`, without dither."""
        header = encode_header(basis.shape.folding.group_count, basis.shape.level, tag)
        max_bytes = basis.max_bytes - len(header)
        return header + encode_blocks_within(factor, basis.shape.block_sizes, max_bytes, is_dithered=False)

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
        if (group_count := shape.folding.group_count) != (expected_count := basis.shape.folding.group_count):
            raise ValueError(f"factor has group_count={group_count}, but its basis has {expected_count}")
        return factor

    def split_factor(self, factor: Factor, shape: FactorShape) -> list[tuple[FloatArray, ...]]:
        """Return views of `factor` for each matrix: `(A, B)`, or `(D,)` if it is whole."""
        parts, offset = [], 0
        for (rows, columns), rank in zip(shape.layout, shape.ranks, strict=True):
            layout = ((rank, rows), (rank, columns)) if rank else ((rows, columns),)
            size = rank * (rows + columns) if rank else rows * columns
            parts.append(tuple(split_matrices(factor[offset : offset + size], layout)))
            offset += size
        return parts

    def decode_shape(self, data: bytes) -> FactorShape:
        """Return the shape that the header of an encoded factor names, or raise `ValueError`."""
        level, group_count = int.from_bytes(data[:1]), 0
        if level >= _FOLDED_MARK:
            level, group_count = int.from_bytes(data[2:3]), 2 ** (level - _FOLDED_MARK)
        shapes = _list_factor_shapes(self.layout, group_count)
        if level >= len(shapes):
            raise ValueError(f"factor has rank level {level}, but the layout has only {len(shapes)} levels")
        return shapes[level]

    def _decode(self, data: bytes) -> tuple[Factor, FactorShape]:
        shape = self.decode_shape(data)
        header = encode_header(shape.folding.group_count, shape.level)
        return decode_blocks(data[len(header) :], shape.block_sizes), shape


def encode_header(group_count: int, level: int, tag: int = 0) -> bytes:
    """Return the start of an encoded factor."""
    return bytes([_FOLDED_MARK + group_count.bit_length() - 1, tag, level] if group_count else [level, tag])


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


def _refold_parts(
    parts: list[tuple[FloatArray, ...]], source: Folding, target: Folding
) -> list[tuple[FloatArray, ...]]:
    """Return the sides of `parts` in the coordinates of `target`. A whole matrix gives the next basis nothing."""
    if source.group_count == target.group_count:
        return parts
    refolded: list[tuple[FloatArray, ...]] = []
    for part, source_axes, target_axes in zip(parts, source.axes, target.axes, strict=True):
        sides = zip(part, source_axes, target_axes, strict=True) if len(part) == 2 else ()
        refolded.append(tuple(new.fold_columns(old.unfold_columns(side)) for side, old, new in sides))
    return refolded


@functools.lru_cache(maxsize=64)
def _list_factor_shapes(encoder_layout: EncoderLayout, group_count: int) -> tuple[FactorShape, ...]:
    """Return under `_FOLDED_MARK` shapes of increasing size, from rank 1 to `_MAX_RANK`, indexed by level."""
    if group_count and (group_count < MIN_GROUP_COUNT or group_count.bit_count() > 1):
        raise ValueError(f"group_count={group_count} must be 0, or a power of two of at least {MIN_GROUP_COUNT}")
    folding, header_bytes = create_folding(encoder_layout, group_count), len(encode_header(group_count, 0))
    layout = folding.folded_layout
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
        required_bytes = header_bytes + compute_overhead_bytes(len(sizes)) + math.ceil(sum(sizes) * _BITS_PER_VALUE / 8)
        # A matrix that becomes whole has fewer blocks, so a shape can be cheaper than its predecessors.
        shapes = [shape for shape in shapes if shape.required_bytes < required_bytes]
        block_sizes = np.array(sizes, np.int64)
        shapes.append(FactorShape(folding, len(shapes), tuple(ranks), block_sizes, sum(sizes), required_bytes))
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
