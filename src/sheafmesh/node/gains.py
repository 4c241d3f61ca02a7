"""A pooled gain of new encoders, its margin of error, and its form on the wire.

A node's rows return to it in its neighbours' reports, so a pool's weight says little about its precision. Each node
therefore gives its sampling error a pseudo-random unit vector, its *direction*, and errors are averaged as vectors.
Those of different nodes are nearly orthogonal and add in quadrature. A node's own error returns parallel to itself.
"""

import math
import struct
import zlib
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

# The margin of a pool of many nodes has a relative error of 1 / sqrt(2 * _DIRECTION_SIZE).
_DIRECTION_SIZE = 12
_FIELDS = struct.Struct("<5e")
_MAX_VALUE = float(np.finfo(np.float16).max)


class Gain(NamedTuple):
    """The fields of a new model's `Comparison` with the previous one. `direction` is empty if both margins are 0."""

    points: float = 0.0
    row_count: float = 0.0
    error_gain: float = 0.0
    margin: float = 0.0
    error_margin: float = 0.0
    direction: bytes = b""


def create_direction(node_id: str) -> bytes:
    """Return the direction of a node's own sampling error."""
    return _encode_direction(np.random.default_rng(zlib.crc32(node_id.encode())).normal(size=_DIRECTION_SIZE))


def combine_gains(gains: Iterable[Gain]) -> Gain:
    """Return the mean of `gains`, weighted by their rows, with its margins and the sum of the rows."""
    items = [item for item in gains if item.row_count]
    if len(items) < 2:
        return items[0] if items else Gain()
    row_count = sum(item.row_count for item in items)
    points = sum(item.points * item.row_count for item in items) / row_count
    error_gain = sum(item.error_gain * item.row_count for item in items) / row_count
    errors = np.zeros((2, _DIRECTION_SIZE))
    for item in items:
        if any(item.direction):
            vector = np.frombuffer(item.direction, np.int8).astype(np.float64)
            margins = np.minimum([item.margin, item.error_margin], _MAX_VALUE)
            errors += np.outer(margins, vector / np.linalg.norm(vector)) * item.row_count / row_count
    margin, error_margin = np.linalg.norm(errors, axis=1).tolist()
    return Gain(points, row_count, error_gain, margin, error_margin, _encode_direction(errors[0]))


def encode_gain(gain: Gain) -> bytes:
    """Return `gain` in half precision, since a report shares one datagram with the rest of its hello."""
    return _FIELDS.pack(*(max(-_MAX_VALUE, min(value, _MAX_VALUE)) for value in gain[:-1])) + gain.direction


def decode_gain(payload: bytes) -> Gain:
    """Return the inverse of `encode_gain`. Raise `ValueError` if `payload` is invalid."""
    if len(payload) not in (_FIELDS.size, _FIELDS.size + _DIRECTION_SIZE):
        raise ValueError(f"a gain has the invalid length {len(payload)}")
    gain = Gain._make([*_FIELDS.unpack_from(payload), payload[_FIELDS.size :]])
    if not all(map(math.isfinite, gain[:-1])) or min(gain.row_count, gain.margin, gain.error_margin) < 0:
        raise ValueError(f"a gain has the invalid values {gain[:-1]}")
    return gain


def _encode_direction(vector: NDArray[np.float64]) -> bytes:
    return np.rint(127 * vector / np.abs(vector).max()).astype(np.int8).tobytes() if vector.any() else b""
