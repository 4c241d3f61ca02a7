"""Converts a chain that protocol version 1 stored into a base with the same served weights, bit for bit.

Everything that is particular to version 1 is in this file: its record names, entry fields, snapshot and outer step.
"""

import hashlib
import math
import re
import statistics
from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.model.encoders import create_initial_weights, get_encoder_layout
from sheafmesh.model.state import list_matrix_sizes, split_matrices
from sheafmesh.node.definition import compute_encoder_digests
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.log.builder import FORCED_SNAPSHOT_INTERVAL
from sheafmesh.sync.log.chain import Chain
from sheafmesh.sync.log.entry import HASH_BYTES, Entry, EntryFields
from sheafmesh.sync.log.ledger import Credit, Ledger
from sheafmesh.sync.log.store import create_codec
from sheafmesh.sync.lowrank import FactorCodec, get_tag
from sheafmesh.sync.outer import expand_factor
from sheafmesh.sync.progress import PARAMETERS, UNITS, Progress
from sheafmesh.sync.quantization import decode_blocks
from sheafmesh.sync.snapshot import encode_exact_snapshot


class _LegacyEntry(NamedTuple):
    entry_index: int
    origin: int
    parent: bytes
    parent_digest: int | None
    round: int
    term: int
    term_start_index: int
    sequencer: str
    successor: str | None
    weight: int
    cumulative_weight: int
    support: int
    mean_contributor_count: int
    mean_holder_count: int
    snapshot_index: int
    logged_bytes: int
    next_factor_bytes: int
    mean_arrival: int
    mean_lag: int
    factor: bytes


_LOG_KEY = re.compile(r"(encoder/[^/]+/[^/]+)/(?:base|\d+)")
_LEGACY_GENESIS = _LegacyEntry(0, 0, b"", None, 0, 0, 0, "", None, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, b"")


def upgrade_first_logs(config: NodeConfig, records: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return `records` with each version 1 log of a current encoder in the current format.

    A replay needs the encoder's layout, so another encoder's log stays as it is until that is configured again.
    """
    upgraded, fleet = dict(records), config.fleet
    prefixes = {match[1] for match in map(_LOG_KEY.fullmatch, records) if match}
    for sensor, digest in compute_encoder_digests(fleet).items() if prefixes else ():
        if (prefix := f"encoder/{digest}/{sensor}") in prefixes:
            codec = create_codec(get_encoder_layout(fleet, sensor))
            upgraded = convert_log(prefix, upgraded, codec, create_initial_weights(fleet, sensor))
    return upgraded


def convert_log(
    prefix: str, records: Mapping[str, bytes], codec: FactorCodec, initial_weights: FloatArray
) -> dict[str, bytes]:
    """Return `records` with a base in place of the version 1 records whose keys start with `prefix`.

    Holders that stored the same entry get the same base. That base is not a snapshot entry, so no peer asks for its
    unrounded weights, and its index is high enough that the next entry is one.
    """
    keys, entries, snapshot = [], [_LEGACY_GENESIS], b""
    if (base_record := records.get(f"{prefix}/base")) is not None:
        base_data, snapshot = msgspec.msgpack.decode(base_record, type=tuple[bytes, bytes])
        keys, entries = [f"{prefix}/base"], [msgspec.msgpack.decode(base_data, type=_LegacyEntry)]
    while (key := f"{prefix}/{entries[-1].entry_index + 1}") in records:
        keys.append(key)
        entries.append(msgspec.msgpack.decode(records[key], type=_LegacyEntry))
    if not keys:
        return dict(records)
    weights = decode_blocks(snapshot, list_matrix_sizes(codec.layout)) if snapshot else initial_weights
    tip = entries[-1]
    progress = _estimate_progress(entries)
    fields = EntryFields(
        index=max(tip.entry_index, FORCED_SNAPSHOT_INTERVAL),
        origin=0,
        parent=hashlib.blake2b(msgspec.msgpack.encode(tip), digest_size=HASH_BYTES).digest(),
        round=tip.round,
        term=tip.term,
        progress=progress,
        ledger=Ledger(Credit(label_count=int(progress.evidence))),
        contributor_count=tip.mean_contributor_count,
        mean_holder_count=tip.mean_holder_count,
        next_factor_bytes=tip.next_factor_bytes,
    )
    chain = Chain((Entry.create(fields),), encode_exact_snapshot(_replay_entries(entries, weights, codec)))
    changes = dict.fromkeys(keys) | chain.encode_changes(prefix, Chain())
    return {key: value for key, value in {**records, **changes}.items() if value is not None}


def _replay_entries(entries: Sequence[_LegacyEntry], weights: FloatArray, codec: FactorCodec) -> FloatArray:
    """Return the served weights after `entries`, given the `weights` after the first."""
    served_weights, momentum = weights, np.zeros_like(weights)
    for parent, entry in pairwise(entries):
        if not entry.factor:
            continue
        basis = codec.derive_basis(parent.factor, parent.entry_index, parent.next_factor_bytes)
        step, weights = expand_factor(codec, entry.factor, basis), weights.copy()
        for matrix in split_matrices(weights, codec.layout):
            if min(matrix.shape) > 1:
                matrix *= np.float32(1 - get_tag(entry.factor) * 2.0**-11)
        momentum = momentum * np.float32(0.7) + step
        weights = weights + step + momentum * np.float32(0.7)
        averaging_rate = np.float32(max(min(1.0, 4 / entry.entry_index), 0.07))
        served_weights = (weights - served_weights) * averaging_rate + served_weights
    return served_weights


def _estimate_progress(entries: Sequence[_LegacyEntry]) -> Progress:
    """Estimate the label count from the recent weights, each a sum of square roots of label counts.

    The last holders of version 1 in a fleet that is upgraded node by node thus have less evidence than the first.
    """
    tip = entries[-1]
    # Every entry added 1 to `cumulative_weight`, also an empty one.
    overall_weight = (tip.cumulative_weight - tip.entry_index) / max(1, tip.entry_index)
    steps = [entry for entry in entries if entry.weight]
    weight = statistics.median([entry.weight for entry in steps] or [overall_weight])
    contributor_count = max(1.0, statistics.median(entry.mean_contributor_count for entry in steps or entries))
    holder_weight = round(weight * max(1.0, tip.mean_holder_count / contributor_count))
    label_count = round(holder_weight * weight / contributor_count)
    root = min(math.sqrt(label_count), PARAMETERS.max_evidence_growth * tip.entry_index)
    return Progress(
        step_count=tip.entry_index if label_count else 0,
        scaled_evidence_root=round(UNITS * root),
        mean_label_count=label_count,
        mean_holder_weight=holder_weight,
        known_stored_weight=holder_weight,
        scaled_mean_weight=round(UNITS * weight),
    )
