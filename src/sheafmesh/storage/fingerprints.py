"""Hashes of a sample's arrays, which identify its row whichever sensors and tasks the node reads from a file."""

import hashlib
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np

from sheafmesh.config import NodeConfig, TaskDefinition
from sheafmesh.storage.sample_encoding import StoredArray, StoredSample
from sheafmesh.storage.types import Readings

# For each task whose label has one value per class, the names of the classes, or none if they only have indices.
ClassNames = Mapping[str, tuple[str, ...]]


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


def get_class_names(config: NodeConfig) -> ClassNames:
    """Return the `ClassNames` of the fleet's tasks."""
    return list_class_names(config.fleet.tasks)


def get_stored_class_names(config: NodeConfig) -> ClassNames:
    """Return the `ClassNames` in whose order labels are stored. A task without names has those last published."""
    class_names = dict(get_class_names(config))
    for task, history in (config.class_histories or {}).items():
        if class_names.get(task) == () and (version := config.fleet.tasks[task].find_index_order(history)):
            class_names[task] = version.names
    return class_names


def list_class_names(tasks: Mapping[str, TaskDefinition]) -> ClassNames:
    """Return the `ClassNames` of `tasks`."""
    return {
        name: tuple(str(item).casefold() for item in task.arguments.get("classes", ()))
        for name, task in tasks.items()
        if (task.factory or name).lower() in ("beam", "classification")
    }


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
def hash_label(label: StoredArray | None, classes: tuple[str, ...] | None) -> LabelHash:
    """Return the hashes of `label`. `classes` are the keys of `class_changes.py`, or empty if they are the indices."""
    if label is None:
        return MISSING_LABEL
    size = label.shape[0]
    if classes is None:
        return LabelHash(size, hash_bytes(label.data), NO_CLASSES)
    data = order_by_class_keys(label, classes).tobytes()
    class_hash = hash_bytes(data.rstrip(b"\0"))  # Independent of the order and the number of the classes.
    return LabelHash(size, class_hash, class_hash)


def order_by_class_keys(label: StoredArray, class_keys: tuple[str, ...]) -> Readings:
    """Return the values of `label`, each at the index that is its class's key."""
    if len(class_keys) < label.shape[0]:
        return label.decode_values()
    keys = list(map(int, class_keys[: label.shape[0]]))
    values = np.zeros(max(keys) + 1, "<f4")
    values[keys] = label.decode_values()
    return values


def contains_label(labels: Sequence[LabelHash], label: LabelHash) -> bool:
    """Return whether `label` is one of `labels`, under the same or another definition of its task."""
    if label in labels:
        return True
    if label.class_hash == NO_CLASSES and any(item.size == label.size for item in labels):
        return False
    return any(item.size != label.size and item.class_hash == label.class_hash for item in labels)


class Layout:
    """The arrays of a batch: its sensors, and the size of each task's labels."""

    def __init__(self, sensors: Iterable[str], label_sizes: Mapping[str, int], class_names: ClassNames) -> None:
        self.sensors = sorted(sensors)
        self.label_sizes = dict(sorted(label_sizes.items()))
        self.class_names = class_names
        self.hash = hash_values(self.sensors, self.label_sizes)

    def compute_fingerprint(self, sample: StoredSample, is_rounded: bool = False) -> Fingerprint:
        """Hash a row of the batch. With `is_rounded`, its readings count in float32, as in format version 1."""
        inputs = dict.fromkeys(self.sensors, MISSING_READING)
        for name, array in sample.inputs.items():
            inputs[name] = _hash_in_float32(name, array) if is_rounded else hash_values(name, array)
        labels = {name: hash_label(sample.labels.get(name), self.class_names.get(name)) for name in self.label_sizes}
        return Fingerprint(inputs, labels)
