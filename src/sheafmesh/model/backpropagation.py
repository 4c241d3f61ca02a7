"""An encoder's forward pass in training mode, with the function for its backward pass."""

import pkgutil
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import torch

from sheafmesh.config import FleetDefinition
from sheafmesh.model.encoders import Encoder, get_encoder
from sheafmesh.model.mlp import build_mlp_encoder
from sheafmesh.model.state import split_matrices
from sheafmesh.storage.types import FloatArray


class ForwardPass(NamedTuple):
    """`backpropagate` maps the gradient of `outputs` to that of the flat weights. Call it before the next pass.

    `weights` are the given weights with the running statistics that the pass updated.
    """

    outputs: FloatArray
    backpropagate: Callable[[FloatArray], FloatArray]
    weights: FloatArray


def run_forward_pass(fleet: FleetDefinition, sensor: str, weights: FloatArray, readings: FloatArray) -> ForwardPass:
    """Encode finite `readings`. The built-in MLP runs in NumPy, which is faster than autograd for small batches."""
    encoder, definition = get_encoder(fleet, sensor), fleet.encoders[sensor]
    if pkgutil.resolve_name(definition.factory) is build_mlp_encoder:
        return _run_mlp(encoder, weights, readings, definition.arguments.get("pool_size", 1))
    return run_module(encoder, weights, readings)


def run_module(encoder: Encoder, weights: FloatArray, readings: FloatArray) -> ForwardPass:
    """Run any encoder under autograd."""
    encoder.bind(weights, is_training=True)
    outputs = encoder.module(torch.tensor(readings))

    def backpropagate(gradient: FloatArray) -> FloatArray:
        gradients = torch.autograd.grad(outputs, encoder.parameters, torch.from_numpy(gradient), materialize_grads=True)
        return encoder.flatten_gradients(gradients)

    return ForwardPass(
        outputs.detach().numpy(), backpropagate, encoder.read_weights() if encoder.has_statistics else weights
    )


def _run_mlp(encoder: Encoder, weights: FloatArray, readings: FloatArray, pool_size: int) -> ForwardPass:
    """Each matrix is a linear layer with its bias in the last column, and all but the last are followed by a ReLU."""
    matrices = split_matrices(weights, encoder.layout)
    layer_inputs: list[FloatArray] = []
    values = readings.reshape(len(readings), -1)
    if pool_size > 1:
        pools = values[:, : values.shape[1] // pool_size * pool_size].reshape(len(values), -1, pool_size)
        values = pools @ np.full(pool_size, 1 / pool_size, np.float32)
    for matrix in matrices:
        layer_inputs.append(np.maximum(values, 0, out=values) if layer_inputs else values)
        values = values @ matrix[:, :-1].T
        values += matrix[:, -1]

    def backpropagate(gradient: FloatArray) -> FloatArray:
        flat_gradient = np.empty_like(weights)
        for index, matrix_gradient in reversed(list(enumerate(split_matrices(flat_gradient, encoder.layout)))):
            np.matmul(gradient.T, layer_inputs[index], out=matrix_gradient[:, :-1])
            matrix_gradient[:, -1] = gradient.sum(axis=0)
            if index:
                gradient = gradient @ matrices[index][:, :-1]
                gradient *= layer_inputs[index] > 0
        return flat_gradient

    return ForwardPass(values, backpropagate, weights)
