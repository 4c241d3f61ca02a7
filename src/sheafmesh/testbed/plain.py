"""The plain PyTorch references: what an engineer would write without this package.

Standardised readings pass through the fleet's encoders, a layer normalisation and one linear head per node and task.
AdamW minimises the cross-entropy, or the squared error for other labels. Only the user's factories and weights are
shared with the product: this module imports nothing from `sheafmesh.model` or `sheafmesh.data`.
"""

import copy
import math
import pkgutil
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
import safetensors.torch
import torch
from torch import Tensor, nn
from torch.nn import functional

from sheafmesh.config import VARIABLE_LENGTH, FleetDefinition, NodeConfig
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import Task, get_tasks
from sheafmesh.tasks.beam.task import BeamTask
from sheafmesh.tasks.blockage import BlockageTask
from sheafmesh.tasks.classification import ClassificationTask


@dataclass(frozen=True)
class PlainParameters:
    """The training schedule. `journal/references.md` has the sweep."""

    rows_per_node: int = 32
    nodes_per_step: int = 4
    epoch_count: int = 30
    min_step_count: int = 100
    max_step_count: int = 4_000
    checkpoint_count: int = 4
    learning_rate: float = 3e-3
    pretrained_learning_rate: float = 1e-4
    head_learning_rate: float = 1e-2
    weight_decay: float = 0.1
    max_statistics_values: int = 10_000_000
    prediction_rows: int = 256


PARAMETERS = PlainParameters()


class _Standardizer(nn.Module):
    """Subtracts the mean and divides by the deviation, in float64: for each element of a vector.

    An image has a mean for each pixel, which removes a fixed camera's background, and one deviation.
    """

    def __init__(self, values: Tensor) -> None:
        super().__init__()
        values = values.double()
        self.mean = values.nanmean(dim=0).nan_to_num()
        deviation = (values - self.mean).square().nanmean(dim=0 if values.ndim == 2 else None).sqrt()
        self.deviation = torch.where(deviation > 0, deviation, 1.0)

    def forward(self, values: Tensor) -> Tensor:
        return ((values - self.mean) / self.deviation).float()


class _Head(nn.Linear):
    """Regression on standardised labels."""

    def __init__(self, feature_count: int, labels: Tensor) -> None:
        super().__init__(feature_count, labels.shape[1])
        nn.init.zeros_(self.weight)
        nn.init.zeros_(self.bias)
        self.standardizer = _Standardizer(labels)

    def compute_loss(self, outputs: Tensor, labels: Tensor) -> Tensor:
        targets: Tensor = self.standardizer(labels).nan_to_num()
        return ((outputs - targets).square() * ~labels.isnan()).mean()

    def convert_outputs(self, outputs: Tensor) -> Tensor:
        return (outputs * self.standardizer.deviation + self.standardizer.mean).float()


class _SoftmaxHead(_Head):
    """The class is the largest label value."""

    def compute_loss(self, outputs: Tensor, labels: Tensor) -> Tensor:
        classes = labels.argmax(dim=1).masked_fill(labels.isnan().any(dim=1), -1)
        return functional.cross_entropy(outputs, classes, ignore_index=-1, reduction="sum") / len(labels)

    def convert_outputs(self, outputs: Tensor) -> Tensor:
        return outputs.softmax(dim=1)


class _SigmoidHead(_Head):
    """Each label value is a flag."""

    def compute_loss(self, outputs: Tensor, labels: Tensor) -> Tensor:
        return functional.binary_cross_entropy_with_logits(outputs, labels.nan_to_num(), (~labels.isnan()).float())

    def convert_outputs(self, outputs: Tensor) -> Tensor:
        return outputs.sigmoid()


_HEAD_TYPES: dict[type[Task], type[_Head]] = {
    BeamTask: _SoftmaxHead,
    ClassificationTask: _SoftmaxHead,
    BlockageTask: _SigmoidHead,
}


class PlainModel(nn.Module):
    """Shared encoders, and each node's heads on the concatenated embeddings of its sensors."""

    def __init__(self, configs: Sequence[NodeConfig], batches: Sequence[SampleBatch]) -> None:
        super().__init__()
        self.fleet = fleet = configs[0].fleet
        self.node_sensors = [config.sensors for config in configs]
        self.adapters = [_build_adapters(config) for config in configs]
        self.encoders: dict[str, nn.Module] = {}
        self.standardizers: dict[str, nn.Module] = {}
        for sensor in fleet.encoders:
            holders = [index for index, config in enumerate(configs) if sensor in config.sensors]
            if holders:
                self.encoders[sensor] = _build_encoder(fleet, sensor)
                self.standardizers[sensor] = self._fit_standardizer(
                    sensor, {index: batches[index] for index in holders}
                )
        self.encoder_list = nn.ModuleList(self.encoders.values())  # A ModuleDict refuses some sensor names.
        self.heads = [_build_heads(config, batch) for config, batch in zip(configs, batches, strict=True)]

    def compute_features(self, nodes: Sequence[int], inputs: Sequence[Mapping[str, FloatArray]]) -> list[Tensor]:
        """Return each node's features. A missing reading has a zero embedding."""
        embeddings: list[dict[str, Tensor]] = [{} for _ in nodes]
        for sensor, encoder in self.encoders.items():
            ranks = [rank for rank, node in enumerate(nodes) if sensor in self.node_sensors[node]]
            parts = [self._adapt_readings(nodes[rank], sensor, inputs[rank][sensor]) for rank in ranks]
            if not parts:
                continue
            length = max(part.shape[1] for part in parts)
            readings = self.standardizers[sensor](torch.cat([_pad_readings(part, length) for part in parts])).float()
            is_nan = readings.isnan().flatten(1)
            is_present = ~(is_nan.all(dim=1) if _has_variable_length(self.fleet, sensor) else is_nan.any(dim=1))
            outputs = torch.zeros(len(readings), self.fleet.embedding_size)
            if is_present.sum() > self.training:  # Batch normalisation needs two rows to train.
                outputs[is_present] = encoder(readings[is_present])
            for rank, part in zip(ranks, torch.split(outputs, [len(part) for part in parts]), strict=True):
                embeddings[rank][sensor] = part
        return [torch.cat(list(parts.values()), dim=1) for parts in embeddings]

    @torch.no_grad()
    def predict_tasks(self, node: int, samples: SampleBatch) -> dict[str, FloatArray]:
        """Return the node's predictions for each task."""
        chunk_size = PARAMETERS.prediction_rows
        chunks = [samples.select_rows(slice(row, row + chunk_size)) for row in range(0, len(samples), chunk_size)]
        features = torch.cat([self.compute_features([node], [chunk.inputs])[0] for chunk in chunks])
        return {
            task: head.convert_outputs(head(features).nan_to_num()).numpy() for task, head in self.heads[node].items()
        }

    def _fit_standardizer(self, sensor: str, batches: Mapping[int, SampleBatch]) -> nn.Module:
        arrays = {node: batch.inputs[sensor] for node, batch in batches.items() if len(batch)}
        if not arrays or not self.fleet.encoders[sensor].get_scaling().is_normalized:
            return nn.Identity()
        stride = math.ceil(sum(array.size for array in arrays.values()) / PARAMETERS.max_statistics_values)
        parts = [self._adapt_readings(node, sensor, array[::stride]) for node, array in arrays.items()]
        is_variable = _has_variable_length(self.fleet, sensor)
        return _Standardizer(torch.cat([part.flatten(0, 1) if is_variable else part for part in parts]))

    def _adapt_readings(self, node: int, sensor: str, readings: FloatArray) -> Tensor:
        values = torch.tensor(readings)
        adapter = self.adapters[node].get(sensor)
        return values if adapter is None else adapter(values.double())


def can_train_plain(config: NodeConfig) -> bool:
    """Return whether the node's predictions have the form of its labels, which a user's own task may not have."""
    return all(task.output_size == task.label_size for task in get_tasks(config).values())


def train_plain(configs: Sequence[NodeConfig], batches: Sequence[SampleBatch], seed: int) -> Iterator[PlainModel]:
    """Train on each node's batch, and yield evenly spaced copies of the model for the caller to validate."""
    rng, parameters = np.random.default_rng(seed), PARAMETERS
    torch.manual_seed(seed)
    model = PlainModel(configs, batches)
    row_counts = np.array([len(batch) for batch in batches])
    frequencies = np.maximum(row_counts / parameters.rows_per_node, 1) * (row_counts > 0)
    if not row_counts.any():
        yield model.eval()
        return
    node_count = min(parameters.nodes_per_step, int(np.count_nonzero(row_counts)))
    step_count = parameters.epoch_count * frequencies.sum() / node_count
    step_count = int(np.clip(step_count, parameters.min_step_count, parameters.max_step_count))
    encoder_groups = [
        {
            "params": [tensor for tensor in encoder.parameters() if tensor.requires_grad],
            "peak_lr": parameters.pretrained_learning_rate
            if model.fleet.encoders[sensor].pretrained_weights
            else parameters.learning_rate,
        }
        for sensor, encoder in model.encoders.items()
    ]
    # A step visits few nodes, so each node's heads have their own optimizer.
    head_groups = [
        {"params": list(nn.ModuleList(heads.values()).parameters()), "peak_lr": parameters.head_learning_rate}
        for heads in model.heads
    ]
    encoder_optimizer, *head_optimizers = (
        torch.optim.AdamW(groups, weight_decay=parameters.weight_decay, fused=True)
        for groups in (encoder_groups, *([group] for group in head_groups))
    )
    for steps in np.array_split(np.arange(step_count), parameters.checkpoint_count):
        for step in steps.tolist():
            nodes = rng.choice(len(configs), node_count, p=frequencies / frequencies.sum()).tolist()
            drawn = [batches[i].select_rows(rng.permutation(row_counts[i])[: parameters.rows_per_node]) for i in nodes]
            losses = [
                head.compute_loss(head(features), torch.tensor(batch.labels[task]))
                for node, batch, features in zip(
                    nodes, drawn, model.compute_features(nodes, [batch.inputs for batch in drawn]), strict=True
                )
                for task, head in model.heads[node].items()
            ]
            torch.autograd.backward(losses)
            rate_factor = min(20 * (step + 1) / step_count, (1 + math.cos(math.pi * step / step_count)) / 2)
            for optimizer in (encoder_optimizer, *(head_optimizers[node] for node in set(nodes))):
                for group in optimizer.param_groups:
                    group["lr"] = rate_factor * group["peak_lr"]
                optimizer.step()
                optimizer.zero_grad()
        yield copy.deepcopy(model).eval()


def _build_encoder(fleet: FleetDefinition, sensor: str) -> nn.Module:
    definition = fleet.encoders[sensor]
    factory = pkgutil.resolve_name(definition.factory)
    encoder: nn.Module = factory(definition.input_shape, fleet.embedding_size, **definition.arguments)
    if definition.pretrained_weights is not None:
        encoder.load_state_dict(safetensors.torch.load_file(definition.pretrained_weights))
    return nn.Sequential(encoder, nn.LayerNorm(fleet.embedding_size, elementwise_affine=False))


def _build_adapters(config: NodeConfig) -> dict[str, nn.Module]:
    return {
        sensor: pkgutil.resolve_name(adapter.factory)(
            adapter.input_shape, config.fleet.encoders[sensor].input_shape, **adapter.arguments
        )
        for sensor, adapter in config.adapters.items()
    }


def _build_heads(config: NodeConfig, samples: SampleBatch) -> dict[str, _Head]:
    feature_count = len(config.sensors) * config.fleet.embedding_size
    return {
        name: _HEAD_TYPES.get(type(task), _Head)(feature_count, torch.tensor(samples.labels[name]))
        for name, task in get_tasks(config).items()
    }


def _has_variable_length(fleet: FleetDefinition, sensor: str) -> bool:
    return fleet.encoders[sensor].input_shape[0] == VARIABLE_LENGTH


def _pad_readings(readings: Tensor, length: int) -> Tensor:
    """Pad variable-length readings with NaN along axis 1."""
    padding = [0, 0] * (readings.ndim - 2) + [0, length - readings.shape[1]]
    return functional.pad(readings, padding, value=math.nan) if padding[-1] else readings
