"""Hashes of a sample's arrays, which identify its row whichever sensors and tasks the node reads from a file."""

import hashlib
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np

from sheafmesh.storage.sample_encoding import ClassLabel, StoredArray, StoredLabel, StoredSample


class LabelHash(NamedTuple):
    """Labels of one `size` are compared by `value_hash`, and those of a redefined task by `class_hash`."""

    size: int
    value_hash: int
    class_hash: int


MISSING_READING = 0
MISSING_LABEL = LabelHash(0, 0, 0)
# The `class_hash` of a task without classes. Its labels of two sizes cannot be compared, so they do not conflict.
NO_CLASSES = 1


class Fingerprint(NamedTuple):
    """The hashes of one row. An array of its batch in which the row has no value is listed as missing."""

    inputs: dict[str, int]
    labels: dict[str, LabelHash]


def hash_bytes(data: bytes) -> int:
    """Return a hash that fits an SQLite integer."""
    return int.from_bytes(hashlib.blake2b(data, digest_size=8).digest(), signed=True)


def hash_values(*values: object) -> int:
    """Return the hash of the MessagePack form of `values`."""
    return hash_bytes(msgspec.msgpack.encode(values))


def hash_rounded_readings(sample: StoredSample) -> dict[str, int]:
    """Return the hash of each float reading in float32, which a copy with fewer digits shares."""
    return {name: _hash_in_float32(name, array) for name, array in sample.inputs.items() if array.dtype.kind == "f"}


def _hash_in_float32(name: str, array: StoredArray) -> int:
    with np.errstate(over="ignore"):
        return hash_values(name, (array.shape, array.decode_values().astype("<f4").tobytes()))


@lru_cache(256)
def hash_label(label: StoredLabel | None, has_indices: bool) -> LabelHash:
    """Return the hashes of `label`. With `has_indices`, a vector has one value for each beam."""
    if label is None:
        return MISSING_LABEL
    if isinstance(label, ClassLabel):
        return LabelHash(1, hash_values(label), hash_values(label))
    if not has_indices:
        return LabelHash(label.shape[0], hash_bytes(label.data), NO_CLASSES)
    class_hash = hash_bytes(label.data.rstrip(b"\0"))  # Independent of the number of the beams.
    return LabelHash(label.shape[0], class_hash, class_hash)


def contains_label(labels: Sequence[LabelHash], label: LabelHash) -> bool:
    """Return whether `label` is one of `labels`, under the same or another definition of its task."""
    if label in labels:
        return True
    if label.class_hash == NO_CLASSES and any(item.size == label.size for item in labels):
        return False
    return any(item.size != label.size and item.class_hash == label.class_hash for item in labels)


class Layout:
    """The arrays of a batch: its sensors, and the size of each task's labels."""

    def __init__(self, sensors: Iterable[str], label_sizes: Mapping[str, int]) -> None:
        self.sensors = sorted(sensors)
        self.label_sizes = dict(sorted(label_sizes.items()))
        self.hash = hash_values(self.sensors, self.label_sizes)

    def compute_fingerprint(self, sample: StoredSample, is_rounded: bool = False) -> Fingerprint:
        """Hash a row of the batch. With `is_rounded`, its readings count in float32, as in format version 1."""
        inputs = dict.fromkeys(self.sensors, MISSING_READING)
        for name, array in sample.inputs.items():
            inputs[name] = _hash_in_float32(name, array) if is_rounded else hash_values(name, array)
        labels = {name: hash_label(sample.labels.get(name), name == "beam") for name in self.label_sizes}
        return Fingerprint(inputs, labels)
