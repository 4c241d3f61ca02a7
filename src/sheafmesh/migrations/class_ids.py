"""Gives the classes of labels from before format version 6 their ids. No sample is rewritten for it.

Those versions stored a label as a vector, and version 5 recorded a `ClassList` for each size of vector. Its renamings
were inferred, and a fleet with a manifest recorded them in a published history. A class's id is the last name that the
store or that history has for it, so the definition that the fleet ran before the upgrade needs no `class_ids`.
"""

import json
import sqlite3
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from sheafmesh.config import NodeConfig, TaskDefinition, convert_table, read_toml
from sheafmesh.config.classes import INDEX_ID_PREFIX, ClassIds, format_index_id, list_class_ids, list_class_names
from sheafmesh.config.overlay import get_overlay_path
from sheafmesh.storage import schema
from sheafmesh.storage.label_codec import name_classes
from sheafmesh.storage.sample_encoding import StoredArray, StoredLabel, decode_sample

# Version 5 wrote it beside `node.toml` and beside the applied manifest.
HISTORIES_FILENAME = "class-histories.toml"


class ClassList(NamedTuple):
    """The classes of a store's labels of one size. A class has the same key in all lists of one store."""

    names: tuple[str, ...]
    keys: tuple[str, ...]
    first_keys: tuple[str, ...]


class _PublishedList(NamedTuple):
    """A class has the same key in all published lists of its task."""

    names: tuple[str, ...]
    keys: tuple[int, ...]
    is_canary: bool


_History = tuple[_PublishedList, ...]  # Oldest first.


class _OldManifest(msgspec.Struct):
    class_lists: dict[str, list[ClassList]] = {}  # The last is the one that the node ran with.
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
    stored_tasks, histories = _read_stored_tasks(connection), _read_histories(config)
    stored_names, stored_ids = list_class_names(stored_tasks), list_class_ids(stored_tasks)
    configured_ids = list_class_ids(config.fleet.tasks)
    for task in sorted({*old.class_lists, *stored_ids, *configured_ids}):
        history, class_lists = histories.get(task, ()), old.class_lists.get(task)
        if not class_lists and task in stored_names:
            class_lists = [_build_class_list(stored_names[task])]
        # Version 5 gave labels without names the first stable list that was published after them.
        later_lists = history[old.unrelated_class_version_counts.get(task, 0) :]
        first_names = next((item.names for item in later_lists if not item.is_canary), None)
        if not class_lists and first_names:
            class_lists = [_build_class_list(first_names)]
        if class_lists:
            ids_by_size = _translate_lists(class_lists, history, configured_ids.get(task, ()))
        elif task in stored_ids or version == 5 or _has_index_ids(configured_ids[task]):
            size = len(stored_ids.get(task) or configured_ids[task])
            ids_by_size = {size: tuple(map(format_index_id, range(size)))}
        else:  # Nothing but the configuration says what the labels are.
            ids_by_size = {len(configured_ids[task]): tuple(ids[0] for ids in configured_ids[task])}
        manifest.migrated_class_ids[task] = ids_by_size


def convert_record_labels(
    config: NodeConfig, labels: Mapping[str, StoredArray], classes: Mapping[str, ClassList]
) -> dict[str, StoredLabel]:
    """Return the `labels` of a version 5 record of the corrections file, which have the record's `classes`."""
    converted: dict[str, StoredLabel] = dict(labels)
    configured_ids = list_class_ids(config.fleet.tasks)
    for task, label in labels.items():
        (size,) = label.shape
        if task in classes:
            history = _read_histories(config).get(task, ())
            ids = _translate_lists([classes[task]], history, configured_ids.get(task, ()))[size]
            converted[task] = name_classes(label, ids)
        elif task in configured_ids:
            converted[task] = name_classes(label, tuple(map(format_index_id, range(size))))
    return converted


def _build_class_list(names: tuple[str, ...]) -> ClassList:
    keys = tuple(map(str, range(len(names))))
    return ClassList(names, keys, keys)


def _has_index_ids(class_ids: ClassIds) -> bool:
    return any(class_id.startswith(INDEX_ID_PREFIX) for ids in class_ids for class_id in ids)


def _translate_lists(
    class_lists: Sequence[ClassList], history: _History, configured_ids: ClassIds
) -> dict[int, tuple[str, ...]]:
    """Return the ids of each list, by its size."""
    published_keys = {item.names: item.keys for item in history}
    published_ids = _assign_published_ids(history, configured_ids)
    ids_by_key: dict[str, str] = {}
    for item in reversed(class_lists):
        ids = [published_ids[key] for key in published_keys[item.names]] if item.names in published_keys else item.names
        for key, class_id in zip(item.keys, ids, strict=True):
            _assign_unique_id(ids_by_key, key, class_id)
    return {len(item.keys): tuple(ids_by_key[key] for key in item.keys) for item in class_lists}


def _assign_published_ids(history: _History, configured_ids: ClassIds) -> dict[int, str]:
    """Return the id of each published key. The names of the last stable list take precedence."""
    stable_lists = [item for item in history if not item.is_canary]
    ids_by_key: dict[str, str] = {}
    if configured_ids == tuple((format_index_id(index),) for index in range(len(configured_ids))):
        # Version 5 gave the indices of a task without names the order of the last stable list of their number.
        for item in [item for item in stable_lists if len(item.keys) == len(configured_ids)][-1:]:
            ids_by_key = {str(key): format_index_id(index) for index, key in enumerate(item.keys)}
    for item in (*stable_lists[-1:], *reversed(history)):
        for key, name in zip(item.keys, item.names, strict=True):
            _assign_unique_id(ids_by_key, str(key), name)
    return {int(key): class_id for key, class_id in ids_by_key.items()}


def _assign_unique_id(ids_by_key: dict[str, str], key: str, class_id: str) -> None:
    """Give `key` an id if it has none. A removed class must not get the id of a class that has taken its name."""
    if key not in ids_by_key:
        ids_by_key[key] = f"{class_id}~{key}" if class_id in ids_by_key.values() else class_id


def _read_stored_tasks(connection: sqlite3.Connection) -> dict[str, TaskDefinition]:
    """Return the tasks of the last commit's model."""
    row = connection.execute("SELECT key, checksum, value FROM records WHERE key = 'definition'").fetchone()
    return msgspec.msgpack.decode(schema.verify_row("records", *row), type=_StoredDefinition).tasks if row else {}


def _read_histories(config: NodeConfig) -> dict[str, _History]:
    """Return each task's longest published history among the node's files."""
    overlay_path = get_overlay_path(config.identity_file)
    directories = {overlay_path.parent, Path(config.identity_file).parent, Path(config.data_directory).parent}
    paths = sorted(directory / HISTORIES_FILENAME for directory in directories)
    tables = {path: read_toml(path) for path in paths if path.exists()}
    if overlay_path.exists():
        tables[overlay_path] = (json.loads(overlay_path.read_bytes()).get("applied") or {}).get("class_histories") or {}
    histories: dict[str, _History] = {}
    for path, table in tables.items():
        for task, history in convert_table(table, dict[str, _History], path).items():
            histories[task] = max(history, histories.get(task, ()), key=len)
    return histories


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
