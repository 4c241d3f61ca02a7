"""Programs that move between processes.

A program has two parts. Its *memory* holds the weights, constants and buffers, and may be shared by several programs.
Its *code* lists the steps, and names each array by its offset in the memory. New weights need no new code.
"""

import ctypes
import io
import os
import pickle
from bisect import bisect_right
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from contextvars import copy_context
from itertools import chain, groupby
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import byte_bounds

from sheafmesh.executor.native import ADDRESS_FIELDS, FIELD_COUNT, Array, Call, Instruction, bind_table
from sheafmesh.executor.operators import INFINITE_GELU_RESULTS, InfiniteGeluError, Operation, infinite_gelu_result

ALIGNMENT_BYTES = 64  # A cache line.
_MAX_ITEM_BYTES = 16
_MAX_BUFFERS_PER_WRITE = os.sysconf("SC_IOV_MAX")

# The name, the shape of one row and the dtype of each input.
InputFormat = tuple[tuple[str, tuple[int, ...], str], ...]


class Signature(NamedTuple):
    """What a program takes: `capacity` rows at a time, in which every reading must be usable if `is_complete`."""

    input_format: InputFormat
    is_complete: bool
    capacity: int


class Recording(NamedTuple):
    """The `steps` that compute `outputs` from `inputs`, on arrays of this process."""

    inputs: dict[str, Array]
    outputs: list[Array]
    steps: Sequence[Instruction | Operation]


class ProgramCode(NamedTuple):
    """A program whose memory starts at `offset` in a file."""

    code: bytes
    offset: int


def describe_inputs(inputs: Mapping[str, Array]) -> InputFormat:
    """Return a value that is equal for inputs whose rows can be concatenated."""
    return tuple(sorted((name, rows.shape[1:], rows.dtype.str) for name, rows in inputs.items()))


class _Access(NamedTuple):
    operands: list[Array]
    results: list[Array]


def _list_accesses(recording: Recording) -> list[_Access]:
    """Return the arrays of each step, without empty ones. The inputs are read first, and the outputs last."""
    accesses = [(list(recording.inputs.values()), list[Array]())]
    for step in recording.steps:
        arrays, result_count = list(step.arrays), len(step.results) if isinstance(step, Operation) else 1
        accesses.append((arrays[result_count:], arrays[:result_count]))
    accesses.append((recording.outputs, []))
    return [_Access(*([array for array in arrays if array.size] for arrays in access)) for access in accesses]


class MemoryLayout:
    """Gives each array of some recordings an offset. Arrays that overlap form a segment, which moves as a whole.

    A *temporary* segment is one that a single recording writes completely before it reads it. Temporary segments whose
    lifetimes are disjoint share memory, so that the activations of a pass do not evict its weights from the cache.
    """

    def __init__(self, recordings: Iterable[Recording]) -> None:
        accesses = list(map(_list_accesses, recordings))
        self._arrays = {id(array): array for steps in accesses for step in steps for array in chain(*step)}
        bounds = {key: byte_bounds(array) for key, array in self._arrays.items()}
        segments: list[list[int]] = []
        for start, end in sorted(bounds.values()):
            if segments and start < segments[-1][1]:
                segments[-1][1] = max(segments[-1][1], end)
            else:
                segments.append([start, end])
        self._starts, self._sizes = [start for start, _ in segments], [end - start for start, end in segments]
        self._segment_indices = {key: bisect_right(self._starts, start) - 1 for key, (start, _) in bounds.items()}
        lifetimes = list(map(self._find_lifetimes, accesses))
        recording_counts = Counter(chain(*lifetimes))
        self._offsets, self._temporary_bytes = [-1] * len(segments), 0
        for items in lifetimes:
            self._assign_offsets(
                {index: item for index, item in items.items() if item and recording_counts[index] == 1}
            )
        self._buffers: list[Any] = []
        self.size_bytes = self._temporary_bytes
        for index, (start, end) in enumerate(segments):
            if self._offsets[index] < 0:
                padding_bytes = (start % _MAX_ITEM_BYTES - self.size_bytes) % ALIGNMENT_BYTES
                self._buffers += [bytes(padding_bytes), (ctypes.c_char * (end - start)).from_address(start)]
                self._offsets[index] = self.size_bytes + padding_bytes
                self.size_bytes += padding_bytes + end - start

    def write_memory(self, descriptor: int, offset: int) -> None:
        """Write the arrays' current values to a file, from `offset` on."""
        offset += self._temporary_bytes
        for index in range(0, len(self._buffers), _MAX_BUFFERS_PER_WRITE):
            buffers = self._buffers[index : index + _MAX_BUFFERS_PER_WRITE]
            if (written_bytes := os.pwritev(descriptor, buffers, offset)) < sum(map(len, buffers)):
                raise OSError(f"only {written_bytes} bytes of a program's memory were written")
            offset += written_bytes

    def encode_program(self, recording: Recording, outputs: list[Array]) -> bytes:
        """Return the code of the steps that `outputs` depend on."""
        needed, steps = {self._find_segment(array) for array in outputs}, []
        for step in reversed(recording.steps):
            results = step.results if isinstance(step, Operation) else step.arrays[:1]
            if not needed.isdisjoint(map(self._find_segment, results)):
                needed.update(map(self._find_segment, step.arrays))
                steps.append(step)
        encoded_steps: list[bytes | Operation] = []
        for is_native, group in groupby(reversed(steps), lambda step: isinstance(step, Instruction)):
            run: list[Any] = list(group)
            encoded_steps += [self._encode_table(run)] if is_native else run
        layout = self

        class ArrayPickler(pickle.Pickler):
            def persistent_id(self, value: Any) -> Any:
                if isinstance(value, np.ndarray) and value.size:
                    return value.shape, value.dtype.str, layout._find_offset(value), value.strides
                return None

        ArrayPickler(code := io.BytesIO()).dump((recording.inputs, outputs, encoded_steps))
        return code.getvalue()

    def _find_lifetimes(self, accesses: list[_Access]) -> dict[int, range | None]:
        """Return the steps of each segment that is written completely before it is read, and None for any other."""
        lifetimes: dict[int, range | None] = {}
        written_masks: dict[int, Array] = {}  # By byte, for each segment that no step has read yet.
        for step_index, (operands, results) in enumerate(accesses):
            for position, array in enumerate((*operands, *results)):
                if (index := self._find_segment(array)) not in lifetimes:
                    lifetimes[index], written_masks[index] = (
                        range(step_index, step_index + 1),
                        np.zeros(self._sizes[index], np.uint8),
                    )
                if lifetime := lifetimes[index]:
                    lifetimes[index] = range(lifetime.start, step_index + 1)
                if index not in written_masks:
                    continue
                if position >= len(operands):
                    offset = array.ctypes.data - self._starts[index]
                    np.ndarray(array.shape, f"i{array.itemsize}", written_masks[index], offset, array.strides).fill(-1)
                elif not written_masks.pop(index).all():
                    lifetimes[index] = None
        return lifetimes

    def _assign_offsets(self, lifetimes: dict[int, range]) -> None:
        """Give each temporary segment of one recording, in the order of their first steps, the lowest free offset."""
        allocations: list[tuple[int, int, int]] = []  # The start, the end, and the first step at which it is free.
        for index, lifetime in lifetimes.items():
            allocations = sorted(item for item in allocations if item[2] > lifetime.start)
            offset, size_bytes = 0, -(-self._sizes[index] // ALIGNMENT_BYTES) * ALIGNMENT_BYTES
            for start, end, _ in allocations:
                if offset + size_bytes > start:
                    offset = end
            allocations.append((offset, offset + size_bytes, lifetime.stop))
            self._offsets[index], self._temporary_bytes = offset, max(self._temporary_bytes, offset + size_bytes)

    def _encode_table(self, instructions: list[Instruction]) -> bytes:
        table = np.array([instruction.fields for instruction in instructions], np.int64)
        segments = np.searchsorted(self._starts, table[:, ADDRESS_FIELDS], "right") - 1
        table[:, ADDRESS_FIELDS] += np.subtract(self._offsets, self._starts)[segments]
        return table.tobytes()

    def _find_segment(self, array: Array) -> int:
        index = self._segment_indices.get(id(array))
        return bisect_right(self._starts, array.ctypes.data) - 1 if index is None else index

    def _find_offset(self, array: Array) -> int:
        index = self._find_segment(array)
        return self._offsets[index] + array.ctypes.data - self._starts[index]


class Program:
    """The result of `MemoryLayout.encode_program`, on a byte array with that of `write_memory`.

    Only one thread may run the programs of one memory at a time. A run that is interrupted affects no later one.
    """

    def __init__(self, code: bytes, memory: Array) -> None:
        self._inputs, self._outputs, steps = _ArrayUnpickler(code, memory).load()
        self._calls: list[Call] = []
        for step in steps:
            if isinstance(step, bytes):
                table = np.frombuffer(step, np.int64).reshape(-1, FIELD_COUNT).copy()
                table[:, ADDRESS_FIELDS] += memory.ctypes.data
                step = bind_table(table, memory)
            self._calls.append(step)
        self.capacity = len(self._outputs[0])

    def run_steps(self, inputs: Mapping[str, Array]) -> list[Array]:
        """Return the outputs for any number of rows, as new arrays. An input that is left out is NaN."""
        try:
            return self._run_chunks(inputs)
        except InfiniteGeluError:  # The outputs may not depend on it, as for the zeros of a missing reading.
            first, second = (copy_context().run(self._run_chunks, inputs, value) for value in INFINITE_GELU_RESULTS)
            if all(np.array_equal(*pair, equal_nan=True) for pair in zip(first, second, strict=True)):
                return first
            raise

    def _run_chunks(self, inputs: Mapping[str, Array], gelu_result: float | None = None) -> list[Array]:
        if gelu_result is not None:
            infinite_gelu_result.set(gelu_result)
        row_count, capacity = len(next(iter(inputs.values()))), self.capacity
        results = [np.empty((row_count, *values.shape[1:]), values.dtype) for values in self._outputs]
        for start in range(0, row_count, capacity):
            count = min(capacity, row_count - start)
            for name, buffer in self._inputs.items():
                buffer[:count] = inputs[name][start : start + count] if name in inputs else np.nan
                if count < capacity:  # No row of an earlier call may take part in this one.
                    buffer[count:] = buffer[0]
            for call in self._calls:
                call()
            for result, values in zip(results, self._outputs, strict=True):
                result[start : start + count] = values[:count]
        return results


class _ArrayUnpickler(pickle.Unpickler):
    def __init__(self, code: bytes, memory: Array) -> None:
        super().__init__(io.BytesIO(code))
        self._memory = memory

    def persistent_load(self, view: Any) -> Array:
        shape, dtype, offset, strides = view
        return np.ndarray(shape, dtype, self._memory, offset, strides)
