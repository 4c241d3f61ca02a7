"""A small CNN encoder with batch normalisation. The fleet definition names it `camera_encoder:build_encoder`."""

from torch import nn


def build_encoder(input_shape: tuple[int, ...], embedding_size: int, channel_count: int = 16) -> nn.Module:
    """Map images of shape (rows, channels, height, width) to (rows, embedding_size)."""
    input_channel_count, height, width = input_shape
    return nn.Sequential(
        nn.Conv2d(input_channel_count, channel_count, kernel_size=3, padding=1),
        nn.BatchNorm2d(channel_count),
        nn.ReLU(),
        nn.Conv2d(channel_count, channel_count, kernel_size=(height, 3), padding=(0, 1)),
        nn.BatchNorm2d(channel_count),
        nn.ReLU(),
        nn.Flatten(),
        nn.Linear(channel_count * width, embedding_size),
    )
