"""The consistency loss: each CNN of a node with several sensors learns to predict the other sensors' embeddings.

Labels of one task teach an encoder to discard what other tasks need. What two sensors both observe is the scene, so
an encoder that predicts the others keeps it. The sensors are the vertices of a cellular sheaf. On the edge from a
teacher to a student, the teacher's restriction map whitens its embedding, and the student's is the ridge regression
onto the result. Both are solved on each batch, and are never stored or sent. journal/cross-sensor.md has the figures.
"""

from dataclasses import dataclass

import numpy as np

from sheafmesh.model.objective import Loss, Mask, compute_regression_gradient, normalize_vectors
from sheafmesh.model.rows import Batch
from sheafmesh.storage.types import FloatArray

_EPSILON = 1e-12


@dataclass(frozen=True)
class ConsistencyParameters:
    """`weight` is the norm of the consistency gradient over that of the label gradient, at the student's outputs."""

    weight: float = 1.0
    # Added to the eigenvalues of a teacher's covariance, whose trace is 1.
    whitening_damping: float = 0.02
    # A teacher's weight rises from 0 to 1 over this range of the fraction of the labels' variance that it explains.
    gate_range: tuple[float, float] = (0.05, 0.1)
    # Fewer targets than this cannot show what a teacher is worth for a task that the node lacks.
    min_gating_target_count: int = 16
    min_row_count: int = 16


PARAMETERS = ConsistencyParameters()


@np.errstate(all="ignore")  # An encoder's NaN or overflow reaches the gradients, which the caller checks.
def add_consistency_gradient(loss: Loss, outputs: FloatArray, batch: Batch) -> None:
    """Add to each CNN's part of `loss.output_gradient`. `outputs` are those from which `loss` was computed."""
    is_present, sources = batch.is_present.numpy().T, [part.source for part in batch.sensors.values()]
    if len(sources) < 2 or not any(source.is_convolutional for source in sources) or not np.isfinite(loss.value):
        return
    sensors = np.flatnonzero(is_present.sum(axis=1) >= PARAMETERS.min_row_count)
    gates = {sensor: _compute_gate(loss.sensor_values[sensor], is_present[sensor], batch) for sensor in sensors}
    sections = {sensor: _whiten_outputs(outputs[sensor], is_present[sensor]) for sensor in sensors if gates[sensor]}
    for student in sensors:
        rows, teachers = is_present[student], [sensor for sensor in sections if sensor != student]
        if teachers and sources[student].is_convolutional:
            targets = np.hstack([gates[teacher] * sections[teacher][rows] for teacher in teachers])
            gradient = compute_regression_gradient(outputs[student, rows], targets)
            weight = PARAMETERS.weight * max(gates[teacher] * is_present[teacher, rows].mean() for teacher in teachers)
            scale = weight * np.linalg.norm(loss.output_gradient[student]) / (np.linalg.norm(gradient) + _EPSILON)
            loss.output_gradient[student, rows] += np.float32(scale) * gradient


def _compute_gate(teacher_loss: float, has_reading: Mask, batch: Batch) -> float:
    """Return a teacher's weight. One that explains nothing, such as a drifting GPS receiver, would teach its noise."""
    target_count = sum(len(values) * values.shape[2] for values, *_ in batch.targets)
    if not batch.has_all_tasks and target_count < PARAMETERS.min_gating_target_count:
        return 1.0
    constant_loss = 0.0
    for values, scales, _ in batch.targets:
        is_labelled = scales[:, has_reading].any(axis=2, keepdims=True)
        means = values[:, has_reading].sum(axis=1, keepdims=True) / is_labelled.sum(axis=1, keepdims=True).clip(min=1)
        constant_loss += float(np.square(values[:, has_reading] - means * is_labelled).sum())
    return float(np.interp(1 - teacher_loss / constant_loss, PARAMETERS.gate_range, (0, 1))) if constant_loss else 0.0


def _whiten_outputs(outputs: FloatArray, has_reading: Mask) -> FloatArray:
    """Apply a teacher's restriction map, which raises the weight of fine detail. A row without a reading gets zeros."""
    values = _standardize_rows(normalize_vectors(outputs[has_reading])[0])
    eigenvalues, vectors = np.linalg.eigh(values.T @ values / len(values))
    section = np.zeros_like(outputs)
    section[has_reading] = _standardize_rows(values @ vectors / np.sqrt(eigenvalues + PARAMETERS.whitening_damping))
    return section


def _standardize_rows(values: FloatArray) -> FloatArray:
    """Return `values` with a mean row of 0 and a total variance of 1, or of less if they are constant."""
    centred = values - values.mean(axis=0)
    return np.asarray(centred / np.sqrt(np.square(centred).sum(axis=1).mean() + _EPSILON))
