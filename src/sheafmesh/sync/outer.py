"""The outer optimizer: how contributions are weighted, how their sum becomes an entry, and how replicas apply it.

The sequencer turns the summed factor into a step `U` with nearly equal singular values, as Muon (Jordan et al., 2024)
and Dion (Ahn et al., 2025) do, and a weight decay `d`; `plan.py` has their sizes. Every holder then computes

    momentum = b momentum + U
    weights = (1 - d) weights + d (1 - f) anchor + U + b momentum
    served_weights += a (weights - served_weights)

`f` is the branch's `Progress.training_fraction`, by which `U` is also scaled. It is 1 unless labels have gone missing;
`anchor` holds the served weights of that moment.

Replicas are bit-identical on every CPU. Their only matrix product has fixed-point operands and is exact in float64, so
its summation order is irrelevant; every other operation is elementwise IEEE arithmetic. The sequencer's linear algebra
need not be reproducible, since its result is in the entry. journal/outer-optimizer.md has the measurements.
"""

import math
import statistics
import zlib
from bisect import bisect_left
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache, cached_property

import numpy as np
from msgspec.structs import replace

from sheafmesh.model.folding import has_narrow_input
from sheafmesh.model.state import EncoderLayout, EncoderUpdate, count_parameters, split_matrices
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.lowrank import (
    MAX_DELTA_RMS,
    MIN_GROUP_COUNT,
    Basis,
    Factor,
    FactorCodec,
    Subspace,
    get_tag,
    join_arrays,
)
from sheafmesh.sync.plan import StepPlan, compute_step_plan
from sheafmesh.sync.progress import Progress

MAX_CONTRIBUTION_WEIGHT = 32
# Clipping each element makes the fleet's running statistics a Huber estimate, which one node cannot move far.
_MAX_DELTA_ELEMENT = 0.2

# Pretrained weights take small steps, so small entries restore even less of their decay (journal/learning-core.md).
_PRETRAINED_CAPACITY_EXPONENT = 2
# Below this many factor values per parameter, entries are too small to restore what the full decay would remove.
_FULL_DECAY_VALUE_SHARE = 0.09
# An entry's tag is an index into this table, whose values are a sixteenth of an octave apart.
_WEIGHT_DECAYS = (0.0, *(math.ldexp(16 + index % 16, index // 16 - 22) for index in range(1, 256)))
_SINGULAR_VALUE_EXPONENT = 0.3
# A matrix's step grows with its size over the geometric mean of the encoder's matrices, within a factor of the maximum.
_SIZE_EXPONENT = 0.33
_MAX_SIZE_FACTOR = 1.5
# The first layer on a reading of few values steps further: it must grow to resolve small differences.
_NARROW_INPUT_FACTOR = 1.6
# Its basis spans most of those values, so the core is most of its update. Each side keeps half, and the step has all.
_NARROW_INPUT_CORE_FRACTION = 0.5
# A vector (gains, or running statistics) moves by this share of its mean delta, and of its distance to the anchor.
_VECTOR_STEP_SIZE = 0.5
# One side of a matrix's step has a norm of at most 5.2 before it is quantised.
_MAX_STEP_NORM = 8.0

# A new MLP's biases may start at zero, like pretrained weights.
_MAX_FOLDED_ZERO_FRACTION = 0.02

_MOMENTUM = 0.7
# Anchored weights return to their average at this rate. It would otherwise follow them, and lose 2 points to noise.
_SETTLING_RATE = 0.25
_FIXED_POINT_BITS = 24
# All operations on a block of this many weights run in a core's cache.
_BLOCK_SIZE = 2**15


@dataclass(frozen=True, eq=False)
class Replica:
    """One holder's copy of the shared state, as flat vectors.

    Training starts from `weights`. Predictions use their moving average `served_weights`, which one entry changes
    several times less, so a holder that lags by a few entries still agrees with the others.
    """

    weights: FloatArray
    momentum: FloatArray
    served_weights: FloatArray
    anchor: FloatArray | None = None

    @staticmethod
    def create(weights: FloatArray, anchor: FloatArray | None = None) -> "Replica":
        """Return the state at genesis or at a snapshot."""
        weights = np.ascontiguousarray(weights, np.float32)
        return Replica(weights, np.zeros(len(weights), np.float32), weights, anchor)

    @cached_property
    def digest(self) -> int:
        """The CRC-32 of `weights`. A difference in `momentum` shows in it one entry later."""
        return zlib.crc32(self.weights.data)

    def restore_anchor(self) -> "Replica":
        """Return the state at a snapshot of `anchor`, or this one if it has none."""
        return self if self.anchor is None else Replica.create(self.anchor, self.anchor)


def weigh_update(update: EncoderUpdate) -> tuple[FloatArray, int]:
    """Return the clipped, weighted delta and its weight, rounded up to 1 to `MAX_CONTRIBUTION_WEIGHT`."""
    delta = np.clip(update.delta, -_MAX_DELTA_ELEMENT, _MAX_DELTA_ELEMENT)
    rms = float(np.linalg.norm(delta)) / math.sqrt(len(delta))
    if not math.isfinite(rms):
        return np.zeros_like(update.delta), 1
    weight = update.reliability * min(math.sqrt(update.label_count), MAX_CONTRIBUTION_WEIGHT)
    delta *= np.float32(weight * MAX_DELTA_RMS / max(rms, MAX_DELTA_RMS))
    return delta, max(1, math.ceil(weight))


def compute_pretrained_fraction(initial_weights: FloatArray) -> float:
    """Return the fraction of an encoder's weights that are pretrained. In the flat vector they start at zero."""
    return float(np.mean(initial_weights == 0))


def plan_folding(
    codec: FactorCodec, parent: Progress, progress: Progress, factor_bytes: float, pretrained_fraction: float
) -> Progress:
    """Return an entry's `progress` with the group count of the next step, whose factor has `factor_bytes`.

    The count never falls after the first step, and a pretrained encoder is never folded: one update for a group of
    units suits them only while they have learned the same.
    """
    min_group_count = parent.group_count if parent.step_count else MIN_GROUP_COUNT
    if pretrained_fraction > _MAX_FOLDED_ZERO_FRACTION or not min_group_count:
        return replace(progress, group_count=0)
    return replace(progress, group_count=codec.choose_group_count(min_group_count, progress.step_count, factor_bytes))


def build_entry_factor(
    codec: FactorCodec, factor_sum: Factor, weight: int, basis: Basis, plan: StepPlan, pretrained_fraction: float = 0.0
) -> bytes:
    """Return an entry's encoded factor, from the sum on `basis` of contributions of total `weight` >= 1."""
    pieces = []
    parts = _remove_cores(codec, factor_sum / np.float32(weight), basis)
    size_factors = _compute_size_factors(basis.layout)
    if has_narrow_input(basis.layout):
        size_factors[0] *= _NARROW_INPUT_FACTOR
    for shape, size_factor, sides in zip(basis.layout, size_factors, parts, strict=True):
        if min(shape) == 1:
            pieces.append(sides[0] * np.float32(_VECTOR_STEP_SIZE * plan.vector_rate))
        else:
            pieces += [_flatten_spectrum(side, size_factor * plan.step_size) for side in sides]
    capacity = compute_entry_capacity(basis) ** (1 + _PRETRAINED_CAPACITY_EXPONENT * pretrained_fraction)
    tag = bisect_left(_WEIGHT_DECAYS, min(capacity * plan.weight_decay, plan.max_weight_decay))
    return codec.encode_step(join_arrays(pieces), basis, tag)


def compute_step_alignment(codec: FactorCodec, step: Factor, inputs: Sequence[Factor], basis: Basis) -> float:
    """Return the mean cosine, by size, between the sides of `step` and of the sum of `inputs`. It is 1 for no step."""
    cosine_sum = size_sum = 0.0
    parts = _remove_cores(codec, np.sum(inputs, axis=0), basis)
    for step_sides, sides in zip(codec.split_factor(step, basis.shape), parts, strict=True):
        for step_side, side in zip(step_sides, sides, strict=True):
            if norm_product := float(np.linalg.norm(step_side)) * float(np.linalg.norm(side)):
                cosine_sum += side.size * float(np.vdot(step_side, side)) / norm_product
                size_sum += side.size
    return cosine_sum / size_sum if size_sum else 1.0


def apply_entry(
    replica: Replica,
    codec: FactorCodec,
    encoded_factor: bytes,
    basis: Basis,
    progress: Progress,
    is_in_place: bool = False,
) -> Replica:
    """Return the state after an entry with `progress`, whose factor is on `basis`. An empty factor changes nothing.

    If it `is_in_place`, the result overwrites the arrays of `replica`, which must be an earlier result.
    Raise `ValueError` for a factor that is malformed, or far larger than `build_entry_factor` can produce.
    """
    if not encoded_factor:
        return replica
    step = expand_factor(codec, encoded_factor, basis)
    return apply_step(replica, step, list_blocks(codec.layout), encoded_factor, basis, progress, is_in_place)


def apply_step(
    replica: Replica,
    step: FloatArray,
    blocks: Sequence[tuple[slice, bool]],
    encoded_factor: bytes,
    basis: Basis,
    progress: Progress,
    is_in_place: bool = False,
) -> Replica:
    """Return `apply_entry` for the expanded `step`, which it overwrites. `blocks` are as from `list_blocks`."""
    anchor_fraction, anchor = 1 - progress.training_fraction, None
    if anchor_fraction:
        anchor = replica.served_weights if replica.anchor is None or progress.anchoring.is_renewed else replica.anchor
    result = Replica(replica.weights, replica.momentum, replica.served_weights, anchor)
    if not is_in_place or anchor is replica.served_weights:
        result = Replica(np.empty_like(step), np.empty_like(step), step, anchor)
    decay = _WEIGHT_DECAYS[get_tag(encoded_factor)]
    plan = compute_step_plan(progress, entry_capacity=compute_entry_capacity(basis))
    for block, is_vector in blocks:
        old_weights, old_served_weights = replica.weights[block], replica.served_weights[block]
        weights, momentum, step_block = result.weights[block], result.momentum[block], step[block]
        # Matrices decay toward `anchor_fraction * anchor`, and vectors toward `anchor`. Unlike a product with
        # `1 - rate`, this form has no rounding error where the weights equal their target.
        rate = np.float32(_VECTOR_STEP_SIZE * anchor_fraction if is_vector else decay)
        if anchor is None:
            np.subtract(old_weights, old_weights * rate, out=weights)
        else:
            target = anchor[block] * np.float32(1 if is_vector else anchor_fraction)
            settling = (old_served_weights - old_weights) * np.float32(_SETTLING_RATE * anchor_fraction)
            np.add(old_weights + (target - old_weights) * rate, settling, out=weights)
        np.multiply(replica.momentum[block], np.float32(_MOMENTUM), out=momentum)
        momentum += step_block
        weights += step_block
        weights += np.multiply(momentum, np.float32(_MOMENTUM), out=step_block)
        change = np.subtract(weights, old_served_weights, out=step_block)
        change *= np.float32(plan.averaging_rate)
        np.add(change, old_served_weights, out=result.served_weights[block])
    return result


def decode_step(codec: FactorCodec, encoded_factor: bytes, basis: Basis) -> list[tuple[FloatArray, ...]]:
    """Return the `FactorCodec.split_factor` of an entry's factor, or raise `ValueError`."""
    parts = codec.split_factor(codec.decode_factor(encoded_factor, basis), basis.shape)
    _validate_step(parts, codec)
    return parts


def expand_factor(codec: FactorCodec, encoded_factor: bytes, basis: Basis) -> FloatArray:
    """Return the flat step `U` of an entry's factor, or raise `ValueError`."""
    parts = decode_step(codec, encoded_factor, basis)
    step = np.empty(count_parameters(basis.layout), np.float32)
    for matrix, part, subspace in zip(split_matrices(step, basis.layout), parts, basis.subspaces, strict=True):
        matrix[:] = part[0] if subspace is None else expand_exactly(part[0], part[1], subspace)
    return basis.shape.folding.unfold_vector(step)


@cache
def list_blocks(layout: EncoderLayout) -> list[tuple[slice, bool]]:
    """Return slices of the flat vector, each with whether its matrix has a single row or column."""
    blocks, stop = [], 0
    for rows, columns in layout:
        start, stop = stop, stop + rows * columns
        slices = (slice(index, min(index + _BLOCK_SIZE, stop)) for index in range(start, stop, _BLOCK_SIZE))
        blocks += [(block, min(rows, columns) == 1) for block in slices]
    return blocks


def compute_entry_capacity(basis: Basis) -> float:
    """Return 1, or less if a factor on `basis` is small for the folded encoder."""
    return math.sqrt(min(1.0, basis.shape.value_count / count_parameters(basis.layout) / _FULL_DECAY_VALUE_SHARE))


def _validate_step(parts: list[tuple[FloatArray, ...]], codec: FactorCodec) -> None:
    for shape, part in zip(codec.layout, parts, strict=True):
        max_norm = _MAX_STEP_NORM if min(shape) > 1 else codec.max_sum_norm
        if (norm := max(float(np.linalg.norm(side)) for side in part)) > max_norm:
            raise ValueError(f"the step of the matrix of shape {shape} has norm {norm:.3g}, above {max_norm:.3g}")


def _compute_size_factors(layout: EncoderLayout) -> list[float]:
    mean_size = statistics.geometric_mean([rows * columns for rows, columns in layout if min(rows, columns) > 1] or [1])
    factors = ((rows * columns / mean_size) ** _SIZE_EXPONENT for rows, columns in layout)
    return [min(max(factor, 1 / _MAX_SIZE_FACTOR), _MAX_SIZE_FACTOR) for factor in factors]


def _remove_cores(codec: FactorCodec, factor: Factor, basis: Basis) -> list[tuple[FloatArray, ...]]:
    """Return each matrix's sides less `Q D^T P^T`. The next basis is then orthogonal, so it finds new directions."""
    parts = codec.split_factor(factor, basis.shape)
    for index, subspace in enumerate(basis.subspaces):
        if subspace is not None:
            left_factor, right_factor = parts[index]
            core = left_factor @ subspace.left.T
            if index == 0 and has_narrow_input(basis.layout):
                core *= np.float32(_NARROW_INPUT_CORE_FRACTION)
            parts[index] = left_factor - core @ subspace.left, right_factor - core.T @ subspace.right
    return parts


def _flatten_spectrum(matrix: FloatArray, step_size: float) -> FloatArray:
    """Return `matrix` with nearly equal singular values, whose root mean square is `step_size / rank^(1/4)`."""
    left, values, right = np.linalg.svd(matrix, full_matrices=False)
    values = values**_SINGULAR_VALUE_EXPONENT
    values *= step_size * len(values) ** 0.25 / max(float(np.linalg.norm(values)), 1e-30)
    return np.asarray(left * values @ right, np.float32)


def expand_exactly(left_factor: FloatArray, right_factor: FloatArray, subspace: Subspace) -> FloatArray:
    """Return `A^T Q + P^T B`. Terms have 24 + 13 significant bits on one grid, so float64 sums 2^16 of them exactly."""
    peak = max(float(np.abs(left_factor).max()), float(np.abs(right_factor).max()))
    unit = math.ldexp(1.0, math.frexp(peak)[1] - _FIXED_POINT_BITS)
    left = np.concatenate([np.rint(left_factor.astype(np.float64) / unit) * unit, subspace.left])
    right = np.concatenate([subspace.right, np.rint(right_factor.astype(np.float64) / unit) * unit])
    return np.asarray(left.T @ right, np.float32)
