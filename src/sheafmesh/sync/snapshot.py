"""Snapshots: a replica's served weights, quantised, from which a holder continues without the entries before them.

Every holder rounds its own weights at a snapshot entry, so the errors of successive snapshots add up. A matrix that
has barely moved therefore stays on the grid of the previous snapshot, where the error vanishes with the movement.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np

from sheafmesh.model.state import EncoderLayout, count_parameters, list_matrix_sizes, split_matrices
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.outer import Replica
from sheafmesh.sync.quantization import decode_blocks, encode_blocks, encode_on_same_grid


@dataclass(frozen=True)
class SnapshotParameters:
    """Quantiser steps, relative to a matrix's mean magnitude. Constants of the protocol."""

    # The step is the minimum for a matrix of up to `fine_matrix_size` elements, and then grows.
    min_relative_step: float = 0.15
    max_relative_step: float = 0.6
    fine_matrix_size: int = 4000
    step_exponent: float = 0.8
    deviation_relative_step: float = 1.2
    # A deviation from the anchor below this fraction of the anchor's mean magnitude is dropped, with its bytes.
    min_deviation_fraction: float = 0.01
    fine_step_fraction: float = 0.5


PARAMETERS = SnapshotParameters()


class Snapshot(msgspec.Struct, array_like=True, frozen=True):
    """One encoding per matrix. An anchored replica has its anchor in `base`, and serves `base + deviation`."""

    base: tuple[bytes, ...] = ()
    is_anchored: bool = False
    deviation: tuple[bytes, ...] = ()
    exact_weights: bytes = b""  # Little-endian float32, in place of both. Such a snapshot is stored but never sent.


_decode_fields = msgspec.msgpack.Decoder(Snapshot).decode


def encode_snapshot(
    replica: Replica, layout: EncoderLayout, previous_data: bytes = b"", is_fine: bool = False
) -> bytes:
    """Return the served weights at 3 to 5 bits each, and 2 more beside an anchor. Training restarts from them.

    `previous_data` is the chain's previous snapshot, if it has one. One that `is_fine` takes another bit per weight.
    """
    previous = _decode_fields(previous_data) if previous_data else Snapshot()
    weights = replica.served_weights if replica.anchor is None else replica.anchor
    base = _encode_matrices(
        weights, layout, [_choose_relative_step(*shape) for shape in layout], previous.base, is_fine
    )
    deviation: tuple[bytes, ...] = ()
    difference = replica.served_weights - weights
    if _sum_magnitudes(difference) > PARAMETERS.min_deviation_fraction * _sum_magnitudes(weights):
        relative_steps = [PARAMETERS.deviation_relative_step if min(shape) > 1 else 0.0 for shape in layout]
        deviation = _encode_matrices(difference, layout, relative_steps, previous.deviation, is_fine)
    return msgspec.msgpack.encode(Snapshot(base, replica.anchor is not None, deviation))


def encode_exact_snapshot(weights: FloatArray) -> bytes:
    """Return a snapshot of `weights` without rounding."""
    return msgspec.msgpack.encode(Snapshot(exact_weights=weights.astype("<f4").tobytes()))


def decode_snapshot(data: bytes, layout: EncoderLayout) -> Replica:
    """Return the state from which every holder continues. Malformed `data` raises `ValueError`."""
    snapshot = _decode_fields(data)
    if snapshot.exact_weights:
        return Replica.create(np.frombuffer(snapshot.exact_weights, "<f4", count_parameters(layout)).copy())
    base = _decode_matrices(snapshot.base, layout)
    weights = base + _decode_matrices(snapshot.deviation, layout) if snapshot.deviation else base
    return Replica.create(weights, anchor=base if snapshot.is_anchored else None)


def _sum_magnitudes(values: FloatArray) -> int:
    """Return the sum in fixed point, which does not depend on the order of summation."""
    return int((np.abs(values) * np.float32(2**20)).astype(np.int64).sum())


def _encode_matrices(
    values: FloatArray,
    layout: EncoderLayout,
    relative_steps: Sequence[float],
    previous_encodings: Sequence[bytes],
    is_fine: bool,
) -> tuple[bytes, ...]:
    encodings = []
    for index, (matrix, relative_step) in enumerate(zip(split_matrices(values, layout), relative_steps, strict=True)):
        flat = matrix.ravel()
        encoding = encode_on_same_grid(flat, previous_encodings[index]) if previous_encodings else None
        if is_fine:  # The previous grid may be coarse.
            fine_encoding = encode_blocks(flat, [flat.size], PARAMETERS.fine_step_fraction * relative_step)
            encoding = min(encoding or fine_encoding, fine_encoding, key=partial(_sum_errors, flat))
        encodings.append(encoding or encode_blocks(flat, [flat.size], relative_step))
    return tuple(encodings)


def _sum_errors(values: FloatArray, encoding: bytes) -> int:
    return _sum_magnitudes(decode_blocks(encoding, [values.size]) - values)


def _decode_matrices(encodings: Sequence[bytes], layout: EncoderLayout) -> FloatArray:
    if len(encodings) != len(layout):
        raise ValueError(f"the snapshot has {len(encodings)} matrices, but the layout has {len(layout)}")
    sizes = list_matrix_sizes(layout)
    return np.concatenate([decode_blocks(data, [size]) for data, size in zip(encodings, sizes, strict=True)])


def _choose_relative_step(rows: int, columns: int) -> float:
    """A large matrix is coarser: a bit per element costs more there, and its rounding errors average out."""
    if min(rows, columns) == 1:
        return 0.0
    growth = max(1.0, rows * columns / PARAMETERS.fine_matrix_size) ** PARAMETERS.step_exponent
    # Rounding keeps the last bit of the C library's `pow` from changing the grid.
    return min(round(PARAMETERS.min_relative_step * growth, 3), PARAMETERS.max_relative_step)
