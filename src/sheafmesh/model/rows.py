"""A node's samples as its encoders take them: through the input stages and the frozen layers."""

import copy
import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache, partial
from typing import NamedTuple, cast

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from sheafmesh.config import VARIABLE_LENGTH, NodeConfig
from sheafmesh.data.adapters import MAX_CACHED_ADAPTERS, get_adapter
from sheafmesh.data.duplicates import Digests
from sheafmesh.data.readings import EXAMPLE_LENGTH, create_example_readings, find_usable_rows
from sheafmesh.data.stage import InputStage, get_state_key
from sheafmesh.model.augmentation import is_color_image
from sheafmesh.model.cost import BACKWARD_COST_RATIO, Cost, add_costs, limit_chunk_rows, measure_cost
from sheafmesh.model.encoders import Encoder, get_encoder, get_prototype
from sheafmesh.model.failures import FailedRows
from sheafmesh.model.memory_plan import plan_memory
from sheafmesh.model.objective import TaskTargets, limit_targets, prepare_targets
from sheafmesh.model.parameters import LIMITS, STEPS
from sheafmesh.model.state import RowIndices
from sheafmesh.storage.ragged import get_lengths, group_by_length, is_ragged, pad_readings
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import find_labelled_rows, get_tasks
from sheafmesh.tasks.isolation import has_user_code

# The participation ratio of the rows' squared errors is a third of the rows for one Gaussian target.
_MIN_PARTICIPATION_FRACTION = 1 / 3
_MAX_STAGE_VALUE_COUNT = 2**19
_MAX_STEP_VALUE_COUNT = 2**22  # A step holds them three times, with the noise and their layout for the first layer.


class SensorRows:
    """One sensor's readings. `keys` identify the rows in every state of the samples, and default to the indices.

    An instance describes one state of the samples, so any thread may use it. It takes over the frozen features and the
    failures of `previous`, which described an earlier state.
    """

    def __init__(
        self,
        config: NodeConfig,
        sensor: str,
        samples: SampleBatch,
        private: Mapping[str, FloatArray],
        keys: Digests | None = None,
        previous: "SensorRows | None" = None,
    ) -> None:
        self.keys = np.arange(len(samples), dtype=np.uint64) if keys is None else keys
        self.embedding_size = config.fleet.embedding_size
        self.is_usable: NDArray[np.bool_] = find_usable_rows(config, samples, sensor)
        self.state = private.get(get_state_key(sensor))
        self.failures: FailedRows = previous.failures if previous else FailedRows(config.id, sensor)
        self._fleet, self._sensor = config.fleet, sensor
        memory = plan_memory(config)
        self._cache_bytes = memory.cache_bytes
        self.has_user_code = has_user_code(config, sensor)
        self._readings = samples.inputs.get(sensor, np.empty((0, 1), np.float32))
        self.value_count = max(math.prod(self._readings.shape[1:]), 1)  # Of a reading of fixed shape.
        self._create_stage = partial(InputStage, config, sensor, self.state)
        self._prototype = get_prototype(config.fleet, sensor, config.settings.compute.device)
        self.device = self._prototype.device
        self._stage = self._create_stage()
        if self._stage.state is not None:
            self._stage.state = self._stage.state.to(self.device)
        self.lengths = get_lengths(self._readings) if sensor in samples.inputs else np.zeros(len(samples), np.intp)
        self._mean_length = max(float(self.lengths.sum(where=self.is_usable)) / max(self.is_usable.sum(), 1), 1)
        self._stage_cost, length_factor = _get_stage_cost(config, sensor, self._mean_length)
        self.cost = self._prototype.resumed_cost.scale_rows(length_factor).shrink_chunks(memory.chunk_fraction)
        uncached_cost = add_costs([self._prototype.cost.scale_rows(length_factor), self._stage_cost])
        self.uncached_cost = uncached_cost.shrink_chunks(memory.chunk_fraction)
        # The results of an adapter are cached unless they are larger than the readings, or of variable length.
        adapted_size = math.prod(config.fleet.encoders[sensor].input_shape)
        reading_size = self._mean_length * math.prod(config.get_input_shape(sensor)[1:])
        self._is_cached = self._prototype.split is not None or (
            sensor in config.adapters and 0 < adapted_size <= reading_size
        )
        self.is_fine_tuned, self.is_convolutional = self._prototype.is_fine_tuned, self._prototype.is_convolutional
        # Pretrained layers know clean images, and an encoder that takes raw readings may need their exact values.
        is_new = self._prototype.split is None and not self.is_fine_tuned
        scaling = self._prototype.manifest.scaling
        is_normalized = self.state is not None and scaling.is_normalized and not scaling.raw_columns
        self.has_pixel_noise = is_new and is_normalized and is_color_image(config.fleet.encoders[sensor].input_shape)
        self._normalized: tuple[Tensor, NDArray[np.bool_]] | None = None  # With whether each row has been filled.
        self._features: dict[int, Tensor] = {}
        if previous and previous.state is self.state:
            features = previous._features.copy()
            self._features = {key: features[key] for key in features.keys() & self.keys.tolist()}

    def remove_readings(self) -> "SensorRows":
        """Return a copy that can only be the `previous` of a later instance."""
        other = copy.copy(self)
        other._readings, other._normalized = self._readings[:0].copy(), None
        return other

    def get_encoder(self) -> Encoder:
        """Return the calling thread's encoder."""
        return get_encoder(self._fleet, self._sensor, self.device)

    def count_flops(self, indices: RowIndices) -> float:
        """Return the cost of a forward pass on the rows at `indices`, with the features that are cached now."""
        missing_count = len(self._list_uncached_rows(indices)) if self._is_cached else len(indices)
        flops = len(indices) * self.cost.flops + missing_count * (self.uncached_cost.flops - self.cost.flops)
        return flops * float(self.get_relative_lengths(indices).mean()) if len(indices) else 0.0

    def get_relative_lengths(self, indices: RowIndices) -> NDArray[np.float64]:
        """Return the cost of each row at `indices`, in units of the mean row's, which the `Cost` attributes hold."""
        return np.maximum(self.lengths[indices], 1) / self._mean_length

    def split_chunks(self, indices: RowIndices, cost: Cost) -> Iterator[RowIndices]:
        """Partition `indices` into rows of similar length that fit in one pass, if the mean row has `cost`."""
        for group in group_by_length(self.lengths[indices]):
            chunk_rows = cost.scale_rows(self.get_relative_lengths(indices[group]).max()).get_chunk_rows()
            chunk_rows = limit_chunk_rows(chunk_rows, self.value_count)
            for start in range(0, len(group), chunk_rows):
                yield indices[group[start : start + chunk_rows]]

    def keep_normalized_readings(self) -> None:
        """Normalise each row only once from now on, if all fit in the limit. The steps load a row many times."""
        is_suitable = self.state is not None and self._stage.adapter is None and not is_ragged(self._readings)
        is_small = self._readings.size * torch.float32.itemsize <= min(
            LIMITS.normalized_reading_bytes, self._cache_bytes
        )
        if self._normalized is None and is_suitable and is_small and not self._is_cached:
            self._normalized = torch.empty(self._readings.shape, device=self.device), np.zeros_like(self.is_usable)

    def load_inputs(self, indices: RowIndices) -> Tensor:
        """Return the usable rows at `indices` after the input stage, padded to the longest of them."""
        if self._is_cached and self._prototype.split is None:
            return self.load_features(indices)
        return self._run_stage(indices)

    def load_features(self, indices: RowIndices) -> Tensor:
        """Return what `Encoder.resume_pass` takes for the usable rows at `indices`."""
        if not self._is_cached:
            return self._run_stage(indices)
        computed: dict[int, Tensor] = {}
        missing = self._list_uncached_rows(indices)
        for chunk in self.split_chunks(missing, self.uncached_cost):
            with torch.no_grad():
                features = self.get_encoder().compute_frozen_features(self._run_stage(chunk))
            rows = self.keys[chunk].tolist()
            computed.update(zip(rows, features, strict=True))
            size_bytes = (len(self._features) + len(rows)) * features[0].nbytes
            if size_bytes <= min(LIMITS.frozen_feature_bytes, self._cache_bytes):
                self._features.update((row, computed[row]) for row in rows)
        rows = self.keys[indices].tolist()
        return torch.stack([computed[row] if row in computed else self._features[row] for row in rows])

    def add_failure(self, indices: RowIndices, reason: str) -> None:
        """Record that the encoder failed on the rows at `indices`."""
        self.failures.add_rows(self.keys[indices], reason)

    def find_trainable_rows(self) -> NDArray[np.bool_]:
        """Return whether each row is usable and has not failed recently."""
        if not self.failures:
            return self.is_usable
        return self.is_usable & ~np.isin(self.keys, self.failures.get_rows())

    def _list_uncached_rows(self, indices: RowIndices) -> RowIndices:
        return indices[np.array([key not in self._features for key in self.keys[indices].tolist()], np.bool_)]

    def _run_stage(self, indices: RowIndices) -> Tensor:
        if self._normalized is None:
            return self._compute_inputs(indices)
        values, is_filled = self._normalized
        if len(missing := indices[~is_filled[indices]]):
            values[torch.from_numpy(missing)] = self._compute_inputs(missing)
            is_filled[missing] = True
        return values.index_select(0, torch.tensor(indices, device=self.device))

    def _compute_inputs(self, indices: RowIndices) -> Tensor:
        readings = torch.from_numpy(pad_readings(self._readings[indices]))
        with torch.no_grad():
            if self._stage.adapter is None:
                return self._normalize_chunks(readings.to(self.device))
            chunk_rows = self._stage_cost.scale_rows(readings.shape[1] / self._mean_length).get_chunk_rows()
            stage = self._create_stage()  # Threads must not share an adapter, which may keep tensors in attributes.
            chunks = (stage.adapt_readings(chunk).to(self.device) for chunk in torch.split(readings, chunk_rows))
            return torch.cat([self._stage.normalize_readings(chunk).clone() for chunk in chunks])

    def _normalize_chunks(self, readings: Tensor) -> Tensor:
        """The stage has six temporary arrays. For a batch of frames, they would exceed the pass's activations."""
        chunk_rows = max(_MAX_STAGE_VALUE_COUNT // max(readings.shape[1:].numel(), 1), 1)
        if len(readings) <= chunk_rows or not readings.is_cpu:
            return cast(Tensor, self._stage(readings))
        values = torch.empty(readings.shape)
        for chunk, output in zip(torch.split(readings, chunk_rows), torch.split(values, chunk_rows), strict=True):
            output.copy_(self._stage(chunk))
        return values


class SensorBatch(NamedTuple):
    """The features of the rows of a `Batch` that have a reading of `source`."""

    source: SensorRows
    features: Tensor


class Batch(NamedTuple):
    """One node's rows for a step. `is_present` is (rows, sensors), for the node's sensors at `sensor_indices`."""

    sensors: Mapping[str, SensorBatch]
    sensor_indices: list[int]
    is_present: Tensor
    targets: Sequence[TaskTargets]
    has_all_tasks: bool = True  # Whether the node has every task of its fleet.


@dataclass(frozen=True)
class TrainingSet:
    """The samples at `indices` on which a node's encoders may train. `labels` cover all samples.

    `surplus` marks, by sensor, the readings that count as missing. A step draws rows in proportion to `row_weights`.
    With `has_section`, the encoders also learn the encoder section (`harmonics.py`).
    """

    config: NodeConfig
    sensors: Mapping[str, SensorRows]
    labels: Mapping[str, FloatArray]
    indices: RowIndices
    surplus: Mapping[str, NDArray[np.bool_]] = field(default_factory=dict)
    row_weights: NDArray[np.float64] | None = None
    has_section: bool = False
    full_cohort_sensors: frozenset[str] = frozenset()  # See `TrainingPlan`, also for the next field.
    group_counts: Mapping[str, int] = field(default_factory=dict)

    def find_trainable_rows(self, sensor: str) -> NDArray[np.bool_]:
        """Return whether each sample has a reading of `sensor` that may train."""
        return self.sensors[sensor].find_trainable_rows() & ~self.surplus.get(sensor, np.False_)

    def remove_readings(self, sensor: str, is_surplus: NDArray[np.bool_]) -> "TrainingSet":
        """Return the set without those readings. A row that has no other reading does not train."""
        thinned = replace(self, surplus={**self.surplus, sensor: is_surplus})
        has_reading = np.any(list(map(thinned.find_trainable_rows, self.sensors)), axis=0)
        return replace(thinned, indices=self.indices[has_reading[self.indices]])

    def get_cost(self) -> Cost:
        """Return the cost of a row with every sensor, given its frozen features."""
        return add_costs(rows.cost for rows in self.sensors.values())

    def compute_trained_fraction(self, sensor: str) -> float:
        """Return the fraction of the rows with a reading of `sensor` that are behind its gradient.

        Where a few rows hold nearly all the targets' variance, as rare events do, only those and some more count.
        Rows that are drawn with unequal weights count as their effective sample size.
        """
        rows = self.sensors[sensor]
        indices = self.indices[self.find_trainable_rows(sensor)[self.indices]]
        is_labelled, errors = np.zeros(len(indices), np.bool_), np.zeros(len(indices))
        for name, task in get_tasks(self.config).items():
            labels = self.labels[name][indices]
            if (has_label := find_labelled_rows(labels)).any():
                is_known = np.isfinite(targets := limit_targets(task.compute_targets(labels[has_label])))
                means = np.where(is_known, targets, 0).sum(axis=0) / is_known.sum(axis=0).clip(min=1)
                errors[has_label] += np.square(np.where(is_known, targets - means, 0)).sum(axis=1)
                is_labelled |= has_label
        participation_ratio = float(errors.sum() ** 2 / max(errors @ errors, 1e-30))
        trained_count = min(int(is_labelled.sum()), participation_ratio / _MIN_PARTICIPATION_FRACTION)
        if self.row_weights is not None and len(indices) and len(self.indices) > self.choose_row_count(self.get_cost()):
            weights = self.row_weights[indices]
            trained_count *= float(weights.mean() ** 2 / np.square(weights).mean())
        return trained_count / max(int(np.count_nonzero(rows.is_usable & ~self.surplus.get(sensor, np.False_))), 1)

    def count_timely_rows(self, cost: Cost) -> float:
        """Return how many rows of `cost` all the steps of a series can take before their deadline."""
        deadline_flops = self.config.fleet.round_seconds * LIMITS.step_deadline_rounds * LIMITS.nominal_flops_per_second
        return deadline_flops / ((1 + BACKWARD_COST_RATIO) * cost.flops)

    def choose_row_count(self, cost: Cost, may_overfit: bool = False) -> int:
        """Return the most rows of a step, for the `cost` of one. Steps `may_overfit` if a large mean cancels that."""
        low, high = LIMITS.step_row_range
        low = low if may_overfit else min(low, len(self.indices) // LIMITS.min_steps_per_epoch)
        timely_count = self.count_timely_rows(cost) / STEPS.step_count
        row_count = min(max(LIMITS.step_flops / cost.flops, low), high, timely_count, cost.get_chunk_rows())
        row_count = min(row_count, _MAX_STEP_VALUE_COUNT / sum(rows.value_count for rows in self.sensors.values()))
        is_fine_tuned = max(self.sensors.values(), key=lambda rows: rows.cost.flops).is_fine_tuned
        return max(int(row_count), LIMITS.min_fine_tuning_rows if is_fine_tuned else LIMITS.min_step_rows)

    @cached_property
    def length_groups(self) -> list[tuple[RowIndices, float]]:
        """`indices` in groups of similar cost, each with the cost of its rows relative to the mean row's."""
        flops = sum(rows.cost.flops * rows.get_relative_lengths(self.indices) for rows in self.sensors.values())
        costs = np.asarray(flops / self.get_cost().flops)
        groups = group_by_length(np.ceil(flops).astype(np.intp))
        if len(groups) <= 1:
            return [(self.indices, 1.0)]
        return [(self.indices[group], max(float(costs[group].mean()), 1.0)) for group in groups]

    def draw_indices(self, max_row_count: int, rng: np.random.Generator) -> RowIndices:
        """Return `self.indices`, or some of them drawn without replacement, that cost `max_row_count` rows at most.

        A batch is padded to its longest row, so all its rows come from one of `length_groups`.
        """
        groups = self.length_groups
        probabilities = [len(indices) / max(len(self.indices), 1) for indices, _ in groups]
        indices, relative_cost = groups[rng.choice(len(groups), p=probabilities) if len(groups) > 1 else 0]
        row_count = max(int(max_row_count / relative_cost), min(max_row_count, LIMITS.min_fine_tuning_rows))
        if len(indices) <= row_count:
            return indices
        weights = None if self.row_weights is None else self.row_weights[indices] / self.row_weights[indices].sum()
        return rng.choice(indices, row_count, replace=False, p=weights)

    def load_batch(self, indices: RowIndices) -> Batch | None:
        """Return the rows at `indices` that have a trainable reading, or None if there are too few."""
        is_present = np.stack([self.find_trainable_rows(sensor)[indices] for sensor in self.sensors], axis=1)
        is_present &= is_present.sum(axis=0) >= 2  # Leave-one-out and batch normalisation both need a second row.
        sensor_indices, has_reading = np.flatnonzero(is_present.any(axis=0)).tolist(), is_present.any(axis=1)
        indices, is_present = indices[has_reading], is_present[has_reading]
        embedding_size = self.config.fleet.embedding_size
        targets = [
            prepared
            for name, task in get_tasks(self.config).items()
            if (prepared := prepare_targets(task, self.labels[name][indices], embedding_size, self.has_section))
        ]
        if not targets:
            return None
        for rows in self.sensors.values():
            rows.keep_normalized_readings()
        sensors = {
            sensor: SensorBatch(rows, rows.load_features(indices[has_sensor]))
            for (sensor, rows), has_sensor in zip(self.sensors.items(), is_present.T, strict=True)
            if has_sensor.any()
        }
        has_all_tasks = set(self.config.tasks).issuperset(self.config.fleet.tasks)
        return Batch(sensors, sensor_indices, torch.from_numpy(is_present[:, sensor_indices]), targets, has_all_tasks)


def get_row_cost(config: NodeConfig, sensor: str, length: float) -> Cost:
    """Return the cost of the adapter and the whole encoder, for a reading of `length` along axis 0."""
    stage_cost, length_factor = _get_stage_cost(config, sensor, length)
    cost = add_costs([get_prototype(config.fleet, sensor).cost.scale_rows(length_factor), stage_cost])
    return cost.shrink_chunks(plan_memory(config).chunk_fraction)


def _get_stage_cost(config: NodeConfig, sensor: str, length: float) -> tuple[Cost, float]:
    """Return the adapter's cost for a reading of `length`, and how many times as long as the encoder's probe it is."""
    cost, length, shape = Cost(0, 0), max(length, 1), config.get_input_shape(sensor)
    if (adapter := get_adapter(config, sensor)) is not None:
        example_length = config.adapters[sensor].example_length or EXAMPLE_LENGTH
        cost = _measure_adapter(adapter, shape, example_length).scale_rows(
            length / example_length if shape[0] == VARIABLE_LENGTH else 1
        )
    return cost, length / (get_prototype(config.fleet, sensor).manifest.example_length or length)


@lru_cache(MAX_CACHED_ADAPTERS)
def _measure_adapter(adapter: nn.Module, input_shape: tuple[int, ...], length: int) -> Cost:
    return measure_cost(adapter, torch.from_numpy(create_example_readings(input_shape, 2, length)).double())
