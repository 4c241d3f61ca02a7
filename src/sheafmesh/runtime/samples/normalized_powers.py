"""Distinguishes stored beam labels, which are linear with a maximum of 1, from powers in the task's `power_unit`.

The boolean array `TASK:is_normalized` marks the rows of stored labels in an export or a request. It is an array, and
not metadata, so that it survives a script that selects rows with NumPy.
"""

from collections.abc import Mapping
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.beam.forecast import BeamForecastTask
from sheafmesh.tasks.beam.task import BeamTask
from sheafmesh.tasks.labels import check_values, convert_to_matrix

NORMALIZED_SUFFIX = ":is_normalized"


def list_beam_tasks(config: NodeConfig) -> dict[str, BeamTask]:
    """Return the node's built-in beam tasks by name."""
    return {name: task for name, task in get_tasks(config).items() if isinstance(task, BeamTask)}


def mark_normalized_labels(
    config: NodeConfig, labels: Mapping[str, FloatArray], only_decibels: bool = False
) -> dict[str, NDArray[Any]]:
    """Return the stored `labels` with their markers. With `only_decibels`, a task gets one only if it needs one."""
    markers = {
        name + NORMALIZED_SUFFIX: np.ones(len(labels[name]), np.bool_)
        for name, task in list_beam_tasks(config).items()
        if name in labels and (task.power_unit == "db" or not only_decibels)
    }
    return {**labels, **markers}


def convert_beam_labels(name: str, task: BeamTask, array: NDArray[Any], marker: NDArray[Any] | None) -> FloatArray:
    """Return `task.convert_labels(array)`, but take the rows that `marker` selects as stored labels."""
    if isinstance(task, BeamForecastTask):
        return _convert_forecast_labels(name, task, array, marker)
    if task.power_unit != "db" or array.shape[1:] != (task.beam_count,):
        return task.convert_labels(array)
    values = convert_to_matrix(array, task.beam_count, allow_infinite=True)
    minima, maxima = np.fmin.reduce(values, axis=1), np.fmax.reduce(values, axis=1)
    is_labelled = ~np.isnan(maxima)
    is_normalized = (maxima == 1) & (minima >= 0)
    if marker is None:
        if (is_ambiguous := is_normalized & (minima < 1)).any():
            raise ValueError(
                f'row {is_ambiguous.argmax()}: power_unit is "db", but the row has a maximum of 1 and no negative '
                "value, like the linear labels of an export or of a client before 0.5.0; upgrade such a client, or add "
                f"the boolean array {name}{NORMALIZED_SUFFIX}, with true for linear rows and false for rows in dB. "
                "Adding a constant to a row in dB also decides it, and gives the same label"
            )
        return task.convert_labels(array)
    _check_marker(name, marker)
    expected = f"linear powers with a maximum of 1; for powers in dB, set {name}{NORMALIZED_SUFFIX} to false"
    check_values(maxima, marker & is_labelled & ~is_normalized, expected)
    linear = replace(task, power_unit="linear").convert_labels(np.where(marker[:, None], values, np.nan))
    return np.where(marker[:, None], linear, task.convert_labels(values))


def _convert_forecast_labels(
    name: str, task: BeamForecastTask, array: NDArray[Any], marker: NDArray[Any] | None
) -> FloatArray:
    """Its own stored labels have a size of their own. Those of a plain task, from an earlier export, have no peak."""
    if marker is None or task.power_unit != "db" or array.shape[1:] == (task.label_size,):
        return task.convert_labels(array)
    _check_marker(name, marker)
    labels = task.convert_labels(array)
    if marker.any():
        is_marked = marker.reshape(-1, *[1] * (array.ndim - 1))
        linear = replace(task, power_unit="linear").convert_labels(np.where(is_marked, array, np.nan))
        labels[marker] = linear[marker]
    return labels


def _check_marker(name: str, marker: NDArray[Any]) -> None:
    if marker.dtype != bool or marker.ndim != 1:
        raise ValueError(f"{name}{NORMALIZED_SUFFIX}: got {marker.dtype} of shape {marker.shape}, expected booleans")
