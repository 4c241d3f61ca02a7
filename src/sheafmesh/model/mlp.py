"""The default encoder."""

import math
from collections.abc import Sequence
from itertools import pairwise, starmap

import torch
from torch import Tensor, nn

from sheafmesh.config import VARIABLE_LENGTH

OUTPUT_GAIN = 0.4
BIAS_BOUND = 0.1
# The initial weight of an element's position, relative to one of its values. Point clouds have no use for it.
POSITION_GAIN = 0.5
# A longer reading is pooled in parts, which bounds the memory of inference.
MAX_CHUNK_LENGTH = 2**15


def build_mlp_encoder(
    input_shape: Sequence[int], embedding_size: int, hidden_sizes: Sequence[int] = (64, 64), pool_size: int = 1
) -> nn.Module:
    """Return an MLP over the flattened input, of which every `pool_size` consecutive values are averaged first.

    For a variable length, return a `PooledMlp`.
    """
    if input_shape[0] == VARIABLE_LENGTH:
        return PooledMlp(math.prod(input_shape[1:]), embedding_size, hidden_sizes)
    layers: list[nn.Module] = [nn.Flatten()]
    if pool_size > 1:
        layers.append(nn.AvgPool1d(pool_size))
    return nn.Sequential(*layers, *_build_layers([math.prod(input_shape) // pool_size, *hidden_sizes], embedding_size))


class PooledMlp(nn.Module):
    """Applies one layer to each point or time step, pools the results by mean and maximum, and applies the others.

    The first layer also sees the element's relative position, from -1 to 1, so it can learn the order of a sequence.
    """

    def __init__(self, element_size: int, embedding_size: int, hidden_sizes: Sequence[int]) -> None:
        super().__init__()
        self.element_layer = build_linear(element_size + 1, hidden_sizes[0], gain=math.sqrt(2))
        self.pooled_layers = nn.Sequential(*_build_layers([2 * hidden_sizes[0], *hidden_sizes[1:]], embedding_size))

    def forward(self, readings: Tensor) -> Tensor:
        elements = readings.reshape(*readings.shape[:2], -1)
        mask = (~elements.isnan().any(dim=2, keepdim=True)).float()
        lengths = mask.sum(dim=1, keepdim=True).clamp(min=1)
        positions = (2 * mask.cumsum(dim=1) - 1) / lengths - 1
        parts = [(elements, positions, mask)]
        if not torch.compiler.is_compiling() and elements.shape[1] > MAX_CHUNK_LENGTH:
            parts = list(zip(*(torch.split(values, MAX_CHUNK_LENGTH, dim=1) for values in parts[0]), strict=True))
        sums, maxima = self._pool_elements(*parts[0])
        for part_sums, part_maxima in starmap(self._pool_elements, parts[1:]):
            sums, maxima = sums + part_sums, maxima.maximum(part_maxima)
        pooled = torch.cat([sums / lengths[:, 0], maxima], dim=1)
        embeddings: Tensor = self.pooled_layers(pooled)
        return embeddings

    def _pool_elements(self, elements: Tensor, positions: Tensor, mask: Tensor) -> tuple[Tensor, Tensor]:
        inputs = torch.cat([elements.nan_to_num(), POSITION_GAIN * positions], dim=2)
        features = self.element_layer(inputs).relu() * mask
        return features.sum(dim=1), features.amax(dim=1)


def _build_layers(sizes: Sequence[int], embedding_size: int) -> list[nn.Module]:
    layers: list[nn.Module] = []
    for fan_in, fan_out in pairwise(sizes):
        layers += [build_linear(fan_in, fan_out, gain=math.sqrt(2)), nn.ReLU()]
    return [*layers, build_linear(sizes[-1], embedding_size, gain=OUTPUT_GAIN)]


def build_linear(fan_in: int, fan_out: int, gain: float) -> nn.Linear:
    """Return a layer whose outputs start at about `gain` times the RMS of its inputs."""
    layer = nn.Linear(fan_in, fan_out)
    weight_bound = gain * math.sqrt(3 / fan_in)
    nn.init.uniform_(layer.weight, -weight_bound, weight_bound)
    nn.init.uniform_(layer.bias, -BIAS_BOUND, BIAS_BOUND)
    return layer
