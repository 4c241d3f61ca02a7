"""The heads for rows that have only some of a node's sensors.

A task's linear head is fitted on the fusion of all sensors, and fits the fusion of fewer badly. So each subset gets a
correction of that head, and its own weight of the code head. A task ignores a sensor on which it has not trained.
A fallback sensor has only rows that are older than the task's head, or `sensor_choice.py` has excluded it. It answers a
row that has no fused sensor, or only those that it outranks.
A node with many sensors has heads for only some subsets, of which a row uses the best.
"""

from collections.abc import Collection, Mapping, Sequence

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn import functional

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import Task
from sheafmesh.tasks.features import scale_task_features

SUBSET_KEY_PREFIX = "subset/"  # In `ModelState.private`, followed by task/field and /sensor for each sensor.
UNTRAINED_KEY_PREFIX = "untrained/"  # Followed by task/sensor.
FALLBACK_KEY_PREFIX = "fallback/"  # Followed by task/sensor: its priority.
OUTRANKED_KEY_PREFIX = "outranked/"  # Followed by task/fallback sensor/fused sensor.


def has_subset_heads(private: Mapping[str, FloatArray]) -> bool:
    """Return whether `private` was also fitted for rows that lack a sensor. Releases before 0.4.0 did not do that."""
    return any(key.startswith((SUBSET_KEY_PREFIX, UNTRAINED_KEY_PREFIX)) for key in private)


def list_trained_sensors(private: Mapping[str, FloatArray], task: str, sensors: Collection[str]) -> list[str]:
    """Return those of `sensors` whose readings affect the predictions of `task`."""
    return [sensor for sensor in sensors if f"{UNTRAINED_KEY_PREFIX}{task}/{sensor}" not in private]


def list_sensor_priorities(private: Mapping[str, FloatArray], task: str, sensors: Sequence[str]) -> list[float]:
    """Return 1 for a fused sensor, 0 for an untrained one, and a value between them for a fallback sensor."""
    trained = list_trained_sensors(private, task, sensors)
    priorities = (private.get(f"{FALLBACK_KEY_PREFIX}{task}/{sensor}", [sensor in trained]) for sensor in sensors)
    return [float(priority[0]) for priority in priorities]


def encode_outranked_sensors(
    task: str, sensors: Sequence[str], is_outranked: NDArray[np.bool_]
) -> dict[str, FloatArray]:
    """Return the entries of `ModelState.private` for a result of `find_outranked_sensors`."""
    pairs = ((sensors[own], sensors[other]) for own, other in np.argwhere(is_outranked))
    return {f"{OUTRANKED_KEY_PREFIX}{task}/{own}/{other}": np.ones(1, np.float32) for own, other in pairs}


def select_used_sensors(priorities: Tensor, is_present: Tensor | None) -> Tensor:
    """Return which of each row's present sensors have its highest positive value of `priorities` (1, sensors)."""
    priorities = priorities if is_present is None else priorities.where(is_present, 0)
    return (priorities > 0) & (priorities >= priorities.amax(dim=1, keepdim=True))


class PriorityRaiser(nn.Module):
    """Ranks a fallback sensor of the task `name` first in the rows whose fused sensors it all outranks."""

    is_raisable: Tensor
    is_preferred: Tensor  # Whether each fused sensor is preferred to each other sensor, (other, fused).

    def __init__(self, name: str, sensors: Sequence[str], private: Mapping[str, FloatArray]) -> None:
        super().__init__()
        flags = [[f"{OUTRANKED_KEY_PREFIX}{name}/{own}/{other}" in private for other in sensors] for own in sensors]
        self._is_needed = any(map(any, flags))
        if self._is_needed:
            is_fused = torch.tensor(list_sensor_priorities(private, name, sensors)) == 1
            self.register_buffer("is_raisable", torch.tensor(flags).any(dim=1))
            self.register_buffer("is_preferred", is_fused & ~torch.tensor(flags))

    def forward(self, priorities: Tensor, is_present: Tensor | None) -> Tensor:
        """Return `priorities` (1, sensors) for each row of `is_present`."""
        if not self._is_needed:
            return priorities
        is_preferred = self.is_preferred[None] if is_present is None else is_present[:, None] & self.is_preferred
        return priorities + (self.is_raisable & ~is_preferred.any(dim=2)).float()


class SubsetSelector(nn.Module):
    """Reduces a row's sensors to a subset that has a head. It `is_needed` if the task `name` lacks such heads."""

    patterns: Tensor  # By ascending error.

    def __init__(self, name: str, sensors: Sequence[str], private: Mapping[str, FloatArray]) -> None:
        super().__init__()
        prefix = f"{SUBSET_KEY_PREFIX}{name}/error/"
        keys = sorted((key for key in private if key.startswith(prefix)), key=lambda key: (float(private[key][0]), key))
        subsets = [set(key.removeprefix(prefix).split("/")) for key in keys]
        patterns = [[sensor in subset for sensor in sensors] for subset in subsets if subset <= set(sensors)]
        self.is_needed = bool(patterns)
        if patterns:
            self.register_buffer("patterns", torch.tensor(patterns))

    def forward(self, is_used: Tensor) -> Tensor:
        """Replace each row of `is_used` that has no head by its best subset with one, if there is any."""
        is_contained = (is_used[:, None] | ~self.patterns).all(dim=2)
        is_exact = (is_used[:, None] == self.patterns).all(dim=2).any(dim=1, keepdim=True)
        is_best = is_contained & (is_contained.int().cumsum(dim=1) == 1)
        best = (is_best[..., None] & self.patterns).any(dim=1)
        is_kept = is_exact | ~is_contained.any(dim=1, keepdim=True)
        return (is_used & is_kept) | (best & ~is_kept)


class SubsetHeads(nn.Module):
    """The stored corrections of the task `name` for the subsets of a model's `sensors`."""

    patterns: Tensor
    changes: Tensor
    weight_changes: Tensor

    def __init__(self, task: Task, name: str, sensors: Sequence[str], private: Mapping[str, FloatArray]) -> None:
        super().__init__()
        prefix = f"{SUBSET_KEY_PREFIX}{name}/"
        keys = [key.removeprefix(f"{prefix}head/") for key in sorted(private) if key.startswith(f"{prefix}head/")]
        keys = sorted((key for key in keys if set(key.split("/")) <= set(sensors)), key=len)
        changes = [private[f"{prefix}head/{key}"] * private[f"{prefix}scales/{key}"] for key in keys]
        weight_changes = [private.get(f"{prefix}weight/{key}", np.zeros(1, np.float32)) for key in keys]
        patterns = [[sensor in key.split("/") for sensor in sensors] for key in keys]
        self._subset_count, self._has_all_sensors = len(keys), bool(keys) and all(patterns[-1])
        if keys:
            self.register_buffer("patterns", torch.tensor(patterns))
            self.register_buffer("changes", scale_task_features(task, torch.from_numpy(np.concatenate(changes))))
            self.register_buffer("weight_changes", torch.from_numpy(np.stack(weight_changes)))

    def forward(self, outputs: Tensor, features: Tensor, is_present: Tensor | None) -> tuple[Tensor, Tensor | None]:
        """Return the corrected `outputs` of the linear head, and any change of the code head's weight."""
        if is_present is None and self._has_all_sensors:
            return outputs + functional.linear(features, self.changes[-outputs.shape[1] :]), self.weight_changes[-1]
        if is_present is None or not self._subset_count:
            return outputs, None
        is_match = (is_present[:, None] == self.patterns).all(dim=2).float()
        changes = functional.linear(features, self.changes).view(-1, self._subset_count, outputs.shape[1])
        return outputs + (is_match[..., None] * changes).sum(dim=1), is_match @ self.weight_changes
