"""Small instances of common architectures, written as their users would. A reading is 12 steps of 4 values."""

from typing import ClassVar

import torch
from torch import nn
from torch.nn import functional
from torch.nn.utils import parametrizations

WIDTH = 16


def convert_to_image(readings):
    """Return the steps as 4 x 3 pixels of 4 channels."""
    return readings.mT.unflatten(2, (4, 3))


def average_steps(steps, is_padding):
    weights = (~is_padding).unsqueeze(2)
    return (steps * weights).sum(dim=1) / weights.sum(dim=1).clamp(min=1)


def build_transformer(**options):
    layer = nn.TransformerEncoderLayer(WIDTH, 2, 2 * WIDTH, batch_first=True, **options)
    return nn.TransformerEncoder(layer, 2, enable_nested_tensor=not options.get("norm_first"))


class Encoder(nn.Module):
    """`output` is assigned first, so the order of the attributes is not that of the pass."""

    declarations: ClassVar = {}
    has_padding = False  # Whether its readings end with steps of zeros.

    def __init__(self, input_shape, embedding_size):
        super().__init__()
        self.output = nn.Linear(WIDTH, embedding_size)
        self.build_layers()

    def forward(self, readings):
        return self.output(self.compute_features(readings))


class PointNet(Encoder):
    def build_layers(self):
        self.layers = nn.Sequential(nn.Conv1d(4, WIDTH, 1), nn.BatchNorm1d(WIDTH), nn.ReLU(), nn.Dropout(0.05))

    def compute_features(self, readings):
        points = self.layers(readings.mT)
        return torch.cat([points[:, :4].max(dim=2).values, points[:, 4:].mean(dim=2)], dim=1)


class ResNet(Encoder):
    def build_layers(self):
        self.stem = nn.Sequential(nn.Conv2d(4, WIDTH, 1, bias=False), nn.BatchNorm2d(WIDTH), nn.ReLU(inplace=True))
        self.block = nn.Sequential(nn.Conv2d(WIDTH, WIDTH, 3, padding=1, bias=False), nn.BatchNorm2d(WIDTH))
        self.pool = nn.AdaptiveAvgPool2d(1)
        nn.init.zeros_(self.block[1].weight)

    def compute_features(self, readings):
        images = self.stem(convert_to_image(readings))
        residuals = self.block(images)
        residuals += images
        return torch.flatten(self.pool(residuals.relu_()), 1)


class MobileNet(Encoder):
    def build_layers(self):
        normalizations = [nn.BatchNorm2d(WIDTH, eps=1e-3, momentum=0.01) for _ in range(2)]
        depthwise = nn.Conv2d(WIDTH, WIDTH, 3, padding=1, groups=WIDTH)
        self.layers = nn.Sequential(nn.Conv2d(4, WIDTH, 1), normalizations[0], nn.Hardswish())
        self.layers.extend([depthwise, normalizations[1]])
        self.excitation = nn.Sequential(nn.AdaptiveAvgPool2d(1), nn.Conv2d(WIDTH, WIDTH, 1), nn.Hardsigmoid())

    def compute_features(self, readings):
        images = self.layers(convert_to_image(readings))
        return (images * self.excitation(images)).mean(dim=(2, 3))


class ConvNeXt(Encoder):
    def build_layers(self):
        self.stem, self.depthwise = nn.Conv2d(4, WIDTH, 1), nn.Conv2d(WIDTH, WIDTH, 3, padding=1, groups=WIDTH)
        self.mlp = nn.Sequential(nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 32), nn.GELU(), nn.Linear(32, WIDTH))
        self.layer_scale = nn.Parameter(torch.full((WIDTH,), 1e-6))

    def compute_features(self, readings):
        images = functional.gelu(self.stem(convert_to_image(readings)))
        residuals = self.layer_scale * self.mlp(self.depthwise(images).permute(0, 2, 3, 1))
        if self.training:  # Stochastic depth.
            residuals = residuals * residuals.new_empty(len(residuals), 1, 1, 1).bernoulli_(0.9) / 0.9
        return (images + residuals.permute(0, 3, 1, 2)).mean(dim=(2, 3))


class UNet(Encoder):
    def build_layers(self):
        self.first = nn.Sequential(nn.Conv1d(4, WIDTH, 1), nn.GroupNorm(2, WIDTH), nn.SiLU())
        self.inner = nn.Sequential(nn.MaxPool1d(2), nn.Conv1d(WIDTH, 8, 3, padding=1), nn.ConvTranspose1d(8, 8, 2, 2))
        self.last = nn.Conv1d(WIDTH + 8, WIDTH, 1)

    def compute_features(self, readings):
        steps = self.first(readings.mT)
        return self.last(torch.cat([steps, self.inner(steps)], dim=1)).mean(dim=2)


class TemporalConvolution(Encoder):
    def build_layers(self):
        self.first = parametrizations.weight_norm(nn.Conv1d(4, WIDTH, 1))
        self.dilated = parametrizations.spectral_norm(nn.Conv1d(WIDTH, WIDTH, 2, dilation=2))
        self.activation = nn.PReLU()

    def compute_features(self, readings):
        steps = self.activation(self.first(readings.mT))
        return (steps + self.dilated(functional.pad(steps, (2, 0))).tanh()).mean(dim=2)


class BidirectionalLstm(Encoder):
    def build_layers(self):
        self.recurrence = nn.LSTM(4, WIDTH // 2, batch_first=True, bidirectional=True)

    def compute_features(self, readings):
        self.recurrence.flatten_parameters()
        return self.recurrence(readings)[0].mean(dim=1)


class AttentiveGru(Encoder):
    def build_layers(self):
        self.recurrence, self.attention = nn.GRU(4, WIDTH, batch_first=True), nn.Linear(WIDTH, 1)

    def compute_features(self, readings):
        steps, _ = self.recurrence(readings, readings.new_zeros(1, readings.size(0), WIDTH))
        return (self.attention(steps).softmax(dim=1) * steps).sum(dim=1)


class GraphNetwork(Encoder):
    def build_layers(self):
        self.register_buffer("edges", torch.stack([torch.arange(12), torch.arange(12).roll(1)]))
        self.first, self.message = nn.Linear(4, WIDTH), nn.Linear(WIDTH, WIDTH)

    def compute_features(self, readings):
        nodes = functional.elu(self.first(readings))
        return nodes.index_add(1, self.edges[1], self.message(nodes[:, self.edges[0]])).relu().mean(dim=1)


class MaskedTransformer(Encoder):
    declarations: ClassVar = {"normalization": "none"}
    has_padding = True

    def build_layers(self):
        self.projection, self.transformer = nn.Linear(4, WIDTH), build_transformer()

    def compute_features(self, readings):
        is_padding = (readings == 0).all(dim=2)
        return average_steps(self.transformer(self.projection(readings), src_key_padding_mask=is_padding), is_padding)


class PartlyFrozenTransformer(MaskedTransformer):
    def build_layers(self):
        super().build_layers()
        for part in (self.projection, self.transformer.layers[0]):
            part.requires_grad_(False)


class VisionTransformer(Encoder):
    def build_layers(self):
        self.patches, self.transformer = nn.Conv2d(4, WIDTH, 1), build_transformer(norm_first=True, activation="gelu")
        self.class_token = nn.Parameter(torch.zeros(1, 1, WIDTH))
        self.positions = nn.Parameter(0.02 * torch.randn(1, 13, WIDTH))

    def compute_features(self, readings):
        tokens = self.patches(convert_to_image(readings)).flatten(2).mT
        tokens = torch.cat([self.class_token.expand(tokens.shape[0], -1, -1), tokens], dim=1)
        return self.transformer(tokens + self.positions)[:, 0]


class RotaryDecoder(Encoder):
    def build_layers(self):
        self.projection, self.norm = nn.Linear(4, WIDTH), nn.RMSNorm(WIDTH)
        self.attention, self.gated = nn.Linear(WIDTH, 3 * WIDTH, bias=False), nn.Linear(WIDTH, 2 * WIDTH)
        self.register_buffer("angles", torch.outer(torch.arange(12.0), 0.3 ** torch.arange(4.0)), persistent=False)

    def rotate_pairs(self, values):
        first, second = values.chunk(2, dim=-1)
        cosines, sines = self.angles.cos(), self.angles.sin()
        return torch.cat([first * cosines - second * sines, first * sines + second * cosines], dim=-1)

    def compute_features(self, readings):
        tokens = self.projection(readings)
        query, key, value = self.attention(self.norm(tokens)).unflatten(2, (3, 2, 8)).permute(2, 0, 3, 1, 4)
        attended = functional.scaled_dot_product_attention(*map(self.rotate_pairs, (query, key)), value, is_causal=True)
        gates, values = self.gated(tokens + attended.transpose(1, 2).flatten(2)).chunk(2, dim=2)
        return (functional.silu(gates) * values).mean(dim=1)


class LowRankAdapter(Encoder):
    """A frozen bfloat16 backbone with a float32 update."""

    def build_layers(self):
        self.backbone = nn.Sequential(nn.Linear(4, 32), nn.GELU()).bfloat16().requires_grad_(False)
        self.frozen = nn.Linear(32, WIDTH).requires_grad_(False)
        self.down, self.up = nn.Linear(32, 4, bias=False), nn.Linear(4, WIDTH, bias=False)
        nn.init.zeros_(self.up.weight)

    def compute_features(self, readings):
        steps = self.backbone(readings.bfloat16()).float()
        return (self.frozen(steps) + self.up(self.down(steps))).relu().mean(dim=1)


class BFloat16Network(PointNet):
    """It casts neither its readings nor its outputs, like a module that was converted after it was written."""

    def build_layers(self):
        super().build_layers()
        self.bfloat16()


class Float16Transformer(MaskedTransformer):
    def build_layers(self):
        super().build_layers()
        self.half()

    def forward(self, readings):
        return super().forward(readings.half()).float()


class AutocastNetwork(PointNet):
    def forward(self, readings):
        with torch.autocast("cpu", torch.bfloat16):
            return super().forward(readings)


ARCHITECTURES = [
    PointNet,
    ResNet,
    MobileNet,
    ConvNeXt,
    UNet,
    TemporalConvolution,
    BidirectionalLstm,
    AttentiveGru,
    GraphNetwork,
    MaskedTransformer,
    PartlyFrozenTransformer,
    VisionTransformer,
    RotaryDecoder,
    LowRankAdapter,
    BFloat16Network,
    Float16Transformer,
    AutocastNetwork,
]
