"""The outer optimizer: how contributions are weighted, how their sum becomes an entry, and how replicas apply it.

Replicas are bit-identical on every CPU. The only matrix product has fixed-point operands and is exact in float64, so
its summation order is irrelevant; every other operation is elementwise IEEE arithmetic.
"""

import math
import zlib
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from sheafmesh.model.state import EncoderLayout, EncoderUpdate
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.lowrank import MAX_DELTA_RMS, Basis, Factor, FactorCodec, Subspace, split_matrices
from sheafmesh.sync.quantization import decode_blocks, encode_blocks

MAX_CONTRIBUTION_WEIGHT = 32
_MOMENTUM = np.float32(0.8)
_SNAPSHOT_RELATIVE_STEP = 0.11
_FIXED_POINT_BITS = 24


@dataclass(frozen=True, eq=False)
class Replica:
    """One holder's copy of the shared state. `weights` is the flat encoder to train from and to serve."""

    weights: FloatArray
    momentum: FloatArray

    @staticmethod
    def create(weights: FloatArray) -> "Replica":
        """Return the state at genesis."""
        return Replica(np.ascontiguousarray(weights, np.float32), np.zeros(len(weights), np.float32))

    @cached_property
    def digest(self) -> int:
        """The CRC-32 of `weights`. A difference in `momentum` shows in it one entry later."""
        return zlib.crc32(self.weights.data)


def weigh_update(update: EncoderUpdate) -> tuple[FloatArray, int]:
    """Return the clipped delta times its weight, and that weight, from 1 to `MAX_CONTRIBUTION_WEIGHT`."""
    rms = float(np.linalg.norm(update.delta)) / math.sqrt(len(update.delta))
    if not math.isfinite(rms):
        return np.zeros_like(update.delta), 1
    weight = min(max(round(math.sqrt(update.label_count)), 1), MAX_CONTRIBUTION_WEIGHT)
    return update.delta * np.float32(weight * MAX_DELTA_RMS / max(rms, MAX_DELTA_RMS)), weight


def build_entry_factor(
    codec: FactorCodec, factor_sum: Factor, weight: int, contributor_count: int, basis: Basis, index: int
) -> bytes:
    """Return the encoded factor of entry `index`, from the sum on `basis` of contributions of total `weight`."""
    if weight < 1 or contributor_count < 1:
        return b""
    step = min(1.0, 0.2 * math.sqrt(contributor_count))
    return codec.encode_sum(factor_sum * np.float32(step / weight), basis)


def apply_entry(replica: Replica, codec: FactorCodec, encoded_factor: bytes, basis: Basis, index: int) -> Replica:
    """Return the state after entry `index`, whose factor is on `basis`. An entry without a factor changes nothing."""
    if not encoded_factor:
        return replica
    parts = codec.split_factor(codec.decode_factor(encoded_factor, basis), basis.shape)
    update = np.empty_like(replica.weights)
    for matrix, part, subspace in zip(split_matrices(update, codec.layout), parts, basis.subspaces, strict=True):
        matrix[:] = part[0] if subspace is None else _expand_exactly(part[0], part[1], subspace)
    momentum = replica.momentum * _MOMENTUM
    momentum += update
    update += momentum * _MOMENTUM
    update += replica.weights
    return Replica(update, momentum)


def encode_snapshot(replica: Replica, layout: EncoderLayout) -> bytes:
    """Return the weights at about 5.5 bits each. Vectors, such as biases and gains, get the finest step."""
    relative_steps = np.array([_SNAPSHOT_RELATIVE_STEP if min(shape) > 1 else 0.0 for shape in layout])
    return encode_blocks(replica.weights, [rows * columns for rows, columns in layout], relative_steps)


def decode_snapshot(data: bytes, layout: EncoderLayout) -> Replica:
    """Return the state from which every holder continues. Malformed `data` raises `ValueError`."""
    return Replica.create(decode_blocks(data, [rows * columns for rows, columns in layout]))


def _expand_exactly(left_factor: FloatArray, right_factor: FloatArray, subspace: Subspace) -> FloatArray:
    """Return `A^T Q + P^T B`. Terms have 24 + 13 significant bits on one grid, so float64 sums 2^16 of them exactly."""
    peak = max(float(np.abs(left_factor).max()), float(np.abs(right_factor).max()))
    unit = math.ldexp(1.0, math.frexp(peak)[1] - _FIXED_POINT_BITS)
    left = np.concatenate([np.rint(left_factor.astype(np.float64) / unit) * unit, subspace.left])
    right = np.concatenate([subspace.right, np.rint(right_factor.astype(np.float64) / unit) * unit])
    return np.asarray(left.T @ right, np.float32)
