"""The interface of `_executor.c`, which runs a sequence of float32 array operations in one call.

journal/serving.md has the profile that calls for it. `LIBRARY` is None if the installation had no C compiler.
"""

import ctypes
from collections.abc import Callable, Hashable, Sequence
from enum import IntEnum
from functools import partial
from importlib.util import find_spec
from itertools import groupby
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

# These mirror the declarations in `_executor.c`.
_AXIS_COUNT, _PANEL_WIDTH = 6, 32
Opcode = IntEnum(
    "Opcode", "PRODUCT COPY ADD SUBTRACT MULTIPLY DIVIDE MAXIMUM MINIMUM COPYSIGN POWER ABSOLUTE EXP LOG1P"
)

FIELD_COUNT, ADDRESS_FIELDS = 4 * (_AXIS_COUNT + 1), slice(_AXIS_COUNT + 1, None, _AXIS_COUNT + 1)

_SPECIFICATION = find_spec("sheafmesh.model._executor")
LIBRARY = ctypes.CDLL(_SPECIFICATION.origin) if _SPECIFICATION else None

Array = NDArray[Any]
Call = Callable[[], object]
CallT = TypeVar("CallT", bound=Call)
# By a constant matrix's address and layout: its panels. The call that packs them keeps the address in use.
PanelCache = dict[Hashable, Array]


class Step(NamedTuple):
    """`result = opcode(first, second)`. The arrays broadcast, and a `result` that is also `first` then accumulates."""

    opcode: Opcode
    result: Array
    first: Array
    second: Array


class Instruction(NamedTuple):
    """`fields` is the C struct. It has the addresses of `arrays`: the result, and then the operands."""

    fields: list[int]
    arrays: tuple[Array, ...]


def build_step(opcode: Opcode, result: Array, *operands: Array | float) -> list[Step]:
    """Return the step for one or two operands. Raise `TypeError` for an array that the executor cannot address."""
    arrays = [item if isinstance(item, np.ndarray) else np.array(item, np.float32) for item in (result, *operands)]
    for array in arrays:
        if array.dtype != np.float32 or not array.flags.aligned or array.ndim > _AXIS_COUNT:
            raise TypeError(
                f"expected aligned float32 with at most {_AXIS_COUNT} axes, got {array.dtype} {array.shape}"
            )
    return [Step(opcode, result, arrays[1], arrays[-1])]


def encode_steps(
    steps: Sequence[Step | CallT], panel_cache: PanelCache
) -> tuple[list[Instruction | CallT], list[Instruction]]:
    """Return `steps` with instructions for each `Step`, and those that are due when a read-only operand has changed."""
    packing: list[Instruction] = []
    items: list[Instruction | CallT] = []
    for step in steps:
        items += _encode_step(step, panel_cache, packing) if isinstance(step, Step) else [step]
    return items, packing


def bind_instructions(items: Sequence[Instruction | Call]) -> list[Call]:
    """Return `items` with one call for each run of instructions. The call keeps their arrays alive."""
    calls: list[Call] = []
    for is_native, group in groupby(items, lambda item: isinstance(item, Instruction)):
        run: list[Any] = list(group)
        calls += [bind_table(np.array([item.fields for item in run], np.int64), run)] if is_native else run
    return calls


def bind_table(table: NDArray[np.int64], owner: object) -> Call:
    """Return a call that runs the rows of `table`, and keeps the `owner` of their addresses alive."""
    assert LIBRARY is not None
    call = partial(LIBRARY.run_instructions, table.ctypes.data_as(ctypes.c_void_p), ctypes.c_int64(len(table)))
    vars(call)["owners"] = table, owner
    return call


def _encode_step(step: Step, panel_cache: PanelCache, packing: list[Instruction]) -> list[Instruction]:
    """The instructions that copy a product's read-only matrix to panels go to `packing`, once for each matrix."""
    if step.opcode is not Opcode.PRODUCT:
        return [_encode_elementwise(*step)] if all(array.size for array in step[1:]) else []
    result, rows, matrix = (item if item.ndim == 3 else item[None] for item in step[1:])
    if matrix.flags.writeable:
        panels, instructions = _encode_packing(matrix)
        return [*instructions, _encode_product(result, rows, panels)]
    if (key := (matrix.ctypes.data, matrix.shape, matrix.strides)) not in panel_cache:
        panel_cache[key], instructions = _encode_packing(matrix)
        packing += instructions
    return [_encode_product(result, rows, panel_cache[key])]


def _encode_elementwise(opcode: Opcode, *arrays: Array) -> Instruction:
    """Broadcast the result and both operands, and merge the axes that are contiguous in all of them."""
    shape = np.broadcast(*arrays).shape
    axes: list[tuple[int, ...]] = []
    for size, *strides in zip(shape, *(_get_strides(array, len(shape)) for array in arrays), strict=True):
        if size > 1 and axes and list(axes[-1][1:]) == [size * stride for stride in strides]:
            axes[-1] = (axes[-1][0] * size, *strides)
        elif size > 1:
            axes.append((size, *strides))
    return _encode_instruction(opcode, axes, arrays)


def _encode_product(result: Array, rows: Array, panels: Array) -> Instruction:
    result_strides, row_strides = _get_strides(result, 3), _get_strides(rows, 3)
    axes = [
        (len(result), result_strides[0], row_strides[0], _get_strides(panels, 4)[0]),
        (result.shape[1], result_strides[1], row_strides[1], 0),
        (result.shape[2], result_strides[2], 0, 0),
        (rows.shape[2], 0, row_strides[2], 0),
    ]
    return _encode_instruction(Opcode.PRODUCT, axes, (result, rows, panels))


def _encode_packing(matrix: Array) -> tuple[Array, list[Instruction]]:
    """Return (batch, panels, depth, `_PANEL_WIDTH`) zeros, and the instructions that copy `matrix` to them."""
    count, depth, column_count = matrix.shape
    full_count, rest_count = divmod(column_count, _PANEL_WIDTH)
    panels = np.zeros((count, full_count + bool(rest_count), depth, _PANEL_WIDTH), np.float32)
    full, rest = matrix[..., : column_count - rest_count], matrix[..., column_count - rest_count :]
    full = full.reshape(count, depth, full_count, _PANEL_WIDTH).swapaxes(1, 2)
    pairs = [(panels[:, :full_count], full), (panels[:, -1, :, :rest_count], rest)]
    return panels, [_encode_elementwise(Opcode.COPY, target, source, source) for target, source in pairs if source.size]


def _encode_instruction(opcode: int, axes: Sequence[tuple[int, ...]], arrays: tuple[Array, ...]) -> Instruction:
    """Each of `axes` is a size, and the stride of each of the three `arrays`."""
    shape, *strides = zip(*[(1, 0, 0, 0)] * (_AXIS_COUNT - len(axes)), *axes, strict=True)
    fields = [opcode, *shape]
    for array, array_strides in zip(arrays, strides, strict=True):
        fields += [array.ctypes.data, *array_strides]
    return Instruction(fields, arrays)


def _get_strides(array: Array, axis_count: int) -> list[int]:
    """Return the strides that broadcast `array` to `axis_count` axes."""
    strides = [stride if size > 1 else 0 for size, stride in zip(array.shape, array.strides, strict=True)]
    return [0] * (axis_count - array.ndim) + strides
