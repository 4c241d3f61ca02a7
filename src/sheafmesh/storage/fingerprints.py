"""Hashes of ids and of readings. The store keeps them after a sample's removal, in place of its content."""

import hashlib

import msgspec
import numpy as np

from sheafmesh.storage.sample_encoding import StoredArray, StoredSample
from sheafmesh.storage.sample_ids import find_feedback_group

_GROUP_MEMBER_MASK = 2**44 - 1

# By sensor. A sensor whose reading is missing has no entry.
ReadingHashes = dict[str, int]


def hash_bytes(data: bytes) -> int:
    """Return a hash that fits an SQLite integer."""
    return int.from_bytes(hashlib.blake2b(data, digest_size=8).digest(), signed=True)


def hash_values(*values: object) -> int:
    """Return the hash of the MessagePack form of `values`."""
    return hash_bytes(msgspec.msgpack.encode(values))


def hash_id(sample_id: str) -> int:
    """Return what remains of a removed sample's id."""
    id_hash = hash_bytes(sample_id.encode())
    if group := find_feedback_group(sample_id):
        # A stream's evictions then share a page of the index of hashes. Otherwise each would write its own.
        return hash_bytes(group.encode()) & ~_GROUP_MEMBER_MASK | id_hash & _GROUP_MEMBER_MASK
    return id_hash


def hash_readings(sample: StoredSample, is_rounded: bool = False) -> ReadingHashes:
    """Hash each reading of `sample`. With `is_rounded`, they count in float32, as format version 1 stored them."""
    hash_reading = _hash_in_float32 if is_rounded else hash_values
    return {sensor: hash_reading(sensor, array) for sensor, array in sample.inputs.items()}


def hash_rounded_readings(sample: StoredSample, readings: ReadingHashes) -> ReadingHashes:
    """Return the exact hashes `readings` of `sample`, with those of its floating-point readings in float32."""
    arrays = ((sensor, array) for sensor, array in sample.inputs.items() if array.dtype.kind == "f")
    return readings | {sensor: _hash_in_float32(sensor, array) for sensor, array in arrays}


def _hash_in_float32(sensor: str, array: StoredArray) -> int:
    with np.errstate(over="ignore"):
        return hash_values(sensor, (array.shape, array.decode_values().astype("<f4").tobytes()))
