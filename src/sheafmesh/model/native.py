"""Replaces each run of float32 NumPy steps by one call of `_executor.c`, if the installation has compiled it.

NumPy takes a microsecond for each step, gives up the GIL in most, and copies a product's weights in every call.
journal/serving.md has the profile.
"""

import ctypes
from collections.abc import Callable, Hashable, Sequence
from functools import partial
from importlib.util import find_spec
from itertools import groupby
from typing import Any, NamedTuple

import numpy as np

from sheafmesh.model.kernels import Array, Reduction, Step, copy_values

# These four mirror the declarations in `_executor.c`.
_AXIS_COUNT, _PANEL_WIDTH, _PRODUCT = 6, 32, 0
_ELEMENTWISE = (copy_values, np.add, np.subtract, np.multiply, np.divide, np.maximum, np.minimum, np.copysign)
_OPCODES: dict[Any, int] = {
    item: code for code, item in enumerate((*_ELEMENTWISE, np.power, np.abs, np.exp, np.log1p), 1)
}

_SPECIFICATION = find_spec("sheafmesh.model._executor")
LIBRARY = ctypes.CDLL(_SPECIFICATION.origin) if _SPECIFICATION else None

# By a constant matrix's address and layout: its panels. The call that packs them keeps the address in use.
PanelCache = dict[Hashable, Array]
Call = Callable[[], object]


class _Instruction(NamedTuple):
    """`fields` is the C struct. It has the addresses of `arrays`, which must live as long as it does."""

    fields: list[int]
    arrays: tuple[Array, ...]


def fuse_steps(steps: list[Step], panel_cache: PanelCache) -> tuple[list[Call], list[Call]]:
    """Return calls with the effect of `steps`, and the calls that are due when a read-only operand has changed."""
    packing: list[_Instruction] = []
    parts = [part for step in steps for part in _translate_step(step, panel_cache, packing) or [step]]
    calls: list[Call] = []
    for is_native, group in groupby(parts, lambda part: isinstance(part, _Instruction)):
        items: list[Any] = list(group)
        if is_native:
            calls.append(_bind_instructions(items))
        else:
            calls += [partial(item.function, *item.operands, out=item.result) for item in items]
    packing_calls = [_bind_instructions(packing)] if packing else []
    for call in packing_calls:
        call()
    return calls, packing_calls


def _bind_instructions(instructions: list[_Instruction]) -> Call:
    assert LIBRARY is not None
    table = np.array([instruction.fields for instruction in instructions], np.int64)
    call = partial(LIBRARY.run_instructions, table.ctypes.data_as(ctypes.c_void_p), ctypes.c_int64(len(table)))
    vars(call)["arrays"] = [table, *(instruction.arrays for instruction in instructions)]
    return call


def _translate_step(step: Step, panel_cache: PanelCache, packing: list[_Instruction]) -> list[Any]:
    """Return no instruction for a step that NumPy must run."""
    function, result, operands = step
    arrays = (result, *operands)
    if LIBRARY is None or not all(isinstance(item, np.ndarray) and _is_supported(item) for item in arrays):
        return []
    if function in _OPCODES:
        return [_encode_elementwise(function, result, operands[0], operands[-1])]
    if function is np.matmul and 2 <= min(item.ndim for item in arrays) <= result.ndim <= 3:
        result, rows, matrix = (item if item.ndim == 3 else item[None] for item in arrays)
        if matrix.flags.writeable:
            panels, instructions = _encode_packing(matrix)
            return [*instructions, _encode_product(result, rows, panels)]
        if (key := (matrix.ctypes.data, matrix.shape, matrix.strides)) not in panel_cache:
            panels, instructions = _encode_packing(matrix)
            panel_cache[key] = panels
            packing += instructions
        return [_encode_product(result, rows, panel_cache[key])]
    if isinstance(function, Reduction):
        (values,), first = operands, operands[0][tuple(map(slice, result.shape))]
        rest = values[(slice(None),) * function.axis + (slice(1, None),)]
        initial = _encode_elementwise(copy_values, result, first, first)
        return [initial, _encode_elementwise(function.ufunc, result, result, rest)] if rest.size else [initial]
    return []


def _is_supported(array: Array) -> bool:
    return array.dtype == np.float32 and array.flags.aligned and array.size > 0 and array.ndim <= _AXIS_COUNT


def _encode_elementwise(function: object, *arrays: Array) -> _Instruction:
    """Broadcast the result and both operands, and merge the axes that are contiguous in all of them."""
    shape = np.broadcast(*arrays).shape
    axes: list[tuple[int, ...]] = []
    for size, *strides in zip(shape, *(_get_strides(array, len(shape)) for array in arrays), strict=True):
        if size > 1 and axes and list(axes[-1][1:]) == [size * stride for stride in strides]:
            axes[-1] = (axes[-1][0] * size, *strides)
        elif size > 1:
            axes.append((size, *strides))
    return _encode_instruction(_OPCODES[function], axes, arrays)


def _encode_product(result: Array, rows: Array, panels: Array) -> _Instruction:
    result_strides, row_strides = _get_strides(result, 3), _get_strides(rows, 3)
    axes = [
        (len(result), result_strides[0], row_strides[0], _get_strides(panels, 4)[0]),
        (result.shape[1], result_strides[1], row_strides[1], 0),
        (result.shape[2], result_strides[2], 0, 0),
        (rows.shape[2], 0, row_strides[2], 0),
    ]
    return _encode_instruction(_PRODUCT, axes, (result, rows, panels))


def _encode_packing(matrix: Array) -> tuple[Array, list[_Instruction]]:
    """Return (batch, panels, depth, `_PANEL_WIDTH`) zeros, and the instructions that copy `matrix` to them."""
    count, depth, column_count = matrix.shape
    full_count, rest_count = divmod(column_count, _PANEL_WIDTH)
    panels = np.zeros((count, full_count + bool(rest_count), depth, _PANEL_WIDTH), np.float32)
    full, rest = matrix[..., : column_count - rest_count], matrix[..., column_count - rest_count :]
    full = full.reshape(count, depth, full_count, _PANEL_WIDTH).swapaxes(1, 2)
    pairs = [(panels[:, :full_count], full), (panels[:, -1, :, :rest_count], rest)]
    return panels, [_encode_elementwise(copy_values, target, source, source) for target, source in pairs if source.size]


def _encode_instruction(opcode: int, axes: Sequence[tuple[int, ...]], arrays: tuple[Array, ...]) -> _Instruction:
    """Each of `axes` is a size, and the stride of each of the three `arrays`."""
    shape, *strides = zip(*[(1, 0, 0, 0)] * (_AXIS_COUNT - len(axes)), *axes, strict=True)
    fields = [opcode, *shape]
    for array, array_strides in zip(arrays, strides, strict=True):
        fields += [array.ctypes.data, *array_strides]
    return _Instruction(fields, arrays)


def _get_strides(array: Array, axis_count: int) -> list[int]:
    """Return the strides that broadcast `array` to `axis_count` axes."""
    strides = [stride if size > 1 else 0 for size, stride in zip(array.shape, array.strides, strict=True)]
    return [0] * (axis_count - array.ndim) + strides
