"""Encoders, adapters and tasks that use common PyTorch idioms. Readings are (6, 4), or (length, 4)."""

import io
import random
import sys
import threading
import warnings

import numpy as np
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

from sheafmesh.config import AdapterDefinition, EncoderDefinition, FleetDefinition, NodeConfig, TaskDefinition
from sheafmesh.migrations.fleets import upgrade_fleet
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import Task, get_tasks

SHAPE, BEAM_COUNT = (6, 4), 8


class Plain(nn.Module):
    def __init__(self, input_shape, embedding_size):
        super().__init__()
        self.first, self.last = nn.Linear(input_shape[-1], 24), nn.Linear(24, embedding_size)

    def forward(self, readings):
        return self.last(self.first(readings).relu().mean(1))


class InPlaceAccumulator(Plain):
    def forward(self, readings):
        level = torch.zeros(readings.size(0), 4)
        for step in readings.unbind(1):
            level += 0.2 * (step - level)
        return super().forward(level[:, None])


class NegativePadding(Plain):
    def forward(self, readings):
        return super().forward(readings + functional.pad(readings, (0, 0, 0, -5)))


class TransposedFilters(Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.convolution = nn.Conv2d(1, 1, 3)

    def forward(self, readings):
        filtered = functional.conv2d(readings[:, None], self.convolution.weight.transpose(2, 3), padding=1)
        return super().forward(readings + filtered[:, 0])


class InPlaceScaling(Plain):
    def forward(self, readings):
        readings /= 3
        return super().forward(readings.view(readings.size(0), -1, readings.size(-1)))


class Squeeze(Plain):
    def forward(self, readings):
        return self.last(self.first(readings).relu().mean(1, True).squeeze()).view(readings.size(0), -1)


class SqueezeBeforeNormalization(Plain):
    def forward(self, readings):
        return self.last(functional.normalize(self.first(readings).relu().mean(1, True).squeeze(), dim=1))


class RowLoop(Plain):
    def forward(self, readings):
        if torch.compiler.is_compiling():
            return super().forward(readings)
        return torch.cat([Plain.forward(self, row[None]) for row in readings])


class Lambda(Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.run_layers = lambda readings: self.last(self.first(readings).relu().mean(1))

    def forward(self, readings):
        return self.run_layers(readings)


class CachedEncoding(Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.register_buffer("encoding", None, persistent=False)

    def forward(self, readings):
        encoding = torch.arange(24.0).sin().view(SHAPE) / 4
        if not torch.compiler.is_compiling():
            if self.encoding is None or self.encoding.shape != readings.shape:
                self.encoding = encoding.repeat(readings.size(0), 1, 1)
            encoding = self.encoding
        return super().forward(readings + encoding)


class ForwardHook(Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.features = {}
        self.first.requires_grad_(False).register_forward_hook(lambda *call: self.features.update(hidden=call[2]))

    def forward(self, readings):
        self.first(readings)
        return self.last(self.features["hidden"].relu().mean(1))


class InnerForwardHook(ForwardHook):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.first = nn.Sequential(self.first, nn.ReLU())


class KeptTensor(Plain):
    def forward(self, readings):
        self.hidden = self.first(readings).relu()
        return self.last(self.hidden.mean(1))


class WeightNorm(Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        with warnings.catch_warnings(action="ignore"):
            nn.utils.weight_norm(self.first)


class Lock(Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.lock, self.operators = threading.Lock(), functional

    def forward(self, readings):
        with self.lock:
            return self.last(self.operators.relu(self.first(readings)).mean(1))


class WeightView(Plain):
    def forward(self, readings):
        return super().forward(readings + self.first.weight.view(-1)[:4])


class FrozenStatistics(Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.normalization = nn.BatchNorm1d(6)

    def train(self, mode=True):
        super().train(mode)
        self.normalization.eval()

    def forward(self, readings):
        return super().forward(self.normalization(readings))


class EvaluationCache(Plain):
    def train(self, mode=True):
        self.cache = {}
        return super().train(mode)

    def forward(self, readings):
        if self.training or torch.compiler.is_compiling() or not self.cache:
            self.cache["weight"] = functional.normalize(self.first.weight)
        return self.last(functional.linear(readings, self.cache["weight"]).relu().mean(1))


class MergedLowRankUpdate(Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.first.weight.requires_grad, self.is_merged = False, False
        self.left, self.right = nn.Parameter(torch.zeros(24, 2)), nn.Parameter(torch.randn(2, 4))

    def train(self, mode=True):
        if mode == self.is_merged:
            self.first.weight.data += (-1 if mode else 1) * self.left @ self.right
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, readings):
        update = 0 if self.is_merged else readings @ (self.left @ self.right).T
        return self.last((self.first(readings) + update).relu().mean(1))


class TorchScriptBackbone(Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        torch.jit.save(torch.jit.script(self.first.requires_grad_(False)), content := io.BytesIO())
        self.first = torch.jit.load(io.BytesIO(content.getvalue()))


def build_scripted_encoder(input_shape, embedding_size):
    layers = nn.Flatten(), nn.Linear(24, 32), nn.BatchNorm1d(32), nn.ReLU(), nn.Linear(32, embedding_size)
    return torch.jit.script(nn.Sequential(*layers))


class Len(Plain):
    def forward(self, readings):
        return super().forward(readings.view(len(readings), -1).view(len(readings), *SHAPE))


class Recurrent(Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.first = nn.GRU(4, 24, batch_first=True)

    def forward(self, readings):
        lengths = (~readings.isnan().any(2)).sum(1).clamp(min=1)
        return self.last(self.first(readings.nan_to_num())[0][torch.arange(readings.size(0)), lengths - 1])


class Truncation(Plain):
    def forward(self, readings):
        readings = readings[:, :20]
        return self.last(self.first(readings.nan_to_num()).relu().masked_fill(readings.isnan().any(2, True), 0).amax(1))


class GlobalPooling(Plain):
    def forward(self, readings):
        features = self.first(readings.nan_to_num()).relu().masked_fill(readings.isnan().any(2, True), 0).mT
        return self.last(functional.max_pool1d(features, features.size(2)).squeeze(2))


class WeightConstraints(Plain):
    def forward(self, readings):
        self.first.weight.data *= torch.ones(24, 4).tril()
        self.last.weight.data = torch.renorm(self.last.weight.data, 2, 0, 0.5)
        return super().forward(readings)


class SparseAdjacency(Plain):
    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape, embedding_size)
        self.register_buffer("adjacency", torch.eye(4).to_sparse())

    def forward(self, readings):
        return super().forward(torch.sparse.mm(self.adjacency, readings.reshape(-1, 4).T).T.reshape(-1, *SHAPE))


class SparseAttribute(Plain):
    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape, embedding_size)
        self.adjacency = torch.eye(4).to_sparse()

    def forward(self, readings):
        return super().forward(readings[..., self.adjacency.indices()[1]] * self.adjacency.values())


OFFSETS_WITH_GRAPH = torch.ones(4, requires_grad=True).square()


class GlobalConstant(Plain):
    def forward(self, readings):
        return super().forward(readings + OFFSETS_WITH_GRAPH - 1)


class ZeroFinalNorm(Plain):
    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape, embedding_size)
        self.norm = nn.LayerNorm(embedding_size)
        nn.init.zeros_(self.norm.weight)

    def forward(self, readings):
        return self.norm(super().forward(readings))


class RunningMinimum(Plain):
    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape, embedding_size)
        self.register_buffer("minimum", torch.tensor(torch.inf))
        self.register_buffer("unused_threshold", torch.tensor(torch.nan))

    def forward(self, readings):
        if self.training:
            self.minimum.copy_(self.minimum.minimum(readings.min()))
        return super().forward(readings)


class ReentrantCheckpoint(Plain):
    def forward(self, readings):
        hidden = self.first(readings).relu().mean(1)
        return checkpoint(self.last, hidden, use_reentrant=True) if self.training else self.last(hidden)


class ComplexFilter(Plain):
    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape, embedding_size)
        self.filter = nn.Linear(2, 2, dtype=torch.cfloat)

    def forward(self, readings):
        values = self.filter(torch.complex(readings[..., :2], readings[..., 2:]))
        return super().forward(torch.cat([values.real, values.imag], -1))


class DoublePrecision(Plain):
    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape, embedding_size)
        self.double()

    def forward(self, readings):
        return super().forward(readings.double()).float()


class RandomConstants(Plain):
    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape, embedding_size)
        self.register_buffer("offsets", torch.tensor(self.draw_offsets(), dtype=torch.float32))

    def draw_offsets(self):
        return np.random.randn(4) + random.random()

    def forward(self, readings):
        return super().forward(readings + self.offsets)


class UnseededConstants(RandomConstants):
    def draw_offsets(self):
        return np.random.default_rng().normal(size=4)


class PaddingAdapter(nn.Module):
    def __init__(self, input_shape, encoder_input_shape):
        super().__init__()

    def forward(self, readings):
        return functional.pad(readings, (0, 0, 0, 2), value=torch.nan)


class EmptyParameters(Plain):
    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape, embedding_size)
        self.device_marker, self.registers = nn.Parameter(torch.empty(0)), nn.Parameter(torch.empty(0, 4))

    def forward(self, readings):
        return super().forward(readings.to(self.device_marker.device))


class ZeroOutputLayer(Plain):
    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape, embedding_size)
        nn.init.zeros_(self.last.weight)
        nn.init.zeros_(self.last.bias)


class IntegerSize(Plain):
    def forward(self, readings):
        return super().forward(readings.reshape(int(readings.shape[0]), *SHAPE))


class ConditionalScaling(Plain):
    """Its rows are independent unless one has a large value."""

    def forward(self, readings):
        return super().forward(readings / 255 if readings.max() > 50 else readings)


class RowMixing(Plain):
    def forward(self, readings):
        return super().forward(readings.lerp(readings.roll(1, 0), 0.4))


class Exit(Plain):
    def forward(self, readings):
        if readings.max() > 50:
            sys.exit("the reading is implausible")
        return super().forward(readings)


class Adapter(nn.Module):
    def __init__(self, input_shape, encoder_input_shape):
        super().__init__()


class InPlaceAdapter(Adapter):
    def forward(self, readings):
        readings[:, 0] -= 0.5
        return readings.mul_(2)


class ValidatingAdapter(Adapter):
    def forward(self, readings):
        if not (readings.abs() < 50).all():
            raise ValueError("the reading is implausible")
        return readings


class CentroidAdapter(Adapter):
    def forward(self, points):
        return points.nanmean(1)


class RowMixingAdapter(Adapter):
    def forward(self, readings):
        return readings.lerp(readings.roll(1, 0), 0.4)


class TensorTask(Task):
    output_size, label_size = BEAM_COUNT, 1

    def compute_targets(self, labels):
        return functional.one_hot(torch.tensor(labels[:, 0]).long(), BEAM_COUNT).float().requires_grad_()

    def compute_metrics(self, predictions, labels):
        return {"score": 100 * np.mean(predictions.argmax(axis=1) == labels[:, 0])}


class SqueezingTask(TensorTask):
    def compute_targets(self, labels):
        return np.stack([labels.squeeze() == beam for beam in range(BEAM_COUNT + 1)], axis=1)

    def convert_outputs(self, outputs):
        return outputs[:, :-1].reshape(len(outputs), -1)


class RowMixingTask(TensorTask):
    def convert_outputs(self, outputs):
        return outputs / outputs.max()


def get_factory_name(factory):
    return f"{factory.__module__}:{factory.__name__}"


def build_config(encoder=None, adapter=None, task=None, shape=SHAPE, version=6, normalization="none", **declarations):
    """Return a node with the sensor `sensor` and the task `beam`. Each part is built in unless it is given."""
    declarations = getattr(encoder, "declarations", {}) | declarations
    definition = EncoderDefinition(input_shape=shape, normalization=normalization, **declarations)
    fleet = FleetDefinition(
        name="test",
        authority_key="",
        epoch_unix_seconds=0,
        format_version=version,
        embedding_size=16,
        encoders={"sensor": replace(definition, factory=get_factory_name(encoder)) if encoder else definition},
        tasks={"beam": TaskDefinition(factory=task and get_factory_name(task))},
    )
    if isinstance(adapter, type):
        adapter = AdapterDefinition(input_shape=shape, factory=get_factory_name(adapter))
    adapters = {"sensor": adapter} if adapter else {}
    return NodeConfig(
        id="node",
        fleet=upgrade_fleet(fleet, {}),
        sensors=("sensor",),
        tasks=("beam",),
        beam_count=BEAM_COUNT,
        adapters=adapters,
    )


def draw_samples(config, row_count, seed=0, length=6):
    """Return float32 readings that vary smoothly with the beam."""
    generator, inputs = np.random.default_rng(seed), {}
    angles = generator.random(row_count)
    for sensor in config.sensors:
        shape = [length if size < 0 else size for size in config.get_input_shape(sensor)]
        phases = angles.reshape(-1, *[1] * len(shape)) * (2 + np.arange(shape[-1]) % 4) + np.arange(shape[-1])
        inputs[sensor] = (np.sin(phases) + generator.normal(0, 0.03, (row_count, *shape))).astype(np.float32)
    return SampleBatch(inputs, {"beam": get_tasks(config)["beam"].convert_labels((angles * BEAM_COUNT).astype(int))})
