"""The heads for rows that have only some of a node's sensors.

A task's linear head is fitted on the fusion of all sensors, and fits the fusion of fewer badly. So each subset gets a
correction of that head, and its own weight of the code head. A task ignores a sensor on which it has not trained.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import replace
from itertools import combinations

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from sheafmesh.model import heads
from sheafmesh.model.code_head import estimate_weight
from sheafmesh.model.fusion import fuse_embeddings
from sheafmesh.model.kernel_head import SHARED
from sheafmesh.model.served_head import ServedHead
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import Task
from sheafmesh.tasks.features import TaskFeatures, scale_task_features

SUBSET_KEY_PREFIX = "subset/"  # In `ModelState.private`, followed by task/field and /sensor for each sensor.
UNTRAINED_KEY_PREFIX = "untrained/"  # Followed by task/sensor.
MIN_ROW_COUNT = 8  # For a sensor or a subset, or half of the task's rows if that is less.
MAX_ENUMERATED_SENSORS = 4  # With more, a subset has one sensor or all but one.


def list_trained_sensors(private: Mapping[str, FloatArray], task: str, sensors: Collection[str]) -> list[str]:
    """Return those of `sensors` whose readings affect the predictions of `task`."""
    return [sensor for sensor in sensors if f"{UNTRAINED_KEY_PREFIX}{task}/{sensor}" not in private]


def fit_subset_heads(
    task: Task,
    name: str,
    sensors: Sequence[str],
    served: ServedHead,
    features: TaskFeatures,
    labels: FloatArray,
    fusion: FloatArray,
) -> dict[str, FloatArray]:
    """Return the entries of `ModelState.private`. `labels` are those of the rows of `features`."""
    is_present, min_row_count = features.find_readings().numpy(), min(MIN_ROW_COUNT, len(labels) / 2)
    trained = np.flatnonzero(is_present.sum(axis=0) >= min(min_row_count, is_present.sum(axis=0).max())).tolist()
    untrained_sensors = (sensor for index, sensor in enumerate(sensors) if index not in trained)
    arrays = {f"{UNTRAINED_KEY_PREFIX}{name}/{sensor}": np.ones(1, np.float32) for sensor in untrained_sensors}
    sizes = range(1, len(trained)) if len(trained) <= MAX_ENUMERATED_SENSORS else (1, len(trained) - 1)
    for subset in (list(subset) for size in sizes for subset in combinations(trained, size)):
        names, rows = [sensors[index] for index in subset], np.flatnonzero(is_present[:, subset].all(axis=1))
        if len(rows) < min_row_count or (served.weights and set(served.kernels[SHARED].sensors) <= set(names)):
            continue
        embeddings = features.layers[:, subset, 0][torch.from_numpy(rows)]
        values = scale_task_features(task, fuse_embeddings(embeddings, None, torch.from_numpy(fusion[subset])))
        targets, prior_outputs = served.fit.targets[rows], values.numpy() @ served.coupled_head.T
        fit = heads.fit_ridge(values, torch.from_numpy(targets - prior_outputs), served.fit.ridge)
        fit = replace(fit, targets=targets, held_out_outputs=fit.held_out_outputs + prior_outputs)
        head = heads.calibrate_head(
            served.coupled_head + fit.head, task.calibrate_outputs(fit.held_out_outputs, labels[rows])
        )
        change = head - heads.calibrate_head(served.coupled_head, served.calibration)
        scales = np.abs(change).max(axis=1, keepdims=True).clip(min=1e-30)
        fields = {"head": (change / scales).astype(np.float16), "scales": scales}
        if served.code and served.code.sensor in names:
            weight = estimate_weight(fit, served.code.held_out_outputs[rows], len(subset) == 1)
            fields["weight"] = weight - served.code.model.weight
        arrays |= {f"{SUBSET_KEY_PREFIX}{name}/{field}/{'/'.join(names)}": array for field, array in fields.items()}
    return arrays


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
