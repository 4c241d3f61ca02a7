"""The linear layer that follows a CNN's feature map, as a product of two smaller matrices.

The map has `plane_count` (channel, row) pairs of `width` values each. The layer's weight is
`reduced . (mixing (x) identity)`, where `mixing` combines the planes into a quarter as many. That layer has most of a
small CNN's parameters, and a low-rank entry covers the two factors far better (journal/shared-encoder.md). Only the
flat vector holds the factors: the module gets their product, and so keeps its own layers.
"""

import math
from contextlib import ExitStack
from typing import NamedTuple

import torch
from torch import Tensor, nn

_PLANE_REDUCTION = 4


class Factorization(NamedTuple):
    """Of the weight of the `nn.Linear` named `layer`."""

    layer: str
    plane_count: int
    width: int

    @property
    def mixing_shape(self) -> tuple[int, int]:
        return self.plane_count // _PLANE_REDUCTION, self.plane_count

    @property
    def reduced_column_count(self) -> int:
        return self.mixing_shape[0] * self.width

    def draw_factors(self, weight: Tensor) -> tuple[Tensor, Tensor]:
        """Return factors whose product has the variance of the random `weight`. They are the same on every CPU."""
        mixing = (2.0 * torch.randint(2, self.mixing_shape) - 1) * (1 / math.sqrt(self.plane_count))
        return weight[:, : self.reduced_column_count] * math.sqrt(_PLANE_REDUCTION), mixing

    def multiply_factors(self, reduced: Tensor, mixing: Tensor) -> Tensor:
        """Return the layer's weight."""
        return (mixing.T @ self._split_planes(reduced)).flatten(1)

    def compute_gradients(self, gradient: Tensor, reduced: Tensor, mixing: Tensor) -> tuple[Tensor, Tensor]:
        """Return the gradients of both factors, given the `gradient` of their product."""
        planes = self._split_planes(gradient)
        return (mixing @ planes).flatten(1), torch.einsum("omw,opw->mp", self._split_planes(reduced), planes)

    def _split_planes(self, matrix: Tensor) -> Tensor:
        return matrix.reshape(len(matrix), -1, self.width)


def find_factorization(module: nn.Module, inputs: Tensor) -> Factorization | None:
    """Return that of the first trainable linear layer on a whole feature map, if it keeps the layer's rank."""
    shapes: list[torch.Size] = []
    found: list[Factorization] = []
    names = {layer: name for name, layer in module.named_modules() if not isinstance(layer, torch.jit.ScriptModule)}
    parameter_ids = [id(parameter) for _, parameter in module.named_parameters(remove_duplicate=False)]

    def record_call(layer: nn.Module, arguments: object, outputs: object) -> None:
        if isinstance(outputs, Tensor) and outputs.ndim == 4 and (shapes or isinstance(layer, nn.Conv2d)):
            shapes.append(outputs.shape[1:])
        elif type(layer) is nn.Linear and shapes and layer.in_features == shapes[-1].numel():
            channel_count, height, width = shapes[-1]
            candidate = Factorization(names[layer], channel_count * height, width)
            is_plain = layer.weight.requires_grad and parameter_ids.count(id(layer.weight)) == 1
            if is_plain and width > 1 and candidate.reduced_column_count >= layer.out_features:
                found.append(candidate)

    with ExitStack() as hooks, torch.no_grad():
        for layer in names:
            hooks.enter_context(layer.register_forward_hook(record_call))
        module(inputs.clone())
    return found[0] if found else None
