"""Checks that a user's encoder or adapter treats axis 0 as the batch axis."""

import torch
from torch import Tensor, nn


class RowDependenceError(ValueError):
    """A module computes a row's outputs from other rows."""


def verify_independent_rows(module: nn.Module, inputs: Tensor) -> None:
    """Raise `RowDependenceError` if a row's outputs change with the other rows, which are multiples of `inputs`."""
    outputs = []
    for others in (inputs, inputs / 2):
        with torch.random.fork_rng(devices=[]), torch.no_grad():
            outputs.append(module(torch.cat([others, inputs[:1] / 4, others]))[len(inputs)].clone())
    if not torch.allclose(outputs[0], outputs[1], rtol=1e-4, atol=1e-4, equal_nan=True):
        raise RowDependenceError(
            "in evaluation mode, a row's outputs depend on the other rows; axis 0 must be the batch axis"
        )
