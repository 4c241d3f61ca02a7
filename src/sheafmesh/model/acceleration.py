"""Decides which requests get a `Program`, and checks each program against the module.

A program belongs to one model and one format of request. Nothing of it outlives the model, so it cannot be stale.
"""

import logging
from collections import Counter
from collections.abc import Callable, Hashable, Mapping
from concurrent.futures import Executor, Future

import numpy as np
import torch
from torch import Tensor

from sheafmesh.data.readings import MAX_READING_MAGNITUDE
from sheafmesh.model.cost import Cost
from sheafmesh.model.network import NodeModel
from sheafmesh.model.program import PackedWeights, Program
from sheafmesh.model.state import ModelState
from sheafmesh.storage.types import FloatArray, Readings

# Recording and checking a program takes about as long as this many calls of the module.
CALLS_BEFORE_RECORDING = 8
# A program keeps all its activations. In a pass with more of them, the module's overhead is negligible.
_MAX_ACTIVATION_BYTES = 2**21
_MAX_FORMAT_COUNT = 32
_TOLERANCE = 1e-4

_logger = logging.getLogger(__name__)

# Returns the calling thread's module for a model, the sensors of some inputs, and tasks.
ModuleLoader = Callable[[ModelState, Mapping[str, Readings], tuple[str, ...]], NodeModel]


class ProgramCache:
    """One thread's programs for the latest model. `executor` records them while that thread goes on with the module."""

    def __init__(self, load_module: ModuleLoader, executor: Executor) -> None:
        self._load_module, self._executor = load_module, executor
        self._model: ModelState | None = None
        self._programs: dict[Hashable, Future[Program | None]] = {}
        self._packed_weights: PackedWeights = {}
        self._call_counts: Counter[Hashable] = Counter()
        self._previous_call_counts: Counter[Hashable] = Counter()

    def run_program(self, model: ModelState, task: str, inputs: Mapping[str, Readings]) -> FloatArray | None:
        """Return the module's result to rounding error, or None if there is no program for these inputs."""
        if model is not self._model:
            self._model, self._programs, self._packed_weights = model, {}, {}
            self._previous_call_counts, self._call_counts = self._call_counts, Counter()
        key = _get_format(task, inputs)
        if (future := self._programs.get(key)) is None:
            return None
        self._call_counts[key] += 1
        return program.run_steps(inputs) if future.done() and (program := future.result()) else None

    def record_call(self, model: ModelState, task: str, inputs: Mapping[str, Readings], row_cost: Cost) -> None:
        """Count a call that the module has answered, and start a recording once its format is frequent."""
        key = _get_format(task, inputs)
        has_capacity = key in self._call_counts or len(self._call_counts) < _MAX_FORMAT_COUNT
        activation_bytes = row_cost.activation_bytes * _round_rows(next(iter(inputs.values())))
        if key in self._programs or not has_capacity or activation_bytes > _MAX_ACTIVATION_BYTES:
            return
        self._call_counts[key] += 1
        if max(self._call_counts[key], self._previous_call_counts[key]) >= CALLS_BEFORE_RECORDING:
            rows = {name: np.resize(item, (_round_rows(item), *item.shape[1:])) for name, item in inputs.items()}
            self._programs[key] = self._executor.submit(self._record_program, model, task, rows, self._packed_weights)

    def _record_program(
        self, model: ModelState, task: str, inputs: Mapping[str, Readings], packed_weights: PackedWeights
    ) -> Program | None:
        """Record on random values, and return the program if it gives the module's result for `inputs`."""
        is_complete, generator = are_readings_complete(inputs), np.random.default_rng(0)

        def run_module(tensors: dict[str, Tensor]) -> Tensor:
            outputs: Tensor = module(tensors, is_complete)[task]
            return outputs

        try:
            module = self._load_module(model, inputs, (task,))
            examples = {name: (2 * generator.random(item.shape)).astype(item.dtype) for name, item in inputs.items()}
            program = Program(run_module, examples, packed_weights)
            with torch.no_grad():
                expected = run_module({name: torch.from_numpy(item.copy()) for name, item in inputs.items()}).numpy()
            if np.allclose(program.run_steps(inputs), expected, _TOLERANCE, _TOLERANCE):
                return program
            _logger.debug("the program of task %s differs from the module by over %g", task, _TOLERANCE)
        except Exception:  # The layers are the user's choice, and the module itself has worked.
            _logger.debug("the module of task %s has no program", task, exc_info=True)
        return None


def are_readings_complete(inputs: Mapping[str, Readings]) -> bool:
    """Return True only if every reading is usable. A fast sufficient condition: padding with NaN also gives False."""
    for readings in inputs.values():
        values = readings if readings.dtype.char in "fd" else readings.astype(np.float32)
        if not np.vdot(values, values) <= MAX_READING_MAGNITUDE**2:
            return False
    return True


def _get_format(task: str, inputs: Mapping[str, Readings]) -> Hashable:
    formats = [(name, _round_rows(item), item.shape[1:], item.dtype) for name, item in inputs.items()]
    return (task, are_readings_complete(inputs), *formats)


def _round_rows(readings: Readings) -> int:
    """Return the row count of the program for `readings`, a power of four, so that a model needs few programs."""
    return 1 << ((len(readings) - 1).bit_length() + 1 & ~1)
