"""Turns a model into programs that run without PyTorch, and checks each program against the module for every model.

A model with the structure of the previous one keeps its recordings, which get the new weights. A program is used only
if, run from its final memory, it gives the module's features, head outputs and predictions for variations of example
readings, in consecutive runs. A softmax or a small unit could hide an error in the predictions alone.
"""

import logging
import mmap
import os
from collections.abc import Hashable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import lru_cache, partial

import numpy as np
import torch
from torch import Tensor, nn

from sheafmesh.data.readings import MAX_READING_MAGNITUDE
from sheafmesh.executor.native import LIBRARY, Array
from sheafmesh.executor.program import MemoryLayout, Program, ProgramCode, Recording, Signature
from sheafmesh.model.network import NodeModel
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.recording import WeightStore, record_pass
from sheafmesh.model.state import ModelState
from sheafmesh.storage.types import FloatArray, Readings
from sheafmesh.tasks.isolation import USER_ERRORS, describe_error

# A program keeps all its activations, in the trainer and in the server. Several rows must fit a core's cache.
_MAX_ROW_ACTIVATION_BYTES, _MAX_BATCH_ACTIVATION_BYTES = 2**23, 2**21
# A member whose weight falls to 0 and returns alternates between structures, and a recording takes 0.1 to 0.5 s. So a
# structure that has recurred keeps its recordings while it is among the latest, if their memory is within the limit.
_MAX_IDLE_FAMILY_COUNT, _MAX_IDLE_FAMILY_BYTES = 4, 2**24
_TOLERANCE = 1e-4  # Relative to the largest magnitude of each result.
# Each value of a check's row shrinks by a random fraction, up to that row's entry. It keeps its sign and its range.
_CHECK_VARIATIONS = (0.0, 1.0, 1e-5, 0.1, 0.0, 1e-3)
_BASE_ATTRIBUTES = frozenset(vars(nn.Module()))

_logger = logging.getLogger(__name__)

Inputs = Mapping[str, Readings]


@dataclass
class _Family:
    """The recordings for one set of sensors and one structure of module. A signature that has none maps to None.

    Each of `codes` lists the code for each task, and then that for all results.
    """

    structure: Hashable
    store: WeightStore
    has_recurred: bool
    recordings: dict[Signature, Recording | None] = field(default_factory=dict)
    codes: dict[Signature, list[bytes]] = field(default_factory=dict)
    passed_signatures: set[Signature] = field(default_factory=set)
    layout: MemoryLayout = field(default_factory=lambda: MemoryLayout([]))

    def add_recordings(self, module: NodeModel, tensors: list[Tensor], signatures: Iterable[Signature]) -> None:
        """Record on random values, so that the check also shows whether a program reads its inputs."""
        if not (new_signatures := [signature for signature in signatures if signature not in self.recordings]):
            return
        for signature in new_signatures:
            examples = _draw_rows(signature, signature.capacity)
            function = partial(_list_results, module, signature.is_complete)
            try:
                self.recordings[signature] = record_pass(function, examples, tensors, self.store)
            except USER_ERRORS as error:  # The layers are the user's choice.
                self.recordings[signature] = None
                _log_refusal(tuple(module.sensors), describe_error(error))
        self.layout = MemoryLayout(filter(None, self.recordings.values()))
        for signature, recording in self.recordings.items():
            if recording:
                selections = [*([values] for values in recording.outputs[: len(module.tasks)]), recording.outputs]
                self.codes[signature] = [self.layout.encode_program(recording, outputs) for outputs in selections]


class ModelCompiler:
    """Compiles one node's successive models. Only one thread may use it."""

    def __init__(self, predictor: Predictor) -> None:
        self._predictor = predictor
        self._families: dict[tuple[str, ...], _Family] = {}
        self._idle_families: dict[Hashable, _Family | None] = {}  # By structure, the least recently used first.

    def compile_model(
        self, model: ModelState, signatures: Iterable[Signature], examples: Inputs, descriptor: int
    ) -> dict[tuple[str, Signature], ProgramCode]:
        """Return the programs that pass their check, by task and signature. Their memory goes to the empty file.

        `examples` has a few usable readings of any of the sensors.
        """
        groups: dict[tuple[str, ...], list[Signature]] = {}
        for signature in signatures if LIBRARY else ():
            groups.setdefault(tuple(name for name, *_ in signature.input_format), []).append(signature)
        self._families = {sensors: family for sensors, family in self._families.items() if sensors in groups}
        programs: dict[tuple[str, Signature], ProgramCode] = {}
        for sensors, group in groups.items():
            try:
                programs |= self._compile_family(model, sensors, group, examples, descriptor)
            except USER_ERRORS as error:  # A user's module may hold a value that cannot be copied or described.
                self._families.pop(sensors, None)
                _log_refusal(sensors, describe_error(error))
        return programs

    def _exchange_family(self, previous: _Family, structure: Hashable) -> _Family | None:
        """Make `previous` idle, and return any idle family for `structure`."""
        idle = self._idle_families
        family = idle.pop(structure, None)
        is_kept = previous.has_recurred and previous.layout.size_bytes <= _MAX_IDLE_FAMILY_BYTES
        idle[previous.structure] = previous if is_kept else None
        if len(idle) > _MAX_IDLE_FAMILY_COUNT:
            del idle[next(iter(idle))]
        return family

    def _compile_family(
        self, model: ModelState, sensors: tuple[str, ...], group: list[Signature], examples: Inputs, descriptor: int
    ) -> dict[tuple[str, Signature], ProgramCode]:
        rows = {}
        for signature in group:
            predictor, inputs = self._predictor.select_predictor(model, _create_check_rows(signature, examples))
            cost = predictor.get_row_cost(inputs)
            limit_bytes = _MAX_ROW_ACTIVATION_BYTES if signature.capacity == 1 else _MAX_BATCH_ACTIVATION_BYTES
            if cost.activation_bytes * signature.capacity <= limit_bytes:
                rows[signature] = inputs
            elif signature.capacity == 1:
                _log_refusal(sensors, f"the activations of one row exceed {limit_bytes} bytes")
        if not rows:
            return {}
        structure, tensors = _describe_module(module := predictor.load_module(model, inputs))
        family = self._families.pop(sensors, None)
        has_recurred = structure in self._idle_families
        if family and family.structure != structure:
            family = self._exchange_family(family, structure)
        if family and family.recordings.keys() <= rows.keys():
            family.store.load_tensors(tensors)
        else:
            del family  # Its memory is free before the next is allocated.
            family = _Family(structure, WeightStore(tensors), has_recurred)
        self._families[sensors] = family
        family.add_recordings(module, tensors, rows)
        if not family.codes:
            return {}
        offset = -(-os.fstat(descriptor).st_size // mmap.PAGESIZE) * mmap.PAGESIZE
        family.layout.write_memory(descriptor, offset)
        memory, programs = np.frombuffer(mmap.mmap(descriptor, 0, offset=offset), np.uint8), {}
        for signature, codes in family.codes.items():
            if failure := _check_programs(module, codes, memory, rows[signature], signature.is_complete):
                if signature in family.passed_signatures:  # The pass may depend on more than `structure`.
                    del self._families[sensors]
                    return self._compile_family(model, sensors, group, examples, descriptor)
                _log_refusal(sensors, failure)
                continue
            family.passed_signatures.add(signature)
            for task, code in zip(module.tasks, codes, strict=False):
                programs[task, signature] = ProgramCode(code, offset)
        return programs


@lru_cache
def _log_refusal(sensors: tuple[str, ...], reason: str) -> None:
    _logger.info("PyTorch in the trainer may answer requests with %s: %s", ", ".join(sensors), reason)


def _list_results(module: NodeModel, is_complete: bool, inputs: dict[str, Tensor]) -> list[Tensor]:
    """Return each task's predictions, and then the intermediate results that a check compares."""
    intermediates: list[Tensor] = []
    predictions = module(inputs, is_complete, intermediates)
    return [*(predictions[task] for task in module.tasks), *intermediates]


def _check_programs(module: NodeModel, codes: list[bytes], memory: Array, rows: Inputs, is_complete: bool) -> str:
    """Return why the programs of a `_Family.codes` entry are unusable, or an empty string."""
    try:
        with torch.no_grad():
            tensors = _list_results(module, is_complete, {name: torch.tensor(item) for name, item in rows.items()})
        actual = [values for code in codes for values in Program(code, memory).run_steps(rows)]
        expected = [tensor.numpy() for tensor in (*tensors[: len(module.tasks)], *tensors)]
    except USER_ERRORS as error:
        return describe_error(error)
    return "" if all(map(_is_close, actual, expected)) else "a program's results differ from the module's"


def _draw_rows(signature: Signature, row_count: int) -> dict[str, Readings]:
    generator = np.random.default_rng(row_count)
    return {
        name: (2 * generator.random((row_count, *shape))).astype(dtype) for name, shape, dtype in signature.input_format
    }


def _create_check_rows(signature: Signature, examples: Inputs) -> dict[str, Readings]:
    """Zeros stay zeros under a variation, so the first row is random throughout."""
    generator, inputs = np.random.default_rng(0), _draw_rows(signature, len(_CHECK_VARIATIONS))
    for index, (name, rows) in enumerate(inputs.items()):
        values = np.resize(examples.get(name, rows), rows.shape)
        with np.errstate(all="ignore"):
            rows[1:] = (values * (1 - (generator.random(rows.shape).T * _CHECK_VARIATIONS).T))[1:]
            np.nan_to_num(rows, copy=False, posinf=1, neginf=-1)
            if not signature.is_complete and rows.dtype.kind == "f":
                rows[index % (len(rows) - 2)] = np.nan
                rows[-1].flat[0] = 10 * MAX_READING_MAGNITUDE
    return inputs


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
