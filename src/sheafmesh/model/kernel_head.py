"""Kernel heads: ridge regression on the linear head's features and those of `kernel.py`, around the sheaf's pull.

A task has one on the shared encoders, one on the readings alone, and may have one on the stepped weights, which include
the node's own local steps. `mixing.py` weights them.
Each head is stored as a correction to the linear head, which alone answers a row without the kernel's sensors.
The centres are sketches of stored samples, so every fit chooses them anew.
"""

import itertools
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn import functional

from sheafmesh.data.duplicates import Digests
from sheafmesh.model import heads
from sheafmesh.model.fusion import BIAS_FEATURE
from sheafmesh.model.heads import HeadFit
from sheafmesh.model.kernel import (
    ENCODER_PRIOR,
    PARAMETERS,
    READINGS_PRIOR,
    Kernel,
    KernelFeatures,
    compute_kernel_features,
    sum_gaussians,
)
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import Task
from sheafmesh.tasks.features import TaskFeatures, scale_task_features

KERNEL_KEY_PREFIX = "kernel/"  # In `ModelState.private`, followed by task/source/field, and then /sensor for some.
TUNING_KEY_PREFIX = "tuning/"  # Followed by task/source.
STEPPED_KEY_PREFIX = "stepped/"  # Followed by a sensor: the weights of the source `STEPPED`, in float16.
SHARED, STEPPED, READINGS = "shared", "stepped", "readings"
PRIORS = {SHARED: ENCODER_PRIOR, STEPPED: ENCODER_PRIOR, READINGS: READINGS_PRIOR}
# A module's centres are padded to a multiple of this, so that a new sample rarely needs a new program.
_CENTRE_BLOCK_SIZE = 32


class KernelContext(NamedTuple):
    """`private` is the previous round's, and so is `readings_fit` if its rows have not changed.

    The encoders have learned from `encoder_label_count` labels of all nodes, but not from `untrained_rows`.
    Without a `tuning_step_count`, the tuning starts anew. `row_keys` are `TrainingRows.keys`, by default the indices.
    """

    private: Mapping[str, FloatArray] = {}
    tuning_step_count: int | None = None
    encoder_label_count: float = 0.0
    untrained_rows: NDArray[np.intp] = np.zeros(0, np.intp)
    readings_fit: "KernelFit | None" = None
    row_keys: Digests | None = None


class KernelFit(NamedTuple):
    """`fit` is for the targets less the outputs of `prior_head`, on the task's rows that are complete in `sensors`."""

    sensors: Sequence[str]
    is_complete: NDArray[np.bool_]
    features: KernelFeatures
    prior_head: FloatArray
    fit: HeadFit

    @property
    def unbiased_fraction(self) -> float:
        """That of the leave-one-out gain of two such heads. Their tuning flatters about two rows a hyperparameter."""
        return max(1 - 4 * self.features.tuning[0].size / len(self.fit.targets), 0)

    def predict_held_out(self, block: slice | None = None) -> FloatArray:
        """Return the outputs for the complete rows of `block` without their labels, or for each without its own."""
        if block is None:
            rows, outputs = slice(None), self.fit.held_out_outputs
        else:
            rows = slice(self.is_complete[: block.start].sum(), self.is_complete[: block.stop].sum())
            outputs = heads.predict_without_block(self.fit, rows)
        return outputs + self.fit.features[rows, : self.prior_head.shape[1]] @ self.prior_head.T

    def encode_arrays(self, prefix: str, scale: FloatArray, added_head: FloatArray) -> dict[str, FloatArray]:
        """Return the arrays of a `KernelHead` with the outputs of this fit, times `scale`, plus `added_head`."""
        head, whitened = np.split(self.fit.head, [self.prior_head.shape[1]], axis=1)
        frames, centres, amplitudes = self.features.kernel
        head = scale * (head + self.prior_head) + added_head
        arrays = {
            "head": head if head[:, :-1].any() else head[:, -1:].copy(),  # That of the readings has only a bias.
            "coefficients": scale * whitened @ self.features.whitening.numpy().T,
            "amplitudes": amplitudes.numpy(),
        }
        for index, sensor in enumerate(self.sensors):
            arrays |= {f"frame/{sensor}": frames[index].numpy(), f"centres/{sensor}": centres[index].half().numpy()}
        return {prefix + name: array for name, array in arrays.items()}


def fit_kernel_head(
    task: Task,
    source: str,
    sensors: Sequence[str],
    features: TaskFeatures,
    targets: FloatArray,
    prior_head: FloatArray,
    tuning: FloatArray | None,
    step_count: int,
    row_keys: Digests,
    stored_arrays: Mapping[str, FloatArray],
) -> KernelFit:
    """Fit on the rows that have the most frequent set of `sensors`. The next three arguments are the linear head's.

    `stored_arrays` are the last fit's result of `KernelFit.encode_arrays`, without the prefix.
    """
    layers, is_present = features.layers, features.find_readings().numpy()
    is_used = is_present[0]
    if not is_present.all():
        patterns, counts = np.unique(np.packbits(is_present, axis=1), axis=0, return_counts=True)
        is_used = np.unpackbits(patterns[counts.argmax()], count=len(sensors)).astype(np.bool_)
    is_complete = np.asarray(is_present[:, is_used].all(axis=1))
    values = scale_task_features(task, features.values[rows := torch.from_numpy(is_complete)])
    if source == READINGS:
        values, prior_head = functional.pad(0 * values[:, :-1], (0, 1), value=BIAS_FEATURE), 0 * prior_head
    residuals = torch.from_numpy(targets[is_complete]) - values @ torch.from_numpy(prior_head).T
    layers = layers if is_present.all() else layers[rows][:, torch.from_numpy(is_used)]
    scales = task.get_feature_scales(layers.shape[3])
    sensors = list(itertools.compress(sensors, is_used))
    stored = None if step_count else _decode_kernel(stored_arrays, sensors)
    kernel = compute_kernel_features(
        PRIORS[source], values, layers, scales, residuals, tuning, step_count, row_keys[is_complete], stored
    )
    fit = heads.fit_ridge(torch.cat([values, kernel.values], dim=1).double(), residuals, kernel.ridge)
    return KernelFit(sensors, is_complete, kernel, prior_head, fit)


def _decode_kernel(arrays: Mapping[str, FloatArray], sensors: Sequence[str]) -> Kernel | None:
    """Return None unless the stored kernel has exactly `sensors`."""
    if list_kernel_sensors("", arrays) != sorted(sensors):
        return None
    frames, centres = (np.stack([arrays[f"{field}/{name}"] for name in sensors]) for field in ("frame", "centres"))
    return Kernel(torch.from_numpy(frames), torch.from_numpy(centres).float(), torch.tensor(arrays["amplitudes"]))


def compute_prior_head(linear: HeadFit, coupled_head: FloatArray) -> FloatArray:
    """Return the prior mean under which the ridge regression gives `coupled_head`.

    A pull with a larger penalty than the ridge corresponds to a mean far beyond the section, which is scaled back.
    """
    mean = (coupled_head - linear.head) @ linear.gram / linear.ridge
    max_norm = PARAMETERS.max_prior_norm_ratio * float(np.linalg.norm(coupled_head))
    return np.asarray(mean * max_norm / max(float(np.linalg.norm(mean)), max_norm, 1e-30), np.float32)


class KernelHead(nn.Module):
    """Computes the correction that `KernelFit.encode_arrays` has stored for the task `name` and `source`.

    Its buffers are the parts of `Kernel.evaluate_rows` that do not depend on the rows.
    """

    head: Tensor
    coefficients: Tensor
    offsets: Tensor
    scales: Tensor
    doubled_centres: Tensor
    biases: Tensor
    sum_dtype = torch.float32

    def __init__(
        self, task: Task, name: str, source: str, sensors: Sequence[str], private: Mapping[str, FloatArray]
    ) -> None:
        super().__init__()
        prefix, first_layer = get_kernel_prefix(name, source), PRIORS[source].first_layer
        self.layer_indices = slice(first_layer, first_layer + len(private[f"{prefix}amplitudes"]))
        own_sensors = sorted(list_kernel_sensors(prefix, private), key=sensors.index)
        self.sensor_indices = None if len(own_sensors) == len(sensors) else list(map(sensors.index, own_sensors))
        head = torch.tensor(private[f"{prefix}head"])
        head = functional.pad(head, (private[name].shape[1] - head.shape[1], 0))
        frames, centres = (
            np.stack([private[f"{prefix}{field}/{sensor}"] for sensor in own_sensors], dtype=np.float32)
            for field in ("frame", "centres")
        )
        centres = centres.transpose(2, 0, 3, 1).reshape(centres.shape[2], -1, centres.shape[1])
        log_amplitudes = torch.tensor(private[f"{prefix}amplitudes"]).log().numpy()
        arrays = {
            "head": scale_task_features(task, head).numpy().T,
            "offsets": frames[:, 0],
            "scales": frames[:, 1],
            "doubled_centres": _pad_centres(2 * centres),
            "biases": _pad_centres(log_amplitudes[:, None, None] - np.square(centres).sum(axis=1, keepdims=True)),
            "coefficients": _pad_centres(private[f"{prefix}coefficients"]).T,
        }
        for field, array in arrays.items():
            self.register_buffer(field, torch.from_numpy(array.copy()))

    def forward(self, features: Tensor, layers: Tensor, is_present: Tensor | None) -> Tensor:
        """Take the fused features, and the layers and the presence of the model's `sensors`."""
        rows = (self._select_sensors(layers[:, :, self.layer_indices]) - self.offsets) * self.scales
        operands = rows.permute(2, 0, 1, 3).flatten(2), self.doubled_centres, self.biases, self.coefficients
        *arguments, coefficients = (
            item if item.dtype == self.sum_dtype else item.to(self.sum_dtype) for item in operands
        )
        sums = sum_gaussians(*arguments) @ coefficients
        outputs = features @ self.head + (sums if sums.dtype == features.dtype else sums.to(features.dtype))
        return outputs if is_present is None else outputs.where(self._select_sensors(is_present).all(1, True), 0)

    def _select_sensors(self, values: Tensor) -> Tensor:
        """A recorded program cannot index with a list."""
        indices = self.sensor_indices
        return values if indices is None else torch.cat([values[:, index : index + 1] for index in indices], 1)


def set_kernel_dtype(module: nn.Module, dtype: torch.dtype) -> None:
    """Make each `KernelHead` in `module` compute its Gaussian part in `dtype`."""
    for layer in module.modules():
        if isinstance(layer, KernelHead):
            layer.sum_dtype = dtype


def _pad_centres(array: FloatArray) -> FloatArray:
    padding = np.zeros((*array.shape[:-1], -array.shape[-1] % _CENTRE_BLOCK_SIZE), np.float32)
    return np.concatenate([array, padding], axis=-1)


def load_kernel_heads(task: Task, name: str, sensors: Sequence[str], private: Mapping[str, FloatArray]) -> nn.Module:
    """Return the task's kernel heads by source, or none if they need more sensors."""
    needed = {source: list_kernel_sensors(get_kernel_prefix(name, source), private) for source in PRIORS}
    is_usable = all(set(items) <= set(sensors) for items in needed.values()) and (
        not needed[STEPPED] or all(STEPPED_KEY_PREFIX + sensor in private for sensor in sensors)
    )
    sources = [source for source, items in needed.items() if items and is_usable]
    return nn.ModuleDict({source: KernelHead(task, name, source, sensors, private) for source in sources})


def has_kernel_head(private: Mapping[str, FloatArray]) -> bool:
    """Return whether any task has one."""
    return any(key.startswith(KERNEL_KEY_PREFIX) for key in private)


def get_kernel_prefix(task: str, source: str) -> str:
    """Return the start of the keys of one kernel head."""
    return f"{KERNEL_KEY_PREFIX}{task}/{source}/"


def list_kernel_sensors(prefix: str, private: Mapping[str, FloatArray]) -> list[str]:
    """Return the sensors of the kernel head under `prefix`. There are none if `private` has no such head."""
    return sorted(key.removeprefix(f"{prefix}frame/") for key in private if key.startswith(f"{prefix}frame/"))
