"""Pools each `Gain` with the neighbours', since one node's held-out rows are too few. Only equal keys are pooled.

A node's rows return to it in its neighbours' reports, so a pool's row count says little about its precision. Each node
therefore gives its sampling error a pseudo-random unit vector, its *direction*, and margins are averaged as vectors.
Those of different nodes are nearly orthogonal and add in quadrature. A node's own error returns parallel to itself.
"""

import math
import struct
import zlib
from collections.abc import Iterable, Mapping, Sequence

import msgspec
import numpy as np

from sheafmesh.mixture.stacking import Array, Gain

Gains = Mapping[int, Gain]

# The factor on the neighbours' rows. A node's own rows return to it, so they count up to 2.8 times.
HOP_DISCOUNT = 0.8
# A report shares one datagram with the rest of its hello.
MAX_REPORTED_GAIN_COUNT = 20
_DIRECTION_SIZE = 12  # The margin of a pool of many nodes has a relative error of 1 / sqrt(2 * _DIRECTION_SIZE).
_MEANS = struct.Struct("<4e")
_FIELDS = struct.Struct(f"<6e{_DIRECTION_SIZE}s")
_MAX_VALUE = float(np.finfo(np.float16).max)


def compute_key(*parts: object) -> int:
    """Return the key of the comparison that `parts` describe."""
    return zlib.crc32(msgspec.msgpack.encode(parts, order="sorted"))


def compute_change_key(task: str, old: Mapping[str, str], new: Mapping[str, str], sensors: Iterable[str]) -> int:
    """Return the key of the gain in `task` of the encoder digests `new` over `old`, with only `sensors`."""
    return compute_key(task, {sensor: (old.get(sensor), new[sensor]) for sensor in sensors})


def create_direction(node_id: str) -> bytes:
    """Return the direction of a node's own sampling error."""
    return _encode_direction(np.random.default_rng(zlib.crc32(node_id.encode())).normal(size=_DIRECTION_SIZE))


def combine_gains(gains: Iterable[Gain], do_rows_overlap: bool = False) -> Gain:
    """Return the mean of `gains`, weighted by their rows. It has the sum of those, or the maximum if they overlap."""
    items = [gain for gain in gains if gain.row_count]
    if len(items) < 2:
        return items[0] if items else Gain()
    values = np.array([gain[:-1] for gain in items])
    row_counts, errors = values[:, 0], np.zeros((2, _DIRECTION_SIZE))
    weights = row_counts / row_counts.sum()
    for gain, weight in zip(items, weights, strict=True):
        if any(gain.direction):
            vector = np.frombuffer(gain.direction, np.int8).astype(np.float64)
            errors += np.outer([gain.margin, gain.error_margin], weight * vector / np.linalg.norm(vector))
    row_count = float(row_counts.max() if do_rows_overlap else row_counts.sum())
    means, margins = (weights @ values[:, 1:4]).tolist(), np.linalg.norm(errors, axis=1).tolist()
    return Gain._make([row_count, *means, *margins, _encode_direction(errors[0])])


def pool_neighbor_gains(keys: Iterable[int], reports: Sequence[Gains]) -> Gain:
    """Return the mean of the gains with `keys` in the neighbours' `reports`."""
    gain = combine_gains((report[key] for key in keys for report in reports if key in report), do_rows_overlap=True)
    return gain._replace(row_count=HOP_DISCOUNT * gain.row_count)


def pool_gains(own: Gains, reports: Sequence[Gains]) -> dict[int, Gain]:
    """Return the gains for this node's report: its `own`, and then those of its neighbours with the most rows."""
    keys = sorted(set(own).union(*reports))
    pooled = {key: combine_gains([own.get(key, Gain()), pool_neighbor_gains([key], reports)]) for key in keys}
    keys = [key for key in keys if pooled[key].row_count >= 1]
    keys.sort(key=lambda key: (key not in own, -pooled[key].row_count))
    return {key: pooled[key] for key in keys[:MAX_REPORTED_GAIN_COUNT]}


def encode_gain(gain: Gain) -> bytes:
    """Return `gain` in half precision."""
    values = (max(-_MAX_VALUE, min(value, _MAX_VALUE)) for value in gain[:-1])
    return _FIELDS.pack(*values, gain.direction)[: None if gain.direction else _MEANS.size]


def decode_gain(payload: bytes) -> Gain:
    """Return the inverse of `encode_gain`, without any trailing fields. Raise `ValueError` if `payload` is invalid."""
    if len(payload) < _FIELDS.size and len(payload) != _MEANS.size:
        raise ValueError(f"a gain has the invalid length {len(payload)}")
    gain = Gain(*(_MEANS if len(payload) == _MEANS.size else _FIELDS).unpack_from(payload))
    if not all(map(math.isfinite, gain[:-1])) or min(gain.row_count, gain.curvature, *gain[4:6]) < 0:
        raise ValueError(f"a gain has the invalid values {gain[:-1]}")
    return gain


def _encode_direction(vector: Array) -> bytes:
    return np.rint(127 * vector / np.abs(vector).max()).astype(np.int8).tobytes() if vector.any() else b""
