"""The outer optimizer: how contributions are weighted, how their sum becomes an entry, and how replicas apply it.

The sequencer turns the summed factor into a step `U` with nearly equal singular values, as Muon (Jordan et al., 2024)
and Dion (Ahn et al., 2025) do, and chooses a weight decay `d`. Every holder then computes

    momentum = b momentum + U
    weights = (1 - d) weights + U + b momentum
    served_weights += a (weights - served_weights)

Replicas are bit-identical on every CPU. Their only matrix product has fixed-point operands and is exact in float64, so
its summation order is irrelevant; every other operation is elementwise IEEE arithmetic. The sequencer's linear algebra
need not be reproducible, since its result is in the entry. journal/outer-optimizer.md has the measurements.
"""

import math
import statistics
import zlib
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from sheafmesh.model.state import EncoderLayout, EncoderUpdate, split_matrices
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.lowrank import (
    MAX_DELTA_RMS,
    Basis,
    Factor,
    FactorCodec,
    Subspace,
    get_tag,
    join_arrays,
)

MAX_CONTRIBUTION_WEIGHT = 32
# From this entry on the rate is so low that half the local steps cost under 0.2 points.
REFINING_INDEX = 50

# At a rate of 1: the singular value of each side of a rank-1 step, and the decay in a fleet of `_REFERENCE_WEIGHT`.
_STEP_SIZE = 0.48
_WEIGHT_DECAY = 0.07
_REFERENCE_WEIGHT = 400
_WEIGHT_DECAY_EXPONENT = 0.35
# A larger fleet's mean is less noisy, so its step is larger, up to this multiple of `_REFERENCE_WEIGHT`.
_STEP_WEIGHT_EXPONENT = 0.12
_MAX_STEP_WEIGHT_RATIO = 8.0
# Below this many factor values per parameter, entries are too small to restore what the full decay would remove.
_FULL_DECAY_VALUE_SHARE = 0.09
_WEIGHT_DECAY_UNIT = 2.0**-11
_SINGULAR_VALUE_EXPONENT = 0.3
# A matrix's step grows with its size over the geometric mean of the encoder's matrices, within a factor of the maximum.
_SIZE_EXPONENT = 0.33
_MAX_SIZE_FACTOR = 1.5
# A vector (gains, or running statistics) moves by this share of its mean delta, and has no decay.
_VECTOR_STEP_SIZE = 0.5
# One side of a matrix's step has a norm of at most 5.2 before it is quantised.
_MAX_STEP_NORM = 8.0

_FULL_RATE_ENTRY_COUNT = 8
_RATE_EXPONENT = 0.7
_MIN_SCHEDULED_RATE = 0.1
_MAX_WEIGHT_RATIO = 4.0
# Above this mean lag of the holders, in entries, the rate is limited by its inverse square: lags have a long tail.
_FULL_RATE_LAG = 0.02
_MIN_LAGGING_RATE = 0.008
# Up to this entry no lag limits the rate, since most accuracy is gained by then. The lowest limit then falls steeply.
_UNLIMITED_ENTRY_COUNT = 40
_LAGGING_RATE_EXPONENT = 4.0

_MOMENTUM = 0.7
_UNAVERAGED_ENTRY_COUNT = 4
_MIN_AVERAGING_RATE = 0.07
_FIXED_POINT_BITS = 24


@dataclass(frozen=True, eq=False)
class Replica:
    """One holder's copy of the shared state, as flat vectors.

    Training starts from `weights`. Predictions use their moving average `served_weights`, which one entry changes
    several times less, so a holder that lags by a few entries still agrees with the others.
    """

    weights: FloatArray
    momentum: FloatArray
    served_weights: FloatArray

    @staticmethod
    def create(weights: FloatArray) -> "Replica":
        """Return the state at genesis or at a snapshot."""
        weights = np.ascontiguousarray(weights, np.float32)
        return Replica(weights, np.zeros(len(weights), np.float32), weights)

    @cached_property
    def digest(self) -> int:
        """The CRC-32 of `weights`. A difference in `momentum` shows in it one entry later."""
        return zlib.crc32(self.weights.data)


def weigh_update(update: EncoderUpdate) -> tuple[FloatArray, int]:
    """Return the clipped, weighted delta and its weight, rounded up to 1 to `MAX_CONTRIBUTION_WEIGHT`."""
    rms = float(np.linalg.norm(update.delta)) / math.sqrt(len(update.delta))
    if not math.isfinite(rms):
        return np.zeros_like(update.delta), 1
    weight = update.reliability * min(math.sqrt(update.label_count), MAX_CONTRIBUTION_WEIGHT)
    return update.delta * np.float32(weight * MAX_DELTA_RMS / max(rms, MAX_DELTA_RMS)), max(1, math.ceil(weight))


def compute_rate(weight: int, mean_weight: float, index: int) -> float:
    """Return the scale of entry `index`, at most 1, in a log whose entries have `mean_weight` on average.

    The schedule falls to a floor, since a fleet trains for ever. An entry with a fraction of the usual weight, after a
    failover or on the small side of a partition, steps that fraction as far.
    """
    return min(1.0, _compute_scheduled_rate(index) * min(weight / mean_weight, _MAX_WEIGHT_RATIO))


def compute_max_rate(mean_lag: float, index: int) -> float:
    """Return the highest rate for entry `index` at which holders that are `mean_lag` entries behind still agree."""
    if index <= _UNLIMITED_ENTRY_COUNT or mean_lag <= _FULL_RATE_LAG:
        return 1.0
    decline = float((_UNLIMITED_ENTRY_COUNT / index) ** _LAGGING_RATE_EXPONENT)
    min_rate = max(_compute_scheduled_rate(_UNLIMITED_ENTRY_COUNT) * decline, _MIN_LAGGING_RATE)
    return max((_FULL_RATE_LAG / mean_lag) ** 2, min_rate)


def build_entry_factor(
    codec: FactorCodec,
    factor_sum: Factor,
    weight: int,
    previous_weight: int,
    basis: Basis,
    index: int,
    max_rate: float = 1.0,
) -> bytes:
    """Return the encoded factor of entry `index`, from the sum on `basis` of contributions of total `weight` >= 1.

    `previous_weight` is the total of all earlier entries. A fleet with fewer labels gets a stronger weight decay.
    """
    mean_weight = (previous_weight + weight) / index
    rate = min(compute_rate(weight, mean_weight, index), max_rate)
    step_size = (
        rate * _STEP_SIZE * min(mean_weight / _REFERENCE_WEIGHT, _MAX_STEP_WEIGHT_RATIO) ** _STEP_WEIGHT_EXPONENT
    )
    pieces = []
    parts = codec.split_factor(factor_sum / np.float32(weight), basis.shape)
    size_factors = _compute_size_factors(codec.layout)
    for shape, size_factor, part, subspace in zip(codec.layout, size_factors, parts, basis.subspaces, strict=True):
        if min(shape) == 1:
            pieces.append(part[0] * np.float32(_VECTOR_STEP_SIZE * min(1.0, weight / mean_weight)))
        else:
            sides = part if subspace is None else _remove_core(part[0], part[1], subspace)
            pieces += [_flatten_spectrum(side, size_factor * step_size) for side in sides]
    decay = rate * _WEIGHT_DECAY * (_REFERENCE_WEIGHT / mean_weight) ** _WEIGHT_DECAY_EXPONENT
    decay *= math.sqrt(min(1.0, basis.shape.value_count / codec.parameter_count / _FULL_DECAY_VALUE_SHARE))
    return codec.encode_step(join_arrays(pieces), basis, tag=min(round(decay / _WEIGHT_DECAY_UNIT), 255))


def apply_entry(replica: Replica, codec: FactorCodec, encoded_factor: bytes, basis: Basis, index: int) -> Replica:
    """Return the state after entry `index`, whose factor is on `basis`. An entry without a factor changes nothing.

    Raise `ValueError` for a factor that is malformed, or far larger than `build_entry_factor` can produce.
    """
    if not encoded_factor:
        return replica
    parts = codec.split_factor(codec.decode_factor(encoded_factor, basis), basis.shape)
    _validate_step(parts, codec)
    step, weights = np.empty_like(replica.weights), replica.weights.copy()
    for matrix, part, subspace in zip(split_matrices(step, codec.layout), parts, basis.subspaces, strict=True):
        matrix[:] = part[0] if subspace is None else expand_exactly(part[0], part[1], subspace)
    for matrix in split_matrices(weights, codec.layout):
        if min(matrix.shape) > 1:
            matrix *= np.float32(1 - get_tag(encoded_factor) * _WEIGHT_DECAY_UNIT)
    momentum = replica.momentum * np.float32(_MOMENTUM)
    momentum += step
    weights += step
    weights += np.multiply(momentum, np.float32(_MOMENTUM), out=step)
    served_weights = np.subtract(weights, replica.served_weights, out=step)
    served_weights *= np.float32(max(min(1.0, _UNAVERAGED_ENTRY_COUNT / index), _MIN_AVERAGING_RATE))
    served_weights += replica.served_weights
    return Replica(weights, momentum, served_weights)


def _compute_scheduled_rate(index: int) -> float:
    return float(max(min(1.0, _FULL_RATE_ENTRY_COUNT / index) ** _RATE_EXPONENT, _MIN_SCHEDULED_RATE))


def _validate_step(parts: list[tuple[FloatArray, ...]], codec: FactorCodec) -> None:
    for shape, part in zip(codec.layout, parts, strict=True):
        max_norm = _MAX_STEP_NORM if min(shape) > 1 else codec.max_sum_norm
        if (norm := max(float(np.linalg.norm(side)) for side in part)) > max_norm:
            raise ValueError(f"the step of the matrix of shape {shape} has norm {norm:.3g}, above {max_norm:.3g}")


def _compute_size_factors(layout: EncoderLayout) -> list[float]:
    mean_size = statistics.geometric_mean([rows * columns for rows, columns in layout if min(rows, columns) > 1] or [1])
    factors = ((rows * columns / mean_size) ** _SIZE_EXPONENT for rows, columns in layout)
    return [min(max(factor, 1 / _MAX_SIZE_FACTOR), _MAX_SIZE_FACTOR) for factor in factors]


def _remove_core(left_factor: FloatArray, right_factor: FloatArray, subspace: Subspace) -> tuple[FloatArray, ...]:
    """Remove `Q D^T P^T` from both sides. The next basis is then orthogonal to this one, so it finds new directions."""
    core = left_factor @ subspace.left.T
    return left_factor - core @ subspace.left, right_factor - core.T @ subspace.right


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
