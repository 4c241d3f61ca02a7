"""Gives the classes of labels from before format version 6 their ids. No sample is rewritten for it.

Those versions stored a label as a vector, and version 5 recorded a `ClassList` for each size of vector. A class's id is
the name or the index that it had at the node's upgrade, so the definition that the fleet ran then needs no `class_ids`.
A removed class has its last name. `earlier_classes.py` has the records that relate an older list to those names.
"""

import sqlite3
from collections.abc import Hashable, Mapping, Sequence
from functools import cache, partial
from typing import TypeVar

import msgspec
import numpy as np

from sheafmesh.config import NodeConfig, TaskDefinition
from sheafmesh.config.classes import INDEX_ID_PREFIX, list_class_ids, list_class_names, list_index_ids
from sheafmesh.migrations.earlier_classes import ClassList, EarlierClasses, read_earlier_classes
from sheafmesh.storage import schema
from sheafmesh.storage.label_codec import name_classes
from sheafmesh.storage.sample_encoding import StoredArray, StoredLabel, decode_sample

KeyT = TypeVar("KeyT", bound=Hashable)
_IdsBySize = dict[int, tuple[str, ...]]


class _OldManifest(msgspec.Struct):
    class_key_id: int = 0
    class_lists: dict[str, list[ClassList]] = {}
    # For an interrupted reordering: the earlier index of each value, or -1, for the samples after `permuted_sequence`.
    pending_permutations: dict[str, list[int]] = {}
    permuted_sequence: int = 0
    unrelated_class_version_counts: dict[str, int] = {}  # The published lists from before the task lost its names.


class _StoredDefinition(msgspec.Struct):
    tasks: dict[str, TaskDefinition]


def record_class_ids(
    config: NodeConfig, connection: sqlite3.Connection, manifest: schema.Manifest, version: int
) -> None:
    """Set `manifest.migrated_class_ids` for a database of format `version`."""
    old = msgspec.msgpack.decode(connection.execute("SELECT value FROM manifest").fetchone()[0], type=_OldManifest)
    _finish_permutations(connection, manifest, old)
    earlier, model_tasks = read_earlier_classes(config), _read_model_tasks(connection)
    model_names, model_ids = list_class_names(model_tasks), list_class_ids(model_tasks)
    for task in sorted({*old.class_lists, *model_ids, *earlier.configured_ids}):
        translator, configured_ids = _TaskTranslator(earlier, task), earlier.configured_ids.get(task, ())
        size = len(model_ids.get(task) or configured_ids)
        has_index_ids = any(class_id.startswith(INDEX_ID_PREFIX) for class_id in configured_ids)
        if class_lists := old.class_lists.get(task):
            ids_by_size = translator.translate_new_sizes() | translator.translate_lists(class_lists, old.class_key_id)
        elif task in model_names:
            ids_by_size = translator.translate_names(model_names[task])
        else:
            # Versions before 5 recorded names only with a model, so without one the configuration has the only ones.
            had_no_names = version == 5 or task in model_ids or has_index_ids
            ids_by_size = {size: list_index_ids(size) if had_no_names else configured_ids}
            ids_by_size |= translator.translate_indices(old.unrelated_class_version_counts.get(task, 0))
        manifest.migrated_class_ids[task] = ids_by_size


class RecordLabelConverter:
    """Converts the labels of the version 5 records in a node's corrections file. It reads no file before the first."""

    def __init__(self, config: NodeConfig) -> None:
        self._read_classes = cache(partial(read_earlier_classes, config))
        self._find_ids = cache(self._compute_ids)

    def convert_labels(
        self, labels: Mapping[str, StoredArray], classes: Mapping[str, ClassList], class_key_id: int
    ) -> dict[str, StoredLabel]:
        """Return the `labels` of a record that has `classes` and `class_key_id`."""
        converted: dict[str, StoredLabel] = {}
        for task, label in labels.items():
            ids = self._find_ids(task, label.shape[0], classes.get(task), class_key_id)
            converted[task] = name_classes(label, ids) if ids else label
        return converted

    def _compute_ids(self, task: str, size: int, class_list: ClassList | None, class_key_id: int) -> tuple[str, ...]:
        """Return no ids for a task without classes."""
        earlier = self._read_classes()
        translator = _TaskTranslator(earlier, task)
        if class_list:
            return translator.translate_lists([class_list], class_key_id)[size]
        if ids := translator.translate_indices().get(size):
            return ids
        return list_index_ids(size) if len(earlier.configured_ids.get(task, ())) == size else ()


class _TaskTranslator:
    """Finds the ids of one task's earlier labels, by their size."""

    def __init__(self, earlier: EarlierClasses, task: str) -> None:
        self._history = earlier.histories.get(task, ())
        self._latest_key_id = earlier.latest.class_key_id
        self._latest_lists = earlier.latest.class_lists.get(task, [])
        configured_ids = earlier.configured_ids.get(task, ())
        self._index_count = len(configured_ids) if configured_ids == list_index_ids(len(configured_ids)) else 0
        if configured_ids and not self._index_count:
            self._latest_lists = _append_configured_list(self._latest_lists, configured_ids)

    def translate_lists(self, class_lists: Sequence[ClassList], class_key_id: int) -> _IdsBySize:
        """Return the ids of the `class_lists` of a store with `class_key_id`."""
        later_lists = self._latest_lists if class_key_id == self._latest_key_id else []
        newest_first = [*reversed(later_lists), *reversed(class_lists)]
        published_keys, published_ids = {item.names: item.keys for item in self._history}, self._assign_published_ids()
        ids_by_key: dict[str, str] = {}
        indexed_list = next((item for item in newest_first if len(item.keys) == self._index_count), None)
        if indexed_list and indexed_list.names not in published_keys:  # A task that lost its names kept their order.
            ids_by_key = dict(zip(indexed_list.keys, list_index_ids(self._index_count), strict=True))
        for item in newest_first:
            ids = [published_ids[key] for key in published_keys.get(item.names, ())] or item.names
            _assign_ids(ids_by_key, item.keys, ids)
        return {len(item.keys): tuple(ids_by_key[key] for key in item.keys) for item in class_lists}

    def translate_names(self, names: tuple[str, ...]) -> _IdsBySize:
        """Return the ids of labels whose classes had `names`, and no keys."""
        keys = tuple(map(str, range(len(names))))
        return self.translate_lists([ClassList(names, keys, keys)], class_key_id=-1)

    def translate_indices(self, unrelated_count: int = 0) -> _IdsBySize:
        """Return the ids of labels without a list, which took the first names that the task was given, if any."""
        first_list = next((item for item in self._history[unrelated_count:] if not item.is_canary), None)
        return self.translate_new_sizes() | (self.translate_names(first_list.names) if first_list else {})

    def translate_new_sizes(self) -> _IdsBySize:
        """Return the ids of labels of a size without a list, which took the node's first later list of that size."""
        first_lists = [ClassList(("",) * len(item.keys), item.first_keys, ()) for item in reversed(self._latest_lists)]
        return self.translate_lists(first_lists, self._latest_key_id)

    def _assign_published_ids(self) -> dict[int, str]:
        """Return the id of each published key. The names of the last stable list take precedence."""
        stable_lists = [item for item in self._history if not item.is_canary]
        ids_by_key: dict[int, str] = {}
        for item in stable_lists:
            if len(item.keys) == self._index_count:  # The indices had the order of the last such list.
                ids_by_key = dict(zip(item.keys, list_index_ids(self._index_count), strict=True))
        for item in (*stable_lists[-1:], *reversed(self._history)):
            _assign_ids(ids_by_key, item.keys, item.names)
        return ids_by_key


def _append_configured_list(header_lists: Sequence[ClassList], names: tuple[str, ...]) -> list[ClassList]:
    """Version 5 rewrote the header only for a new name. Return no lists if a full disk has prevented even that."""
    keys_by_name = {name: key for item in header_lists for name, key in zip(item.names, item.keys, strict=True)}
    keys = tuple(keys_by_name[name] for name in names if name in keys_by_name)
    return [*header_lists, ClassList(names, keys, keys)] if len(set(keys)) == len(names) else []


def _assign_ids(ids_by_key: dict[KeyT, str], keys: Sequence[KeyT], ids: Sequence[str]) -> None:
    """Give those of `keys` their `ids` that have none. A removed class must not get the id of one with its name."""
    used_ids = set(ids_by_key.values())
    for key, class_id in zip(keys, ids, strict=True):
        ids_by_key.setdefault(key, f"{class_id}~{key}" if class_id in used_ids or not class_id else class_id)


def _read_model_tasks(connection: sqlite3.Connection) -> dict[str, TaskDefinition]:
    """Return the tasks of the last commit's model."""
    row = connection.execute("SELECT key, checksum, value FROM records WHERE key = 'definition'").fetchone()
    return msgspec.msgpack.decode(schema.verify_row("records", *row), type=_StoredDefinition).tasks if row else {}


def _finish_permutations(connection: sqlite3.Connection, manifest: schema.Manifest, old: _OldManifest) -> None:
    """Complete a reordering of labels that a crash or a full disk has interrupted."""
    if not old.pending_permutations:
        return
    query = f"SELECT rowid FROM samples WHERE rowid > ? AND {schema.IS_STORED}"
    for (sequence,) in connection.execute(query, (old.permuted_sequence,)).fetchall():
        sample_id, old_value = schema.load_sample_row(connection, sequence)
        sample = decode_sample(old_value)
        for task, indices in old.pending_permutations.items():
            label = sample.labels.get(task)
            if label and label.shape == (len(indices) - indices.count(-1),):
                values = np.append(label.decode_values(), np.float32(0))[indices]
                sample.labels[task] = StoredArray(values.shape, values.tobytes())
        value = msgspec.msgpack.encode(sample)
        checksum = schema.compute_checksum(sample_id, value)
        connection.execute("UPDATE samples SET checksum = ?, value = ? WHERE rowid = ?", (checksum, value, sequence))
        manifest.sample_bytes += len(value) - len(old_value)
