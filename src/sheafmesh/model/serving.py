"""`Predictor.predict` for a few rows, in NumPy.

For one row, PyTorch spends most of its time dispatching about 70 operators, and gives up the GIL in each. This path
prepares a model once per round, as views of its weights, and is about 3 times faster (journal/serving.md). It follows
the equations of `fusion.py`; tests/model/test_serving.py holds the two paths equal.
"""

from collections.abc import Callable, Mapping
from functools import partial

import numpy as np
import torch
from torch import nn

from sheafmesh.config import NodeConfig
from sheafmesh.model.encoders import get_encoder
from sheafmesh.model.fusion import BIAS_FEATURE, FUSION_KEY
from sheafmesh.model.heads import convert_outputs, scale_features
from sheafmesh.model.predictor import MAX_READING_MAGNITUDE, Predictor
from sheafmesh.model.state import ModelState
from sheafmesh.storage.types import FloatArray

# BLAS repacks the weights for a matrix product, which costs more than this many matrix-vector products.
MAX_MATRIX_VECTOR_ROWS = 4
_MIN_NORM = np.float32(1e-6)

_Layer = Callable[[FloatArray], FloatArray]


class PreparedModel:
    """One immutable model. Unusable readings, and encoders with other layers than an MLP's, go to `Predictor`."""

    def __init__(self, config: NodeConfig, model: ModelState) -> None:
        self.model = model
        self._predictor = Predictor(config)
        self._fusion = dict(zip(config.sensors, model.private[FUSION_KEY], strict=True))
        self._heads: dict[str, FloatArray] = {
            task: scale_features(task, torch.tensor(model.private[task])).numpy().T
            for task in config.tasks
            if task in model.private
        }
        self._layers: dict[str, list[_Layer]] = {}
        for sensor in config.sensors:
            encoder = get_encoder(config.fleet, sensor)
            encoder.bind(model.encoders[sensor])
            if (layers := _convert_layers(encoder.module)) is not None:
                self._layers[sensor] = layers

    def predict(self, task: str, inputs: Mapping[str, FloatArray]) -> FloatArray:
        """Return the result of `Predictor.predict`, to rounding error, for inputs of valid shapes."""
        is_supported = inputs.keys() <= self._layers.keys() and all(
            np.abs(readings).max() <= MAX_READING_MAGNITUDE for readings in inputs.values()
        )
        if is_supported:
            with np.errstate(all="ignore"):
                outputs = self._compute_outputs(task, inputs)
            if np.isfinite(outputs).all():
                return convert_outputs(task, torch.from_numpy(outputs)).numpy()
        return self._predictor.predict(self.model, task, inputs)

    def _compute_outputs(self, task: str, inputs: Mapping[str, FloatArray]) -> FloatArray:
        encoder_outputs = []
        for sensor, readings in inputs.items():
            values = readings.reshape(len(readings), -1)
            for layer in self._layers[sensor]:
                values = layer(values)
            encoder_outputs.append(values)
        embeddings = _normalize_rows(np.array(encoder_outputs))  # (sensors, rows, embedding)
        fusion = np.array([self._fusion[sensor] for sensor in inputs])[:, None]
        logits = np.vecdot(embeddings, fusion[..., :-1]) + fusion[..., -1]
        # The normalisation that follows cancels the softmax's denominator.
        attention = np.exp(logits - logits.max(axis=0))
        fused = _normalize_rows((attention[..., None] * embeddings).sum(axis=0))
        head = self._heads[task]
        return np.asarray(fused @ head[:-1] + BIAS_FEATURE * head[-1])


def _convert_layers(module: nn.Module) -> list[_Layer] | None:
    """Return the functions for a plain sequence of Flatten and then Linear and ReLU layers, or else None."""
    has_hooks = any(layer._forward_hooks or layer._forward_pre_hooks for layer in module.modules())
    if type(module) is not nn.Sequential or has_hooks:
        return None
    first_layer, *other_layers = module
    if type(first_layer) is not nn.Flatten or (first_layer.start_dim, first_layer.end_dim) != (1, -1):
        return None
    layers: list[_Layer] = []
    for layer in other_layers:
        if type(layer) is nn.Linear and layer.bias is not None:
            layers.append(partial(_apply_linear, layer.weight.detach().numpy(), layer.bias.detach().numpy()))
        elif type(layer) is nn.ReLU:
            layers.append(partial(np.maximum, np.float32(0)))
        else:
            return None
    return layers


def _apply_linear(weight: FloatArray, bias: FloatArray, values: FloatArray) -> FloatArray:
    if len(values) <= MAX_MATRIX_VECTOR_ROWS:
        return np.asarray(np.matmul(weight, values[:, :, None])[:, :, 0] + bias)
    return values @ weight.T + bias


def _normalize_rows(values: FloatArray) -> FloatArray:
    return np.asarray(values / np.maximum(np.sqrt(np.vecdot(values, values)), _MIN_NORM)[..., None])
