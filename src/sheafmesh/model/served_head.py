"""All that a node serves for one task: the linear head after coupling, the kernel heads and the code head."""

from collections.abc import Mapping
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.model import heads
from sheafmesh.model.code_head import CodeFit, fit_code_head, list_code_sensors
from sheafmesh.model.heads import HeadCoupler, HeadFit
from sheafmesh.model.kernel import PARAMETERS
from sheafmesh.model.kernel_head import (
    READINGS,
    SHARED,
    STEPPED,
    TUNING_KEY_PREFIX,
    KernelContext,
    KernelFit,
    compute_prior_head,
    fit_kernel_head,
    get_kernel_prefix,
)
from sheafmesh.model.mixing import compute_kernel_weight, compute_min_readings_weight, compute_source_weights
from sheafmesh.model.progress import PROGRESS_KEY
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import Calibration, get_tasks
from sheafmesh.tasks.features import TaskFeatures


class ServedHead(NamedTuple):
    """`coupled_head` is `fit.head` after the sheaf's pull. `kernels` and their `weights` are by source."""

    fit: HeadFit
    coupled_head: FloatArray
    kernels: Mapping[str, KernelFit]
    weights: Mapping[str, float]
    calibration: Calibration
    code: CodeFit | None

    def encode_arrays(self, task: str) -> dict[str, FloatArray]:
        """Return the entries of `ModelState.private`."""
        arrays = {task: heads.calibrate_head(self.coupled_head, self.calibration)}
        scale = np.reshape(self.calibration.scale, (-1, 1)).astype(np.float32)
        for source, weight in self.weights.items():
            kernel = self.kernels[source]
            added_head = -sum(self.weights.values()) * scale * self.coupled_head * (source == SHARED)
            arrays |= kernel.encode_arrays(get_kernel_prefix(task, source), weight * scale, added_head)
            arrays[f"{TUNING_KEY_PREFIX}{task}/{source}"] = kernel.features.tuning
        return arrays | self.code.encode_arrays(task) if self.code else arrays

    def predict_without_block(self, block: slice, has_trained: bool = False) -> FloatArray:
        """Return the outputs for the fitted rows `block`, without their own labels' effect on the fits.

        If the local steps `has_trained` on the rows, the shared encoders' head replaces that on the stepped weights.
        """
        fit, (scale, offset) = self.fit, self.calibration
        outputs = heads.predict_without_block(fit, block) + fit.features[block] @ (self.coupled_head - fit.head).T
        if total := sum(self.weights.values()):
            rows = self.kernels[SHARED].is_complete[block]
            outputs[rows] *= 1 - total
            for source, weight in self.weights.items():
                kernel = self.kernels[SHARED if has_trained and source == STEPPED else source]
                outputs[rows] += weight * kernel.predict_held_out(block)
        outputs = outputs * scale + offset
        if self.code:
            outputs += self.code.model.weight * np.nan_to_num(self.code.held_out_outputs[block] - outputs)
        return np.asarray(outputs, np.float32)


def fit_served_head(
    config: NodeConfig,
    name: str,
    sources: Mapping[str, TaskFeatures],
    samples: SampleBatch,
    coupler: HeadCoupler | None = None,
    context: KernelContext | None = None,
    is_unfused: NDArray[np.bool_] | None = None,
) -> ServedHead:
    """Fit the task `name` on the rows of `samples` that each of `sources` lists.

    The sensors of `is_unfused` get no code head.
    """
    private, due_step_count, encoder_label_count, untrained_rows, readings_fit, keys = context or KernelContext()
    task, rows = get_tasks(config)[name], sources[SHARED].rows
    labels, label_stalk = samples.labels[name][rows], task.create_label_stalk()
    fit = heads.fit_task_head(task, sources[SHARED].values, labels)
    section = coupler.couple_labels(name, labels) if coupler and label_stalk else None
    coupled_head = coupler.couple_head(name, fit, labels) if coupler else fit.head
    kernels, weights, held_out_outputs = {}, {}, fit.held_out_outputs.copy()
    min_weight = compute_kernel_weight(fit, encoder_label_count)
    # Kernels are tried at the start, and stay while they have a weight. After that, only `min_weight` brings them back.
    if min_weight or PROGRESS_KEY not in private or f"{TUNING_KEY_PREFIX}{name}/{SHARED}" in private:
        prior_head = compute_prior_head(fit, coupled_head)
        row_keys = rows.astype(np.uint64) if keys is None else keys[rows]
        for source, features in {**sources, READINGS: sources[SHARED]}.items():
            tuning = None if due_step_count is None else private.get(f"{TUNING_KEY_PREFIX}{name}/{source}")
            step_count = PARAMETERS.first_step_count if tuning is None else due_step_count or 0
            if readings_fit and source == READINGS:
                kernels[source] = readings_fit
                continue
            prefix = get_kernel_prefix(name, source)
            stored = {key.removeprefix(prefix): array for key, array in private.items() if key.startswith(prefix)}
            kernels[source] = fit_kernel_head(
                task, source, config.sensors, features, fit.targets, prior_head, tuning, step_count, row_keys, stored
            )
        min_readings_weight = compute_min_readings_weight(task, kernels, labels)
        weights = compute_source_weights(fit, kernels, np.isin(rows, untrained_rows), min_weight, min_readings_weight)
    for source, weight in weights.items():
        # The stepped weights have just trained on the rows, and the tuning's bias would displace the code head.
        kernel = kernels[SHARED if source == STEPPED else source]
        changes = kernel.predict_held_out() - fit.held_out_outputs[kernel.is_complete]
        held_out_outputs[kernel.is_complete] += weight * kernel.unbiased_fraction * changes
    code = None
    sensors = [
        item for item in list_code_sensors(config) if is_unfused is None or not is_unfused[config.sensors.index(item)]
    ]
    if label_stalk and (readings := {sensor: samples.inputs[sensor][rows] for sensor in sensors}):
        codes = label_stalk.encode_labels(labels, section)
        code = fit_code_head(config, codes, replace(fit, held_out_outputs=held_out_outputs), readings, private)
    return ServedHead(fit, coupled_head, kernels, weights, task.calibrate_outputs(held_out_outputs, labels), code)
