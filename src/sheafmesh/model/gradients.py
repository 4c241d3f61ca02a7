"""The gradient of the training objective, on one node's batch or on several nodes' at once."""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch

from sheafmesh.model.augmentation import add_pixel_noise
from sheafmesh.model.consistency import add_consistency_gradient
from sheafmesh.model.dense import NO_TRANSFORM, BackwardPass, GradientTransform, run_mlp_pass
from sheafmesh.model.device import Vector
from sheafmesh.model.objective import Mask, compute_loss
from sheafmesh.model.rows import Batch, SensorBatch
from sheafmesh.storage.types import FloatArray


class Gradients(NamedTuple):
    """Gradients of the mean loss per row, for the sensors that the batches have and for each batch's fusion.

    `buffer_changes` are flat vectors that are zero but for the running statistics, for the encoders that have any.
    """

    encoders: dict[str, Vector]
    fusions: list[FloatArray]
    buffer_changes: dict[str, Vector]
    loss: float


class TrainingPass(NamedTuple):
    """One encoder's outputs for the rows of all parts. `buffer_changes` is None if it has no running statistics."""

    outputs: FloatArray
    run_backward_pass: BackwardPass
    buffer_changes: FloatArray | None


def compute_gradients(
    weights: Mapping[str, Vector],
    batches: Sequence[Batch],
    fusions: Sequence[FloatArray],
    map_sensors: Callable[[Callable[[str], Any], Iterable[str]], Iterable[Any]] = map,
    fixed_sensors: Collection[str] = (),
    fixed_outputs: dict[str, FloatArray] | None = None,
    transforms: Mapping[str, GradientTransform] = {},
) -> Gradients:
    """Run one forward and backward pass. Each batch has its own heads, and its node's fusion parameters.

    An encoder may raise any exception, and the result may hold NaN. `map_sensors` may run the encoders in parallel.
    The encoders of `fixed_sensors` get no backward pass and no gradient. `fixed_outputs` keeps their outputs for
    further calls on the same batches. Only plain MLPs take `transforms`.
    """
    row_count, embedding_size = sum(len(batch.is_present) for batch in batches), fusions[0].shape[1] - 1
    masks = [batch.is_present.numpy().T for batch in batches]
    outputs = [np.zeros((*mask.shape, embedding_size), np.float32) for mask in masks]
    # For each sensor: the index of each batch that has it, and the position of its rows in that batch's `outputs`.
    positions: dict[str, list[tuple[int, tuple[int, Mask]]]] = {sensor: [] for sensor in weights}
    for index, batch in enumerate(batches):
        for sensor, position in zip(batch.sensors, enumerate(masks[index]), strict=True):
            positions[sensor].append((index, position))
    sensors = [sensor for sensor, parts in positions.items() if parts]

    def run_forward_pass(sensor: str) -> TrainingPass:
        parts = [batches[index].sensors[sensor] for index, _ in positions[sensor]]
        return run_training_pass(weights[sensor], parts, transforms.get(sensor, NO_TRANSFORM))

    fixed_outputs = {} if fixed_outputs is None else fixed_outputs
    due_sensors = [sensor for sensor in sensors if sensor not in fixed_outputs]
    passes: dict[str, TrainingPass] = dict(zip(due_sensors, map_sensors(run_forward_pass, due_sensors), strict=True))
    fixed_outputs |= {sensor: item.outputs for sensor, item in passes.items() if sensor in fixed_sensors}
    for sensor in sensors:
        rows = passes[sensor].outputs if sensor in passes else fixed_outputs[sensor]
        for index, position in positions[sensor]:
            count = np.count_nonzero(position[1])
            outputs[index][position], rows = rows[:count], rows[count:]
    losses, fusion_gradients = [], [np.zeros_like(fusion) for fusion in fusions]
    for batch, values, mask, fusion, gradient in zip(batches, outputs, masks, fusions, fusion_gradients, strict=True):
        losses.append(compute_loss(values, mask, fusion[batch.sensor_indices], batch.targets))
        add_consistency_gradient(losses[-1], values, batch)
        gradient[batch.sensor_indices] = losses[-1].fusion_gradient / row_count

    def run_backward_pass(sensor: str) -> Vector:
        gradient = np.concatenate([losses[index].output_gradient[rows] for index, rows in positions[sensor]])
        return passes[sensor].run_backward_pass(gradient / np.float32(row_count))

    moving_sensors = [sensor for sensor in sensors if sensor not in fixed_sensors]
    return Gradients(
        dict(zip(moving_sensors, map_sensors(run_backward_pass, moving_sensors), strict=True)),
        fusion_gradients,
        {sensor: item.buffer_changes for sensor, item in passes.items() if item.buffer_changes is not None},
        sum(loss.value for loss in losses) / row_count,
    )


def run_training_pass(
    weights: Vector, parts: Sequence[SensorBatch], transform: GradientTransform = NO_TRANSFORM
) -> TrainingPass:
    """Run the encoder in training mode on one sensor's `parts`. Only a plain MLP takes a `transform`."""
    encoder = parts[0].source.get_encoder()
    parts = [
        part._replace(features=add_pixel_noise(part.features)) if part.source.has_pixel_noise else part
        for part in parts
    ]
    if encoder.is_plain_mlp:
        inputs = parts[0].features if len(parts) == 1 else torch.cat([part.features for part in parts])
        layout = encoder.prototype.weight_map.layout
        return TrainingPass(*run_mlp_pass(layout, weights, inputs.numpy(), transform), None)
    encoder.bind(weights, is_training=True)
    chunk_rows = min(part.source.cost.get_chunk_rows() for part in parts)
    if len(parts) == 1 or len({part.features.shape[1:] for part in parts}) > 1:
        outputs = torch.cat([encoder.resume_pass(part.features, chunk_rows) for part in parts])
    else:
        outputs = encoder.resume_pass(torch.cat([part.features for part in parts]), chunk_rows)
    outputs = outputs.cpu()

    def run_backward_pass(gradient: FloatArray) -> Vector:
        product = (outputs * torch.from_numpy(gradient)).sum()  # `grad_outputs` would import SymPy, which takes 1 s.
        return encoder.compute_gradient(product)

    buffer_changes = encoder.read_buffer_changes() if encoder.has_buffers else None
    return TrainingPass(outputs.detach().numpy(), run_backward_pass, buffer_changes)
