"""Frequent ATen operators as sequences of a few NumPy functions on fixed arrays.

A builder takes the operator's result array and then its arguments, with arrays in place of tensors. The result may be
the first argument. A builder returns no step for a case that it leaves to PyTorch.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

Array = NDArray[Any]


class Step(NamedTuple):
    """The call `function(*operands, out=result)`."""

    function: Callable[..., object]
    result: Any
    operands: tuple[Any, ...]


@dataclass(frozen=True)
class Reduction:
    """Reduces one non-negative `axis` with `ufunc`, and keeps it with length 1."""

    ufunc: np.ufunc
    axis: int

    def __call__(self, values: Array, out: Array) -> None:
        self.ufunc.reduce(values, self.axis, out=out, keepdims=True)


Steps = list[Step]


def copy_values(values: Array, out: Array) -> None:
    """Broadcast and cast as PyTorch does."""
    out[...] = values


def _build_ufunc(function: Callable[..., object], result: Array, *operands: Array | float) -> Steps:
    """A scalar gets the dtype that NumPy would give it."""
    arrays = [item if isinstance(item, np.ndarray) else np.array(item, np.result_type(*operands)) for item in operands]
    return [Step(function, result, tuple(arrays))]


build_copy = partial(_build_ufunc, copy_values)
_build_product = partial(_build_ufunc, np.matmul)


def _build_sum(ufunc: np.ufunc, result: Array, first: Array, second: Array | float, alpha: float = 1) -> Steps:
    if alpha == 1:
        return _build_ufunc(ufunc, result, first, second)
    scaled = np.empty_like(result)
    return _build_ufunc(np.multiply, scaled, second, alpha) + _build_ufunc(ufunc, result, first, scaled)


def _build_clamp(result: Array, values: Array, low: float | None = None, high: float | None = None) -> Steps:
    steps = [] if low is None else _build_ufunc(np.maximum, result, values, low)
    return steps if high is None else steps + _build_ufunc(np.minimum, result, result if steps else values, high)


def _build_where(result: Array, condition: Array, selected: Array, other: Array) -> Steps:
    return _build_ufunc(
        lambda *operands, out: copy_values(np.where(*operands), out), result, condition, selected, other
    )


def _build_lerp(result: Array, start: Array, end: Array, weight: Array | float) -> Steps:
    change = np.empty_like(result)
    steps = _build_ufunc(np.subtract, change, end, start) + _build_ufunc(np.multiply, change, change, weight)
    return steps + _build_ufunc(np.add, result, start, change)


def _build_reduction(ufunc: np.ufunc, result: Array, values: Array, axes: Sequence[int], keep: bool = False) -> Steps:
    if len(axes) != 1 or values.dtype != result.dtype:
        return []
    return _build_ufunc(
        Reduction(ufunc, axes[0] % values.ndim), result if keep else np.expand_dims(result, axes), values
    )


def _build_softmax(result: Array, values: Array, axis: int, _half_to_float: bool) -> Steps:
    reduced = np.empty_like(values.take([0], axis))
    return [
        *_build_reduction(np.maximum, reduced, values, [axis], True),
        *_build_ufunc(np.subtract, result, values, reduced),
        *_build_ufunc(np.exp, result, result),
        *_build_reduction(np.add, reduced, result, [axis], True),
        *_build_ufunc(np.divide, result, result, reduced),
    ]


def _build_linear(result: Array, bias: Array, rows: Array, matrix: Array, beta: float = 1, alpha: float = 1) -> Steps:
    product = np.empty_like(result) if np.may_share_memory(result, bias) else result
    steps = _build_product(product, rows, matrix)
    if alpha != 1:
        steps += _build_ufunc(np.multiply, product, product, alpha)
    return steps + _build_sum(np.add, result, product, bias, beta)


def _build_concatenation(result: Array, parts: Sequence[Array], axis: int = 0) -> Steps:
    targets = np.split(result, np.cumsum([part.shape[axis] for part in parts[:-1]], dtype=int), axis)
    return [step for target, part in zip(targets, parts, strict=True) for step in build_copy(target, part)]


def _build_padding(result: Array, values: Array, widths: Sequence[int], _value: float = 0) -> Steps:
    """`widths` has a pair for each of the last axes, the last first."""
    starts = [0] * (values.ndim - len(widths) // 2) + list(widths[-2::-2])
    inner = tuple(slice(start, start + size) for start, size in zip(starts, values.shape, strict=True))
    return build_copy(result, result.copy()) + build_copy(result[inner], values)


def _build_convolution(result: Array, images: Array, filters: Array, bias: Array | None, *options: Any) -> Steps:
    """Copy each window of the padded images to a column, and multiply. Only for plain convolutions over two axes."""
    strides, padding, dilation, is_transposed, _, group_count = options
    if len(strides) != 2 or len(padding) != 2 or max(dilation) > 1 or is_transposed or group_count > 1:
        return []
    padded = np.pad(images, [(0, 0), (0, 0), *zip(padding, padding, strict=True)])
    interior = padded[:, :, padding[0] :, padding[1] :][:, :, : images.shape[2], : images.shape[3]]
    windows = sliding_window_view(padded, filters.shape[2:], (2, 3))[:, :, :: strides[0], :: strides[1]]
    windows = windows.transpose(0, 1, 4, 5, 2, 3)
    columns, product = windows.copy(), np.empty(result.shape, result.dtype)
    matrices = [item.reshape(len(item), -1, result[0, 0].size) for item in (columns, product)]
    return [
        *build_copy(interior, images),
        *build_copy(columns, windows),
        *_build_product(matrices[1], filters.reshape(len(filters), -1), matrices[0]),
        *_build_ufunc(np.add, result, product, 0 if bias is None else bias[:, None, None]),
    ]


_UFUNCS: dict[str, np.ufunc] = {
    **{name: getattr(np, name) for name in ("abs", "copysign", "exp", "isnan", "log", "log1p", "sqrt", "tanh")},
    "mul": np.multiply,
    "div": np.divide,
    "neg": np.negative,
    "pow": np.power,
    "reciprocal": np.reciprocal,
    "le": np.less_equal,
    "lt": np.less,
    "ge": np.greater_equal,
    "gt": np.greater,
}

# By the operator's name, without the underscore of an in-place form.
KERNEL_BUILDERS: dict[str, Callable[..., Steps]] = {
    **{name: partial(_build_ufunc, ufunc) for name, ufunc in _UFUNCS.items()},
    "add": partial(_build_sum, np.add),
    "sub": partial(_build_sum, np.subtract),
    "rsqrt": lambda result, values: _build_ufunc(np.power, result, values, -0.5),
    "relu": lambda result, values: _build_clamp(result, values, 0),
    "clamp": _build_clamp,
    "clamp_min": _build_clamp,
    "where": _build_where,
    "lerp": _build_lerp,
    "sum": partial(_build_reduction, np.add),
    "amax": partial(_build_reduction, np.maximum),
    "_softmax": _build_softmax,
    **dict.fromkeys(("mv", "mm", "bmm"), _build_product),
    "addmm": _build_linear,
    "convolution": _build_convolution,
    "cat": _build_concatenation,
    "stack": lambda result, parts, axis=0: _build_concatenation(result, [np.expand_dims(p, axis) for p in parts], axis),
    "constant_pad_nd": _build_padding,
    "clone": lambda result, values, **_: build_copy(result, values),
    "_to_copy": lambda result, values, **_: build_copy(result, values),
}
