"""Inference from an immutable model. Any thread may call it, also while another trains."""

import threading
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import cached_property, lru_cache, partial
from itertools import compress

import numpy as np
import torch
from torch import Tensor

from sheafmesh.config import FleetDefinition, NodeConfig
from sheafmesh.data.readings import are_readings_complete, find_present_readings, matches_readings
from sheafmesh.model.cost import Cost, add_costs, limit_chunk_rows
from sheafmesh.model.encoders import Encoder, get_encoder
from sheafmesh.model.failures import EncoderError
from sheafmesh.model.kernel_head import set_kernel_dtype
from sheafmesh.model.network import ModuleCache, NodeModel
from sheafmesh.model.rows import get_row_cost
from sheafmesh.model.state import ModelState, RowIndices
from sheafmesh.storage.ragged import is_ragged, iterate_dense_groups
from sheafmesh.storage.types import FloatArray, Readings
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.guard import GuardedTask
from sheafmesh.tasks.isolation import USER_ERRORS, describe_error, has_user_code, isolate_failures


class _ThreadState(threading.local):
    """A thread's encoders, and its modules for the latest model, by their sensors and tasks."""

    def __init__(self) -> None:
        self.encoders: dict[str, Encoder] = {}
        self.model: ModelState | None = None
        self.modules: dict[tuple[tuple[str, ...], tuple[str, ...]], NodeModel] = {}
        self.cache = ModuleCache()


class Predictor:
    """Predicts from any non-empty subset of a node's sensors. An unusable reading counts as missing.

    The methods raise `ValueError` for bad inputs, and `EncoderError` if an encoder fails on usable readings.
    With float64 as `kernel_dtype`, the results are those against which `compiler.py` checks its programs.
    """

    def __init__(self, config: NodeConfig, kernel_dtype: torch.dtype = torch.float32) -> None:
        self._config, self._kernel_dtype = config, kernel_dtype
        self._get_cost = lru_cache(partial(get_row_cost, config))
        self._thread = _ThreadState()
        self._delegate: Predictor | None = None

    def select_predictor(
        self, model: ModelState, inputs: Mapping[str, Readings]
    ) -> tuple["Predictor", Mapping[str, Readings]]:
        """Return the predictor for `model.config`, and `inputs` without the node's sensors that the model lacks."""
        if model.config is None or model.config is self._config:
            return self, inputs
        if (delegate := self._delegate) is None or delegate._config is not model.config:
            delegate = self._delegate = Predictor(model.config, self._kernel_dtype)
        self._validate_inputs(inputs)
        return delegate, {sensor: readings for sensor, readings in inputs.items() if sensor in model.encoders}

    def predict(self, model: ModelState, task: str, inputs: Mapping[str, Readings]) -> FloatArray:
        """Return the task's (rows, outputs) predictions. A row with no usable reading gets the head's bias."""
        if task not in self._config.tasks or task not in model.private:
            raise ValueError(f"task {task!r} has no trained head on this node")
        predictor, inputs = self.select_predictor(model, inputs)
        return predictor._run_model(model, inputs, (task,))[task]

    def predict_tasks(self, model: ModelState, inputs: Mapping[str, Readings]) -> dict[str, FloatArray]:
        """Return `predict` for every task that has a head, from one pass through the encoders."""
        if not any(task in model.private for task in self._config.tasks):
            return {}
        predictor, inputs = self.select_predictor(model, inputs)
        return predictor._run_model(model, inputs, self._config.tasks)

    def predict_rows(self, model: ModelState, inputs: Mapping[str, Readings]) -> dict[str, FloatArray]:
        """Return `predict_tasks`, with NaN for each row and task that would fail as a request of its own."""
        row_count = len(next(iter(inputs.values())))
        outputs = {
            name: np.full((row_count, task.output_size), np.nan, np.float32)
            for name, task in get_tasks(self._config).items()
            if name in model.private
        }
        if not outputs:
            return {}
        predictor, inputs = self.select_predictor(model, inputs)
        predictor._get_module(model, inputs, self._config.tasks)  # Its errors are not those of a row.

        def predict_part(indices: RowIndices) -> dict[str, FloatArray]:
            part = {name: rows[indices] for name, rows in inputs.items()}
            return predictor._run_model(model, part, self._config.tasks, False)

        for indices, part in isolate_failures(predict_part, np.arange(row_count), lambda *_: None):
            for name, values in part.items():
                outputs[name][indices] = np.where(np.isfinite(values).all(axis=1, keepdims=True), values, np.nan)
        return outputs

    def compute_features(self, model: ModelState, inputs: Mapping[str, Readings]) -> Tensor:
        """Return the fused features, (rows, embedding + 1)."""
        module = self._get_module(model, inputs, ())
        return torch.from_numpy(
            self._run_chunks(lambda *arguments: {"": module.compute_features(*arguments)}, inputs)[""]
        )

    def load_module(self, model: ModelState, inputs: Mapping[str, Readings]) -> NodeModel:
        """Return the calling thread's module for all tasks and the sensors of `inputs`, until its next call."""
        return self._get_module(model, inputs, self._config.tasks)

    def list_user_code_names(self) -> frozenset[str]:
        """Return the sensors with a user's adapter or encoder, and the tasks that are a user's."""
        return frozenset(self._user_tasks.union(filter(partial(has_user_code, self._config), self._config.sensors)))

    @cached_property
    def _user_tasks(self) -> set[str]:
        return {name for name, task in get_tasks(self._config).items() if isinstance(task, GuardedTask)}

    def get_row_cost(self, inputs: Mapping[str, Readings]) -> Cost:
        """Return the cost of one row of the dense `inputs`."""
        return add_costs(self._get_cost(sensor, readings.shape[1]) for sensor, readings in inputs.items())

    def _get_module(self, model: ModelState, inputs: Mapping[str, Readings], tasks: tuple[str, ...]) -> NodeModel:
        self._validate_inputs(inputs)
        thread, sensors = self._thread, tuple(sensor for sensor in self._config.sensors if sensor in inputs)
        if model is not thread.model:
            thread.model, thread.modules = model, {}
            thread.cache.retain_members(model.members)
        for sensor in sensors:
            if sensor not in thread.encoders:
                thread.encoders[sensor] = get_encoder(self._config.fleet, sensor)
            thread.encoders[sensor].bind(model.get_weights(sensor))
        if (sensors, tasks) not in thread.modules:
            encoders = {sensor: thread.encoders[sensor].module for sensor in sensors}
            thread.modules[sensors, tasks] = NodeModel(
                self._config, encoders, model.private, tasks, model.members, thread.cache
            )
            set_kernel_dtype(thread.modules[sensors, tasks], self._kernel_dtype)
        return thread.modules[sensors, tasks]

    def _run_model(
        self, model: ModelState, inputs: Mapping[str, Readings], tasks: tuple[str, ...], requires_finite: bool = True
    ) -> dict[str, FloatArray]:
        """User code may refuse the zeros that replace a missing reading. Each row then runs without that sensor."""

        def run_sensors(readings: Mapping[str, Readings]) -> dict[str, FloatArray]:
            return self._run_chunks(self._get_module(model, readings, tasks), readings, requires_finite)

        try:
            return run_sensors(inputs)
        except EncoderError:
            masks = list(map(find_present_readings, inputs.values()))
            patterns, pattern_indices = np.unique(np.stack(masks, axis=1), axis=0, return_inverse=True)
            if not patterns.all() and patterns.any(axis=1).all():
                with suppress(EncoderError):  # The first error has the request's row numbers.
                    groups = []
                    for index, pattern in enumerate(patterns):
                        rows = np.flatnonzero(pattern_indices == index)
                        groups.append(
                            (rows, run_sensors({name: inputs[name][rows] for name in compress(inputs, pattern)}))
                        )
                    return _merge_groups(groups)
            raise

    def _run_chunks(
        self,
        function: Callable[[dict[str, Tensor], bool], dict[str, Tensor]],
        inputs: Mapping[str, Readings],
        requires_finite: bool = True,
    ) -> dict[str, FloatArray]:
        if any(map(is_ragged, inputs.values())):
            groups = [
                (indices, self._run_chunks(function, group, requires_finite))
                for indices, group in iterate_dense_groups(inputs)
            ]
            return _merge_groups(groups)
        row_count, chunk_rows = len(next(iter(inputs.values()))), self.get_row_cost(inputs).get_chunk_rows()
        chunk_rows = limit_chunk_rows(chunk_rows, sum(rows[:1].size for rows in inputs.values()))
        is_complete = are_readings_complete(inputs)
        try:
            with torch.no_grad():
                chunks = [
                    function(_select_tensors(inputs, slice(start, start + chunk_rows)), is_complete)
                    for start in range(0, max(row_count, 1), chunk_rows)
                ]
        except USER_ERRORS as error:  # An encoder is the user's code.
            raise EncoderError(f"the encoders of {', '.join(inputs)} raised {describe_error(error)}") from error
        outputs = {name: np.concatenate([chunk[name].numpy() for chunk in chunks]) for name in chunks[0]}
        for name, values in outputs.items():
            if len(values) != row_count:
                raise EncoderError(f"the encoders of {', '.join(inputs)} gave {len(values)} rows for {row_count}")
            if requires_finite and not np.isfinite(values).all():
                row = int(np.isfinite(values).all(axis=1).argmin())
                task = f" or task {name}" if name in self._user_tasks else ""
                raise EncoderError(f"the encoders of {', '.join(inputs)}{task} gave NaN or infinity for row {row}")
        return outputs

    def _validate_inputs(self, inputs: Mapping[str, Readings]) -> None:
        if not inputs or not inputs.keys() <= set(self._config.sensors):
            raise ValueError(f"inputs must be a non-empty subset of {list(self._config.sensors)}, got {list(inputs)}")
        row_shape = next(iter(inputs.values())).shape[:1]
        for sensor, readings in inputs.items():
            expected_shape = (*row_shape, *self._config.get_input_shape(sensor))
            if readings.shape[:1] != row_shape or not matches_readings(readings, expected_shape[1:]):
                raise ValueError(f"input {sensor!r} must have shape {expected_shape}, got {readings.shape}")


def encode_readings(fleet: FleetDefinition, sensor: str, weights: FloatArray, inputs: FloatArray) -> FloatArray:
    """Return the shared encoder's (rows, embedding) outputs, for `inputs` that have passed an input stage."""
    encoder = get_encoder(fleet, sensor)
    encoder.bind(weights)
    with torch.no_grad():
        chunks = torch.split(torch.tensor(inputs, dtype=torch.float32), encoder.prototype.cost.get_chunk_rows())
        return torch.cat([encoder.module(chunk) for chunk in chunks]).numpy()


def _merge_groups(groups: list[tuple[RowIndices, dict[str, FloatArray]]]) -> dict[str, FloatArray]:
    """Return the outputs of all groups in the order of their row indices."""
    order = np.argsort(np.concatenate([indices for indices, _ in groups]))
    return {name: np.concatenate([outputs[name] for _, outputs in groups])[order] for name in groups[0][1]}


def _select_tensors(inputs: Mapping[str, Readings], rows: slice) -> dict[str, Tensor]:
    """Return copies, since a tensor cannot share a read-only array."""
    return {sensor: torch.from_numpy(readings[rows].copy()) for sensor, readings in inputs.items()}
