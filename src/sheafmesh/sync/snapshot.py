"""Snapshots: a replica's served weights, quantised, from which a holder continues without the entries before them.

Every holder rounds its own weights at a snapshot entry, so the errors of successive snapshots add up. A matrix that
has barely moved therefore stays on the grid of the previous snapshot, where the error vanishes with the movement.

The snapshot of a `FactoredReplica` has the leading singular directions of each factored matrix, in place of its values.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from typing import Annotated

import msgspec
import numpy as np

from sheafmesh.model.state import EncoderLayout, count_parameters, list_matrix_sizes, split_matrices
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.factored import AnyReplica, FactoredReplica, split_layout
from sheafmesh.sync.fixed_point import Term, find_row_basis, multiply_exactly, sum_terms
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
    # Of a factored matrix's basis, whose errors the other side does not correct. That has `max_relative_step`.
    basis_relative_step: float = 0.15
    bytes_per_factored_value: float = 0.53


PARAMETERS = SnapshotParameters()


class Snapshot(msgspec.Struct, array_like=True, frozen=True):
    """One encoding per matrix. An anchored replica has its anchor in `base`, and serves `base + deviation`."""

    base: tuple[bytes, ...] = ()
    is_anchored: bool = False
    deviation: tuple[bytes, ...] = ()
    exact_weights: bytes = b""  # Little-endian float32, in place of both. Such a snapshot is stored but never sent.


EncodedSides = tuple[bytes, bytes]  # The basis of a matrix's shorter axis, and the matrix's coordinates in it.


class FactoredSnapshot(msgspec.Struct, array_like=True, frozen=True):
    """`dense` is a `Snapshot`. The factored matrices have `rank` in `base`, and half of it in any `deviation`."""

    rank: Annotated[int, msgspec.Meta(ge=2)] = 2
    dense: bytes = b""
    base: tuple[EncodedSides, ...] = ()
    deviation: tuple[EncodedSides, ...] = ()


_FACTORED_MARK = b"\xc1"  # It precedes a `FactoredSnapshot`. No MessagePack value starts with it.
_decode_fields = msgspec.msgpack.Decoder(Snapshot).decode
_decode_factored_fields = msgspec.msgpack.Decoder(FactoredSnapshot).decode


def estimate_factored_bytes(layout: EncoderLayout, rank: int) -> int:
    """Return the typical size of the snapshot of a `FactoredReplica`."""
    dense_layout, factored_layout = split_layout(layout, rank)
    value_count = count_parameters(dense_layout) + rank * sum(map(sum, factored_layout))
    return round(PARAMETERS.bytes_per_factored_value * value_count)


def encode_snapshot(
    replica: AnyReplica, layout: EncoderLayout, previous_data: bytes = b"", is_fine: bool = False
) -> bytes:
    """Return the served weights at 3 to 5 bits each, and 2 more beside an anchor. Training restarts from them.

    `previous_data` is the chain's previous snapshot, if it has one. One that `is_fine` takes another bit per weight.
    """
    if isinstance(replica, FactoredReplica):
        return _encode_factored_snapshot(replica, previous_data)
    previous = _decode_fields(previous_data) if previous_data else Snapshot()
    weights = replica.served_weights if replica.anchor is None else replica.anchor
    base = _encode_matrices(
        weights, layout, [_choose_relative_step(*shape) for shape in layout], previous.base, is_fine
    )
    deviation: tuple[bytes, ...] = ()
    difference = replica.served_weights - weights
    if _is_deviation_kept(difference, weights):
        relative_steps = [PARAMETERS.deviation_relative_step if min(shape) > 1 else 0.0 for shape in layout]
        deviation = _encode_matrices(difference, layout, relative_steps, previous.deviation, is_fine)
    return msgspec.msgpack.encode(Snapshot(base, replica.anchor is not None, deviation))


def encode_exact_snapshot(weights: FloatArray) -> bytes:
    """Return a snapshot of `weights` without rounding."""
    return msgspec.msgpack.encode(Snapshot(exact_weights=weights.astype("<f4").tobytes()))


def decode_snapshot(data: bytes, layout: EncoderLayout) -> AnyReplica:
    """Return the state from which every holder continues. Malformed `data` raises `ValueError`."""
    is_factored = data.startswith(_FACTORED_MARK)
    return _decode_factored_snapshot(data, layout) if is_factored else _decode_dense_snapshot(data, layout)


def _decode_dense_snapshot(data: bytes, layout: EncoderLayout) -> Replica:
    snapshot = _decode_fields(data)
    if snapshot.exact_weights:
        return Replica.create(np.frombuffer(snapshot.exact_weights, "<f4", count_parameters(layout)).copy())
    base = _decode_matrices(snapshot.base, layout)
    weights = base + _decode_matrices(snapshot.deviation, layout) if snapshot.deviation else base
    return Replica.create(weights, anchor=base if snapshot.is_anchored else None)


def _encode_factored_snapshot(replica: FactoredReplica, previous_data: bytes) -> bytes:
    previous = _decode_factored_fields(previous_data[1:]) if previous_data else FactoredSnapshot()
    served, anchor = replica.coefficients.served_weights, replica.coefficients.anchor
    dense = encode_snapshot(replica.dense, split_layout(replica.layout, replica.rank)[0], previous.dense)
    base = _truncate_matrices(replica, served if anchor is None else anchor, replica.rank, previous.base)
    deviation: tuple[EncodedSides, ...] = ()
    if anchor is not None and _is_deviation_kept(served - anchor, anchor):
        deviation = _truncate_matrices(replica, served - anchor, replica.rank // 2, previous.deviation)
    return _FACTORED_MARK + msgspec.msgpack.encode(FactoredSnapshot(replica.rank, dense, base, deviation))


def _decode_factored_snapshot(data: bytes, layout: EncoderLayout) -> FactoredReplica:
    snapshot = _decode_factored_fields(data[1:])
    dense_layout, factored_layout = split_layout(layout, rank := snapshot.rank)
    replica = FactoredReplica(layout, rank, _decode_dense_snapshot(snapshot.dense, dense_layout))
    steps = [(snapshot.base, rank), (snapshot.deviation, rank // 2)][: 1 + bool(snapshot.deviation)]
    for count, (encodings, step_rank) in enumerate(steps, 1):
        terms = (_decode_sides(*item, step_rank) for item in zip(encodings, factored_layout, strict=True))
        anchor = None if replica.dense.anchor is None else np.eye(1, count, dtype=np.float32)[0]
        replica = replica.append_step(tuple(terms), Replica.create(np.ones(count, np.float32), anchor))
    return replica


def _truncate_matrices(
    replica: FactoredReplica, coefficients: FloatArray, rank: int, previous_encodings: Sequence[EncodedSides]
) -> tuple[EncodedSides, ...]:
    """A matrix keeps its previous encoding if that has the smaller error, so that rounding errors do not add up."""
    encodings = []
    for index, shape in enumerate(split_layout(replica.layout, replica.rank)[1]):
        matrix = replica.compute_matrix(index, coefficients, np.empty(shape, np.float32))
        wide = matrix if shape[0] <= shape[1] else matrix.T
        basis = find_row_basis(wide, rank).ravel()
        encoded_basis = encode_blocks(basis, [basis.size], PARAMETERS.basis_relative_step)
        coordinates = multiply_exactly(decode_blocks(encoded_basis, [basis.size]).reshape(rank, -1), wide).ravel()
        encoding = encoded_basis, encode_blocks(coordinates, [coordinates.size], PARAMETERS.max_relative_step)
        if previous_encodings:
            encoding = min(previous_encodings[index], encoding, key=partial(_sum_side_errors, matrix, rank))
        encodings.append(encoding)
    return tuple(encodings)


def _decode_sides(encoding: EncodedSides, shape: tuple[int, int], rank: int) -> Term:
    basis, coordinates = (
        decode_blocks(data, [rank * size]).reshape(rank, size)
        for data, size in zip(encoding, sorted(shape), strict=True)
    )
    return Term.create(basis, coordinates) if shape[0] <= shape[1] else Term.create(coordinates, basis)


def _sum_side_errors(matrix: FloatArray, rank: int, encoding: EncodedSides) -> int:
    errors = sum_terms([_decode_sides(encoding, matrix.shape, rank)], [1.0], np.empty_like(matrix))
    errors -= matrix
    return sum(map(_sum_magnitudes, np.array_split(errors, 8)))  # Its temporary arrays are 4 times as large.


def _is_deviation_kept(deviation: FloatArray, anchor: FloatArray) -> bool:
    return _sum_magnitudes(deviation) > PARAMETERS.min_deviation_fraction * _sum_magnitudes(anchor)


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
    matrices = [decode_blocks(data, [size]) for data, size in zip(encodings, sizes, strict=True)]
    return np.concatenate([np.zeros(0, np.float32), *matrices])  # A factored replica may have no dense matrix.


def _choose_relative_step(rows: int, columns: int) -> float:
    """A large matrix is coarser: a bit per element costs more there, and its rounding errors average out."""
    if min(rows, columns) == 1:
        return 0.0
    growth = max(1.0, rows * columns / PARAMETERS.fine_matrix_size) ** PARAMETERS.step_exponent
    # Rounding keeps the last bit of the C library's `pow` from changing the grid.
    return min(round(PARAMETERS.min_relative_step * growth, 3), PARAMETERS.max_relative_step)
