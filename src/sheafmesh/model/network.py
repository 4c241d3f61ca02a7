"""A node's whole model as one module: input stage, encoder, fusion, heads.

Serving runs it and export traces it. Training runs the same parts one by one, so that it can cache their results.
"""

from collections.abc import Collection, Mapping, Sequence
from functools import partial, reduce
from itertools import compress
from operator import add
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from sheafmesh.config import NodeConfig
from sheafmesh.data.imputation import ReadingImputer
from sheafmesh.data.readings import MAX_READING_MAGNITUDE, has_variable_length
from sheafmesh.data.stage import InputStage, copy_tensor, get_state_key
from sheafmesh.data.unit_conversion import decode_factor
from sheafmesh.model.code_head import load_code_head
from sheafmesh.model.encoders import Encoder, get_prototype
from sheafmesh.model.expert_head import ExpertHead
from sheafmesh.model.fusion import FUSION_KEY, fuse_embeddings, stack_embeddings
from sheafmesh.model.kernel_head import STEPPED, STEPPED_KEY_PREFIX, load_kernel_heads
from sheafmesh.model.layers import run_encoder, sketch_readings
from sheafmesh.model.recall_head import RecallHead
from sheafmesh.model.state import Member, ModelState
from sheafmesh.model.subset_heads import (
    PriorityRaiser,
    SubsetHeads,
    SubsetSelector,
    list_sensor_priorities,
    select_used_sensors,
)
from sheafmesh.model.validation import ALL_SENSORS, join_subset, split_subset
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.features import scale_task_features


class NodeModel(nn.Module):
    """Maps the readings of `encoders`' sensors to the predictions of each of `tasks` that has a head in `private`."""

    fusion: Tensor
    sensor_priorities: Tensor  # (tasks, sensors)
    stages: Any  # An `InputStage` for each sensor.
    subset_selectors: Any  # A `SubsetSelector` for each task.
    kernel_heads: Any  # For each task, its heads by source.

    def __init__(
        self,
        config: NodeConfig,
        encoders: Mapping[str, nn.Module],
        private: Mapping[str, FloatArray],
        tasks: Collection[str],
        members: Sequence[Member] = (),
        cache: "ModuleCache | None" = None,
        is_member: bool = False,
    ) -> None:
        super().__init__()
        load_encoder = (
            (cache.load_member_encoder if is_member else cache.load_stepped_encoder) if cache else copy_encoder
        )
        self.members = nn.ModuleList(
            _Member(config, member, list(encoders), names, cache or ModuleCache())
            for member in members
            if (names := [name for name in tasks if name in private and _has_weight(member, name, encoders)])
        )
        self.sensors = list(encoders)
        self.tasks = {name: task for name, task in get_tasks(config).items() if name in tasks and name in private}
        self._is_unweighted = bool(members) and all(
            sum(_list_weights(item, name, encoders)[0][1] for item in members if _has_weight(item, name, encoders))
            > 1 - 1e-6
            for name in self.tasks
        )
        self.variable_length_flags = [has_variable_length(config, sensor) for sensor in encoders]
        self.stages = nn.ModuleList(InputStage(config, name, private.get(get_state_key(name))) for name in encoders)
        self.imputer = ReadingImputer(() if is_member else self.sensors, private)
        self.unit_converters = nn.ModuleList(_UnitConverter(decode_factor(private, name)) for name in encoders)
        self.encoders = nn.ModuleList(encoders.values())
        self.register_buffer("fusion", torch.tensor(private[FUSION_KEY][list(map(config.sensors.index, encoders))]))
        self.heads = nn.ParameterList(
            nn.Parameter(scale_task_features(task, torch.tensor(private[name])), requires_grad=False)
            for name, task in self.tasks.items()
        )
        priorities = [list_sensor_priorities(private, name, self.sensors) for name in self.tasks]
        self.register_buffer("sensor_priorities", torch.tensor(priorities))
        self.priority_raisers = nn.ModuleList(PriorityRaiser(name, self.sensors, private) for name in self.tasks)
        self.subset_selectors = nn.ModuleList(SubsetSelector(name, self.sensors, private) for name in self.tasks)
        self._has_unfused_sensors = [
            min(row) < 1 or selector.is_needed for row, selector in zip(priorities, self.subset_selectors, strict=True)
        ]
        self.subset_heads = nn.ModuleList(
            SubsetHeads(task, name, self.sensors, private) for name, task in self.tasks.items()
        )
        self.code_heads = nn.ModuleList(load_code_head(name, self.sensors, private) for name in self.tasks)
        self.kernel_heads = nn.ModuleList(
            load_kernel_heads(task, name, self.sensors, private) for name, task in self.tasks.items()
        )
        self.recall_heads = nn.ModuleList(RecallHead(name, self.sensors, private) for name in self.tasks)
        self.expert_heads = nn.ModuleList(ExpertHead(name, self.sensors, private) for name in self.tasks)
        self.stepped_encoders = nn.ModuleList(
            load_encoder(config, sensor, private[STEPPED_KEY_PREFIX + sensor])
            for sensor in (encoders if any(STEPPED in heads for heads in self.kernel_heads) else ())
        )
        prototypes = [get_prototype(config.fleet, sensor) for sensor in encoders]
        self._pass_options = [(prototype.last_layer, prototype.needs_second_row) for prototype in prototypes]

    def forward(
        self, inputs: dict[str, Tensor], is_complete: bool = False, intermediates: list[Tensor] | None = None
    ) -> dict[str, Tensor]:
        """Return the predictions for readings of any real dtype. One of only NaN or with a huge value is missing.

        A caller that knows that no value is missing saves half the operators with `is_complete`. The fused features and
        the outputs before `Task.convert_outputs` are appended to `intermediates`. Nothing writes to `inputs`.
        """
        intermediates = [] if intermediates is None else intermediates
        inputs = self._fill_gaps(inputs, is_complete)
        if is_complete and self._is_unweighted:
            changes = [member(inputs, None, intermediates, None) for member in self.members]
            outputs = {name: reduce(add, (item[name] for item in changes if name in item)) for name in self.tasks}
            return {name: task.convert_outputs(outputs[name]) for name, task in self.tasks.items()}
        outputs = self.compute_outputs(inputs, is_complete, intermediates)
        is_present = None
        if self.members and not is_complete:
            flags = zip(self.sensors, self.variable_length_flags, strict=True)
            is_present = torch.stack([_find_present_rows(inputs[sensor], flag) for sensor, flag in flags], 1)
        for item in [member(inputs, is_present, intermediates, outputs) for member in self.members]:
            outputs |= {name: outputs[name] + change for name, change in item.items()}
        return {name: task.convert_outputs(outputs[name]) for name, task in self.tasks.items()}

    def compute_outputs(
        self, inputs: dict[str, Tensor], is_complete: bool = False, intermediates: list[Tensor] | None = None
    ) -> dict[str, Tensor]:
        """Return each task's outputs before `Task.convert_outputs`."""
        adapted, values, is_present = self._run_stages(inputs, is_complete)
        sketches = None
        if any(map(len, self.kernel_heads)) or any(head.is_fitted for head in (*self.recall_heads, *self.expert_heads)):
            unpadded = (
                rows.nan_to_num() if stage.may_pad else rows for rows, stage in zip(values, self.stages, strict=True)
            )
            parts = zip(unpadded, self.variable_length_flags, strict=True)
            sketches = [sketch_readings(rows, flag, self.fusion.shape[1] - 1) for rows, flag in parts]
        encoder_lists = (self.encoders, self.stepped_encoders) if self.stepped_encoders else (self.encoders,)
        embeddings, layers = zip(*(self._run_encoders(items, values, sketches) for items in encoder_lists), strict=True)
        all_features = [self._fuse_present(item, is_present) for item in embeddings]
        outputs = {}
        for index, (name, head) in enumerate(zip(self.tasks, self.heads.parameters(), strict=True)):
            features, is_used = all_features, is_present
            if self._has_unfused_sensors[index]:
                priorities = self.priority_raisers[index](self.sensor_priorities[index : index + 1], is_present)
                is_used = select_used_sensors(priorities, is_present)
                if (selector := self.subset_selectors[index]).is_needed:
                    is_used = selector(is_used)
                features = [self._fuse_present(item, is_used) for item in embeddings]
            result, weight_change = self.subset_heads[index](functional.linear(features[0], head), features[0], is_used)
            for source, kernel_head in self.kernel_heads[index].items():
                position = -1 if source == STEPPED else 0
                result = result + kernel_head(features[position], layers[position], is_used)
            result = self.code_heads[index](result, adapted, weight_change)
            result = self.recall_heads[index](result, layers[0], is_used)
            outputs[name] = self.expert_heads[index](result, layers[0], is_used)
        if intermediates is not None:
            intermediates += [*all_features, *outputs.values()]
        return outputs

    def compute_features(self, inputs: dict[str, Tensor], is_complete: bool = False) -> Tensor:
        """Return the fused features, (rows, embedding + 1). An encoder's NaN reaches them."""
        _, values, is_present = self._run_stages(self._fill_gaps(inputs, is_complete), is_complete)
        return self._fuse_present(self._run_encoders(self.encoders, values, None)[0], is_present)

    def _fill_gaps(self, inputs: dict[str, Tensor], is_complete: bool) -> dict[str, Tensor]:
        if is_complete and not self.imputer.has_ignored_values:
            return inputs
        variable_sensors = compress(self.sensors, self.variable_length_flags) if self.imputer.sensors else ()
        other_readings = [_find_present_rows(inputs[sensor], is_variable_length=True) for sensor in variable_sensors]
        filled: dict[str, Tensor] = self.imputer(inputs, other_readings)
        return filled

    def _fuse_present(self, embeddings: Tensor, is_present: Tensor | None) -> Tensor:
        embeddings = embeddings if is_present is None else embeddings.where(is_present.unsqueeze(2), 0)
        return fuse_embeddings(embeddings, is_present, self.fusion)

    def _run_stages(
        self, inputs: dict[str, Tensor], is_complete: bool
    ) -> tuple[dict[str, Tensor], list[Tensor], Tensor | None]:
        """Return the adapted readings, each encoder's inputs, and (rows, sensors) of the present readings.

        Adapters and encoders get zeros for a missing reading, which stays missing among the adapted ones.
        """
        adapted, values, presence = {}, [], []
        for sensor, converter, stage, is_variable_length in zip(
            self.sensors, self.unit_converters, self.stages, self.variable_length_flags, strict=True
        ):
            readings = converter(inputs[sensor])
            if is_complete:
                adapted[sensor] = stage.adapt_readings(readings)
                values.append(stage.normalize_readings(adapted[sensor]))
                continue
            presence.append(mask := _find_present_rows(readings, is_variable_length))
            readings = readings if stage.adapter is None else _fill_missing_rows(readings.double(), mask, 0)
            adapted[sensor] = _fill_missing_rows(stage.adapt_readings(readings), mask, torch.nan)
            values.append(_fill_missing_rows(stage.normalize_readings(adapted[sensor]), mask, 0))
        return adapted, values, torch.stack(presence, 1) if presence else None

    def _run_encoders(
        self, encoders: nn.ModuleList, values: list[Tensor], sketches: list[Tensor] | None
    ) -> tuple[Tensor, Tensor | None]:
        """Return the unit embeddings and, given the readings' `sketches`, the (rows, sensors, layers, size)."""
        parts = []
        for encoder, rows, (last_layer, needs_second_row) in zip(encoders, values, self._pass_options, strict=True):
            is_extended = needs_second_row and (torch.compiler.is_compiling() or len(rows) == 1)
            run = partial(encoder, copy_tensor(torch.cat([rows, rows[:1]]) if is_extended else rows))
            outputs, hidden = run_encoder(run, encoder, last_layer) if sketches else (run(), rows)
            parts.append((outputs[:-1], hidden[:-1]) if is_extended else (outputs, hidden))
        embeddings = stack_embeddings([outputs for outputs, _ in parts])
        if not sketches:
            return embeddings, None
        hidden = torch.stack([hidden for _, hidden in parts], dim=1)
        return embeddings, torch.stack([embeddings, hidden, torch.stack(sketches, dim=1)], dim=2)


class _UnitConverter(nn.Module):
    """Divides the readings by the `factor` of a sensor's declared changes of unit."""

    factor: Tensor | None

    def __init__(self, factor: float) -> None:
        super().__init__()
        self.register_buffer("factor", None if factor == 1 else torch.tensor([factor], dtype=torch.float64))

    def forward(self, readings: Tensor) -> Tensor:
        return readings if self.factor is None else readings.double() / self.factor


class ModuleCache:
    """The submodules that one thread's successive models share. Building one takes as long as several passes."""

    def __init__(self) -> None:
        self._members: list[tuple[ModelState, object, NodeModel]] = []
        self._stepped_encoders: dict[str, Encoder] = {}
        # By the sensor, and the ids of the configuration and the weights. The value keeps those two alive.
        self._member_encoders: dict[tuple[str, int, int], tuple[nn.Module, NodeConfig, FloatArray]] = {}

    def retain_members(self, members: Sequence[Member]) -> None:
        """Discard the modules of all other members."""
        self._members = [item for item in self._members if any(item[0].is_identical(x.model) for x in members)]
        ids = {id(array) for model, _ in members for array in (*model.encoders.values(), *model.private.values())}
        self._member_encoders = {key: item for key, item in self._member_encoders.items() if key[-1] in ids}

    def load_member(self, model: ModelState, sensors: Sequence[str], tasks: Collection[str]) -> NodeModel:
        """Return the module of a member's `model`, for those of `sensors` that it has."""
        selection, config = (tuple(sensors), tuple(tasks)), model.config
        for cached_model, cached_selection, module in self._members:
            if cached_selection == selection and cached_model.is_identical(model):
                return module
        assert config is not None
        encoders = {
            name: self.load_member_encoder(config, name, model.get_weights(name))
            for name in sensors
            if name in model.encoders
        }
        module = NodeModel(config, encoders, model.private, tasks, cache=self, is_member=True)
        self._members.append((model, selection, module))
        return module

    def load_member_encoder(self, config: NodeConfig, sensor: str, weights: FloatArray) -> nn.Module:
        """Return the module of a member's `weights`, which a refit of its heads does not change."""
        if (key := (sensor, id(config), id(weights))) not in self._member_encoders:
            self._member_encoders[key] = copy_encoder(config, sensor, weights), config, weights
        return self._member_encoders[key][0]

    def load_stepped_encoder(self, config: NodeConfig, sensor: str, weights: FloatArray) -> nn.Module:
        """Return a module that has `weights` until the next call for `sensor`."""
        if sensor not in self._stepped_encoders:
            self._stepped_encoders[sensor] = Encoder(get_prototype(config.fleet, sensor))
        self._stepped_encoders[sensor].bind(weights.astype(np.float32))
        return self._stepped_encoders[sensor].module


class _Member(nn.Module):
    """A `Member` for requests with `sensors`.

    If the node has a sensor that it lacks, it has no weight for a row without any of its own, whatever `sensors` are.
    """

    def __init__(
        self, config: NodeConfig, member: Member, sensors: Sequence[str], tasks: Collection[str], cache: ModuleCache
    ) -> None:
        super().__init__()
        self.model, self.sensors = cache.load_member(member.model, sensors, tasks), list(sensors)
        self._lacks_sensor = not member.model.encoders.keys() >= set(config.sensors)
        self._serves_complete_rows = False
        for index, task in enumerate(self.model.tasks):
            patterns, weights = zip(*_list_weights(member, task, sensors), strict=True)
            self.register_buffer(f"patterns_{index}", torch.tensor(patterns))
            self.register_buffer(
                f"weights_{index}", torch.tensor([*weights, member.weights[task][ALL_SENSORS]]).float()
            )
            self._serves_complete_rows |= weights[0] > 0

    def forward(
        self,
        inputs: dict[str, Tensor],
        is_present: Tensor | None,
        intermediates: list[Tensor],
        base: dict[str, Tensor] | None,
    ) -> dict[str, Tensor]:
        """Return the weighted difference of its outputs from any `base`. `is_present` is None for complete rows."""
        if is_present is None and not self._serves_complete_rows:
            return {}
        changes, outputs = {}, self.model.compute_outputs(inputs, is_present is None, intermediates)
        for index, task in enumerate(outputs):
            if base and outputs[task].shape[1] != base[task].shape[1]:
                continue  # The task has gained a target since this member's head was fitted.
            weights = self.get_buffer(f"weights_{index}")
            weight = weights[:1]
            if is_present is not None:
                is_match = (is_present[:, None] == self.get_buffer(f"patterns_{index}")).all(dim=2).float()
                weight = weights[-1:] + (is_match * (weights[:-1] - weights[-1:])).sum(dim=1, keepdim=True)
            if is_present is not None and self._lacks_sensor:
                columns = [is_present[:, self.sensors.index(sensor)] for sensor in self.model.sensors]
                weight = weight * torch.stack(columns, 1).float().amax(dim=1, keepdim=True)
            changes[task] = weight * (outputs[task] - base[task] if base else outputs[task])
        return changes


def _list_weights(member: Member, task: str, sensors: Collection[str]) -> list[tuple[list[bool], float]]:
    """Return each pattern of present `sensors` with its weight. The first has all sensors."""
    weights, usable = member.weights[task], [sensor for sensor in sensors if sensor in member.model.encoders]
    subsets = [subset for subset in map(split_subset, weights) if subset and set(subset) < set(sensors)]
    return [
        ([sensor in subset for sensor in sensors], weights.get(join_subset(subset), weights[ALL_SENSORS]))
        for subset in ([list(sensors), *subsets] if usable else [])
    ]


def _has_weight(member: Member, task: str, sensors: Collection[str]) -> bool:
    is_fitted = task in member.weights and task in member.model.private
    patterns = _list_weights(member, task, sensors) if is_fitted else []
    return any(weight or member.weights[task][ALL_SENSORS] for _, weight in patterns)


def copy_encoder(config: NodeConfig, sensor: str, weights: FloatArray) -> nn.Module:
    """Return a module of its own for `weights`."""
    encoder = Encoder(get_prototype(config.fleet, sensor))
    encoder.bind(weights)
    for parameter in encoder.parameters if encoder.shares_weights else ():
        parameter.data = copy_tensor(parameter.data)
    return encoder.module


def _fill_missing_rows(rows: Tensor, is_present: Tensor, value: float) -> Tensor:
    return rows.where(is_present.view(-1, *[1] * (rows.ndim - 1)), value)


def _find_present_rows(readings: Tensor, is_variable_length: bool) -> Tensor:
    """The exportable form of `find_usable_readings`."""
    magnitudes = readings.flatten(1).float().abs()
    if is_variable_length:
        largest = magnitudes.nan_to_num(-1).amax(dim=1)
        return (largest >= 0) & (largest <= MAX_READING_MAGNITUDE)
    return magnitudes.amax(dim=1) <= MAX_READING_MAGNITUDE
