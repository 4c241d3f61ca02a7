"""The gradient of the training objective, on one node's samples or on several nodes' at once."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import FleetDefinition, NodeConfig
from sheafmesh.model.backpropagation import ForwardPass, run_forward_pass
from sheafmesh.model.objective import Loss, Mask, compute_loss, drop_modalities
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
    starts = np.cumsum([0, *map(len, batches)]).tolist()
    is_present = np.zeros((len(weights), starts[-1]), np.bool_)
    outputs = np.zeros((*is_present.shape, fleet.embedding_size), np.float32)
    passes: dict[str, tuple[int, ForwardPass]] = {}
    with np.errstate(all="ignore"):
        for index, sensor in enumerate(weights):
            arrays = {
                start: batch.inputs[sensor]
                for start, batch in zip(starts, batches, strict=False)
                if sensor in batch.inputs
            }
            readings, rows = _gather_rows(arrays)
            if len(rows) >= MIN_TRAINING_ROWS:
                passes[sensor] = index, (forward := run_forward_pass(fleet, sensor, weights[sensor], readings))
                outputs[index, rows], is_present[index, rows] = forward.outputs, True
        loss, output_gradient, fusion_gradient = _sum_losses(outputs, is_present, fusion, batches, starts)
        scale = np.float32(1 / max(starts[-1], 1))
        encoder_gradients = {
            sensor: forward.backpropagate(output_gradient[index, is_present[index]] * scale)
            for sensor, (index, forward) in passes.items()
        }
    updated_weights = {sensor: forward.weights for sensor, (_, forward) in passes.items()}
    return Gradients(encoder_gradients, fusion_gradient * scale, updated_weights, loss * float(scale))


def _gather_rows(arrays: Mapping[int, FloatArray]) -> tuple[FloatArray, NDArray[np.intp]]:
    """Concatenate the usable rows of `arrays`, which are keyed by their first row's index, and return their indices."""
    if not arrays:
        return np.empty(0, np.float32), np.empty(0, np.intp)
    values = np.concatenate(list(arrays.values())) if len(arrays) > 1 else next(iter(arrays.values()))
    rows = np.concatenate([np.arange(start, start + len(array)) for start, array in arrays.items()])
    is_usable = find_usable_readings(values)
    return (values, rows) if is_usable.all() else (values[is_usable], rows[is_usable])


def _sum_losses(
    outputs: FloatArray, is_present: Mask, fusion: FloatArray, batches: Sequence[SampleBatch], starts: Sequence[int]
) -> Loss:
    """Add the losses of the batches, whose rows of `outputs` (sensors, rows, embedding) begin at `starts`."""
    fusions = fusion.reshape(len(batches), *fusion.shape[-2:])
    value, output_gradient, fusion_gradients = 0.0, np.zeros_like(outputs), np.zeros_like(fusions)
    for index, batch in enumerate(batches):
        rows = slice(starts[index], starts[index + 1])
        sensors = np.flatnonzero(is_present[:, rows].any(axis=1))
        if len(sensors):
            mask = is_present[sensors, rows]
            loss = compute_loss(
                outputs[sensors, rows], mask, drop_modalities(mask), fusions[index, sensors], batch.labels
            )
            value += loss.value
            output_gradient[sensors, rows], fusion_gradients[index, sensors] = (
                loss.output_gradient,
                loss.fusion_gradient,
            )
    return Loss(value, output_gradient, fusion_gradients.reshape(fusion.shape))
