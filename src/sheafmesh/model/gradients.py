"""The gradient of the training objective, on one node's samples or on several nodes' at once."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from sheafmesh.config import FleetDefinition, NodeConfig
from sheafmesh.model.encoders import Encoder, get_encoder
from sheafmesh.model.fusion import stack_embeddings
from sheafmesh.model.objective import compute_loss
from sheafmesh.model.predictor import find_usable_readings
from sheafmesh.storage.types import FloatArray, SampleBatch

MIN_TRAINING_ROWS = 2  # Leave-one-out and batch normalisation both need a second row.


@dataclass(frozen=True)
class Gradients:
    """Gradients of the mean loss per row. `encoders` and `weights` omit a sensor with too few readings.

    `weights[sensor]` is the given weights with the running statistics that the forward pass updated.
    """

    encoders: dict[str, FloatArray]
    fusion: FloatArray
    weights: dict[str, FloatArray]
    loss: float


def compute_gradients(
    config: NodeConfig, weights: Mapping[str, FloatArray], fusion: FloatArray, samples: SampleBatch
) -> Gradients:
    """Run one forward and backward pass over `samples`. The result may hold NaN if the readings overflow."""
    return compute_pooled_gradients(config.fleet, {name: weights[name] for name in config.sensors}, fusion, [samples])


def compute_pooled_gradients(
    fleet: FleetDefinition, weights: Mapping[str, FloatArray], fusion: FloatArray, batches: Sequence[SampleBatch]
) -> Gradients:
    """Do the same for several nodes' `batches`, each with its own heads. A batch may lack sensors and tasks.

    `fusion` is (sensors, embedding + 1) or (batches, 1, sensors, embedding + 1), in the sensor order of `weights`.
    """
    shape = (len(batches), max(map(len, batches)))
    trained: dict[str, Encoder] = {}
    outputs, presence = [], []
    for sensor in weights:
        readings, rows = _gather_rows([batch.inputs.get(sensor) for batch in batches], shape[1])
        sensor_outputs = torch.zeros(shape[0] * shape[1], fleet.embedding_size)
        is_present = torch.zeros(len(sensor_outputs), dtype=torch.bool)
        if len(rows) >= MIN_TRAINING_ROWS:
            encoder = trained[sensor] = get_encoder(fleet, sensor)
            encoder.bind(weights[sensor], is_training=True)
            sensor_outputs = sensor_outputs.index_copy(0, rows, encoder.module(readings))
            is_present[rows] = True
        outputs.append(sensor_outputs.view(*shape, -1))
        presence.append(is_present.view(shape))
    fusion_tensor = torch.tensor(fusion, requires_grad=True)
    loss = compute_loss(
        stack_embeddings(outputs), torch.stack(presence, dim=-1), fusion_tensor, _pad_labels(batches, shape)
    ) / sum(map(len, batches))
    parameters = [fusion_tensor, *(parameter for encoder in trained.values() for parameter in encoder.parameters)]
    gradients = iter(torch.autograd.grad(loss, parameters, materialize_grads=True))
    return Gradients(
        loss=loss.item(),
        fusion=next(gradients).numpy(),
        encoders={
            sensor: encoder.flatten_gradients([next(gradients) for _ in encoder.parameters])
            for sensor, encoder in trained.items()
        },
        weights={
            sensor: encoder.read_weights() if encoder.has_statistics else weights[sensor]
            for sensor, encoder in trained.items()
        },
    )


def _gather_rows(arrays: Sequence[FloatArray | None], padded_row_count: int) -> tuple[Tensor, Tensor]:
    """Concatenate the usable rows of `arrays`, and return them with their indices in the padded batch."""
    present = {index: array for index, array in enumerate(arrays) if array is not None}
    if not present:
        return torch.empty(0), torch.empty(0, dtype=torch.int64)
    values = np.concatenate(list(present.values()))
    rows = np.concatenate([index * padded_row_count + np.arange(len(array)) for index, array in present.items()])
    is_usable = find_usable_readings(values)
    return torch.from_numpy(values[is_usable]), torch.from_numpy(rows[is_usable])


def _pad_labels(batches: Sequence[SampleBatch], shape: tuple[int, int]) -> dict[str, Tensor]:
    labels: dict[str, FloatArray] = {}
    for index, batch in enumerate(batches):
        for task, values in batch.labels.items():
            if task not in labels:
                labels[task] = np.full((*shape, values.shape[1]), np.nan, np.float32)
            labels[task][index, : len(values)] = values
    return {task: torch.from_numpy(values) for task, values in labels.items()}
