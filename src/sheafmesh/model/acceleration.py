"""Decides which requests get a `Program`, and checks each program against the module for every model.

A model with the structure of the previous one keeps its programs, which get the new weights. The module answers the
first request. A program is used only if it gives the module's features, head outputs and predictions for that request
and for variations of it, in consecutive runs. A softmax or a small unit could hide an error in the predictions alone.
"""

import logging
from collections import Counter
from collections.abc import Callable, Hashable, Mapping
from concurrent.futures import Executor, Future, wait
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

import numpy as np
import torch
from torch import Tensor, nn

from sheafmesh.data.readings import MAX_READING_MAGNITUDE
from sheafmesh.model.cost import Cost
from sheafmesh.model.program import Program, WeightStore
from sheafmesh.model.state import ModelState
from sheafmesh.storage.types import FloatArray, Readings
from sheafmesh.tasks.isolation import USER_ERRORS

# Recording a program takes about as long as this many calls of the module.
CALLS_BEFORE_RECORDING = 10
# A program keeps all its activations. In a pass with more of them, the module's overhead is negligible.
_MAX_ACTIVATION_BYTES = 2**21
# Each chunk of a batch reads the weights again, which beyond this costs more than the module's overhead.
_MAX_CHUNKED_FLOPS = 3e8
_MAX_FORMAT_COUNT = 16
_ROW_COUNTS = (1, 4)
_TOLERANCE = 1e-4  # Relative to the largest magnitude of each result.
# Each value of a check's row shrinks by a random fraction, up to that row's entry. It keeps its sign and its range.
_CHECK_VARIATIONS = (0.0, 1.0, 1e-5, 0.1, 0.0, 1e-3)
_BASE_ATTRIBUTES = frozenset(vars(nn.Module()))

_logger = logging.getLogger(__name__)

Inputs = Mapping[str, Readings]
# Returns the calling thread's module for a model, the sensors of some inputs, and tasks.
ModuleLoader = Callable[[ModelState, Inputs, tuple[str, ...]], nn.Module]


@dataclass
class _Family:
    """The programs for one format of request and one structure of module, by their row counts.

    `verdicts` says whether a program has given the module's result for the current model, which `store` holds.
    """

    structure: Hashable
    store: WeightStore
    futures: dict[int, Future[Program | None]] = field(default_factory=dict)
    verdicts: dict[int, bool] = field(default_factory=dict)

    def run_program(self, capacity: int, inputs: Inputs) -> FloatArray | None:
        """Return None if the recording has failed, or on any error, which the module then reports."""
        with suppress(Exception):
            if program := self.futures[capacity].result():
                return values if np.isfinite(values := program.run_steps(inputs)[0]).all() else None
        return None

    def list_unchecked_programs(self) -> list[int]:
        """Return the row counts without a verdict, or none during a recording, which would slow the check's pass."""
        is_recorded = all(future.done() for future in self.futures.values())
        return [count for count in self.futures if is_recorded and count not in self.verdicts]

    def check_programs(self, inputs: Inputs, run_module: Callable[[dict[str, Tensor]], list[Tensor]]) -> None:
        """Give each finished recording its verdict, from variations of the rows of `inputs`."""
        capacities = self.list_unchecked_programs()
        self.verdicts |= dict.fromkeys(capacities, False)
        if programs := {count: program for count in capacities if (program := self.futures[count].result())}:
            with suppress(*USER_ERRORS), torch.no_grad():
                rows = _vary_rows(inputs)
                expected = [item.numpy() for item in run_module({name: torch.tensor(x) for name, x in rows.items()})]
                for capacity, program in programs.items():
                    self.verdicts[capacity] = all(map(_is_close, program.run_steps(rows, len(expected)), expected))

    def is_reusable(self, structure: Hashable) -> bool:
        """A recording in progress reads `store`, and a program that has failed a check is recorded again."""
        return structure == self.structure and all(
            future.done() and (self.verdicts.get(count, True) or not future.result())
            for count, future in self.futures.items()
        )


class ProgramCache:
    """One thread's programs. `executor` records them, so that the request that starts a recording does not wait."""

    def __init__(self, load_module: ModuleLoader, get_row_cost: Callable[[Inputs], Cost], executor: Executor) -> None:
        self._load_module, self._get_row_cost, self._executor = load_module, get_row_cost, executor
        self._model: ModelState | None = None
        self._families: dict[Hashable, _Family] = {}
        self._previous_families: dict[Hashable, _Family] = {}
        self._call_counts: Counter[tuple[Hashable, int]] = Counter()
        self._previous_call_counts = self._call_counts.copy()

    def predict(
        self, model: ModelState, task: str, inputs: Inputs, is_complete: bool, run_module: Callable[[], FloatArray]
    ) -> FloatArray:
        """Return the result of `run_module` for the dense `inputs`, to rounding error, or raise its error."""
        if model is not self._model:
            self._model, self._previous_families, self._families = model, self._families, {}
            self._previous_call_counts, self._call_counts = self._call_counts, Counter()
        key = (task, is_complete, *[(name, x.shape[1:], x.dtype) for name, x in inputs.items()])
        if len(row_counts := set(map(len, inputs.values()))) != 1 or not (row_count := row_counts.pop()):
            return run_module()
        if row_count > _ROW_COUNTS[-1] and row_count * self._get_row_cost(inputs).flops > _MAX_CHUNKED_FLOPS:
            return run_module()
        capacity = next((count for count in _ROW_COUNTS if count >= row_count), _ROW_COUNTS[-1])
        if (pair := (key, capacity)) in self._call_counts or len(self._call_counts) < _MAX_FORMAT_COUNT:
            self._call_counts[pair] += 1
        call_count, values = max(self._call_counts[pair], self._previous_call_counts[pair]), None
        is_frequent = call_count >= CALLS_BEFORE_RECORDING
        if (family := self._families.get(key)) and family.verdicts.get(capacity):
            values = family.run_program(capacity, inputs)
        elif family and not family.verdicts:
            wait(family.futures.values())  # Passes of the module would compete for the GIL, and delay it tenfold.
        elif family and not family.list_unchecked_programs() and any(family.verdicts.values()):
            values = family.run_program(max(count for count, verdict in family.verdicts.items() if verdict), inputs)
        if values is None:
            values = run_module()
            with suppress(Exception):  # A user's module may hold a value that cannot be copied or described.
                family = family or self._create_family(model, task, inputs, key, is_frequent)
            if family and family.list_unchecked_programs():
                module = self._load_module(model, inputs, (task,))
                family.check_programs(inputs, partial(_list_results, module, task, is_complete))
        is_due = is_frequent and family is not None and capacity not in family.futures
        if family and is_due and self._get_row_cost(inputs).activation_bytes * capacity <= _MAX_ACTIVATION_BYTES:
            rows = {name: item[[0] * capacity] for name, item in inputs.items()}
            arguments = (model, task, rows, is_complete, family.store)
            family.futures[capacity] = self._executor.submit(self._record_program, *arguments)
        return values

    def _create_family(
        self, model: ModelState, task: str, inputs: Inputs, key: Hashable, is_frequent: bool
    ) -> _Family | None:
        """Take over the previous model's programs if they fit, or else start without any if `key` is frequent."""
        previous = self._previous_families.pop(key, None)
        if not (previous or is_frequent) or self._get_row_cost(inputs).activation_bytes > _MAX_ACTIVATION_BYTES:
            return None
        structure, tensors = _describe_module(self._load_module(model, inputs, (task,)))
        if previous and previous.is_reusable(structure):
            previous.store.load_tensors(tensors)
            self._families[key] = _Family(structure, previous.store, previous.futures)
        elif is_frequent:
            self._families[key] = _Family(structure, WeightStore(tensors))
        return self._families.get(key)

    def _record_program(
        self, model: ModelState, task: str, inputs: Inputs, is_complete: bool, store: WeightStore
    ) -> Program | None:
        """Record on random values, so that the check also shows whether the program reads its inputs."""
        generator = np.random.default_rng(0)
        examples = {name: (2 * generator.random(item.shape)).astype(item.dtype) for name, item in inputs.items()}
        try:
            module = self._load_module(model, inputs, (task,))
            tensors = _describe_module(module)[1]
            return Program(partial(_list_results, module, task, is_complete), examples, tensors, store)
        except USER_ERRORS:  # The layers are the user's choice, and the module itself has worked.
            _logger.info("predictions of task %s run without a program", task, exc_info=True)
            return None


def _list_results(module: nn.Module, task: str, is_complete: bool, inputs: dict[str, Tensor]) -> list[Tensor]:
    """Return the predictions, and then the intermediate results that a check compares."""
    intermediates: list[Tensor] = []
    return [module(inputs, is_complete, intermediates)[task], *intermediates]


def _vary_rows(inputs: Inputs) -> dict[str, Readings]:
    generator, varied = np.random.default_rng(1), {}
    for name, readings in inputs.items():
        rows = readings[np.arange(len(_CHECK_VARIATIONS)) % len(readings)]
        # Zeros stay zeros, so the first row is random throughout.
        rows[0] = 2 * generator.random(rows.shape[1:])
        varied[name] = (rows * (1 - (generator.random(rows.shape).T * _CHECK_VARIATIONS).T)).astype(rows.dtype)
    return varied


def _is_close(actual: FloatArray, expected: FloatArray) -> bool:
    tolerance = _TOLERANCE * np.abs(expected[np.isfinite(expected)]).max(initial=0)
    return actual.shape == expected.shape and np.allclose(actual, expected, 0, tolerance, equal_nan=True)


def _describe_module(module: nn.Module) -> tuple[Hashable, list[Tensor]]:
    """Return all that the operators of a pass may depend on, other than the values of the tensors, and the tensors."""
    parts: list[object] = []
    tensors: dict[int, Tensor] = {}
    for layer in module.modules():
        if isinstance(layer, torch.jit.ScriptModule):
            raise TypeError("TorchScript may read values and fuse operators without the dispatcher")
        attributes = {name: value for name, value in vars(layer).items() if name not in _BASE_ATTRIBUTES}
        for name, value in (*attributes.items(), *layer._parameters.items(), *layer._buffers.items()):
            if isinstance(value, Tensor):
                tensors[id(value)] = value
                parts.append((name, value.shape, value.dtype, len(tensors)))
            elif isinstance(value, np.ndarray):
                parts.append((name, value.tobytes()))
            elif isinstance(value, int | float | str | slice | list | tuple):
                parts.append((name, repr(value)))
        parts.append((type(layer), *layer._modules))
    return tuple(parts), list(tensors.values())


def are_readings_complete(inputs: Inputs) -> bool:
    """Return True only if every reading is usable. A fast sufficient condition: padding with NaN also gives False."""
    for readings in inputs.values():
        values = readings if readings.dtype.char in "fd" else readings.astype(np.float32)
        if not np.vdot(values, values) <= MAX_READING_MAGNITUDE**2:
            return False
    return True
