"""The training pass of a plain MLP, on its flat vector. PyTorch's overhead is twice its arithmetic at these sizes."""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from torch import nn

from sheafmesh.model.folding import create_folding
from sheafmesh.model.layout import WeightMap
from sheafmesh.model.state import EncoderLayout, count_parameters, split_matrices
from sheafmesh.storage.types import FloatArray

# Maps the gradient of a pass's outputs to that of the flat vector.
BackwardPass = Callable[[FloatArray], FloatArray]


class GradientTransform(NamedTuple):
    """A backward pass folds its result into `group_count` groups (`folding.py`).

    With `whitening`, a layer's gradient `G` for the hidden inputs `A` becomes `G (I + whitening A^T A / s)^-1`, where
    `s` is the mean squared norm of a row of `A`. That is the input side of K-FAC (Martens and Grosse, 2015).
    """

    group_count: int = 0
    whitening: float = 0.0


NO_TRANSFORM = GradientTransform()


def is_plain_mlp(module: nn.Module, weight_map: WeightMap) -> bool:
    """Return whether `module` is linear layers with ReLUs between them, whose tensors are the vector's matrices."""
    layers: list[Any] = list(module.modules())
    return (
        list(map(type, layers)) == [nn.Sequential, nn.Flatten, *[nn.Linear, nn.ReLU] * len(weight_map.layout)][:-1]
        and len(layers) == len(layers[0]) + 1
        and (layers[1].start_dim, layers[1].end_dim) == (1, -1)
        and not any(layer._forward_hooks or layer._forward_pre_hooks for layer in layers)
        and len(weight_map.slots) == 2 * len(weight_map.layout)
        and all(slot.scale == 1 and slot.anchor is None and not slot.factorization for slot in weight_map.slots)
    )


@np.errstate(all="ignore")  # The callers check the results.
def run_mlp_pass(
    layout: EncoderLayout, weights: FloatArray, inputs: FloatArray, transform: GradientTransform = NO_TRANSFORM
) -> tuple[FloatArray, BackwardPass]:
    """Return the outputs for `inputs`, and their backward pass, whose result has the `transform`."""
    matrices, activations = split_matrices(weights, layout), [inputs.reshape(len(inputs), -1)]
    for matrix in matrices:
        values = activations[-1] @ matrix[:, :-1].T
        values += matrix[:, -1].copy()
        activations.append(values if matrix is matrices[-1] else np.maximum(values, 0, out=values))

    @np.errstate(all="ignore")
    def run_backward_pass(gradient: FloatArray) -> FloatArray:
        folding = create_folding(layout, transform.group_count)
        flat = np.empty(count_parameters(folding.folded_layout), weights.dtype)
        for index, target in reversed(list(enumerate(split_matrices(flat, folding.folded_layout)))):
            folded_gradient = folding.axes[index][0].fold_columns(gradient)
            layer_inputs = folding.axes[index - 1][0].fold_columns(activations[index]) if index else activations[0]
            if index and transform.whitening:
                folded_gradient = _whiten_gradient(folded_gradient, layer_inputs, transform.whitening)
            np.matmul(folded_gradient.T, layer_inputs, out=target[:, :-1])
            target[:, -1] = folded_gradient.sum(axis=0)
            if index:
                gradient = gradient @ matrices[index][:, :-1]
                gradient *= activations[index] > 0
        return flat

    return activations[-1], run_backward_pass


def _whiten_gradient(output_gradient: FloatArray, layer_inputs: FloatArray, whitening: float) -> FloatArray:
    """Return the (rows, outputs) gradient whose product with `layer_inputs` and the bias is the whitened one."""
    gram = layer_inputs @ layer_inputs.T + 1
    matrix = np.eye(len(gram), dtype=gram.dtype) + gram * (whitening / gram.diagonal().mean())
    return np.asarray(np.linalg.solve(matrix, output_gradient), output_gradient.dtype)
