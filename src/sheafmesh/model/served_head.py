"""All that a node serves for one task: the linear head after coupling, the kernel heads and the code head."""

from collections.abc import Mapping
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.model import heads
from sheafmesh.model.code_head import CodeFit, fit_code_head, list_code_sensors
from sheafmesh.model.heads import HeadCoupler, HeadFit
from sheafmesh.model.kernel import count_tuning_steps
from sheafmesh.model.kernel_head import (
    SHARED,
    TUNING_KEY_PREFIX,
    KernelContext,
    KernelFit,
    compute_kernel_weight,
    compute_prior_head,
    fit_kernel_head,
    get_kernel_prefix,
    list_kernel_sensors,
)
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import Calibration, get_tasks
from sheafmesh.tasks.features import TaskFeatures


class ServedHead(NamedTuple):
    """`coupled_head` is `fit.head` after the sheaf's pull. The `kernels`, by source, share `kernel_weight`."""

    fit: HeadFit
    coupled_head: FloatArray
    kernels: Mapping[str, KernelFit]
    kernel_weight: float
    calibration: Calibration
    code: CodeFit | None

    def encode_arrays(self, task: str) -> dict[str, FloatArray]:
        """Return the entries of `ModelState.private`."""
        arrays = {task: heads.calibrate_head(self.coupled_head, self.calibration)}
        scale = np.asarray(self.kernel_weight * np.reshape(self.calibration.scale, (-1, 1)), np.float32)
        for source, kernel in self.kernels.items():
            arrays[f"{TUNING_KEY_PREFIX}{task}/{source}"] = kernel.features.tuning
            if self.kernel_weight:
                added_head = -scale * self.coupled_head * (source == SHARED)
                arrays |= kernel.encode_arrays(
                    get_kernel_prefix(task, source), scale / np.float32(len(self.kernels)), added_head
                )
        return arrays | self.code.encode_arrays(task) if self.code else arrays

    def predict_without_block(self, block: slice, has_trained: bool = False) -> FloatArray:
        """Return the outputs for the fitted rows `block`, without their own labels' effect on the fits.

        If the local steps `has_trained` on the rows, the head on the stepped weights is left out.
        """
        fit, (scale, offset) = self.fit, self.calibration
        outputs = heads.predict_without_block(fit, block) + fit.features[block] @ (self.coupled_head - fit.head).T
        kernels = [kernel for source, kernel in self.kernels.items() if source == SHARED or not has_trained]
        if self.kernel_weight:
            rows = kernels[0].is_complete[block]
            kernel_outputs = np.mean([kernel.predict_held_out(block) for kernel in kernels], axis=0)
            outputs[rows] += self.kernel_weight * (kernel_outputs - outputs[rows])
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
) -> ServedHead:
    """Fit the task `name` on the rows of `samples` that each of `sources` lists."""
    private, age_rounds, encoder_label_count = context or KernelContext()
    task, rows = get_tasks(config)[name], sources[SHARED].rows
    labels, label_stalk = samples.labels[name][rows], task.create_label_stalk()
    fit = heads.fit_task_head(task, sources[SHARED].values, labels)
    section = coupler.couple_labels(name, labels) if coupler and label_stalk else None
    coupled_head = coupler.couple_head(name, fit, labels) if coupler else fit.head
    kernels, weight, held_out_outputs = {}, 0.0, fit.held_out_outputs.copy()
    step_count = count_tuning_steps(age_rounds, bool(list_kernel_sensors(get_kernel_prefix(name, SHARED), private)))
    if step_count is not None:
        prior_head = compute_prior_head(fit, coupled_head)
        for source, features in sources.items():
            tuning = private.get(
                f"{TUNING_KEY_PREFIX}{name}/{source}", private.get(f"{TUNING_KEY_PREFIX}{name}/{SHARED}")
            )
            kernels[source] = fit_kernel_head(
                task, config.sensors, features, fit.targets, prior_head, tuning, step_count
            )
        if weight := compute_kernel_weight(task, labels, fit, list(kernels.values()), encoder_label_count):
            shared = kernels[SHARED]  # The stepped weights have just trained on the rows, which flatters their head.
            changes = shared.predict_held_out() - held_out_outputs[shared.is_complete]
            # The tuning flatters this one, by about two rows a hyperparameter. That would displace the code head.
            unbiased_fraction = max(1 - 2 * shared.features.tuning[0].size / len(changes), 0)
            held_out_outputs[shared.is_complete] += weight * unbiased_fraction * changes
    code = None
    if label_stalk and (readings := {sensor: samples.inputs[sensor][rows] for sensor in list_code_sensors(config)}):
        codes = label_stalk.encode_labels(labels, section)
        code = fit_code_head(config, codes, replace(fit, held_out_outputs=held_out_outputs), readings)
    return ServedHead(fit, coupled_head, kernels, weight, task.calibrate_outputs(held_out_outputs, labels), code)
