"""Snapshots: a replica's served weights, quantised, from which a holder continues without the entries before them."""

import numpy as np

from sheafmesh.model.state import EncoderLayout, list_matrix_sizes
from sheafmesh.sync.outer import Replica
from sheafmesh.sync.quantization import decode_blocks, encode_blocks

# A snapshot's relative step is the minimum for a matrix of up to `_FINE_MATRIX_SIZE` elements, and then grows.
_MIN_RELATIVE_STEP = 0.15
_MAX_RELATIVE_STEP = 0.6
_FINE_MATRIX_SIZE = 4000
_STEP_EXPONENT = 0.8


def encode_snapshot(replica: Replica, layout: EncoderLayout) -> bytes:
    """Return the served weights at 3 to 5 bits each, and vectors at the finest step. Training restarts from them."""
    relative_steps = np.array([_choose_relative_step(*shape) for shape in layout])
    return encode_blocks(replica.served_weights, list_matrix_sizes(layout), relative_steps)


def decode_snapshot(data: bytes, layout: EncoderLayout) -> Replica:
    """Return the state from which every holder continues. Malformed `data` raises `ValueError`."""
    return Replica.create(decode_blocks(data, list_matrix_sizes(layout)))


def _choose_relative_step(rows: int, columns: int) -> float:
    """A large matrix is coarser: a bit per element costs more there, and its rounding errors average out."""
    if min(rows, columns) == 1:
        return 0.0
    growth = max(1.0, rows * columns / _FINE_MATRIX_SIZE) ** _STEP_EXPONENT
    # Rounding keeps the last bit of the C library's `pow` from changing the grid.
    return min(round(_MIN_RELATIVE_STEP * growth, 3), _MAX_RELATIVE_STEP)
