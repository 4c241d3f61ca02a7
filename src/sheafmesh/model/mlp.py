"""The default encoder."""

import math
from collections.abc import Sequence
from itertools import pairwise

import torch
from torch import Tensor, nn

OUTPUT_GAIN = 1.0


class Sine(nn.Module):
    """Turns the preceding linear layer into Fourier features, so that a linear head acts as a kernel regressor."""

    def forward(self, values: Tensor) -> Tensor:
        return torch.sin(values)


def build_mlp_encoder(
    input_shape: Sequence[int], embedding_size: int, hidden_sizes: Sequence[int] = (64, 64), pool_size: int = 1
) -> nn.Module:
    """Return an MLP over the flattened input, of which every `pool_size` consecutive values are averaged first."""
    layers: list[nn.Module] = [nn.Flatten()]
    if pool_size > 1:
        layers.append(nn.AvgPool1d(pool_size))
    sizes = [math.prod(input_shape) // pool_size, *hidden_sizes]
    for fan_in, fan_out in pairwise(sizes):
        layers += [_build_linear(fan_in, fan_out, gain=math.sqrt(2), bias_bound=0.1), nn.ReLU()]
    layers += [_build_linear(sizes[-1], embedding_size, gain=OUTPUT_GAIN, bias_bound=math.pi), Sine()]
    return nn.Sequential(*layers)


def _build_linear(fan_in: int, fan_out: int, gain: float, bias_bound: float) -> nn.Linear:
    layer = nn.Linear(fan_in, fan_out)
    weight_bound = gain * math.sqrt(3 / fan_in)
    nn.init.uniform_(layer.weight, -weight_bound, weight_bound)
    nn.init.uniform_(layer.bias, -bias_bound, bias_bound)
    return layer
