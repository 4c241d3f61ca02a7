"""Inference from an immutable model. Any thread may call it, also while another trains."""

from collections.abc import Mapping

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from sheafmesh.config import FleetDefinition, NodeConfig
from sheafmesh.model.encoders import get_encoder
from sheafmesh.model.fusion import FUSION_KEY, fuse_embeddings, stack_embeddings
from sheafmesh.model.heads import convert_outputs, scale_features
from sheafmesh.model.state import ModelState
from sheafmesh.storage.types import FloatArray

# A larger value could overflow float32 in an encoder, and then spoil the gradient of every row of its batch.
MAX_READING_MAGNITUDE = 1e12


class Predictor:
    """Predicts from any non-empty subset of a node's sensors. An unusable reading counts as missing."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config

    def predict(self, model: ModelState, task: str, inputs: Mapping[str, FloatArray]) -> FloatArray:
        """Return (rows, beam_count) beam scores or (rows, 8) blockage probabilities for (rows, *input_shape) inputs.

        A row with no usable reading gets the head's bias. Raise `ValueError` for bad inputs or a task with no head.
        """
        if task not in self._config.tasks or task not in model.private:
            raise ValueError(f"task {task!r} has no trained head on this node")
        return _apply_head(model, task, self.compute_features(model, inputs))

    def predict_tasks(self, model: ModelState, inputs: Mapping[str, FloatArray]) -> dict[str, FloatArray]:
        """Return `predict` for every task that has a head, from one pass through the encoders."""
        tasks = [task for task in self._config.tasks if task in model.private]
        if not tasks:
            return {}
        features = self.compute_features(model, inputs)
        return {task: _apply_head(model, task, features) for task in tasks}

    def compute_features(self, model: ModelState, inputs: Mapping[str, FloatArray]) -> Tensor:
        """Return the fused features, (rows, embedding + 1)."""
        self._validate_inputs(inputs)
        fleet, sensors = self._config.fleet, self._config.sensors
        indices = [index for index, sensor in enumerate(sensors) if sensor in inputs]
        outputs = [encode_readings(fleet, sensors[i], model.encoders[sensors[i]], inputs[sensors[i]]) for i in indices]
        embeddings = stack_embeddings([torch.from_numpy(values) for values, _ in outputs])
        is_present = torch.from_numpy(np.stack([is_usable for _, is_usable in outputs], axis=1))
        return fuse_embeddings(embeddings, is_present, torch.from_numpy(model.private[FUSION_KEY][indices]))

    def _validate_inputs(self, inputs: Mapping[str, FloatArray]) -> None:
        if not inputs or not inputs.keys() <= set(self._config.sensors):
            raise ValueError(f"inputs must be a non-empty subset of {list(self._config.sensors)}, got {list(inputs)}")
        row_shape = next(iter(inputs.values())).shape[:1]
        for sensor, readings in inputs.items():
            expected_shape = (*row_shape, *self._config.fleet.encoders[sensor].input_shape)
            if readings.shape != expected_shape:
                raise ValueError(f"input {sensor!r} must have shape {expected_shape}, got {readings.shape}")


def encode_readings(
    fleet: FleetDefinition, sensor: str, weights: FloatArray, readings: FloatArray
) -> tuple[FloatArray, NDArray[np.bool_]]:
    """Return the encoder's (rows, embedding) outputs, and which rows are usable. The other rows' outputs are zero."""
    encoder = get_encoder(fleet, sensor)
    encoder.bind(weights)
    with torch.no_grad():
        outputs = encoder.module(torch.from_numpy(np.require(readings, np.float32, ["C", "W"]))).numpy()
    is_usable = find_usable_readings(readings) & find_finite_rows(outputs)
    return np.where(is_usable[:, None], outputs, np.float32(0)), is_usable


def find_usable_readings(readings: FloatArray) -> NDArray[np.bool_]:
    """Return whether each row of `readings` is free of NaN and of values beyond `MAX_READING_MAGNITUDE`."""
    return np.asarray((np.abs(readings) <= MAX_READING_MAGNITUDE).all(axis=tuple(range(1, readings.ndim))))


def find_finite_rows(values: FloatArray) -> NDArray[np.bool_]:
    """Return whether each row of `values` is free of NaN and infinity."""
    return np.asarray(np.isfinite(values).all(axis=tuple(range(1, values.ndim))))


def _apply_head(model: ModelState, task: str, features: Tensor) -> FloatArray:
    return convert_outputs(task, scale_features(task, features) @ torch.tensor(model.private[task]).T).numpy()
