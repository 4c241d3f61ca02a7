"""Ensures that a client and a node mean the same by a label: its classes, and its unit."""

import json
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.config.classes import list_class_names
from sheafmesh.storage.fingerprints import hash_values
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.beam.forecast import BeamForecastTask
from sheafmesh.tasks.beam.task import BeamTask
from sheafmesh.tasks.classification import ClassificationTask
from sheafmesh.tasks.labels import parse_number

# Follows the task's name in the item of `class_order` that identifies how its labels were converted.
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
        for task, names in (list_class_names(config.fleet.tasks) if config else {}).items()
        if task in arrays and not _has_only_names(arrays[task], names)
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
    for task, names in list_class_names(config.fleet.tasks).items():
        if task not in items:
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
    return np.hstack([labels, zeros.repeat(len(list_class_names(config.fleet.tasks)[name]) - count, axis=1)])


def _describe_conversion(config: NodeConfig, name: str) -> str:
    task, definition = get_tasks(config)[name], config.fleet.tasks[name]
    values: object = definition.factory or name, definition.arguments
    if isinstance(task, BeamTask | ClassificationTask) and ":" not in (definition.factory or name):
        values = task.power_unit if isinstance(task, BeamTask) else None  # No other argument affects a label.
        if isinstance(task, BeamForecastTask):
            values = values, task.horizons_seconds
    return f"{name}{_CONVERSION_SUFFIX}:{hash_values(json.dumps(values, sort_keys=True, default=str))}"


def _describe_classes(task: str, names: tuple[str, ...]) -> str:
    return f"{task}:{len(names)}:{hash_values(names)}"
