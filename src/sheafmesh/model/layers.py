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

from sheafmesh.data.module_copy import get_layer
from sheafmesh.storage.types import FloatArray

LAYER_COUNT = 3


def sketch_rows(values: Tensor, size: int) -> Tensor:
    """Return (rows, size) sums of the values of each row, under fixed random signs if there are more than `size`."""
    values = values.flatten(1)
    if (value_count := values.shape[1]) <= size:
        return functional.pad(values, (0, size - value_count))
    signs = torch.from_numpy(_draw_signs(value_count))
    padded = functional.pad(values * (signs if values.is_cpu else signs.to(values.device)), (0, -value_count % size))
    return padded.reshape(-1, padded.shape[1] // size, size).sum(dim=1)


def sketch_readings(inputs: Tensor, is_variable_length: bool, size: int) -> Tensor:
    """Return the sketch of an encoder's `inputs`. The values of a variable length have no fixed positions."""
    return inputs.new_zeros(inputs.shape[0], size) if is_variable_length else sketch_rows(inputs, size)


def find_last_layer(module: nn.Module, inputs: Tensor) -> str | None:
    """Return the name of the encoder's last linear layer, if a pass gives it one vector for each row of `inputs`.

    A layer that is applied to each element of a reading has no fixed number of inputs, and a frozen one may get a
    placeholder. The choice holds for all passes, so a row's sketch does not depend on the size of its batch.
    """
    layers = [(name, layer) for name, layer in module.named_modules() if isinstance(layer, nn.Linear)]
    if not layers or not any(parameter.requires_grad for parameter in layers[-1][1].parameters()):
        return None
    calls = _record_inputs(lambda: module(inputs.clone()), layers[-1][1])[1]
    return layers[-1][0] if [values.shape[:-1] for values in calls] == [inputs.shape[:1]] else None


def run_encoder(run: Callable[[], Tensor], module: nn.Module, last_layer: str | None) -> tuple[Tensor, Tensor]:
    """Return the outputs of `run`, and the sketch of the input that the submodule `last_layer` gets in it."""
    outputs, calls = _record_inputs(run, None if last_layer is None else get_layer(module, last_layer))
    if not calls:
        return outputs, torch.zeros_like(outputs)
    # `squeeze()` removes the axis of a single row, and an encoder may split a large batch.
    parts = [values.reshape(-1, values.shape[-1]) for values in calls]
    hidden = parts[0] if len(parts) == 1 else torch.cat(parts)
    if hidden.shape[0] != outputs.shape[0]:
        return outputs, torch.zeros_like(outputs)
    return outputs, sketch_rows(hidden.float(), outputs.shape[1])


def _record_inputs(run: Callable[[], Tensor], layer: nn.Module | None) -> tuple[Tensor, list[Tensor]]:
    calls: list[Tensor] = []
    with nullcontext() if layer is None else layer.register_forward_pre_hook(lambda _, inputs: calls.extend(inputs)):
        return torch.atleast_2d(run()), calls  # type: ignore[no-untyped-call]


@cache
def _draw_signs(count: int) -> FloatArray:
    """Stored heads depend on these, and NumPy keeps only a bit generator's raw stream the same in every release."""
    return np.where(np.random.PCG64(0).random_raw(count) >> 63, np.float32(1), np.float32(-1))
