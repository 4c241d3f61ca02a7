"""A node's whole model as one module: input stage, encoder, fusion, heads.

Serving runs it and export traces it. Training runs the same parts one by one, so that it can cache their results.
"""

from collections.abc import Collection, Mapping
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from sheafmesh.config import NodeConfig
from sheafmesh.data.readings import MAX_READING_MAGNITUDE, has_variable_length
from sheafmesh.data.stage import InputStage, get_state_key
from sheafmesh.model.code_head import load_code_head
from sheafmesh.model.encoders import Encoder, get_prototype
from sheafmesh.model.fusion import FUSION_KEY, fuse_embeddings, stack_embeddings
from sheafmesh.model.kernel_head import STEPPED, STEPPED_KEY_PREFIX, load_kernel_heads
from sheafmesh.model.layers import find_last_layer, run_encoder, sketch_readings
from sheafmesh.model.state import ModelState
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.features import scale_task_features


class NodeModel(nn.Module):
    """Maps the readings of `encoders`' sensors to the predictions of each of `tasks` that has a head in `private`."""

    fusion: Tensor
    kernel_heads: Any  # For each task, its heads by source.

    def __init__(
        self,
        config: NodeConfig,
        encoders: Mapping[str, nn.Module],
        private: Mapping[str, FloatArray],
        tasks: Collection[str],
        blend: ModelState | None = None,
    ) -> None:
        super().__init__()
        self.blend: NodeModel | None = None
        if blend and any(task in blend.private for task in tasks):
            copies = {sensor: copy_encoder(config, sensor, blend.get_weights(sensor)) for sensor in encoders}
            self.blend = NodeModel(config, copies, blend.private, tasks)
        self.sensors = list(encoders)
        self.tasks = {name: task for name, task in get_tasks(config).items() if name in tasks and name in private}
        self.variable_length_flags = [has_variable_length(config, sensor) for sensor in encoders]
        self.stages = nn.ModuleList(InputStage(config, name, private.get(get_state_key(name))) for name in encoders)
        self.encoders = nn.ModuleList(encoders.values())
        self.register_buffer("fusion", torch.tensor(private[FUSION_KEY][list(map(config.sensors.index, encoders))]))
        self.heads = nn.ParameterList(
            nn.Parameter(scale_task_features(task, torch.tensor(private[name])), requires_grad=False)
            for name, task in self.tasks.items()
        )
        self.code_heads = nn.ModuleList(load_code_head(config, name, self.sensors, private) for name in self.tasks)
        self.kernel_heads = nn.ModuleList(
            load_kernel_heads(task, name, self.sensors, private) for name, task in self.tasks.items()
        )
        self.stepped_encoders = nn.ModuleList(
            copy_encoder(config, sensor, private[STEPPED_KEY_PREFIX + sensor].astype(np.float32))
            for sensor in (encoders if any(STEPPED in heads for heads in self.kernel_heads) else ())
        )
        self._last_layers = {encoder: find_last_layer(encoder) for encoder in (*self.encoders, *self.stepped_encoders)}

    def forward(self, inputs: dict[str, Tensor], is_complete: bool = False) -> dict[str, Tensor]:
        """Return the predictions for readings of any real dtype. One with a NaN or a huge value counts as missing.

        A caller that knows that none is missing saves half the operators with `is_complete`.
        """
        blended = {}
        if self.blend is not None:  # An encoder may write to its input.
            blended = self.blend.compute_outputs({name: rows.clone() for name, rows in inputs.items()}, is_complete)
        outputs = self.compute_outputs(inputs, is_complete)
        outputs |= {name: (outputs[name] + blended[name]) / 2 for name in outputs.keys() & blended.keys()}
        return {name: task.convert_outputs(outputs[name]) for name, task in self.tasks.items()}

    def compute_outputs(self, inputs: dict[str, Tensor], is_complete: bool = False) -> dict[str, Tensor]:
        """Return each task's outputs before `Task.convert_outputs`."""
        values, is_present = self._run_stages(inputs, is_complete)
        sketches = None
        if any(map(len, self.kernel_heads)):
            parts = zip(values, self.variable_length_flags, strict=True)
            sketches = [sketch_readings(rows, flag, self.fusion.shape[1] - 1) for rows, flag in parts]
        # An encoder may write to its input.
        copies = [rows.clone() for rows in values[: len(self.stepped_encoders)]]
        shared = self._run_encoders(self.encoders, values, is_present, sketches)
        stepped = self._run_encoders(self.stepped_encoders, copies, is_present, sketches) if copies else shared
        outputs = {}
        for name, head, kernel_heads, code_head in zip(
            self.tasks, self.heads.parameters(), self.kernel_heads, self.code_heads, strict=True
        ):
            result = functional.linear(shared[0], head)
            for source, kernel_head in kernel_heads.items():
                result = result + kernel_head(*(stepped if source == STEPPED else shared), is_present)
            outputs[name] = code_head(result, inputs)
        return outputs

    def compute_features(self, inputs: dict[str, Tensor], is_complete: bool = False) -> Tensor:
        """Return the fused features, (rows, embedding + 1). An encoder's NaN reaches them."""
        return self._run_encoders(self.encoders, *self._run_stages(inputs, is_complete), None)[0]

    def _run_stages(self, inputs: dict[str, Tensor], is_complete: bool) -> tuple[list[Tensor], Tensor | None]:
        """Return each encoder's inputs, which are 0 for a missing reading, and (rows, sensors) of the present ones."""
        values = [stage(inputs[sensor]) for sensor, stage in zip(self.sensors, self.stages, strict=True)]
        if is_complete:
            return values, None
        presence = list(map(_find_present_rows, map(inputs.__getitem__, self.sensors), self.variable_length_flags))
        parts = zip(values, presence, strict=True)
        return [rows.where(mask.view(-1, *[1] * (rows.ndim - 1)), 0) for rows, mask in parts], torch.stack(presence, 1)

    def _run_encoders(
        self, encoders: nn.ModuleList, values: list[Tensor], is_present: Tensor | None, sketches: list[Tensor] | None
    ) -> tuple[Tensor, Tensor | None]:
        """Return the fused features and, given the readings' `sketches`, the (rows, sensors, layers, size)."""
        parts = [
            run_encoder(partial(encoder, rows), self._last_layers[encoder]) if sketches else (encoder(rows), rows)
            for encoder, rows in zip(encoders, values, strict=True)
        ]
        embeddings = stack_embeddings([outputs for outputs, _ in parts])
        embeddings = embeddings if is_present is None else embeddings.where(is_present.unsqueeze(2), 0)
        features = fuse_embeddings(embeddings, is_present, self.fusion)
        if not sketches:
            return features, None
        hidden = torch.stack([hidden for _, hidden in parts], dim=1)
        return features, torch.stack([embeddings, hidden, torch.stack(sketches, dim=1)], dim=2)


def copy_encoder(config: NodeConfig, sensor: str, weights: FloatArray) -> nn.Module:
    """Return a module of its own for `weights`."""
    encoder = Encoder(get_prototype(config.fleet, sensor))
    encoder.bind(weights)
    for parameter in encoder.parameters:
        parameter.data = parameter.data.clone(memory_format=torch.contiguous_format)
    return encoder.module


def _find_present_rows(readings: Tensor, is_variable_length: bool) -> Tensor:
    """The exportable form of `find_usable_readings`."""
    magnitudes = readings.flatten(1).float().abs()
    if is_variable_length:
        largest = magnitudes.nan_to_num(-1).amax(dim=1)
        return (largest >= 0) & (largest <= MAX_READING_MAGNITUDE)
    return magnitudes.amax(dim=1) <= MAX_READING_MAGNITUDE
