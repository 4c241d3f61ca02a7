"""The inputs of the kernel head: each sensor's embedding, last hidden layer and reading, as (rows, 3, embedding).

The last two are count sketches, which preserve distances approximately. One that does not exist is 0.
"""

from collections.abc import Callable
from contextlib import nullcontext
from functools import cache

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from sheafmesh.storage.types import FloatArray

LAYER_COUNT = 3


def sketch_rows(values: Tensor, size: int) -> Tensor:
    """Return (rows, size) sums of the values of each row, under fixed random signs if there are more than `size`."""
    values = values.flatten(1)
    if (value_count := values.shape[1]) <= size:
        return functional.pad(values, (0, size - value_count))
    padded = functional.pad(values * torch.from_numpy(_draw_signs(value_count)), (0, -value_count % size))
    return padded.reshape(-1, padded.shape[1] // size, size).sum(dim=1)


def sketch_readings(inputs: Tensor, is_variable_length: bool, size: int) -> Tensor:
    """Return the sketch of an encoder's `inputs`. The values of a variable length have no fixed positions."""
    return inputs.new_zeros(inputs.shape[0], size) if is_variable_length else sketch_rows(inputs, size)


def find_last_layer(module: nn.Module) -> nn.Module | None:
    """Return the encoder's last linear layer, unless that is frozen: its input may then be a placeholder."""
    layers = [layer for layer in module.modules() if isinstance(layer, nn.Linear)]
    return layers[-1] if layers and any(parameter.requires_grad for parameter in layers[-1].parameters()) else None


def run_encoder(run: Callable[[], Tensor], last_layer: nn.Module | None) -> tuple[Tensor, Tensor]:
    """Return the outputs of `run`, and the sketch of the input that `last_layer` gets in it."""
    calls: list[tuple[Tensor, ...]] = []
    with last_layer.register_forward_pre_hook(lambda _, inputs: calls.append(inputs)) if last_layer else nullcontext():
        outputs = torch.atleast_2d(run())  # type: ignore[no-untyped-call]
    # A layer that is applied to each element of a reading has no fixed number of inputs.
    if len(calls) != 1 or len(calls[0]) != 1 or calls[0][0].shape[:-1] != outputs.shape[:1]:
        return outputs, torch.zeros_like(outputs)
    return outputs, sketch_rows(calls[0][0].float(), outputs.shape[1])


@cache
def _draw_signs(count: int) -> FloatArray:
    """Stored heads depend on these, and NumPy keeps only a bit generator's raw stream the same in every release."""
    return np.where(np.random.PCG64(0).random_raw(count) >> 63, np.float32(1), np.float32(-1))
