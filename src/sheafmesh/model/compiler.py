"""Turns a model into programs that run without PyTorch, and checks each program against the module for every model.

A model with the structure of the previous one keeps its recordings, which get the new weights. A program is used only
if, run from its final memory, it gives the module's features, head outputs and predictions for variations of example
readings, in consecutive runs. A softmax or a small unit could hide an error in the predictions alone.

A kernel head sums terms that are hundreds of times its result, so float32 leaves errors near the check's tolerance.
The check computes those heads in float64. So does a second, slower program, which serves only if the first one fails.
"""

import logging
import mmap
import os
from collections.abc import Hashable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import lru_cache, partial
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from sheafmesh.data.readings import MAX_READING_MAGNITUDE
from sheafmesh.data.tensors import get_address
from sheafmesh.executor.native import LIBRARY, Array
from sheafmesh.executor.program import MemoryLayout, Program, ProgramCode, Recording, Signature
from sheafmesh.model.kernel_head import KernelHead, set_kernel_dtype
from sheafmesh.model.network import NodeModel
from sheafmesh.model.pass_audit import PassAudit, is_same_state, is_trusted_module, list_state
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.recording import WeightStore, record_pass
from sheafmesh.model.state import ModelState
from sheafmesh.storage.types import FloatArray, Readings
from sheafmesh.tasks.guard import GuardedTask
from sheafmesh.tasks.isolation import USER_ERRORS, describe_error

# A program keeps all its activations, in the trainer and in the server. Several rows must fit a core's cache.
_MAX_ROW_ACTIVATION_BYTES, _MAX_BATCH_ACTIVATION_BYTES = 2**23, 2**21
# A member whose weight falls to 0 and returns alternates between structures, and a recording takes 0.1 to 0.5 s. So a
# structure that has recurred keeps its recordings while it is among the latest, if their memory is within the limit.
_MAX_IDLE_FAMILY_COUNT, _MAX_IDLE_FAMILY_BYTES = 4, 2**24
_TOLERANCE = 1e-4  # Relative to the largest magnitude of each result.
# Each value of a check's row shrinks by a random fraction, up to that row's entry. It keeps its sign and its range.
_CHECK_VARIATIONS = (0.0, 1.0, 1e-5, 0.1, 0.0, 1e-3)
# A user's layer that divides by the spread of a frame amplifies the rounding of a constant frame's mean. Each row shows
# that only if the two sums round differently. The tolerance allows for the epsilon of PyTorch's normalisation layers.
_CONSTANT_ROW_COUNT, _CONSTANT_ROW_TOLERANCE = 12, 1e-2
_BASE_ATTRIBUTES = frozenset(vars(nn.Module()))

_logger = logging.getLogger(__name__)

Inputs = Mapping[str, Readings]


class _Variant(NamedTuple):
    signature: Signature
    kernel_dtype: torch.dtype


class _RecordedTask:
    """Stands for a user's task during a recording. Its failure costs no other task its program."""

    def __init__(self, task: GuardedTask, audit: PassAudit) -> None:
        self._task, self._audit, self.failure = task, audit, ""

    def convert_outputs(self, outputs: Tensor) -> Tensor:
        refusals, start_index, state = self._audit.refusals, len(self._audit.refusals), self._list_state()
        try:
            predictions = self._task.convert_tensor(outputs.clone())
            with torch._C.DisableTorchFunction():
                if get_address(predictions) not in self._audit.input_dependent:
                    refusals.append("no operator derives the result of convert_outputs from its argument")
            if not is_same_state(state, self._list_state()):
                refusals.append("convert_outputs changes an attribute of the task")
        except USER_ERRORS as error:
            refusals.append(describe_error(error))
        if len(refusals) == start_index:
            return predictions
        self.failure = refusals[start_index]
        del refusals[start_index:]
        return outputs

    def _list_state(self) -> list[object]:
        return list_state(list(self._task.get_attributes().values()))


@dataclass
class _Family:
    """The recordings for one set of sensors and one structure of module. A variant that has none maps to None.

    Each of `codes` lists the code for each task, and then that for the intermediate results.
    """

    structure: Hashable
    store: WeightStore
    has_recurred: bool
    recordings: dict[_Variant, Recording | None] = field(default_factory=dict)
    codes: dict[_Variant, list[bytes]] = field(default_factory=dict)
    unrecorded_tasks: set[tuple[str, Signature]] = field(default_factory=set)
    passed_programs: set[tuple[str, Signature]] = field(default_factory=set)
    layout: MemoryLayout = field(default_factory=lambda: MemoryLayout([]))

    def add_recordings(self, module: NodeModel, tensors: list[Tensor], variants: Iterable[_Variant]) -> bool:
        """Return whether any of `variants` is new."""
        if not (new_variants := [variant for variant in variants if variant not in self.recordings]):
            return False
        for variant in new_variants:
            self.recordings[variant] = self._record_variant(module, tensors, variant)
        self.layout, task_count = MemoryLayout(filter(None, self.recordings.values())), len(module.tasks)
        for variant, recording in self.recordings.items():
            if recording:
                selections = [*([values] for values in recording.outputs[:task_count]), recording.outputs[task_count:]]
                self.codes[variant] = [self.layout.encode_program(recording, outputs) for outputs in selections]
        return True

    def _record_variant(self, module: NodeModel, tensors: list[Tensor], variant: _Variant) -> Recording | None:
        """Record on random values, so that the check also shows whether a program reads its inputs."""
        signature, tasks, audit = variant.signature, module.tasks, PassAudit()
        user_tasks: dict[str, Any] = {
            name: _RecordedTask(task, audit) for name, task in tasks.items() if isinstance(task, GuardedTask)
        }
        function = partial(_list_results, module, signature.is_complete)
        set_kernel_dtype(module, variant.kernel_dtype)
        module.tasks = tasks | user_tasks
        try:
            recording = record_pass(function, _draw_rows(signature, signature.capacity), tensors, self.store, audit)
        except USER_ERRORS as error:  # The layers are the user's choice.
            _log_refusal(tuple(module.sensors), describe_error(error))
            return None
        finally:
            module.tasks = tasks
        for name, task in user_tasks.items():
            if task.failure:
                self.unrecorded_tasks.add((name, signature))
                _log_refusal(tuple(module.sensors), f"task {name}: {task.failure}")
        return recording

    def write_programs(
        self, module: NodeModel, rows: Mapping[Signature, Inputs], descriptor: int, offset: int, has_user_code: bool
    ) -> tuple[dict[tuple[str, Signature], ProgramCode], dict[tuple[str, Signature], str]]:
        """Write the memory from `offset` on. Return the first program of each task that passes, or its failure."""
        os.ftruncate(descriptor, offset)
        self.layout.write_memory(descriptor, offset)
        memory = np.frombuffer(mmap.mmap(descriptor, 0, offset=offset), np.uint8)
        programs: dict[tuple[str, Signature], ProgramCode] = {}
        failures: dict[tuple[str, Signature], str] = {}
        set_kernel_dtype(module, torch.float64)
        for (signature, _), codes in self.codes.items():
            keys = [(task, signature) for task in module.tasks]
            if not (missing_keys := set(keys) - programs.keys() - self.unrecorded_tasks):
                continue
            results = _check_programs(module, codes, memory, rows[signature], signature.is_complete, _TOLERANCE)
            if not all(results) and has_user_code:
                constant_rows = _create_constant_rows(rows[signature])
                others = _check_programs(
                    module, codes, memory, constant_rows, signature.is_complete, _CONSTANT_ROW_TOLERANCE
                )
                results = [
                    result or (other and f"for constant readings, {other}")
                    for result, other in zip(results, others, strict=True)
                ]
            for key, code, failure in zip(keys, codes, results, strict=False):
                if key in missing_keys and failure:
                    failures[key] = failure
                elif key in missing_keys:
                    programs[key] = ProgramCode(code, offset)
        return programs, {key: failure for key, failure in failures.items() if key not in programs}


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
            limit_bytes = _MAX_ROW_ACTIVATION_BYTES if signature.capacity == 1 else _MAX_BATCH_ACTIVATION_BYTES
            try:
                predictor, inputs = self._predictor.select_predictor(model, _create_check_rows(signature, examples))
                # The cost comes first, since a large encoder's module is a further copy of its weights.
                if predictor.get_row_cost(inputs).activation_bytes * signature.capacity <= limit_bytes:
                    module, rows[signature] = predictor.load_module(model, inputs), inputs
                elif signature.capacity == 1:
                    _log_refusal(sensors, f"the activations of one row exceed {limit_bytes} bytes")
            except USER_ERRORS as error:  # Such as a format from before a change of `input_shape`.
                _log_refusal(sensors, describe_error(error))
        if not rows:
            return {}
        structure, tensors = _describe_module(module)
        family = self._families.pop(sensors, None)
        has_recurred = structure in self._idle_families
        if family and family.structure != structure:
            family = self._exchange_family(family, structure)
        if family and all(variant.signature in rows for variant in family.recordings):
            family.store.load_tensors(tensors)
        else:
            del family  # Its memory is free before the next is allocated.
            family = _Family(structure, WeightStore(tensors), has_recurred)
        self._families[sensors] = family
        family.add_recordings(module, tensors, [_Variant(signature, torch.float32) for signature in rows])
        if not family.codes:
            return {}
        offset = -(-os.fstat(descriptor).st_size // mmap.PAGESIZE) * mmap.PAGESIZE
        # A factory may return only PyTorch's layers. A frozen model may have a user's layer from an earlier fleet.
        has_user_code = not predictor.list_user_code_names().isdisjoint(sensors) or _has_user_layer(module)
        programs, failures = family.write_programs(module, rows, descriptor, offset, has_user_code)
        precise_variants = {_Variant(signature, torch.float64) for _, signature in failures}
        if any(isinstance(layer, KernelHead) for layer in module.modules()) and family.add_recordings(
            module, tensors, precise_variants
        ):
            programs, failures = family.write_programs(module, rows, descriptor, offset, has_user_code)
        if not family.passed_programs.isdisjoint(failures):  # The pass may depend on more than `structure`.
            del self._families[sensors]
            return self._compile_family(model, sensors, group, examples, descriptor)
        for (task, _), failure in failures.items():
            _log_refusal(sensors, f"task {task}: {failure}")
        family.passed_programs.update(programs)
        return programs


@lru_cache
def _log_refusal(sensors: tuple[str, ...], reason: str) -> None:
    _logger.info("PyTorch in the trainer may answer requests with %s: %s", ", ".join(sensors), reason)


def _list_results(module: NodeModel, is_complete: bool, inputs: dict[str, Tensor]) -> list[Tensor]:
    """Return each task's predictions, and then the intermediate results that a check compares."""
    intermediates: list[Tensor] = []
    predictions = module(inputs, is_complete, intermediates)
    return [*(predictions[task] for task in module.tasks), *intermediates]


def _check_programs(
    module: NodeModel, codes: list[bytes], memory: Array, rows: Inputs, is_complete: bool, tolerance: float
) -> list[str]:
    """Return for each task why its program in a `_Family.codes` entry is unusable, or an empty string."""
    task_count = len(module.tasks)
    try:
        with torch.no_grad():
            tensors = _list_results(module, is_complete, {name: torch.tensor(item) for name, item in rows.items()})
    except USER_ERRORS as error:
        return [describe_error(error)] * task_count

    def check_code(code: bytes, expected: list[Tensor]) -> str:
        try:
            actual = Program(code, memory).run_steps(rows)
            is_equal = all(map(partial(_is_close, tolerance), actual, map(Tensor.numpy, expected)))
        except USER_ERRORS as error:
            return describe_error(error)
        return "" if is_equal else "a program's results differ from the module's"

    shared_failure = check_code(codes[-1], tensors[task_count:])
    return [shared_failure or check_code(codes[index], [tensors[index]]) for index in range(task_count)]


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
                rows[-2].flat[index % rows[0].size] = np.nan
                rows[-1].flat[0] = 10 * MAX_READING_MAGNITUDE
    return inputs


def _has_user_layer(module: nn.Module) -> bool:
    return not all(is_trusted_module(type(layer).__module__) for layer in module.modules())


def _create_constant_rows(check_rows: Inputs) -> dict[str, Readings]:
    """Each row repeats one value, a random fraction of the largest usable value in `check_rows`."""
    fractions, inputs = np.random.default_rng(0).uniform(0.5, 1, _CONSTANT_ROW_COUNT), {}
    for name, rows in check_rows.items():
        values = rows.astype(np.float64).ravel()
        peak = values[np.where(np.abs(values) <= MAX_READING_MAGNITUDE, np.abs(values), -1).argmax()]
        inputs[name] = np.multiply.outer(peak * fractions, np.ones(rows.shape[1:])).astype(rows.dtype)
    return inputs


def _is_close(relative_tolerance: float, actual: FloatArray, expected: FloatArray) -> bool:
    tolerance = relative_tolerance * np.abs(expected[np.isfinite(expected)]).max(initial=0)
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
