"""The default encoder."""

import math
from collections.abc import Sequence
from itertools import pairwise

from torch import nn

OUTPUT_GAIN = 0.4
BIAS_BOUND = 0.1


def build_mlp_encoder(
    input_shape: Sequence[int], embedding_size: int, hidden_sizes: Sequence[int] = (64, 64), pool_size: int = 1
) -> nn.Module:
    """Return an MLP over the flattened input, of which every `pool_size` consecutive values are averaged first."""
    layers: list[nn.Module] = [nn.Flatten()]
    if pool_size > 1:
        layers.append(nn.AvgPool1d(pool_size))
    sizes = [math.prod(input_shape) // pool_size, *hidden_sizes]
    for fan_in, fan_out in pairwise(sizes):
        layers += [_build_linear(fan_in, fan_out, gain=math.sqrt(2)), nn.ReLU()]
    layers.append(_build_linear(sizes[-1], embedding_size, gain=OUTPUT_GAIN))
    return nn.Sequential(*layers)


def _build_linear(fan_in: int, fan_out: int, gain: float) -> nn.Linear:
    layer = nn.Linear(fan_in, fan_out)
    weight_bound = gain * math.sqrt(3 / fan_in)
    nn.init.uniform_(layer.weight, -weight_bound, weight_bound)
    nn.init.uniform_(layer.bias, -BIAS_BOUND, BIAS_BOUND)
    return layer
