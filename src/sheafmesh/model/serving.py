"""`Predictor.predict` for a few rows, in NumPy.

For one row, PyTorch spends most of its time dispatching about 70 operators, and gives up the GIL in each. This path
prepares a model once per round, as views of its weights, and is about 3 times faster (journal/serving.md). It follows
the equations of `fusion.py` and `heads.py`; tests/model/test_serving.py holds the two paths equal.
"""

import math
from collections.abc import Callable, Mapping
from functools import partial

import numpy as np
import torch
from torch import nn

from sheafmesh.config import NodeConfig
from sheafmesh.model.encoders import Encoder, get_encoder
from sheafmesh.model.fusion import BIAS_FEATURE, FUSION_KEY, normalize_rows
from sheafmesh.model.heads import BLOCKAGE_LOGIT_SCALE, BLOCKAGE_THRESHOLD, scale_features
from sheafmesh.model.predictor import MAX_READING_MAGNITUDE, Predictor, find_usable_readings
from sheafmesh.model.state import ModelState, split_matrices
from sheafmesh.storage.types import FloatArray

# For a matrix product BLAS first repacks the weights. If they exceed the cache, that costs more than this many
# matrix-vector products on blocks of `BLOCK_ROWS` outputs, each of which is read from memory once.
MAX_BLOCKED_INPUT_ROWS = 8
MIN_BLOCKED_WEIGHT_COUNT = 2**15
BLOCK_ROWS = 16
_ZERO = np.zeros((), np.float32)

# Maps the matrices of an encoder's weights, and (rows, inputs) values, to (rows, outputs) values.
_Layer = Callable[[list[FloatArray], FloatArray], FloatArray]


class ServingPredictor:
    """Belongs to one thread. Encoders that are not MLPs, and sensors with some unusable rows, go to `Predictor`."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._predictor = Predictor(config)
        self._encoders = {sensor: get_encoder(config.fleet, sensor) for sensor in config.sensors}
        self._layers = {
            sensor: layers for sensor, encoder in self._encoders.items() if (layers := _convert_layers(encoder))
        }
        unit_features = torch.ones(config.fleet.embedding_size + 1)
        self._feature_scales = {task: scale_features(task, unit_features).numpy() for task in config.tasks}
        self._model: ModelState | None = None

    def predict(self, model: ModelState, task: str, inputs: Mapping[str, FloatArray]) -> FloatArray:
        """Return the result of `Predictor.predict`, to rounding error, for inputs of valid shapes."""
        if model is not self._model:
            self._prepare_model(model)
        if usable_inputs := self._select_usable_inputs(inputs):
            with np.errstate(all="ignore"):
                outputs = self._compute_outputs(task, usable_inputs)
                if math.isfinite(np.vdot(outputs, outputs)):
                    return outputs if task == "beam" else _convert_to_probabilities(outputs)
        return self._predictor.predict(model, task, inputs)

    def _prepare_model(self, model: ModelState) -> None:
        self._model = model
        self._matrices = {
            sensor: split_matrices(model.encoders[sensor], self._encoders[sensor].layout) for sensor in self._layers
        }
        self._fusion = dict(zip(self._config.sensors, model.private[FUSION_KEY], strict=True))
        self._heads: dict[str, FloatArray] = {
            task: (model.private[task] * scales).T
            for task, scales in self._feature_scales.items()
            if task in model.private
        }

    def _select_usable_inputs(self, inputs: Mapping[str, FloatArray]) -> dict[str, FloatArray]:
        """Return `inputs` without the sensors that have no usable row, or nothing if `Predictor` is needed."""
        usable_inputs = {}
        for sensor, readings in inputs.items():
            if sensor not in self._layers:
                return {}
            if _are_readings_usable(readings):
                usable_inputs[sensor] = readings
            elif find_usable_readings(readings).any():
                return {}
        return usable_inputs

    def _compute_outputs(self, task: str, inputs: Mapping[str, FloatArray]) -> FloatArray:
        encoder_outputs = []
        for sensor, readings in inputs.items():
            values, matrices = readings.reshape(len(readings), -1), self._matrices[sensor]
            for layer in self._layers[sensor]:
                values = layer(matrices, values)
            encoder_outputs.append(values)
        if len(inputs) == 1:
            fused, _ = normalize_rows(values)
        else:
            embeddings, _ = normalize_rows(np.array(encoder_outputs))  # (sensors, rows, embedding)
            fusion = np.array([self._fusion[sensor] for sensor in inputs])[:, None]
            logits = np.vecdot(embeddings, fusion[..., :-1]) + fusion[..., -1]
            # The normalisation that follows cancels the softmax's denominator.
            attention = np.exp(logits - np.maximum.reduce(logits))
            fused, _ = normalize_rows(np.add.reduce(attention[..., None] * embeddings))
        head = self._heads[task]
        return np.asarray(fused @ head[:-1] + BIAS_FEATURE * head[-1])


def _are_readings_usable(readings: FloatArray) -> bool:
    """Return True only if no value is NaN or beyond `MAX_READING_MAGNITUDE`. Values near the limit may give False."""
    return float(np.vdot(readings, readings)) < MAX_READING_MAGNITUDE**2 / 2


def _convert_layers(encoder: Encoder) -> list[_Layer] | None:
    """Return the functions for a plain sequence of Flatten and then Linear, ReLU and pooling layers, or else None."""
    module = encoder.module
    has_hooks = any(layer._forward_hooks or layer._forward_pre_hooks for layer in module.modules())
    if type(module) is not nn.Sequential or has_hooks:
        return None
    first_layer, *other_layers = module
    if type(first_layer) is not nn.Flatten or (first_layer.start_dim, first_layer.end_dim) != (1, -1):
        return None
    layers: list[_Layer] = []
    layout: list[tuple[int, int]] = []
    for layer in other_layers:
        if type(layer) is nn.Linear:
            layers.append(partial(_apply_linear, len(layout)))
            layout.append((layer.out_features, layer.in_features + 1))
        elif type(layer) is nn.ReLU:
            layers.append(_apply_relu)
        elif type(layer) is nn.AvgPool1d and _is_plain_pooling(layer):
            layers.append(partial(_apply_pooling, np.ravel(layer.kernel_size).item()))
        else:
            return None
    # A frozen or tied parameter, or a missing bias, gives another layout.
    return layers if tuple(layout) == encoder.layout else None


def _is_plain_pooling(layer: nn.AvgPool1d) -> bool:
    return layer.stride == layer.kernel_size and layer.padding == (0,) and not layer.ceil_mode


def _apply_linear(index: int, matrices: list[FloatArray], values: FloatArray) -> FloatArray:
    matrix = matrices[index]
    weight = matrix[:, :-1]
    if 1 < len(values) <= MAX_BLOCKED_INPUT_ROWS and weight.size >= MIN_BLOCKED_WEIGHT_COUNT:
        outputs = _multiply_in_blocks(weight, values)
    else:
        outputs = values @ weight.T
    outputs += matrix[:, -1]
    return outputs


def _multiply_in_blocks(weight: FloatArray, values: FloatArray) -> FloatArray:
    """Return `values @ weight.T`. NumPy iterates over the blocks and, for each, over the rows of `values`."""
    boundary = len(weight) - len(weight) % BLOCK_ROWS
    blocks = weight[:boundary].reshape(-1, 1, BLOCK_ROWS, weight.shape[1])
    products = np.matmul(blocks, values[:, :, None], order="C")  # (blocks, rows, BLOCK_ROWS, 1)
    leading_outputs = products.swapaxes(0, 1).reshape(len(values), boundary)
    return np.concatenate([leading_outputs, values @ weight[boundary:].T], axis=1)


def _apply_relu(matrices: list[FloatArray], values: FloatArray) -> FloatArray:
    return np.maximum(values, _ZERO)


def _apply_pooling(size: int, matrices: list[FloatArray], values: FloatArray) -> FloatArray:
    window_count = values.shape[1] // size
    return np.asarray(values[:, : window_count * size].reshape(-1, window_count, size).mean(axis=2))


def _convert_to_probabilities(outputs: FloatArray) -> FloatArray:
    return np.asarray(1 / (1 + np.exp(BLOCKAGE_LOGIT_SCALE * (BLOCKAGE_THRESHOLD - outputs))))
