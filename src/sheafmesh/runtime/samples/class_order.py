"""Ensures that a client, an export and a node mean the same by a label: its classes, and its unit."""

import json
import zipfile
import zlib
from collections.abc import Iterable, Mapping, Sequence
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.storage.fingerprints import ClassNames, get_class_names, hash_values
from sheafmesh.storage.types import ClassList
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.beam.task import BeamTask
from sheafmesh.tasks.classification import ClassificationTask
from sheafmesh.tasks.labels import parse_number

# In an export's ZIP comment, so that every member is still an array with one row per sample.
_COMMENT_PREFIX = "sheafmesh classes of "
_HASH_PREFIX = "\0"  # Of a class name of which only the hash is known.
# Of an item of `class_order` that names no task, so that a node of an earlier release ignores it.
_CONVERSION_SUFFIX = "/conversion"


def encode_class_order(
    config: NodeConfig | None,
    arrays: Mapping[str, NDArray[Any]],
    is_converted: bool = False,
    max_class_count: int | None = None,
) -> dict[str, str]:
    """Return the query parameter `class_order`, if `arrays` has numeric labels of a task with class names.

    With `is_converted`, the tasks of `config` have converted the labels, and the parameter also identifies how.
    It describes only the first `max_class_count` classes of each task.
    """
    items = [
        _describe_classes(task, names[:max_class_count])
        for task, names in (get_class_names(config) if config else {}).items()
        if names and task in arrays and not _has_only_names(arrays[task], names)
    ]
    if config and is_converted:
        items += [_describe_conversion(config, task) for task in config.tasks if task in arrays]
    return {"class_order": ",".join(items)} if items else {}


def _has_only_names(labels: NDArray[Any], names: Sequence[str]) -> bool:
    """Return whether `labels` are text, of which a node reads none as a class index."""
    if labels.dtype.kind not in "US":
        return False
    items = np.unique(labels).tolist()
    texts = {(item.decode(errors="replace") if isinstance(item, bytes) else item).strip().casefold() for item in items}
    return not any((value := parse_number(text)) is not None and value >= 0 for text in texts.difference(names))


def check_class_order(config: NodeConfig, class_order: str) -> dict[str, int]:
    """Raise `InputError` unless the client's classes are the first of the node's, and it converts labels alike.

    Return the client's number of classes, for each task in `class_order`.
    """
    items, class_counts = {item.partition(":")[0]: item for item in class_order.split(",")}, {}
    for task, names in get_class_names(config).items():
        if not names or task not in items:
            continue
        counts = (count for count in range(len(names), 0, -1) if _describe_classes(task, names[:count]) == items[task])
        class_counts[task] = next(counts, 0)
        if not class_counts[task]:
            raise InputError(
                f"{task}: the node runs with the classes {list(names)!s:.200}, but the client has others; "
                "restart whichever has the earlier fleet.toml"
            )
    for task in config.tasks:
        if (item := items.get(task + _CONVERSION_SUFFIX)) and item != _describe_conversion(config, task):
            raise InputError(
                f"{task}: the node runs with the arguments {config.fleet.tasks[task].arguments!s:.200}, but the client "
                "has converted the labels with another definition; give it the fleet.toml that the node runs"
            )
    return class_counts


def pad_probabilities(
    config: NodeConfig, name: str, labels: NDArray[Any], class_counts: Mapping[str, int]
) -> NDArray[Any]:
    """Return the array `name` with the probability 0 for each class beyond the client's `class_counts`."""
    count = class_counts.get(name, 0)
    if count < 2 or labels.shape[1:] != (count,) or labels.dtype.kind not in "biuf":  # One column has indices.
        return labels
    zeros = np.where(np.isnan(labels[:, :1]), labels[:, :1], False)  # A missing label stays missing.
    return np.hstack([labels, zeros.repeat(len(get_class_names(config)[name]) - count, axis=1)])


def encode_class_comment(
    config: NodeConfig, label_sizes: Mapping[str, int], class_lists: Mapping[str, Sequence[ClassList]]
) -> bytes:
    """Return the comment of an `.npz` archive, with the classes that the columns of its labels stand for."""
    class_names = dict(get_class_names(config))
    for name, size in label_sizes.items():
        if len(class_names.get(name, ())) not in (0, size):  # Unknown classes get an empty name.
            lists = class_lists.get(name, ())
            latest_names = {key: text for item in lists for key, text in zip(item.keys, item.names, strict=True)}
            stored_names = (tuple(latest_names[key] for key in item.keys) for item in lists if len(item.keys) == size)
            class_names[name] = next(stored_names, ("",) * size)
    lines = [f"{_COMMENT_PREFIX}{task}:{','.join(_hash_names(names))}" for task, names in class_names.items() if names]
    return "\n".join(lines).encode()


def apply_class_order(
    archive_file: IO[bytes], arrays: Mapping[str, NDArray[Any]], class_names: ClassNames
) -> dict[str, NDArray[Any]]:
    """Return the `arrays` of an archive, with the labels of `encode_class_comment` in the order of `class_names`."""
    comment_hashes, arrays = _read_class_comment(archive_file), dict(arrays)
    for task in class_names.keys() & arrays.keys():
        old_hashes, new_hashes = comment_hashes.get(task, [""]), _hash_names(class_names[task])
        labels = arrays[task]
        if old_hashes == [""] or not new_hashes or labels.shape[1:] != (len(old_hashes),) or labels.dtype.kind != "f":
            continue
        old_indices = {name_hash: index for index, name_hash in enumerate(old_hashes)}
        unknown_indices = sorted(set(range(len(old_hashes))).difference(map(old_indices.get, new_hashes)))
        if len(cells := np.argwhere(labels[:, unknown_indices] > 0)):
            raise InputError(
                f"{task}: row {cells[0, 0]}: class {unknown_indices[cells[0, 1]]} of the export is none of "
                f"{list(class_names[task])!s:.200}; if it was only renamed, save the arrays again with numpy.savez"
            )
        padded = np.c_[labels, 0 * labels[:, :1]]  # An added class has the probability 0, unless the label is missing.
        arrays[task] = padded[:, [old_indices.get(item, -1) for item in new_hashes]]
    return arrays


def read_class_lists(archive_file: IO[bytes]) -> dict[str, ClassList]:
    """Return the classes of an archive's labels, in the form that `encode_class_comment` writes unchanged."""
    return {task: _build_hashed_list(hashes) for task, hashes in _read_class_comment(archive_file).items()}


def build_class_list(names: Sequence[str]) -> ClassList:
    """Return the classes `names` with the keys of `read_class_lists`."""
    return _build_hashed_list(_hash_names(names))


def _build_hashed_list(name_hashes: Sequence[str]) -> ClassList:
    keys = tuple(str(int(item, 16)) for item in name_hashes)
    return ClassList(tuple(_HASH_PREFIX + item for item in name_hashes), keys, keys)


def _read_class_comment(archive_file: IO[bytes]) -> dict[str, list[str]]:
    with zipfile.ZipFile(archive_file) as archive:
        lines = (line.partition(":") for line in archive.comment.decode(errors="replace").splitlines())
    return {
        key.removeprefix(_COMMENT_PREFIX): hashes.split(",")
        for key, _, hashes in lines
        if key.startswith(_COMMENT_PREFIX)
    }


def _describe_conversion(config: NodeConfig, name: str) -> str:
    task, definition = get_tasks(config)[name], config.fleet.tasks[name]
    values: object = definition.factory or name, definition.arguments
    if isinstance(task, BeamTask | ClassificationTask) and ":" not in (definition.factory or name):
        values = task.power_unit if isinstance(task, BeamTask) else None  # No other argument affects a label.
    return f"{name}{_CONVERSION_SUFFIX}:{hash_values(json.dumps(values, sort_keys=True, default=str))}"


def _describe_classes(task: str, names: tuple[str, ...]) -> str:
    return f"{task}:{len(names)}:{hash_values(names)}"


def _hash_names(names: Iterable[str]) -> list[str]:
    return [
        name.removeprefix(_HASH_PREFIX)
        if name.startswith(_HASH_PREFIX)
        else f"{zlib.crc32(name.casefold().encode()):x}"
        for name in names
    ]
