"""The gradient of the training objective on one node's samples."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from sheafmesh.config import NodeConfig
from sheafmesh.model.encoders import Encoder, get_encoder
from sheafmesh.model.fusion import stack_embeddings
from sheafmesh.model.objective import compute_loss
from sheafmesh.model.predictor import find_finite_rows
from sheafmesh.storage.types import FloatArray, SampleBatch

MIN_TRAINING_ROWS = 2  # Leave-one-out and batch normalisation both need a second row.
INPUT_NOISE = 0.0


@dataclass(frozen=True)
class Gradients:
    """Gradients of the mean loss per row. `encoders` and `weights` omit a sensor with too few readings.

    `weights[sensor]` is a new copy of the given weights, with the running statistics that the forward pass updated.
    """

    encoders: dict[str, FloatArray]
    fusion: FloatArray
    weights: dict[str, FloatArray]


def compute_gradients(
    config: NodeConfig, weights: Mapping[str, FloatArray], fusion: FloatArray, samples: SampleBatch
) -> Gradients:
    """Run one forward and backward pass over `samples`. The result may hold NaN if the readings overflow."""
    encoders = {sensor: get_encoder(config.fleet, sensor) for sensor in config.sensors}
    outputs, presence = [], []
    for sensor, encoder in encoders.items():
        encoder.bind(weights[sensor], is_training=True)
        values, is_present = encode_for_training(encoder, samples.inputs[sensor], config.fleet.embedding_size)
        outputs.append(values)
        presence.append(is_present)
    trained = {name: encoders[name] for name, values in zip(encoders, outputs, strict=True) if values.requires_grad}
    fusion_tensor = torch.tensor(fusion, requires_grad=True)
    labels = {task: torch.from_numpy(values) for task, values in samples.labels.items()}
    loss = compute_loss(stack_embeddings(outputs), torch.stack(presence, dim=1), fusion_tensor, labels) / len(samples)
    parameters = [parameter for encoder in trained.values() for parameter in encoder.parameters]
    fusion_gradient, *gradients = torch.autograd.grad(loss, [fusion_tensor, *parameters], allow_unused=True)
    remaining = iter(gradients)
    return Gradients(
        {
            name: encoder.flatten_gradients([next(remaining) for _ in encoder.parameters])
            for name, encoder in trained.items()
        },
        fusion_gradient.numpy(),
        {name: encoder.read_weights() for name, encoder in trained.items()},
    )


def encode_for_training(encoder: Encoder, readings: FloatArray, embedding_size: int) -> tuple[Tensor, Tensor]:
    """Return differentiable (rows, embedding) outputs, zero where the reading is missing, and the presence mask."""
    is_present = find_finite_rows(readings)
    outputs = torch.zeros(len(readings), embedding_size)
    if is_present.sum() < MIN_TRAINING_ROWS:
        return outputs, torch.zeros(len(readings), dtype=torch.bool)
    inputs = torch.from_numpy(readings[is_present])
    if INPUT_NOISE:
        inputs = inputs + (torch.rand(inputs.shape) - 0.5) * (INPUT_NOISE * 12**0.5 * inputs.std(dim=0))
    rows = torch.from_numpy(np.flatnonzero(is_present))
    return outputs.index_copy(0, rows, encoder.module(inputs)), torch.from_numpy(is_present)
