"""Serves the local experts of `tasks/drift/experts.py`.

A row's weights are a softmax of its negative squared distances to the anchors. A changed anchor contributes its answer,
and any other the outputs of the heads. So does a row that is further from all anchors than `REACH`.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn import functional

from sheafmesh.data.held_out import Sequences
from sheafmesh.model.kernel_head import get_kernel_prefix
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import Calibration, Task
from sheafmesh.tasks.drift.experts import find_local_changes
from sheafmesh.tasks.features import TaskFeatures, compute_squared_distances

# Its anchors are sketches of readings, so it has the keys of a kernel head, and is erased with those.
EXPERTS = "experts"
# The distance of readings with up to this many values is meaningful. Larger ones are compared by their embeddings.
MAX_SMALL_READING_SIZE = 8
MIN_SENSOR_FRACTION = 0.9  # A sensor counts if this fraction of the rows has it, or if none is more frequent.
WIDTH_NEIGHBOR_RANK = 2  # The softmax's temperature is the anchors' median squared distance to this neighbour,
MIN_WIDTH = 1e-5  # and at least this. Like `REACH`, it is a squared distance over the variance of the points.
REACH = 0.25
# Stored anchors stay while they have moved by less than this squared distance, in temperatures, and their answers less.
MAX_ANCHOR_MOVEMENT, MAX_ANSWER_CHANGE = 0.1, 0.01
_EMBEDDING_LAYER, _READING_LAYER = 0, 2
# A module's anchors are padded to a multiple of this, so that a new sample rarely needs a new program.
_ANCHOR_BLOCK_SIZE = 64
_PADDING_LOGIT = -1e30


class ExpertTable(NamedTuple):
    """The anchors' `sequences`, and the fields of `LocalChanges`. It holds for any encoders.

    `rotation` has the first sequence and the shift of a suspected rotation.
    """

    sequences: Sequences
    is_changed: NDArray[np.bool_]
    answers: FloatArray
    rotation: tuple[int, int] | None


class _Points(NamedTuple):
    """The `rows` that have all of `sensor_indices`, and each sensor's layer, its scale and its scaled values."""

    rows: NDArray[np.intp]
    sensor_indices: list[int]
    layer_indices: list[int]
    scales: list[float]
    values: list[FloatArray]


def find_expert_table(
    task: Task, features: TaskFeatures, labels: FloatArray, sequences: Sequences
) -> ExpertTable | None:
    """Return None if the task has no experts, or no area has changed. The arrays have the rows of `features`."""
    if (experts := task.create_experts(labels)) is None:
        return None
    points, targets = _select_points(features), task.compute_targets(labels)
    is_complete = ~np.isnan(targets[points.rows]).any(axis=1)
    rows, values = points.rows[is_complete], np.hstack(points.values)[is_complete]
    sketches = features.layers.numpy()[rows][:, points.sensor_indices, _READING_LAYER]
    readings = sketches.reshape(len(rows), values.shape[1])
    if (changes := find_local_changes(experts, values, readings, targets[rows])) is None:
        return None
    suspected = changes.suspected_rotation
    rotation = suspected and (int(sequences[rows[suspected.first_row]]), suspected.shift)
    return ExpertTable(sequences[rows[changes.anchors]], changes.is_changed, changes.answers, rotation)


class EncodedExperts(NamedTuple):
    """The entries of `ModelState.private` for `table`, and the `sequences` of the anchors that they have."""

    table: ExpertTable
    sequences: Sequences
    arrays: dict[str, FloatArray]

    def approximates(self, later: "EncodedExperts") -> bool:
        """Return whether these arrays may serve in place of `later`. An eviction changes the size of all of them."""
        if self.table is not later.table or self.arrays.keys() != later.arrays.keys():
            return False
        if not np.isin(later.sequences, self.sequences).all():
            return False
        rows, squared_distance = self.sequences.searchsorted(later.sequences), 0.0
        for key, array in self.arrays.items():
            if key.endswith("/answers") and not np.allclose(array[rows], later.arrays[key], atol=MAX_ANSWER_CHANGE):
                return False
            if "/anchors/" in key:
                layer_key = key.replace("/anchors/", "/layer/")
                (layer, scale), (later_layer, later_scale) = self.arrays[layer_key], later.arrays[layer_key]
                if layer != later_layer or bool(scale) != bool(later_scale):
                    return False
                changes = later.arrays[key] * (scale / (later_scale or 1)) - array[rows]
                squared_distance += float(np.square(changes).sum(axis=1).mean())
        return squared_distance < MAX_ANCHOR_MOVEMENT


def encode_expert_head(
    name: str,
    sensors: Sequence[str],
    table: ExpertTable,
    features: TaskFeatures,
    sequences: Sequences,
    calibration: Calibration,
    previous: EncodedExperts | None = None,
) -> EncodedExperts:
    """Encode the anchors among `sequences`, the rows of `features`, or return `previous` if that approximates them."""
    points = _select_points(features)
    anchor_sequences, anchors, rows = np.intersect1d(table.sequences, sequences[points.rows], return_indices=True)
    if len(anchors) <= WIDTH_NEIGHBOR_RANK or not (is_changed := table.is_changed[anchors]).any():
        return EncodedExperts(table, anchor_sequences, {})
    joined = np.hstack(points.values)[rows]
    distances = compute_squared_distances(joined - joined.mean(axis=0), joined - joined.mean(axis=0))
    width = max(float(np.median(np.sort(distances, axis=1)[:, WIDTH_NEIGHBOR_RANK])), MIN_WIDTH)
    answers = calibration.scale * table.answers[anchors] + calibration.offset
    arrays = {
        "answers": is_changed[:, None] * np.column_stack([answers, is_changed]),
        "reach": np.array([max(REACH / width, 2 * WIDTH_NEIGHBOR_RANK)]),
    }
    for index, layer, scale, values in zip(*points[1:], strict=True):
        arrays[f"layer/{sensors[index]}"] = np.array([layer, scale / np.sqrt(width)])
        arrays[f"anchors/{sensors[index]}"] = values[rows] / np.sqrt(width)
    arrays = {get_kernel_prefix(name, EXPERTS) + key: array.astype(np.float32) for key, array in arrays.items()}
    encoded = EncodedExperts(table, anchor_sequences, arrays)
    return previous if previous and previous.approximates(encoded) else encoded


def _select_points(features: TaskFeatures) -> _Points:
    """Scale each sensor's values to the same variance, with a total of 1."""
    is_present = features.find_readings().numpy()
    frequencies = is_present.mean(axis=0)
    is_used = frequencies >= MIN_SENSOR_FRACTION
    sensor_indices = np.flatnonzero(is_used).tolist() if is_used.any() else [int(frequencies.argmax())]
    points = _Points(np.flatnonzero(is_present[:, sensor_indices].all(axis=1)), sensor_indices, [], [], [])
    for index in sensor_indices:
        layers = features.layers[:, index].numpy()[is_present[:, index]]
        reading_size = np.count_nonzero(layers[:, _READING_LAYER].any(axis=0))
        layer = _READING_LAYER if 0 < reading_size <= MAX_SMALL_READING_SIZE else _EMBEDDING_LAYER
        variance = float(layers[:, layer].var(axis=0).sum())
        points.layer_indices.append(layer)
        points.scales.append((len(sensor_indices) * variance) ** -0.5 if variance > 1e-10 else 0.0)
        points.values.append(features.layers[:, index, layer].numpy()[points.rows] * np.float32(points.scales[-1]))
    return points


class ExpertHead(nn.Module):
    """Applies the result of `encode_expert_head` for the task `name`, if it `is_fitted` for any of `sensors`."""

    answers: Tensor  # (anchors, outputs + 1). The last column is 1 for a changed anchor.
    biases: Tensor
    doubled_anchors: Tensor  # (sensors, size, anchors)
    squared_norms: Tensor
    scales: Tensor

    def __init__(self, name: str, sensors: Sequence[str], private: Mapping[str, FloatArray]) -> None:
        super().__init__()
        prefix = get_kernel_prefix(name, EXPERTS)
        own_sensors = [sensor for sensor in sensors if f"{prefix}anchors/{sensor}" in private]
        self.is_fitted = bool(own_sensors)
        if not own_sensors:
            return
        layers = np.stack([private[f"{prefix}layer/{sensor}"] for sensor in own_sensors])
        self._indices = [(sensors.index(sensor), int(row[0])) for sensor, row in zip(own_sensors, layers, strict=True)]
        anchors = torch.tensor(np.stack([private[f"{prefix}anchors/{sensor}"] for sensor in own_sensors])).double()
        anchor_count = anchors.shape[1]
        padding = -anchor_count % _ANCHOR_BLOCK_SIZE
        self.register_buffer("scales", torch.tensor(layers[:, 1, None, None]).double())
        self.register_buffer("doubled_anchors", functional.pad(2 * anchors.mT, (0, padding)))
        self.register_buffer("squared_norms", functional.pad(anchors.square().sum(dim=2), (0, padding))[:, None])
        # One more anchor is unchanged, and at the distance `reach` from every row.
        self.register_buffer(
            "answers", functional.pad(torch.tensor(private[f"{prefix}answers"]), (0, 0, 0, padding + 1))
        )
        biases = np.concatenate([np.zeros(anchor_count), np.full(padding, _PADDING_LOGIT), -private[f"{prefix}reach"]])
        self.register_buffer("biases", torch.tensor(biases).float())

    def forward(self, outputs: Tensor, layers: Tensor, is_present: Tensor | None) -> Tensor:
        """Take the other heads' `outputs`, and the layers and the presence of the model's `sensors`."""
        if not self.is_fitted:
            return outputs
        rows = torch.stack([layers[:, sensor, layer] for sensor, layer in self._indices]).double() * self.scales
        distances = (rows * rows).sum(dim=2, keepdim=True) + self.squared_norms - torch.bmm(rows, self.doubled_anchors)
        distances, has_sensor = distances.float(), None
        if is_present is not None:
            has_sensor = torch.stack([is_present[:, sensor] for sensor, _ in self._indices])[..., None]
            distances = distances.where(has_sensor, 0)
        weights = (self.biases - functional.pad(distances.sum(dim=0), (0, 1))).softmax(dim=1)
        sums = weights @ self.answers
        corrected = outputs * (1 - sums[:, -1:]) + sums[:, :-1]
        return corrected if has_sensor is None else corrected.where(has_sensor.any(dim=0), outputs)
