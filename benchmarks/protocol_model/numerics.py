"""Replaces the log's arithmetic, and keeps the sizes of its messages. Time and memory then hardly depend on the model.

A factor is one number. A replica is one number too, which depends on every entry, so the digests still check replays.
"""

import sys
import zlib
from functools import lru_cache
from math import inf, log2
from unittest import mock

import numpy as np

from sheafmesh.model.state import count_parameters
from sheafmesh.sync import lowrank, outer, privacy, snapshot
from sheafmesh.sync.denoising import NoiseFilter
from sheafmesh.sync.feedback import ErrorFeedback
from sheafmesh.sync.log import ranges
from sheafmesh.sync.log.entry import Entry
from sheafmesh.sync.lowrank import FactorCodec
from sheafmesh.sync.outer import Replica

ONE = np.ones(1, np.float32)
# The quantiser's search for a step ends at this fraction of the limit, on average.
FILL_FRACTION = 0.97


def compute_snapshot_bytes(parameter_count):
    """Trained encoders take 0.48 bytes per parameter at 25,000 parameters, and 0.39 at 1,250,000."""
    return round(0.388 * parameter_count + min(2300, 0.3 * parameter_count))


@lru_cache(maxsize=256)
def pad_bytes(prefix, byte_count):
    return prefix.ljust(byte_count, b"\0")


def apply_entry(replica, codec, factor, *_):
    return Replica.create(np.array([zlib.crc32(factor[:8], replica.digest) >> 8]))


def encode_snapshot(replica, layout, *_):
    return pad_bytes(replica.weights.tobytes(), compute_snapshot_bytes(count_parameters(layout)))


def encode_sum(codec, factor, basis, contributor_count=1, free_bytes=inf):
    ratio = min(1 + lowrank._SUM_GROWTH_PER_DOUBLING * log2(max(1, contributor_count)), lowrank._MAX_SUM_BYTES_RATIO)
    max_bytes = max(basis.max_bytes, min(ratio * basis.max_bytes, free_bytes))
    header = lowrank.encode_header(basis.shape.folding.group_count, basis.shape.level)
    return pad_bytes(header, int(FILL_FRACTION * max_bytes))


def replace_numerics(stack):
    """Apply the replacements until the `ExitStack` closes."""
    functions = {
        outer.apply_entry: apply_entry,
        outer.build_entry_factor: lambda codec, values, weight, basis, *_: encode_sum(codec, values, basis),
        outer.compute_step_alignment: lambda *_: 1.0,
        privacy.add_noise: lambda factor, *_: factor,
        snapshot.encode_snapshot: encode_snapshot,
        snapshot.decode_snapshot: lambda data, layout: Replica.create(np.frombuffer(data, np.float32, 1)),
        ranges.compute_update_size: lambda *_: 1.0,
        ranges.compute_sum_size: lambda *_: 1.0,
        ranges.compute_step_size: lambda *_: 0.0,
        ranges.is_sum_altered: lambda *_: False,
    }
    for module in [module for name, module in sys.modules.items() if name.startswith("sheafmesh.sync.")]:
        for function, replacement in functions.items():
            if getattr(module, function.__name__, None) is function:
                stack.enter_context(mock.patch.object(module, function.__name__, replacement))
    methods = (
        (FactorCodec, "project", lambda *_: ONE),
        (FactorCodec, "reproject", lambda *_: ONE),
        (FactorCodec, "encode_sum", encode_sum),
        (FactorCodec, "decode_sum", lambda *_: ONE),
        (FactorCodec, "_decode", lambda codec, data: (ONE, codec.decode_shape(data))),
        (FactorCodec, "split_factor", lambda codec, *_: [()] * len(codec.layout)),
        (ErrorFeedback, "add_residual", lambda feedback, update, *_: update),
        (NoiseFilter, "filter_factor", lambda noise_filter, factor, *_: factor),
        (Entry, "decode", staticmethod(lru_cache(maxsize=4096)(Entry.decode))),
        (Entry, "decode_header", staticmethod(lru_cache(maxsize=4096)(Entry.decode_header))),
    )
    for owner, name, replacement in methods:
        stack.enter_context(mock.patch.object(owner, name, replacement))
