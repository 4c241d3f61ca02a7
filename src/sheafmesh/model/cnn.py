"""The built-in encoder for images. journal/default-encoders.md has its comparisons."""

import math
from collections.abc import Sequence

from torch import Tensor, nn

from sheafmesh.config import EncoderDefinition
from sheafmesh.data.readings import is_image_shape
from sheafmesh.model.mlp import OUTPUT_GAIN, build_linear

IMAGE_FACTORY = "sheafmesh.model.encoders:build_image_encoder"
MAX_FEATURE_MAP_PIXELS = 64


def select_factory(definition: EncoderDefinition) -> str:
    """Return the factory to call. An image whose encoder has all defaults gets the CNN: an MLP cannot learn it."""
    has_default_factory = definition.factory == EncoderDefinition(input_shape=()).factory
    has_defaults = has_default_factory and not definition.arguments and definition.pretrained_weights is None
    return IMAGE_FACTORY if has_defaults and is_image_shape(definition.input_shape) else definition.factory


class ImageEncoder(nn.Module):
    """Strided convolutions, then a linear layer over the whole feature map, which keeps the position of objects."""

    def __init__(self, input_shape: Sequence[int], embedding_size: int, channel_count: int) -> None:
        super().__init__()
        self.has_channels_last = len(input_shape) == 3 and input_shape[-1] < input_shape[0]
        shape = (input_shape[-1], *input_shape[:-1]) if self.has_channels_last else (1, *input_shape)[-3:]
        self.image_shape = tuple(shape)
        input_count, height, width = shape
        layers: list[nn.Module] = []
        while not layers or height * width > MAX_FEATURE_MAP_PIXELS:
            output_count = channel_count if layers else channel_count // 2
            layers += [
                nn.Conv2d(input_count, output_count, 3, stride=2, padding=1),
                nn.GroupNorm(1, output_count),
                nn.ReLU(),
            ]
            input_count, height, width = output_count, math.ceil(height / 2), math.ceil(width / 2)
        output = build_linear(input_count * height * width, embedding_size, OUTPUT_GAIN)
        self.layers = nn.Sequential(*layers, nn.Flatten(), output)

    def forward(self, images: Tensor) -> Tensor:
        images = images.movedim(-1, 1) if self.has_channels_last else images
        embeddings: Tensor = self.layers(images.reshape(-1, *self.image_shape))
        return embeddings


def build_image_encoder(input_shape: Sequence[int], embedding_size: int, channel_count: int = 16) -> nn.Module:
    """Return a small CNN for (channels, height, width), (height, width, channels) or (height, width)."""
    if len(input_shape) not in (2, 3) or min(input_shape) < 1:
        raise ValueError("an image has a fixed height and width, and may have a channel axis")
    return ImageEncoder(input_shape, embedding_size, channel_count)
