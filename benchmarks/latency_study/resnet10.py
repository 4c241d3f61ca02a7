"""An encoder factory with 4.9M parameters, for images with the channels last."""

from itertools import pairwise

from torch import nn

WIDTHS = (64, 64, 128, 256, 512)


def create_convolution(input_width, width, kernel_size, stride):
    convolution = nn.Conv2d(input_width, width, kernel_size, stride, kernel_size // 2, bias=False)
    return nn.Sequential(convolution, nn.BatchNorm2d(width))


class Stage(nn.Module):
    def __init__(self, input_width, width):
        super().__init__()
        self.first = create_convolution(input_width, width, 3, width // input_width)
        self.second = create_convolution(width, width, 3, 1)
        self.projection = create_convolution(input_width, width, 1, 2) if width > input_width else nn.Identity()

    def forward(self, values):
        return (self.second(self.first(values).relu()) + self.projection(values)).relu()


class ResNet10(nn.Module):
    def __init__(self, input_shape, embedding_size):
        super().__init__()
        self.stem = create_convolution(input_shape[-1], WIDTHS[0], 7, 2)
        self.stages = nn.Sequential(nn.MaxPool2d(3, 2, 1), *(Stage(*pair) for pair in pairwise(WIDTHS)))
        self.output = nn.Linear(WIDTHS[-1], embedding_size)

    def forward(self, images):
        return self.output(self.stages(self.stem(images.movedim(3, 1)).relu()).mean(dim=(2, 3)))
