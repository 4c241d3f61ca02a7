"""Pools each `Gain` with the neighbours', since one node's held-out rows are too few. Only equal keys are pooled."""

import math
import struct
import zlib
from collections.abc import Iterable, Mapping, Sequence

import msgspec
import numpy as np

from sheafmesh.mixture.stacking import Gain

Gains = Mapping[int, Gain]

# The factor on the neighbours' rows. A node's own rows return to it, so they count up to 2.8 times.
HOP_DISCOUNT = 0.8
# A report shares one datagram with the rest of its hello.
MAX_REPORTED_GAIN_COUNT = 20
_FIELDS = struct.Struct("<4e")
_MAX_VALUE = float(np.finfo(np.float16).max)


def compute_key(*parts: object) -> int:
    """Return the key of the comparison that `parts` describe."""
    return zlib.crc32(msgspec.msgpack.encode(parts, order="sorted"))


def compute_change_key(task: str, old: Mapping[str, str], new: Mapping[str, str], sensors: Iterable[str]) -> int:
    """Return the key of the gain in `task` of the encoder digests `new` over `old`, with only `sensors`."""
    return compute_key(task, {sensor: (old.get(sensor), new[sensor]) for sensor in sensors})


def combine_gains(gains: Iterable[Gain], do_rows_overlap: bool = False) -> Gain:
    """Return the mean of `gains`, weighted by their rows. It has the sum of those, or the maximum if they overlap."""
    items = [gain for gain in gains if gain.row_count]
    if len(items) < 2:
        return items[0] if items else Gain()
    row_counts = [gain.row_count for gain in items]
    means = (sum(gain.row_count * gain[index] for gain in items) / sum(row_counts) for index in range(1, len(Gain())))
    return Gain(max(row_counts) if do_rows_overlap else sum(row_counts), *means)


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
    return _FIELDS.pack(*(max(-_MAX_VALUE, min(value, _MAX_VALUE)) for value in gain))


def decode_gain(payload: bytes) -> Gain:
    """Return the inverse of `encode_gain`, without any trailing fields. Raise `ValueError` if `payload` is invalid."""
    if len(payload) < _FIELDS.size:
        raise ValueError(f"a gain has the invalid length {len(payload)}")
    gain = Gain._make(_FIELDS.unpack_from(payload))
    if not all(map(math.isfinite, gain)) or min(gain.row_count, gain.curvature) < 0:
        raise ValueError(f"a gain has the invalid values {tuple(gain)}")
    return gain
